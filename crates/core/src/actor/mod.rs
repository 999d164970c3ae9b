//! One actor: the game's state, the runtime's ledger beside it, and the image that rebuilds both.
//!
//! The image is a snapshot and the turns since. It is what a move sends, what recovery finds in
//! the log, and what undoes a panic. An idle actor keeps its state only there.

mod clock;
mod ledger;
mod letters;
mod mailbox;
mod session;
mod turn;

use bytes::Bytes;
use decant_wire::{Address, Code, Failure};

use self::clock::Clock;
pub(crate) use self::ledger::Ledger;
pub(crate) use self::mailbox::{Mailbox, Next};
use self::turn::TurnResult;
pub(crate) use self::turn::{Input, Moment, TurnRecord};
use crate::api::game::{Game, Instance, catching, check_size};
use crate::ids::{ActorId, Index};
use crate::log::{Image, Record, encode_into};
use crate::mail::Outgoing;
use crate::time::{Instant, WallTime};

pub(crate) struct Actor {
    pub(crate) ledger: Ledger,
    /// Absent while the snapshot has the same state, or the actor has none.
    instance: Option<Box<dyn Instance>>,
    image: Image,
    /// Where the game's state begins in the snapshot.
    state_at: usize,
    /// Why it can't run: its image is kept as it is, for a version of the game that can.
    pub(crate) halted: Option<Box<str>>,
    pub(crate) mailbox: Mailbox,
    pub(crate) books: Books,
}

/// What the host notes about an actor. None of it moves.
#[derive(Debug, Default)]
pub(crate) struct Books {
    /// The batch with its last turn, which its outputs wait for.
    pub(crate) last_batch: Index,
    /// The batch where its last snapshot in the log begins, and what was logged since.
    pub(crate) checkpoint: Index,
    pub(crate) logged_bytes: usize,
    pub(crate) logged_turns: u32,
    pub(crate) clock: Clock,
    /// When its next timer is due by its own clock, and when that is on the agenda.
    pub(crate) alarm: Option<(WallTime, Instant)>,
    pub(crate) ready: bool,
    pub(crate) turns_this_sweep: u32,
    pub(crate) idle_sweeps: u32,
}

impl Books {
    pub(crate) fn count_turn(&mut self, bytes: usize) {
        self.logged_bytes += bytes;
        self.logged_turns += 1;
    }
}

impl Actor {
    /// An actor that has had no turn.
    pub(crate) fn new(address: Address) -> Self {
        let ledger = Ledger::new(address);
        let mut snapshot = Vec::new();
        encode_into(&mut snapshot, &ledger);
        let state_at = snapshot.len();
        Self::assemble(ledger, snapshot.into(), state_at)
    }

    /// The actor of a snapshot. Its state is read when it is first needed.
    pub(crate) fn restore(snapshot: Bytes) -> Result<Self, String> {
        let (ledger, state) = postcard::take_from_bytes::<Ledger>(&snapshot)
            .map_err(|error| format!("a snapshot is unreadable: {error}"))?;
        let state_at = snapshot.len() - state.len();
        Ok(Self::assemble(ledger, snapshot, state_at))
    }

    fn assemble(ledger: Ledger, snapshot: Bytes, state_at: usize) -> Self {
        let image = Image { snapshot, turns: Vec::new() };
        let (mailbox, books) = Default::default();
        Self { ledger, instance: None, image, state_at, halted: None, mailbox, books }
    }

    pub(crate) fn image(&self) -> &Image {
        &self.image
    }

    /// Whether the game has no state here, and only the ledger is kept, for late resends.
    pub(crate) fn is_remnant(&self) -> bool {
        !self.ledger.started && self.halted.is_none()
    }

    /// Runs a new turn. Returns its record for the log, or nothing if it left no trace.
    ///
    /// With a `veto` the turn fails for that reason, and no handler runs.
    pub(crate) fn run(
        &mut self,
        game: &dyn Game,
        id: ActorId,
        (moment, input): (Moment, Input),
        veto: Option<Failure>,
        out: &mut Vec<Outgoing>,
    ) -> Option<&[u8]> {
        let mut result = veto.map_or_else(|| self.call(game, &moment, &input), Err);
        let sizes = result.as_ref().map(|it| check_size(it.answer.as_ref(), &it.outputs));
        if let Ok(Err(why)) = sizes {
            result = Err(why);
            self.roll_back(game);
        } else if result.as_ref().is_err_and(|why| why.code == Code::Panicked) {
            self.roll_back(game);
        }
        if self.halted.is_some() {
            return None;
        }
        if let (Err(why), Input::Join { session, holder, .. }) = (&result, &input) {
            out.push(session::refusal(*session, holder.node, None, why.clone()));
            return None;
        }
        let outcome = result.as_ref().map(TurnResult::digest).map_err(Failure::clone);
        let record = TurnRecord { moment, input, outcome };
        let mut turn = Vec::with_capacity(256);
        encode_into(&mut turn, &record);
        let start = self.image.turns.len();
        encode_into(&mut self.image.turns, &Record::Turn { actor: id, turn: &turn });
        self.apply(record, result, out);
        Some(&self.image.turns[start..])
    }

