//! Joins the session to its sockets, its timer and its callers.
//!
//! Whoever has something to do takes the lock and does it, so a message crosses only one task.

use std::{
    collections::HashMap,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant, SystemTime},
};

use decant_wire::{Address, Channel, Code, Delivery, Failure};
use rustls::ClientConfig;
use tokio::{
    runtime,
    sync::{Notify, Semaphore, watch},
};

use super::{
    Error, Status, TokenSource,
    socket::Socket,
    waiters::{Progress, Waiters},
};
use crate::session::{Cause, Event, Link, Options, Session};

/// What all channels together may hold of unacknowledged messages before callers wait.
pub(super) const CLIENT_ROOM: usize = 32 << 20;

/// How long a closing client goes on without progress. The actors forget its session after the same time.
const LINGER: Duration = Duration::from_secs(120);

/// Less than this between the two clocks is their jitter.
const SHORTEST_SLEEP: Duration = Duration::from_secs(1);

pub(super) struct Driver {
    state: Mutex<State>,
    pub(super) status: watch::Sender<Status>,
    pub(super) room: Arc<Semaphore>,
    pub(super) tls: Option<Arc<ClientConfig>>,
    pub(super) runtime: runtime::Handle,
    /// Set with each event, so that a poll that has nothing to fetch needs no lock.
    pub(super) has_news: AtomicBool,
    token_source: Option<TokenSource>,
    timer: Notify,
}

pub(super) struct State {
    pub(super) session: Session,
    pub(super) waiters: HashMap<Channel, Waiters>,
    /// The closed channels with a tell that failed or never ran, which `close` reports unless another
    /// call has.
    pub(super) untold: Vec<watch::Receiver<Progress>>,
    pub(super) sockets: HashMap<Link, Socket>,
    pub(super) last_failure: String,
    /// Only a polled client has it.
    pub(super) poller: Option<Poller>,
    /// When the timer task wakes by itself.
    wake_at: Option<Instant>,
    /// Set once the client is closing.
    give_up_at: Option<Instant>,
    /// Both clocks at the last call. The first may stand still while the device sleeps.
    clocks: (Instant, SystemTime),
}

/// What waits for the next poll, apart from the channels' events.
pub(super) struct Poller {
    pub(super) wants_token: bool,
    pub(super) refused_tokens: Vec<Failure>,
    /// From then on, the caller counts as standing still.
    pub(super) pauses_at: Instant,
}

impl State {
    pub(super) fn notice_pause(&mut self, now: Instant) {
        if let Some(poller) = self.poller.as_mut().filter(|it| it.pauses_at < now) {
            self.session.handle_pause(now - std::mem::replace(&mut poller.pauses_at, now));
        }
    }

    fn close_channel(&mut self, waiters: Waiters, error: Error) {
        if waiters.progress.borrow().owes_report() {
            if self.untold.len() == self.untold.capacity() {
                self.untold.retain(|progress| progress.borrow().owes_report());
            }
            self.untold.push(waiters.progress.subscribe());
        }
        waiters.close(error);
    }

    fn notice_sleep(&mut self, now: Instant, date: SystemTime) {
        let (then, last_date) = std::mem::replace(&mut self.clocks, (now, date));
        let slept = date.duration_since(last_date).unwrap_or_default().saturating_sub(now - then);
        if slept > SHORTEST_SLEEP {
            self.session.handle_sleep();
        }
    }

    fn deadline(&self) -> Option<Instant> {
        self.session.deadline().into_iter().chain(self.give_up_at).min()
    }
}

impl Driver {
    pub(super) fn start(
        options: Options,
        tls: Option<Arc<ClientConfig>>,
        token_source: Option<TokenSource>,
    ) -> Arc<Self> {
        let mut session = Session::new(Instant::now(), options);
        if token_source.is_some() {
            session.expect_renewals();
        }
        let driver = Arc::new(Self {
            state: Mutex::new(State {
                session,
                waiters: HashMap::new(),
                untold: Vec::new(),
                sockets: HashMap::new(),
                last_failure: "no answer".into(),
                poller: None,
                wake_at: None,
                give_up_at: None,
                clocks: (Instant::now(), SystemTime::now()),
            }),
            status: watch::Sender::default(),
            room: Arc::new(Semaphore::new(CLIENT_ROOM)),
            tls,
            runtime: runtime::Handle::current(),
            has_news: AtomicBool::new(false),
            token_source,
            timer: Notify::new(),
        });
        tokio::spawn(driver.clone().keep_time());
        driver
    }

    /// Changes the state, and then does all that the session asks for.
    pub(super) fn drive<T>(self: &Arc<Self>, change: impl FnOnce(&mut State) -> T) -> T {
        let state = &mut *self.state.lock().expect("the client's state is sound");
        if state.poller.is_some() {
            state.notice_pause(Instant::now());
        }
        let result = change(state);
        let now = Instant::now();
        state.notice_sleep(now, SystemTime::now());
        while let Some(event) = state.session.poll_event() {
            self.handle_event(state, event);
        }
        while let Some((link, frame)) = state.session.poll_frame(now) {
            if let Some(socket) = state.sockets.get_mut(&link) {
                socket.queue(&frame);
            }
        }
        match state.give_up_at {
            Some(_) if state.waiters.is_empty() => {
                self.end(state, Failure::new(Code::Left, "the client was closed"));
            }
            Some(at) if at <= now => {
                self.end(state, Failure::new(Code::Expired, "no door confirmed the close"));
            }
            _ => {}
        }
        let deadline = state.deadline();
        if deadline.is_some_and(|at| state.wake_at.is_none_or(|wake_at| at < wake_at)) {
            state.wake_at = deadline;
            self.timer.notify_one();
        }
        result
    }

