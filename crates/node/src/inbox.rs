//! How other threads reach the event loop.

use std::{
    io, mem,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use decant_core::api::{
    Event,
    operator::{Command, NodeStatus, Refusal, Reply},
};
use mio::{Registry, Token, Waker};
use tokio::sync::oneshot;

pub(crate) type Replier = oneshot::Sender<Result<Reply, Refusal>>;

pub(crate) enum Mail {
    Event(Event),
    Command(Command, Replier),
    /// End the loop, and then the process.
    Exit,
}

/// A queue that costs a system call only when the loop sleeps, and then only for the first mail.
#[derive(Clone)]
pub(crate) struct Inbox(Arc<Shared>);

struct Shared {
    state: Mutex<State>,
    waker: Waker,
}

#[derive(Default)]
struct State {
    mail: Vec<Mail>,
    asleep: bool,
}

impl Inbox {
    pub(crate) fn new(registry: &Registry, token: Token) -> io::Result<Self> {
        let waker = Waker::new(registry, token)?;
        Ok(Self(Arc::new(Shared { state: Mutex::default(), waker })))
    }

    pub(crate) fn post(&self, mail: Mail) {
        let mut state = self.lock();
        state.mail.push(mail);
        if mem::take(&mut state.asleep) {
            drop(state);
            self.0.waker.wake().expect("an open eventfd can be written");
        }
    }

    pub(crate) fn ask(&self, command: Command) -> oneshot::Receiver<Result<Reply, Refusal>> {
        let (replier, reply) = oneshot::channel();
        self.post(Mail::Command(command, replier));
        reply
    }

    /// `None` once the loop has ended.
    pub(crate) async fn status(&self) -> Option<NodeStatus> {
        match self.ask(Command::Status).await {
            Ok(Ok(Reply::Status(status))) => Some(*status),
            _ => None,
        }
    }

    /// Whether the loop may sleep. If so, the next mail wakes it.
    pub(crate) fn may_sleep(&self) -> bool {
        let mut state = self.lock();
        state.asleep = state.mail.is_empty();
        state.asleep
    }

    /// Swaps all mail for an empty list.
    pub(crate) fn collect(&self, into: &mut Vec<Mail>) {
        let mut state = self.lock();
        state.asleep = false;
        mem::swap(&mut state.mail, into);
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
