//! Whether clients get in at a door whose address the network may yet send astray.
//!
//! A request of a node that has failed can take effect after a later one. So for a while the owner looks out
//! for new connections. If none comes, it has its neighbours knock. That a knock is accepted would prove
//! nothing, since the kernel of a frozen node accepts it too. It must come here.

use crate::api::door::{DoorAction, Ownership};
use crate::api::tuning::doors::{CONTESTED_FOR, DARK_AFTER_ROUNDS, REACHABILITY_CHECK_ROUND};
use crate::api::tuning::liveness::WATCHERS;
use crate::context::Context;
use crate::driver::Action;
use crate::ids::NodeId;
use crate::peer::Traffic;
use crate::peer::door::DoorMessage;
use crate::time::Instant;

#[derive(Debug, Default)]
pub(super) struct ReachabilityCheck {
    until: Instant,
    next_round: Instant,
    /// Rounds are counted and not time, so that a node that was frozen doesn't take its doors for dark.
    rounds_without_visit: u32,
}

impl ReachabilityCheck {
    pub(super) fn begin(&mut self, cx: &Context) {
        self.until = cx.after(CONTESTED_FOR);
    }

    pub(super) fn is_kept(&self, cx: &Context) -> bool {
        !cx.is_past(self.until)
    }

    pub(super) fn note_visit(&mut self) {
        self.rounds_without_visit = 0;
    }

    /// Whether the address may lead elsewhere.
    pub(super) fn is_in_doubt(&self, cx: &Context) -> bool {
        self.is_kept(cx) && self.rounds_without_visit > DARK_AFTER_ROUNDS
    }

    /// Whether it does, since others have knocked in vain.
    pub(super) fn is_dark(&self, cx: &Context) -> bool {
        self.is_in_doubt(cx) && knockers(cx).next().is_some()
    }

    pub(super) fn advance(&mut self, cx: &mut Context, ownership: Ownership) {
        if !self.is_kept(cx) {
            return self.note_visit();
        }
        if !cx.is_past(self.next_round) {
            return;
        }
        if self.is_dark(cx) {
            self.begin(cx);
        }
        cx.act(Action::Door(ownership, DoorAction::AwaitVisit));
        if self.rounds_without_visit > 0 {
            for node in Vec::from_iter(knockers(cx)) {
                cx.send(node, Traffic::Door(ownership, DoorMessage::Knock));
            }
        }
        self.rounds_without_visit += 1;
        self.next_round = cx.after(REACHABILITY_CHECK_ROUND);
    }
}

/// These have links to this node already, since they watch it.
fn knockers(cx: &Context) -> impl Iterator<Item = NodeId> {
    let able = cx.view.ring_after(cx.me.id).filter(|it| it.is_working() && it.takes_doors);
    able.take(WATCHERS).map(|it| it.id())
}
