//! An actor whose every turn is checked against the rule of its kind.

use bytes::Bytes;
use decant_core::api::game::{Call, Game, Instance, Output, Turn, catching, check_size};

use super::clock;
use crate::{Address, Code, Failure};

const ADVICE: &str = "Keep all of the state in serialized fields, take time and randomness from \
                      the context, and use BTreeMap and BTreeSet rather than their hashed kin; \
                      or take `REPLAY` off its kind.";

/// What a turn answered and did.
pub(super) type Outcome = Result<(Option<Bytes>, Vec<Output>), Failure>;

pub(super) struct Checked {
    /// The instance of a replayed kind stays in memory, as if it never moved, so it keeps what
    /// saving would lose. Any other instance is reloaded after each turn, as if it moved every
    /// time.
    instance: Box<dyn Instance>,
    saved: Vec<u8>,
}

impl Checked {
    #[track_caller]
    pub(super) fn new(instance: Box<dyn Instance>) -> Self {
        Self { saved: save(&*instance), instance }
    }

    pub(super) fn saved(&self) -> &[u8] {
        &self.saved
    }

    /// Runs a turn. `turn` gives equal surroundings each time that it is called.
    #[track_caller]
    pub(super) fn run<'a>(
        &mut self,
        game: &dyn Game,
        call: Call,
        turn: impl Fn() -> Turn<'a>,
    ) -> Outcome {
        let address = turn().address;
        let outcome = run(&mut *self.instance, call, turn());
        if outcome.is_err() {
            self.instance = load(game, address, &self.saved);
            return outcome;
        }
        let before = std::mem::replace(&mut self.saved, save(&*self.instance));
        let loaded = load(game, address, &self.saved);
        if game.replays(address) {
            self.check_replay(load(game, address, &before), call, turn(), &outcome);
        } else {
            assert!(
                has_same_bytes(&save(&*loaded), &self.saved),
                "the state of {address} after {} changed when it was saved and loaded, as it is \
                 in a move. Check the serde attributes of its fields.",
                describe(call)
            );
            self.instance = loaded;
        }
        outcome
    }

    /// Runs the turn again on `copy`, which was loaded from the state before it.
    #[track_caller]
    fn check_replay(&self, mut copy: Box<dyn Instance>, call: Call, turn: Turn, first: &Outcome) {
        let (address, name) = (turn.address, describe(call));
        let (replayed, read_clock) = clock::watching(|| run(&mut *copy, call, turn));
        assert!(
            !read_clock || replayed.is_err(),
            "{address} read the system's clock in {name}, and a replay would read another time. \
             Use `cx.now()`, or take `REPLAY` off its kind."
        );
        assert!(
            *first == replayed,
            "{address} did something else when {name} was replayed on its saved state. {ADVICE}\n \
             first: {first:?}\nreplay: {replayed:?}"
        );
        assert!(
            self.saved == save(&*copy),
            "{address} reached another state when {name} was replayed on its saved state. {ADVICE}"
        );
    }
}

/// Whether they are the same but for their order, which a `HashMap` doesn't keep.
fn has_same_bytes(one: &[u8], other: &[u8]) -> bool {
    let counts = |bytes: &[u8]| {
        let mut counts = [0_usize; 256];
        bytes.iter().for_each(|&byte| counts[usize::from(byte)] += 1);
        counts
    };
    counts(one) == counts(other)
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
