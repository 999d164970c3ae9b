//! Has channels attach to their actors again, and send again what those haven't acknowledged.
//!
//! Each attach costs the owner a visit. Most channels are idle, and all their attaches together would
//! delay the few players who wait for a shard that has just moved. So where nothing can have been lost,
//! the idle channels are due to attach one by one, and are first named to their owner in a *digest*. The owner
//! compares that with its sessions, without a visit, and its answer spares those that match their attaches.
//! A digest that is lost, or seconds late, thus costs only the attaches.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use decant_wire::Channel;

use super::channel::{ChannelState, Stage};
use super::download::Download;
use super::flight::Flight;
use super::{Connection, Gateway, Shared};
use crate::api::client::Presence;
use crate::api::tuning::actors::IDLE_ATTACHES;
use crate::api::tuning::credit::RESENT_PER_PASS;
use crate::api::tuning::gateway::CHANNELS_PER_DIGEST;
use crate::api::tuning::mail::LONGEST_RESEND;
use crate::cluster::routes::Change;
use crate::context::partition::Context;
use crate::ids::{ActorId, ConnectionId, NodeId, Range, SessionId};
use crate::mail::IdleChannel;
use crate::peer::partition::{Answer, Report};
use crate::peer::{Announcement, Round, Traffic};
use crate::time::Instant;

pub(super) type ChannelKey = (ActorId, ConnectionId, Channel);

/// A digest that has yet to be answered.
struct Unanswered {
    /// Its channels, each with the time of its attach if the answer asks for one.
    channels: Vec<Planned>,
    /// Without an answer they all attach, this much later.
    patience: Duration,
}

type Planned = (Instant, ConnectionId, Channel);

#[derive(Default)]
pub(super) struct Rerouting {
    due: VecDeque<Step>,
    /// The idle channels, each with the time at which it is due.
    later: BTreeSet<Planned>,
    /// The digests by their numbers, and the last such number. Its remainder names the partition.
    digests: BTreeMap<u64, Unanswered>,
    last_digest: u64,
    /// How many messages this pass has sent again.
    resent: usize,
}

enum Step {
    /// The channel is to attach, and to send its messages again.
    Channel(ConnectionId, Channel),
    /// The control loop is to be told that the channels before have attached, in answer to this question.
    Answer(u64),
}

impl Rerouting {
    pub(super) fn new(partition: usize) -> Self {
        Self { last_digest: partition as u64, ..Self::default() }
    }

    fn make_due(&mut self, until: Instant) {
        while let Some(&(_, id, channel)) = self.later.first().filter(|(at, ..)| *at <= until) {
            self.later.pop_first();
            self.due.push_back(Step::Channel(id, channel));
        }
        while let Some(oldest) = self.digests.first_entry()
            && oldest.get().channels.last().is_none_or(|it| it.0 + oldest.get().patience <= until)
        {
            oldest.remove();
        }
    }

    fn send_digest(&mut self, cx: &mut Context, channels: &[(NodeId, Planned, IdleChannel)]) {
        let patience = patience_with_digests(cx);
        let planned = Vec::from_iter(channels.iter().map(|it| it.1));
        self.later.extend(planned.iter().map(|&(at, id, channel)| (at + patience, id, channel)));
        self.last_digest += ConnectionId::PARTITIONS as u64;
        self.digests.insert(self.last_digest, Unanswered { channels: planned, patience });
        let digest = channels.iter().map(|it| it.2.clone()).collect();
        let digest = Announcement::Digest(Round(self.last_digest), digest);
        cx.send(channels[0].0, Traffic::Announcement(digest));
    }
}

/// A late answer must cause no attaches, since those would make a full fleet later still.
fn patience_with_digests(cx: &Context) -> Duration {
    let round = cx.config.session_timeout / cx.config.tuning.gateway.refreshes_per_timeout;
    LONGEST_RESEND.min(round / 8)
}

impl Shared {
    pub(super) fn channels_to(&self, range: Range) -> impl Iterator<Item = ChannelKey> {
        let from = (range.first, ConnectionId(0), Channel(0));
        let to = (range.last, ConnectionId(u64::MAX), Channel(u32::MAX));
        self.by_actor.range(from..=to).copied()
    }
}

impl Connection {
    /// The channel as a digest names it, unless its attach would say more.
    fn digest_of(&mut self, cx: &Context, channel: Channel) -> Option<IdleChannel> {
        let state = self.channels.get_mut(&channel)?;
        let Stage::Bound(binding) = state.stage else { return None };
        let is_settled = matches!(state.flight, Flight::Open { .. })
            && state.download == Download::Live
            && state.unacked.is_empty()
            && state.older_bearers.is_empty()
            && state.presence.is_none_or(|it| it == Presence::Present)
            && !(state.has_new_bearer || state.is_resuming || state.leaving || state.is_closed);
        is_settled.then(|| {
            state.note_expiry(self.grant.has_expired(cx.now.wall));
            state.note_reported();
            IdleChannel {
                actor: state.actor,
                session: state.session,
                binding,
                epoch: self.epoch,
                ack: state.ack,
                delivered: state.delivered,
                received: state.received,
                window: state.delivery_window,
                has_expired_token: state.has_expired_token,
                is_watched: state.presence.is_some(),
                view: state.view_for_attach(),
            }
        })
    }
}

impl Gateway {
    pub(crate) fn follow_change(&mut self, cx: &mut Context, range: Range, change: Change) {
        match change {
            Change::Handoff => self.reroute_within(cx, range, IDLE_ATTACHES),
            Change::Loss => self.reroute(cx, range),
        }
    }

