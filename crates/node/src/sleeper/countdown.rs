//! A timer that one thread waits for, and that others start and stop.

use std::{io, time::Duration};

/// Starting and stopping it wakes nobody.
#[cfg(linux)]
pub(crate) struct Countdown(std::os::fd::OwnedFd);

#[cfg(linux)]
impl Countdown {
    pub(crate) fn new() -> io::Result<Self> {
        super::alarm::new_timer().map(Self)
    }

    /// Starts it anew, or stops it.
    pub(crate) fn set(&self, span: Option<Duration>) {
        super::alarm::set_timer(&self.0, span).expect("an open timer can be set");
    }

    /// Sleeps until it has run out.
    pub(crate) fn wait(&self) -> io::Result<()> {
        rustix::io::retry_on_intr(|| rustix::io::read(&self.0, &mut [0; 8]))?;
        Ok(())
    }
}

#[cfg(not(linux))]
#[derive(Default)]
pub(crate) struct Countdown {
    end: parking_lot::Mutex<Option<std::time::Instant>>,
    changed: parking_lot::Condvar,
}

#[cfg(not(linux))]
impl Countdown {
    pub(crate) fn new() -> io::Result<Self> {
        Ok(Self::default())
    }

    pub(crate) fn set(&self, span: Option<Duration>) {
        *self.end.lock() = span.map(|span| std::time::Instant::now() + span);
        self.changed.notify_one();
    }

    pub(crate) fn wait(&self) -> io::Result<()> {
        let mut end = self.end.lock();
        while end.take_if(|end| *end <= std::time::Instant::now()).is_none() {
            match *end {
                Some(at) => _ = self.changed.wait_until(&mut end, at),
                None => self.changed.wait(&mut end),
            }
        }
        Ok(())
    }
}
