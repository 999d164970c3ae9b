//! What a node does when an operator asks.

use std::time::Duration;

use super::{Node, Stop, status};
use crate::api::actors::{OrderedRemedy, Remedy};
use crate::api::backup::BackupOrder;
use crate::api::operator::{Command, Phase, Refusal, Reply, Ticket};
use crate::api::orders::Order;
use crate::api::tuning::limits::LONGEST_DEADLINE;
use crate::api::tuning::operator::LONGEST_ORDER;
use crate::driver::Action;
use crate::hosts::HostOrder;
use crate::load::Deadline;

impl Node {
    pub(super) fn handle_command(&mut self, ticket: Ticket, command: Command) {
        if let Some(reply) = self.run_command(ticket, command, None).transpose() {
            self.cx.act(Action::Reply(ticket, reply));
        }
    }

    fn set_hold_point(&mut self, phase: Option<Phase>) {
        self.hosts.order(&mut self.cx, HostOrder::HoldPoint(phase));
        self.doors.holds.set(phase);
    }

    /// `None` means that the reply comes later.
    fn run_command(
        &mut self,
        ticket: Ticket,
        command: Command,
        order: Option<Order>,
    ) -> Result<Option<Reply>, Refusal> {
        let cx = &mut self.cx;
        match command {
            Command::Status => {
                self.hosts.order(cx, HostOrder::Survey(ticket));
                self.hosts.hear(cx, &mut self.log);
                self.answer_surveys();
                return Ok(None);
            }
            Command::Cluster => {
                return Ok(Some(Reply::Cluster(status::cluster(cx, !self.membership.is_joined()))));
            }
            Command::Connections(filter) => {
                self.partitions.list(ticket, filter);
                return Ok(None);
            }
            Command::LastAlive(node) => {
                let age = self.liveness.last_alive(node).map(|at| cx.now.instant.since(at));
                return Ok(Some(Reply::LastAlive(
                    age.map(|it| it.as_micros().div_ceil(1000) as u64),
                )));
            }
            Command::Park(_) if !cx.config.hold_points => return Err(Refusal::HoldPointsOff),
            Command::Park(phase) => self.set_hold_point(Some(phase)),
            Command::Unpark => self.set_hold_point(None),
            Command::SaveAll => {
                self.is_stopping = true;
                self.hosts.order(cx, HostOrder::SaveAll);
            }
            Command::Stop { .. } if self.began_with_replicas && !self.membership.is_joined() => {
                return Err(Refusal::NotReady);
            }
            Command::Stop { within_ms } => {
                let deadline = cx.after(Duration::from_millis(within_ms).min(LONGEST_DEADLINE));
                self.stop.get_or_insert_with(|| Stop::new(deadline));
            }
            _ if !self.membership.is_joined() => return Err(Refusal::NotReady),
            Command::Ordered(order, _) if order.has_expired(cx.clock.time()) => {
                return Err(Refusal::Expired);
            }
            Command::Ordered(order, command) => {
                return self.run_command(ticket, *command, Some(order));
            }
            Command::Where(actors) => return Ok(Some(cx.locate(actors))),
            Command::ListActors(request) => {
                self.hosts.order(cx, HostOrder::List(ticket, request));
                return Ok(None);
            }
            Command::Find(query) => {
                return self.run_command(
                    ticket,
                    Command::FindFor(query, Default::default()),
                    order,
                );
            }
            Command::FindFor(query, origin) => {
                self.searches.begin(cx, &self.hosts.setup().taggings, ticket, (query, origin))?;
                return Ok(None);
            }
            Command::ShowActor(actor) => {
                self.hosts.order(cx, HostOrder::Show(ticket, actor));
                return Ok(None);
            }
            Command::PeekAtActor(actor) => {
                self.hosts.order(cx, HostOrder::Peek(ticket, actor));
                return Ok(None);
            }
            Command::Treat(..)
                if order.is_some_and(|it| it.until > cx.clock.time() + LONGEST_ORDER) =>
            {
                return Err(Refusal::ExpiresTooLate);
            }
            Command::Treat(_, Remedy::Settle(it)) if it.until > cx.clock.time() + LONGEST_ORDER => {
                return Err(Refusal::ExpiresTooLate);
            }
            Command::Treat(actor, remedy) => {
                let remedy = OrderedRemedy { remedy, order }.into();
                self.hosts.order(cx, HostOrder::Treat(ticket, actor, remedy));
                return Ok(None);
            }
            Command::Backup(step) => {
                if let BackupOrder::Cut(number) = step {
                    self.backup.cut(cx, (&self.log, &self.chain, &self.hosts), number);
                }
                let status = self.backup.obey(cx, step, order.map(|it| it.id));
                self.placement.drain.note_backup(cx, self.backup.needs_log());
                return Ok(Some(Reply::Backup(status)));
            }
            Command::Salvage { dead, start_empty } => {
                let loss = self.recovery.salvage(cx, dead, start_empty);
                return Ok(Some(loss.map_or(Reply::Done, Reply::Loss)));
            }
            Command::Drain => {
                let deadline = Deadline::by_default(&cx.config.tuning, cx.now.instant);
                self.order_drain(ticket, deadline);
                return Ok(None);
            }
            Command::DrainWithin { ms } => {
                let within = Duration::from_millis(ms).min(LONGEST_DEADLINE);
                let deadline = Deadline::firm(within, cx.now.instant);
                self.order_drain(ticket, deadline);
                return Ok(None);
            }
            Command::SetClock => return self.clock_writes.set_clock(cx, ticket),
            Command::AcceptStore => self.accept_store(),
            Command::FinishUpgrade => {
                self.finish_upgrade(ticket);
                return Ok(None);
            }
            Command::KeepCordon => {
                self.keep_cordon(ticket);
                return Ok(None);
            }
            Command::Uncordon if self.disk_failure.is_some() => return Err(Refusal::DiskFailed),
            Command::Uncordon if self.proof.has_failed() => return Err(Refusal::OtherStore),
            Command::Uncordon => {
                self.checkup.keep();
                self.cancel_drain_orders();
                self.cancel_drain();
            }
            Command::Move { actor, to, hold_ms } => {
                self.placement.request_move(
                    cx,
                    ticket,
                    actor,
                    &to,
                    Duration::from_millis(hold_ms),
                )?;
                return Ok(None);
            }
        }
        Ok(Some(Reply::Done))
    }
}
