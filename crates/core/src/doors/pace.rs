//! Measures how long each batch of a door's sockets was frozen. That sets the size and the timeout
//! of the next batch, and is logged.

use std::fmt;
use std::time::Duration;

use crate::time::Instant;

/// A player waits for the whole of its batch, on both nodes, so a batch is small. But where most of
/// that wait is for the network or for a long commit interval, a larger one adds little and ends
/// sooner.
const BATCH_SIZES: (usize, usize) = (12, 128);
const HOLD_PER_SOCKET: Duration = Duration::from_micros(400);
/// This is several times what moving a socket costs either node, whose thread for clients may
/// already be half busy.
const TIME_PER_SOCKET: Duration = Duration::from_micros(600);
const LEAST_REST: Duration = Duration::from_micros(500);
/// A batch times out before its clients would begin to retransmit. If recent batches were slow too,
/// the timeout grows, since a short one would only freeze the same players again and again.
const BATCH_TIMEOUTS: (Duration, Duration) =
    (Duration::from_millis(100), Duration::from_millis(1600));
/// A long commit interval says that the nodes are slow to answer, before any batch has shown it.
const TIMEOUT_COMMIT_INTERVALS: u32 = 16;
/// How many batches count for the timeout, and how many for the shortest hold. That one must not
/// follow a queue at the target, since larger batches would only lengthen it.
const RECENT: usize = 3;
const REMEMBERED: usize = 24;

#[derive(Debug, Default)]
pub(super) struct Pace {
    sockets: usize,
    /// When each released batch was picked, and for how long the source held it.
    batches: Vec<(Instant, Duration)>,
}

impl Pace {
    pub(super) fn batch_timeout(&self, retries: u32, commit_interval: Duration) -> Duration {
        let slowest = self.batches.iter().rev().take(RECENT).map(|&(_, held)| held).max();
        let usual = (slowest.unwrap_or_default() * 4)
            .max(BATCH_TIMEOUTS.0)
            .max(commit_interval * TIMEOUT_COMMIT_INTERVALS);
        usual.saturating_mul(2u32.saturating_pow(retries)).min(BATCH_TIMEOUTS.1)
    }

    fn shortest_hold(&self) -> Duration {
        let holds = self.batches.iter().rev().take(REMEMBERED).map(|&(_, held)| held);
        holds.min().unwrap_or_default()
    }

    /// How long to pause after the last batch. The two together last at least `share`. A batch that
    /// was much slower than the quickest met a queue, which gets as long again to empty.
    pub(super) fn rest(
        &self,
        sockets: usize,
        share: Duration,
        commit_interval: Duration,
    ) -> Duration {
        let held = self.batches.last().map(|&(_, held)| held).unwrap_or_default();
        let queued = held.saturating_sub(self.shortest_hold().max(commit_interval) * 2);
        let own = (TIME_PER_SOCKET * sockets as u32).max(held + LEAST_REST);
        (own + queued.min(BATCH_TIMEOUTS.0)).max(share) - held
    }

    pub(super) fn next_batch_size(&self, commit_interval: Duration) -> usize {
        let hold = if self.batches.len() < RECENT {
            commit_interval
        } else {
            self.shortest_hold().max(commit_interval)
        };
        (hold.div_duration_f64(HOLD_PER_SOCKET) as usize).clamp(BATCH_SIZES.0, BATCH_SIZES.1)
    }

    pub(super) fn add(&mut self, sockets: usize, picked: Instant, released: Instant) {
        if sockets > 0 {
            self.sockets += sockets;
            self.batches.push((picked, released.since(picked)));
        }
    }
}

impl fmt::Display for Pace {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Some(&(first, _)), Some(&(last, held))) = (self.batches.first(), self.batches.last())
        else {
            return write!(f, "no sockets");
        };
        let mut holds: Vec<_> = self.batches.iter().map(|&(_, held)| held).collect();
        holds.sort_unstable();
        let (sockets, count, took) = (self.sockets, holds.len(), last.since(first) + held);
        let (median, longest) = (holds[count / 2], holds[count - 1]);
        write!(
            f,
            "{sockets} sockets in {took:.0?}; its {count} batches were held {median:.1?}, at most {longest:.1?}"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COMMIT_INTERVAL: Duration = Duration::from_millis(2);

    fn after(holds_ms: &[u64]) -> Pace {
        let mut pace = Pace::default();
        holds_ms.iter().for_each(|ms| pace.add(1, Instant(0), Instant(ms * 1000)));
        pace
    }

    fn size_after(holds_ms: &[u64]) -> usize {
        after(holds_ms).next_batch_size(COMMIT_INTERVAL)
    }

    #[test]
    fn a_queue_at_the_target_lengthens_the_rest_and_not_the_batch() {
        let (quick, queued) = (after(&[2, 2, 2, 2]), after(&[2, 20, 30, 40]));
        assert_eq!(queued.next_batch_size(COMMIT_INTERVAL), quick.next_batch_size(COMMIT_INTERVAL));
        assert_eq!(
            [quick, queued].map(|it| it.rest(12, Duration::ZERO, COMMIT_INTERVAL).as_millis()),
            [5, 36]
        );
    }

    #[test]
    fn batches_grow_only_while_every_one_is_slow() {
        assert_eq!(size_after(&[90]), 12);
        assert_eq!(size_after(&[90, 2, 90]), 12);
        assert_eq!(size_after(&[20, 30, 90]), 50);
        assert_eq!(size_after(&[90, 90, 90]), 128);
    }
}
