//! A release of a newer game: clean stops, going back, and the actors that wait for it meanwhile.

use decant_core::api::actors::ActorName;
use decant_core::api::errors::Halt;
use decant_core::api::operator::Command;
use decant_core::ids::NodeId;

use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::check::{Verdict, ensure};
use crate::game::CHANGED_KIND;
use crate::world::{Death, Happening, Host, Process, World};

/// Whether a problem in a status names an actor that waits for the newer game.
pub(crate) fn names_a_wait(problem: &str) -> bool {
    problem.contains("start a node of such a build")
}

impl World {
    /// Undoes the release the hard way: kills its nodes, and starts the old game on them.
    pub(crate) fn go_back(&mut self, span: Micros) -> Verdict {
        self.note(|| "the release is undone".into());
        (self.operator.upgraded, self.operator.went_back) = (false, true);
        self.outdated().into_iter().try_for_each(|host| self.crash(host, span))
    }

    /// If the release stands undone, demands that the old game alone recovers every shard. Then
    /// makes the release again, for the actors that wait for it.
    pub(crate) fn come_forward_again(&mut self) -> Verdict {
        if self.operator.upgraded || !self.operator.went_back {
            return Ok(());
        }
        self.run_for(SECOND)?;
        self.wait_until("the old game doesn't take over", Self::unrecovered)?;
        self.totals.count("releases undone", 1);
        self.operator.upgraded = true;
        self.heal()
    }

    /// An actor may wait only for a build of which a node has died with what the actor needs.
    pub(crate) fn hear_of_waiting_actor(
        &mut self,
        host: Host,
        actor: &ActorName,
        why: &Halt,
    ) -> Verdict {
        self.operator.last_waiting = self.now();
        if let (Halt::WaitsForRelease(_), ActorName::Address(actor)) = (why, actor)
            && self.history().outgrown.contains(actor)
        {
            return Ok(());
        }
        let has_changed = matches!(actor, ActorName::Address(it) if it.kind() == CHANGED_KIND);
        ensure!(has_changed, Contained, "its kind is unchanged, n{host} halted {actor}: {why}");
        self.totals.count("actors that waited for a reader", 1);
        // A node that is given up while paused or cut off has died, though its process still runs.
        let mut processes = self.machines.iter().filter_map(|it| it.process.as_ref());
        let has_died = processes.any(|it| it.upgraded && self.directory.has_deposed(it.id));
        ensure!(
            self.operator.left_new_states || has_died,
            Contained,
            "after clean stops, n{host} halted {actor}: {why}"
        );
        Ok(())
    }

    /// Has the node save every actor. It restarts the moment that it says it has.
    pub(crate) fn stop_cleanly(&mut self, host: Host) {
        let now = self.now();
        let Some(node) = self.node_on(host) else { return };
        if self.operator.stopping.insert(node, now).is_none() {
            self.poll_stop(node);
        }
    }

    pub(crate) fn poll_stop(&mut self, node: NodeId) {
        let Some(host) = self.host_of(node) else { return };
        if !self.is_paused(host) {
            self.order(host, Command::SaveAll);
            self.order(host, Command::Status);
        }
        let waited = self.now() - self.operator.stopping[&node];
        let pause = waited / 5 + self.rng.u64(..20 * MILLISECOND);
        self.agenda.after(pause, Happening::PollStop(node));
    }

    pub(crate) fn finish_clean_stop(&mut self, host: Host, node: NodeId) -> Verdict {
        self.totals.count("clean stops", 1);
        self.operator.saved.insert(node);
        let pause = self.rng.u64(..SECOND);
        self.agenda.after(pause, Happening::Start(host));
        self.stop(host, Death::Killed)
    }

    fn outdated(&self) -> Vec<Host> {
        let is_old = |process: &Process| process.upgraded != self.operator.upgraded;
        let is_outdated = |host: &Host| self.machines[*host].process.as_ref().is_some_and(is_old);
        self.running().into_iter().filter(is_outdated).collect()
    }

    /// Restarts the nodes that still run the old game after the storm. They are killed only if an
    /// earlier one was, so that there are runs in which every stop is clean.
    pub(crate) fn restart_old_nodes(&mut self) -> Verdict {
        let kills = self.operator.has_killed && self.rng.bool();
        for host in self.outdated() {
            if kills {
                self.stop(host, Death::Killed)?;
            } else {
                self.stop_cleanly(host);
            }
        }
        Ok(())
    }

    /// Stops the nodes of the old game, once no actor has waited for a while.
    pub(crate) fn attend_to_waiting_actors(&mut self) -> Verdict {
        if !self.operator.upgraded {
            return Ok(());
        }
        self.ask_for_statuses()?;
        if !self.problems(names_a_wait).is_empty() {
            self.operator.last_waiting = self.now();
        }
        if self.now() > self.operator.last_waiting + 3 * SECOND {
            self.outdated().into_iter().for_each(|host| self.stop_cleanly(host));
        }
        Ok(())
    }

    /// The machines whose status has such a problem, and what it says.
    fn problems(&self, such: fn(&str) -> bool) -> Vec<(Host, String)> {
        let statuses = self.operator.statuses.iter();
        statuses
            .filter_map(|(host, it)| Some((*host, it.problems.iter().find(|it| such(it))?.clone())))
            .collect()
    }

    /// Waits until every node runs the new game, and no actor waits for the old one.
    pub(crate) fn finish_release(&mut self) -> Verdict {
        if !self.operator.upgraded {
            return Ok(());
        }
        // A recovered actor shows what it waits for only once its image has been fetched.
        self.run_for(SECOND)?;
        self.wait_until("the release doesn't end", |world| {
            let unrest = world.unrest()?;
            let waiting = world.problems(names_a_wait).pop().map(|(_, problem)| problem);
            let old = world.outdated().pop().map(|host| world.operator.statuses.get(&host));
            Ok(unrest.or(waiting).or(old.map(|status| format!("the old game runs: {status:?}"))))
        })
    }
}
