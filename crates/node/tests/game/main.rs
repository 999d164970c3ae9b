//! A game of counters that misbehave on request, for the node's tests.

use std::{
    fs, hint,
    pin::Pin,
    process::ExitCode,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::Duration,
};

use bytes::Bytes;
use decant_core::{
    api::game::{Call, Game, Instance, Output, Turn},
    ids::EffectId,
};
use decant_node::{App, EffectRunner};
use decant_wire::{Address, Code, Failure, Message, typed};

struct Counters;
struct Counter(u64);

impl Game for Counters {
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
            "read" => {}
            "add" => self.0 += 1,
            "panic" => {
                self.0 += 1000;
                panic!("as requested");
            }
            "spin" => loop {
                hint::spin_loop();
            },
            "hang" => loop {
                thread::park();
            },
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
        out.extend(typed::encode(&self.0).map_err(|why| why.to_string())?);
        Ok(())
    }
}

impl EffectRunner for Counters {
    fn run(
        &self,
        _: Address,
        _: EffectId,
        work: Message,
    ) -> Pin<Box<dyn Future<Output = Message> + Send>> {
        static FAILED_BEFORE: AtomicBool = AtomicBool::new(false);
        Box::pin(async move {
            if work.name == "blocking_effect" {
                thread::sleep(Duration::from_secs(3600));
            }
            assert!(FAILED_BEFORE.swap(true, Ordering::Relaxed), "the first attempt fails");
            Message { name: "add".into(), ..work }
        })
    }
}

fn main() -> ExitCode {
    decant_node::main(App { game: Arc::new(Counters), version: 1, effects: Arc::new(Counters) })
}
