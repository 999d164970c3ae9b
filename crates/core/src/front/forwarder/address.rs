//! When a forwarder takes the public address, and when it is rid of it.

use super::{Forwarder, Order};
use crate::api::front::FrontAction;
use crate::api::operator::Notice;
use crate::api::tuning::doors::FRONT_QUIET_TIME;
use crate::api::tuning::liveness::PING_INTERVAL;
use crate::api::warning::Warning;
use crate::driver::Action;
use crate::front::announcement::Announcement;
use crate::front::ebb::Ebb;
use crate::ids::Generation;
use crate::time::Instant;

impl Forwarder {
    /// Why it can't go yet, if it was told to.
    pub fn obstacle(&self) -> Option<String> {
        if self.order == Order::Stay || self.ending.is_some() {
            return None;
        }
        let (me, holder) =
            (Some(self.me.id), self.record.name(self.record.holder).unwrap_or_default());
        let is_giving = self.record.source == me && self.ebb != Ebb::Quiet;
        Some(match self.nodes.one_behind(self.record.generation) {
            _ if is_giving && self.is_relieved() => {
                format!("the network still sends {} here, not to {holder}", self.layout.address)
            }
            Some(node) if is_giving => {
                format!("{} doesn't send its replies to {holder} yet", node.name)
            }
            _ if is_giving => format!("{holder} has not taken the address yet"),
            _ if !self.nodes.view.reachable => "the directory is unreachable".into(),
            _ if self.record.holder == me => {
                "no other forwarder has claimed the address yet".into()
            }
            _ => return None,
        })
    }

    /// Whether the record's holder is another forwarder, which has told the network.
    fn is_relieved(&self) -> bool {
        self.taken_by_another == Some(self.record.generation)
    }

    /// Whether a holder can leave the address to its source, since it can't have told the network yet.
    pub(super) fn can_hand_back(&self) -> bool {
        let current =
            self.announcement.as_ref().filter(|it| it.generation == self.record.generation);
        self.record.source.is_some() && !current.is_some_and(Announcement::may_have_effect)
    }

    pub(super) fn tend_address(&mut self, now: Instant) {
        let (me, generation) = (Some(self.me.id), self.record.generation);
        let (is_holder, is_source) = (self.record.holder == me, self.record.source == me);
        if is_source && self.is_relieved() && self.ebb == Ebb::Unknown {
            self.ebb = Ebb::Listening;
            self.act(FrontAction::Listen(FRONT_QUIET_TIME));
        }
        if !(is_holder || is_source) || self.is_relieved() {
            return self.withdraw();
        }
        if !self.nodes.grant_a_lease(now) {
            return;
        }
        // Without a source, players wait already, and no slow node may add to that.
        let replies_come =
            self.record.source.is_none() || self.nodes.one_behind(generation).is_none();
        let is_new = self.announcement.as_ref().is_none_or(|it| it.generation != generation);
        let may_announce = is_holder && (self.order == Order::Stay || !self.can_hand_back());
        if may_announce && is_new && replies_come {
            self.announcement = Some(Announcement::new(generation, now));
        }
        if let Some(announcement) = &mut self.announcement {
            let is_due = may_announce && announcement.begin(now);
            self.act(FrontAction::AnswerArp(PING_INTERVAL));
            if is_due {
                self.act(FrontAction::Announce(generation));
            }
        }
    }

    pub(super) fn announced(
        &mut self,
        now: Instant,
        generation: Generation,
        result: Result<(), String>,
    ) {
        let Some(announcement) =
            self.announcement.as_mut().filter(|it| it.generation == generation)
        else {
            return;
        };
        let is_first = !announcement.has_succeeded;
        announcement.end(now, result.clone());
        match result {
            Err(why) => self.warn(Warning::FrontNotTaken { why }),
            Ok(()) if is_first => {
                let text = format!(
                    "the front {} is here, at generation {generation}",
                    self.layout.address
                );
                self.actions.push_back(Action::Notice(Notice::Info(text)));
            }
            Ok(()) => {}
        }
    }

    pub(super) fn withdraw(&mut self) {
        if let Some(announcement) = self.announcement.take() {
            self.act(FrontAction::Withdraw(announcement.generation));
        }
    }
}
