//! The client's side of the protocol, as a state machine with no IO or clock of its own.
//!
//! After every call that takes `&mut self`, a driver empties [`Session::poll_event`] and
//! [`Session::poll_frame`], and then sets its timer to [`Session::deadline`]. When that fires, it
//! first hands in what its sockets have received, and then calls [`Session::handle_timeout`].

mod api;
mod channel;
mod channels;
mod dialer;
mod heartbeat;
mod pieces;
mod receive;
mod renewal;
mod sign_of_life;
mod switching;
mod tokens;
mod views;

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use decant_wire::{Address, Channel, ClientFrame, MAX_MESSAGE_BYTES, Message, depth};

pub use self::api::{Cause, Event, Link, Options, SendError, Timing};
use self::{
    channel::ChannelState,
    channels::Channels,
    dialer::Dialer,
    heartbeat::{Heartbeat, Verdict},
    pieces::Download,
    sign_of_life::SignOfLife,
    switching::{Spare, Welcomed},
    tokens::Tokens,
};

/// The most bytes that a message's name and body may have together.
pub const MAX_SEND_BYTES: usize = MAX_MESSAGE_BYTES - 64;

/// What each channel may have delivered and unconfirmed.
const RECEIVE_WINDOW: u32 = 4 << 20;

/// How long deliveries wait for a message to carry their acknowledgement.
const ACK_DELAY: Duration = Duration::from_secs(20);

/// A connection that lasts less than this counts as a failed dial, so that retries back off.
const STABLE: Duration = Duration::from_secs(1);

/// A join gets no stamp from an older `clock`, which would use up the time in which the join may be repeated.
const CLOCK_LASTS: Duration = Duration::from_secs(30);

/// The connection in use.
struct Current {
    link: Link,
    node: String,
    opened_at: Instant,
    /// When its door last asked for a handover.
    asked_at: Option<Instant>,
    /// Whether its door has said that the token has expired, so that it may be on trial.
    had_expired_token: bool,
}

/// One client's channels, kept whole across any number of connections.
pub struct Session {
    name: String,
    tokens: Tokens,
    renews: bool,
    timing: Timing,
    channels: Channels,
    dialer: Dialer,
    current: Option<Current>,
    heartbeat: Heartbeat,
    sign_of_life: SignOfLife,
    /// The dial beside a silent connection, once it has been welcomed.
    spare: Option<Spare>,
    /// A dial that has been welcomed, and the number of the token that it has to accept before it is used.
    catching_up: Option<(Welcomed, u64)>,
    /// The connection that a handover has left, and when it is closed at the latest.
    overlap: Option<(Link, Instant)>,
    /// The room that its window had left, less what has been sent on it since.
    overlap_room: usize,
    downloads: Vec<Download>,
    was_connected: bool,
    failed: bool,
    reading: bool,
    /// Connections to live nodes that were replaced as silent since the last progress. A proxy can hold
    /// a large message for longer than `patience` without the node's knowing, so each doubles it.
    silences: u8,
    ack_at: Option<Instant>,
    /// The last `clock`, and when it came. It stamps only the joins on its own link, whose door still had them then.
    clock: Option<(Link, u64, Instant)>,
    /// Frames that don't count against the window.
    frames: VecDeque<(Link, ClientFrame)>,
    events: VecDeque<Event>,
}

impl Session {
    /// Starts a session. Its first event is an [`Event::Dial`].
    ///
    /// # Panics
    /// If `options.doors` is empty.
    pub fn new(now: Instant, options: Options) -> Self {
        let mut session = Self {
            name: options.name,
            tokens: Tokens::new(options.token),
            renews: false,
            timing: options.timing,
            channels: Channels::new(),
            dialer: Dialer::new(options.doors, options.seed),
            current: None,
            heartbeat: Heartbeat::new(now),
            sign_of_life: SignOfLife::given(now),
            spare: None,
            catching_up: None,
            overlap: None,
            overlap_room: 0,
            downloads: Vec::new(),
            was_connected: false,
            failed: false,
            reading: true,
            silences: 0,
            ack_at: None,
            clock: None,
            frames: VecDeque::new(),
            events: VecDeque::new(),
        };
        session.set_online(now, true);
        session
    }

    /// Opens a channel. Messages may be sent on it at once.
    pub fn join(&mut self, actor: Address, subscribe: bool) -> Channel {
        let channel = self.channels.add(actor, subscribe);
        if let Some(link) = self.link() {
            let join = self.channels.update(channel, |state| state.open(false));
            self.frames.extend(join.map(|frame| (link, frame)));
        }
        channel
    }

