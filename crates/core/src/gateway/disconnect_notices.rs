//! Telling actors that a client's connection or channel has ended, until they have heard it.
//!
//! This is the only way in which such an end reaches an actor. The news is sent again like any other
//! mail, though its channel is gone.

use std::collections::BTreeMap;

use decant_wire::{Binding, Channel, Code};

use super::Connection;
use super::channel::{ChannelState, Stage};
use crate::api::tuning::mail::LONGEST_RESEND;
use crate::context::partition::Context;
use crate::ids::{ActorId, NodeId, Range, SessionId};
use crate::mail::{Attempt, Epoch, Mail, News, Receipt, SessionMail};
use crate::time::Instant;
use crate::version::Since;

#[derive(Debug, Default)]
pub(super) struct DisconnectNotices {
    unheard: BTreeMap<SessionId, DisconnectNotice>,
    /// Those of the connections that have moved to a node, in case it dies before this time.
    moved: Vec<(NodeId, Instant, DisconnectNotices)>,
}

#[derive(Debug)]
struct DisconnectNotice {
    actor: ActorId,
    /// Mail needs this, and a join that was cut off has yet to learn it.
    binding: Option<Binding>,
    last_copy: Option<(Attempt, u32)>,
    epoch: Epoch,
    end: End,
    /// For how many ticks it has had no answer, once it is sent.
    silent_ticks: Option<u32>,
    send_at: Instant,
    /// By then the actor asks for the session by itself.
    forget_at: Instant,
}

/// What has become of a session's client. See the [`SessionMail`] of the same name.
#[derive(Debug, Clone, Copy)]
enum End {
    Away,
    MayBeAway,
    Dismiss {
        is_denied: bool,
    },
    /// A `Dismiss` that is the gateway's own doing.
    Expire,
    Halted,
}

impl DisconnectNotices {
    /// Takes leave of an ended connection's actors, for good if its client is plain.
    pub(super) fn add(&mut self, cx: &mut Context, connection: &Connection) {
        Self::of(cx, connection, false).into_iter().for_each(|it| self.insert(cx, it));
    }

    /// The same for good, because its grant no longer holds.
    pub(super) fn add_denied(&mut self, cx: &mut Context, connection: &Connection) {
        Self::of(cx, connection, true).into_iter().for_each(|it| self.insert(cx, it));
    }

    /// Takes leave of the actor of a channel that was closed with this code, while its connection goes on.
    pub(super) fn add_closed(
        &mut self,
        cx: &mut Context,
        connection: &mut Connection,
        state: &ChannelState,
        code: Code,
    ) {
        let end = match state.binding() {
            _ if !state.may_exist || !state.flight.is_opened() => return,
            // A halted actor can't note that it has refused the channel.
            Some(_) if code == Code::Halted => End::Halted,
            _ if state.is_closed => return,
            // A library that misses the close repeats its join on its next connection.
            None if !connection.plain => End::Away,
            _ if state.leaving => End::Dismiss { is_denied: false },
            _ => End::Expire,
        };
        // The news has an epoch to itself, between this channel's attaches and those of a later one.
        let epoch = Epoch { hops: connection.epoch.hops + 1, ..connection.epoch };
        connection.epoch.hops += 2;
        self.insert(cx, DisconnectNotice::of(cx, state, (epoch, end)));
    }

    /// Prepares those of an exported connection, in case the node dies that it has gone to.
    pub(super) fn keep_for(&mut self, cx: &Context, connection: &Connection) {
        self.unheard.extend(Self::of(cx, connection, false));
    }

    /// Sends those that were kept.
    pub(super) fn add_kept(&mut self, cx: &mut Context, kept: Self) {
        for (session, mut notice) in kept.unheard {
            notice.forget_at = cx.after(cx.config.session_timeout);
            self.insert(cx, (session, notice));
        }
    }

    /// Keeps them beyond the end of their move, since the `target` may yet die before its attaches get through.
    /// By then it may have passed the sockets on, so they only raise a doubt, which any attach of the target overrules.
    pub(super) fn keep_after_move(&mut self, cx: &Context, target: NodeId, mut kept: Self) {
        for notice in kept.unheard.values_mut() {
            (notice.epoch.hops, notice.end) = (notice.epoch.hops - 1, End::MayBeAway);
        }
        self.moved.push((target, cx.after(cx.config.session_timeout), kept));
    }

    fn insert(&mut self, cx: &mut Context, (session, mut notice): (SessionId, DisconnectNotice)) {
        if self.unheard.get(&session).is_none_or(|other| other.epoch <= notice.epoch) {
            cx.claim_session(session.with_channel(Channel(0)));
            notice.send(cx, session);
            self.unheard.insert(session, notice);
        }
    }

