//! A real-time match between a client and a durable wallet. The client asks, one of its asks wins
//! loot for the wallet, and the wallet pays the match a stake. An owner that is given up may only be
//! frozen, and goes on with what it has in memory.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::Recovers;

/// The ask whose turn gives the loot.
const WINNING_ASK: u8 = 2;

/// A rewind is numbered at a multiple of this, which is more than all asks use.
const ERA: u8 = 16;

/// The size of the model.
#[derive(Debug, Clone, Copy)]
pub struct Rewinds {
    /// How many asks the client makes.
    pub asks: u8,
    /// How many owners are given up.
    pub deaths: u8,
    /// How often the match moves.
    pub moves: u8,
    /// The rule that is broken, if any.
    pub flaw: Option<Flaw>,
}

/// A rule of the design, broken.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Flaw {
    /// The loot leaves with the answers, before its turn is saved.
    GiveUnsaved,
    /// The stake is confirmed before its turn is saved.
    ConfirmUnsaved,
    /// An ask is acknowledged before its turn is saved.
    AcknowledgeUnsaved,
    /// The match moves without a last save.
    MoveUnsaved,
    /// A new owner goes on without a word.
    NoRewind,
    /// A rewind takes the next number.
    NoSkip,
    /// A rewind is shown before it is saved.
    ShowUnsavedRewind,
    /// A gateway passes on an acknowledgement from beyond a rewind that its client lacks.
    AcknowledgeBeforeRewind,
}

/// What an owner has done. A turn is known by the owner that ran it, since another may differ.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Entry {
    Answer { seq: u8, by: usize },
    Rewound { seq: u8, ran: u8 },
    Stake,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Owner {
    entries: Vec<Entry>,
    /// How many of them it knows to be committed.
    saved: usize,
    /// Whether it has handed the match on, and so runs no more turns.
    has_left: bool,
}

/// The owners, of which the last has the log, and those who hear from them.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct State {
    owners: Vec<Owner>,
    deaths: u8,
    delivered: u8,
    acknowledged: u8,
    /// Who ran each ask, by the answers that the client has no reason to doubt.
    believed: Vec<usize>,
    /// Who gave each piece of loot that the wallet has.
    loot: BTreeSet<usize>,
    is_stake_confirmed: bool,
}

/// One step, of the owner with this number.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// It runs the next ask.
    Run(usize),
    /// It runs the wallet's letter.
    TakeStake(usize),
    /// The client gets its next delivery.
    Show(usize),
    /// The client gets its acknowledgement.
    Acknowledge(usize),
    /// The wallet gets its letter.
    Give(usize),
    /// The wallet hears that its letter has run.
    Confirm(usize),
    /// The last owner commits a save.
    Save,
    /// It hands the match on.
    Move,
    /// It is given up, and another goes on from its log.
    Die,
}

fn answers(entries: &[Entry]) -> Vec<usize> {
    let runner =
        |entry: &Entry| if let Entry::Answer { by, .. } = entry { Some(*by) } else { None };
    entries.iter().filter_map(runner).collect()
}

fn seq_of(entry: &Entry) -> Option<u8> {
    match *entry {
        Entry::Answer { seq, .. } | Entry::Rewound { seq, .. } => Some(seq),
        Entry::Stake => None,
    }
}

fn last_seq(entries: &[Entry]) -> u8 {
    entries.iter().rev().find_map(seq_of).unwrap_or(0)
}

impl Owner {
    fn log(&self) -> &[Entry] {
        &self.entries[..self.saved]
    }
}

impl State {
    fn memory(&self) -> &[Entry] {
        &self.owners.last().expect("there is always an owner").entries
    }

    fn log(&self) -> &[Entry] {
        self.owners.last().expect("there is always an owner").log()
    }
}

