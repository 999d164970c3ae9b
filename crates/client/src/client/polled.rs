//! The client for a game loop: no call waits, and [`PolledClient::poll`] fetches all that has happened.
//!
//! Its bodies are MessagePack, without types. The library for C and C++ is built on it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use decant_wire::{Address, Channel, Code, Failure, Message};
use tokio::sync::{Semaphore, mpsc, watch};

use super::{
    Client, Config, Error, Status,
    actor::{CHANNEL_ROOM, cost},
    driver::{CLIENT_ROOM, Poller},
    mirror::Follower,
    waiters::{Content, Outcome, Progress, Unread, Waiters},
};
use crate::session::SendError;

/// What a channel may hold of patches that no poll has fetched. Beyond that, it asks for the whole view instead.
const UNREAD_PATCH_BYTES: usize = 4 << 20;

/// The time between two polls counts against the fetch of a token only up to this.
const LONGEST_FRAME: Duration = Duration::from_secs(1);

/// Something that has happened since the last poll.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Event {
    /// The connection has changed, or a token was accepted.
    Status(Status),
    /// The token expires soon, has expired, or was denied. Answer with [`PolledClient::set_token`].
    TokenWanted,
    /// A new token was refused. The session goes on with the last one that was accepted.
    RenewalFailed(Failure),
    /// Something has happened on this channel.
    Channel(Channel, ChannelEvent),
    /// Not all that was sent has run, so a [close](PolledClient::close) has failed. It comes just before `Ended`.
    ///
    /// That is so if a tell never ran, whenever its channel ended. It is also so if a tell failed or an ask never
    /// ran, and no poll had said that before the close.
    Lost(Error),
    /// The session is over. It is the last event.
    Ended(Error),
}

/// Something that has happened on one channel.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are described with their variants")]
pub enum ChannelEvent {
    /// The actor has admitted the channel.
    Joined,
    /// A push or a broadcast.
    Push(Message),
    /// The answer to an ask. Each ask gets one answer or one failure.
    Answer { to: u64, body: Bytes },
    /// A tell or an ask has failed.
    Failed { to: u64, error: Error },
    /// A real-time actor went back to its last save, which has the messages up to `ran`.
    Rewound { ran: u64 },
    /// The view if it is `whole`, and otherwise a patch to the last.
    View { whole: bool, body: Bytes },
    /// The actor can't make the view just now.
    Stale(Error),
    /// The turns of all messages up to `ack` are committed. Their tells' failures have come before.
    Acked { ack: u64 },
    /// The channel is over, and the messages up to `ack` have run. It is the channel's last event.
    Closed { ack: u64, error: Error },
}

/// Why a call did nothing.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The number is not that of a channel, or a poll has reported its end.
    #[error("the client has no open channel with the number {}", .0.0)]
    NoChannel(Channel),
    /// The message was not sent.
    #[error("the client has {} MiB or {} messages that are not acknowledged", CLIENT_ROOM >> 20, CLIENT_ROOM >> 10)]
    Backlog,
    /// The message can't be sent, or its channel or session is over.
    #[error(transparent)]
    Other(#[from] Error),
}

/// A session with a cluster. Its runtime keeps it connected, however rarely it is polled.
pub struct PolledClient {
    client: Client,
    lines: BTreeMap<Channel, Line>,
    /// What the last poll has reported.
    status: Status,
    renews_tokens: bool,
    is_closing: bool,
    /// The first failure that [`Event::Lost`] is to report.
    loss: Option<Error>,
}

/// The caller's end of a channel.
struct Line {
    progress: watch::Receiver<Progress>,
    unread: mpsc::UnboundedReceiver<Unread>,
    views: Option<Views>,
    /// It is as large as the client's, and only measures the channel's backlog.
    room: Arc<Semaphore>,
    open_asks: BTreeSet<u64>,
    last_tell: u64,
    /// What the last poll has reported.
    joined: bool,
    ack: u64,
}

#[derive(Clone, Default)]
struct Views(Arc<Mutex<UnreadViews>>);

/// The events of a view that no poll has fetched.
#[derive(Default)]
struct UnreadViews {
    /// Each has the number of unread deliveries that came before it.
    events: Vec<(usize, ChannelEvent)>,
    deliveries: usize,
    /// About the bytes of the patches among them.
    patch_bytes: usize,
}

