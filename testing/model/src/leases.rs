//! A writer with a replica in each of three zones, and a coordinator that may take it for dead at any
//! moment. One whole zone may die and come back, stall, or be cut off.

use stateright::{Model, Property};

use crate::Recovers;

/// The configured lease, in ticks. A batch asks for all of it, or for half.
const WHOLE: u8 = 4;

/// The model, which has one size.
#[derive(Debug, Clone, Copy)]
pub struct Leases {
    /// The rule that is broken, if any.
    pub flaw: Option<Flaw>,
}

/// A rule of the design, broken.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Flaw {
    /// The coordinator believes that the writer is gone, and waits for no lease.
    TrustTheRefusal,
    /// It waits only for the lease that the last replica to answer has named.
    HeedTheLastAnswer,
    /// A replica that has restarted counts on no lease from before.
    RestartForgets,
    /// The writer takes a whole lease for a batch that asked for half.
    TakeMoreThanAsked,
    /// The writer counts its lease from the commit, and not from when it sent the batch.
    CountFromTheCommit,
    /// Two replicas are in one zone.
    ShareAZone,
}

/// What happens to a zone.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Trouble {
    /// Its processes are gone.
    Dead,
    /// They do nothing, and their clocks go on.
    Stalled,
    /// They run, and nothing gets in or out.
    CutOff,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Replica {
    /// For how many more ticks it counts on the writer's lease.
    granted: u8,
    has_batch: bool,
    is_sealed: bool,
    has_answered: bool,
}

/// The first replica is the writer's own.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct State {
    replicas: [Replica; 3],
    /// The lease that the batch under way has asked for, and what is left of that.
    batch: Option<(u8, u8)>,
    /// For how many more ticks the writer may start turns, and the coordinator waits.
    lease: u8,
    wait: u8,
    writer_is_gone: bool,
    trouble: Option<(usize, Trouble)>,
    is_recovered: bool,
}

/// One step, of the replica or zone with this number.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// Time passes.
    Tick,
    /// The writer sends a batch that asks for this lease.
    Send(u8),
    /// The replica takes it.
    Take(usize),
    /// The writer hears that another replica has it.
    Commit,
    /// The replica is sealed, and says how long the lease may last.
    Seal(usize),
    /// A new owner runs the writer's actors.
    Recover,
    /// The zone is lost.
    Lose(usize, Trouble),
    /// It is back.
    Heal,
}

impl Leases {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn zone_of(&self, replica: usize) -> usize {
        if self.has(Flaw::ShareAZone) { replica.min(1) } else { replica }
    }

    fn apply(&self, state: &mut State, step: Step) -> Option<()> {
        let trouble = state.trouble;
        let trouble_of = |it| trouble.filter(|(zone, _)| *zone == self.zone_of(it)).map(|it| it.1);
        let writer_runs = !state.writer_is_gone && trouble_of(0) != Some(Trouble::Stalled);
        match step {
            Step::Tick => {
                let granted = state.replicas.iter_mut().map(|it| &mut it.granted);
                let asked = state.batch.iter_mut().map(|(_, left)| left);
                let all = granted.chain(asked).chain([&mut state.lease, &mut state.wait]);
                all.for_each(|ticks| *ticks = ticks.saturating_sub(1));
            }
            Step::Send(lease) => {
                (writer_runs && state.batch.is_none()).then_some(())?;
                state.batch = Some((lease, lease));
                state.replicas.iter_mut().for_each(|it| it.has_batch = false);
            }
            Step::Take(number) => {
                let (replica, (asked, _)) = (&mut state.replicas[number], state.batch?);
                (trouble_of(number).is_none() && !replica.is_sealed).then_some(())?;
                (replica.has_batch, replica.granted) = (true, replica.granted.max(asked));
            }
            Step::Commit => {
                let is_stored = state.replicas[1..].iter().any(|it| it.has_batch);
                let (asked, left) = state.batch.take().filter(|_| writer_runs && is_stored)?;
                state.lease = state.lease.max(match self.flaw {
                    Some(Flaw::TakeMoreThanAsked) => left + WHOLE - asked,
                    Some(Flaw::CountFromTheCommit) => asked,
                    _ => left,
                });
            }
            Step::Seal(number) => {
                // Only a later run answers under the writer's name.
                (trouble_of(number).is_none() && (number > 0 || state.writer_is_gone))
                    .then_some(())?;
                let replica = &mut state.replicas[number];
                (replica.is_sealed, replica.has_answered) = (true, true);
                let before = if self.has(Flaw::HeedTheLastAnswer) { 0 } else { state.wait };
                state.wait = before.max(replica.granted);
            }
            Step::Recover => {
                let answers = state.replicas.iter().filter(|it| it.has_answered).count();
                let has_waited = state.wait == 0 || self.has(Flaw::TrustTheRefusal);
                state.is_recovered = (answers >= 2 && has_waited).then_some(true)?;
            }
            Step::Lose(zone, trouble) => {
                state.trouble.replace((zone, trouble)).is_none().then_some(())?;
                if zone == 0 && trouble == Trouble::Dead {
                    (state.writer_is_gone, state.lease) = (true, 0);
                }
            }
            Step::Heal => {
                state.trouble.take()?;
                for number in (0..3).filter(|it| trouble_of(*it) == Some(Trouble::Dead)) {
                    let replica = &mut state.replicas[number];
                    // It takes no more batches, and knows nothing of the leases that it has granted.
                    replica.is_sealed = true;
                    replica.granted = if self.has(Flaw::RestartForgets) { 0 } else { WHOLE };
                }
            }
        }
        Some(())
    }
}

impl Model for Leases {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Tick, Step::Commit, Step::Recover, Step::Heal]);
        steps.extend([WHOLE / 2, WHOLE].map(Step::Send));
        steps.extend([1, 2].map(Step::Take));
        for number in 0..3 {
            steps.push(Step::Seal(number));
            let troubles = [Trouble::Dead, Trouble::Stalled, Trouble::CutOff];
            steps.extend(troubles.map(|trouble| Step::Lose(number, trouble)));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.apply(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("one owner", |_, it: &State| !it.is_recovered || it.lease == 0)]
    }
}

/// No zone has to come back.
impl Recovers for Leases {
    fn is_repair(step: &Step) -> bool {
        !matches!(step, Step::Lose(..) | Step::Heal)
    }

    /// The writer goes on, or has been replaced. If a zone has lost its replica for good, the writer would
    /// have chosen another, which this model leaves out.
    fn is_healthy(&self, state: &State) -> bool {
        let has_lost_one = state.replicas[1..].iter().any(|it| it.is_sealed);
        let runs = !state.writer_is_gone && state.trouble.is_none_or(|(zone, _)| zone != 0);
        state.is_recovered || (runs && (state.lease > 0 || has_lost_one))
    }
}
