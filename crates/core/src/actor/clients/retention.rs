//! What an actor retains of the deliveries that its clients haven't confirmed.
//!
//! A client causes its *answers*, so those are bounded by making its asks wait, and close no reader. Others
//! cause its *pushes*, so nobody waits for those: beyond `retention_bytes` the sessions that are furthest
//! behind are closed as too slow. A broadcast counts once, however many sessions lack it. A session's
//! [arrears](super::arrears) don't count against it.
//!
//! The actor reports both to its node, which bounds the sums for each player and for all. It does that
//! with [`Hold`]s, and with orders to [`Shed`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use decant_wire::{Code, Failure};
use rustc_hash::FxHashSet;

use super::arrears::Awaited;
use super::feed::Feed;
use super::session::Session;
use super::sessions::Sessions;
use super::views::HistoryPool;
use crate::actor::turns::run::Run;
use crate::actor::turns::turn::Input;
use crate::actor::{Actor, Report, Setup};
use crate::api::access::SubjectId;
use crate::api::config::Config;
use crate::api::tuning::actors::{BYTES_BETWEEN_LOOKS, DEFERRED_ASK_BYTES};
use crate::api::tuning::credit::RETENTIONS_FOR_LATE_NODES;
use crate::api::tuning::limits::MAX_RUNTIME_BYTES;
use crate::ids::{NodeId, NodeSet, SessionId};
use crate::mail::News;
use crate::time::Instant;

/// A reason for which a node has messages wait.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Hold {
    /// Answers fill the node's pool, so all asks wait.
    AllAsks,
    /// This player has its quota of answers.
    AsksOf(SubjectId),
    /// This player has more than that with its pushes, so it may send nothing on a channel that is behind.
    ChannelsOf(SubjectId),
    /// Arrears fill half of the node's pool, so the actors that have any wait for their holders.
    Arrears,
}

/// An order to close the sessions that are furthest behind with their pushes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Shed {
    DownTo(usize),
    AllOf(SubjectId),
}

impl Shed {
    fn bound(order: Option<Self>) -> usize {
        if let Some(Self::DownTo(bytes)) = order { bytes } else { usize::MAX }
    }
}

/// What a node tells all its actors.
#[derive(Default, Clone)]
pub(crate) struct Limits {
    /// The most pushes that one actor retains.
    pub(super) push_bytes: usize,
    /// What is retained for one session of a player alone before its messages wait. So those never close it.
    own_bytes: usize,
    pub(crate) holds: FxHashSet<Hold>,
    /// The nodes whose clients may fall behind through no fault of their own.
    pub(crate) late_holders: NodeSet,
    /// How long the mail takes to and from each living node for which that has lately been late.
    pub(crate) lags: BTreeMap<NodeId, Duration>,
    /// How many bytes of answers they have ever come to retain. Hundreds of visits can be out at once, and
    /// none knows of the holds that the others' answers will cause. So they stop when this is a quota ahead
    /// of what the node has counted.
    answered: Arc<AtomicUsize>,
    pub(in crate::actor) history: Arc<HistoryPool>,
}

impl Limits {
    pub(crate) fn new(config: &Config) -> Self {
        let push_bytes = config.most_pushes_bytes();
        let own_bytes =
            config.quota_bytes().min(push_bytes / 2).max(config.tuning.credit.unconfirmed_bytes);
        Self { push_bytes, own_bytes, history: HistoryPool::new(config), ..Self::default() }
    }

    pub(crate) fn answered(&self) -> usize {
        self.answered.load(Relaxed)
    }
}

/// Bytes beyond the sessions' allowances. An ask that is yet to be answered counts among the answers.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Weights {
    pub(crate) answers: usize,
    pub(crate) pushes: usize,
    /// The part of the pushes that closes nobody, while the node's pool has room.
    pub(crate) arrears: usize,
}

