//! What a node's actors take of its memory even while they sleep.

use std::ops::Add;

use crate::api::config::Config;

/// Both parts are in bytes, as the budget counts them.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Lasting {
    pub(crate) rows: u64,
    pub(crate) tags: u64,
}

impl Lasting {
    pub(crate) fn bytes(self) -> u64 {
        self.rows + self.tags
    }

    /// Whether new actors may be created. Tags make room for their rows.
    pub(crate) fn has_room_for_rows(self, config: &Config) -> bool {
        self.rows < config.max_lasting_bytes()
    }

    pub(crate) fn has_room_for_tags(self, config: &Config) -> bool {
        self.bytes() < config.max_lasting_bytes()
    }

    pub(crate) fn has_room_for_imports(self, config: &Config) -> bool {
        self.bytes() < config.room_for_sleepers()
    }

    /// What the other nodes need room for, if this one leaves. Tags that wait here already may wait there too, or
    /// the release that has brought them could not be rolled back.
    pub(crate) fn to_hand_over(self, config: &Config) -> u64 {
        if self.has_room_for_tags(config) { self.bytes() } else { self.rows }
    }
}

impl Add for Lasting {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { rows: self.rows + other.rows, tags: self.tags + other.tags }
    }
}
