//! One thread's counts for one handler.

use std::{
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use decant_core::api::{observed::Times, tuning::usage::TIME_BOUNDS_US};
use decant_wire::Code;

use super::lock;

/// What came before a turn.
#[derive(Debug, Clone, Copy)]
pub enum Wait {
    /// Its message, letter or result has waited so long at its actor's node.
    Mailbox(Duration),
    /// Its timer was due so long ago.
    Timer(Duration),
    /// Its input carries no time.
    Unknown,
}

impl Wait {
    /// How long it took, if that is known.
    pub fn time(self) -> Option<Duration> {
        match self {
            Self::Mailbox(time) | Self::Timer(time) => Some(time),
            Self::Unknown => None,
        }
    }
}

/// Only one thread at a time may count in it. Any may read it.
#[derive(Debug, Default)]
#[repr(align(64))]
pub struct Tally {
    turns: SharedTimes,
    waits: SharedTimes,
    lateness: SharedTimes,
    bytes: AtomicU64,
    failures: Mutex<Vec<(Code, u64)>>,
}

/// The figures of a [`Tally`], or of several.
#[derive(Debug, Clone, Default)]
pub(super) struct Totals {
    pub(super) turns: Times,
    pub(super) waits: Times,
    pub(super) lateness: Times,
    pub(super) bytes: u64,
    pub(super) failures: Vec<(Code, u64)>,
}

#[derive(Debug, Default)]
struct SharedTimes {
    counts: [AtomicU64; TIME_BOUNDS_US.len() + 1],
    total_ns: AtomicU64,
    longest_ns: AtomicU64,
}

impl Tally {
    /// Counts a turn, with the size of the bodies that it took and made.
    pub fn count(&self, took: Duration, wait: Wait, bytes: usize, failure: Option<Code>) {
        self.turns.add(took);
        match wait {
            Wait::Mailbox(time) => self.waits.add(time),
            Wait::Timer(time) => self.lateness.add(time),
            Wait::Unknown => {}
        }
        add(&self.bytes, bytes as u64);
        failure.into_iter().for_each(|code| self.count_failure(code));
    }

    /// Counts the failure of a turn that has been counted without one.
    pub fn count_failure(&self, code: Code) {
        add_failures(&mut lock(&self.failures), (code, 1));
    }

    pub(super) fn read(&self) -> Totals {
        Totals {
            turns: self.turns.read(),
            waits: self.waits.read(),
            lateness: self.lateness.read(),
            bytes: self.bytes.load(Relaxed),
            failures: lock(&self.failures).clone(),
        }
    }

    /// Reads it along with the longest times since this was last called.
    pub(super) fn take_longest(&self) -> Totals {
        let mut totals = self.read();
        let take = |times: &SharedTimes| Duration::from_nanos(times.longest_ns.swap(0, Relaxed));
        totals.turns.longest = take(&self.turns);
        totals.waits.longest = take(&self.waits);
        totals.lateness.longest = take(&self.lateness);
        totals
    }
}

impl Totals {
    pub(super) fn absorb(&mut self, other: &Self) {
        self.turns.absorb(&other.turns);
        self.waits.absorb(&other.waits);
        self.lateness.absorb(&other.lateness);
        self.bytes += other.bytes;
        other.failures.iter().for_each(|it| add_failures(&mut self.failures, *it));
    }

    pub(super) fn longest_wait(&self) -> Duration {
        self.waits.longest.max(self.lateness.longest)
    }

    pub(super) fn failure_count(&self) -> u64 {
        self.failures.iter().map(|(_, count)| count).sum()
    }
}

impl SharedTimes {
    fn add(&self, time: Duration) {
        let nanos = u64::try_from(time.as_nanos()).unwrap_or(u64::MAX);
        add(&self.counts[Times::bucket_of(time)], 1);
        add(&self.total_ns, nanos);
        if nanos > self.longest_ns.load(Relaxed) {
            self.longest_ns.fetch_max(nanos, Relaxed);
        }
    }

    fn read(&self) -> Times {
        Times {
            counts: self.counts.each_ref().map(|it| it.load(Relaxed)),
            total: Duration::from_nanos(self.total_ns.load(Relaxed)),
            longest: Duration::ZERO,
        }
    }
}

/// A counter with one writer needs no locked instruction.
fn add(counter: &AtomicU64, more: u64) {
    counter.store(counter.load(Relaxed).wrapping_add(more), Relaxed);
}

pub(super) fn add_failures(all: &mut Vec<(Code, u64)>, (code, count): (Code, u64)) {
    match all.iter_mut().find(|(known, _)| *known == code) {
        Some((_, sum)) => *sum += count,
        None => all.push((code, count)),
    }
}
