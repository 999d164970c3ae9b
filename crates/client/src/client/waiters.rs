//! The callers that wait for one channel's acknowledgements, answers and pushes.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use decant_wire::{Code, Delivery, Failure, Message};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch};

use super::{Error, mirror::Follower};

/// What a channel may hold of pushes that the caller hasn't read. It is what an actor retains,
/// since a client that catches up gets all of that at once.
const UNREAD_BYTES: usize = 64 << 20;

/// About what an unread push takes beyond its name and body.
const UNREAD_OVERHEAD: usize = 128;

#[derive(Default)]
pub(super) struct Progress {
    pub(super) joined: bool,
    pub(super) sent: u64,
    pub(super) ack: u64,
    last_tell: u64,
    pub(super) rewinds: u64,
    pub(super) closed: Option<Error>,
    /// The tells whose failures no call has named. Each is also unread, which bounds them.
    untold: Mutex<BTreeMap<u64, Failure>>,
    /// Whether the caller has been told that the channel ended too early.
    told_of_loss: AtomicBool,
}

impl Progress {
    /// Fails if the channel has ended before the messages up to `last` had run, or if a tell has failed
    /// and no call has said so yet.
    pub(super) fn report(&self, last: u64) -> Result<(), Error> {
        if let Some(closed) = self.closed.clone().filter(|_| self.ack < last) {
            self.told_of_loss.store(true, Relaxed);
            return Err(closed);
        }
        self.untold().pop_first().map_or(Ok(()), |(seq, why)| Err(Error::Failed { seq, why }))
    }

    /// Notes that the caller has read this error among its pushes.
    pub(super) fn note_told(&self, error: &Error) {
        if let Error::Failed { seq, .. } = error {
            self.untold().remove(seq);
        }
    }

    fn untold(&self) -> MutexGuard<'_, BTreeMap<u64, Failure>> {
        self.untold.lock().expect("nothing panics while it holds this")
    }

    /// Whether a tell of this closed channel failed or never ran, and no call has said so. An ask
    /// says that by itself.
    pub(super) fn owes_report(&self) -> bool {
        !self.untold().is_empty() || (self.ack < self.last_tell && !self.told_of_loss.load(Relaxed))
    }
}

/// A push, a failed tell or a rewind, and the room that it takes until it is read.
pub(super) type Unread = (Result<Content, Error>, OwnedSemaphorePermit);

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) enum Content {
    Push(Message),
    Answer { to: u64, body: Bytes },
}

type AnswerSender = oneshot::Sender<Result<Bytes, Error>>;

/// Where the outcome of a message goes.
pub(super) enum Outcome {
    /// A tell has none, unless it fails.
    None,
    ToCaller(AnswerSender),
    AmongPushes,
}

pub(super) struct Waiters {
    pub(super) progress: watch::Sender<Progress>,
    /// The room that each unacknowledged message takes in its channel and in the client.
    unacknowledged: VecDeque<[OwnedSemaphorePermit; 2]>,
    asks: BTreeMap<u64, AnswerSender>,
    /// The open asks whose outcomes go among the pushes.
    among_pushes: BTreeSet<u64>,
    /// Gone once the caller has fallen too far behind, so that it never reads past a gap.
    unread: Option<mpsc::UnboundedSender<Unread>>,
    unread_room: Arc<Semaphore>,
    pub(super) mirrors: Vec<Box<dyn Follower>>,
}

impl Waiters {
    pub(super) fn new() -> (Self, mpsc::UnboundedReceiver<Unread>) {
        let (unread, reader) = mpsc::unbounded_channel();
        let waiters = Self {
            progress: watch::Sender::default(),
            unacknowledged: VecDeque::new(),
            asks: BTreeMap::new(),
            among_pushes: BTreeSet::new(),
            unread: Some(unread),
            unread_room: Arc::new(Semaphore::new(UNREAD_BYTES)),
            mirrors: Vec::new(),
        };
        (waiters, reader)
    }

    pub(super) fn sent(&mut self, seq: u64, room: [OwnedSemaphorePermit; 2], outcome: Outcome) {
        self.progress.send_modify(|progress| {
            progress.sent = seq;
            if !matches!(outcome, Outcome::ToCaller(_)) {
                progress.last_tell = seq;
            }
        });
        self.unacknowledged.push_back(room);
        match outcome {
            Outcome::None => {}
            Outcome::ToCaller(ask) => _ = self.asks.insert(seq, ask),
            Outcome::AmongPushes => _ = self.among_pushes.insert(seq),
        }
    }

