//! The actor that writes letters on a test's behalf. It has no state.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use decant::{Address, Failure};
use decant_core::api::game::{Call, Frozen, Instance, Output, Turn};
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

    fn write_patch(&mut self, _: &mut Vec<u8>) -> Result<(), String> {
        Ok(())
    }

    fn write_whole(&mut self, out: &mut Vec<u8>) -> Result<(), String> {
        Frozen::write_whole(self, out)
    }

    fn commit(&mut self) {}

    fn keep(&mut self) -> Result<(), String> {
        Ok(())
    }

    fn undo(&mut self) {}

    fn apply(&mut self, _: &[&[u8]]) -> Result<(), String> {
        Ok(())
    }

    fn freeze(&self) -> Arc<dyn Frozen> {
        Arc::new(Self)
    }
}

impl Frozen for Envoy {
    /// A whole state is never empty.
    fn write_whole(&self, out: &mut Vec<u8>) -> Result<(), String> {
        out.push(0);
        Ok(())
    }
}
