//! Telling actors that a client's connection has ended, until they have heard it.
//!
//! An actor would notice by itself only after many sweeps. So the news is sent again like any other
//! mail, though its connection is gone.

use std::collections::BTreeMap;

use decant_wire::{Binding, Code};

use super::Connection;
use super::channel::{Presence, Stage};
use crate::api::tuning::mail::LONGEST_RESEND;
use crate::context::Context;
use crate::ids::{ActorId, Range, SessionId};
use crate::mail::{Attempt, Epoch, Mail, News, Receipt, SessionMail};
use crate::time::Instant;

#[derive(Debug, Default)]
pub(crate) struct DisconnectNotices(BTreeMap<SessionId, DisconnectNotice>);

#[derive(Debug)]
struct DisconnectNotice {
    actor: ActorId,
    /// Mail needs this, and a join that was cut off has yet to learn it.
    binding: Option<Binding>,
    last_copy: Option<(Attempt, u32)>,
    news: SessionMail,
    /// For how many ticks it has had no answer, once it is sent.
    silent_ticks: Option<u32>,
    send_at: Instant,
    /// By then the actor has noticed the silence.
    forget_at: Instant,
}

impl DisconnectNotices {
    /// Takes leave of an ended connection's actors, for good if its client is plain.
    pub(super) fn add(&mut self, cx: &mut Context, connection: &Connection) {
        self.take_leave(cx, connection, false);
    }

    /// The same for good, because its grant no longer holds.
    pub(super) fn add_denied(&mut self, cx: &mut Context, connection: &Connection) {
        self.take_leave(cx, connection, true);
    }

    /// The same for one session, which a connection with this epoch may not resume.
    pub(super) fn add_not_covered(
        &mut self,
        cx: &mut Context,
        actor: ActorId,
        (session, binding): (SessionId, Binding),
        epoch: Epoch,
    ) {
        let mut disconnect_notice = DisconnectNotice {
            actor,
            binding: Some(binding),
            last_copy: None,
            news: SessionMail::Dismiss { epoch, is_denied: true },
            silent_ticks: None,
            send_at: cx.now.instant,
            forget_at: cx.after(cx.config.session_timeout),
        };
        disconnect_notice.send(cx, session);
        self.0.insert(session, disconnect_notice);
    }

    /// Prepares those of an exported connection, in case the node dies that it has gone to.
    pub(crate) fn keep_for(&mut self, cx: &Context, exported: &[u8]) {
        if let Some(connection) = super::unpack(cx, exported) {
            self.0.extend(Self::of(cx, &connection, false));
        }
    }

    /// Sends those that were kept.
    pub(super) fn add_kept(&mut self, cx: &mut Context, kept: Self) {
        for (session, mut disconnect_notice) in kept.0 {
            disconnect_notice.forget_at = cx.after(cx.config.session_timeout);
            self.0.entry(session).or_insert(disconnect_notice).send(cx, session);
        }
    }

    fn take_leave(&mut self, cx: &mut Context, connection: &Connection, is_denied: bool) {
        for (session, mut disconnect_notice) in Self::of(cx, connection, is_denied) {
            disconnect_notice.send(cx, session);
            self.0.insert(session, disconnect_notice);
        }
    }

