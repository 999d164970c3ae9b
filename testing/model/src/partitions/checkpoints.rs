//! The log and the checkpoints that partitions share. One shard with one actor arrives, runs turns,
//! leaves, and may come back to the other partition. The node may die in any state, so a recovery
//! from the last checkpoint must always find what was acknowledged.

use std::collections::VecDeque;

use stateright::{Model, Property};

use super::PARTITIONS;
use crate::Recovers;

/// The size of the model.
#[derive(Debug, Clone, Copy)]
pub struct Checkpoints {
    /// How often the shard arrives.
    pub stays: u8,
    /// How many turns its actor runs.
    pub turns: u8,
    /// How many checkpoints are cut.
    pub cuts: u8,
    /// The rule that is broken, if any.
    pub flaw: Option<Flaw>,
}

/// A rule of the design, broken.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Flaw {
    /// A partition takes the news of a commit to cover all that it has written.
    ReleaseAll,
    /// The checkpoint's record is logged when the cut is ordered.
    CutAtOnce,
    /// What a partition writes after its cut is logged while another has yet to cut.
    NoBarrier,
    /// A payload whose first piece came before the cut doesn't begin again.
    KeepPieces,
    /// The index lists the changes of one partition after those of the other.
    ChangesByPartition,
    /// A whole index has only the catalogs of the partitions in which something has changed.
    SkipUnchanged,
    /// A shard may arrive again once its partition has let go, though the log lacks that.
    FreeBeforeLogged,
    /// The places of an upload go to the partition that has the shard now.
    NoteAtOwner,
}

/// The actor is known by its number of turns.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Record {
    Clear,
    Stored(u8),
    Image(u8),
    FirstPiece,
    LastPiece(u8),
}

/// What a recovery makes of some records.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Recovered {
    actor: Option<u8>,
    has_first_piece: bool,
    /// Whether a turn was applied to another state than its own.
    is_halted: bool,
}

