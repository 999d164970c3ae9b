//! A message that goes back and forth between two actors of one group. Each turn's letter may run once that turn
//! is in the log, committed or not. An owner that is given up may only be frozen, and goes on with what it has in memory.
//! A move forwards such letters, and may be given up. They can arrive at any later time.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::Recovers;

/// The size of the model.
#[derive(Debug, Clone, Copy)]
pub struct Groups {
    /// How many turns the message takes. The actors have them by turns.
    pub turns: u8,
    /// How many owners are given up.
    pub deaths: u8,
    /// How often the group moves.
    pub moves: u8,
    /// The rule that is broken, if any.
    pub flaw: Option<Flaw>,
}

/// A rule of the design, broken.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Flaw {
    /// A letter runs while its turn still waits for room in the log.
    RunUnlogged,
    /// An early letter follows its route, which may lead to another node.
    RouteEarly,
    /// A split parts the two, as it may any two actors of one shard, and one of them moves.
    MoveApart,
    /// A real-time actor shows a letter's turn at once, as it does others.
    ShowUnsaved,
    /// A checkpoint has an actor as it was captured, and not as it was at the cut.
    CaptureLate,
    /// An owner takes a forwarded letter, though the group didn't come to it by a move from the node that forwarded it.
    TakeAnyForwarded,
}

/// A turn is known by its number and the owner that ran it, since another's may differ.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Turn {
    number: u8,
    by: usize,
    /// Who ran the turn before it, whose letter it took.
    cause_by: Option<usize>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Owner {
    /// Whether it runs each of the actors.
    runs: [bool; 2],
    /// The turns that have run and are not yet in the log: a real-time actor's, or large ones.
    unlogged: Vec<Turn>,
    log: Vec<Turn>,
    committed: usize,
    /// The owner that has handed it the group. A recovery has none.
    came_from: Option<usize>,
    /// How many turns of its log had their letters forwarded by its last move.
    forwarded: usize,
    is_given_up: bool,
}

/// All owners that there have been, and what has left them.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct State {
    owners: Vec<Owner>,
    moves: u8,
    /// The turns of which a client, an effect or another group has seen an output.
    shown: BTreeSet<Turn>,
    /// The owner that has cut a checkpoint, and the length of its log then.
    cut: Option<(usize, usize)>,
    /// What a salvage could go on from, though the cut is never committed.
    checkpoint: Vec<Turn>,
}

/// One step. A number is an owner's.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// An actor runs the client's message, or a letter.
    Run(Turn),
    /// A turn that has run goes into its owner's log.
    Log(Turn),
    /// The owner commits one more turn.
    Commit(usize),
    /// The outputs of a turn leave the owner.
    Show(usize, Turn),
    /// The owner cuts a checkpoint.
    Cut(usize),
    /// The checkpoint's images are taken.
    Capture,
    /// The owner forwards the letters that wait, in a move that is then given up.
    Forward(usize),
    /// The owner hands the group on, without waiting for its own commit.
    Move(usize),
    /// The owner is given up, and another goes on from what it has committed.
    Die(usize),
}

impl Turn {
    fn actor(self) -> usize {
        usize::from(self.number % 2)
    }

    fn follows(self, cause: &Self) -> bool {
        cause.number + 1 == self.number && Some(cause.by) == self.cause_by
    }
}

fn have_their_causes(turns: &[Turn]) -> bool {
    turns.iter().all(|turn| turn.number == 0 || turns.iter().any(|it| turn.follows(it)))
}

impl State {
    /// The turns that the actors' present owners have committed.
    fn saved(&self) -> Vec<Turn> {
        let live = self.owners.iter().filter(|it| !it.is_given_up);
        live.flat_map(|owner| owner.saved().iter().filter(|it| owner.runs[it.actor()]))
            .copied()
            .collect()
    }
}

impl Owner {
    fn saved(&self) -> &[Turn] {
        &self.log[..self.committed]
    }

    fn with(runs: [bool; 2], turns: &[Turn]) -> Self {
        let log = Vec::from_iter(turns.iter().copied().filter(|it| runs[it.actor()]));
        Self { runs, committed: log.len(), log, ..Self::default() }
    }
}