    pub(super) fn join(
        self: &Arc<Self>,
        actor: Address,
        subscribe: bool,
        waiters: Waiters,
    ) -> Result<Channel, Error> {
        self.drive(|state| {
            self.status.borrow().ended.clone().map_or(Ok(()), Err)?;
            let channel = state.session.join(actor, subscribe);
            state.waiters.insert(channel, waiters);
            if state.give_up_at.is_some() {
                state.session.leave(channel);
            }
            Ok(channel)
        })
    }

    pub(super) fn close(self: &Arc<Self>) {
        self.drive(|state| {
            state.give_up_at.get_or_insert(Instant::now() + LINGER);
            state.waiters.keys().for_each(|channel| state.session.leave(*channel));
        });
    }

    pub(super) fn last_failure(self: &Arc<Self>) -> String {
        self.drive(|state| match state.session.busy_until() {
            Some(until) => {
                let seconds = until.saturating_duration_since(Instant::now()).as_secs() + 1;
                format!("the cluster is too busy for new logins; try again in {seconds} s")
            }
            None => state.last_failure.clone(),
        })
    }

    pub(super) fn handle_event(self: &Arc<Self>, state: &mut State, event: Event) {
        self.has_news.store(true, Relaxed);
        match event {
            Event::Dial { link, url } => {
                state.sockets.insert(link, Socket::open(self.clone(), link, url));
            }
            Event::Hangup { link } => drop(state.sockets.remove(&link)),
            Event::Connected { node, cause, .. } => self.status.send_modify(|status| {
                status.node = Some(node);
                status.handovers += u64::from(cause == Cause::Handover);
                status.resumes += u64::from(cause == Cause::Resume);
            }),
            Event::Disconnected { .. } => self.status.send_modify(|status| status.node = None),
            Event::Moved { node } => self.status.send_modify(|status| status.node = Some(node)),
            Event::Joined { channel } => {
                if let Some(waiters) = state.waiters.get(&channel) {
                    waiters.progress.send_modify(|progress| progress.joined = true);
                }
            }
            Event::Acked { channel, ack } => {
                state.give_up_at.iter_mut().for_each(|at| *at = Instant::now() + LINGER);
                if let Some(waiters) = state.waiters.get_mut(&channel) {
                    waiters.acknowledge(ack);
                }
            }
            // The caller has had the first answer, and has been told of the rewind.
            Event::Delivered { again: true, .. } => {}
            Event::Delivered { channel, delivery, .. } => {
                let Some(waiters) = state.waiters.get_mut(&channel) else { return };
                if matches!(delivery, Delivery::Rewound { .. })
                    && waiters.mirrors.iter().filter(|it| it.rewind()).count() > 0
                {
                    state.session.watch(channel);
                }
                if !waiters.deliver(delivery) {
                    state.session.leave(channel);
                }
            }
            Event::Viewed { channel, whole, body } => {
                if state.waiters.get_mut(&channel).is_some_and(|to| !to.show(whole, &body)) {
                    state.session.watch(channel);
                }
            }
            Event::Stale { channel, why } => {
                let mirrors = state.waiters.get(&channel).into_iter().flat_map(|it| &it.mirrors);
                mirrors.for_each(|mirror| mirror.fail(Error::Stale(why.clone())));
            }
            Event::Closed { channel, why, .. } => {
                if let Some(waiters) = state.waiters.remove(&channel) {
                    state.close_channel(waiters, Error::Closed(why));
                }
            }
            Event::Expiring { .. } => {
                state.poller.iter_mut().for_each(|poller| poller.wants_token = true);
                drop(self.runtime.spawn(self.clone().renew(state.session.token_number())))
            }
            Event::Renewed => self.status.send_modify(|status| {
                (status.renewals, status.renewal_failure) = (status.renewals + 1, None);
            }),
            Event::RenewFailed(why) => match &mut state.poller {
                Some(poller) => poller.refused_tokens.push(why),
                None => self.status.send_modify(|status| status.renewal_failure = Some(why)),
            },
            Event::Failed(why) => self.end(state, why),
        }
    }

    async fn renew(self: Arc<Self>, to_replace: u64) {
        if let Some(fetch) = &self.token_source
            && let Some(token) = fetch().await
        {
            self.drive(|State { session, .. }| {
                if session.token_number() <= to_replace {
                    session.set_token(token);
                }
            });
        }
    }

    pub(super) fn end(&self, state: &mut State, why: Failure) {
        self.has_news.store(true, Relaxed);
        let error = Error::SessionOver(why);
        state.session.set_online(Instant::now(), false);
        state.sockets.clear();
        state.give_up_at = None;
        for waiters in std::mem::take(&mut state.waiters).into_values() {
            state.close_channel(waiters, error.clone());
        }
        self.status.send_modify(|status| {
            status.node = None;
            status.ended.get_or_insert(error);
        });
        self.timer.notify_one();
    }

    async fn keep_time(self: Arc<Self>) {
        while self.status.borrow().ended.is_none() {
            let wake_at = self.drive(|state| {
                state.session.handle_timeout(Instant::now());
                state.wake_at = state.deadline();
                state.wake_at
            });
            match wake_at {
                Some(at) => drop(tokio::time::timeout_at(at.into(), self.timer.notified()).await),
                None => self.timer.notified().await,
            }
            // What the sockets have received goes first, or it would look like silence.
            tokio::task::yield_now().await;
        }
    }
}
