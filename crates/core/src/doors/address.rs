//! This node's hold on a door's address.

use std::time::Duration;

use super::reachability_check::ReachabilityCheck;
use crate::api::door::{DoorAction, DoorId, Ownership};
use crate::api::tuning::doors::{ANNOUNCE_AGAIN_AFTER, ANSWER_FOR, CALL_HOLDS_A_DRAIN_FOR};
use crate::api::warning::Warning;
use crate::context::Context;
use crate::driver::Action;
use crate::time::Instant;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Step {
    /// The door is to be opened, but not before then.
    Closed(Instant),
    Opening,
    /// It is open, and may be announced from then on.
    Open(Instant),
    /// The network is being told, since then.
    Announcing(Instant),
}

#[derive(Debug)]
pub(super) struct DoorAddress {
    step: Step,
    /// Whether the network should send the door's packets here.
    wanted: bool,
    /// When the network was told so.
    announced: Option<Instant>,
    repeat_after: Duration,
    reachability_check: ReachabilityCheck,
    renew_at: Instant,
    /// How many more connections the node had room for when the door opened.
    room: usize,
    /// Why the last try to open or announce failed.
    pub(super) failure: Option<String>,
}

impl DoorAddress {
    pub(super) fn new() -> Self {
        Self {
            step: Step::Closed(Instant(0)),
            wanted: false,
            announced: None,
            repeat_after: ANNOUNCE_AGAIN_AFTER.0,
            reachability_check: ReachabilityCheck::default(),
            renew_at: Instant(0),
            room: 0,
            failure: None,
        }
    }

    /// Has the driver serve every packet itself, from now on and under this ownership.
    pub(super) fn open(&mut self, cx: &mut Context, ownership: Ownership) {
        self.step = Step::Opening;
        cx.act(Action::Door(ownership, DoorAction::Open));
    }

    pub(super) fn room(&self) -> Option<usize> {
        matches!(self.step, Step::Open(_) | Step::Announcing(_)).then_some(self.room)
    }

    /// An announcement that is under way could overtake the target's, so only a drain cuts it short.
    pub(super) fn may_leave(&self, cx: &Context) -> bool {
        match self.step {
            Step::Open(_) => true,
            Step::Announcing(since) => {
                cx.is_emptying() && cx.is_past(since + CALL_HOLDS_A_DRAIN_FOR)
            }
            Step::Closed(_) | Step::Opening => false,
        }
    }

    /// Whether no client gets in, and this node has failed to change that.
    pub(super) fn is_forlorn(&self, cx: &Context) -> bool {
        self.failure.is_some() && self.reachability_check.is_dark(cx) && self.may_leave(cx)
    }

    pub(super) fn problem(&self, cx: &Context, door: DoorId) -> Option<String> {
        let is_dark = self.wanted && self.reachability_check.is_dark(cx);
        self.failure.clone().or(is_dark.then(|| match self.step {
            Step::Announcing(since) => format!(
                "no client gets in at door {door}, and announcing it has taken {} s so far; see to \
                 the hook, or drain this node",
                cx.now.instant.since(since).as_secs()
            ),
            _ => format!(
                "no client gets in at door {door}, though it was announced; see to the firewalls \
                 and the routes, as docs/doors.md describes"
            ),
        }))
    }

    pub(super) fn is_announced(&self) -> bool {
        self.announced.is_some()
    }

    pub(super) fn is_wanted(&self) -> bool {
        self.wanted
    }

    /// Whether an announcement may yet take effect after the next owner's.
    pub(super) fn is_contested(&self, cx: &Context) -> bool {
        self.reachability_check.is_kept(cx)
            || self.failure.is_some()
            || matches!(self.step, Step::Announcing(_))
    }

    /// Notes that a node may have died just after it announced the address. Forwarders go by generations, and aren't fooled.
    pub(super) fn contest(&mut self, cx: &Context) {
        if cx.config.front.is_none() {
            self.reachability_check.begin(cx);
            self.repeat_after = ANNOUNCE_AGAIN_AFTER.0;
        }
    }

    pub(super) fn visited(&mut self, cx: &Context) {
        if self.reachability_check.is_in_doubt(cx) {
            self.repeat_after = ANNOUNCE_AGAIN_AFTER.0;
        }
        self.reachability_check.note_visit();
    }

    pub(super) fn take(&mut self) {
        self.wanted = true;
    }

    /// Takes the address, or announces it again if the last time was long ago.
    pub(super) fn announce_again(&mut self, cx: &Context) {
        self.wanted = true;
        if self.begin_repeat(cx) {
            self.announced = None;
        }
    }

    fn begin_repeat(&mut self, cx: &Context) -> bool {
        let is_due = self.announced.is_some_and(|at| cx.is_past(at + self.repeat_after));
        if is_due {
            self.repeat_after = (self.repeat_after * 4).min(ANNOUNCE_AGAIN_AFTER.1);
        }
        is_due
    }

    pub(super) fn give_up(&mut self) {
        (self.wanted, self.announced, self.renew_at) = (false, None, Instant(0));
        self.reachability_check.note_visit();
        self.repeat_after = ANNOUNCE_AGAIN_AFTER.0;
    }

    pub(super) fn opened(&mut self, room: usize) {
        if self.step == Step::Opening {
            (self.step, self.room, self.failure) = (Step::Open(Instant(0)), room, None);
        }
    }

    pub(super) fn announced(&mut self, cx: &Context) {
        if matches!(self.step, Step::Announcing(_)) {
            (self.step, self.failure) = (Step::Open(Instant(0)), None);
            self.announced = self.wanted.then_some(cx.now.instant);
        }
    }

    pub(super) fn failed(&mut self, cx: &mut Context, ownership: Ownership, reason: String) {
        self.step = match self.step {
            Step::Opening => Step::Closed(cx.after(cx.config.tuning.doors.reopen_after)),
            Step::Announcing(_) => Step::Open(cx.after(cx.config.tuning.doors.reopen_after)),
            Step::Closed(_) | Step::Open(_) => return,
        };
        let warning = Warning::DoorNotServed { door: ownership.door, why: reason };
        self.failure = Some(warning.to_string());
        cx.warn(warning);
    }

    /// A node without a lease may have been declared dead, so it neither announces an address nor
    /// answers for one. It announces only a door that `stays`, or that could overtake the target's announcement.
    pub(super) fn advance(
        &mut self,
        cx: &mut Context,
        ownership: Ownership,
        lease_until: Instant,
        stays: bool,
    ) {
        if matches!(self.step, Step::Closed(at) if cx.is_past(at)) {
            self.open(cx, ownership);
        }
        if !self.wanted || cx.is_past(lease_until) {
            return;
        }
        if cx.is_past(self.renew_at) {
            let span = ANSWER_FOR.min(lease_until.since(cx.now.instant));
            self.renew_at = cx.after(span / cx.config.tuning.doors.renewals);
            cx.act(Action::Door(ownership, DoorAction::AnswerArp(span)));
        }
        if !stays {
            return self.reachability_check.note_visit();
        }
        self.reachability_check.advance(cx, ownership);
        let is_owed = self.announced.is_none() || self.failure.is_some();
        if matches!(self.step, Step::Open(at) if cx.is_past(at))
            && (is_owed || (self.reachability_check.is_in_doubt(cx) && self.begin_repeat(cx)))
        {
            self.step = Step::Announcing(cx.now.instant);
            cx.act(Action::Door(ownership, DoorAction::Announce));
        }
    }
}