impl PolledClient {
    /// Begins to connect. With `renews_tokens`, the caller answers [`Event::TokenWanted`].
    ///
    /// # Panics
    /// Outside a tokio runtime that has IO and time enabled. The other calls may come from any thread.
    pub fn start(config: Config, renews_tokens: bool) -> Result<Self, Error> {
        let timeout = config.connect_timeout;
        let client = Client::start(config)?;
        client.driver().drive(|state| {
            let (wants_token, refused_tokens) = Default::default();
            state.poller = Some(Poller { wants_token, refused_tokens, pauses_at: Instant::now() });
            if renews_tokens {
                state.session.expect_renewals();
            }
        });
        let connecting = client.clone();
        tokio::spawn(async move {
            if let Err(why @ Error::Unreachable(_)) = connecting.wait_until_connected(timeout).await
            {
                let driver = connecting.driver();
                let why = Failure::new(Code::Unavailable, why.to_string());
                driver.drive(|state| driver.end(state, why));
            }
        });
        let (lines, status) = Default::default();
        Ok(Self { client, lines, status, renews_tokens, is_closing: false, loss: None })
    }

    /// Opens a channel. Messages may be sent on it at once.
    pub fn join(&mut self, actor: Address, subscribe: bool) -> Result<Channel, Error> {
        let (waiters, unread) = Waiters::new();
        let line = Line {
            progress: waiters.progress.subscribe(),
            unread,
            views: None,
            room: Arc::new(Semaphore::new(CLIENT_ROOM)),
            open_asks: BTreeSet::new(),
            last_tell: 0,
            joined: false,
            ack: 0,
        };
        let channel = self.client.driver().join(actor, subscribe, waiters)?;
        self.lines.insert(channel, line);
        Ok(channel)
    }

    /// Sends a tell or an ask, and returns its number.
    pub fn send(&mut self, channel: Channel, message: Message, ask: bool) -> Result<u64, Refusal> {
        let line = self.lines.get_mut(&channel).ok_or(Refusal::NoChannel(channel))?;
        let driver = self.client.driver();
        let take = |room: &Arc<Semaphore>| {
            room.clone().try_acquire_many_owned(cost(&message)).map_err(|_| Refusal::Backlog)
        };
        let room = [take(&line.room)?, take(&driver.room)?];
        let sent = driver.drive(|state| {
            let waiters = state.waiters.get_mut(&channel).ok_or(SendError::Closed)?;
            let seq = state.session.send(channel, message, ask)?;
            waiters.sent(seq, room, if ask { Outcome::AmongPushes } else { Outcome::None });
            Ok(seq)
        });
        let left = || Error::Closed(Failure::new(Code::Left, "the client has left it"));
        let seq = sent.map_err(|why| match why {
            SendError::TooLarge(bytes) => Error::TooLarge(bytes),
            SendError::TooDeep => Error::TooDeep,
            SendError::Closed => line.progress.borrow().closed.clone().unwrap_or_else(left),
        })?;
        match ask {
            true => _ = line.open_asks.insert(seq),
            false => line.last_tell = seq,
        }
        Ok(seq)
    }

    /// Whether so much is unacknowledged on this channel that a fast sender should hold back.
    pub fn is_backlogged(&self, channel: Channel) -> Result<bool, Refusal> {
        let line = self.lines.get(&channel).ok_or(Refusal::NoChannel(channel))?;
        Ok(CLIENT_ROOM - line.room.available_permits() >= CHANNEL_ROOM)
    }

    /// Asks for the whole view, and then for its patches. Call it again if a patch doesn't fit.
    pub fn watch(&mut self, channel: Channel) -> Result<(), Refusal> {
        let line = self.lines.get_mut(&channel).ok_or(Refusal::NoChannel(channel))?;
        let views = line.views.get_or_insert_default();
        self.client.driver().drive(|state| {
            if let Some(waiters) = state.waiters.get_mut(&channel) {
                views.lock().deliveries = line.unread.len();
                waiters.mirrors = vec![Box::new(views.clone())];
                state.session.watch(channel);
            }
        });
        Ok(())
    }

    /// Closes a channel once all that was sent on it has run.
    pub fn leave(&self, channel: Channel) -> Result<(), Refusal> {
        self.lines.get(&channel).ok_or(Refusal::NoChannel(channel))?;
        self.client.driver().drive(|state| state.session.leave(channel));
        Ok(())
    }

    /// See [`Client::set_token`].
    pub fn set_token(&self, token: String) {
        self.client.set_token(token);
    }

    /// Leaves every channel, and then ends the session, as [`Client::close`] does. All has run unless
    /// [`Event::Lost`] comes.
    pub fn close(&mut self) {
        self.is_closing = true;
        self.client.driver().close();
    }

    /// While this is false, a poll has nothing to fetch.
    pub fn has_news(&self) -> &AtomicBool {
        &self.client.driver().has_news
    }

