//! The shards that have just arrived, whose actors take nobody for away yet.
//!
//! An image names each session's holder as of the last attach that its actor took in. The client may
//! have gone to another node since, and the old one may be off. Its new node attaches again when it
//! learns the shard's route, which can take long if its view lags. So where that could matter, the new
//! owner *announces* the route to every member, whose answer follows its attaches on the link.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::api::tuning::actors::TIME_TO_NAME_HOLDERS;
use crate::api::tuning::mail::LONGEST_RESEND;
use crate::cluster::records::ShardRecord;
use crate::cluster::routes::Route;
use crate::cluster::view::Member;
use crate::context::Context;
use crate::ids::{ActorId, NodeId, Range};
use crate::mail::resend;
use crate::peer::{Announcement, Traffic};
use crate::time::Instant;

#[derive(Default)]
pub(super) struct Newcomers(Vec<Newcomer>);

struct Newcomer {
    route: Route,
    /// The earliest time for its roll call.
    due: Instant,
    /// Once its route is announced: the members that have yet to answer, and after how many ticks.
    unanswered: Option<(BTreeSet<NodeId>, u32)>,
}

impl Newcomers {
    pub(super) fn add(&mut self, cx: &mut Context, record: ShardRecord) {
        let due = cx.after(cx.pressure.stretch(TIME_TO_NAME_HOLDERS, Duration::ZERO));
        let mut newcomer = Newcomer { route: record.into(), due, unanswered: None };
        // A dead owner has sent no attach on, and tells nobody where its actors have gone.
        if record.source.is_none() {
            newcomer.announce(cx);
        }
        self.0.retain(|it| it.route.range != record.range);
        self.0.push(newcomer);
    }

    pub(super) fn contains(&self, id: ActorId) -> bool {
        self.0.iter().any(|it| it.route.range.contains(id))
    }

    pub(super) fn take_answer(&mut self, from: NodeId, route: Route) {
        let announced = self.0.iter_mut().filter(|it| it.route == route);
        announced.flat_map(|it| &mut it.unanswered).for_each(|(nodes, _)| _ = nodes.remove(&from));
    }

    /// Returns the ranges whose roll is to be called now. One that `may_lack_holders` is announced first.
    pub(super) fn tick(
        &mut self,
        cx: &mut Context,
        may_lack_holders: impl Fn(Range) -> bool,
    ) -> Vec<Range> {
        for newcomer in &mut self.0 {
            let is_due = newcomer.unanswered.is_none() && cx.is_past(newcomer.due);
            if is_due && may_lack_holders(newcomer.route.range) {
                newcomer.announce(cx);
            } else {
                newcomer.repeat_if_due(cx);
            }
        }
        self.0.extract_if(.., |it| it.has_waited_enough(cx)).map(|it| it.route.range).collect()
    }
}

impl Newcomer {
    fn announce(&mut self, cx: &mut Context) {
        let others = cx.view.members().map(Member::id);
        let others = others.filter(|node| *node != cx.me.id && !cx.view.is_dead(*node));
        self.unanswered = Some((others.collect(), 0));
        self.send(cx);
    }

    fn repeat_if_due(&mut self, cx: &mut Context) {
        let Some((nodes, ticks)) = &mut self.unanswered else { return };
        nodes.retain(|node| !cx.view.is_dead(*node));
        *ticks += 1;
        if resend::is_due(*ticks) {
            self.send(cx);
        }
    }

    fn send(&self, cx: &mut Context) {
        for &node in self.unanswered.iter().flat_map(|(nodes, _)| nodes) {
            cx.send(node, Traffic::Announcement(Announcement::Of(self.route)));
        }
    }

    /// A member that stays silent must not keep the news of all others' deaths back. To these actors its
    /// clients have by then been silent too.
    fn has_waited_enough(&self, cx: &Context) -> bool {
        let is_answered = self.unanswered.as_ref().is_none_or(|(nodes, _)| nodes.is_empty());
        cx.is_past(if is_answered { self.due } else { self.due + LONGEST_RESEND })
    }
}
