//! The shards that have just arrived, whose actors take nobody for away yet.
//!
//! An image names each session's holder as of the last attach that its actor took in. The client may
//! have gone to another node since, and the old one may be off. Its new node attaches again when it
//! learns the shard's route, which can take long if its view lags. So where that could matter, the new
//! owner *announces* the route to every member, whose answer follows its attaches on the link.
//!
//! An attach can also wait in mail that is late while the old node is switched off, or tells of the
//! connection's end. So then all actors here count as newcomers, and the announcement names no route.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::api::tuning::actors::{TIME_FOR_LATE_MAIL, TIME_TO_NAME_HOLDERS};
use crate::api::tuning::mail::LONGEST_RESEND;
use crate::cluster::records::ShardRecord;
use crate::cluster::routes::Route;
use crate::cluster::view::Member;
use crate::context::Context;
use crate::ids::{ActorId, NodeId, Range};
use crate::mail::resend;
use crate::peer::{Announcement, Round, Traffic};
use crate::time::Instant;

#[derive(Default)]
pub(super) struct Newcomers {
    all: Vec<Newcomer>,
    rounds: u64,
}

struct Newcomer {
    round: Round,
    route: Option<Route>,
    /// The earliest time for its roll call.
    due: Instant,
    /// Once it is announced: until when each member that has yet to answer is waited for, and the ticks so far.
    unanswered: Option<(BTreeMap<NodeId, Instant>, u32)>,
}

impl Newcomers {
    pub(super) fn add(&mut self, cx: &mut Context, record: ShardRecord) {
        self.all.retain(|it| it.route.is_none_or(|route| route.range != record.range));
        let due = cx.after(cx.pressure.stretch(TIME_TO_NAME_HOLDERS, Duration::ZERO));
        let newcomer = self.push(Some(record.into()), due);
        // A dead owner has sent no attach on, and tells nobody where its actors have gone.
        if record.source.is_none() {
            newcomer.announce(cx);
        }
    }

    pub(super) fn doubt_holders(&mut self, cx: &Context) {
        if !self.all.iter().any(|it| it.route.is_none() && it.unanswered.is_none()) {
            self.push(None, cx.now.instant);
        }
    }

    fn push(&mut self, route: Option<Route>, due: Instant) -> &mut Newcomer {
        self.rounds += 1;
        self.all.push(Newcomer { round: Round(self.rounds), route, due, unanswered: None });
        self.all.last_mut().expect("it was just added")
    }

    pub(super) fn contains(&self, id: ActorId) -> bool {
        self.all.iter().any(|it| it.range().contains(id))
    }

    /// Takes a member's answer, or else its word that the answer is on its way.
    pub(super) fn take_answer(&mut self, cx: &Context, from: NodeId, round: Round, is_final: bool) {
        let announced = self.all.iter_mut().filter(|it| it.round == round);
        for (nodes, _) in announced.flat_map(|it| &mut it.unanswered) {
            if is_final {
                nodes.remove(&from);
            } else {
                nodes.entry(from).and_modify(|until| *until = cx.after(TIME_FOR_LATE_MAIL));
            }
        }
    }

    /// Returns the ranges whose roll is to be called now. One that `may_lack_holders` is announced first.
    pub(super) fn tick(
        &mut self,
        cx: &mut Context,
        may_lack_holders: impl Fn(Range) -> bool,
    ) -> Vec<Range> {
        for newcomer in &mut self.all {
            let is_due = newcomer.unanswered.is_none() && cx.is_past(newcomer.due);
            if is_due && may_lack_holders(newcomer.range()) {
                newcomer.announce(cx);
            } else {
                newcomer.repeat_if_due(cx);
            }
        }
        self.all.extract_if(.., |it| it.has_waited_enough(cx)).map(|it| it.range()).collect()
    }
}

impl Newcomer {
    fn range(&self) -> Range {
        self.route.map_or(Range::ALL, |it| it.range)
    }

    fn announce(&mut self, cx: &mut Context) {
        let others = cx.view.members().map(Member::id);
        let others = others.filter(|node| *node != cx.me.id && !cx.view.is_dead(*node));
        let until = cx.after(cx.pressure.stretch(LONGEST_RESEND, Duration::ZERO));
        let until = until.max(self.due + LONGEST_RESEND);
        self.unanswered = Some((others.map(|node| (node, until)).collect(), 0));
        self.send(cx);
    }

    fn repeat_if_due(&mut self, cx: &mut Context) {
        let Some((nodes, ticks)) = &mut self.unanswered else { return };
        nodes.retain(|node, _| !cx.view.is_dead(*node));
        *ticks += 1;
        if resend::is_due(*ticks) {
            self.send(cx);
        }
    }

    fn send(&self, cx: &mut Context) {
        for &node in self.unanswered.iter().flat_map(|(nodes, _)| nodes.keys()) {
            cx.send(node, Traffic::Announcement(Announcement::Of(self.round, self.route)));
        }
    }

    /// A member that stays silent must not keep the news of all others' deaths back. To these actors its
    /// clients have by then been silent too. One that is only behind with its mail gets as long as a
    /// session's holder does.
    fn has_waited_enough(&self, cx: &Context) -> bool {
        let last = self.unanswered.iter().flat_map(|(nodes, _)| nodes.values()).max();
        let longest = self.due + LONGEST_RESEND.max(cx.config.session_timeout / 2);
        cx.is_past(last.map_or(self.due, |until| longest.min(*until)))
    }
}