    /// Appends what has happened since the last poll. Each channel's deliveries and views are in their order.
    pub fn poll(&mut self, events: &mut Vec<Event>) {
        let driver = self.client.driver();
        if !driver.has_news.swap(false, Relaxed) || self.status.ended.is_some() {
            return;
        }
        // The driver's lock makes the status, the acknowledgements and the deliveries those of one moment.
        driver.drive(|state| {
            let (now, poller) = (Instant::now(), state.poller.as_mut().expect("it is polled"));
            poller.pauses_at = now + LONGEST_FRAME;
            // The time for that passes only with polls, so none of them may be skipped.
            if state.session.awaits_token(now) {
                driver.has_news.store(true, Relaxed);
            }
            let wants_token = std::mem::take(&mut poller.wants_token) && self.renews_tokens;
            events.extend(wants_token.then_some(Event::TokenWanted));
            let status = driver.status.borrow().clone();
            if status != self.status {
                events.push(Event::Status(status.clone()));
                self.status = status;
            }
            events.extend(poller.refused_tokens.drain(..).map(Event::RenewalFailed));
            self.lines.retain(|channel, line| {
                let mut emit = |event| events.push(Event::Channel(*channel, event));
                let loss = line.fetch(self.is_closing, &mut emit);
                self.loss = self.loss.take().or(loss);
                line.progress.borrow().closed.is_none()
            });
            if let Some(error) = self.status.ended.clone() {
                events.extend(self.loss.take().map(Event::Lost));
                events.push(Event::Ended(error));
            }
        });
    }
}

impl Line {
    /// Returns the first failure that makes a close fail.
    fn fetch(&mut self, is_closing: bool, emit: &mut impl FnMut(ChannelEvent)) -> Option<Error> {
        let (progress, mut loss) = (self.progress.borrow(), None);
        if progress.joined && !std::mem::replace(&mut self.joined, true) {
            emit(ChannelEvent::Joined);
        }
        let views = self.views.as_ref().map(|it| std::mem::take(&mut *it.lock()).events);
        let mut views = views.into_iter().flatten().peekable();
        // The failures that are left after the unread ones are those of a channel that was too slow.
        let deliveries = std::iter::from_fn(|| {
            self.unread.try_recv().ok().map(|it| it.0).or_else(|| progress.report(0).err().map(Err))
        });
        for (place, delivery) in deliveries.enumerate() {
            while let Some((_, view)) = views.next_if(|it| it.0 <= place) {
                emit(view);
            }
            emit(match delivery.inspect_err(|error| progress.note_told(error)) {
                Ok(Content::Push(push)) => ChannelEvent::Push(push),
                Ok(Content::Answer { to, body }) => {
                    self.open_asks.remove(&to);
                    ChannelEvent::Answer { to, body }
                }
                Err(Error::Rewound { ran }) => ChannelEvent::Rewound { ran },
                Err(error @ Error::Failed { seq, .. }) => {
                    if !self.open_asks.remove(&seq) && is_closing {
                        loss.get_or_insert_with(|| error.clone());
                    }
                    ChannelEvent::Failed { to: seq, error }
                }
                Err(other) => unreachable!("no delivery is {other:?}"),
            });
        }
        views.for_each(|(_, view)| emit(view));
        let ack = progress.ack;
        if std::mem::replace(&mut self.ack, ack) < ack {
            emit(ChannelEvent::Acked { ack });
        }
        let Some(error) = progress.closed.clone() else { return loss };
        for &to in &self.open_asks {
            let error = if to <= ack { Error::unanswered(to, &error) } else { error.clone() };
            emit(ChannelEvent::Failed { to, error });
        }
        // The loss is kept here, so the driver needn't keep it for a later report.
        drop(progress.report(progress.sent));
        if ack < if is_closing { progress.sent } else { self.last_tell } {
            loss.get_or_insert_with(|| error.clone());
        }
        emit(ChannelEvent::Closed { ack, error });
        loss
    }
}

impl Views {
    fn lock(&self) -> MutexGuard<'_, UnreadViews> {
        self.0.lock().expect("nothing panics while it holds this")
    }
}

impl UnreadViews {
    fn push(&mut self, event: ChannelEvent) {
        self.events.push((self.deliveries, event));
    }
}

impl Follower for Views {
    fn follow(&self, whole: bool, body: &[u8]) -> bool {
        let unread = &mut *self.lock();
        if whole {
            (unread.events, unread.patch_bytes) = (Vec::new(), 0);
        } else if unread.patch_bytes > UNREAD_PATCH_BYTES {
            return false;
        } else {
            unread.patch_bytes += body.len() + size_of::<ChannelEvent>();
        }
        unread.push(ChannelEvent::View { whole, body: Bytes::copy_from_slice(body) });
        true
    }

    fn fail(&self, why: Error) {
        self.lock().push(ChannelEvent::Stale(why));
    }

    fn note_delivery(&self) {
        self.lock().deliveries += 1;
    }

    fn is_dropped(&self) -> bool {
        false
    }
}

#[cfg(test)]
mod tests;
