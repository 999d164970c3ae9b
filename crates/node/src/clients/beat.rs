//! Reading clients on the beat of the log.
//!
//! A message can't be answered before the next batch is cut, and all nodes cut on the same multiples
//! of the wall clock. So a busy node leaves its clients' sockets alone until just before that, and
//! then reads them all at once. That adds little delay, and it turns dozens of wake-ups and writes
//! to peers into one of each. Clocks that disagree cost at most one more interval, never an answer.

use std::{
    io,
    os::fd::AsRawFd,
    time::{Duration, Instant},
};

use decant_core::{api::config::Config, time::WallTime};
use mio::{Events, Interest, Poll, Registry, Token, unix::SourceFd};

/// With fewer sockets ready in an interval, waking for each is cheaper than waking for the beat.
const BUSY_SOCKETS: f64 = 4.0;
const COUNTED_FOR: Duration = Duration::from_millis(50);
const EVENTS_PER_READ: usize = 1024;

pub(super) struct Beat {
    /// The clients' sockets have a poll of their own, which wakes the loop's only off the beat.
    poll: Poll,
    events: Events,
    token: Token,
    interval: Duration,
    /// How long before the cut the sockets are read.
    lead: Duration,
    /// When they are next read, while the node is on the beat.
    next_read: Option<Instant>,
    /// The cut that the last read was for.
    cut: Option<Instant>,
    counted: (Instant, usize),
    off_until: Instant,
}

impl Beat {
    pub(super) fn new(
        config: &Config,
        lead: Duration,
        outer: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        let (poll, now) = (Poll::new()?, Instant::now());
        outer.register(&mut SourceFd(&poll.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Self {
            poll,
            events: Events::with_capacity(EVENTS_PER_READ),
            token,
            interval: config.commit_interval,
            lead: lead.min(config.commit_interval / 2),
            next_read: None,
            cut: None,
            counted: (now, 0),
            off_until: now,
        })
    }

    pub(super) fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// Stays off the beat for a while, because sockets are moving and their packets must not wait.
    pub(super) fn suspend(&mut self, now: Instant) {
        self.off_until = now + COUNTED_FOR * 2;
        self.next_read = self.next_read.map(|_| now);
    }

    pub(super) fn deadline(&self, now: Instant) -> Option<Instant> {
        if self.events.iter().count() == EVENTS_PER_READ { Some(now) } else { self.next_read }
    }

    /// The cut that the sockets were just read for.
    pub(super) fn take_cut(&mut self) -> Option<Instant> {
        self.cut.take()
    }

    /// The sockets that are ready, if it is time to look. `woken` says that the outer poll saw some.
    pub(super) fn ready(
        &mut self,
        outer: &Registry,
        woken: bool,
        now: Instant,
        wall: WallTime,
    ) -> io::Result<&Events> {
        let due = woken || self.deadline(now).is_some_and(|due| due <= now);
        self.events.clear();
        if !due {
            return Ok(&self.events);
        }
        self.poll.poll(&mut self.events, Some(Duration::ZERO))?;
        let on_beat = self.is_busy(now) && now >= self.off_until && !self.lead.is_zero();
        let mut inner = SourceFd(&self.poll.as_raw_fd());
        match (self.next_read.is_some(), on_beat) {
            (false, true) => outer.deregister(&mut inner)?,
            (true, false) => outer.register(&mut inner, self.token, Interest::READABLE)?,
            _ => {}
        }
        let to_cut = wall.until_multiple_of(self.interval);
        self.cut = (on_beat && to_cut <= self.lead).then(|| now + to_cut);
        self.next_read = on_beat.then(|| now + (wall + self.lead).until_multiple_of(self.interval));
        Ok(&self.events)
    }

    fn is_busy(&mut self, now: Instant) -> bool {
        self.counted.1 += self.events.iter().count();
        let (since, sockets) = self.counted;
        if now - since < COUNTED_FOR {
            return self.next_read.is_some();
        }
        self.counted = (now, 0);
        sockets as f64 * self.interval.div_duration_f64(now - since) >= BUSY_SOCKETS
    }
}
