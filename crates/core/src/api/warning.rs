//! What a node warns of in its log, at the moment that it happens.

use std::time::Duration;

use decant_wire::Address;

use super::actors::ActorName;
use super::door::DoorId;
use super::errors::{BackupError, DataError};
use super::operator::Loss;
use super::quoting::for_a_shell;
use super::work::Quarantine;
use crate::api::errors::Halt;
use crate::ids::{ActorId, MoveId};

/// Something went wrong. Programs match the variant, and only people read the message.
#[derive(Debug, Clone, PartialEq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant is described by its message")]
pub enum Warning {
    #[error("halted {}: {why}", actor.in_a_sentence())]
    Halted { actor: ActorName, why: Halt },
    #[error("a crash would halt actor {actor}: {why}")]
    CrashWouldHalt { actor: ActorId, why: Halt },
    #[error("{actor} goes back to what its log has, and runs its other turns again: {why}")]
    TakenBack { actor: Address, why: Halt },
    #[error("no query finds {actor}, so those for its kind are incomplete: {why}")]
    Untagged { actor: Address, why: String },
    #[error("parked at {actor}: {input}")]
    Parked { actor: Address, input: String },
    #[error(
        "{:?} never ended, and is in quarantine at {actor}{}; fix the handler, and then \
         run `decant quarantine lift {}`", quarantine.task(), quarantine.for_whom(), for_a_shell(actor)
    )]
    Quarantined { actor: Address, quarantine: Quarantine },
    #[error("{player:?} is barred for an hour, since {reason}; see `decant bans`")]
    Barred { player: String, reason: String },

    #[error("move {id} was aborted: {why}")]
    MoveAborted { id: MoveId, why: String },
    #[error("the move of door {door} to {target} is undone: {why}")]
    DoorMoveUndone { door: DoorId, target: String, why: String },
    #[error("door {door} is not served: {why}")]
    DoorNotServed { door: DoorId, why: String },
    #[error(
        "another program deleted rules or routes that the doors need, and it has restored them; \
         players wait each time, so find that program"
    )]
    RoutingRestored,
    #[error("it can't set or restore the rules and routes that the doors need: {why}")]
    RoutingLost { why: String },
    #[error("can't take the public address: {why}")]
    FrontNotTaken { why: String },
    #[error("leaving the public address to another forwarder: {why}")]
    FrontGivenUp { why: String },
    #[error("removing the forwarder {name}, which most nodes no longer hear")]
    RemovingForwarder { name: String },
    #[error(
        "at this pace the drain misses its deadline: {actors} actors and {connections} connections are left"
    )]
    DrainIsLate { actors: u64, connections: u64 },
    #[error("the node closed {count} clients that {why}, such as {example:?}")]
    ClientsClosed { count: usize, why: &'static str, example: String },

    #[error("it is slower than its peers ({symptom}), so {outlook}")]
    Sick { symptom: String, outlook: &'static str },
    #[error("the node has long been sick, and empties itself")]
    EmptiesItself,
    #[error(
        "the disk failed, so this node drains; keep its data folder until the drain \
         says that it is safe, since it may have the last replica of a log: {why}"
    )]
    DiskFailed { why: String },
    #[error(
        "its object store is not that of {others}, so it takes no actors; its snapshots.url \
         or its mount leads to a copy"
    )]
    OtherStore { others: String },
    #[error(
        "its object store lacks its last checkpoint, {key}, so it doesn't use that store, which is \
         a stale copy or has lost objects; bring the objects back, or if they are lost for good, \
         run `decant accept-store`"
    )]
    StaleStore { key: String },
    #[error("declaring {node} dead, after {silence:?} of silence")]
    DeclaringDead { node: String, silence: Duration },
    #[error("declaring {node} dead, since nothing listens at its address")]
    DeclaringGone { node: String },

    #[error("an operator has accepted a loss: {0:?}")]
    LossAccepted(Box<Loss>),
    #[error("its part of a backup failed: {0}")]
    BackupFailed(BackupError),
    #[error("the backup can't be restored: {0}")]
    Unrestorable(DataError),
}
