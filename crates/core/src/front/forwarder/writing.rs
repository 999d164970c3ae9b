//! A forwarder's writes to the front's record: to join, to claim, to leave, and to remove the dead.
//!
//! No write is repeated. Each tick works out afresh what the record should say.

use super::{Ending, Forwarder, Order};
use crate::api::directory::{FRONT, Outcome, Txn, TxnId, VERSION};
use crate::api::warning::Warning;
use crate::cluster::front_record::FrontRecord;
use crate::cluster::{records, upgrade};
use crate::driver::Action;
use crate::front::ebb::Ebb;
use crate::front::host_of;
use crate::time::Instant;

#[derive(Debug, Default)]
pub(super) struct Writing {
    submitted: u64,
    /// The last write, until its outcome comes.
    open: Option<FrontRecord>,
}

impl Forwarder {
    pub(super) fn write_record(&mut self, now: Instant) {
        if self.writing.open.is_some() {
            return;
        }
        if !self.is_listed() {
            let has_left = (self.order != Order::Stay).then_some(Ending::Left);
            let misfit =
                self.nodes.view.active_version.and_then(|it| upgrade::misfit(it, self.me.versions));
            let refusal = misfit.map(Ending::OtherVersion).or(self.conflict().map(Ending::Refused));
            self.ending = has_left.or(refusal);
        }
        // A directory that no node has joined may replace a lost one, and a key would keep it from being recovered.
        let is_unused = self.nodes.view.active_version.is_none() && !self.is_listed();
        if self.ending.is_some() || !self.nodes.view.reachable || is_unused {
            return;
        }
        let mut next = if self.is_listed() { self.reviewed(now) } else { self.joined() };
        if next != self.record {
            next.version += 1;
            // This expects the view's value, and not a peer's, which a recovered directory may lack.
            let (expect, write) =
                (self.nodes.view.entry(FRONT), records::entry(FRONT.into(), &next));
            self.writing = Writing { submitted: self.writing.submitted + 1, open: Some(next) };
            let txn =
                Txn { expect: vec![expect, self.nodes.view.entry(VERSION)], write: vec![write] };
            self.actions.push_back(Action::Directory(TxnId(self.writing.submitted), txn));
        }
    }

    pub(super) fn take_outcome(&mut self, id: TxnId, outcome: &Outcome) {
        let written = self.writing.open.take_if(|_| id.0 == self.writing.submitted);
        written.iter().filter(|_| *outcome == Outcome::Won).for_each(|record| self.learn(record));
    }

    /// The layout can change only while no running machine has another.
    fn conflict(&self) -> Option<String> {
        let forwarders = self.record.forwarders.iter().filter(|it| it.address != self.me.address);
        let forwarders = forwarders.map(|it| (&it.name, self.record.layout));
        let nodes = self.nodes.listed().filter_map(|it| Some((&it.name, it.terms.front?)));
        forwarders.chain(nodes).find_map(|(name, theirs)| self.layout.conflict(name, &theirs))
    }

    fn joined(&self) -> FrontRecord {
        let mut next = FrontRecord { layout: self.layout, ..self.record.clone() };
        // This process has that port, so an earlier run with the same address has ended.
        for earlier in self.record.forwarders.iter().filter(|it| it.address == self.me.address) {
            next.remove(earlier.id);
        }
        next.forwarders.push(self.me.clone());
        next
    }

    fn reviewed(&mut self, now: Instant) -> FrontRecord {
        let (mut next, me) = (self.record.clone(), self.me.id);
        for other in self.record.forwarders.clone() {
            // A holder that half of the nodes have lost has no lease either.
            let wins_a_tie = next.holder == Some(other.id) && self.is_fit(now);
            if other.id != me && self.nodes.have_lost(other.id, wins_a_tie) {
                next.remove(other.id);
                self.warn(Warning::RemovingForwarder { name: other.name });
            }
        }

        let is_needed = (next.holder == Some(me)
            && (next.source.is_none() || !self.can_hand_back()))
            || (next.source == Some(me) && self.ebb != Ebb::Quiet);
        match self.order {
            Order::Stay if next.is_vacant() && self.is_fit(now) => next.claim(me),
            // Its next run joins as a reserve.
            Order::Stay if self.tunnels.is_deaf() && next.forwarders.len() > 1 => {
                self.problem_as_holder(now).into_iter().for_each(|why| {
                    self.warn(Warning::FrontGivenUp { why });
                });
                next.remove(me)
            }
            Order::Stay => {}
            Order::Leave if is_needed && !self.nodes.are_none() => {
                next.forwarders.iter_mut().for_each(|it| it.is_leaving |= it.id == me)
            }
            Order::Leave | Order::Abandon => next.remove(me),
        }
        if next.holder == Some(me) && self.nodes.grant_a_lease(now) {
            // Clients may still come by way of the source.
            let Self { nodes, tunnels, .. } = &*self;
            let is_mute = |node| nodes.host(node).is_some_and(|it| !tunnels.is_open(it));
            next.unreached
                .retain(|it| next.source.is_some() || nodes.misses(*it, now) || is_mute(*it));
            let blocked =
                nodes.listed().filter(|it| host_of(it).is_some_and(|it| tunnels.is_blocked(it)));
            next.unreached.extend(nodes.unreached(now).chain(blocked.map(|it| it.id)));
        }
        next
    }
}
