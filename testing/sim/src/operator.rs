//! The operator: gives orders, and switches a machine off the moment that its node says it may.

use std::collections::{BTreeMap, BTreeSet};

use decant_core::api::operator::{
    ClusterStatus, Command, Health, Location, Loss, NodeStatus, Refusal, Reply, Standing, Ticket,
};
use decant_core::driver::Event;
use decant_core::ids::{Generation, NodeId};
use decant_wire::Address;

use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::check::{Verdict, Violation, ensure};
use crate::faults::Fault;
use crate::game::address;
use crate::world::{Death, Disk, Happening, Host, World, name};

/// How long a drain may take while nothing fails.
const DRAIN_LIMIT: Micros = 90 * SECOND;

/// How many nodes are asked for their view of the whole cluster.
const MOST_VIEWS: usize = 10;

#[derive(Default)]
pub(crate) struct Operator {
    /// The orders that await a reply.
    orders: BTreeMap<Ticket, Command>,
    tickets: u64,
    /// The machines being drained, and since when.
    pub(crate) drains: BTreeMap<Host, Micros>,
    /// Those of them that have said that they are safe to switch off, and when that will be done.
    pub(crate) safe: BTreeMap<Host, Micros>,
    /// The nodes that have taken an order to drain, and no `uncordon` since.
    ordered_out: BTreeSet<NodeId>,
    /// The machines whose drains a story sees to.
    pub(crate) drains_of_story: std::collections::BTreeSet<Host>,
    pub(crate) statuses: BTreeMap<Host, NodeStatus>,
    /// For each node that was asked, what it finds unsettled about the cluster.
    pub(crate) doubts: BTreeMap<Host, Option<ClusterStatus>>,
    pub(crate) locations: Vec<Location>,
    /// The answer to the last move.
    pub(crate) moved: Vec<Location>,
    /// The answer to the last question about an actor, or why there is none.
    pub(crate) shown: Option<Result<Reply, Refusal>>,
    routes: BTreeMap<(Option<NodeId>, Address), Generation>,
    /// The first time that a status said of something that it makes no progress.
    pub(crate) standstill: Option<String>,
    /// Why the last move was called off, if one was.
    pub(crate) last_abort: Option<String>,
    /// Whether a disk has lost synced data, which the promises allow one to do.
    pub(crate) disk_lost: bool,
    /// In a story, whether it has accepted the loss of turns.
    pub(crate) has_salvaged: bool,
    pub(crate) destroyed: Option<Host>,
    /// Whether any node has stopped that was meant to stay.
    pub(crate) restarted: bool,
    /// Whether nodes start with the newer game.
    pub(crate) upgraded: bool,
    /// The ids of the nodes and forwarders that have run the older build of Decant.
    pub(crate) old_builds: Vec<String>,
    /// The nodes that are to stop once they have saved every actor, and since when.
    pub(crate) stopping: BTreeMap<NodeId, Micros>,
    /// The nodes that have taken an order to stop. Once all have, each stops and starts again.
    told_to_stop: BTreeSet<NodeId>,
    /// Those that have seen that all were told. They stop even if another node joins afterwards.
    pub(crate) sure_to_stop: BTreeSet<NodeId>,
    /// The nodes that have just said that their logs have every turn.
    pub(crate) saved: BTreeSet<NodeId>,
    /// Whether a node of the old game has stopped without saying so.
    pub(crate) has_killed: bool,
    /// Whether a node of the newer game has stopped without a drain.
    pub(crate) left_new_states: bool,
    /// Whether the release was undone at some time.
    pub(crate) went_back: bool,
    /// When an actor last waited for the newer game.
    pub(crate) last_waiting: Micros,
    /// What the last salvage was said to lose.
    pub(crate) loss: Option<Loss>,
}

impl World {
    pub(crate) fn order(&mut self, host: Host, command: Command) {
        self.give(host, command);
    }

    pub(crate) fn give(&mut self, host: Host, command: Command) -> Ticket {
        use Command::{Backup, Cluster, Find, SaveAll, Status, Where};
        if !matches!(command, Status | Cluster | Find(_) | Where(_) | Backup(_) | SaveAll) {
            self.note(|| format!("operator to n{host}: {command:?}"));
        }
        self.operator.tickets += 1;
        let ticket = Ticket(self.operator.tickets);
        self.operator.orders.insert(ticket, command.clone());
        self.post(host, Event::Command(ticket, command));
        ticket
    }

    /// The machines that are meant to stay, whether they run just now or not.
    pub(crate) fn staying(&self) -> Vec<Host> {
        let stays = |host: &Host| !self.machines[*host].retired;
        (0..self.machines.len())
            .filter(stays)
            .filter(|h| !self.operator.drains.contains_key(h))
            .collect()
    }

