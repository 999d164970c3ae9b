//! What a node's actors take of its memory even while they sleep.

use std::ops::Add;

use crate::api::config::Config;
use crate::api::tuning::memory::PARTS_OF_SLACK;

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

    /// Whether another sleeper may have its tags. If its kind `has_few`, the others' make room for them.
    pub(crate) fn has_room_for_tags(self, config: &Config, has_few: bool) -> bool {
        let more = if has_few { config.budget_part() } else { 0 };
        self.bytes() < config.max_lasting_bytes().saturating_add(more)
    }

    /// Whether it is at the limit, about which it then wavers.
    pub(crate) fn is_full(self, config: &Config) -> bool {
        let most = config.max_lasting_bytes();
        self.bytes() >= most - most / PARTS_OF_SLACK
    }

    /// Whether it is beyond that, so that some tags must go.
    pub(crate) fn is_overfull(self, config: &Config) -> bool {
        let most = config.max_lasting_bytes();
        self.bytes() > most.saturating_add(most / PARTS_OF_SLACK)
    }

    pub(crate) fn has_room_for_imports(self, config: &Config) -> bool {
        self.bytes() < config.room_for_sleepers()
    }

    /// What the other nodes need room for, if this one leaves. Tags that wait here already may wait there too, or
    /// the release that has brought them could not be rolled back.
    pub(crate) fn to_hand_over(self, config: &Config) -> u64 {
        if self.is_full(config) { self.rows } else { self.bytes() }
    }
}

impl Add for Lasting {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { rows: self.rows + other.rows, tags: self.tags + other.tags }
    }
}
