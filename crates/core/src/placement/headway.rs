//! Whether a drain gets anywhere, whatever may be in its way.

use crate::api::tuning::operator::STANDSTILL;
use crate::time::Instant;

/// What a drain has come to.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Reading {
    /// What is left of its share, its own and its lent shards, its doors, its connections and its replicas,
    /// and of the shares of those replicas' writers. One that drains too keeps its replicas until it is empty.
    pub(super) left: [f64; 7],
    /// Whether its own pace holds it back.
    pub(super) is_paced: bool,
    /// How many bytes the node has copied in all, and how many of its moves were undone.
    pub(super) copied_bytes: u64,
    pub(super) undone: u64,
}

#[derive(Debug)]
pub(super) struct Headway {
    /// The last reading, but with the least that was ever left. So a shard that goes and comes back,
    /// or a client that does, counts only once.
    best: Reading,
    gained_at: Instant,
    /// When it last copied something or waited for its pace, unless a move was undone since its last gain.
    copied_at: Option<Instant>,
}

impl Headway {
    pub(super) fn new(now: Instant) -> Self {
        let best = Reading { left: [f64::MAX; 7], ..Reading::default() };
        Self { best, gained_at: now, copied_at: Some(now) }
    }

    /// Time in which the drain `is_meant_to_wait` doesn't count.
    pub(super) fn note(&mut self, reading: Reading, is_meant_to_wait: bool, now: Instant) {
        let left = std::array::from_fn(|it| reading.left[it].min(self.best.left[it]));
        if left != self.best.left || is_meant_to_wait {
            self.note_gain(now);
        } else if reading.undone != self.best.undone {
            self.copied_at = None;
        } else if reading.copied_bytes != self.best.copied_bytes || reading.is_paced {
            self.copied_at = self.copied_at.map(|_| now);
        }
        self.best = Reading { left, ..reading };
    }

    pub(super) fn note_gain(&mut self, now: Instant) {
        (self.gained_at, self.copied_at) = (now, Some(now));
    }

    pub(super) fn is_lacking(&self, now: Instant) -> bool {
        now.since(self.copied_at.unwrap_or(self.gained_at)) >= STANDSTILL
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first second of a minute in which the drain is said to stand still.
    fn first_alarm(reading: impl Fn(u64) -> Reading) -> Option<u64> {
        let mut headway = Headway::new(Instant(0));
        (0..60).find(|second| {
            let now = Instant(second * 1_000_000);
            headway.note(reading(*second), false, now);
            headway.is_lacking(now)
        })
    }

    #[test]
    fn a_long_copy_is_progress_unless_it_is_made_again_and_again() {
        let copying = |second| Reading { copied_bytes: second, ..Reading::default() };
        assert_eq!(first_alarm(copying), None);
        assert_eq!(first_alarm(|second| copying(second.min(20))), Some(30));
        assert_eq!(first_alarm(|it| Reading { undone: it / 4, ..copying(it) }), Some(10));
    }

    #[test]
    fn what_goes_and_comes_back_is_no_progress() {
        let with = |left: u64| Reading { left: [left as f64; 7], ..Reading::default() };
        assert_eq!(first_alarm(|second| with(100 - second / 9)), None);
        assert_eq!(first_alarm(|second| with(second % 2)), Some(10));
    }
}
