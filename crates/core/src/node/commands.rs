//! What a node does when an operator asks.

use std::time::Duration;

use super::Node;
use crate::api::Action;
use crate::api::operator::{Command, NodeStatus, Refusal, Reply, Ticket};
use crate::ids::ActorId;
use crate::placement::Drain;
use crate::status;

/// How many halted actors a status names, and how many in quarantine.
const ACTORS_NAMED: usize = 10;

impl Node {
    pub(super) fn handle_command(&mut self, ticket: Ticket, command: Command) {
        if let Some(reply) = self.run_command(ticket, command).transpose() {
            self.cx.act(Action::Reply(ticket, reply));
        }
    }

    /// `None` means that the reply comes later.
    fn run_command(&mut self, ticket: Ticket, command: Command) -> Result<Option<Reply>, Refusal> {
        let cx = &mut self.cx;
        match command {
            Command::Status => return Ok(Some(Reply::Status(Box::new(self.status())))),
            Command::Cluster => return Ok(Some(Reply::Cluster(status::cluster(cx)))),
            Command::Park(_) if !cx.config.hold_points => return Err(Refusal::HoldPointsOff),
            Command::Park(phase) => cx.park_at = Some(phase),
            Command::Unpark => (cx.park_at, cx.parked) = (None, None),
            _ if !self.membership.is_joined() => return Err(Refusal::NotReady),
            Command::Where(actors) => return Ok(Some(status::locate(cx, actors))),
            Command::Drain if cx.cordoned => {}
            Command::Drain => {
                if let Some(refusal) = Drain::refusal(cx, self.host.actor_count()) {
                    cx.counters.moves_refused +=
                        u64::from(refusal == Refusal::DirectoryUnreachable);
                    return Err(refusal);
                }
                self.begin_drain();
            }
            Command::Uncordon if self.disk_failure.is_some() => return Err(Refusal::DiskFailed),
            Command::Uncordon => {
                self.placement.drain.cancel(cx);
                self.replan = true;
            }
            Command::Move { actor, to, hold_ms } => {
                self.placement.order(cx, ticket, actor, &to, Duration::from_millis(hold_ms))?;
                return Ok(None);
            }
        }
        Ok(Some(Reply::Done))
    }

    fn status(&self) -> NodeStatus {
        let Self { cx, host, .. } = self;
        let moves: Vec<_> = self.handoffs.status(cx).chain(self.doors.moves(cx)).collect();
        let parked = cx.parked.as_ref().filter(|(id, _)| moves.iter().any(|it| it.id == *id));
        NodeStatus {
            name: cx.me.name.clone(),
            id: cx.me.id,
            ready: self.membership.is_joined() && self.log.is_open(),
            ranges: host.shards().map(|shard| shard.record.range).collect(),
            actors: host.actor_count() - host.remnant_count(),
            remnants: host.remnant_count(),
            state_bytes: host.census.state_bytes,
            connections: self.gateway.connection_count(),
            backlog: host.backlog(),
            drain: self.placement.drain.status(cx, self.remains(), self.drain_obstacle()),
            moves,
            parked: parked.map(|(_, parked)| parked.clone()),
            hottest: host.census.hottest.clone(),
            problems: self.problems(),
            counters: cx.counters.clone(),
        }
    }

    fn drain_obstacle(&self) -> Option<String> {
        let stranded = self.cx.cordoned && !self.doors.must_move(&self.cx);
        let plain = if stranded { self.gateway.plain_count() } else { 0 };
        let objection = self.placement.last_objection.as_ref().map(ToString::to_string);
        objection.or_else(|| self.doors.obstacle(&self.cx)).or_else(|| {
            (plain > 0).then(|| format!("{plain} clients can't hand over and their sockets can't move, so switching off would cut them"))
        })
    }

    /// Each node tells of its own actors, or all would have the problem.
    fn quarantined(&self) -> impl Iterator<Item = String> {
        let Self { cx, .. } = self;
        let is_mine =
            |actor| cx.view.shard(ActorId::of(actor)).is_some_and(|it| it.owner == cx.me.id);
        let mine = cx.view.quarantined().iter().filter(move |(actor, _)| is_mine(actor));
        mine.map(|(actor, name)| {
            format!("quarantined {actor}: {name:?} once never ended, and now fails")
        })
    }

    fn problems(&self) -> Vec<String> {
        let halted =
            self.host.census.halted.iter().take(ACTORS_NAMED).map(|it| format!("halted {it}"));
        let mut problems: Vec<_> = self.recovery.problems().chain(halted).collect();
        problems.extend(self.quarantined().take(ACTORS_NAMED));
        problems.extend(self.disk_failure.clone().into_iter().chain(self.doors.problems()));
        if self.membership.is_joined() && self.log.is_open() && self.log.is_stuck(&self.cx) {
            problems.push(
                "its log doesn't commit, so no turn runs; look at its keepers and its network"
                    .into(),
            );
        }
        problems
    }
}
