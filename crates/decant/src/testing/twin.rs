//! An actor whose every turn is repeated on a copy loaded from its saved state.

use bytes::Bytes;
use decant_core::api::game::{Call, Game, Instance, Output, Turn, catching, check_size};

use crate::{Address, Code, Failure};

const ADVICE: &str = "Keep all of the state in serialized fields, take time and randomness from \
                      the context, and use BTreeMap and BTreeSet rather than their hashed kin.";

/// What a turn answered and did.
pub(super) type Outcome = Result<(Option<Bytes>, Vec<Output>), Failure>;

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
        let mut copy = load(game, address, &self.saved);
        let outcome = run(&mut *self.resident, call, turn());
        let replayed = run(&mut *copy, call, turn());
        let name = describe(call);
        assert!(
            outcome == replayed,
            "{address} did something else when {name} was replayed on its saved state. {ADVICE}\n \
             first: {outcome:?}\nreplay: {replayed:?}"
        );
        if outcome.is_err() {
            self.resident = load(game, address, &self.saved);
            return outcome;
        }
        self.saved = save(&*self.resident);
        assert!(
            self.saved == save(&*copy),
            "{address} reached another state when {name} was replayed on its saved state. {ADVICE}"
        );
        load(game, address, &self.saved);
        outcome
    }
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