    /// Runs a logged turn again, with no outputs, and halts if it doesn't do what it did then.
    pub(crate) fn replay(&mut self, game: &dyn Game, id: ActorId, turn: &[u8]) {
        encode_into(&mut self.image.turns, &Record::Turn { actor: id, turn });
        if self.halted.is_some() {
            return;
        }
        let Ok(record) = postcard::from_bytes::<TurnRecord>(turn) else {
            return self.halt("a logged turn is unreadable");
        };
        let result = match &record.outcome {
            Err(why) => Err(why.clone()),
            Ok(digest) => match self.call(game, &record.moment, &record.input) {
                Ok(result) if result.digest() == *digest => Ok(result),
                _ => {
                    let name = self.ledger.handler_name(&record.input).to_owned();
                    return self.halt(&format!(
                        "its handler of {name} is not deterministic: a replay gave other outputs. \
                         Take time and randomness only from the context, and avoid HashMap's order"
                    ));
                }
            },
        };
        self.apply(record, result, &mut Vec::new());
    }

    fn call(
        &mut self,
        game: &dyn Game,
        moment: &Moment,
        input: &Input,
    ) -> Result<TurnResult, Failure> {
        if self.ledger.call_for(input).is_none() {
            return Ok(TurnResult::default());
        }
        self.wake(game);
        if let Some(reason) = &self.halted {
            return Err(Failure::new(Code::Halted, &**reason));
        }
        let Self { ledger, instance, .. } = self;
        let result = catching(|| {
            let instance = match instance {
                Some(instance) => instance,
                None => instance.insert(game.create(&ledger.address)?),
            };
            turn::call(instance.as_mut(), ledger, moment, input)
        });
        result.unwrap_or_else(|panic| Err(Failure::new(Code::Panicked, panic)))
    }

    fn apply(
        &mut self,
        record: TurnRecord,
        result: Result<TurnResult, Failure>,
        out: &mut Vec<Outgoing>,
    ) {
        self.ledger.apply(record, result, out);
        if !self.ledger.started {
            self.instance = None;
        }
    }

    /// Reads the game's state from the snapshot, if that is yet to be done.
    pub(crate) fn wake(&mut self, game: &dyn Game) {
        if self.instance.is_some() || !self.ledger.started || self.halted.is_some() {
            return;
        }
        let state = &self.image.snapshot[self.state_at..];
        match catching(|| game.load(&self.ledger.address, state)).flatten() {
            Ok(instance) => self.instance = Some(instance),
            Err(why) => self.halt(&format!("its state can't be loaded: {why}")),
        }
    }

    /// Rebuilds the game's state from the image, after a handler left it half changed.
    fn roll_back(&mut self, game: &dyn Game) {
        self.instance = None;
        let Ok(mut twin) = Self::restore(self.image.snapshot.clone()) else { return };
        let mut records = &self.image.turns[..];
        while let Ok(Record::Turn { actor, turn }) = Record::take(&mut records) {
            twin.replay(game, actor, turn);
        }
        (self.instance, self.halted) = (twin.instance, twin.halted);
        // So that a run of panics doesn't replay the same turns again and again.
        _ = self.snapshot();
    }

    pub(crate) fn halt(&mut self, reason: &str) {
        self.instance = None;
        self.halted.get_or_insert_with(|| format!("{}: {reason}", self.ledger.address).into());
    }

    /// Makes the image a snapshot of the present. If that fails, the image stays as it was.
    pub(crate) fn snapshot(&mut self) -> Result<(), String> {
        let unchanged = self.image.turns.is_empty() && !self.ledger.changed_between_turns;
        if unchanged || self.halted.is_some() {
            return Ok(());
        }
        let mut bytes =
            Vec::with_capacity(self.image.snapshot.len() + self.image.snapshot.len() / 16);
        encode_into(&mut bytes, &self.ledger);
        let state_at = bytes.len();
        match &self.instance {
            Some(instance) => catching(|| instance.save(&mut bytes))
                .flatten()
                .map_err(|why| format!("its state can't be saved: {why}"))?,
            None if self.ledger.started => {
                bytes.extend_from_slice(&self.image.snapshot[self.state_at..]);
            }
            None => {}
        }
        if bytes.capacity() - bytes.len() > bytes.len() / 8 {
            bytes.shrink_to_fit();
        }
        self.image = Image { snapshot: bytes.into(), turns: Vec::new() };
        (self.state_at, self.ledger.changed_between_turns) = (state_at, false);
        Ok(())
    }

    /// Frees the game's state, if the snapshot has it.
    pub(crate) fn sleep(&mut self) {
        if self.image.turns.is_empty() {
            self.instance = None;
        }
    }
}
