//! What the parts of one partition share. A partition may run on any thread, so it knows of its node only what
//! the control loop has told it, and reaches peers only through that loop.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::api::access::Ban;
use crate::api::backup::CutNumber;
use crate::api::config::{Config, Identity};
use crate::api::observed::Times;
use crate::api::operator::Notice;
use crate::api::tuning::gateway::TICKS_TO_REVIEW_SESSIONS;
use crate::cluster::clock::Clock;
use crate::cluster::paths::Way;
use crate::cluster::routes::{Route, Routes};
use crate::driver::Action;
use crate::ids::{ActorId, NodeId, SessionId};
use crate::mail::resend::{ResendLimiter, Silence};
use crate::mail::{Envelope, Mail};
use crate::peer::partition::{Alternatives, Outlook, Report, Tick};
use crate::peer::{PeerMessage, Traffic};
use crate::queue::Queue;
use crate::time::{Instant, Now};

pub(crate) struct Context {
    pub(crate) now: Now,
    pub(crate) me: Identity,
    pub(crate) config: Config,
    pub(crate) random: fastrand::Rng,
    // These follow the node's.
    pub(crate) outlook: Outlook,
    pub(crate) clock: Clock,
    pub(crate) routes: Routes,
    pub(crate) alternatives: Arc<Alternatives>,
    pub(crate) bans: FxHashMap<String, Ban>,
    pub(crate) dead: BTreeSet<NodeId>,
    /// How long players' asks have taken since the last tick.
    pub(crate) answers: Times,
    tick: Tick,
    resend_limiter: ResendLimiter,
    /// What this tick has found, by the first id of each shard.
    silences: BTreeMap<ActorId, (ActorId, Silence)>,
    /// The sessions whose news the control loop sends here, and the last that was reviewed.
    sessions: BTreeSet<SessionId>,
    reviewed: SessionId,
    actions: Queue<Action>,
    pub(crate) reports: Vec<Report>,
    /// Whether another pass must follow at once.
    pub(crate) has_work: bool,
}

impl Context {
    pub(crate) fn new(config: Config, me: Identity, seed: u64, now: Now) -> Self {
        Self {
            clock: Clock::new(now, config.follows_clock_jumps),
            now,
            me,
            config,
            random: fastrand::Rng::with_seed(seed),
            outlook: Outlook::default(),
            routes: Routes::default(),
            alternatives: Arc::default(),
            bans: FxHashMap::default(),
            dead: BTreeSet::new(),
            answers: Times::default(),
            tick: Tick::default(),
            resend_limiter: ResendLimiter::default(),
            silences: BTreeMap::new(),
            sessions: BTreeSet::new(),
            reviewed: SessionId::default(),
            actions: Queue::default(),
            reports: Vec::new(),
            has_work: false,
        }
    }

    /// Starts a pass. Each part must say again if it needs another.
    pub(crate) fn begin_pass(&mut self, now: Now) {
        (self.now, self.has_work) = (now, false);
    }

    pub(crate) fn wake_now(&mut self) {
        self.has_work = true;
    }

    /// The moment `span` from now.
    pub(crate) fn after(&self, span: Duration) -> Instant {
        self.now.instant + span
    }

    pub(crate) fn is_past(&self, deadline: Instant) -> bool {
        self.now.instant >= deadline
    }

    /// Whether this time is longer than any member's `session_timeout`.
    pub(crate) fn outlasts_sessions(&self, span: Duration) -> bool {
        span > self.config.session_timeout.max(self.outlook.longest_session_timeout)
    }

    pub(crate) fn act(&mut self, action: Action) {
        self.actions.push(action);
    }

    pub(crate) fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop()
    }

    pub(crate) fn notice(&mut self, notice: Notice) {
        self.act(Action::Notice(notice));
    }

    pub(crate) fn report(&mut self, report: Report) {
        self.reports.push(report);
    }

    /// Has the news for this session come here. It is named by its channel 0.
    pub(crate) fn claim_session(&mut self, session: SessionId) {
        if self.sessions.insert(session) {
            self.report(Report::Claimed(session));
        }
    }

    /// Looks at this tick's part of the claimed sessions, and gives up those that aren't needed.
    pub(crate) fn review_sessions(&mut self, is_needed: impl Fn(SessionId) -> bool) {
        let later = self.sessions.range((Excluded(self.reviewed), Unbounded));
        let count = self.sessions.len().div_ceil(TICKS_TO_REVIEW_SESSIONS);
        for session in Vec::from_iter(later.chain(&self.sessions).take(count).copied()) {
            self.reviewed = session;
            if !is_needed(session) {
                self.sessions.remove(&session);
                self.report(Report::Unclaimed(session));
            }
        }
    }

    /// The control loop sends it on, since only that knows the way, and the node's last cut.
    pub(crate) fn send(&mut self, to: NodeId, traffic: Traffic) {
        self.act(Action::Send {
            to,
            message: PeerMessage(traffic, CutNumber::default(), Way::default()),
        });
    }

    /// Sends mail by the best route known. If that route is wrong, the sender gets a redirect or
    /// times out.
    pub(crate) fn post(&mut self, to: ActorId, mail: Mail) {
        if let Some(Route { owner, generation, .. }) = self.routes.get(to) {
            self.send(owner, Traffic::ToActor(Envelope { to, via: self.me.id, generation, mail }));
        }
    }

    /// Whether mail for `actor` reaches its owner, as far as this node knows, or the directory says that it has none.
    pub(crate) fn is_in_touch_with(&self, actor: ActorId) -> bool {
        self.routes.get(actor).is_some_and(|it| match self.dead.contains(&it.owner) {
            true => self.outlook.reaches_directory,
            false => !self.tick.lost.contains(&it.owner),
        })
    }

    pub(crate) fn begin_tick(&mut self, tick: Tick) {
        self.resend_limiter.tick(tick.stretch);
        self.resend_limiter.other_partitions = tick.other_partitions;
        self.tick = tick;
    }

    pub(crate) fn end_tick(&mut self) {
        let silences = std::mem::take(&mut self.silences).into_values();
        self.reports.extend(silences.map(|(actor, silence)| Report::Silence(actor, silence)));
        if self.answers.count() > 0 {
            let answers = std::mem::take(&mut self.answers);
            self.notice(Notice::Answered(answers.into()));
        }
    }

    /// See the node's [`ticks_of_look`](super::Context::ticks_of_look).
    pub(crate) fn ticks_of_look(&self) -> Option<u32> {
        (!self.tick.skips_senders).then_some(self.tick.skipped + 1)
    }

    /// See the node's [own](super::Context::should_resend_after). The control loop looks into the silence.
    pub(crate) fn should_resend(
        &mut self,
        actor: ActorId,
        names_a_holder: bool,
        silent_ticks: &mut u32,
    ) -> bool {
        let Some(ticks) = self.ticks_of_look() else { return false };
        let silence = self.resend_limiter.judge(
            (*silent_ticks, ticks),
            self.tick.notes_waits,
            names_a_holder,
        );
        if silence != Silence::default()
            && let Some(route) = self.routes.get(actor)
        {
            self.silences.entry(route.range.first).or_insert((actor, silence)).1.add(silence);
        }
        self.resend_limiter.lets_resend(silence, (silent_ticks, ticks), &mut self.random)
    }
}