impl Groups {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// The turns whose letters can reach this owner.
    fn letters_for(&self, state: &State, by: usize) -> Vec<Turn> {
        // No route leads back to an owner that was given up.
        let known = if state.owners[by].is_given_up { by + 1 } else { state.owners.len() };
        let each = state.owners[..known].iter().enumerate().map(|(number, owner)| {
            let is_early = number == by || self.has(Flaw::RouteEarly);
            let unlogged =
                owner.unlogged.iter().filter(move |_| is_early && self.has(Flaw::RunUnlogged));
            let takes_forwarded =
                state.owners[by].came_from == Some(number) || self.has(Flaw::TakeAnyForwarded);
            let sent = owner.committed.max(if takes_forwarded { owner.forwarded } else { 0 });
            if is_early { &owner.log[..] } else { &owner.log[..sent] }.iter().chain(unlogged)
        });
        each.flatten().copied().collect()
    }

    fn apply(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Run(turn) => {
                let Owner { runs, unlogged, log, .. } = &mut state.owners[turn.by];
                let is_new = log.iter().chain(&*unlogged).all(|it| it.number != turn.number);
                let is_free = unlogged.iter().all(|it| it.actor() != turn.actor());
                let is_due = runs[turn.actor()] && turn.number < self.turns && is_new && is_free;
                is_due.then(|| unlogged.push(turn))?;
            }
            Step::Log(turn) => {
                let owner = &mut state.owners[turn.by];
                owner.log.extend(owner.unlogged.extract_if(.., |it| *it == turn));
            }
            Step::Commit(by) => {
                let owner = &mut state.owners[by];
                (!owner.is_given_up && owner.committed < owner.log.len())
                    .then(|| owner.committed += 1)?;
            }
            Step::Show(by, turn) => {
                let is_early = turn.number > 0 && self.has(Flaw::ShowUnsaved);
                (is_early || state.owners[by].saved().contains(&turn))
                    .then(|| state.shown.insert(turn))?;
            }
            Step::Cut(by) => state.cut = state.cut.or(Some((by, state.owners[by].log.len()))),
            Step::Capture => {
                let (by, length) = state.cut?;
                let is_late = |turn: &Turn| turn.actor() == 1 && self.has(Flaw::CaptureLate);
                let log = state.owners[by].log.iter().enumerate();
                state.checkpoint =
                    log.filter(|(at, it)| *at < length || is_late(it)).map(|it| *it.1).collect();
            }
            Step::Forward(by) | Step::Move(by) => {
                let source = &mut state.owners[by];
                let is_still = source.runs == [true; 2] && source.unlogged.is_empty();
                (is_still && !source.is_given_up && state.moves < self.moves).then_some(())?;
                source.forwarded = source.log.len();
                if step == Step::Move(by) {
                    source.runs = [self.has(Flaw::MoveApart), false];
                    let target = Owner::with(source.runs.map(|it| !it), &source.log);
                    state.owners.push(Owner { came_from: Some(by), ..target });
                    state.moves += 1;
                }
            }
            Step::Die(by) => {
                let deaths = state.owners.iter().filter(|it| it.is_given_up).count();
                let dead = &mut state.owners[by];
                (!dead.is_given_up && deaths < self.deaths.into())
                    .then(|| dead.is_given_up = true)?;
                let heir = Owner::with(dead.runs, dead.saved());
                state.owners.push(heir);
            }
        }
        Some(())
    }
}

impl Model for Groups {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { owners: vec![Owner::with([true; 2], &[])], ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.push(Capture);
        for (by, owner) in state.owners.iter().enumerate() {
            steps.extend([
                Commit(by),
                Forward(by),
                Move(by),
                Die(by),
                Run(Turn { number: 0, by, cause_by: None }),
            ]);
            steps.extend((owner.runs == [true; 2]).then_some(Cut(by)));
            let next = |it: Turn| Run(Turn { number: it.number + 1, by, cause_by: Some(it.by) });
            steps.extend(self.letters_for(state, by).into_iter().map(next));
            steps.extend(owner.unlogged.iter().copied().map(Log));
            steps.extend(owner.log.iter().chain(&owner.unlogged).map(|it| Show(by, *it)));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.apply(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("nothing that was shown is lost", |_, state: &State| {
                let saved = state.saved();
                state.shown.iter().all(|it| saved.contains(it))
            }),
            // A backup takes what is committed, as a recovery does.
            Property::always("no turn is kept without its cause", |_, state: &State| {
                have_their_causes(&state.saved()) && have_their_causes(&state.checkpoint)
            }),
        ]
    }
}

impl Recovers for Groups {
    fn is_repair(step: &Step) -> bool {
        matches!(step, Step::Run(_) | Step::Log(_) | Step::Commit(_) | Step::Show(..))
    }

    fn is_healthy(&self, state: &State) -> bool {
        state.shown.len() == usize::from(self.turns)
    }
}
