//! How late the mail is between this node and those that hold its actors' clients.
//!
//! A client must not answer for that. Its resume or its confirmations may be among the mail that waits, and so may its
//! deliveries. So a node that says that it waits, or whose clients fall behind, is sent an *echo*, which goes both ways as mail.
//!
//! After this node has stood still itself, all that has waited for it is delivered at once. So every holder is late for as long again.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::api::operator::Standing;
use crate::api::tuning::actors::TIME_FOR_LATE_MAIL;
use crate::api::tuning::credit::{LAGS_PER_PORTION, LONGEST_WAIT_FOR_A_PORTION};
use crate::api::tuning::liveness::TIMEOUTS_STALLED;
use crate::api::tuning::mail::{LATE_ECHO, STANDSTILL};
use crate::context::Context;
use crate::ids::NodeId;
use crate::mail::resend;
use crate::peer::{Announcement, Round, Traffic};
use crate::time::Instant;

#[derive(Default)]
pub(super) struct Echoes {
    nodes: BTreeMap<NodeId, Watched>,
    rounds: u64,
    last_tick: Option<Instant>,
    catching_up_until: Instant,
}

#[derive(Default)]
struct Watched {
    is_wanted: bool,
    until: Instant,
    /// The echo that has yet to come back, when it was first sent, and the ticks since.
    awaited: Option<(Round, Instant, u32)>,
    /// How long the last late one took, and until when that counts. What a link has dropped meanwhile is sent again by then.
    last_lag: (Duration, Instant),
    /// The same for the latest that was late, however short. It lasts from one late echo to the next.
    latest_lag: (Duration, Instant),
}

impl Echoes {
    /// Has the next tick send this node one, unless one is on its way.
    pub(super) fn want(&mut self, cx: &Context, node: NodeId) {
        if node != cx.me.id {
            let watched = self.nodes.entry(node).or_default();
            (watched.is_wanted, watched.until) = (true, cx.after(TIME_FOR_LATE_MAIL));
        }
    }

    pub(super) fn hear(&mut self, cx: &Context, from: NodeId, round: Round) {
        let watched = self.nodes.get_mut(&from);
        let Some(it) = watched.filter(|it| it.awaited.is_some_and(|it| it.0 == round)) else {
            return;
        };
        if it.wait(cx) > it.recent_lag(cx) {
            it.last_lag = (it.wait(cx), cx.after(TIME_FOR_LATE_MAIL));
        }
        if !it.wait(cx).is_zero() {
            it.latest_lag = (it.wait(cx), cx.after(TIME_FOR_LATE_MAIL));
        }
        it.awaited = None;
    }

    pub(super) fn tick(&mut self, cx: &mut Context) {
        let gap = self.last_tick.replace(cx.now.instant).map(|it| cx.now.instant.since(it));
        if let Some(gap) = gap.filter(|it| *it > STANDSTILL) {
            self.catching_up_until = self.catching_up_until.max(cx.after(gap));
        }
        self.nodes.retain(|_, it| !cx.is_past(it.until.max(it.last_lag.1)));
        for (&node, watched) in &mut self.nodes {
            if watched.awaited.is_none() && std::mem::take(&mut watched.is_wanted) {
                self.rounds += 1;
                watched.awaited = Some((Round(cx.host.mark(self.rounds)), cx.now.instant, 0));
            }
            let Some((round, _, ticks)) = &mut watched.awaited else { continue };
            if resend::is_due(*ticks) && !cx.view.is_dead(node) {
                cx.send(node, Traffic::Announcement(Announcement::Echo(*round)));
            }
            *ticks += 1;
        }
    }

    /// How long a node's mail for this one may have been waiting.
    pub(super) fn lag_of(&self, cx: &Context, node: NodeId) -> Duration {
        self.nodes.get(&node).map_or(Duration::ZERO, |it| it.wait(cx).max(it.recent_lag(cx)))
    }

    /// The same for each living node whose mail has lately been late, without a gap while it stays so.
    ///
    /// Actors wait for several of these, so each has an upper bound. Nobody is declared dead without the directory, so
    /// a node then gets only the time that a frozen one would have had.
    pub(super) fn lags(&self, cx: &Context) -> impl Iterator<Item = (NodeId, Duration)> {
        let longest_wait = match cx.view.reachable {
            true => LONGEST_WAIT_FOR_A_PORTION,
            false => LONGEST_WAIT_FOR_A_PORTION.min(cx.config.failure_timeout * TIMEOUTS_STALLED),
        };
        let lags = self.nodes.iter().map(move |(&node, it)| {
            let (lag, until) = it.latest_lag;
            let latest = if cx.is_past(until) { Duration::ZERO } else { lag };
            (node, self.lag_of(cx, node).max(latest).min(longest_wait / LAGS_PER_PORTION))
        });
        lags.filter(|&(node, lag)| {
            !lag.is_zero() && cx.view.member(node).is_some() && !cx.view.is_dead(node)
        })
    }

    /// The nodes whose clients' confirmations may be held up. Those of a draining one confirm nothing while they hand over.
    pub(super) fn late_holders(&self, cx: &Context) -> impl Iterator<Item = NodeId> {
        let is_active =
            |node| cx.view.member(node).is_some_and(|it| it.standing == Standing::Active);
        let late = self
            .nodes
            .iter()
            .filter(move |(node, it)| !it.wait(cx).is_zero() || !is_active(**node));
        let all = (!cx.is_past(self.catching_up_until)).then(|| cx.view.members());
        late.map(|(node, _)| *node).chain(all.into_iter().flatten().map(|it| it.id()))
    }
}

impl Watched {
    /// How long its echo has been on its way, if that is late.
    fn wait(&self, cx: &Context) -> Duration {
        let wait = self.awaited.map(|(_, sent, _)| cx.now.instant.since(sent));
        wait.filter(|it| *it > LATE_ECHO).unwrap_or_default()
    }

    fn recent_lag(&self, cx: &Context) -> Duration {
        if cx.is_past(self.last_lag.1) { Duration::ZERO } else { self.last_lag.0 }
    }
}