    /// A client that was asked to hand over is probably on another node. So only the actors that watch
    /// presence are told, and only once they can know of that node. Then they ignore this.
    fn of(
        cx: &Context,
        connection: &Connection,
        is_denied: bool,
    ) -> Vec<(SessionId, DisconnectNotice)> {
        let mut disconnect_notices = Vec::new();
        let may_resume = !connection.plain && !is_denied;
        let is_in_doubt = may_resume && connection.may_have_handed_over(cx);
        // A new epoch, so that a late attach of this connection can't bring its client back.
        let epoch = Epoch { hops: connection.epoch.hops + 1, ..connection.epoch };
        let news = match may_resume {
            true if is_in_doubt => SessionMail::MayBeAway(epoch),
            true => SessionMail::Away(epoch),
            false => SessionMail::Dismiss { epoch, is_denied },
        };
        for state in connection.channels.values().filter(|it| it.flight.is_opened()) {
            // A page that ends can't wait for the acknowledgements that its leave waits for.
            let has_left =
                may_resume && state.leaving && !state.is_withdrawn && !state.is_finishing;
            let news =
                if has_left { SessionMail::Dismiss { epoch, is_denied } } else { news.clone() };
            let is_in_doubt = is_in_doubt && !has_left;
            let binding = match state.stage {
                Stage::Joining(_) => None,
                Stage::Claimed(_) => continue,
                Stage::Bound(_) if is_in_doubt && state.presence == Presence::Ignored => continue,
                Stage::Bound(binding) => Some(binding),
            };
            let disconnect_notice = DisconnectNotice {
                actor: state.actor,
                binding,
                last_copy: state.last_copy(),
                news,
                silent_ticks: None,
                send_at: if is_in_doubt { cx.after(LONGEST_RESEND) } else { cx.now.instant },
                forget_at: cx.after(cx.config.session_timeout),
            };
            disconnect_notices.push((state.session, disconnect_notice));
        }
        disconnect_notices
    }

    /// Takes leave of the actor of a channel that this news is about to close as halted. A halted actor
    /// can't note that itself.
    pub(super) fn add_if_halted(
        &mut self,
        cx: &Context,
        connection: &Connection,
        receipt: Receipt,
        news: &News,
    ) {
        if is_halt(news)
            && let Some(state) = connection.channels.get(&receipt.session.channel())
            && state.may_exist
            && state.binding() == Some(receipt.binding)
        {
            let disconnect_notice = DisconnectNotice {
                actor: state.actor,
                binding: state.binding(),
                last_copy: None,
                news: SessionMail::Halted(connection.epoch),
                silent_ticks: Some(0),
                send_at: cx.now.instant,
                forget_at: cx.after(cx.config.session_timeout),
            };
            self.0.insert(state.session, disconnect_notice);
        }
    }

    /// The session has a channel here again.
    pub(super) fn withdraw(&mut self, session: SessionId) {
        self.0.remove(&session);
    }

    pub(super) fn hear(&mut self, cx: &mut Context, receipt: Receipt, news: &News) {
        let Some(disconnect_notice) = self.0.get_mut(&receipt.session) else { return };
        let is_heard =
            matches!(news, News::DisconnectNotice) && disconnect_notice.silent_ticks.is_some();
        let has_session = is_halt(news) && disconnect_notice.binding.is_some();
        let is_closed = matches!(news, News::Closed(_)) && !has_session;
        if is_heard || is_closed || news.refuses(disconnect_notice.last_copy) {
            self.withdraw(receipt.session);
        } else if disconnect_notice.binding.is_none() && !matches!(news, News::Refused { .. }) {
            disconnect_notice.binding = Some(receipt.binding);
            disconnect_notice.send(cx, receipt.session);
        }
    }

    pub(super) fn reroute(&mut self, cx: &mut Context, range: Range) {
        let moved = self.0.iter_mut().filter(|(_, it)| range.contains(it.actor));
        moved.for_each(|(session, disconnect_notice)| disconnect_notice.send(cx, *session));
    }

    pub(super) fn tick(&mut self, cx: &mut Context) {
        self.0.retain(|session, disconnect_notice| {
            let ticks = disconnect_notice.silent_ticks.as_mut();
            if ticks.is_none_or(|ticks| cx.should_resend(disconnect_notice.actor, ticks)) {
                disconnect_notice.send(cx, *session);
            }
            !cx.is_past(disconnect_notice.forget_at)
        });
    }
}

impl DisconnectNotice {
    fn send(&mut self, cx: &mut Context, session: SessionId) {
        if let Some(binding) = self.binding.filter(|_| cx.is_past(self.send_at)) {
            cx.post(self.actor, Mail::Session(session, binding, self.news.clone()));
            self.silent_ticks.get_or_insert(0);
        }
    }
}

fn is_halt(news: &News) -> bool {
    matches!(news, News::Closed(why) if why.code == Code::Halted)
}
