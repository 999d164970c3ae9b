//! Decant's own actors, which every game has. They are ordinary actors, and so move and outlast faults as any do.
//!
//! Their states and messages are stored, so they may change only as a game's may without a new version.

pub(crate) mod deduplicator;
pub(crate) mod jobs;
pub(crate) mod part;
