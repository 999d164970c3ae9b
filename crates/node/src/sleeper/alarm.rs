//! A timer of Linux's that a loop can wait for.

use std::{
    io,
    os::fd::{AsRawFd, OwnedFd},
    time::{Duration, Instant},
};

use mio::{Interest, Registry, Token, unix::SourceFd};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

use crate::tuning::event_loop::ALARM_SLACK;

/// Wakes the loop to the microsecond. The timeout of `epoll_wait` is rounded up to a millisecond,
/// which is as long as a whole commit interval.
pub(super) struct Alarm {
    timer: OwnedFd,
    set_for: Option<Instant>,
}

impl Alarm {
    pub(super) fn new(registry: &Registry, token: Token) -> io::Result<Self> {
        let timer = new_timer()?;
        // Every expiry is an edge, so the timer is never read.
        registry.register(&mut SourceFd(&timer.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Self { timer, set_for: None })
    }

    /// Makes sure of a wake-up at `deadline` or before. An earlier one is put off, since waking in vain
    /// costs ten times as much as setting the timer.
    pub(super) fn ring_by(&mut self, deadline: Instant, now: Instant) -> io::Result<()> {
        let will_do = |at| now < at && (at..=at + ALARM_SLACK).contains(&deadline);
        if self.set_for.is_some_and(will_do) {
            return Ok(());
        }
        set_timer(&self.timer, Some(deadline - now))?;
        self.set_for = Some(deadline);
        Ok(())
    }
}

pub(super) fn new_timer() -> io::Result<OwnedFd> {
    Ok(timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?)
}

/// Has the timer expire once after `span`, or switches it off.
pub(super) fn set_timer(timer: &OwnedFd, span: Option<Duration>) -> io::Result<()> {
    // Zero switches it off.
    let span = span.map_or(Duration::ZERO, |span| span.max(Duration::from_nanos(1)));
    let once = Itimerspec {
        it_interval: Timespec::default(),
        it_value: span.try_into().map_err(io::Error::other)?,
    };
    timerfd_settime(timer, TimerfdTimerFlags::empty(), &once)?;
    Ok(())
}
