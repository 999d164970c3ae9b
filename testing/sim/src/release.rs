//! A release of a newer game: clean stops, and the two ways out for actors that wait for the old one.

use decant_core::api::operator::Command;
use decant_core::ids::NodeId;

use crate::agenda::{MILLISECOND, SECOND};
use crate::check::Verdict;
use crate::world::{Death, Happening, Host, Process, World};

impl World {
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
        let kills = self.operator.left_turns && self.rng.bool();
        self.operator.accepts_replays = self.rng.bool();
        for host in self.outdated() {
            if kills {
                self.stop(host, Death::Killed)?;
            } else {
                self.stop_cleanly(host);
            }
        }
        Ok(())
    }

    /// Does what the nodes' status advises for actors that wait for the old game: accepts the new
    /// one's replay, or else runs a node of the old game until none waits.
    pub(crate) fn attend_to_waiting_actors(&mut self) -> Verdict {
        if !self.operator.upgraded {
            return Ok(());
        }
        self.ask_for_statuses()?;
        for (host, _) in self.waiting_actors() {
            self.operator.last_waiting = self.now();
            if self.operator.accepts_replays {
                self.history().may_replay_others.extend(self.node_on(host));
                self.order(host, Command::AcceptReplay(1));
            } else if self.outdated().is_empty() {
                self.totals.count("old versions brought back", 1);
                let host = self.add_machine();
                self.start_version(host, false);
            }
        }
        if self.now() > self.operator.last_waiting + 3 * SECOND {
            self.outdated().into_iter().for_each(|host| self.stop_cleanly(host));
        }
        Ok(())
    }

    /// The machines whose status names an actor that waits for a version, and what it says.
    pub(crate) fn waiting_actors(&self) -> Vec<(Host, String)> {
        let waits = |problem: &&String| problem.contains("it waits for version");
        let statuses = self.operator.statuses.iter();
        statuses
            .filter_map(|(host, it)| Some((*host, it.problems.iter().find(waits)?.clone())))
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
            let waiting = world.waiting_actors().pop().map(|(_, problem)| problem);
            let old = world.outdated().pop().map(|host| world.operator.statuses.get(&host));
            Ok(unrest.or(waiting).or(old.map(|status| format!("the old game runs: {status:?}"))))
        })
    }
}
