//! What tags and queries may cost.

use std::time::Duration;

use super::{ms, secs};

/// How many tags one actor may have, and how many a query may name.
pub const MAX_TAGS: usize = 128;
/// The longest value of a tag. Its length is written as one byte.
pub const MAX_TAG_BYTES: usize = 255;
/// What the values of one actor's tags may have in all. A sleeper keeps them in memory.
pub const MAX_TAGS_BYTES: usize = 4096;
/// How many actors a query returns if it doesn't say, and at most. A full page must fit into a message.
pub const FOUND_AT_ONCE: (u32, u32) = (100, 500);
/// A query waits this long for shards that don't answer, which outlasts a recovery.
pub const FIND_PATIENCE: Duration = secs(10);
/// For this long after a shard has come, it waits for the tags of its awake actors. Then it goes on without those.
pub(crate) const FIRST_VISITS_WITHIN: Duration = secs(5);
/// It asks again for shards that an owner has left out after the first time, which outlasts most pauses of a move,
/// and then ever more rarely.
pub(crate) const FIND_AGAIN: (Duration, Duration) = (ms(10), ms(320));
/// A query asks this many nodes at first, and so many times more in each further round.
pub(crate) const FIND_WIDTH: usize = 8;
/// How many queries a node takes. Beyond that it refuses one of the payer that has the most waiting.
pub(crate) const FINDS_AT_ONCE: usize = 4096;
/// The pages that its queries may await from owners at once, in hits. Further queries wait.
pub(crate) const ASKED_AT_ONCE: usize = 8192;
/// A question counts for at least so many.
pub(crate) const HITS_OF_A_QUESTION: usize = 32;
/// No query begins while the unfinished ones have so many hits. Nor does a host search while so many await a commit.
pub(crate) const HITS_TO_KEEP: usize = 32_768;
/// How many queries one actor may have under way, and one player at the actors of one host. Further ones wait.
pub const FINDS_OF_AN_ACTOR: usize = 128;
/// See [`FINDS_OF_AN_ACTOR`].
pub const FINDS_OF_A_PLAYER: usize = 32;
/// Once a payer's oldest query has waited this long, its newest goes first.
pub(crate) const STANDING_LINE: Duration = secs(1);
/// A host answers once it has taken so many steps through its index, or has so many bytes. Its turns wait meanwhile.
pub(crate) const FIND_EFFORT: (usize, usize) = (64_000, 64 << 10);
/// A search from the root of the index costs about as much as so many steps to the next actor.
pub(crate) const STEPS_OF_A_LEAP: usize = 16;
/// What an actor in the index counts for besides its tags' bytes, and what each of its tags adds.
pub(crate) const INDEXED_BYTES: (u64, u64) = (200, 40);
/// How many sleepers get new labels together, and how many stored bytes those may have.
pub(crate) const LABELLED_AT_ONCE: (usize, u64) = (256, 4 << 20);
/// The pause between two walks for outdated labels, and the pause after one that found only lost images.
pub(crate) const LABELLING_PAUSE: (Duration, Duration) = (ms(500), secs(60));
/// How many rows of the catalog are searched for a kind at once, and how many awake actors.
pub(crate) const SCANNED_AT_ONCE: (usize, usize) = (50_000, 5000);
