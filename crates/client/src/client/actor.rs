//! A channel to one actor, with typed calls.

use std::{
    marker::PhantomData,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use decant_wire::{Address, Channel, TraceContext, typed, typed::Message};
use tokio::sync::{Mutex, Semaphore, mpsc, oneshot, watch};

use super::{
    Client, Error, Mirror,
    mirror::Follower,
    waiters::{Content, Outcome, Progress, Unread, Waiters},
};
use crate::session::{MAX_SEND_BYTES, SendError};

/// What one channel may hold of unacknowledged messages before its callers wait.
pub(super) const CHANNEL_ROOM: usize = 1 << 20;

/// The least room that a message takes, which bounds their number.
const LEAST_COST: usize = 1 << 10;

/// The room that a message takes until it is acknowledged.
pub(super) fn cost(message: &decant_wire::Message) -> u32 {
    (message.name.len() + message.body.len()).clamp(LEAST_COST, MAX_SEND_BYTES) as u32
}

/// A channel to one actor. Clones share it, and dropping the last one leaves it.
#[derive(Clone)]
pub struct Actor(Arc<Handle>, Option<TraceContext>);

struct Handle {
    client: Client,
    channel: Channel,
    room: Arc<Semaphore>,
    progress: watch::Receiver<Progress>,
    unread: Mutex<mpsc::UnboundedReceiver<Unread>>,
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.client.driver().drive(|state| state.session.leave(self.channel));
    }
}

impl Actor {
    pub(super) async fn join(
        client: Client,
        actor: Address,
        subscribe: bool,
    ) -> Result<Self, Error> {
        let (waiters, unread) = Waiters::new();
        let progress = waiters.progress.subscribe();
        let channel = client.driver().join(actor, subscribe, waiters)?;
        let room = Arc::new(Semaphore::new(CHANNEL_ROOM));
        let unread = unread.into();
        let actor = Self(Arc::new(Handle { client, channel, room, progress, unread }), None);
        actor.wait_until(|progress| progress.joined).await?;
        Ok(actor)
    }

    /// A clone whose messages belong to this trace, as in `room.traced(header.parse()?).ask(&Buy)`.
    #[must_use]
    pub fn traced(&self, parent: TraceContext) -> Self {
        Self(self.0.clone(), Some(parent))
    }

    /// Sends a message that needs no answer, and returns its number.
    ///
    /// It waits only while too much is unacknowledged; if it is cancelled then, nothing was sent.
    /// [`Self::flush`] waits for the acknowledgement, and [`Self::next_push`] reports a failure.
    pub async fn tell<M: Message>(&self, message: &M) -> Result<u64, Error> {
        self.send(typed::pack(message)?, Outcome::None).await
    }

    /// Sends a message and waits for its answer, however long a move or a recovery takes.
    ///
    /// It doesn't wait for earlier pushes to be read. To follow a state by its pushes, fetch it with
    /// [`Self::ask_among_pushes`].
    ///
    /// A real-time actor answers before the turn is committed. If it is then [rewound](Self::rewinds),
    /// the ask runs again, and its second answer is dropped.
    pub async fn ask<M: Message>(&self, message: &M) -> Result<M::Reply, Error> {
        self.start_ask(message).await?.await
    }

    /// The first half of [`Self::ask`], for many asks in flight in a known order.
    pub async fn start_ask<M: Message>(&self, message: &M) -> Result<Answer<M>, Error> {
        let (sender, answer) = oneshot::channel();
        self.send(typed::pack(message)?, Outcome::ToCaller(sender)).await?;
        Ok(Answer { answer, message: PhantomData })
    }

    /// Sends a message whose answer comes from [`Self::next_push`], behind the pushes that the actor
    /// made before it and ahead of all later ones. It fails as a tell does.
    ///
    /// ```no_run
    /// # use decant_client::{Actor, Error, message};
    /// # #[decant_client::data] struct Total;
    /// # message!(Total, "total" => u64);
    /// # #[decant_client::data] struct Add { amount: u64 }
    /// # message!(Add, "add" => u64);
    /// # async fn follow(counter: Actor) -> Result<(), Error> {
    /// let (asked, mut total) = (counter.ask_among_pushes(&Total).await?, 0);
    /// loop {
    ///     let push = counter.next_push().await?;
    ///     if let Some(answer) = push.answer_to(&asked)? {
    ///         total = answer;
    ///     } else if let Some(add) = push.read::<Add>()? {
    ///         total += add.amount;
    ///     }
    /// }
    /// # }
    /// ```
    pub async fn ask_among_pushes<M: Message>(&self, message: &M) -> Result<Asked<M>, Error> {
        let seq = self.send(typed::pack(message)?, Outcome::AmongPushes).await?;
        Ok(Asked { channel: self.0.channel, seq, message: PhantomData })
    }

    /// Waits until the turns of all messages sent so far are committed.
    ///
    /// It fails if one of them was a tell that failed, and no call has said so yet. So a caller that
    /// never reads pushes learns of that too. Each call names one such tell, and the earliest first.
    pub async fn flush(&self) -> Result<(), Error> {
        let sent = self.0.progress.borrow().sent;
        drop(self.wait_until(|progress| progress.ack >= sent).await);
        self.0.progress.borrow().report(sent)
    }

