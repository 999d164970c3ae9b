//! Asks that run once, even if a salvage has their sender make them again.
//!
//! A salvage takes a deduplicator or a job back, and leaves the actors that it has written to as they are. Only those
//! know what has run. So such an ask has an id that its sender would choose again, and its receiver keeps that
//! for as long as a salvage could bring a repeat.

use decant_wire::{Address, Code, Failure, Message};

/// The name of such an ask's `then`, whose body is a list that begins with the id. Only Decant's own actors make them.
pub const ONCE: &str = "once";

/// The id that these parts name.
pub fn id_of(parts: &[&[u8]]) -> u64 {
    let mut hash = blake3::Hasher::new();
    parts.iter().for_each(|it| _ = hash.update(&(it.len() as u64).to_le_bytes()).update(it));
    u64::from_le_bytes(*hash.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

pub(crate) fn id_in(from: &Address, then: &Message) -> Option<u64> {
    let is_one = then.name == ONCE && from.kind().starts_with(Address::RESERVED);
    let body = &mut is_one.then_some(&then.body[..])?;
    rmp::decode::read_array_len(body).ok()?;
    rmp::decode::read_int(body).ok()
}

/// What a repeat gets.
pub fn ran_before() -> Failure {
    Failure::new(Code::Ended, "it has run before, and its answer is lost")
}