    /// Queues a message, and returns its number. It is kept until it is acknowledged, and is sent
    /// when the door has room for it. To bound the queue is the caller's duty.
    pub fn send(
        &mut self,
        channel: Channel,
        message: Message,
        ask: bool,
    ) -> Result<u64, SendError> {
        let bytes = message.name.len() + message.body.len();
        if bytes > MAX_SEND_BYTES {
            return Err(SendError::TooLarge(bytes));
        }
        depth::check(&message.body).map_err(|_| SendError::TooDeep)?;
        let seq = self.channels.update(channel, |state| state.push(message, ask));
        seq.flatten().filter(|_| !self.failed).ok_or(SendError::Closed)
    }

    /// Puts the message that was just [sent](Self::send) on this channel into a trace.
    pub fn trace_last(&mut self, channel: Channel, parent: decant_wire::TraceContext) {
        self.channels.update(channel, |state| state.trace_last(parent));
    }

    /// Closes a channel once all that was sent on it has run. [`Event::Closed`] confirms it.
    pub fn leave(&mut self, channel: Channel) {
        self.channels.update(channel, ChannelState::leave);
    }

    /// Says that the application answers [`Event::Expiring`] with a new token. It is then asked for
    /// one before a denied hello ends the session.
    pub fn expect_renewals(&mut self) {
        self.renews = true;
    }

    /// Says whether the driver reads its sockets. While it doesn't, silence means nothing.
    pub fn set_reading(&mut self, now: Instant, reading: bool) {
        self.reading = reading;
        self.end_silence();
        self.heartbeat.restart(now);
    }

    /// Says whether there is a network. Going offline forgets every link without an event, and
    /// nothing is dialled until the session is online again.
    pub fn set_online(&mut self, now: Instant, online: bool) {
        if !online {
            (self.current, self.spare, self.overlap) = (None, None, None);
            self.frames.clear();
            self.dialer.stop();
        } else if self.current.is_none() && !self.failed {
            self.dialer.start(now);
            self.dial(now);
        }
    }

    /// The connection in use.
    pub fn link(&self) -> Option<Link> {
        self.current.as_ref().map(|current| current.link)
    }

    /// When the last door that has refused the login as overloaded may be tried again.
    pub fn busy_until(&self) -> Option<Instant> {
        self.dialer.busy_until()
    }

    /// The WebSocket of an [`Event::Dial`] is open.
    pub fn handle_opened(&mut self, now: Instant, link: Link) {
        if self.dialer.is_dialling(link) {
            self.dialer.expect_answer(now);
            let shows_pass = self.must_hand_over() && !self.is_lost(now);
            let token = self.tokens.for_hello(shows_pass);
            // A door that refuses new logins must not take a second try for a resume.
            let epoch = if self.was_connected { link.0 } else { 1 };
            let session = Some(self.name.clone());
            let hello =
                ClientFrame::Hello { token, session, epoch, window: RECEIVE_WINDOW, clock: true };
            self.frames.push_back((link, hello));
        }
    }

    /// A dial failed, or a socket broke or was closed. No [`Event::Hangup`] follows for it.
    pub fn handle_broken(&mut self, now: Instant, link: Link) {
        self.frames.retain(|(to, _)| *to != link);
        self.overlap.take_if(|(old, _)| *old == link);
        if self.dialer.is_dialling(link) {
            self.spare = None;
            self.dialer.fail(now);
        } else if let Some(lost) = self.current.take_if(|current| current.link == link) {
            self.end_overlap();
            self.events.push_back(Event::Disconnected { link, silent: false });
            if self.spare.is_some() {
                return self.switch_to_spare(now);
            }
            // A handover may take its time only while the old connection works. A resume has other doors to try.
            if lost.asked_at.is_some() && self.dialer.is_stuck(now, self.timing.dial / 3) {
                self.drop_dial();
            }
            if now < lost.opened_at + STABLE {
                self.dialer.retry(now);
            } else {
                self.dialer.start(now);
            }
            self.dial(now);
        }
    }

    /// Time seems to have passed that `now` leaves out, as when the device has slept.
    pub fn handle_sleep(&mut self) {
        self.clock = None;
    }

    /// When to call [`Self::handle_timeout`]. Calling it early does no harm.
    pub fn deadline(&self) -> Option<Instant> {
        let heartbeat = self.heartbeat.deadline(&self.timing).filter(|_| self.reading);
        let (spare, overlap) =
            (self.spare.as_ref().map(Spare::deadline), self.overlap.map(|it| it.1));
        let own =
            [heartbeat, self.ack_at, spare, overlap].into_iter().filter(|_| self.current.is_some());
        own.flatten().chain(self.dialer.deadline()).min()
    }

