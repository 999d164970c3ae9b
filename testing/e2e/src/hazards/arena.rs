//! A room with slow turns.

use std::{
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use decant::{Actor, Context, Handle, Inbox, data, message};

#[data]
#[derive(Default)]
pub struct Arena {
    map: String,
    /// Every run of a step appends one byte to this file.
    trace: PathBuf,
    steps: u64,
}

/// Is answered with the number of steps so far.
#[data]
pub enum Play {
    Show,
    Load {
        map_bytes: usize,
        trace: PathBuf,
    },
    /// Computes for a millisecond.
    Step,
    /// Spoils the state, and panics.
    Panic,
    /// Counts a step. If the file `trigger` exists, the mishap comes first.
    Generate {
        trigger: PathBuf,
        mishap: Mishap,
    },
}
message!(Play, "play" => u64);

#[data]
#[derive(Copy)]
pub enum Mishap {
    /// Takes 11 s, which is over the default limit for a turn.
    Slow,
    Abort,
}

impl Actor for Arena {
    const KIND: &str = "arena";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Play>();
    }
}

impl Handle<Play> for Arena {
    fn handle(&mut self, play: Play, _: &mut Context<Self>) -> u64 {
        match play {
            Play::Show => {}
            Play::Load { map_bytes, trace } => {
                (self.map, self.trace) = ("x".repeat(map_bytes), trace)
            }
            Play::Step => {
                let start = Instant::now();
                super::append(&self.trace, ".");
                while start.elapsed() < Duration::from_millis(1) {}
                self.steps += 1;
            }
            Play::Panic => {
                self.steps += 1_000_000;
                panic!("as ordered");
            }
            Play::Generate { trigger, mishap } => {
                match trigger.exists().then_some(mishap) {
                    Some(Mishap::Slow) => thread::sleep(Duration::from_secs(11)),
                    Some(Mishap::Abort) => std::process::abort(),
                    None => {}
                }
                self.steps += 1;
            }
        }
        self.steps
    }
}