impl Rewinds {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// What an owner lets out, under a rule that says "only what is saved".
    fn lets_out<'a>(&self, owner: &'a Owner, unless: Flaw) -> &'a [Entry] {
        if self.has(unless) { &owner.entries } else { owner.log() }
    }

    fn apply(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Run(by) => {
                let entries = &mut state.owners[by].entries;
                let answer = Entry::Answer { seq: last_seq(entries) + 1, by };
                (answers(entries).len() < self.asks.into()).then(|| entries.push(answer))?;
            }
            Step::TakeStake(by) => {
                let entries = &mut state.owners[by].entries;
                let is_due = !state.is_stake_confirmed && !entries.contains(&Entry::Stake);
                is_due.then(|| entries.push(Entry::Stake))?;
            }
            Step::Show(by) => self.show(state, by)?,
            Step::Acknowledge(by) => {
                let entries = self.lets_out(&state.owners[by], Flaw::AcknowledgeUnsaved);
                let is_beyond = last_seq(entries) / ERA > state.delivered / ERA;
                (!is_beyond || self.has(Flaw::AcknowledgeBeforeRewind)).then_some(())?;
                state.acknowledged = state.acknowledged.max(answers(entries).len() as u8);
            }
            Step::Give(by) => {
                let entries = self.lets_out(&state.owners[by], Flaw::GiveUnsaved);
                state.loot.insert(*answers(entries).get(usize::from(WINNING_ASK) - 1)?);
            }
            Step::Confirm(by) => {
                let entries = self.lets_out(&state.owners[by], Flaw::ConfirmUnsaved);
                state.is_stake_confirmed |= entries.contains(&Entry::Stake);
            }
            Step::Save => state.owners.last_mut().map(|it| it.saved = it.entries.len())?,
            Step::Move => self.hand_on(state)?,
            Step::Die => (state.deaths < self.deaths).then(|| self.recover(state))?,
        }
        Some(())
    }

    fn show(&self, state: &mut State, by: usize) -> Option<()> {
        let owner = &state.owners[by];
        let is_new = |entry: &&Entry| seq_of(entry).is_some_and(|seq| seq > state.delivered);
        let next = *owner.entries.iter().find(is_new)?;
        let is_rewind = |entry: &Entry| matches!(entry, Entry::Rewound { .. });
        let waits = owner.entries[owner.saved..].iter().any(is_rewind);
        (!waits || self.has(Flaw::ShowUnsavedRewind)).then_some(())?;
        match next {
            Entry::Answer { by, .. } => state.believed.push(by),
            Entry::Rewound { ran, .. } => state.believed.truncate(ran.into()),
            Entry::Stake => {}
        }
        seq_of(&next).map(|seq| state.delivered = seq)
    }

    fn hand_on(&self, state: &mut State) -> Option<()> {
        let moves = state.owners.len() - 1 - usize::from(state.deaths);
        let source = state.owners.last_mut().filter(|_| moves < self.moves.into())?;
        (source.saved == source.entries.len() || self.has(Flaw::MoveUnsaved)).then_some(())?;
        let target = Owner { entries: source.log().to_vec(), saved: source.saved, has_left: false };
        source.has_left = true;
        state.owners.push(target);
        Some(())
    }

    fn recover(&self, state: &mut State) {
        let mut entries = state.log().to_vec();
        let (saved, last, ran) = (entries.len(), last_seq(&entries), answers(&entries).len() as u8);
        let seq = if self.has(Flaw::NoSkip) { last + 1 } else { (last / ERA + 1) * ERA };
        entries.extend((!self.has(Flaw::NoRewind)).then_some(Entry::Rewound { seq, ran }));
        state.owners.push(Owner { entries, saved, has_left: false });
        state.deaths += 1;
    }
}

impl Model for Rewinds {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { owners: vec![Owner::default()], ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Save, Move, Die]);
        for (number, owner) in state.owners.iter().enumerate() {
            steps.extend([Show, Acknowledge, Give, Confirm].map(|step| step(number)));
            steps.extend([Run(number), TakeStake(number)].into_iter().filter(|_| !owner.has_left));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.apply(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the wallet has no loot that was taken back", |_, state: &State| {
                let giver = answers(state.memory()).get(usize::from(WINNING_ASK) - 1).copied();
                state.loot.iter().all(|by| Some(*by) == giver)
            }),
            Property::always("nothing acknowledged is lost", |_, state: &State| {
                answers(state.memory()).len() >= state.acknowledged.into()
                    && (!state.is_stake_confirmed || state.memory().contains(&Entry::Stake))
            }),
            Property::always("an acknowledged answer is final", |_, state: &State| {
                let both = state.believed.iter().zip(answers(state.memory()));
                both.take(state.acknowledged.into()).all(|(believed, by)| *believed == by)
            }),
            Property::always("a client never mixes two histories", |_, state: &State| {
                state.owners.iter().any(|it| answers(&it.entries).starts_with(&state.believed))
            }),
        ]
    }
}

impl Recovers for Rewinds {
    fn is_repair(step: &Step) -> bool {
        !matches!(step, Step::Move | Step::Die)
    }

    fn is_healthy(&self, state: &State) -> bool {
        state.acknowledged == self.asks
            && state.believed == answers(state.log())
            && state.loot.len() == 1
            && state.is_stake_confirmed
    }
}
