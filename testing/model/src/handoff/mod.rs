//! One actor's shard through moves, aborts, claims in doubt, splits, merges and recoveries.
//!
//! There are no clocks: every deadline may pass at any moment, every transaction may land at any
//! later moment, and a node that was given up runs on until its log is sealed. Each reading of a
//! dead log sees what was committed and any part of the rest, since coordinators die too.

mod state;
mod steps;

use stateright::{Model, Property};

use self::state::{Life, Role};
pub use self::state::{Record, State, Swap};
pub use self::steps::Step;
use crate::Recovers;

/// The size of the model.
#[derive(Debug, Clone, Copy)]
pub struct Handoff {
    /// How many nodes there are.
    pub nodes: u8,
    /// How many moves are begun.
    pub moves: u8,
    /// How many nodes are given up; fewer than `nodes`.
    pub deaths: u8,
    /// How many turns are run.
    pub turns: u8,
    /// How many splits and merges are begun.
    pub reshapes: u8,
    /// The rule that is broken, if any.
    pub flaw: Option<Flaw>,
}

/// A rule of the design, broken.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Flaw {
    /// The source runs turns after the transfer.
    NoFence,
    /// The target opens without knowing that its claim won.
    OpenUnclaimed,
    /// The source resumes at its deadline, without a conditional write.
    ResumeOnTimeout,
    /// The target says that it renounces before that is committed.
    RenounceUncommitted,
    /// The target clears the source before its hold is committed.
    SettleUncommitted,
    /// The source moves the shard again before the record is repaired.
    MoveUnrepaired,
    /// The owner moves the shard while a split or merge is in doubt.
    MoveWhileReshaping,
    /// Recovery claims `g+2`, below the generation that is reserved for the source.
    RecoverTooLow,
    /// A new owner claims as any target does: before its hold is committed, naming the dead node.
    InheritUncommitted,
    /// A source that still waits for the end of its move takes the shard from the dead target's log.
    SourceInherits,
    /// A coordinator hands a record back without looking for a hold.
    HandBackBlindly,
    /// A coordinator takes a hold from an earlier attempt for the one that the record names.
    TrustOldHold,
    /// A dead node's log is deleted while a record names it as the source.
    DeleteSourceLog,
}

impl Handoff {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }
}

impl Model for Handoff {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(self)]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        self.candidates(state, steps);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.apply(&mut next, step)?;
        next.forget_what_cannot_matter();
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("one owner", |_, state: &State| state.running().count() <= 1),
            Property::always("rising generations", |_, state: &State| {
                state.running().all(|(node, held)| {
                    held.history.iter().all(|turn| {
                        turn.generation < held.generation
                            || (turn.generation == held.generation && turn.node == node)
                    })
                })
            }),
            Property::always("nothing acknowledged is lost", |_, state: &State| {
                !state.forked
                    && state.every_reading_finds_the_shard()
                    && state.running().all(|(_, held)| held.history.starts_with(&state.visible))
            }),
        ]
    }
}

impl Recovers for Handoff {
    fn is_repair(step: &Step) -> bool {
        !matches!(step, Step::GiveUp(_) | Step::Fence { .. } | Step::Reshape(_) | Step::Turn(_))
    }

    fn is_healthy(&self, state: &State) -> bool {
        let record = state.record;
        let settled = state.nodes.iter().zip(0..).all(|(node, id)| match node.role {
            _ if id != record.owner => node.life != Life::Live || node.role == Role::Idle,
            Role::Owner(known) => node.life == Life::Live && known == record,
            _ => false,
        });
        (settled && record.source.is_none()) || state.waits_for_a_new_owner()
    }
}
