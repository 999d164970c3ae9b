//! A release of a newer game: clean stops, going back, and the ways out for actors that wait for a
//! build that no node runs.

use decant_core::api::actors::ActorName;
use decant_core::api::errors::Halt;
use decant_core::api::operator::Command;
use decant_core::ids::{BuildId, NodeId};

use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::check::{Verdict, ensure};
use crate::game::CHANGED_KIND;
use crate::world::{Death, Happening, Host, Process, World};

/// Whether a problem in a status names an actor that waits for the old build or the new one.
pub(crate) fn names_a_wait(problem: &str) -> bool {
    let builds = [(1, 1), (1, 2), (2, 2)].map(|it| Halt::WaitsForBuild(it.0, BuildId(it.1)));
    let mut waits = (0..=2).map(Halt::WaitsForReader).chain(builds);
    waits.any(|why| problem.contains(&why.to_string()))
}

fn names_a_wait_for_the_old_game(problem: &str) -> bool {
    problem.contains(&Halt::WaitsForBuild(1, BuildId(1)).to_string())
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
        let operator = &self.operator;
        let (what, upgraded, was_left) = match why {
            Halt::WaitsForBuild(_, BuildId(1)) => {
                ("actors that waited for a version", false, operator.left_turns)
            }
            Halt::WaitsForBuild(..) => {
                ("actors that waited for a version", true, operator.left_new_turns)
            }
            _ => {
                let has_changed =
                    matches!(actor, ActorName::Address(it) if it.kind() == CHANGED_KIND);
                ensure!(
                    has_changed,
                    Contained,
                    "its kind is unchanged, n{host} halted {actor}: {why}"
                );
                ("actors that waited for a reader", true, operator.left_new_states)
            }
        };
        self.totals.count(what, 1);
        self.operator.last_waiting = self.now();
        // A node that is given up while paused or cut off has died, though its process still runs.
        let mut processes = self.machines.iter().filter_map(|it| it.process.as_ref());
        let has_died =
            processes.any(|it| it.upgraded == upgraded && self.directory.has_deposed(it.id));
        ensure!(
            was_left || has_died,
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
        if !self.problems(names_a_wait).is_empty() {
            self.operator.last_waiting = self.now();
        }
        for (host, _) in self.problems(names_a_wait_for_the_old_game) {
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
