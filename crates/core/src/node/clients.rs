//! When a node takes clients, and when it asks them to go elsewhere.
//!
//! A load balancer goes on sending clients to a draining node until its health checks notice. So
//! behind one, the node takes logins to the end of its drain, asks for handovers only once the
//! balancer has had time to notice, and isn't safe to switch off while clients still arrive.

use std::time::Duration;

use super::Node;
use crate::api::client::ClientEvent;
use crate::api::operator::Notice;
use crate::context::TICK;
use crate::gateway;
use crate::ids::ConnectionId;

/// How many clients a drain asks in a tick, so that their handshakes don't come at once.
const HANDOVERS_PER_TICK: usize = 200;
/// How many clients a drain asks in a tick if all their handshakes go through one load balancer.
const HANDOVERS_PER_TICK_BEHIND_BALANCER: usize = 100;
/// A node with many clients goes faster, so that all are asked within this time.
const ASK_ALL_WITHIN: Duration = Duration::from_secs(15);
/// Clients that have not left in time are all disconnected within this time.
const CUT_ALL_WITHIN: Duration = Duration::from_secs(3);
/// A load balancer that has sent no client for this long is taken to have stopped. It is longer
/// than the libraries pause between two dials.
const BALANCER_SILENCE: Duration = Duration::from_secs(3);

impl Node {
    pub(super) fn handle_client(&mut self, id: ConnectionId, event: ClientEvent) {
        let is_login = matches!(event, ClientEvent::Opened { .. });
        if is_login && !self.takes_clients() {
            return gateway::refuse(&mut self.cx, id, gateway::unavailable());
        }
        self.gateway.handle(&mut self.cx, id, event);
        // Whoever was turned away loses nothing by a switch-off, and must not hold a drain.
        if is_login && self.gateway.has(id) {
            self.last_login = self.cx.now.instant;
        }
    }

    fn takes_clients(&self) -> bool {
        let is_fed = self.cx.config.balancer.is_some() && !self.placement.drain.is_over();
        let is_in_use = !self.cx.is_cordoned() || self.has_work() || is_fed;
        self.membership.is_joined() && is_in_use && !self.cuts_clients()
    }

    /// Whether the node is cut off from its peers. It can then do nothing for its clients, who
    /// can't tell, since it still answers their pings.
    pub(super) fn is_stranded(&self) -> bool {
        self.liveness.is_isolated(&self.cx) && !self.log.has_lease(&self.cx)
    }

    /// Whether it drains, and has no door left to take its clients along.
    fn drains_by_handover(&self) -> bool {
        self.cx.is_cordoned() && !self.doors.must_move(&self.cx)
    }

    /// If every node drains, clients have nowhere better to go, and one may yet join.
    fn has_other_nodes(&self) -> bool {
        self.cx.view.active().any(|member| member.id() != self.cx.me.id)
    }

    /// Whether the drain has waited as long as it may for clients to leave.
    fn cuts_clients(&self) -> bool {
        let times = self.placement.drain.age(&self.cx).zip(self.cx.config.cut_clients_after);
        times.is_some_and(|(age, limit)| age >= limit)
            && self.drains_by_handover()
            && self.has_other_nodes()
    }

    /// What is left of the time that the load balancer may take to notice the drain.
    pub(super) fn notice_left(&self) -> Duration {
        let times = self.cx.config.balancer.as_ref().zip(self.placement.drain.age(&self.cx));
        times.map_or(Duration::ZERO, |(balancer, age)| balancer.notice.saturating_sub(age))
    }

    /// Whether a load balancer may still send clients here, whose logins a switch-off would fail.
    pub(super) fn expects_clients(&self) -> bool {
        let is_recent = self.cx.now.instant.since(self.last_login) < BALANCER_SILENCE;
        self.cx.config.balancer.is_some()
            && (is_recent || !self.notice_left().is_zero())
            && !self.cuts_clients()
    }

    pub(super) fn send_clients_away(&mut self) {
        if self.cuts_clients() {
            return self.cut_clients();
        }
        let count = if self.is_stranded() {
            usize::MAX
        } else if !self.drains_by_handover() || !self.notice_left().is_zero() {
            return;
        } else if self.cx.config.balancer.is_some() {
            self.share_of_tick(ASK_ALL_WITHIN).max(HANDOVERS_PER_TICK_BEHIND_BALANCER)
        } else {
            self.share_of_tick(ASK_ALL_WITHIN).max(HANDOVERS_PER_TICK)
        };
        if self.has_other_nodes() {
            self.gateway.hand_over(&mut self.cx, count);
        }
    }

    fn cut_clients(&mut self) {
        let most = self.share_of_tick(CUT_ALL_WITHIN).max(HANDOVERS_PER_TICK);
        let cut = self.gateway.cut(&mut self.cx, most);
        if cut > 0 {
            self.placement.drain.note_cut(cut);
            self.cx.counters.connections_cut += cut;
            let news = format!("the drain cut {cut} clients that could neither move nor hand over");
            self.cx.notice(Notice::Warning(news));
        }
    }

    /// How many clients one tick must deal with, if all are to take no longer than `span`.
    fn share_of_tick(&self, span: Duration) -> usize {
        let all = self.placement.drain.connections_at_start().max(self.gateway.connection_count());
        (all as f64 * TICK.div_duration_f64(span)) as usize
    }

    /// Why the clients keep the drain from ending.
    pub(super) fn obstacle_of_clients(&self) -> Option<String> {
        let since_login = self.cx.now.instant.since(self.last_login);
        let times = self.cx.config.balancer.as_ref().zip(self.placement.drain.age(&self.cx));
        let came_late = times.is_some_and(|(balancer, age)| age > balancer.notice + since_login);
        if came_late && self.expects_clients() {
            return Some(
                "the load balancer still sends clients here; have its health check ask /readyz, \
                 and let balancer.notice_ms cover the time that it takes to fail"
                    .into(),
            );
        }
        self.drains_by_handover().then(|| self.gateway.obstacle(&self.cx)).flatten()
    }
}
