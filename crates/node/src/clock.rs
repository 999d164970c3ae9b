//! The clocks that the protocol is handed.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use decant_core::time::{self, Now, WallTime};

use crate::tuning::event_loop::{BULK_TIME, STALL_IN_A_READING};

/// How many microseconds the protocol's wall time is ahead of this machine's clock. A process has one node.
static CORRECTION: AtomicI64 = AtomicI64::new(0);

#[derive(Clone, Copy)]
pub(crate) struct Clock {
    origin: Instant,
}

impl Clock {
    pub(crate) fn new() -> Self {
        Self { origin: Instant::now() }
    }

    /// Both clocks, and the wall clock first. An actor's time runs on from this pair, so a stall
    /// before a later reading of the wall clock would put it ahead, and fire its timers early.
    pub(crate) fn read(&self) -> Now {
        self.read_with(Self::wall)
    }

    /// A pair with a stall in it is read again, since the next one would look like a jump.
    fn read_with(&self, mut read_wall: impl FnMut() -> WallTime) -> Now {
        let before = Instant::now();
        let (mut wall, mut after) = (read_wall(), Instant::now());
        if after - before > STALL_IN_A_READING {
            (wall, after) = (read_wall(), Instant::now());
        }
        Now { instant: self.instant(after), wall }
    }

    /// The time by which tokens, passes and bans expire, for the threads that can't ask the protocol.
    pub(crate) fn corrected_wall() -> WallTime {
        WallTime(Self::wall().0.saturating_add_signed(CORRECTION.load(Relaxed)))
    }

    /// Notes what the protocol has made of a reading.
    pub(crate) fn note_correction(read: WallTime, corrected: WallTime) {
        CORRECTION.store(corrected.0.wrapping_sub(read.0).cast_signed(), Relaxed);
    }

    /// This machine's own clock, right or wrong.
    pub(crate) fn wall() -> WallTime {
        WallTime::default() + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    pub(crate) fn instant(&self, now: Instant) -> time::Instant {
        time::Instant::default() + (now - self.origin)
    }

    pub(crate) fn instant_of(&self, deadline: time::Instant) -> Option<Instant> {
        let span = deadline.since(time::Instant::default());
        (deadline != time::Instant::NEVER).then(|| self.origin + span)
    }
}

/// Bulk work gets a quarter as long as the pass has taken before it, for `reading` events, for its tick and for
/// its visits. Otherwise a busy node would take one step of a move in each pass.
pub(crate) fn bulk_budget(now: Instant, reading: Duration) -> impl FnMut() -> bool {
    let end_from = move |first| (now + BULK_TIME).max(first + (reading + (first - now)) / 4);
    let mut until = None;
    move || {
        let at = Instant::now();
        at < *until.get_or_insert_with(|| end_from(at))
    }
}

#[cfg(test)]
mod tests {
    use std::{thread, time::Duration};

    use super::*;

    #[test]
    fn a_stall_in_a_reading_does_not_put_the_wall_clock_ahead_of_the_other() {
        let clock = Clock::new();
        let now = clock.read_with(|| {
            thread::sleep(Duration::from_millis(20));
            WallTime::default() + clock.origin.elapsed()
        });
        assert!(now.wall.since(WallTime::default()) <= now.instant.since(time::Instant::default()));
    }
}
