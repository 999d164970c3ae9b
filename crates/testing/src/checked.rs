//! A game whose every turn is checked against the rule of its kind.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use decant::{Address, Code, Failure, Rng};
use decant_core::api::game::{Call, Game, Instance, Output, Turn, catching};
use decant_wire::typed::{Digest, Summary};

use crate::clock;
use crate::envoy::{self, Envoy};

const ADVICE: &str = "Keep all of the state in serialized fields, take time and randomness from \
                      the context, and use BTreeMap and BTreeSet rather than their hashed kin; \
                      or take `REPLAY` or `REAL_TIME` off its kind.";

/// What a turn answered and did.
type Outcome = Result<(Option<Bytes>, Vec<Output>), Failure>;

/// What a test and its actors' turns tell each other. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Board(Arc<Mutex<Notes>>);

#[derive(Default)]
pub(crate) struct Notes {
    /// The first check that failed. A panic would fail only its turn, and not the test.
    pub(crate) fault: Option<String>,
    /// The receivers that the test has declared backlogged.
    pub(crate) backlogged: Vec<Address>,
    /// Which those were for each turn that may be replayed, by the turn's seed.
    backlogged_then: BTreeMap<u64, Vec<Address>>,
}

impl Board {
    pub(crate) fn notes(&self) -> MutexGuard<'_, Notes> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn backlogged(&self, turn: &Turn, may_be_replayed: bool) -> Vec<Address> {
        let Notes { backlogged, backlogged_then, .. } = &mut *self.notes();
        let declared = match may_be_replayed {
            true => backlogged_then.entry(turn.random.get_seed()).or_insert(backlogged.clone()),
            false => backlogged,
        };
        [turn.backlogged, declared].concat()
    }
}

/// The game, and the [`Envoy`] beside it.
#[derive(Clone)]
pub(crate) struct CheckedGame {
    pub(crate) game: Arc<dyn Game + Send + Sync>,
    pub(crate) board: Board,
}

impl CheckedGame {
    fn instance<E>(
        &self,
        address: &Address,
        make: impl FnOnce() -> Result<Box<dyn Instance>, E>,
    ) -> Result<Box<dyn Instance>, E> {
        if address.as_str() == envoy::ADDRESS {
            return Ok(Box::new(Envoy));
        }
        Ok(Box::new(Checked { instance: make()?, of: self.clone() }))
    }
}

#[deny(clippy::missing_trait_methods, reason = "a default would hide what the game says")]
impl Game for CheckedGame {
    fn create(&self, address: &Address) -> Result<Box<dyn Instance>, Failure> {
        self.instance(address, || self.game.create(address))
    }

    fn load(&self, address: &Address, state: &[u8]) -> Result<Box<dyn Instance>, String> {
        self.instance(address, || self.game.load(address, state))
    }

    fn foreign_version(&self, address: &Address, state: &[u8]) -> Option<u32> {
        self.game.foreign_version(address, state)
    }

    fn replays(&self, address: &Address) -> bool {
        self.game.replays(address)
    }

    fn replays_from_bytes(&self, address: &Address) -> usize {
        self.game.replays_from_bytes(address)
    }

    fn is_real_time(&self, address: &Address) -> bool {
        self.game.is_real_time(address)
    }

    fn fields<'a>(&self, state: &'a [u8]) -> &'a [u8] {
        self.game.fields(state)
    }

    fn watches_presence(&self, address: &Address) -> bool {
        self.game.watches_presence(address)
    }
}

struct Checked {
    /// The instance of a kind that may be replayed stays in memory, as if it never moved, so it keeps what
    /// saving would lose. Any other instance is reloaded after each turn, as if it moved every
    /// time.
    instance: Box<dyn Instance>,
    of: CheckedGame,
}

#[deny(clippy::missing_trait_methods, reason = "a default would hide what the game says")]
impl Instance for Checked {
    fn turn(&mut self, call: Call, turn: &mut Turn) -> Result<Option<Bytes>, Failure> {
        let (address, game) = (turn.address, &self.of.game);
        // A real-time actor's unsaved turns are replayed to undo one that has failed.
        let replays = game.replays(address) || game.is_real_time(address);
        let backlogged = &self.of.board.backlogged(turn, replays);
        let surroundings = || {
            let random = Rng::with_seed(turn.random.get_seed());
            Turn { backlogged, random, outputs: Vec::new(), ..*turn }
        };
        let before = replays.then(|| save(&*self.instance));
        let first = run(&mut *self.instance, call, surroundings())?;
        let checked = match before {
            Some(before) => {
                before.and_then(|it| self.check_replay(&it, call, surroundings(), &first))
            }
            None => self.reload(address),
        };
        if let Err(fault) = checked {
            self.of.board.notes().fault.get_or_insert(fault);
        }
        turn.outputs = first.1;
        Ok(first.0)
    }

    fn save(&self, out: &mut Vec<u8>) -> Result<(), String> {
        self.instance.save(out)
    }

    fn is_migrated(&self) -> bool {
        self.instance.is_migrated()
    }

    fn check(&mut self) -> Result<Summary, String> {
        self.instance.check()
    }

    fn digest(&mut self) -> Result<Digest, String> {
        self.instance.digest()
    }
}

impl Checked {
    fn reload(&mut self, address: &Address) -> Result<(), String> {
        self.instance = self.load(address, &save(&*self.instance)?)?;
        Ok(())
    }

    /// Runs the turn again, on a copy that is loaded from the state `before` it.
    fn check_replay(
        &self,
        before: &[u8],
        call: Call,
        turn: Turn,
        first: &(Option<Bytes>, Vec<Output>),
    ) -> Result<(), String> {
        let (address, name, after) = (turn.address, describe(call), save(&*self.instance)?);
        self.load(address, &after)?;
        let mut copy = self.load(address, before)?;
        let (replayed, read_clock) = clock::watching(|| {
            catching(|| run(&mut *copy, call, turn))
                .unwrap_or_else(|panic| Err(Failure::new(Code::Panicked, panic)))
        });
        if read_clock && replayed.is_ok() {
            Err(format!(
                "{address} read the system's clock in {name}, and a replay would read another \
                 time. Use `cx.now()`, or take `REPLAY` or `REAL_TIME` off its kind."
            ))
        } else if replayed.as_ref() != Ok(first) {
            Err(format!(
                "{address} did something else when {name} was replayed on its saved state. \
                 {ADVICE}\n first: Ok({first:?})\nreplay: {replayed:?}"
            ))
        } else if after != save(&*copy)? {
            Err(format!(
                "{address} reached another state when {name} was replayed on its saved state. \
                 {ADVICE}"
            ))
        } else {
            Ok(())
        }
    }

    fn load(&self, address: &Address, saved: &[u8]) -> Result<Box<dyn Instance>, String> {
        self.of.game.load(address, saved).map_err(|why| format!("{address} couldn't move: {why}"))
    }
}

fn run(instance: &mut dyn Instance, call: Call, mut turn: Turn) -> Outcome {
    Ok((instance.turn(call, &mut turn)?, turn.outputs))
}

fn save(instance: &dyn Instance) -> Result<Vec<u8>, String> {
    let mut saved = Vec::new();
    catching(|| instance.save(&mut saved)).flatten().map(|()| saved)
}

/// The handler that a call runs, as a message would name it.
fn describe(call: Call) -> String {
    match call {
        Call::Message { message, .. } => format!("{:?}", message.name),
        Call::Answer { then, .. } => format!("the answer to {:?}", then.name),
        _ => call.name().into(),
    }
}
