//! How other threads reach the event loop.

use std::{
    io, mem,
    sync::{
        Arc, Condvar, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use decant_core::{
    Batch, HostPartition,
    api::operator::{Command, NodeStatus, Refusal, Reply},
    driver::{Event, Job},
};
use mio::{Registry, Token, Waker};
use tokio::sync::oneshot;

use crate::peers::PeerTls;

pub(crate) type Replier = oneshot::Sender<Result<Reply, Refusal>>;

#[allow(clippy::large_enum_variant, reason = "the largest is also the most frequent")]
pub(crate) enum Input {
    Event(Event),
    Command(Command, Replier),
    Clients(Gathered),
    /// What a host's thread has done, what it leaves to the workers, and how much more CPU time it has used.
    Host {
        batches: Vec<Batch>,
        jobs: Vec<Job>,
        cpu: Duration,
    },
    HostIsBack(usize, Box<HostPartition>),
    /// Workers have finished jobs.
    Results,
    /// The certificates for peers were replaced.
    PeerTls(PeerTls),
    /// End the loop, and then the process.
    Exit,
    /// End the loop and the process, because another thread has failed.
    Failed(io::Error),
}

/// What the partitions of one thread have for the loop after a pass.
pub(crate) struct Gathered {
    pub(crate) events: Vec<Event>,
    bytes: usize,
    untaken: Arc<AtomicUsize>,
}

impl Gathered {
    /// Counts its size in `untaken` until it is dropped.
    pub(crate) fn new(events: Vec<Event>, message_bytes: usize, untaken: Arc<AtomicUsize>) -> Self {
        let bytes = message_bytes + events.capacity() * size_of::<Event>();
        untaken.fetch_add(bytes, Relaxed);
        Self { events, bytes, untaken }
    }
}

impl Drop for Gathered {
    fn drop(&mut self) {
        self.untaken.fetch_sub(self.bytes, Relaxed);
    }
}

pub(crate) type Inbox = Queue<Input>;

impl Inbox {
    pub(crate) fn ask(&self, command: Command) -> oneshot::Receiver<Result<Reply, Refusal>> {
        let (replier, reply) = oneshot::channel();
        self.post(Input::Command(command, replier));
        reply
    }

    /// `None` once the loop has ended.
    pub(crate) async fn status(&self) -> Option<NodeStatus> {
        match self.ask(Command::Status).await {
            Ok(Ok(Reply::Status(status))) => Some(*status),
            _ => None,
        }
    }
}

/// A queue that costs a system call only when its loop sleeps, and then only for the first item.
pub(crate) struct Queue<T>(Arc<Shared<T>>);

struct Shared<T> {
    state: Mutex<State<T>>,
    waker: Waker,
    posted: Condvar,
}

struct State<T> {
    items: Vec<T>,
    reader: Reader,
}

#[derive(Default, PartialEq)]
enum Reader {
    #[default]
    Awake,
    Polling,
    /// It waits for the queue alone.
    Resting,
}

impl<T> Clone for Queue<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Queue<T> {
    pub(crate) fn new(registry: &Registry, token: Token) -> io::Result<Self> {
        let state = Mutex::new(State { items: Vec::new(), reader: Reader::Awake });
        Ok(Self(Arc::new(Shared {
            state,
            waker: Waker::new(registry, token)?,
            posted: Condvar::new(),
        })))
    }

    pub(crate) fn post(&self, item: T) {
        self.post_all([item]);
    }

    pub(crate) fn post_all(&self, items: impl IntoIterator<Item = T>) {
        let mut state = self.lock();
        state.items.extend(items);
        if state.items.is_empty() {
            return;
        }
        let reader = mem::take(&mut state.reader);
        drop(state);
        match reader {
            Reader::Awake => {}
            Reader::Polling => self.0.waker.wake().expect("an open eventfd can be written"),
            Reader::Resting => self.0.posted.notify_one(),
        }
    }

    /// Whether the loop may sleep. If so, the next item wakes it.
    pub(crate) fn may_sleep(&self) -> bool {
        let mut state = self.lock();
        state.reader = if state.items.is_empty() { Reader::Polling } else { Reader::Awake };
        state.reader == Reader::Polling
    }

    /// Sleeps until there is an item, or until `deadline`.
    pub(crate) fn rest(&self, deadline: Instant) {
        let (mut state, span) = (self.lock(), deadline.saturating_duration_since(Instant::now()));
        if state.items.is_empty() && !span.is_zero() {
            state.reader = Reader::Resting;
            drop(self.0.posted.wait_timeout(state, span));
        }
    }

    /// Swaps all items for an empty list.
    pub(crate) fn collect(&self, into: &mut Vec<T>) {
        let mut state = self.lock();
        state.reader = Reader::Awake;
        mem::swap(&mut state.items, into);
    }

    fn lock(&self) -> MutexGuard<'_, State<T>> {
        self.0.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