#[derive(Debug, Default, Clone)]
pub(crate) struct Retained {
    pub(crate) all: Weights,
    /// In ascending order. This leaves out what may have been confirmed before a move.
    pub(crate) players: Vec<(SubjectId, Weights)>,
    /// The nodes whose clients are beyond their allowance.
    pub(crate) holders_behind: BTreeSet<NodeId>,
}

/// When the sessions are to be measured again, which takes a look at each of them.
#[derive(Debug, Default)]
pub(in crate::actor) struct Meter {
    /// The answers that the last look found.
    answers: usize,
    /// About how much has been added and freed since.
    pub(in crate::actor) turnover: usize,
    /// Whether a hold may end with the next.
    is_awaited: bool,
}

/// What is retained for one session.
#[derive(Clone, Copy)]
struct Share {
    session: SessionId,
    player: Option<SubjectId>,
    answers: usize,
    /// Its own pushes, and how much of the feed it needs.
    own: usize,
    in_feed: usize,
    /// How much of all that may have been confirmed before a move.
    doubted: usize,
    arrears: usize,
    awaited: Option<Awaited>,
    /// Its node, unless its client is away.
    holder: Option<NodeId>,
    is_stalled: bool,
}

impl Share {
    fn without_doubts(&self) -> Self {
        Self { answers: self.answers.saturating_sub(self.doubted), ..self.less(self.doubted) }
    }

    /// What its client answers for.
    fn without_arrears(&self) -> Self {
        self.without_doubts().less(self.arrears)
    }

    fn less(&self, pushes: usize) -> Self {
        let own = self.own.saturating_sub(pushes.saturating_sub(self.in_feed));
        Self { own, in_feed: self.in_feed.saturating_sub(pushes), ..*self }
    }
}

/// A sum of shares.
#[derive(Default, Clone, Copy)]
struct Sum {
    answers: usize,
    own: usize,
    feed: usize,
}

impl Sum {
    fn with(mut self, share: &Share, allowance: usize) -> Self {
        self.answers += share.answers.saturating_sub(allowance);
        if share.own + share.in_feed > allowance {
            self.own += share.own.saturating_sub(allowance);
            self.feed = self.feed.max(share.in_feed);
        }
        self
    }

    fn bytes(self) -> Weights {
        Weights { answers: self.answers, pushes: self.own + self.feed, arrears: 0 }
    }
}

impl Actor {
    /// Measures what is retained. The sessions that are too slow end before anything else runs.
    pub(in crate::actor) fn shed_slow_clients(&mut self, run: &mut Run, order: Option<Shed>) {
        // Those that an earlier look has found go first, or each would be queued again for each other.
        if self.mailbox.sheds() {
            return;
        }
        self.prolong_catching_up(run);
        let when = (run.now, self.catches_up(run.now));
        let (setup, sessions) = (run.runner.setup, &mut self.runtime.sessions);
        sessions.trim_feed();
        let mut shares = sessions.shares(setup, when);
        for (session, reason) in take_too_slow(setup, &mut shares, order) {
            let why = Failure::new(Code::TooSlow, reason);
            self.mailbox.from_within.push_front(Input::Leave { session, why });
        }
        let awaited = shares.iter().filter_map(|it| it.awaited).max();
        let allowance = setup.tuning.credit.session_allowance_bytes;
        let theirs = shares.iter().filter(|it| it.awaited.is_some());
        let theirs = theirs.fold(Sum::default(), |sum, it| sum.with(it, allowance)).bytes().pushes;
        let mut retained = add_up(setup, shares);
        // What only a round needs has the room that is left, and so closes nobody.
        let most = setup.retention.push_bytes.min(Shed::bound(order));
        retained.all.pushes += sessions.trim_owed(most.saturating_sub(retained.all.pushes));
        let growth = retained.all.answers.saturating_sub(sessions.meter.answers);
        if growth > 0 {
            setup.retention.answered.fetch_add(growth, Relaxed);
            run.report.answered += growth;
        }
        sessions.meter = Meter { answers: retained.all.answers, ..Meter::default() };
        self.wait_if_need_be(run, (retained.all.pushes, theirs), awaited);
        run.report.retained = Some(retained);
    }
}

