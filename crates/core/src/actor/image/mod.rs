//! The actor's state in memory and as bytes, and the way from each to the other.

mod blank;
pub(super) mod delta;
pub(super) mod dump;
pub(super) mod fallback;
pub(crate) mod format8;
pub(super) mod inspection;
pub(super) mod interruption;
pub(super) mod migrated;
pub(super) mod restore;
pub(super) mod room;
pub(super) mod runtime_state;
pub(super) mod saved;
pub(super) mod state;
pub(super) mod summary;
pub(super) mod tags;