    /// A client that was asked to hand over is probably on another node. So only the actors that watch
    /// presence are told, and only once they can know of that node. Then they ignore this.
    fn of(
        cx: &Context,
        connection: &Connection,
        is_denied: bool,
    ) -> Vec<(SessionId, DisconnectNotice)> {
        let may_resume = !connection.plain && !is_denied;
        // A new epoch, so that a late attach of this connection can't bring its client back.
        let epoch = Epoch { hops: connection.epoch.hops + 1, ..connection.epoch };
        let opened = connection.channels.values().filter(|it| it.flight.is_opened());
        let notices = opened.filter_map(|state| {
            // A page that ends can't wait for the acknowledgements that its leave waits for.
            let has_left = state.leaving && !state.is_withdrawn && !state.is_finishing;
            let end = match state.stage {
                Stage::Claimed(_) => return None,
                _ if !may_resume || has_left => End::Dismiss { is_denied },
                _ if !connection.may_have_handed_over(cx) => End::Away,
                Stage::Bound(_) if state.presence.is_none() => return None,
                _ => End::MayBeAway,
            };
            Some(DisconnectNotice::of(cx, state, (epoch, end)))
        });
        notices.collect()
    }

    /// The session has a channel here again.
    pub(super) fn withdraw(&mut self, session: SessionId) {
        self.unheard.remove(&session);
    }

    pub(super) fn has(&self, session: SessionId) -> bool {
        self.unheard.contains_key(&session)
    }

    /// The same for any channel of the session with this channel 0.
    pub(super) fn has_any(&self, session: SessionId) -> bool {
        self.unheard.range(session..=session.with_channel(Channel(u32::MAX))).next().is_some()
    }

    pub(super) fn hear(&mut self, cx: &mut Context, receipt: Receipt, news: &News) {
        let Some(notice) = self.unheard.get_mut(&receipt.session) else { return };
        let is_over = match news {
            News::DisconnectNotice(epoch) => {
                notice.silent_ticks.is_some() && *epoch >= notice.epoch
            }
            News::Closed(why) => why.code != Code::Halted || notice.binding.is_none(),
            _ => news.refuses(notice.last_copy),
        };
        if is_over {
            self.withdraw(receipt.session);
        } else if notice.binding.is_none() && !matches!(news, News::Refused { .. }) {
            notice.binding = Some(receipt.binding);
            notice.send(cx, receipt.session);
        }
    }

    pub(super) fn reroute(&mut self, cx: &mut Context, range: Range) {
        let moved = self.unheard.iter_mut().filter(|(_, it)| range.contains(it.actor));
        moved.for_each(|(session, notice)| notice.send(cx, *session));
    }

    pub(super) fn tick(&mut self, cx: &mut Context) {
        self.unheard.retain(|session, notice| {
            let ticks = notice.silent_ticks.as_mut();
            if ticks.is_none_or(|ticks| cx.should_resend(notice.actor, false, ticks)) {
                notice.send(cx, *session);
            }
            !cx.is_past(notice.forget_at)
        });
        self.moved.retain(|(_, until, _)| !cx.is_past(*until));
        let lost = self.moved.extract_if(.., |(target, ..)| cx.dead.contains(target));
        Vec::from_iter(lost).into_iter().for_each(|(.., kept)| self.add_kept(cx, kept));
    }
}

impl DisconnectNotice {
    fn new(
        cx: &Context,
        actor: ActorId,
        binding: Option<Binding>,
        (epoch, end): (Epoch, End),
    ) -> Self {
        let send_at =
            if let End::MayBeAway = end { cx.after(LONGEST_RESEND) } else { cx.now.instant };
        let forget_at = cx.after(cx.config.session_timeout);
        Self { actor, binding, last_copy: None, epoch, end, silent_ticks: None, send_at, forget_at }
    }

    fn of(cx: &Context, state: &ChannelState, news: (Epoch, End)) -> (SessionId, Self) {
        let notice = Self::new(cx, state.actor, state.binding(), news);
        (state.session, Self { last_copy: state.last_copy(), ..notice })
    }

    fn send(&mut self, cx: &mut Context, session: SessionId) {
        let Some(binding) = self.binding.filter(|_| cx.is_past(self.send_at)) else { return };
        let news = match self.end {
            End::Away => SessionMail::Away(self.epoch),
            End::MayBeAway => SessionMail::MayBeAway(self.epoch),
            End::Dismiss { is_denied } => {
                SessionMail::Dismiss { epoch: self.epoch, is_denied, has_expired: Since::default() }
            }
            End::Expire => {
                let has_expired = Since::new(cx.outlook.version, ());
                SessionMail::Dismiss { epoch: self.epoch, is_denied: false, has_expired }
            }
            End::Halted => SessionMail::Halted(self.epoch),
        };
        cx.post(self.actor, Mail::Session(session, binding, news));
        self.silent_ticks.get_or_insert(0);
    }
}
