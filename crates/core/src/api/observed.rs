//! What the protocol tells its driver of turns and delays, for metrics, logs and traces.
//!
//! Nothing that an actor does depends on any of it.

use std::sync::Arc;
use std::time::Duration;

use decant_wire::{Address, TraceContext};
use serde::{Deserialize, Serialize};

use super::game::Call;
use super::tuning::usage::TIME_BOUNDS_US;
use super::work::Caller;
use crate::ids::Generation;
use crate::time::Instant;

/// A place in a trace. Few messages have one, so it is kept apart from them.
pub type Trace = Arc<TraceContext>;

/// A turn whose handler is about to run.
#[derive(Debug, Clone, Copy)]
pub struct TurnStart<'a> {
    /// Its actor.
    pub actor: &'a Address,
    /// The generation at which that runs.
    pub generation: Generation,
    /// What it is about. Its name may be any text of a client's.
    pub call: Call<'a>,
    /// Who has caused it.
    pub caller: Caller<'a>,
    /// How long its message had waited, or its timer had been due, at that instant. It is unknown for a
    /// client's coming and going, and for a parked input.
    pub waited: Option<(Duration, Instant)>,
    /// The trace that its input came with.
    pub trace: Option<&'a Trace>,
}

/// What a driver has made of a turn.
#[derive(Debug, Default)]
pub struct Observed {
    /// How long its input had waited when it began.
    pub waited: Duration,
    /// The trace that its letters and effects go on in.
    pub trace: Option<Trace>,
}

/// How many times fell into each bucket.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Times {
    /// One for each of [`TIME_BOUNDS_US`], and one for what is beyond them.
    pub counts: [u64; TIME_BOUNDS_US.len() + 1],
    /// Their sum.
    pub total: Duration,
    /// The longest of them.
    pub longest: Duration,
}

impl Times {
    /// The index of the bucket that this time falls into.
    pub fn bucket_of(time: Duration) -> usize {
        let nanos = u64::try_from(time.as_nanos()).unwrap_or(u64::MAX);
        TIME_BOUNDS_US.iter().take_while(|bound| nanos > **bound * 1000).count()
    }

    /// Counts one time.
    pub fn add(&mut self, time: Duration) {
        self.counts[Self::bucket_of(time)] += 1;
        (self.total, self.longest) = (self.total.saturating_add(time), self.longest.max(time));
    }

    /// Counts all of the other's.
    pub fn absorb(&mut self, other: &Self) {
        self.counts.iter_mut().zip(other.counts).for_each(|(own, count)| *own += count);
        self.total = self.total.saturating_add(other.total);
        self.longest = self.longest.max(other.longest);
    }

    /// How many times it has counted.
    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }
}

/// What one awake actor has used in the last few seconds.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActorUse {
    /// The actor.
    pub actor: Address,
    /// Microseconds of CPU time in a second.
    pub cpu_us: u64,
    /// Turns in a second, rounded up.
    pub turns: u64,
    /// The longest that one of its messages has waited, or one of its timers has been late.
    pub wait_us: u64,
    /// The size of its image.
    pub bytes: u64,
}

/// One figure of an [`ActorUse`].
pub type Measure = fn(&ActorUse) -> u64;

impl ActorUse {
    /// What actors are ranked by.
    pub const MEASURES: [Measure; 3] = [|it| it.cpu_us, |it| it.wait_us, |it| it.bytes];
}
