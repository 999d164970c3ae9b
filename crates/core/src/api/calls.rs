//! Calls by HTTP, as the door and the deduplicator know them.
//!
//! A *deduplicator* is one of Decant's own actors, which makes one subject's calls. It passes each on as a letter, so
//! that it runs exactly once, and keeps the outcome under the call's idempotency key.

use bytes::Bytes;
use decant_data::data;
use decant_wire::{Address, Code, Failure, message, typed};

use super::game::Client;
use crate::api::tuning::calls::DEDUPLICATORS_OF_A_BACKEND;
use crate::ids::SessionId;

/// The deduplicators' kind.
pub const DEDUPLICATOR: &str = "decant.desk";

/// The deduplicator that makes a subject's calls with this key, for its tokens with `backend` or for those without.
pub fn deduplicator_of(subject: &str, backend: bool, key: &[u8]) -> Address {
    let lane =
        if backend { xxhash_rust::xxh3::xxh3_64(key) % DEDUPLICATORS_OF_A_BACKEND } else { 0 };
    in_lane(subject, backend, lane)
}

/// One that makes a subject's calls without a key, and its queries. A backend has its own for those. They keep
/// nothing, and so end in place of sleeping, which would make them depend on the object store.
pub fn deduplicator_without_key(subject: &str, backend: bool, any: u64) -> Address {
    let lane = DEDUPLICATORS_OF_A_BACKEND
        + xxhash_rust::xxh3::xxh3_64(&any.to_le_bytes()) % DEDUPLICATORS_OF_A_BACKEND;
    in_lane(subject, backend, if backend { lane } else { 0 })
}

fn in_lane(subject: &str, backend: bool, lane: u64) -> Address {
    let id = SessionId::of_client(subject, backend, &lane.to_string());
    Address::new(DEDUPLICATOR, &id.to_string()).expect("an id is a key")
}

/// What a door asks a deduplicator.
#[data]
pub struct Call {
    /// The actor, which the caller's token covers.
    pub to: Address,
    /// The message's name.
    pub name: String,
    /// Its body, as MessagePack.
    pub body: Bytes,
    /// Without one, each call runs.
    pub key: Option<IdempotencyKey>,
}
message!(Call, "call" => Outcome);

/// What makes a repeated call the same call.
#[data]
pub struct IdempotencyKey {
    /// As the caller wrote it.
    pub text: String,
    /// A hash of the actor, the message's name and its body.
    pub fingerprint: u128,
}

/// What came of a call.
#[data]
pub enum Outcome {
    /// The actor's answer, as MessagePack.
    Answer(Bytes),
    /// Why there is none.
    Failed(Failure),
    /// The key belongs to another call.
    KeyIsTaken,
}

/// The body of a deduplicator's letter, which has the name of the caller's message.
#[data]
pub struct Forwarded {
    session: SessionId,
    subject: String,
    backend: bool,
    claims: String,
    body: Bytes,
}

impl Forwarded {
    /// The letter's body for this caller's message.
    pub fn seal(session: SessionId, client: &Client, body: Bytes) -> Bytes {
        let Client { subject, backend, claims, .. } = client.clone();
        typed::encode(&Self { session, subject, backend, claims, body }).expect("it is plain data")
    }

    /// The caller, and the body of its message.
    pub fn open(letter: &[u8]) -> Result<(SessionId, Client, Bytes), Failure> {
        let Self { session, subject, backend, claims, body } = typed::decode_whole(letter)
            .map_err(|why| Failure::new(Code::Malformed, why.to_string()))?;
        Ok((session, Client { subject, backend, claims, subscribed: false }, body))
    }
}
