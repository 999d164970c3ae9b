//! When a node takes clients, when it asks them to go elsewhere, and when it closes them.
//!
//! A load balancer goes on sending clients to a draining node until its health checks notice. If the
//! deadline allows, the node waits for that and serves them. From then on it refuses connections,
//! so that the balancer or the client's library tries another node, and asks its clients to hand over.

use std::sync::Arc;
use std::time::Duration;

use super::Node;
use crate::api::warning::Warning;
use crate::cluster::seating::Seating;
use crate::driver::Reports;
use crate::partition::Partition;
use crate::placer;

impl Node {
    /// Makes another partition for its clients. A node needs at least one, and all before it handles any event.
    pub fn add_partition(&mut self) -> Partition {
        let game = self.hosts.setup().game.clone();
        self.partitions.add(&mut self.cx, Box::new(move |actor| game.is_real_time(actor)))
    }

    pub(super) fn hear_partition(&mut self, reports: Reports) {
        let takes_clients = self.partitions.may_take_clients();
        for (subjects, why) in self.partitions.hear(&mut self.cx, reports) {
            let (count, example) = (subjects.len(), subjects[0].clone());
            self.cx.counters.connections_cut += count as u64;
            self.cx.warn(Warning::ClientsClosed { count, why, example });
            self.placement.drain.note_cut(subjects);
        }
        // The end of a drain waits for that.
        self.replan |= takes_clients && !self.partitions.may_take_clients();
    }

    pub(super) fn follow_seats(&mut self) {
        let cx = &mut self.cx;
        if Seating::is_wanted(&cx.me, &cx.config) && cx.seating.updates != cx.view.updates {
            let seating = Arc::new(Seating::of(&cx.view, &cx.me, &cx.config));
            cx.facts_mut().seating = seating.clone();
            self.hosts.change_setup(cx, |setup| setup.seating = seating);
        }
    }

    pub(super) fn takes_clients(&self) -> bool {
        self.membership.is_joined() && !self.placement.drain.is_over() && !self.is_last_call()
    }

    /// Whether the node is cut off from the cluster, alone or with a few others. It can then do nothing for its clients, who
    /// can't tell, since it still answers their pings.
    pub(super) fn is_stranded(&self) -> bool {
        self.liveness.is_isolated(&self.cx) && !self.log.has_lease(&self.cx)
    }

    /// Whether it drains, and has no door left to take its clients along.
    pub(super) fn drains_by_handover(&self) -> bool {
        self.cx.is_emptying() && !self.doors.must_move(&self.cx)
    }

    /// If every node drains, clients have nowhere better to go, and one may yet join.
    fn has_other_nodes(&self) -> bool {
        self.cx.view.active().any(|member| member.id() != self.cx.me.id)
    }

    /// Whether the clients that are still here are to be closed. That is no use while something else
    /// keeps the drain from ending, unless the node will be killed anyway.
    fn is_last_call(&self) -> bool {
        let is_due = self.cx.drain_deadline.filter(|it| it.is_last_call(self.cx.now.instant));
        self.placement.drain.is_refusing()
            && is_due.is_some_and(|it| it.is_firm() || self.waits_only_for_clients())
    }

    fn waits_only_for_clients(&self) -> bool {
        let is_replica = self.cx.view.writers_kept_by(&self.cx.me.name).next().is_some();
        self.cx.view.reachable
            && !self.has_work()
            && !is_replica
            && self.too_little_room().is_none()
    }

    pub(super) fn is_full(&self) -> bool {
        self.partitions.connection_count() >= self.cx.config.max_connections
    }

    /// The other nodes' room for clients, if the drain must wait for more. A node that will be killed
    /// at its deadline can't wait.
    pub(super) fn too_little_room(&self) -> Option<u64> {
        self.cx.drain_deadline.filter(|it| !it.is_firm())?;
        placer::room_for_clients(&self.cx).filter(|room| *room < self.partitions.connection_count())
    }

    /// What is left of the time that the load balancer is given to notice the drain.
    pub(super) fn notice_left(&self) -> Duration {
        let Self { cx, placement, .. } = self;
        let notice = cx.config.balancer.as_ref().map_or(Duration::ZERO, |it| it.notice);
        let deadline = cx.drain_deadline.filter(|it| it.allows_notice(&cx.config.tuning, notice));
        deadline
            .filter(|_| !placement.drain.is_inherited())
            .and(placement.drain.age(cx))
            .map_or(Duration::ZERO, |age| notice.saturating_sub(age))
    }

    pub(super) fn send_clients_away(&mut self) {
        let has_way_out = self.has_other_nodes();
        let leaves = self.drains_by_handover() && self.notice_left().is_zero() && has_way_out;
        self.placement.drain.set_refusing(&mut self.cx, leaves);
        if self.is_stranded() && has_way_out {
            self.partitions.ask_all_to_hand_over();
        } else if leaves && self.too_little_room() != Some(0) {
            self.close_clients();
            self.partitions.list_leavers(&self.cx);
        } else if self.doors.lacks_takers && has_way_out && self.too_little_room() != Some(0) {
            if self.gives_up_on_sockets() {
                self.cut_some();
            }
            self.partitions.list_leavers(&self.cx);
        } else {
            self.partitions.keep_clients(&self.cx);
        }
    }

    /// The last call for the sockets that no target has taken. Those that only lack room wait for more, if the node can.
    fn gives_up_on_sockets(&self) -> bool {
        let is_due = self.cx.drain_deadline.filter(|it| it.is_last_call(self.cx.now.instant));
        let is_in_vain =
            self.doors.has_bad_sockets && self.cx.view.reachable && !self.hosts.has_work();
        is_due.is_some_and(|it| it.is_firm() || is_in_vain)
    }

    fn close_clients(&mut self) {
        if self.is_last_call() {
            self.cut_some();
        } else {
            self.partitions.cut_vanished(&self.cx, self.placement.drain.connections_at_start());
        }
    }

    /// Closes one tick's part of the clients.
    fn cut_some(&mut self) {
        let ticks = self.cx.drain_deadline.map_or(1, |it| it.ticks_for_closing());
        let at_start = self.placement.drain.connections_at_start();
        self.partitions.cut_any(at_start.max(self.partitions.connection_count()).div_ceil(ticks));
    }

    /// Why the clients keep the drain from ending.
    pub(super) fn obstacle_of_clients(&self) -> Option<String> {
        if let Some(room) = self.too_little_room() {
            let clients = self.partitions.connection_count();
            return Some(format!(
                "{clients} clients must leave, and the other nodes have room for {room}; add a node or raise limits.connections"
            ));
        }
        self.drains_by_handover().then(|| self.partitions.obstacle(&self.cx)).flatten()
    }
}
