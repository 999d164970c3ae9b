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
pub(crate) struct Farewells(BTreeMap<SessionId, Farewell>);

#[derive(Debug)]
struct Farewell {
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

impl Farewells {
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
        let mut farewell = Farewell {
            actor,
            binding: Some(binding),
            last_copy: None,
            news: SessionMail::Dismiss { epoch, is_denied: true },
            silent_ticks: None,
            send_at: cx.now.instant,
            forget_at: cx.after(cx.config.session_timeout),
        };
        farewell.send(cx, session);
        self.0.insert(session, farewell);
    }

    /// Prepares those of an exported connection, in case the node dies that it has gone to.
    pub(crate) fn keep_for(&mut self, cx: &Context, exported: &[u8]) {
        if let Some(connection) = super::unpack(cx, exported) {
            self.0.extend(Self::of(cx, &connection, false));
        }
    }

    /// Sends those that were kept.
    pub(super) fn add_kept(&mut self, cx: &mut Context, kept: Self) {
        for (session, mut farewell) in kept.0 {
            farewell.forget_at = cx.after(cx.config.session_timeout);
            self.0.entry(session).or_insert(farewell).send(cx, session);
        }
    }

    fn take_leave(&mut self, cx: &mut Context, connection: &Connection, is_denied: bool) {
        for (session, mut farewell) in Self::of(cx, connection, is_denied) {
            farewell.send(cx, session);
            self.0.insert(session, farewell);
        }
    }

    /// A client that was asked to hand over is probably on another node. So only the actors that watch
    /// presence are told, and only once they can know of that node. Then they ignore this.
    fn of(cx: &Context, connection: &Connection, is_denied: bool) -> Vec<(SessionId, Farewell)> {
        let mut farewells = Vec::new();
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
            let farewell = Farewell {
                actor: state.actor,
                binding,
                last_copy: state.last_copy(),
                news,
                silent_ticks: None,
                send_at: if is_in_doubt { cx.after(LONGEST_RESEND) } else { cx.now.instant },
                forget_at: cx.after(cx.config.session_timeout),
            };
            farewells.push((state.session, farewell));
        }
        farewells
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
            let farewell = Farewell {
                actor: state.actor,
                binding: state.binding(),
                last_copy: None,
                news: SessionMail::Halted(connection.epoch),
                silent_ticks: Some(0),
                send_at: cx.now.instant,
                forget_at: cx.after(cx.config.session_timeout),
            };
            self.0.insert(state.session, farewell);
        }
    }

    /// The session has a channel here again.
    pub(super) fn withdraw(&mut self, session: SessionId) {
        self.0.remove(&session);
    }

    pub(super) fn hear(&mut self, cx: &mut Context, receipt: Receipt, news: &News) {
        let Some(farewell) = self.0.get_mut(&receipt.session) else { return };
        let is_heard = matches!(news, News::Farewell) && farewell.silent_ticks.is_some();
        let has_session = is_halt(news) && farewell.binding.is_some();
        let is_closed = matches!(news, News::Closed(_)) && !has_session;
        if is_heard || is_closed || news.refuses(farewell.last_copy) {
            self.withdraw(receipt.session);
        } else if farewell.binding.is_none() && !matches!(news, News::Refused { .. }) {
            farewell.binding = Some(receipt.binding);
            farewell.send(cx, receipt.session);
        }
    }

    pub(super) fn reroute(&mut self, cx: &mut Context, range: Range) {
        let moved = self.0.iter_mut().filter(|(_, it)| range.contains(it.actor));
        moved.for_each(|(session, farewell)| farewell.send(cx, *session));
    }

    pub(super) fn tick(&mut self, cx: &mut Context) {
        self.0.retain(|session, farewell| {
            let ticks = farewell.silent_ticks.as_mut();
            if ticks.is_none_or(|ticks| cx.should_resend(farewell.actor, ticks)) {
                farewell.send(cx, *session);
            }
            !cx.is_past(farewell.forget_at)
        });
    }
}

impl Farewell {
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
