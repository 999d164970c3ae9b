//! Applies the directory's changes to the view, and tells the parts that they concern.

use super::{Node, Stop};
use crate::api::directory::DirectoryEvent;
use crate::cluster::electorate::Electorate;
use crate::cluster::view::Changes;
use crate::cold_storage::Collector;
use crate::context::Facts;
use crate::driver::{Action, RestartReason};
use crate::hosts::HostOrder;
use crate::ids::NodeId;
use crate::peer::partition::Instruction;

impl Node {
    pub(super) fn handle_directory(&mut self, event: DirectoryEvent) {
        let cx = &mut self.cx;
        let key = cx.view.address_key();
        let changes = match event {
            DirectoryEvent::Snapshot(position, entries) => {
                cx.facts_mut().view.position = position;
                self.relays.take_snapshot(cx);
                cx.facts_mut().view.load(entries)
            }
            DirectoryEvent::Changed(update) => {
                cx.facts_mut().view.position = update.upto;
                self.relays.spread(cx, update.clone());
                cx.facts_mut().view.apply(update.entries.iter().cloned())
            }
            DirectoryEvent::Reached(count) => return self.relays.note_reached(cx, count),
            DirectoryEvent::Updated(directory_update) => {
                self.directory_updates.add(cx, directory_update);
                return self
                    .directory_updates
                    .share(cx, self.chain.replica_nodes().map(|it| it.id));
            }
            DirectoryEvent::Refreshed(request) => {
                cx.facts_mut().view.refreshed = request;
                Changes::default()
            }
            DirectoryEvent::Reachable(reachable) => {
                cx.facts_mut().view.reachable = reachable;
                if reachable {
                    let now = cx.now.instant;
                    cx.writes.hurry(now);
                }
                Changes::default()
            }
            DirectoryEvent::Outcome(id, outcome) => {
                cx.take_outcome(id, outcome);
                Changes::default()
            }
        };
        // Other nodes' moves are many, and matter only to a node that is leaving.
        self.replan |= cx.is_cordoned() || (changes.members && !self.log.is_open());
        if changes.members {
            let Facts { drains, me, view, config, now, .. } = cx.facts_mut();
            drains.follow(me.id, view, config, now.instant);
            let is_listed = cx.view.member(cx.me.id).is_some() && !cx.view.is_dead(cx.me.id);
            let others = cx.view.totals.living - usize::from(is_listed);
            // The first node to start again is alone, but can't commit until others have come.
            let others = others.max(cx.config.replicas / 2);
            if !cx.clock.knows_members() {
                cx.clock.electorate = Electorate::of(&cx.view, cx.config.replicas, cx.now.instant);
            }
            cx.clock.follow_members(others, &changes.died);
        }
        self.clock_writes.follow_record(cx);
        if changes.is_snapshot {
            cx.clock.witness(Collector::time_of_last_round(cx));
        }
        if changes.members || !changes.doors.is_empty() {
            self.doors.learn(cx, &mut self.partitions, &changes.doors);
            self.front.learn(cx, &changes.doors);
            self.partitions.outdate_alternatives(cx);
        }
        changes.bans.iter().for_each(|subject| self.partitions.follow_ban(cx, subject));
        if !changes.died.is_empty() {
            self.partitions.tell_all(Instruction::Died(changes.died.clone()));
        }
        if !changes.joined.is_empty() || !changes.died.is_empty() {
            self.hosts.order(cx, HostOrder::Members(changes.died.clone()));
        }
        if cx.view.address_key() != key && cx.view.is_founded() {
            let key = cx.view.address_key();
            self.hosts.change_setup(cx, |setup| setup.key = key);
        }
        if cx.view.pools.preferences != self.hosts.setup().pools {
            let preferences = cx.view.pools.preferences.clone();
            self.hosts.change_setup(cx, |setup| setup.pools = preferences);
        }
        if !changes.died.is_empty() && !self.stop.as_ref().is_some_and(Stop::is_general) {
            self.recovery.review(cx, &self.liveness);
        }
        self.quarantines.follow(cx, &mut self.hosts, &changes);
        let has_arrivals = changes.shards.iter().any(|shard| shard.owner == cx.me.id);
        changes.shards.into_iter().for_each(|shard| cx.routes.learn(shard.into()));
        // Their turns name their own seats. Other seats can wait for the tick.
        if has_arrivals {
            self.follow_seats();
        }
        self.update_links(changes.joined, changes.died);
        if changes.members {
            self.hosts.order(&mut self.cx, HostOrder::Releases);
            self.review_sick_nodes();
            self.relays.follow_members(&mut self.cx);
        }
        self.answer_drain_orders();
    }

    /// Links to the nodes that have joined, and drops the links to those that have died.
    fn update_links(&mut self, joined: Vec<NodeId>, died: Vec<NodeId>) {
        let cx = &mut self.cx;
        let me = cx.me.id;
        let is_small = cx.view.member_count() <= cx.config.tuning.fleet.all_link_up_to;
        for node in joined.into_iter().filter(|node| *node != me) {
            let address = cx.view.member(node).map(|member| member.identity().peer_address.clone());
            if let Some(address) = address {
                cx.act(match is_small {
                    true => Action::Link { node, address },
                    false => Action::LinkWhenNeeded { node, address },
                });
            }
        }
        for node in died {
            if node == cx.me.id && cx.expects_death {
                return Stop::conclude(cx);
            } else if node == cx.me.id {
                return cx.restart(RestartReason::DeclaredDead);
            }
            self.chain.forget_link(node);
            cx.act(Action::Unlink(node));
        }
    }
}
