//! Wakes a poll on time. Its own timeout counts in milliseconds, which would show in every delay.

use std::{
    os::fd::{AsFd, AsRawFd},
    time::Duration,
};

use anyhow::Result;
use mio::{Interest, Registry, Token, unix::SourceFd};
use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};

use crate::clock::{self, NEVER, Time};

pub(crate) struct Alarm {
    timer: TimerFd,
    at: Time,
}

impl Alarm {
    pub(crate) fn new(registry: &Registry, token: Token) -> Result<Self> {
        let timer = TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::empty())?;
        registry.register(&mut SourceFd(&timer.as_fd().as_raw_fd()), token, Interest::READABLE)?;
        Ok(Self { timer, at: NEVER })
    }

    pub(crate) fn set(&mut self, at: Time) -> Result<()> {
        if std::mem::replace(&mut self.at, at) != at {
            // A wait of zero would switch the timer off.
            let wait = at.since(clock::now()).max(Duration::from_nanos(1));
            self.timer.set(Expiration::OneShot(wait.into()), TimerSetTimeFlags::empty())?;
        }
        Ok(())
    }
}
