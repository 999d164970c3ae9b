//! The one state of an awake actor.
//!
//! ```text
//!            work comes           a worker is free         it is done
//!   Idle ───────────────▶ Ready ─────────────────▶ Visited ──────────▶ (Writing) ──▶ Idle
//!                         │   ▲
//!   something is in the way   │ that may have ended
//!                         ▼   │
//!                        Blocked
//! ```

use std::fmt;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(in crate::host) enum State {
    Idle,
    /// It waits for a worker.
    Ready,
    /// A worker has it.
    Visited,
    /// The large entries of its visit are going to the log, piece by piece.
    Writing,
    Blocked(Obstacle),
}

/// Why an actor can't run.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::host) enum Obstacle {
    /// Its image is in the object store, and is yet to be asked for.
    Unfetched,
    Fetching,
    /// The same, for one that was awake on a dead node. Crowding doesn't delay it.
    Recovering,
    /// Its image is missing or unreadable.
    Lost,
    /// It runs no turn until an operator or another build helps it. A visit only turns its mail away.
    Halted,
    /// A move has stopped it.
    Move,
    /// The log has no lease, or is full. Or the node is about to learn the time.
    Log,
    /// It is new, and the object store has yet to take the idle actors before it.
    Crowding,
    /// It makes many deliveries, and too many have yet to leave the node.
    Outflow,
}

impl State {
    /// Whether new work has the scheduler look at the actor. Without an image it has nothing to run.
    pub(super) fn heeds_work(self) -> bool {
        use Obstacle::{Crowding, Halted, Log, Move, Outflow};
        matches!(self, Self::Idle | Self::Blocked(Halted | Move | Log | Crowding | Outflow))
    }

    pub(in crate::host) fn is_in_a_visit(self) -> bool {
        matches!(self, Self::Visited | Self::Writing)
    }
}

impl fmt::Display for Obstacle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Unfetched | Self::Fetching | Self::Recovering => {
                "the object store doesn't answer"
            }
            Self::Lost => "the actor's image can't be read",
            Self::Halted => "the actor is halted",
            Self::Move => "the actor is in a move that doesn't end",
            Self::Log => "the actor's node runs no turns",
            Self::Crowding => "the object store is too slow for more new actors",
            Self::Outflow => "the actor delivers more than its clients' nodes can take",
        })
    }
}
