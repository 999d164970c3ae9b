//! The client for a game loop: no call waits, and [`PolledClient::poll`] fetches all that has happened.
//!
//! Its bodies are MessagePack, without types. The library for C and C++ is built on it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use decant_wire::{Address, Channel, Code, Failure, Message};
use tokio::sync::{Semaphore, mpsc, watch};

use super::{
    Client, Config, Error, Status,
    actor::{CHANNEL_ROOM, cost},
    driver::CLIENT_ROOM,
    mirror::Follower,
    waiters::{Content, Outcome, Progress, Unread, Waiters},
};
use crate::session::SendError;

/// What a channel may hold of patches that no poll has fetched. Beyond that, it asks for the whole view instead.
const UNREAD_PATCH_BYTES: usize = 4 << 20;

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
}

/// The caller's end of a channel.
struct Line {
    progress: watch::Receiver<Progress>,
    unread: mpsc::UnboundedReceiver<Unread>,
    views: Option<Views>,
    /// It is as large as the client's, and only measures the channel's backlog.
    room: Arc<Semaphore>,
    open_asks: BTreeSet<u64>,
    /// What the last poll has reported.
    joined: bool,
    ack: u64,
}

/// The events of a view that no poll has fetched, and about the bytes of the patches among them.
#[derive(Clone, Default)]
struct Views(Arc<Mutex<(Vec<ChannelEvent>, usize)>>);

impl PolledClient {
    /// Begins to connect. With `renews_tokens`, the caller answers [`Event::TokenWanted`].
    ///
    /// # Panics
    /// Outside a tokio runtime that has IO and time enabled. The other calls may come from any thread.
    pub fn start(config: Config, renews_tokens: bool) -> Result<Self, Error> {
        let timeout = config.connect_timeout;
        let client = Client::start(config)?;
        if renews_tokens {
            client.driver().drive(|state| state.session.expect_renewals());
        }
        let connecting = client.clone();
        tokio::spawn(async move {
            if let Err(why @ Error::Unreachable(_)) = connecting.wait_until_connected(timeout).await
            {
                let driver = connecting.driver();
                let why = Failure::new(Code::Unavailable, why.to_string());
                driver.drive(|state| driver.end(state, why));
            }
        });
        Ok(Self { client, lines: BTreeMap::new(), status: Status::default(), renews_tokens })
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
        line.open_asks.extend(ask.then_some(seq));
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

    /// Leaves every channel, and then ends the session, as [`Client::close`] does.
    pub fn close(&self) {
        self.client.driver().close();
    }

    /// While this is false, a poll has nothing to fetch.
    pub fn has_news(&self) -> &AtomicBool {
        &self.client.driver().has_news
    }

    /// Appends what has happened since the last poll. Each channel's deliveries are in their order.
    pub fn poll(&mut self, events: &mut Vec<Event>) {
        let driver = self.client.driver();
        if !driver.has_news.swap(false, Relaxed) || self.status.ended.is_some() {
            return;
        }
        // The driver's lock makes the status, the acknowledgements and the deliveries those of one moment.
        driver.drive(|state| {
            let wants_token = std::mem::take(&mut state.wants_token) && self.renews_tokens;
            events.extend(wants_token.then_some(Event::TokenWanted));
            let mut failure = None;
            driver.status.send_modify(|status| failure = status.renewal_failure.take());
            let status = driver.status.borrow().clone();
            if status != self.status {
                events.push(Event::Status(status.clone()));
                self.status = status;
            }
            events.extend(failure.map(Event::RenewalFailed));
            self.lines.retain(|channel, line| {
                line.fetch(&mut |event| events.push(Event::Channel(*channel, event)))
            });
            events.extend(self.status.ended.clone().map(Event::Ended));
        });
    }
}

impl Line {
    /// Returns whether the channel is still open.
    fn fetch(&mut self, emit: &mut impl FnMut(ChannelEvent)) -> bool {
        let progress = self.progress.borrow();
        if progress.joined && !std::mem::replace(&mut self.joined, true) {
            emit(ChannelEvent::Joined);
        }
        // The failures that are left after the unread ones are those of a channel that was too slow.
        while let Some(delivery) =
            self.unread.try_recv().ok().map(|it| it.0).or_else(|| progress.report(0).err().map(Err))
        {
            let event = match delivery.inspect_err(|error| progress.note_told(error)) {
                Ok(Content::Push(push)) => ChannelEvent::Push(push),
                Ok(Content::Answer { to, body }) => ChannelEvent::Answer { to, body },
                Err(Error::Rewound { ran }) => ChannelEvent::Rewound { ran },
                Err(error @ Error::Failed { seq, .. }) => ChannelEvent::Failed { to: seq, error },
                Err(other) => unreachable!("no delivery is {other:?}"),
            };
            if let ChannelEvent::Answer { to, .. } | ChannelEvent::Failed { to, .. } = &event {
                self.open_asks.remove(to);
            }
            emit(event);
        }
        if let Some(views) = &self.views {
            std::mem::take(&mut *views.lock()).0.into_iter().for_each(&mut *emit);
        }
        let ack = progress.ack;
        if std::mem::replace(&mut self.ack, ack) < ack {
            emit(ChannelEvent::Acked { ack });
        }
        let Some(error) = progress.closed.clone() else { return true };
        for &to in &self.open_asks {
            let error = if to <= ack { Error::unanswered(to, &error) } else { error.clone() };
            emit(ChannelEvent::Failed { to, error });
        }
        // The event says what never ran, so the driver needn't keep that for a later report.
        drop(progress.report(progress.sent));
        emit(ChannelEvent::Closed { ack, error });
        false
    }
}

impl Views {
    fn lock(&self) -> MutexGuard<'_, (Vec<ChannelEvent>, usize)> {
        self.0.lock().expect("nothing panics while it holds this")
    }
}

