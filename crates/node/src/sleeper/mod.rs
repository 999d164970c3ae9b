//! How a loop waits for its sockets, its queue and its next deadline.

#[cfg(linux)]
mod alarm;
mod countdown;

use std::{
    io::{self, ErrorKind},
    time::{Duration, Instant},
};

use mio::{Events, Poll, Registry, Token, event::Event};

pub(crate) use self::countdown::Countdown;
use crate::inbox::Queue;
use crate::tuning::event_loop::EVENTS_PER_LOOK;

/// For the queue and the alarm, whose events say nothing but "wake up".
const WAKE: Token = Token(usize::MAX - 1);

pub(crate) struct Sleeper<T> {
    pub(crate) queue: Queue<T>,
    poll: Poll,
    events: Events,
    #[cfg(linux)]
    alarm: alarm::Alarm,
}

impl<T> Sleeper<T> {
    pub(crate) fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        Ok(Self {
            queue: Queue::new(poll.registry(), WAKE)?,
            #[cfg(linux)]
            alarm: alarm::Alarm::new(poll.registry(), WAKE)?,
            events: Events::with_capacity(EVENTS_PER_LOOK),
            poll,
        })
    }

    pub(crate) fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// Sleeps until `deadline` at most, and gives the sockets that are ready.
    pub(crate) fn wait(&mut self, deadline: Instant) -> io::Result<impl Iterator<Item = &Event>> {
        loop {
            let now = Instant::now();
            let sleep = deadline > now && self.queue.may_sleep();
            let timeout = if sleep { self.wake_by(deadline, now)? } else { Some(Duration::ZERO) };
            match self.poll.poll(&mut self.events, timeout) {
                // The process was stopped. Look at the sockets before any deadline is acted on.
                Err(why) if why.kind() == ErrorKind::Interrupted => {}
                Err(why) => return Err(why),
                Ok(()) => return Ok(self.events.iter().filter(|event| event.token() != WAKE)),
            }
        }
    }

    /// Gives the timeout for a sleep that must end by `deadline`.
    #[cfg(linux)]
    fn wake_by(&mut self, deadline: Instant, now: Instant) -> io::Result<Option<Duration>> {
        self.alarm.ring_by(deadline, now).map(|()| None)
    }

    #[cfg(not(linux))]
    fn wake_by(&mut self, deadline: Instant, now: Instant) -> io::Result<Option<Duration>> {
        Ok(Some(deadline - now))
    }

    /// Whether the last look may have left some ready sockets out.
    pub(crate) fn has_more(&self) -> bool {
        self.events.iter().count() == EVENTS_PER_LOOK
    }
}
