//! A turn: what goes in, what comes out, and what the log keeps of it.

use std::sync::Arc;

use bytes::Bytes;
use decant_wire::{Failure, Message};
use serde::{Deserialize, Serialize};

use super::ledger::Ledger;
use super::session::Holder;
use crate::api::game::{Call, Client, Instance, Output, Sender, Turn};
use crate::ids::{ActorId, EffectId, Generation, SessionId, TimerId};
use crate::log::encode_into;
use crate::mail::{Content, Letter};
use crate::time::WallTime;

/// What a turn is about. Duplicates and gaps were sorted out before.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Input {
    Join {
        session: SessionId,
        client: Client,
        holder: Holder,
    },
    Send {
        session: SessionId,
        seq: u64,
        ask: bool,
        message: Message,
    },
    Leave {
        session: SessionId,
        why: Failure,
    },
    Letter(Letter),
    Timer(TimerId),
    EffectDone {
        effect: EffectId,
        result: Message,
    },
    /// The stream to this actor is idle and wholly acknowledged, so its counters can go.
    CloseStream(ActorId),
}

/// All else that a turn can see.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Moment {
    pub(crate) time: WallTime,
    #[serde(with = "postcard::fixint::le")]
    pub(crate) seed: u64,
    pub(crate) node: Arc<str>,
    pub(crate) generation: Generation,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct TurnRecord {
    pub(super) moment: Moment,
    pub(super) input: Input,
    /// The digest of its result, or why it had none.
    pub(super) outcome: Result<u32, Failure>,
}

/// What a handler did, apart from changing its state.
#[derive(Debug, Default, Serialize)]
pub(super) struct TurnResult {
    /// Whether a handler ran at all.
    pub(super) handled: bool,
    pub(super) answer: Option<Bytes>,
    pub(super) outputs: Vec<Output>,
}

impl TurnResult {
    pub(super) fn digest(&self) -> u32 {
        let mut bytes = Vec::with_capacity(256);
        encode_into(&mut bytes, self);
        xxhash_rust::xxh3::xxh3_64(&bytes) as u32
    }
}

pub(super) fn call(
    instance: &mut dyn Instance,
    ledger: &Ledger,
    moment: &Moment,
    input: &Input,
) -> Result<TurnResult, Failure> {
    let Some(call) = ledger.call_for(input) else { return Ok(TurnResult::default()) };
    let mut turn = Turn {
        address: &ledger.address,
        time: moment.time.max(ledger.time),
        node: &moment.node,
        generation: moment.generation,
        random: fastrand::Rng::with_seed(moment.seed),
        outputs: Vec::new(),
    };
    let answer = instance.turn(call, &mut turn)?;
    Ok(TurnResult { handled: true, answer, outputs: turn.outputs })
}

impl Ledger {
    /// What the game sees of an input, if anything.
    pub(super) fn call_for<'a>(&'a self, input: &'a Input) -> Option<Call<'a>> {
        let tell = |from, message| Call::Message { from, message, ask: false };
        Some(match input {
            Input::Join { session, client, .. } => Call::Join { session: *session, client },
            Input::Send { session, ask, message, .. } => {
                let from = Sender::Session(*session, &self.sessions.get(session)?.client);
                Call::Message { from, message, ask: *ask }
            }
            Input::Leave { session, why } => {
                Call::Leave { session: *session, client: &self.sessions.get(session)?.client, why }
            }
            Input::Timer(id) => tell(Sender::Timer(*id), &self.timers.get(id)?.message),
            Input::EffectDone { effect, result } => tell(Sender::Effect(*effect), result),
            Input::Letter(Letter { from, content, .. }) => match content {
                Content::Tell(message) => tell(Sender::Actor(from), message),
                Content::Ask { message, .. } => {
                    Call::Message { from: Sender::Actor(from), message, ask: true }
                }
                // A reply doesn't bring an actor back that has ended since it asked.
                Content::Answer { .. } | Content::Undelivered { .. } if !self.started => {
                    return None;
                }
                Content::Answer { then, answer } => {
                    Call::Answer { from, then, answer: answer.as_ref() }
                }
                Content::Undelivered { name, why } => Call::Undelivered { to: from, name, why },
                Content::Goodbye => return None,
            },
            Input::CloseStream(_) => return None,
        })
    }

    pub(crate) fn handler_name<'a>(&'a self, input: &'a Input) -> &'a str {
        self.call_for(input).map_or("", Call::name)
    }
}