    /// The next push or broadcast. It is safe to cancel.
    ///
    /// A tell that failed shows here as [`Error::Failed`], and a rewind as [`Error::Rewound`], before
    /// any later push. More may come after those two, and any other error is final. A channel that
    /// leaves 64 MiB unread is closed as `TooSlow`.
    pub async fn next_push(&self) -> Result<Push, Error> {
        match self.0.unread.lock().await.recv().await {
            Some((content, _room)) => content
                .map(|content| Push { channel: self.0.channel, content })
                .inspect_err(|it| self.0.progress.borrow().note_told(it)),
            None => Err(self.closed().await),
        }
    }

    /// Waits for what the actor shows this client, and then keeps a copy of that up to date.
    ///
    /// `V` may lack fields that the actor's view has. It fails with [`Error::Stale`] if there is no view.
    pub async fn watch<V: crate::Data>(&self) -> Result<Mirror<V>, Error> {
        Mirror::start(self.clone()).await
    }

    pub(super) fn add_follower(&self, follower: Box<dyn Follower>) {
        self.0.client.driver().drive(|state| {
            if let Some(waiters) = state.waiters.get_mut(&self.0.channel) {
                waiters.mirrors.push(follower);
                state.session.watch(self.0.channel);
            }
        });
    }

    /// How often this channel has seen a real-time actor go back to its last save, whether or not
    /// [`Self::next_push`] has said so yet.
    pub fn rewinds(&self) -> u64 {
        self.0.progress.borrow().rewinds
    }

    /// Closes the channel, and waits until all that was sent on it has run. It fails as
    /// [`Self::flush`] does. An ask that still waits for a later turn gets no answer.
    pub async fn leave(&self) -> Result<(), Error> {
        self.0.client.driver().drive(|state| state.session.leave(self.0.channel));
        self.closed().await;
        self.flush().await
    }

    /// Waits until the channel is over, and says why.
    pub async fn closed(&self) -> Error {
        self.wait_until(|_| false).await.expect_err("only the end of the channel ends this wait")
    }

    async fn send(&self, message: decant_wire::Message, outcome: Outcome) -> Result<u64, Error> {
        let Handle { client, channel, room, .. } = &*self.0;
        let cost = cost(&message);
        let take = async |room: &Arc<Semaphore>| {
            room.clone().acquire_many_owned(cost).await.expect("the semaphore is never closed")
        };
        let room = [take(room).await, take(&client.driver().room).await];
        let sent = client.driver().drive(|state| {
            let waiters = state.waiters.get_mut(channel).ok_or(SendError::Closed)?;
            let seq = state.session.send(*channel, message, !matches!(outcome, Outcome::None))?;
            self.1.into_iter().for_each(|parent| state.session.trace_last(*channel, parent));
            waiters.sent(seq, room, outcome);
            Ok(seq)
        });
        match sent {
            Ok(seq) => Ok(seq),
            Err(SendError::TooLarge(bytes)) => Err(Error::TooLarge(bytes)),
            Err(SendError::TooDeep) => Err(Error::TooDeep),
            Err(SendError::Closed) => Err(self.closed().await),
        }
    }

    async fn wait_until(&self, done: impl Fn(&Progress) -> bool) -> Result<(), Error> {
        let mut progress = self.0.progress.clone();
        let progress = progress.wait_for(|now| done(now) || now.closed.is_some()).await;
        let progress = progress.expect("a channel's waiters are closed before they are dropped");
        progress.closed.clone().filter(|_| !done(&progress)).map_or(Ok(()), Err)
    }
}

/// The answer to an ask that has been sent. Dropping it doesn't take the ask back.
#[must_use = "await it for the answer"]
pub struct Answer<M> {
    answer: oneshot::Receiver<Result<Bytes, Error>>,
    message: PhantomData<fn() -> M>,
}

impl<M: Message> Future for Answer<M> {
    type Output = Result<M::Reply, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let answer = ready!(Pin::new(&mut self.answer).poll(context));
        let body = answer.expect("a channel's waiters are closed before they are dropped")?;
        Poll::Ready(Ok(typed::decode_exactly(&body)?))
    }
}

/// An ask whose answer comes [among the pushes](Actor::ask_among_pushes).
#[must_use = "give it to `Push::answer_to` for the answer"]
pub struct Asked<M> {
    channel: Channel,
    seq: u64,
    message: PhantomData<fn() -> M>,
}

impl<M> Asked<M> {
    /// The message's number, which an [`Error::Failed`] names.
    pub fn seq(&self) -> u64 {
        self.seq
    }
}

/// A message that an actor pushed or broadcast, or its answer to an [`Asked`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Push {
    channel: Channel,
    content: Content,
}

impl Push {
    /// The name of its type. That of an answer is empty.
    pub fn name(&self) -> &str {
        match &self.content {
            Content::Push(push) => &push.name,
            Content::Answer { .. } => "",
        }
    }

    /// The message if it is an `M`, and `None` if it has another name.
    pub fn read<M: Message>(&self) -> Result<Option<M>, Error> {
        match &self.content {
            Content::Push(push) if push.name == M::NAME => {
                Ok(Some(typed::decode_exactly(&push.body)?))
            }
            _ => Ok(None),
        }
    }

    /// The answer to this ask, and `None` if it is anything else.
    pub fn answer_to<M: Message>(&self, asked: &Asked<M>) -> Result<Option<M::Reply>, Error> {
        match &self.content {
            Content::Answer { to, body } if (self.channel, *to) == (asked.channel, asked.seq) => {
                Ok(Some(typed::decode_exactly(body)?))
            }
            _ => Ok(None),
        }
    }
}
