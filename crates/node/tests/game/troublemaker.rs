//! The game that the node's tests run.

mod counters;

use std::{
    pin::Pin,
    process::ExitCode,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::Duration,
};

use counters::Counters;
use decant_core::ids::EffectId;
use decant_node::{App, EffectRunner};
use decant_wire::{Address, Message};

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