    /// Has the channels attach whose news was dropped.
    pub(crate) fn make_up_for(&mut self, cx: &mut Context, channels: BTreeSet<SessionId>) {
        self.rerouting.due.extend(channels.into_iter().filter_map(|session| {
            let id = self.by_session.get(&session.with_channel(Channel(0)))?;
            Some(Step::Channel(*id, session.channel()))
        }));
        self.reroute_some(cx);
    }

    /// Has the channels ask their actors what those lack, of which mail was dropped.
    pub(crate) fn call_back(&mut self, cx: &mut Context, channels: &[SessionId]) {
        for session in channels {
            if let Some(id) = self.by_session.get(&session.with_channel(Channel(0)))
                && let Some(connection) = self.connections.get_mut(id)
                && let Some(state) = connection.channels.get_mut(&session.channel())
                && state.is_waiting()
            {
                state.probe(cx, connection.epoch);
            }
        }
    }

    /// Reroutes all channels to the actors in `range` at once.
    pub(super) fn reroute(&mut self, cx: &mut Context, range: Range) {
        self.reroute_within(cx, range, Duration::ZERO);
    }

    /// The same, but the idle channels are spread over `span`.
    pub(super) fn reroute_within(&mut self, cx: &mut Context, range: Range, span: Duration) {
        let channels = self.shared.channels_to(range).collect();
        self.attach_within(cx, channels, span, |connection, state| {
            !span.is_zero() && state.is_holder_logged(connection.epoch) && state.mirror.is_none()
        });
        self.shared.disconnect_notices.reroute(cx, range);
    }

    /// Has these channels attach. The idle ones that `may_wait` are spread over a `span`, unless their digest settles them.
    pub(super) fn attach_within(
        &mut self,
        cx: &mut Context,
        channels: Vec<ChannelKey>,
        span: Duration,
        may_wait: impl Fn(&Connection, &ChannelState) -> bool,
    ) {
        let (idle, others): (Vec<_>, _) = channels.into_iter().partition(|(_, id, channel)| {
            let Some(connection) = self.connections.get(id) else { return false };
            (connection.channels.get(channel))
                .is_some_and(|it| !it.is_waiting() && may_wait(connection, it))
        });
        let rerouting = &mut self.rerouting;
        rerouting.due.extend(others.into_iter().map(|(_, id, channel)| Step::Channel(id, channel)));
        let (gap, mut named) = (span / idle.len().max(1) as u32, Vec::new());
        for (place, (actor, id, channel)) in (1..).zip(idle) {
            let planned = (cx.after(gap * place), id, channel);
            let digest = self.connections.get_mut(&id).and_then(|it| it.digest_of(cx, channel));
            match cx.routes.get(actor).zip(digest) {
                Some((route, digest)) => named.push((route.owner, planned, digest)),
                None => _ = rerouting.later.insert(planned),
            }
        }
        let by_owner = named.chunk_by(|one, other| one.0 == other.0);
        for channels in by_owner.flat_map(|it| it.chunks(CHANNELS_PER_DIGEST)) {
            rerouting.send_digest(cx, channels);
        }
        self.reroute_some(cx);
    }

    /// Takes the answer to a digest. Only the channels at these ascending places still attach.
    pub(crate) fn spare_attaches(&mut self, Round(number): Round, others: &[usize]) {
        let Rerouting { digests, later, .. } = &mut self.rerouting;
        let Some(Unanswered { channels, patience }) = digests.remove(&number) else { return };
        for (place, (at, id, channel)) in channels.into_iter().enumerate() {
            if later.remove(&(at + patience, id, channel)) && others.binary_search(&place).is_ok() {
                later.insert((at, id, channel));
            }
        }
    }

    /// Answers once the channels to this `owner` have attached, idle or not.
    pub(crate) fn answer_behind_attaches(
        &mut self,
        cx: &mut Context,
        owner: NodeId,
        question: u64,
    ) {
        let Rerouting { later, due, .. } = &mut self.rerouting;
        let leads_there = |(_, id, channel): &Planned| {
            let state = self.connections.get(id).and_then(|it| it.channels.get(channel));
            state.and_then(|it| cx.routes.get(it.actor)).is_some_and(|it| it.owner == owner)
        };
        due.extend(later.extract_if(.., leads_there).map(|(_, id, it)| Step::Channel(id, it)));
        due.push_back(Step::Answer(question));
        self.reroute_some(cx);
    }

    /// Idle channels wake no node. They go with its next pass, which is a tick away at most.
    pub(crate) fn begin_pass(&mut self, cx: &mut Context) {
        self.rerouting.resent = 0;
        self.rerouting.make_due(cx.now.instant);
        self.reroute_some(cx);
    }

    fn reroute_some(&mut self, cx: &mut Context) {
        while self.rerouting.resent < RESENT_PER_PASS {
            match self.rerouting.due.pop_front() {
                Some(Step::Channel(id, channel)) => {
                    let Some(connection) = self.connections.get_mut(&id) else { continue };
                    self.rerouting.resent +=
                        connection.channels.get(&channel).map_or(0, |it| it.unacked.len());
                    connection.resend(cx, id, channel, &mut self.shared.watched);
                }
                Some(Step::Answer(question)) => cx.report(Report::Answer(question, Answer::Yes)),
                None => return,
            }
        }
        cx.wake_now();
    }
}
