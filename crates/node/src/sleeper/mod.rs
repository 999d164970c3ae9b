//! How a loop waits for its sockets, its queue and its next deadline.

use std::{
    io::{self, ErrorKind},
    os::fd::{AsRawFd, OwnedFd},
    time::{Duration, Instant},
};

use mio::{Events, Interest, Poll, Registry, Token, event::Event, unix::SourceFd};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

use crate::inbox::Queue;

/// For the queue and the alarm, whose events say nothing but "wake up".
const WAKE: Token = Token(usize::MAX - 1);
const EVENTS_PER_LOOK: usize = 1024;

pub(crate) struct Sleeper<T> {
    pub(crate) queue: Queue<T>,
    poll: Poll,
    events: Events,
    alarm: Alarm,
}

impl<T> Sleeper<T> {
    pub(crate) fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        Ok(Self {
            queue: Queue::new(poll.registry(), WAKE)?,
            alarm: Alarm::new(poll.registry(), WAKE)?,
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
            if sleep {
                self.alarm.ring_by(deadline, now)?;
            }
            match self.poll.poll(&mut self.events, (!sleep).then_some(Duration::ZERO)) {
                // The process was stopped. Look at the sockets before any deadline is acted on.
                Err(why) if why.kind() == ErrorKind::Interrupted => {}
                Err(why) => return Err(why),
                Ok(()) => return Ok(self.events.iter().filter(|event| event.token() != WAKE)),
            }
        }
    }

    /// Whether the last look may have left some ready sockets out.
    pub(crate) fn has_more(&self) -> bool {
        self.events.iter().count() == EVENTS_PER_LOOK
    }
}

/// Wakes the loop to the microsecond. The timeout of `epoll_wait` is rounded up to a millisecond,
/// which is as long as a whole commit interval.
struct Alarm {
    timer: OwnedFd,
    set_for: Option<Instant>,
}

impl Alarm {
    fn new(registry: &Registry, token: Token) -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        // Every expiry is an edge, so the timer is never read.
        registry.register(&mut SourceFd(&timer.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Self { timer, set_for: None })
    }

    /// Makes sure of a wake-up at `deadline` or before. An earlier one is left as it is: setting
    /// the timer costs a system call on every pass, and waking in vain only now and then.
    fn ring_by(&mut self, deadline: Instant, now: Instant) -> io::Result<()> {
        if self.set_for.is_some_and(|set_for| now < set_for && set_for <= deadline) {
            return Ok(());
        }
        // Zero would switch the timer off.
        let span = (deadline - now).max(Duration::from_nanos(1));
        let once = Itimerspec {
            it_interval: Timespec::default(),
            it_value: span.try_into().map_err(io::Error::other)?,
        };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
        self.set_for = Some(deadline);
        Ok(())
    }
}