    /// Does what is due: acknowledges, pings, dials, or changes connection.
    pub fn handle_timeout(&mut self, now: Instant) {
        if let Some(link) = self.link() {
            if self.ack_at.take_if(|at| *at <= now).is_some() {
                self.channels.acknowledge_all(|frame| self.frames.push_back((link, frame)));
            }
            let wait = self.wait_before_dial(now);
            match self.reading.then(|| self.heartbeat.check(now, &self.timing, wait)) {
                Some(Verdict::Ping { heartbeat }) => {
                    self.frames.push_back((link, ClientFrame::Ping { heartbeat }))
                }
                Some(Verdict::Silent) => {
                    if self.must_hand_over() && self.dialer.is_stuck(now, self.timing.dial) {
                        self.drop_dial();
                    }
                    self.dialer.start(now);
                }
                Some(Verdict::Wait) | None => {}
            }
        }
        if self.overlap.is_some_and(|(_, until)| until <= now) {
            self.end_overlap();
        }
        if let Some(link) = self.dialer.overdue(now) {
            self.hang_up(now, link);
        }
        self.tend_spare(now);
        self.dial(now);
    }

    /// The next frame to write. A WebSocket message may carry several, up to [`MAX_MESSAGE_BYTES`]
    /// and [`decant_wire::MAX_FRAMES_PER_MESSAGE`].
    pub fn poll_frame(&mut self, now: Instant) -> Option<(Link, ClientFrame)> {
        let mut frame = self.frames.pop_front().or_else(|| {
            let link = self.link()?;
            let Some(frame) = self.channels.next_frame() else {
                return self
                    .sign_of_life
                    .is_due
                    .then_some((link, ClientFrame::Ping { heartbeat: 0 }));
            };
            self.repeat_on_overlapping(&frame);
            Some((link, frame))
        });
        if frame.as_ref().is_some_and(|(to, _)| Some(*to) == self.link()) {
            self.sign_of_life = SignOfLife::given(now);
        }
        if let Some((link, ClientFrame::Join { channel, repeat, stamp, .. })) = &mut frame {
            let clock = self.clock.filter(|(of, _, came)| of == link && now <= *came + CLOCK_LASTS);
            let millis = clock.map_or(0, |(_, millis, _)| millis);
            let dated = self.channels.update(*channel, |it| it.stamp_join(millis));
            let (is_repeat, millis) = dated.unwrap_or_default();
            (*repeat, *stamp) = (is_repeat.then_some(0), Some(millis));
        }
        self.heartbeat.expect(now, self.channels.is_expecting(), &self.timing);
        if !self.channels.has_unreported() {
            self.ack_at = None;
        }
        frame
    }

    /// The next event for the driver or the application.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    fn must_hand_over(&self) -> bool {
        self.current.as_ref().is_some_and(|current| current.asked_at.is_some())
    }

    /// What a connection that is dialled now would be for.
    fn cause(&self) -> Cause {
        if self.must_hand_over() && self.heartbeat.silent_since().is_none() {
            Cause::Handover
        } else if self.was_connected {
            Cause::Resume
        } else {
            Cause::First
        }
    }

    /// How long the door may take to answer a ping, by what it has lately taken.
    fn patience(&self, now: Instant) -> Duration {
        (self.timing.patience * (1 << self.silences)).max(self.heartbeat.slowness(now) * 2)
    }

    /// How long a ping stays unanswered before the cluster is asked. Only that tells a slow node from one that has
    /// died since, so slow answers at most double it.
    fn wait_before_dial(&self, now: Instant) -> Duration {
        self.patience(now).min(self.timing.patience * 2)
    }

    /// The connection in use has spoken, so a dial that only its silence caused is dropped.
    fn end_silence(&mut self) {
        let only_silence_caused_it = self.current.as_ref().is_some_and(|it| it.asked_at.is_none());
        if only_silence_caused_it && self.heartbeat.silent_since().is_some() {
            self.drop_dial();
        }
    }

    fn dial(&mut self, now: Instant) {
        let times = (self.timing.dial, self.heartbeat.slowness(now));
        if let Some((link, url)) = self.dialer.dial(now, self.cause(), times) {
            self.events.push_back(Event::Dial { link, url });
        }
    }

    fn hang_up(&mut self, now: Instant, link: Link) {
        self.events.push_back(Event::Hangup { link });
        self.handle_broken(now, link);
    }
}
