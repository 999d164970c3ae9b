//! Counters that misbehave on request.

use std::{fs, hint, thread, time::Duration};

use bytes::Bytes;
use decant_core::{
    api::game::{Call, Game, Instance, Output, Turn},
    ids::{EffectId, TimerId},
};
use decant_wire::{Address, Code, Failure, Message, typed};

pub(crate) struct Counters;
struct Counter(u64);

/// Values at which the code around the handlers goes wrong.
const SAVE_FAILS: u64 = 1 << 40;
const SAVE_HANGS: u64 = 1 << 41;
const LOAD_HANGS: u64 = 1 << 42;

impl Game for Counters {
    fn create(&self, _: &Address) -> Result<Box<dyn Instance>, Failure> {
        Ok(Box::new(Counter(0)))
    }

    fn load(&self, _: &Address, state: &[u8]) -> Result<Box<dyn Instance>, String> {
        match typed::decode(state).map_err(|why| why.to_string())? {
            LOAD_HANGS => hang(),
            value => Ok(Box::new(Counter(value))),
        }
    }
}

impl Instance for Counter {
    fn turn(&mut self, call: Call<'_>, turn: &mut Turn<'_>) -> Result<Option<Bytes>, Failure> {
        let Call::Message { message, ask, .. } = call else { return Ok(None) };
        match message.name.as_str() {
            "read" => {}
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
            "panic" => {
                self.0 += 1000;
                panic!("as requested");
            }
            "spin" => loop {
                hint::spin_loop();
            },
            "hang" => hang(),
            "overflow" => self.0 = descend(0),
            "abort" => std::process::abort(),
            "fail_to_save" => self.0 = SAVE_FAILS,
            "hang_in_save" => self.0 = SAVE_HANGS,
            "hang_in_load" => self.0 = LOAD_HANGS,
            // A letter that no link can carry.
            "bloat" => {
                self.0 += 1000;
                let message = Message { name: "add".into(), body: vec![0; 65 << 20].into() };
                turn.outputs.push(Output::Tell { to: turn.address.clone(), message });
            }
            "grow" => turn.outputs.extend((0..8).map(|id| Output::SetTimer {
                id: TimerId(id),
                after: Duration::from_secs(3600),
                every: None,
                message: Message { name: "add".into(), body: vec![0; 4 << 20].into() },
            })),
            // Goes round for ever, and is slow on any node but the process that the body names.
            "toil" => {
                let (pid, _): (u32, String) = typed::decode(&message.body).unwrap_or_default();
                if pid != std::process::id() {
                    thread::sleep(Duration::from_millis(10));
                }
                let to = turn.address.clone();
                turn.outputs.push(Output::Tell { to, message: message.clone() });
            }
            // The odd ones fire at once.
            "many_timers" => turn.outputs.extend((0..200_000).map(|id| Output::SetTimer {
                id: TimerId(id),
                after: Duration::from_secs(if id % 2 == 0 { 3600 } else { 0 }),
                every: None,
                message: Message { name: "add".into(), body: message.body.clone() },
            })),
            // Makes the file that the body names, and then takes a while.
            "dawdle" => {
                let _ = fs::write(typed::decode::<String>(&message.body).unwrap_or_default(), "");
                (0..50).for_each(|_| thread::sleep(Duration::from_millis(10)));
            }
            "blocking_effect" | "flaky_effect" => {
                let id = EffectId(turn.random.u128(..));
                turn.outputs.push(Output::Effect { id, work: message.clone() });
            }
            _ => return Err(Failure::new(Code::Unknown, "no such message")),
        }
        Ok(typed::encode(&self.0).ok().filter(|_| ask))
    }

    fn save(&self, out: &mut Vec<u8>) -> Result<(), String> {
        match self.0 {
            SAVE_FAILS => return Err("as requested".into()),
            SAVE_HANGS => hang(),
            value => out.extend(typed::encode(&value).map_err(|why| why.to_string())?),
        }
        Ok(())
    }
}

fn descend(depth: u64) -> u64 {
    if hint::black_box(depth) == u64::MAX { 0 } else { hint::black_box(descend(depth + 1)) + 1 }
}

fn hang() -> ! {
    loop {
        thread::park();
    }
}
