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

use crate::api::jobs::PART;
use crate::mail::Mail;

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
    /// The node's budget has no room for that image yet.
    Memory(Need),
    Fetching,
    /// Its image is missing or unreadable.
    Lost,
    /// It runs no turn until an operator or another build helps it. A visit only turns its mail away.
    Halted,
    /// A move has stopped it.
    Move,
    /// The log has no lease, or is full. Or the node is about to learn the time.
    Log,
    /// It is new, and the node's budget has no room for it yet.
    Birth(Need),
    /// It is a tombstone, and others' visits have yet to show whether its group has room for it.
    Group,
    /// It makes many deliveries, and too many have yet to leave the node.
    Outflow,
}

/// What an actor is needed in memory for, the most urgent first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::host) enum Need {
    /// An operator has ordered it deleted or reset.
    Erasure,
    /// A client or an operator waits for it.
    Player,
    /// It was awake on a dead node.
    Recovery,
    /// Its writer can't sleep until it has run.
    Letter,
    /// A job's message, or an import.
    Job,
    Timer,
    Compaction,
}

impl Need {
    pub(in crate::host) const ALL: [Self; 7] = [
        Self::Erasure,
        Self::Player,
        Self::Recovery,
        Self::Letter,
        Self::Job,
        Self::Timer,
        Self::Compaction,
    ];

    pub(in crate::host) fn of(mail: &Mail) -> Self {
        match mail {
            _ if mail.is_for_a_client() => Self::Player,
            Mail::Letter { letter, .. } if letter.from.kind() != PART => Self::Letter,
            _ => Self::Job,
        }
    }

    /// Whether a few such actors are let in beyond the budget.
    pub(in crate::host) fn erases(self) -> bool {
        matches!(self, Self::Erasure | Self::Compaction)
    }

    /// Whether such actors come by the thousand, and mostly sleep again at once.
    pub(in crate::host) fn is_background(self) -> bool {
        self >= Self::Letter
    }

    /// Whether its image is read before those that are loaded ahead.
    pub(in crate::host) fn is_awaited(self) -> bool {
        self <= Self::Letter
    }
}

impl State {
    /// Whether new work has the scheduler look at the actor. Without an image it has nothing to run.
    pub(super) fn heeds_work(self) -> bool {
        use Obstacle::{Birth, Group, Halted, Log, Move, Outflow};
        matches!(self, Self::Idle | Self::Blocked(Halted | Move | Log | Birth(_) | Group | Outflow))
    }

    pub(in crate::host) fn is_in_a_visit(self) -> bool {
        matches!(self, Self::Visited | Self::Writing)
    }
}

impl fmt::Display for Obstacle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Unfetched | Self::Fetching => "the object store doesn't answer",
            Self::Lost => "the actor's image can't be read",
            Self::Halted => "the actor is halted",
            Self::Move => "the actor is in a move that doesn't end",
            Self::Log => "the actor's node runs no turns",
            Self::Memory(_) | Self::Birth(_) => {
                "the node is short of memory, or the object store is too slow for more actors"
            }
            Self::Group => "it isn't known yet whether the actor's group is full",
            Self::Outflow => "the actor delivers more than its clients' nodes can take",
        })
    }
}
