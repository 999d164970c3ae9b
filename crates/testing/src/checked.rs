//! A game whose every turn is checked against what the log gets of it.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use decant::{Address, Client, Failure, SessionId};
use decant_core::api::game::{Call, Frozen, Game, Instance, LoadError, Turn};
use decant_core::api::tags::Tagging;
use decant_core::api::views::{View, ViewKind};

use crate::envoy::{self, Envoy};

/// What a test and its actors' turns tell each other. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Board(Arc<Mutex<Notes>>);

#[derive(Default)]
pub(crate) struct Notes {
    /// The first check that failed. A panic would fail only its turn, and not the test.
    pub(crate) fault: Option<String>,
    /// The receivers that the test has declared backlogged.
    pub(crate) backlogged: Vec<Address>,
}

impl Board {
    pub(crate) fn notes(&self) -> MutexGuard<'_, Notes> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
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
        logged: Option<&[u8]>,
        make: impl FnOnce() -> Result<Box<dyn Instance>, E>,
    ) -> Result<Box<dyn Instance>, E> {
        if address.as_str() == envoy::ADDRESS {
            return Ok(Box::new(Envoy));
        }
        let (address, logged) = (address.clone(), logged.map(Vec::from));
        Ok(Box::new(Checked { instance: make()?, of: self.clone(), address, logged }))
    }
}

#[deny(clippy::missing_trait_methods, reason = "a default would hide what the game says")]
impl Game for CheckedGame {
    fn created_only_by(&self) -> std::collections::BTreeMap<String, Vec<String>> {
        self.game.created_only_by()
    }

    fn pools(&self) -> std::collections::BTreeMap<String, String> {
        self.game.pools()
    }

    fn create(&self, address: &Address) -> Result<Box<dyn Instance>, Failure> {
        self.instance(address, None, || self.game.create(address))
    }

    fn load(&self, address: &Address, state: &[u8]) -> Result<Box<dyn Instance>, LoadError> {
        let logged = Some(state).filter(|_| !self.migrates(address, state));
        self.instance(address, logged, || self.game.load(address, state))
    }

    fn import_timer(
        &self,
        address: &Address,
        message: &decant_wire::Message,
    ) -> Result<bytes::Bytes, Failure> {
        self.game.import_timer(address, message)
    }

    fn import(&self, address: &Address, state: &[u8]) -> Result<Box<dyn Instance>, LoadError> {
        self.game.import(address, state)
    }

    fn foreign_version(&self, address: &Address, state: &[u8]) -> Option<u32> {
        self.game.foreign_version(address, state)
    }

    fn creates(&self, address: &Address, call: Call<'_>) -> bool {
        self.game.creates(address, call)
    }

    fn migrates(&self, address: &Address, state: &[u8]) -> bool {
        self.game.migrates(address, state)
    }

    fn fold(&self, state: &[u8], patches: &[&[u8]]) -> Result<Vec<u8>, String> {
        self.game.fold(state, patches)
    }

    fn is_real_time(&self, address: &Address) -> bool {
        self.game.is_real_time(address)
    }

    fn fields<'a>(&self, state: &'a [u8]) -> &'a [u8] {
        self.game.fields(state)
    }

    fn taggings(&self) -> Vec<Tagging> {
        self.game.taggings()
    }

    fn view_kind(&self, address: &Address) -> Option<ViewKind> {
        self.game.view_kind(address)
    }

    fn seats(&self, address: &Address) -> u8 {
        self.game.seats(address)
    }

    fn watches_presence(&self, address: &Address) -> bool {
        self.game.watches_presence(address)
    }
}

struct Checked {
    instance: Box<dyn Instance>,
    of: CheckedGame,
    address: Address,
    /// Its snapshot with all patches folded in, unless the next turn is to log it whole.
    logged: Option<Vec<u8>>,
}

impl Instance for Checked {
    fn turn(&mut self, call: Call, turn: &mut Turn) -> Result<Option<Bytes>, Failure> {
        let backlogged = &[turn.backlogged, &self.of.board.notes().backlogged].concat();
        let mut inner =
            Turn { backlogged, random: turn.random.clone(), outputs: Vec::new(), ..*turn };
        let answer = self.instance.turn(call, &mut inner)?;
        turn.outputs = inner.outputs;
        self.recover();
        Ok(answer)
    }

    fn write_patch(&mut self, out: &mut Vec<u8>) -> Result<(), String> {
        self.instance.write_patch(out)
    }

    fn write_whole(&mut self, out: &mut Vec<u8>) -> Result<(), String> {
        self.instance.write_whole(out)
    }

    /// The actor goes on from what the log has, as if it moved after every save.
    fn commit(&mut self) {
        match self.recover() {
            Some((logged, copy)) => (self.logged, self.instance) = (Some(logged), copy),
            None => self.instance.commit(),
        }
    }

    fn keep(&mut self) -> Result<(), String> {
        self.instance.keep()
    }

    fn undo(&mut self) {
        self.instance.undo();
    }

    fn apply(&mut self, patches: &[&[u8]]) -> Result<(), String> {
        self.logged = self.logged.take().map(|it| self.of.game.fold(&it, patches)).transpose()?;
        self.instance.apply(patches)
    }

    fn freeze(&self) -> Arc<dyn Frozen> {
        self.instance.freeze()
    }

    fn tags(&self) -> Result<Vec<u8>, String> {
        self.instance.tags()
    }

    fn group(&self, session: SessionId, client: &Client, out: &mut Vec<u8>) {
        self.instance.group(session, client, out);
    }

    fn view(&self, group: &[u8]) -> Option<Box<dyn View>> {
        self.instance.view(group)
    }
}

/// A state as the log gives it, and the actor that was loaded from that.
type Recovered = (Vec<u8>, Box<dyn Instance>);

impl Checked {
    /// What a crash would leave once the live state is logged. Anything but that state fails the test.
    fn recover(&mut self) -> Option<Recovered> {
        let recovered = self.try_to_recover().map_err(|why| {
            let fault = format!("{} wouldn't outlast a move or a crash: {why}", self.address);
            self.of.board.notes().fault.get_or_insert(fault);
        });
        recovered.ok()
    }

    fn try_to_recover(&mut self) -> Result<Recovered, String> {
        let (mut live, mut patch, mut again) = Default::default();
        self.instance.write_whole(&mut live)?;
        let logged = match &self.logged {
            Some(before) => {
                self.instance.write_patch(&mut patch)?;
                self.of.game.fold(before, &[&patch])?
            }
            None => live.clone(),
        };
        let mut copy = self.of.game.load(&self.address, &logged).map_err(|why| why.to_string())?;
        copy.write_whole(&mut again)?;
        if tally(&again) != tally(&live) {
            return Err("its snapshot and patches give another state".into());
        }
        Ok((logged, copy))
    }
}

/// How often each byte occurs. Their order can't be compared, since hashed collections have none.
pub(crate) fn tally(bytes: &[u8]) -> [usize; 256] {
    let mut counts = [0; 256];
    bytes.iter().for_each(|&byte| counts[usize::from(byte)] += 1);
    counts
}