    pub(crate) fn drain(&mut self, host: Host) {
        let staying = self.staying();
        let may_drain = staying.contains(&host) && !self.machines[host].handicap.lacks_directory;
        if staying.len() > self.plan.fewest_nodes() && may_drain && !self.joins_the_zones(host) {
            self.operator.drains.insert(host, self.now());
            self.order(host, self.drain_order(host));
            self.agenda.after(0, Happening::PollDrain(host));
        }
    }

    /// Some drains are in a hurry. Those in which nothing excuses a reconnect have time for their
    /// clients.
    fn drain_order(&self, host: Host) -> Command {
        match (self.plan.seed + host as u64) % 3 {
            0 if self.plan.is_gentle() => Command::DrainWithin { ms: 40_000 },
            0 => Command::DrainWithin { ms: 2000 },
            _ => Command::Drain,
        }
    }

    pub(crate) fn cancel_drain(&mut self) {
        // An `uncordon` would also forbid a node without the store to empty itself.
        let mut hosts = self.operator.drains.keys().copied();
        if let Some(host) = hosts.rfind(|it| !self.machines[*it].handicap.lacks_store) {
            self.operator.drains.remove(&host);
            self.operator.safe.remove(&host);
            self.order(host, Command::Uncordon);
        }
    }

    pub(crate) fn move_actor(&mut self, from: Host) {
        let actor = address(self.rng.u32(self.plan.numbers()));
        let to = name(self.rng.usize(..self.machines.len()));
        let hold_ms = if self.rng.u8(..4) == 0 { self.rng.u64(..300) } else { 0 };
        self.order(from, Command::Move { actor, to, hold_ms });
    }

    /// Asks every node where the actors are, to see that no route ever gets older.
    pub(crate) fn survey_routes(&mut self) {
        let actors: Vec<_> = self.plan.numbers().map(address).collect();
        self.running()
            .into_iter()
            .for_each(|host| self.order(host, Command::Where(actors.clone())));
    }

    fn hear_locations(&mut self, host: Host, locations: Vec<Location>) -> Verdict {
        for Location { actor, generation, .. } in locations {
            let key = (self.node_on(host), actor.clone());
            let last = self.operator.routes.insert(key, generation).unwrap_or_default();
            ensure!(
                last <= generation,
                Routes,
                "n{host}'s route to {actor}: {last}, then {generation}"
            );
        }
        Ok(())
    }

    pub(crate) fn poll_drain(&mut self, host: Host) -> Verdict {
        let Some(&since) = self.operator.drains.get(&host) else { return Ok(()) };
        if self.operator.safe.get(&host).is_some_and(|at| *at <= self.now()) {
            return self.switch_off(host);
        }
        if self.plan.is_gentle() {
            let drain = self.operator.statuses.get(&host).map(|status| &status.drain);
            ensure!(self.now() - since < DRAIN_LIMIT, Progress, "n{host} is overdue: {drain:?}");
        }
        if !self.is_paused(host) {
            self.order(host, Command::Status);
        }
        let pause = (self.now() - since) / 20 + self.rng.u64(..20 * MILLISECOND);
        self.agenda.after(pause, Happening::PollDrain(host));
        Ok(())
    }

    pub(crate) fn hear_reply(
        &mut self,
        host: Host,
        ticket: Ticket,
        reply: Result<Reply, Refusal>,
    ) -> Verdict {
        let order = self.operator.orders.remove(&ticket);
        ensure!(order.is_some(), Contract, "n{host} replied twice to {ticket:?}");
        match (&order, self.node_on(host)) {
            _ if reply.is_err() => {}
            (Some(Command::Drain | Command::DrainWithin { .. }), node) => {
                self.operator.ordered_out.extend(node);
            }
            (Some(Command::Stop { .. }), node) => self.operator.told_to_stop.extend(node),
            // A stalled node may say "safe" just before it takes up an `uncordon` that has waited.
            (Some(Command::Uncordon), node) => {
                self.operator.safe.remove(&host);
                self.operator.ordered_out.retain(|it| Some(*it) != node);
            }
            _ => {}
        }
        match (order.expect("just checked"), reply) {
            (_, Ok(Reply::Status(status))) => return self.hear_status(host, *status),
            (_, Ok(Reply::Cluster(view))) => {
                let active =
                    view.members.iter().filter(|member| member.standing == Standing::Active);
                let settled = view.settled && active.count() == self.staying().len();
                self.operator.doubts.insert(host, (!settled).then_some(view));
            }
            (order @ Command::Move { .. }, Err(Refusal::NotOwner(owner)))
                if self.rng.u8(..8) > 0 =>
            {
                if let Some(owner) = (0..self.machines.len()).find(|&host| name(host) == owner) {
                    self.order(owner, order);
                }
            }
            (Command::Where(_), Ok(Reply::Locations(found))) if self.storming => {
                self.hear_locations(host, found)?
            }
            (Command::Where(_), Ok(Reply::Locations(found))) => self.operator.locations = found,
            (Command::Move { .. }, Ok(Reply::Locations(found))) => self.operator.moved = found,
            (
                Command::ListActors(_)
                | Command::ShowActor(_)
                | Command::Treat(..)
                | Command::Ordered(..),
                reply,
            ) => self.operator.shown = Some(reply),
            (Command::Find(query), reply) => return self.hear_found(ticket, query, reply),
            (_, Ok(Reply::Loss(loss))) => self.operator.loss = Some(loss),
            (_, Ok(Reply::Backup(status))) => self.hear_backup(status),
            (
                Command::Where(_) | Command::Backup(_) | Command::SaveAll | Command::Stop { .. },
                _,
            ) => {}
            (Command::FinishUpgrade, Ok(_)) if self.is_upgraded() => {
                self.totals.count("upgrades finished", 1)
            }
            (Command::FinishUpgrade, Err(Refusal::OlderBuildsRun(_))) => {
                self.totals.count("upgrades that an old build held up", 1)
            }
            (Command::Move { .. }, Ok(_)) => self.totals.named_moves += 1,
            (order, reply) => self.note(|| format!("n{host} to operator: {order:?}: {reply:?}")),
        }
        Ok(())
    }

