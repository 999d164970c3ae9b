//! An actor whose every turn is repeated on a copy loaded from its saved state.

use bytes::Bytes;
use decant_core::api::game::{Call, Game, Instance, Output, Turn, catching, check_size};

use super::system_clock;
use crate::{Address, Code, Failure};

const ADVICE: &str = "Keep all of the state in serialized fields, take time and randomness from \
                      the context, and use BTreeMap and BTreeSet rather than their hashed kin.";
const SAVE_ALL: &str = "Keep all of the state in serialized fields.";
/// A handler with a rare outcome is then blamed in at most about one turn of 27,000.
const RUNS_TO_RULE_OUT_CHANCE: usize = 10_000;

/// What a turn answered and did.
pub(super) type Outcome = Result<(Option<Bytes>, Vec<Output>), Failure>;
/// The same with the state that it saved, unless it failed.
type Run = (Outcome, Option<Vec<u8>>);

pub(super) struct Twin {
    /// Stays in memory, as on a node that it never leaves, so it keeps what saving would lose.
    resident: Box<dyn Instance>,
    saved: Vec<u8>,
}

impl Twin {
    #[track_caller]
    pub(super) fn new(resident: Box<dyn Instance>) -> Self {
        Self { saved: save(&*resident), resident }
    }

    pub(super) fn saved(&self) -> &[u8] {
        &self.saved
    }

    /// Runs the turn on both. `turn` gives equal surroundings each time that it is called.
    #[track_caller]
    pub(super) fn run<'a>(
        &mut self,
        game: &dyn Game,
        call: Call,
        turn: impl Fn() -> Turn<'a>,
    ) -> Outcome {
        let address = turn().address;
        let (name, replays) = (describe(call), game.replays(address));
        let before = self.saved.clone();
        let run_on_copy = || {
            let mut copy = load(game, address, &before);
            let outcome = run(&mut *copy, call, turn());
            let state = outcome.is_ok().then(|| save(&*copy));
            (outcome, state)
        };
        let outcome = run(&mut *self.resident, call, turn());
        let first = (outcome.clone(), outcome.is_ok().then(|| save(&*self.resident)));
        if replays {
            let (replay, read_clock) = system_clock::is_read_by(run_on_copy);
            assert!(!read_clock, "{address} read the system's clock in {name}. {ADVICE}");
            compare(&first, &replay, address, &name, ADVICE);
        } else {
            // Its handlers may be random. But copies that always agree lack something of the actor.
            let (replay, read_clock) = system_clock::is_read_by(run_on_copy);
            let is_sure = || (0..RUNS_TO_RULE_OUT_CHANCE).all(|_| run_on_copy() == replay);
            if replay != first && !read_clock && is_sure() {
                compare(&first, &replay, address, &name, SAVE_ALL);
            }
        }
        match first.1 {
            Some(saved) => {
                load(game, address, &saved);
                self.saved = saved;
            }
            None => self.resident = load(game, address, &self.saved),
        }
        outcome
    }
}

/// Fails if two runs of a turn differ in what they did, or in the state that they saved.
#[track_caller]
fn compare(first: &Run, replay: &Run, address: &Address, name: &str, advice: &str) {
    assert!(
        first.0 == replay.0,
        "{address} did something else when {name} was replayed on its saved state. {advice}\n \
         first: {:?}\nreplay: {:?}",
        first.0,
        replay.0
    );
    assert!(
        first.1 == replay.1,
        "{address} reached another state when {name} was replayed on its saved state. {advice}"
    );
}

fn run(instance: &mut dyn Instance, call: Call, mut turn: Turn) -> Outcome {
    let answer = catching(|| instance.turn(call, &mut turn))
        .map_err(|panic| Failure::new(Code::Panicked, panic))??;
    check_size(answer.as_ref(), &turn.outputs)?;
    Ok((answer, turn.outputs))
}

#[track_caller]
fn save(instance: &dyn Instance) -> Vec<u8> {
    let mut saved = Vec::new();
    if let Err(why) = instance.save(&mut saved) {
        panic!("{why}");
    }
    saved
}

#[track_caller]
fn load(game: &dyn Game, address: &Address, saved: &[u8]) -> Box<dyn Instance> {
    match game.load(address, saved) {
        Ok(instance) => instance,
        Err(why) => panic!("{address} couldn't move: {why}"),
    }
}

/// The handler that a call runs, as a message would name it.
pub(super) fn describe(call: Call) -> String {
    match call {
        Call::Message { message, .. } => format!("{:?}", message.name),
        Call::Answer { then, .. } => format!("the answer to {:?}", then.name),
        _ => call.name().into(),
    }
}