impl Recovered {
    fn apply(mut self, record: &Record) -> Self {
        match *record {
            Record::Clear => self = Self::default(),
            Record::Stored(turns) | Record::Image(turns) => self.actor = Some(turns),
            Record::FirstPiece => self.has_first_piece = true,
            Record::LastPiece(turn) if std::mem::take(&mut self.has_first_piece) => {
                self.is_halted |= self.actor.replace(turn) != Some(turn - 1);
            }
            Record::LastPiece(_) => {}
        }
        self
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Order {
    Take {
        is_asleep: bool,
    },
    /// The log has committed this much of the partition's records.
    Committed(Saved),
    Cut,
    Note(u8),
}

/// A stay of the shard, and a number of turns.
type Saved = (u8, u8);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Report {
    /// With what may be acknowledged once it is committed.
    Write(Record, Option<Saved>),
    Left,
    Cut(Capture),
}

/// A partition as it was at its cut.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Capture {
    image: Option<u8>,
    row: Option<u8>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Slot {
    turns: u8,
    is_dirty: bool,
    is_writing: bool,
    is_uploading: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Partition {
    orders: VecDeque<Order>,
    reports: VecDeque<Report>,
    slot: Option<Slot>,
    /// The actor's row in the catalog.
    row: Option<u8>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
enum Checkpoint {
    #[default]
    Idle,
    Cutting([Option<Capture>; 2]),
    Uploading([Capture; 2]),
}

/// The partitions, the control loop, and what a recovery would find.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct State {
    partitions: [Partition; 2],
    /// Where the control loop knows the shard to be.
    owner: Option<usize>,
    stays: u8,
    turns: u8,
    cuts: u8,
    checkpoint: Checkpoint,
    /// The records that have changed a catalog since the last cut, and before that cut.
    changes: Vec<(usize, Record)>,
    changes_at_cut: Vec<(usize, Record)>,
    /// The log from the cut on, until its checkpoint is uploaded.
    since_cut: Option<Vec<Record>>,
    index: Recovered,
    recovered: Recovered,
    /// The turns that others count on this node to have.
    acknowledged: Option<u8>,
}

/// One step. A number names a partition.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// The control loop gives it the shard, whose actor is asleep or not.
    Offer(usize, bool),
    /// It takes its next order.
    Obey(usize),
    /// It logs the first piece of a turn.
    BeginTurn(usize),
    /// It logs the last piece.
    EndTurn(usize),
    /// The shard is safe at another node, and the partition forgets it.
    LetGo(usize),
    /// The control loop takes its next report, and the log commits that.
    Hear(usize),
    /// The control loop orders a cut.
    Cut,
    /// The store has the checkpoint, whose index is whole or not.
    Upload(bool),
}

impl State {
    fn log_cut(&mut self) {
        self.since_cut = Some(Vec::new());
        self.changes_at_cut = std::mem::take(&mut self.changes);
    }
}

impl Checkpoints {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn apply(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Offer(at, is_asleep) => {
                (state.owner.is_none() && state.stays < self.stays).then_some(())?;
                (state.owner, state.stays) = (Some(at), state.stays + 1);
                state.partitions[at].orders.push_back(Order::Take { is_asleep });
            }
            Step::Obey(at) => self.obey(state, at)?,
            Step::BeginTurn(at) => {
                let Partition { slot, reports, .. } = &mut state.partitions[at];
                slot.as_mut().filter(|it| !it.is_writing && it.turns < self.turns)?.is_writing =
                    true;
                reports.push_back(Report::Write(Record::FirstPiece, None));
            }
            Step::EndTurn(at) => {
                let Partition { slot, reports, .. } = &mut state.partitions[at];
                let slot = slot.as_mut().filter(|it| it.is_writing)?;
                state.turns += 1;
                (slot.turns, slot.is_dirty, slot.is_writing) = (state.turns, true, false);
                let saved = Some((state.stays, state.turns));
                reports.push_back(Report::Write(Record::LastPiece(state.turns), saved));
            }
            Step::LetGo(at) => {
                let Partition { slot, row, reports, .. } = &mut state.partitions[at];
                slot.take().filter(|it| !it.is_writing && state.stays < self.stays)?;
                (*row, state.acknowledged) = (None, None);
                reports.push_back(Report::Write(Record::Clear, None));
                match self.has(Flaw::FreeBeforeLogged) {
                    true => state.owner = None,
                    false => reports.push_back(Report::Left),
                }
            }
            Step::Hear(at) => self.hear(state, at)?,
            Step::Cut => {
                (state.checkpoint == Checkpoint::Idle && state.cuts < self.cuts).then_some(())?;
                (state.checkpoint, state.cuts) = (Checkpoint::Cutting([None; 2]), state.cuts + 1);
                state.partitions.iter_mut().for_each(|it| it.orders.push_back(Order::Cut));
                self.has(Flaw::CutAtOnce).then(|| state.log_cut());
            }
            Step::Upload(is_whole) => self.upload(state, is_whole)?,
        }
        Some(())
    }

    fn obey(&self, state: &mut State, at: usize) -> Option<()> {
        let Partition { orders, reports, slot, row } = &mut state.partitions[at];
        match orders.pop_front()? {
            Order::Take { is_asleep } => {
                let (turns, saved) = (state.turns, Some((state.stays, state.turns)));
                *slot = Some(Slot { turns, is_dirty: !is_asleep, ..Slot::default() });
                *row = is_asleep.then_some(turns);
                let record = if is_asleep { Record::Stored(turns) } else { Record::Image(turns) };
                reports.extend([Report::Write(Record::Clear, None), Report::Write(record, saved)]);
            }
            Order::Committed((stay, turns)) => {
                if let Some(slot) = slot.filter(|_| stay == state.stays) {
                    state.acknowledged =
                        Some(if self.has(Flaw::ReleaseAll) { slot.turns } else { turns });
                }
            }
            Order::Cut => {
                let image = slot.as_mut().filter(|it| it.is_dirty).map(|slot| {
                    (slot.is_dirty, slot.is_uploading) = (false, true);
                    slot.turns
                });
                reports.push_back(Report::Cut(Capture { image, row: *row }));
                if slot.is_some_and(|it| it.is_writing) && !self.has(Flaw::KeepPieces) {
                    reports.push_back(Report::Write(Record::FirstPiece, None));
                }
            }
            Order::Note(turns) => {
                let is_awaited = |it: &mut Slot| std::mem::take(&mut it.is_uploading);
                if slot.as_mut().is_some_and(is_awaited) || self.has(Flaw::NoteAtOwner) {
                    *row = Some(turns);
                }
            }
        }
        Some(())
    }

    fn hear(&self, state: &mut State, at: usize) -> Option<()> {
        let waits = matches!(state.checkpoint, Checkpoint::Cutting(cut) if cut[at].is_some());
        (!waits || self.has(Flaw::NoBarrier)).then_some(())?;
        let Partition { orders, reports, .. } = &mut state.partitions[at];
        match reports.pop_front()? {
            Report::Write(record, saved) => {
                orders.extend(saved.map(Order::Committed));
                state.recovered = state.recovered.apply(&record);
                state.since_cut.iter_mut().for_each(|log| log.push(record));
                if matches!(record, Record::Clear | Record::Stored(_)) {
                    state.changes.push((at, record));
                }
            }
            Report::Left => state.owner = None,
            Report::Cut(capture) => {
                let Checkpoint::Cutting(cut) = &mut state.checkpoint else { return None };
                cut[at] = Some(capture);
                if let [Some(first), Some(second)] = *cut {
                    state.checkpoint = Checkpoint::Uploading([first, second]);
                    (!self.has(Flaw::CutAtOnce)).then(|| state.log_cut());
                }
            }
        }
        Some(())
    }

    fn upload(&self, state: &mut State, is_whole: bool) -> Option<()> {
        let Checkpoint::Uploading(cut) = std::mem::take(&mut state.checkpoint) else { return None };
        let mut changes = std::mem::take(&mut state.changes_at_cut);
        self.has(Flaw::ChangesByPartition).then(|| changes.sort_by_key(|it| it.0));
        let has_changed =
            |at: usize| cut[at].image.is_some() || changes.iter().any(|it| it.0 == at);
        let whole =
            PARTITIONS.into_iter().filter(|at| !self.has(Flaw::SkipUnchanged) || has_changed(*at));
        let (base, mut records) = match is_whole {
            true => {
                let rows = whole.filter_map(|at| cut[at].row);
                (Recovered::default(), Vec::from_iter(rows.map(Record::Stored)))
            }
            false => (state.index, Vec::from_iter(changes.iter().map(|it| it.1))),
        };
        for at in PARTITIONS {
            records.extend(cut[at].image.map(Record::Stored));
            let to = state.owner.filter(|_| self.has(Flaw::NoteAtOwner)).unwrap_or(at);
            state.partitions[to].orders.extend(cut[at].image.map(Order::Note));
        }
        state.index = records.iter().fold(base, Recovered::apply);
        state.recovered = state.since_cut.take()?.iter().fold(state.index, Recovered::apply);
        Some(())
    }
}

impl Model for Checkpoints {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Cut, Upload(false), Upload(true)]);
        for at in PARTITIONS {
            steps.extend([Offer(at, false), Offer(at, true)]);
            steps.extend([Obey, BeginTurn, EndTurn, LetGo, Hear].map(|step| step(at)));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.apply(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("nothing acknowledged is lost", |_, state: &State| {
                state.recovered.actor >= state.acknowledged
            }),
            Property::always("a turn applies to its own state", |_, state: &State| {
                !state.recovered.is_halted
            }),
        ]
    }
}

impl Recovers for Checkpoints {
    fn is_repair(step: &Step) -> bool {
        matches!(step, Step::Obey(_) | Step::EndTurn(_) | Step::Hear(_) | Step::Upload(_))
    }

    fn is_healthy(&self, state: &State) -> bool {
        let is_acknowledged = |it: Slot| state.acknowledged == Some(it.turns);
        let is_at_rest = |it: &Partition| {
            it.orders.is_empty() && it.reports.is_empty() && it.slot.is_none_or(is_acknowledged)
        };
        state.checkpoint == Checkpoint::Idle && state.partitions.iter().all(is_at_rest)
    }
}
