//! The judge. `history` checks each turn as it runs, and the rest checks the whole at the end.

mod actors;
mod backlogs;
mod budget;
mod channels;
pub(crate) mod grants;
mod history;
mod letters;
mod parked;
mod rewinds;
mod rosters;

pub(crate) use actors::check_actors;
pub(crate) use backlogs::check_backlogs;
pub(crate) use budget::check_budget;
pub(crate) use channels::{ChannelLog, Heard, check_channels};
pub(crate) use history::{History, Input, Record, TurnId};
pub(crate) use parked::Leftovers;
use rewinds::Excuses;

/// What the system promises, as far as a simulation can tell.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// One node at a time runs an actor's turns, at a higher generation than the one before.
    OneOwner,
    /// The actors of a group are in one shard.
    Groups,
    /// A turn that anyone has seen a sign of stays part of its actor's history.
    NothingLost,
    /// Each message runs or arrives once, and in its sender's order.
    OnceInOrder,
    /// No turn's handler ever runs again.
    NoRerun,
    /// Whether a state is live, undone, followed by patches, folded or loaded, it is as its last turn left it.
    SameState,
    /// A real-time actor goes back only after a fault on its node, and only behind what is
    /// unacknowledged. A client learns of it before anything that comes after.
    Rewinds,
    /// A mirror is always a view that its actor made for this client, and comes to show the last turn.
    Views,
    /// A query shows only turns that last, and all that were seen before it.
    Queries,
    /// The object store keeps all that is needed, and in the end little else.
    Garbage,
    /// No actor halts, except for want of its version of the game or of a damaged object.
    Contained,
    /// Only one copy of a socket ever sends, and never what another has sent.
    OneSender,
    /// A timer fires as often as it was set to, and never early.
    Timers,
    /// A route is only replaced by a newer one.
    Routes,
    /// Drains, moves and outages of the directory cost no failover, reconnect or long wait.
    Undisturbed,
    /// Once faults end, all is answered, drains finish, and the cluster comes to rest.
    Progress,
    /// Nobody sends more than was granted, and a client that keeps to that is always read.
    Grants,
    /// The protocol keeps its side of the contract with its driver, and doesn't panic.
    Contract,
}

/// A broken promise.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Violation {
    /// Which one.
    pub promise: Promise,
    /// How.
    pub detail: String,
}

/// Returns a [`Violation`] of the promise unless the condition holds.
macro_rules! ensure {
    ($condition:expr, $promise:ident, $($detail:tt)*) => {
        if !$condition {
            let promise = $crate::check::Promise::$promise;
            return Err($crate::check::Violation { promise, detail: format!($($detail)*) });
        }
    };
}
pub(crate) use ensure;

/// Whether the promises hold so far.
pub(crate) type Verdict = Result<(), Violation>;

/// Demands that `got` is the start of `due`, or with `whole`, all of it.
fn same_order<T: PartialEq + std::fmt::Debug>(
    what: impl std::fmt::Display,
    due: &[T],
    got: &[T],
    whole: bool,
) -> Verdict {
    let at = due.iter().zip(got).take_while(|(due, got)| due == got).count();
    let (next_due, next_got) = (due.get(at), got.get(at));
    ensure!(next_got.is_none(), OnceInOrder, "{what}: at {at}, {next_got:?} for {next_due:?}");
    ensure!(!whole || next_due.is_none(), NothingLost, "{what}: at {at}, {next_due:?} never came");
    Ok(())
}