impl Sessions {
    pub(in crate::actor) fn is_due_a_look(&self) -> bool {
        self.meter.turnover > BYTES_BETWEEN_LOOKS.0 + BYTES_BETWEEN_LOOKS.1 * self.all.len()
            || self.meter.is_awaited
    }

    /// The session of this input, if it is a message that has to wait.
    pub(in crate::actor) fn holds_back(
        &mut self,
        input: &Input,
        run: &mut Run,
    ) -> Option<SessionId> {
        let Input::Send { session: id, ask, .. } = *input else { return None };
        let session = self.all.get_mut(&id)?;
        must_wait(session, ask, &self.feed, (run.runner.setup, run.report)).then(|| {
            (session.queued, session.held_back_ask) = (0, Some(ask));
            id
        })
    }

    /// A player whose asks are held may have nothing more to confirm, so that is measured at once.
    pub(in crate::actor) fn go_on_after_confirmation(
        &mut self,
        id: SessionId,
        setup: &Setup,
        report: &mut Report,
    ) {
        let holds = &setup.retention.holds;
        let is_held = |player| holds.contains(&Hold::AsksOf(player));
        if !holds.is_empty() && self.meter.answers > 0 {
            self.meter.is_awaited |= self.all[&id].player().is_some_and(is_held);
        }
        if self.all[&id].held_back_ask.is_some() {
            self.call_back(Some(id), setup, report);
        }
    }

    /// Has the gateways send again what needn't wait any more, of one session or of all.
    pub(in crate::actor) fn call_back(
        &mut self,
        only: Option<SessionId>,
        setup: &Setup,
        report: &mut Report,
    ) {
        let call = |session: &mut Session| {
            if let Some(ask) = session.held_back_ask
                && !must_wait(session, ask, &self.feed, (setup, report))
            {
                session.held_back_ask = None;
                session.tell(&self.feed, News::Reattach, &mut report.outputs);
            }
        };
        match only {
            Some(id) => self.all.get_mut(&id).into_iter().for_each(call),
            None => self.all.values_mut().for_each(call),
        }
    }

    /// The shares of the sessions that are beyond their allowance, and whose holders have had the time to attach.
    fn shares(&mut self, setup: &Setup, when: (Instant, bool)) -> Vec<Share> {
        let known = self.all.current_mut().filter(|(_, it)| !it.awaits_holder());
        let allowance = setup.tuning.credit.session_allowance_bytes;
        let shares = known.filter_map(|(&session, it)| {
            let answered = it.unread.answer_bytes();
            let answers = answered + it.deferred as usize * DEFERRED_ASK_BYTES;
            let own = it.unread.own_bytes() - answered;
            let in_feed = self.feed.bytes_from(it.unread.needs(&self.feed));
            let holder = Some(it.holder.node).filter(|_| !it.is_away());
            let (arrears, awaited) = it.count_arrears(own + in_feed, setup, when);
            (answers.max(own + in_feed) > allowance).then(|| {
                let (player, doubted, is_stalled) =
                    (it.player(), it.doubted_bytes, it.is_stalled());
                Share {
                    session,
                    player,
                    answers,
                    own,
                    in_feed,
                    doubted,
                    arrears,
                    awaited,
                    holder,
                    is_stalled,
                }
            })
        });
        shares.collect()
    }
}