    fn hear_status(&mut self, host: Host, status: NodeStatus) -> Verdict {
        let redirects = status.counters.max_redirects_per_move;
        ensure!(
            redirects <= 2 || !self.plan.is_gentle(),
            Routes,
            "{redirects} redirects for a move"
        );
        let has_lost_data = self.plan.is_ruinous()
            || self.operator.disk_lost
            || self.machines.iter().any(|it| it.disk.is_rotten);
        let tells_of_loss =
            |it: &&String| it.contains("no replica can read") || it.contains("log are lost");
        let claim = status.problems.iter().find(tells_of_loss);
        ensure!(has_lost_data || claim.is_none(), Progress, "no disk lost anything: {claim:?}");
        let mut said = status.problems.iter().chain(&status.warnings);
        // A drain does stand still for as long as a backup needs its log.
        let is_due = |it: &str| it.contains("a backup has yet") && self.has_just_backed_up();
        if let Some(alarm) = said.find(|it| it.contains("for ten seconds") && !is_due(it)) {
            self.operator.standstill.get_or_insert_with(|| format!("n{host}: {alarm}"));
        }
        if self.operator.stopping.contains_key(&status.id) && status.all_saved {
            return self.finish_clean_stop(host, status.id);
        }
        if self.operator.safe.contains_key(&host) {
            let is_empty = status.drain.as_ref().is_some_and(|it| it.replicas_left == 0);
            let is_empty = is_empty && status.ranges.is_empty();
            ensure!(is_empty, NothingLost, "n{host} was safe to switch off, and is {status:?}");
            return Ok(());
        }
        match (self.operator.drains.contains_key(&host), &status.drain) {
            (true, Some(_)) if status.health.state == Health::Emptying => {
                self.order(host, Command::Drain)
            }
            (false, Some(_)) if status.health.state == Health::Emptying => {
                self.totals.count("nodes seen emptying themselves", 1);
            }
            (true, Some(drain)) if drain.safe => return self.hear_that_it_is_safe(host),
            // The order was refused, or the node has restarted since.
            (true, None) => self.order(host, self.drain_order(host)),
            // The same, but it drains unasked. One that has taken the order must not need another.
            (true, Some(drain))
                if drain.blocked.as_ref().is_some_and(|it| it.contains("run `decant drain`"))
                    && !self.operator.ordered_out.contains(&status.id) =>
            {
                self.order(host, self.drain_order(host))
            }
            (false, Some(_)) if self.operator.drains_of_story.contains(&host) => {}
            (false, Some(_)) => self.order(host, Command::Uncordon),
            _ => {}
        }
        self.operator.statuses.insert(host, status);
        Ok(())
    }

    /// A machine may stall in the very maintenance that it was drained for.
    fn hear_that_it_is_safe(&mut self, host: Host) -> Verdict {
        self.note(|| format!("n{host} is safe to switch off"));
        let may_stall = self.storming && self.plan.faults.contains(&Fault::Pause);
        // A node that has only a copy of the store comes back by itself, unless it is ordered out.
        if !may_stall || self.objects.has_copy() || self.rng.bool() {
            return self.switch_off(host);
        }
        let until = self.now() + self.rng.u64(..4 * SECOND);
        self.machines[host].paused_until = until;
        self.operator.safe.insert(host, until + self.rng.u64(..2 * SECOND));
        self.totals.count("stalls of nodes that were safe to switch off", 1);
        Ok(())
    }

