//! Measures how long each batch of a door's sockets was frozen. That sets the size and the timeout
//! of the next batch, and is logged.

use std::fmt;
use std::time::Duration;

use crate::api::tuning::doors::{
    BATCH_BYTES, BATCH_SIZES, BATCH_TIMEOUTS, LEAST_BATCHES, MOST_TIMES_SHORTEST, RECENT_BATCHES,
    REMEMBERED_BATCHES,
};
use crate::context::Context;
use crate::load::{Urgency, Work};
use crate::time::Instant;

#[derive(Debug, Default)]
pub(super) struct Batches {
    sockets: usize,
    /// How many players the door had when it was diverted.
    pub(super) door_size: Option<usize>,
    /// When each released batch was picked, and for how long the source held it.
    batches: Vec<(Instant, Duration)>,
}

impl Batches {
    fn holds(&self, count: usize) -> impl Iterator<Item = Duration> {
        self.batches.iter().rev().take(count).map(|&(_, held)| held)
    }

    pub(super) fn timeout(&self, cx: &Context, bytes: usize, retries: u32) -> Duration {
        let slowest = self.holds(RECENT_BATCHES).max().unwrap_or_default().max(cx.pressure.peak());
        (slowest * 4)
            .max(BATCH_TIMEOUTS.0 * (1 + bytes / BATCH_BYTES) as u32)
            .saturating_mul(2u32.saturating_pow(retries))
            .min(BATCH_TIMEOUTS.1)
    }

    /// What the top pace brings in a usual hold, or the floor in the time of a slow batch.
    ///
    /// A slower pace rests longer between batches. Smaller ones would be held nearly as long and cost more in all,
    /// since only the attaches of one batch share their packets to an owner.
    pub(super) fn next_size(&self, cx: &Context) -> usize {
        let usual = (cx.pace.top(Work::Clients) * self.usual_hold().as_secs_f64()) as usize;
        let usual = usual.min(self.most_useful_size());
        usual.max(self.size_for_the_floor(cx)).clamp(BATCH_SIZES.0, BATCH_SIZES.1)
    }

    /// Where threads wait for cores, most of a hold is that wait, and batches that are sized by the shortest lag far
    /// behind the pace.
    fn usual_hold(&self) -> Duration {
        let mut holds = Vec::from_iter(self.holds(REMEMBERED_BATCHES));
        holds.sort_unstable();
        match holds.len() {
            ..RECENT_BATCHES => Duration::ZERO,
            count => holds[count / 2].min(holds[0] * MOST_TIMES_SHORTEST),
        }
    }

    fn size_for_the_floor(&self, cx: &Context) -> usize {
        let slowest = self.holds(RECENT_BATCHES).max().unwrap_or(cx.pressure.peak());
        (cx.pace.rate(Work::Clients, Urgency::Floor) * 2.0 * slowest.as_secs_f64()) as usize
    }

    /// Whether so many doors with batches as slow as these meet the deadline. Larger batches are cheaper than
    /// another door, whose packets would all pass through one thread for as long as it is leaving.
    pub(super) fn are_enough(&self, cx: &Context, doors: usize) -> bool {
        self.size_for_the_floor(cx) <= self.most_useful_size() * doors
    }

    fn most_useful_size(&self) -> usize {
        let useful = self.door_size.map_or(usize::MAX, |size| size / LEAST_BATCHES);
        useful.clamp(2 * BATCH_SIZES.0, BATCH_SIZES.1)
    }

    /// How many of the door's players follow the next batch, which has so many `sockets`.
    pub(super) fn rest_after(&self, sockets: usize) -> usize {
        self.door_size.unwrap_or(0).saturating_sub(self.sockets + sockets)
    }

    pub(super) fn add(&mut self, sockets: usize, picked: Instant, released: Instant) {
        if sockets > 0 {
            self.sockets += sockets;
            self.batches.push((picked, released.since(picked)));
        }
    }
}

impl fmt::Display for Batches {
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

#[test]
fn the_usual_hold_is_the_median_and_follows_no_queue() {
    let usual_ms = |holds: &[u64]| {
        let mut batches = Batches::default();
        holds.iter().for_each(|ms| batches.add(1, Instant(0), Instant(ms * 1000)));
        batches.usual_hold().as_millis()
    };
    let holds: [&[u64]; 3] = [&[90, 90], &[20, 60, 500, 55, 70], &[20, 100, 200, 400, 800]];
    assert_eq!(holds.map(usual_ms), [0, 60, 80]);
}