/// Whether a session's next message has to wait, for its client or for a hold, which the report then names.
fn must_wait(
    session: &mut Session,
    is_ask: bool,
    feed: &Feed,
    (setup, report): (&Setup, &mut Report),
) -> bool {
    let Limits { holds, own_bytes, .. } = &setup.retention;
    let allowance = setup.tuning.credit.session_allowance_bytes;
    // A hold would come only after this visit.
    let has_whole_quota =
        session.unread.own_bytes() > allowance + own_bytes && !session.client.backend;
    if has_whole_quota || (is_ask && session.must_read_first()) {
        return true;
    } else if holds.is_empty() {
        return false;
    }
    let player = session.player();
    let is_behind = session.unread.bytes(feed) > allowance;
    let own = [
        is_ask.then_some(Hold::AllAsks),
        player.filter(|_| is_ask).map(Hold::AsksOf),
        player.filter(|_| is_behind).map(Hold::ChannelsOf),
    ];
    let hold = own.into_iter().flatten().find(|it| holds.contains(it));
    report.held_by.extend(hold);
    hold.is_some()
}

/// Takes out the shares of the sessions that are to be closed, and says why each is.
fn take_too_slow(
    setup: &Setup,
    shares: &mut Vec<Share>,
    order: Option<Shed>,
) -> Vec<(SessionId, String)> {
    let allowance = setup.tuning.credit.session_allowance_bytes;
    let mut closed = Vec::new();
    let mut close = |shares: &mut Vec<Share>, reason: &dyn Fn() -> String, pick: Pick| {
        closed.extend(shares.extract_if(.., |it| pick(it)).map(|it| (it.session, reason())));
    };
    if setup.retention.holds.contains(&Hold::AllAsks) {
        let reason = || "its node retains no more answers, and it has left its own unread".into();
        close(shares, &reason, &mut |it| it.is_stalled);
    }
    if let Some(Shed::AllOf(player)) = order {
        let reason = || "its node retains no more of this subject's unread deliveries".into();
        close(shares, &reason, &mut |it| {
            let it = it.without_arrears();
            it.player == Some(player) && it.own + it.in_feed > allowance
        });
    }
    let most = setup.retention.push_bytes;
    let limits: [(usize, Count); 3] = [
        (most, Share::without_arrears),
        ((most + most * RETENTIONS_FOR_LATE_NODES).min(MAX_RUNTIME_BYTES), Share::without_doubts),
        // The node's memory is taken even by what may have been confirmed.
        (Shed::bound(order), Share::clone),
    ];
    for (limit, counted) in limits {
        let add = |sum: Sum, it: &Share| sum.with(&counted(it), allowance);
        if shares.iter().fold(Sum::default(), add).bytes().pushes <= limit {
            continue;
        }
        let pushes = |it: &Share| counted(it).own + counted(it).in_feed;
        shares.sort_unstable_by_key(|it| (pushes(it), it.session));
        let reason = || {
            format!(
                "its actor retains {limit} bytes of unread deliveries, and it fell further behind"
            )
        };
        let mut sum = Sum::default();
        close(shares, &reason, &mut |it| {
            sum = add(sum, it);
            sum.bytes().pushes > limit
        });
    }
    closed
}

type Count = fn(&Share) -> Share;
type Pick<'a> = &'a mut dyn FnMut(&Share) -> bool;

fn add_up(setup: &Setup, mut shares: Vec<Share>) -> Retained {
    let allowance = setup.tuning.credit.session_allowance_bytes;
    let sum = |shares: &[Share], count: Count| {
        shares.iter().fold(Sum::default(), |sum, it| sum.with(&count(it), allowance)).bytes()
    };
    let arrears = |shares: &[Share]| {
        sum(shares, Share::without_doubts).pushes - sum(shares, Share::without_arrears).pushes
    };
    let all = Weights { arrears: arrears(&shares), ..sum(&shares, Share::clone) };
    shares.sort_unstable_by_key(|it| it.player);
    let players = shares.chunk_by(|a, b| a.player == b.player).filter_map(|own| {
        let bytes = Weights { arrears: arrears(own), ..sum(own, Share::without_doubts) };
        Some((own[0].player?, bytes)).filter(|_| bytes != Weights::default())
    });
    let holders_behind = shares.iter().filter_map(|it| it.holder);
    Retained { all, players: players.collect(), holders_behind: holders_behind.collect() }
}
