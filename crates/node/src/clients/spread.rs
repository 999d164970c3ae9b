//! Over how many threads the partitions are spread.
//!
//! Each thread that takes part is woken twice for each commit, which costs more than a few messages do. So a node
//! doubles their number while they are busy, and halves it when they have little to do.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use crate::tuning::clients::{
    BUSY_THREAD, COUNTED_FOR, MOST_PARTITIONS, SHORT_PASS, THREADS_OF_A_BUSY_NODE,
};

/// A power of two, and no more than there are cores: further threads would only take the loop's and the
/// workers' shares of those. Of two cores, one is the loop's.
pub(super) fn partitions_for(cores: usize) -> usize {
    if cores <= 2 { 1 } else { 1 << cores.min(MOST_PARTITIONS).ilog2() }
}

pub(super) struct Spread {
    /// These are powers of two, so each thread attends as many partitions.
    least: usize,
    threads: AtomicUsize,
    partitions: usize,
    counted: Mutex<Counted>,
}

/// What all threads have done since a moment.
struct Counted {
    since: Instant,
    long_passes: Duration,
    cpu: Duration,
}

impl Counted {
    fn new(since: Instant) -> Self {
        Self { since, long_passes: Duration::ZERO, cpu: Duration::ZERO }
    }
}

impl Spread {
    pub(super) fn new(least: usize, partitions: usize) -> Self {
        assert!(partitions.is_power_of_two(), "{partitions} partitions can't be spread evenly");
        let least = least.min(partitions).next_power_of_two();
        Self {
            least,
            threads: least.into(),
            partitions,
            counted: Mutex::new(Counted::new(Instant::now())),
        }
    }

    pub(super) fn threads(&self) -> usize {
        self.threads.load(Relaxed)
    }

    pub(super) fn is_busy(&self) -> bool {
        self.threads() >= THREADS_OF_A_BUSY_NODE
    }

    /// The thread that watches this partition's sockets and deadlines.
    pub(super) fn attendant(&self, partition: usize) -> usize {
        partition % self.threads()
    }

    /// Returns whether the spread has changed. A pass that only waited for a core doesn't count, since more
    /// threads would wait too, and for each other.
    pub(super) fn note_pass(&self, took: Duration, cpu: Duration, now: Instant) -> bool {
        let mut counted = self.counted.lock();
        counted.long_passes += took.saturating_sub(SHORT_PASS);
        counted.cpu += cpu;
        let (span, before) = (now.saturating_duration_since(counted.since), self.threads());
        if span < COUNTED_FOR {
            return false;
        }
        let busy = counted.long_passes.min(counted.cpu).div_duration_f64(span) / before as f64;
        *counted = Counted::new(now);
        // Half as many are then well below the mark, so one step doesn't call for the step back.
        let threads = match busy {
            BUSY_THREAD.. => self.partitions.min(before * 2),
            _ if busy < BUSY_THREAD / 3.0 => self.least.max(before / 2),
            _ => before,
        };
        self.threads.swap(threads, Relaxed) != threads
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_has_no_more_partitions_than_cores() {
        assert_eq!([1, 2, 3, 4, 6, 7, 8, 64].map(partitions_for), [1, 1, 2, 4, 4, 4, 8, 8]);
    }

    #[test]
    fn the_threads_follow_the_work_and_stay_as_they_are_while_that_does() {
        let (spread, mut now) = (Spread::new(0, 8), Instant::now());
        spread.counted.lock().since = now;
        let mut after = |cores: f64| {
            now += COUNTED_FOR;
            spread.note_pass(COUNTED_FOR * 8, COUNTED_FOR.mul_f64(cores), now);
            spread.threads()
        };
        assert_eq!([0.4, 0.6, 0.6, 0.4].map(&mut after), [1, 2, 2, 2]);
        assert_eq!([2.0, 4.0, 8.0].map(&mut after), [4, 8, 8]);
        assert_eq!([1.0, 1.0, 0.0, 0.0, 0.0].map(&mut after), [4, 4, 2, 1, 1]);
        let many_short_passes = (1..10_000).map(|count| now + SHORT_PASS * count);
        assert!(
            !many_short_passes.into_iter().any(|end| spread.note_pass(SHORT_PASS, SHORT_PASS, end))
        );
    }
}
