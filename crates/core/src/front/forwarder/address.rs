//! When a forwarder takes the public address, and when it is rid of it.

use std::net::SocketAddrV4;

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
        Some(match self.nodes.one_behind(&self.record) {
            _ if is_giving && self.is_announced_elsewhere() => {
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
    fn is_announced_elsewhere(&self) -> bool {
        self.taken_by_another.is_some_and(|(generation, _)| generation == self.record.generation)
    }

    /// Whether packets come to that one too.
    fn is_relieved(&self) -> bool {
        self.taken_by_another == Some((self.record.generation, true))
    }

    pub(super) fn problem_as_holder(&self, now: Instant) -> Option<String> {
        if self.record.holder != Some(self.me.id) {
            None
        } else if !self.nodes.grant_a_lease(now) {
            Some("too few nodes answer it, so it neither announces the address nor answers ARP; see to the network".into())
        } else if self.tunnels.are_silent() {
            let port = self.layout.tunnel_port;
            Some(format!(
                "no node answers through its tunnel, so no client gets in; let UDP port {port} pass"
            ))
        } else {
            self.record.source.and(self.trial.problem(&self.kernel.applied))
        }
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
        if self.is_announced_elsewhere() {
            // The new holder waits for a packet, and there may be no client to send one.
            return self.knock(self.layout.address);
        }
        if is_source {
            self.try_tunnel();
        }
        if !self.nodes.grant_a_lease(now) {
            return;
        }
        let is_new = self.announcement.as_ref().is_none_or(|it| it.generation != generation);
        let may_announce = is_holder && (self.order == Order::Stay || !self.can_hand_back());
        // Without a source, players wait already, and no slow node may add to that.
        if may_announce && is_new && (self.record.source.is_none() || self.try_tunnel()) {
            self.announcement = Some(Announcement::new(generation, now));
        }
        if let Some(announcement) = &mut self.announcement {
            let is_due = may_announce && announcement.begin(now);
            let has_told = announcement.has_succeeded && announcement.generation == generation;
            self.act(FrontAction::AnswerArp(PING_INTERVAL));
            if has_told && self.record.source.is_some() && self.trial.arrival.begin() {
                self.act(FrontAction::Listen(FRONT_QUIET_TIME));
            }
            if is_due {
                self.act(FrontAction::Announce(generation));
            }
        }
    }

    /// Returns whether every node's replies come here.
    fn try_tunnel(&mut self) -> bool {
        if self.nodes.one_behind(&self.record).is_some() {
            return false;
        }
        let untried = self.trial.untried(&self.kernel.applied);
        untried.iter().for_each(|door| self.knock(*door));
        untried.is_empty()
    }

    fn knock(&mut self, at: SocketAddrV4) {
        if self.trial.knock(at) {
            self.act(FrontAction::Knock(at));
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