impl Follower for Views {
    fn follow(&self, whole: bool, body: &[u8]) -> bool {
        let (events, patch_bytes) = &mut *self.lock();
        if whole {
            (*events, *patch_bytes) = (Vec::new(), 0);
        } else if *patch_bytes > UNREAD_PATCH_BYTES {
            return false;
        } else {
            *patch_bytes += body.len() + size_of::<ChannelEvent>();
        }
        events.push(ChannelEvent::View { whole, body: Bytes::copy_from_slice(body) });
        true
    }

    fn fail(&self, why: Error) {
        self.lock().0.push(ChannelEvent::Stale(why));
    }

    fn is_dropped(&self) -> bool {
        false
    }
}

#[cfg(test)]
mod tests {
    use decant_wire::Delivery;

    use super::*;

    #[test]
    fn patches_that_nobody_fetches_give_way_to_a_whole_view() {
        let views = Views::default();
        let kept = (0..100).take_while(|_| views.follow(false, &vec![0; 1 << 20])).count();
        assert_eq!(kept, 4);
        assert!(views.follow(true, &[7]) && views.follow(false, &[8]));
        let view = |whole, byte| ChannelEvent::View { whole, body: vec![byte].into() };
        assert_eq!(views.lock().0, [view(true, 7), view(false, 8)]);
    }

    #[tokio::test]
    async fn a_channel_that_was_too_slow_still_reports_each_failure_and_each_ask_once() {
        let config = Config::new(["ws://never-dialled.invalid"], "token");
        // The test never yields, so no task of the client runs.
        let mut client = PolledClient::start(config, false).unwrap();
        let channel = client.join("room/1".parse().unwrap(), true).unwrap();
        let message = |bytes| Message { name: "it".into(), body: vec![0; bytes].into() };
        for ask in [false, true, true] {
            client.send(channel, message(1), ask).unwrap();
        }
        let driver = client.client.driver();
        driver.drive(|state| {
            let mut waiters = state.waiters.remove(&channel).unwrap();
            while waiters.deliver(Delivery::Push(message(16 << 20))) {}
            waiters.deliver(Delivery::Failed { to: 1, why: Failure::new(Code::Panicked, "") });
            waiters.deliver(Delivery::Answer { to: 2, body: Bytes::new() });
            waiters.acknowledge(2);
            waiters.close(Error::Closed(Failure::new(Code::Left, "")));
        });
        let mut events = Vec::new();
        client.poll(&mut events);
        let failures = events.iter().filter_map(|event| match event {
            Event::Channel(
                _,
                ChannelEvent::Failed { to, error: Error::Failed { why, .. } | Error::Closed(why) },
            ) => Some((*to, why.code)),
            _ => None,
        });
        let expected = [(1, Code::Panicked), (2, Code::Ended), (3, Code::TooSlow)];
        assert_eq!(Vec::from_iter(failures), expected);
        assert_eq!(client.send(channel, message(1), false), Err(Refusal::NoChannel(channel)));
    }
}
