//! How quick a node's machine is, and how much work it is given.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ids::Index;
use crate::time::Instant;

/// What a node has measured of itself in one round of its [checkups](crate::health).
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Vitals {
    /// To the quickest of the peers that it pings. A slow peer says nothing about this node.
    pub(crate) round_trip: Duration,
    /// By how much its round trips to other zones are longer than they have ever been at best.
    pub(crate) lag: Duration,
    /// That best, if it has no quick peer in its own zone.
    pub(crate) distance: Option<Duration>,
    /// How long its own disk took to sync a batch, and how long the batch took to commit.
    pub(crate) sync: Duration,
    pub(crate) commit: Duration,
    /// How late the latest pass of its event loop was, in an average tick.
    pub(crate) lateness: Duration,
    /// The turns that it ran and the news that it passed on to clients, and the bytes that it wrote
    /// to its disk. Messages that merely arrive don't count, since a slow node is sent them again.
    pub(crate) mail: u64,
    pub(crate) bytes: u64,
    /// The bytes that it sent to its peers.
    pub(crate) sent_bytes: u64,
    /// The CPU time of those turns. By the clock, a starved node's actors all look hot.
    pub(crate) turn_cpu: Duration,
    /// The CPU time of its event loop.
    pub(crate) loop_cpu: Duration,
    /// For how long the object store has refused its uploads or reads, and how long ago it served both.
    pub(crate) store_refuses_for: Duration,
    pub(crate) since_served: Duration,
    /// The size of the uploads that the store refuses to it, and takes from its neighbours.
    pub(crate) refused_bytes: Option<u64>,
}

#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Mean {
    sum: Duration,
    count: u32,
}

impl Mean {
    pub(crate) fn note(&mut self, took: Duration) {
        (self.sum, self.count) = (self.sum.saturating_add(took), self.count + 1);
    }

    /// The mean of what was noted since the last call.
    pub(crate) fn take(&mut self) -> Option<Duration> {
        let Self { sum, count } = std::mem::take(self);
        sum.checked_div(count)
    }
}

/// Gathers the vitals of the round that is under way.
#[derive(Debug, Default)]
pub(crate) struct Meter {
    /// Those of the last round.
    pub(crate) last: Option<Vitals>,
    pub(crate) commit: Mean,
    pub(crate) mail: u64,
    pub(crate) bytes: u64,
    pub(crate) sent_bytes: u64,
    pub(crate) turn_cpu: Duration,
    pub(crate) loop_cpu: Duration,
    sync: Mean,
    last_sync: Duration,
    /// Of the ticks so far, and of this one.
    lateness: Mean,
    latest: Duration,
    /// The batch whose sync is being timed, and since when.
    syncing: Option<(Index, Instant)>,
    /// The newest batch, which is timed next.
    newest: Option<(Index, Instant)>,
}

impl Meter {
    pub(crate) fn note_pass(&mut self, lateness: Duration) {
        self.latest = self.latest.max(lateness);
    }

    pub(crate) fn tick(&mut self) {
        self.lateness.note(std::mem::take(&mut self.latest));
    }

    /// A batch of the node's own log goes to its disk.
    pub(crate) fn begin_sync(&mut self, batch: Index, now: Instant) {
        self.syncing.get_or_insert(*self.newest.insert((batch, now)));
    }

    pub(crate) fn end_sync(&mut self, upto: Index, now: Instant) {
        if let Some((_, since)) = self.syncing.take_if(|(batch, _)| *batch <= upto) {
            self.last_sync = now.since(since);
            self.sync.note(self.last_sync);
            self.syncing = self.newest.filter(|(batch, _)| *batch > upto);
        }
    }

    /// How long its disk takes over a batch just now. One that hangs says nothing about other disks, so
    /// a sync that is under way counts for `at_most` more than the last one.
    pub(crate) fn time_to_sync(&self, at_most: Duration, now: Instant) -> Duration {
        let waited = self.syncing.map_or(Duration::ZERO, |(_, since)| now.since(since));
        waited.clamp(self.last_sync, self.last_sync + at_most)
    }

    /// A slow loop ends its rounds late, so its work is divided by the `stretch` of this one.
    /// `others` has the figures of the network and the store.
    pub(crate) fn end_round(&mut self, others: Vitals, stretch: f64, now: Instant) -> Vitals {
        let per_round = |count: &mut u64| (std::mem::take(count) as f64 / stretch) as u64;
        // A sync that has only just begun must not pass for a quick one.
        let unsynced = self.syncing.map(|(_, since)| now.since(since).max(self.last_sync));
        *self.last.insert(Vitals {
            sync: self.sync.take().or(unsynced).unwrap_or_default(),
            commit: self.commit.take().unwrap_or_default(),
            lateness: self.lateness.take().unwrap_or_default(),
            mail: per_round(&mut self.mail),
            bytes: per_round(&mut self.bytes),
            sent_bytes: per_round(&mut self.sent_bytes),
            turn_cpu: std::mem::take(&mut self.turn_cpu).div_f64(stretch),
            loop_cpu: std::mem::take(&mut self.loop_cpu).div_f64(stretch),
            ..others
        })
    }
}
