//! How the object store is written, read, tidied and tested.

use std::time::Duration;

use super::{ms, secs, variable};

variable! {
    Objects:
    /// How many objects a checkpoint uploads at once.
    puts_at_once: usize = 2, drawn from 1 => 4;
    /// How long the loads ahead must have been behind to get more of `GETS_AHEAD`.
    behind_for: Duration = ms(500), drawn from ms(0) => secs(1);
    /// How many unreadable objects are tried at once: half of the driver's connections, since each
    /// may hang until its deadline.
    tries_at_once: usize = 32, drawn from 2 => 32;
    /// A round of collecting garbage that a fault has spoiled is repeated after this time, so that
    /// frequent faults can't keep all garbage in the store.
    collect_again_after: Duration = secs(1), drawn from ms(100) => secs(2);
    /// An object isn't compacted until it is this many rounds old, because most of what a newer one
    /// holds is about to be replaced anyway.
    rounds_to_settle: u32 = 2, drawn from 1 => 3;
    /// Objects under this size are merged, once there are many.
    small_bytes: u64 = 1 << 20, drawn from 256 => 1 << 20;
    /// How many for each node.
    small_per_node: usize = 64, drawn from 2 => 64;
    /// How many bytes are loaded from mostly unused objects for one checkpoint to upload again.
    compacted_bytes: u64 = 64 << 20, drawn from 64 << 10 => 64 << 20;
}

/// A store that leaves a request unanswered for this long counts as away.
pub(crate) const STORE_AWAY_AFTER: Duration = secs(5);
/// A store that fails at once is asked again this often.
pub(crate) const STORE_RETRY: Duration = ms(250);
/// An object takes no more images once it is this large.
pub(crate) const OBJECT_BYTES: usize = 32 << 20;
/// Larger buffers are uploaded as they are, and smaller ones are copied together.
pub(crate) const COPIED_BYTES: usize = 64 << 10;
/// Tags of this size or more are not copied into an index. Sharing them takes over half as much.
pub(crate) const COPIED_TAG_BYTES: usize = 512;
/// Loading an actor takes a request for each of its extents, so it has few.
pub(crate) const MOST_EXTENTS: usize = 8;
/// How many reads a node has under way.
pub(crate) const GETS_AT_ONCE: usize = 64;
/// How many of them may load ahead: at first, and once those loads have been behind for a while.
/// Fewer requests are not much slower, since the extents that wait are joined.
pub(crate) const GETS_AHEAD: (usize, usize) = (8, 48);
/// Reading over a gap of this size costs less than another request.
pub(crate) const GAP_BYTES: u64 = 256 << 10;
/// A request that joins neighbouring extents reads at most this many bytes.
pub(crate) const JOINED_BYTES: u64 = 4 << 20;
/// A node without the store asks a neighbour for this many bytes in one message, and for this many at once.
pub(crate) const BORROWED_PIECE_BYTES: u64 = 128 << 10;
pub(crate) const BORROWED_BYTES: u64 = 1 << 20;
/// Such a piece is given up after this time, since a link may have lost it.
pub(crate) const BORROWED_WITHIN: Duration = secs(5);
/// A neighbour is asked too for images that the store hasn't sent in this time.
pub(crate) const HEDGE_AFTER: Duration = ms(500);
/// So few such reads run at once that they add little to the load of a store that is slow for all.
pub(crate) const HEDGES_AT_ONCE: usize = GETS_AT_ONCE / 8;
/// If the store answers others this long after an object's first failure, and that object still
/// fails, then the fault is the object's.
pub(crate) const OUTAGE_RULED_OUT: Duration = STORE_AWAY_AFTER.saturating_mul(2);
/// How long the collector of garbage waits for every node to say what it uses.
pub(crate) const ANSWERS_WITHIN: Duration = secs(5);
/// A collector that doesn't come back within this time has failed.
pub(crate) const PIN_LASTS: Duration = secs(30);
/// What a proof or a probe stores fills the largest packets, or it would pass where no checkpoint does.
pub(crate) const PROOF_BYTES: usize = 16 << 10;
/// The least time between two uploads on trial, and how many neighbours must pass where a node fails.
pub(crate) const TRIAL_EVERY: Duration = secs(3);
pub(crate) const TRIAL_NEIGHBOURS: usize = 2;
/// The time between two proofs that all nodes share one store. A node that has failed one tries
/// again six times as soon.
pub(crate) const PROVE_EVERY: Duration = secs(30);
/// The time between two proofs of a node that the store has refused for so long, or that doubts it and is unproven.
pub(crate) const PROVE_AGAIN_AFTER: Duration = secs(2);
/// How many neighbours must all see an upload, to stand in for the verifiers.
pub(crate) const LOOKERS: usize = 3;
/// The verifiers are asked for an upload this long after the first neighbour's answer, and then this often.
pub(crate) const LOOK_AGAIN_AFTER: Duration = ms(500);
/// How many nodes' verdicts on the store count.
pub(crate) const VERIFIERS: usize = 5;
/// Actors remember closed streams of letters until old checkpoints are collected, but for no longer than
/// this. A collection that has stopped for good must not make them grow for ever.
pub(crate) const LONGEST_WAIT_FOR_COLLECTION: Duration = secs(60 * 60);
