//! The actor that writes letters on a test's behalf. It has no state.

use std::time::Duration;

use bytes::Bytes;
use decant::{Address, Failure};
use decant_core::api::game::{Call, Instance, Output, Turn};
use decant_core::ids::AskId;
use decant_wire::Message;

use crate::bodies::{read, write};

pub(crate) const ADDRESS: &str = "test/world";

pub(crate) struct Envoy;

/// What a test asks of the envoy.
pub(crate) fn errand(to: &Address, letter: Message) -> Message {
    Message { body: write(&(to, letter.body)), ..letter }
}

/// The letter's own answer, out of the envoy's.
pub(crate) fn outcome(answer: &[u8]) -> Result<Bytes, Failure> {
    read(answer)
}

impl Instance for Envoy {
    fn turn(&mut self, call: Call, turn: &mut Turn) -> Result<Option<Bytes>, Failure> {
        match call {
            Call::Message { message: Message { name, body }, .. } => {
                let ((to, body), ask) = (read(body), AskId(turn.random.u64(..)));
                let message = Message { name: name.clone(), body };
                let then = Message { name: name.clone(), body: write(&ask) };
                turn.outputs.push(Output::Ask { to, message, then });
                turn.outputs.push(Output::Defer { ask, patience: Duration::from_secs(60) });
            }
            Call::Answer { then, answer, .. } => {
                turn.outputs.push(Output::Answer { ask: read(&then.body), body: write(&answer) });
            }
            _ => {}
        }
        Ok(None)
    }

    fn save(&self, _: &mut Vec<u8>) -> Result<(), String> {
        Ok(())
    }
}