    fn switch_off(&mut self, host: Host) -> Verdict {
        self.totals.drains += 1;
        self.operator.saved.extend(self.node_on(host));
        self.retire(host)?;
        if self.rng.bool() {
            self.machines[host].disk = Disk::empty(&mut self.rng);
        }
        Ok(())
    }

    pub(crate) fn retire(&mut self, host: Host) -> Verdict {
        self.operator.drains.remove(&host);
        let machine = &mut self.machines[host];
        (machine.retired, machine.backup) = (true, None);
        self.stop(host, Death::PowerLoss)
    }

    /// Recovery does without a destroyed machine unless another replica has restarted too. Then the
    /// runbook has the operator start an empty one under its name.
    pub(crate) fn replace_destroyed_machine(&mut self) {
        let restarted = self.operator.restarted;
        if let Some(host) = self.operator.destroyed.take_if(|_| restarted) {
            self.machines[host].retired = false;
            self.start(host);
        }
    }

    /// A node that drains for its disk stays cordoned if it restarts itself, and the runbook has the
    /// operator end that. If no other node is active, players wait for it. Its status brings the order.
    pub(crate) fn look_for_a_node_to_uncordon(&mut self) {
        let mut processes = self.machines.iter().flat_map(|it| &it.process);
        if processes.all(|it| it.node.has_lasting_cordon()) {
            let (staying, running) = (self.staying(), self.running());
            for host in staying.into_iter().filter(|host| running.contains(host)) {
                self.order(host, Command::Status);
            }
        }
    }

    pub(crate) fn ask_for_statuses(&mut self) -> Verdict {
        self.operator.statuses.clear();
        self.operator.doubts.clear();
        for (number, host) in self.running().into_iter().enumerate() {
            self.order(host, Command::Status);
            if number < MOST_VIEWS {
                self.order(host, Command::Cluster);
            }
        }
        // A status needs an answer from each host's thread.
        let lag = if self.plan.lends_hosts { self.plan.thread_lag + MILLISECOND } else { 0 };
        self.run_for(MILLISECOND + lag)
    }

    /// For whoever reads the trace of a run that is stuck.
    pub(crate) fn show_statuses(&mut self) -> Verdict {
        self.ask_for_statuses()?;
        for (host, NodeStatus { health, drain, problems, warnings, .. }) in &self.operator.statuses
        {
            self.note(|| format!("STATUS n{host}: {problems:?} {warnings:?} {health:?} {drain:?}"));
        }
        Ok(())
    }

    pub(crate) fn unfinished_drain(&mut self) -> Result<Option<String>, Violation> {
        let Operator { drains, statuses, .. } = &self.operator;
        Ok(drains.keys().next().map(|host| format!("{:?}", statuses.get(host))))
    }

    /// Asks the nodes, and names a dead one that still has shards.
    pub(crate) fn unrecovered(&mut self) -> Result<Option<String>, Violation> {
        self.ask_for_statuses()?;
        let is_informed = |host: Host| !self.machines[host].handicap.lacks_directory;
        let views = self.operator.doubts.iter().filter(|(host, _)| is_informed(**host));
        let mut members = views.flat_map(|(_, view)| view).flat_map(|view| &view.members);
        let dead = members.find(|it| it.standing == Standing::Dead && it.shards > 0);
        Ok(dead.map(|member| format!("{member:?}")))
    }

    /// Asks the nodes, and says what keeps the cluster from being at rest.
    pub(crate) fn unrest(&mut self) -> Result<Option<String>, Violation> {
        self.ask_for_statuses()?;
        let Operator { drains, statuses, doubts, told_to_stop, sure_to_stop, .. } = &self.operator;
        if let Some(host) = drains.keys().next() {
            return Ok(Some(format!("n{host} is still draining: {:?}", statuses.get(host))));
        }
        let at_rest = |it: &NodeStatus| it.ready && it.moves.is_empty() && it.drain.is_none();
        if let Some(host) =
            self.staying().iter().find(|host| !statuses.get(host).is_some_and(at_rest))
        {
            return Ok(Some(format!("n{host} is busy: {:?}", statuses.get(host))));
        }
        if statuses.values().all(|status| told_to_stop.contains(&status.id))
            || statuses.values().any(|status| sure_to_stop.contains(&status.id))
        {
            return Ok(Some("all nodes were told to stop, and have yet to".into()));
        }
        let problems: Vec<_> = statuses.values().flat_map(|status| &status.problems).collect();
        let doubt = doubts.iter().find_map(|(host, view)| Some((host, view.as_ref()?)));
        Ok(doubt
            .map(|(host, view)| format!("n{host} sees no settled cluster: {problems:?}, {view:?}")))
    }
}
