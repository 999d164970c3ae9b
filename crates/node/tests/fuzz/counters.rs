//! Counters that make every kind of traffic between nodes.

use std::time::Duration;

use bytes::Bytes;
use decant_core::{
    api::game::{Call, Game, Instance, Output, Turn},
    ids::TimerId,
};
use decant_wire::{Address, Code, Failure, Message, typed};

pub(crate) struct Counters;
struct Counter(u64);

impl Game for Counters {
    fn replays(&self, address: &Address) -> bool {
        address.key().len() == 1
    }

    fn create(&self, _: &Address) -> Result<Box<dyn Instance>, Failure> {
        Ok(Box::new(Counter(0)))
    }

    fn load(&self, _: &Address, state: &[u8]) -> Result<Box<dyn Instance>, String> {
        Ok(Box::new(Counter(typed::decode(state).map_err(|why| why.to_string())?)))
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
                    Output::SetTimer { id, after, every: None, message: message.clone() },
                    Output::Broadcast(message),
                ]);
            }
            _ => return Err(Failure::new(Code::Unknown, "no such message")),
        }
        Ok(typed::encode(&self.0).ok().filter(|_| ask))
    }

    fn save(&self, out: &mut Vec<u8>) -> Result<(), String> {
        out.extend(typed::encode(&self.0).map_err(|why| why.to_string())?);
        Ok(())
    }
}
