//! Counters that make every kind of traffic between nodes.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use decant_core::{
    api::game::{Call, Frozen, Game, Instance, LoadError, Output, Repeat, Turn},
    ids::TimerId,
};
use decant_wire::{Address, Code, Failure, Message, typed};

pub(crate) struct Counters;

/// The live count, and the last good one. A patch is the whole count.
struct Counter(u64, u64);

impl Game for Counters {
    fn fold(&self, state: &[u8], patches: &[&[u8]]) -> Result<Vec<u8>, String> {
        Ok(patches.last().unwrap_or(&state).to_vec())
    }

    fn create(&self, _: &Address) -> Result<Box<dyn Instance>, Failure> {
        Ok(Box::new(Counter(0, 0)))
    }

    fn load(&self, _: &Address, state: &[u8]) -> Result<Box<dyn Instance>, LoadError> {
        let count = typed::decode(state).map_err(|why| LoadError::Broken(why.to_string()))?;
        Ok(Box::new(Counter(count, count)))
    }
}

impl Instance for Counter {
    fn turn(&mut self, call: Call<'_>, turn: &mut Turn<'_>) -> Result<Option<Bytes>, Failure> {
        let Call::Message { message, ask, .. } = call else { return Ok(None) };
        match message.name.as_str() {
            "add" => self.0 += 1,
            // One of each kind of output that crosses a link.
            "chatter" => {
                let message = Message { name: "add".into(), body: message.body.clone() };
                let to: Address = format!("counter/{}", turn.random.u8(..16)).parse().unwrap();
                let (id, after) = (TimerId(turn.random.u64(..)), Duration::from_millis(300));
                turn.outputs.extend([
                    Output::Tell { to: to.clone(), message: message.clone() },
                    Output::Ask { to, message: message.clone(), then: message.clone() },
                    Output::SetTimer { id, after, repeat: Repeat::Never, message: message.clone() },
                    Output::Broadcast(message),
                ]);
            }
            _ => return Err(Failure::new(Code::Unknown, "no such message")),
        }
        Ok(typed::encode(&self.0).ok().filter(|_| ask))
    }

    fn write_patch(&mut self, out: &mut Vec<u8>) -> Result<(), String> {
        Frozen::write_whole(self, out)
    }

    fn write_whole(&mut self, out: &mut Vec<u8>) -> Result<(), String> {
        Frozen::write_whole(self, out)
    }

    fn commit(&mut self) {
        self.1 = self.0;
    }

    fn keep(&mut self) -> Result<(), String> {
        unreachable!("no counter is real-time")
    }

    fn undo(&mut self) {
        self.0 = self.1;
    }

    fn apply(&mut self, _: &[&[u8]]) -> Result<(), String> {
        Err("a counter is folded".into())
    }

    fn freeze(&self) -> Arc<dyn Frozen> {
        Arc::new(Self(self.1, self.1))
    }
}

impl Frozen for Counter {
    fn write_whole(&self, out: &mut Vec<u8>) -> Result<(), String> {
        out.extend(typed::encode(&self.0).map_err(|why| why.to_string())?);
        Ok(())
    }
}