    pub(super) fn acknowledge(&mut self, ack: u64) {
        self.progress.send_modify(|progress| {
            self.unacknowledged.drain(..(ack - progress.ack) as usize);
            progress.ack = ack;
        });
    }

    /// Returns false if the caller has left too much unread, and the channel must be left.
    /// To stop reading the socket instead would hold up the answers that it may be waiting for.
    pub(super) fn deliver(&mut self, delivery: Delivery) -> bool {
        let (to, outcome) = match delivery {
            Delivery::Push(push) => {
                return self.keep(push.name.len() + push.body.len(), Ok(Content::Push(push)));
            }
            Delivery::Rewound { ran } => {
                self.progress.send_modify(|progress| progress.rewinds += 1);
                return self.keep(0, Err(Error::Rewound { ran }));
            }
            Delivery::Answer { to, body } => (to, Ok(body)),
            Delivery::Failed { to, why } => (to, Err(why)),
        };
        self.among_pushes.remove(&to);
        match (self.asks.remove(&to), outcome) {
            (Some(ask), outcome) => {
                drop(ask.send(outcome.map_err(|why| Error::Failed { seq: to, why })));
                true
            }
            (None, Err(why)) => {
                self.progress.borrow().untold().insert(to, why.clone());
                self.keep(0, Err(Error::Failed { seq: to, why }))
            }
            // The caller has asked for these bytes, so one large state doesn't make it too slow.
            (None, Ok(body)) => self.keep(0, Ok(Content::Answer { to, body })),
        }
    }

    /// Returns false if a mirror needs a whole view.
    pub(super) fn show(&mut self, whole: bool, body: &[u8]) -> bool {
        self.mirrors.retain(|it| !it.is_dropped());
        self.mirrors.iter().filter(|it| !it.follow(whole, body)).count() == 0
    }

    fn keep(&mut self, bytes: usize, item: Result<Content, Error>) -> bool {
        let cost = (bytes + UNREAD_OVERHEAD).min(UNREAD_BYTES) as u32;
        match (&self.unread, self.unread_room.clone().try_acquire_many_owned(cost)) {
            (Some(unread), Ok(room)) => {
                drop(unread.send((item, room)));
                self.mirrors.iter().for_each(|it| it.note_delivery());
            }
            _ => self.unread = None,
        }
        self.unread.is_some()
    }

    pub(super) fn close(mut self, mut error: Error) {
        if let Error::Closed(why @ Failure { code: Code::Left | Code::Ended, .. }) = &mut error
            && self.unread.is_none()
        {
            *why = Failure::new(Code::TooSlow, "64 MiB of pushes were left unread; call next_push");
        }
        let ack = self.progress.borrow().ack;
        let has_run = |seq| match &error {
            // Such a close would pass for the word that it never ran.
            Error::Closed(why)
                if seq <= ack && !matches!(why.code, Code::Expired | Code::Halted) =>
            {
                Some(Error::unanswered(seq, why))
            }
            _ => None,
        };
        for failure in std::mem::take(&mut self.among_pushes).into_iter().filter_map(has_run) {
            self.keep(0, Err(failure));
        }
        self.progress.send_modify(|progress| progress.closed = Some(error.clone()));
        for (seq, ask) in self.asks {
            drop(ask.send(Err(has_run(seq).unwrap_or_else(|| error.clone()))));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_ask_among_pushes_that_has_run_says_so_if_its_channel_closes_before_its_answer() {
        let (mut waiters, mut pushes) = Waiters::new();
        let room = || Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap();
        (1..=3).for_each(|seq| waiters.sent(seq, [room(), room()], Outcome::AmongPushes));
        waiters.deliver(Delivery::Answer { to: 1, body: Bytes::new() });
        waiters.acknowledge(2);
        waiters.close(Error::Closed(Failure::new(Code::Ended, "kicked")));
        let read = Vec::from_iter(std::iter::from_fn(|| Some(pushes.try_recv().ok()?.0)));
        assert!(matches!(read[..], [Ok(_), Err(Error::Failed { seq: 2, .. })]), "{read:?}");
    }
}
