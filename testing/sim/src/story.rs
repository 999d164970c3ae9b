//! The course of a run: founding, storm, healing, rest, and the verdict.

use std::collections::BTreeSet;

use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::check::{Verdict, Violation, check_actors, check_backlogs, check_channels, ensure};
use crate::faults::Fault;
use crate::game::{LONG_TIMER_MS, REPEATS, address, registrar};
use crate::world::{Death, Happening, World, is_pack};

/// How long a healed cluster has to come to rest, drains included.
const PATIENCE: Micros = 90 * SECOND;

/// How long a cluster that has lost too much is watched for wrongdoing.
const AFTERMATH: Micros = 15 * SECOND;

/// An actor that can't run drops its letters, and their senders try again this often.
const LONGEST_RESEND: Micros = 4 * SECOND;

/// No timer of the game is further off than this, unless the plan has long ones.
const LONGEST_TIMER: Micros = REPEATS as u64 * SECOND;

impl World {
    pub(crate) fn tell_story(&mut self) -> Verdict {
        self.found()?;
        self.open_front()?;
        self.storm()?;
        self.drain_without_the_store()?;
        self.heal()?;
        if self.plan.is_ruinous() {
            self.run_for(AFTERMATH)?;
            self.ask_all(self.plan.numbers().map(address))?;
            self.run_for(SECOND)?;
            return self.judge(false);
        }
        self.come_forward_again()?;
        self.mend_front()?;
        self.endure()?;
        self.wait_until("the players can't finish", Self::players_left)?;
        self.wait_until("the cluster doesn't come to rest", Self::unrest)?;
        self.run_for(self.lingers_until.saturating_sub(self.now()))?;
        self.wait_until("a backup goes on", |world| Ok(world.is_backing_up().then(String::new)))?;
        self.finish_release()?;
        self.run_for((self.last_stall() + LONGEST_RESEND).saturating_sub(self.now()))?;
        self.mend_the_game()?;
        self.wait_until("the actors don't come to rest", Self::actors_busy)?;
        self.history().is_at_rest = true;
        self.check_count_of_parked()?;
        self.empty_limbo()?;
        self.objects.empty_limbo();
        self.collect_garbage()?;
        if !self.plan.is_gentle() && self.rng.u8(..4) == 0 {
            self.lose_all_memory()?;
        }
        self.check_the_index()?;
        self.hear_from_every_actor()?;
        self.check_pools()?;
        self.take_stock_of_parked()?;
        self.check_for_false_alarms()?;
        self.judge(true)?;
        self.restore_backup()
    }

    /// Orders, a backup and a slow node make a cluster busy, and nothing in it stands still.
    pub(crate) fn check_for_false_alarms(&self) -> Verdict {
        let keeps_busy = [Fault::ORDERS, Fault::OF_SLOWNESS, &[Fault::Backup]].concat();
        let is_only_busy = self.plan.faults.iter().all(|it| keeps_busy.contains(it));
        let alarm = self.operator.standstill.as_ref().filter(|_| is_only_busy);
        ensure!(alarm.is_none(), Undisturbed, "a false alarm: {alarm:?}");
        Ok(())
    }

    /// When an actor was last kept from running by its worker, its object or its version.
    fn last_stall(&self) -> Micros {
        self.lingers_until.max(self.operator.last_waiting)
    }

    pub(crate) fn hear_from_every_actor(&mut self) -> Verdict {
        // By now no actor has an excuse for being halted.
        self.objects.was_damaged = false;
        self.ask_all(self.plan.numbers().map(address).chain([registrar()]))?;
        self.wait_until("the actors don't answer", Self::players_left)
    }

    /// Only the turns up to an answer count, and a letter that met a recovery may still await its first repeat.
    #[cfg(test)]
    pub(crate) fn hear_again_if_a_letter_lacks(&mut self) -> Verdict {
        let lack = check_actors(&self.history(), true, self.frees_sessions()).err();
        let is_a_letter = |it: &str| it.starts_with("letters from") && it.ends_with("never came");
        if lack.is_some_and(|it| is_a_letter(&it.detail)) {
            self.run_for(SECOND)?;
            self.hear_from_every_actor()?;
        }
        Ok(())
    }

    /// A drain needs no object store. If that is all that failed, it stays away until one has ended.
    fn drain_without_the_store(&mut self) -> Verdict {
        if !self.plan.is_gentle() || !self.plan.faults.contains(&Fault::StoreOutage) {
            return Ok(());
        }
        self.note(|| "the store stays away".into());
        self.plan.faults = [vec![Fault::Move, Fault::StoreCut], self.plan.lasting()].concat();
        self.objects.down_until = Micros::MAX;
        let host = self.rng.choice(self.staying()).expect("some node stays");
        self.drain(host);
        // Players go on for a while, but not for as long as a slow drain may take.
        self.run_for(2 * SECOND)?;
        self.storming = false;
        if self.plan.config.doors.doors.is_empty() {
            self.close_plain_clients()?;
        }
        self.totals.count("drains without the store", self.operator.drains.len().min(1) as u64);
        self.wait_until("a drain waits for the store", Self::unfinished_drain)
    }

    /// Demands that the store comes to hold little more than is needed, if rounds are frequent
    /// enough to wait for that.
    fn collect_garbage(&mut self) -> Verdict {
        let round = self.plan.config.garbage_interval.as_micros() as Micros;
        if round > 2 * SECOND {
            return Ok(());
        }
        // Sessions that are away are aged in the log, so uploads go on until they have expired.
        if !self.frees_sessions() {
            self.run_for(self.plan.config.session_timeout.as_micros() as Micros * 3 / 2)?;
        }
        self.wait_until("the object store doesn't level off", |world| {
            let quiet_for = world.now() - world.objects.last_put;
            let is_busy = quiet_for < 2 * SECOND + 2 * round;
            Ok(world.surplus_objects().or_else(|| is_busy.then(|| "uploads go on".into())))
        })
    }

    /// Only a running node has an index, and at rest each actor is in a few packs at most.
    fn surplus_objects(&self) -> Option<String> {
        let (packs, indexes): (Vec<_>, Vec<_>) =
            self.objects.stored.keys().partition(|key| is_pack(key));
        let nodes = self.running().into_iter().filter_map(|host| self.node_on(host));
        let nodes: Vec<_> = nodes.map(|node| node.to_string()).collect();
        if let Some(index) = indexes.iter().find(|key| !nodes.iter().any(|it| key.contains(it))) {
            return Some(format!("{index} has outlived its node"));
        }
        let indexes: BTreeSet<_> =
            indexes.iter().map(|key| key.trim_end_matches("-copy")).collect();
        let most = 4 * (self.plan.actors as usize + 1);
        (packs.len() > most || indexes.len() > 33 * nodes.len())
            .then(|| format!("it has {} packs and {} indexes", packs.len(), indexes.len()))
    }

    /// Restarts every node, so that each actor has to come back from the logs and the store.
    pub(crate) fn lose_all_memory(&mut self) -> Verdict {
        self.note(|| "every node loses power".into());
        self.players.before_blackout = self.players.len();
        let running = self.running();
        running.iter().try_for_each(|&host| self.stop(host, Death::PowerLoss))?;
        running.into_iter().for_each(|host| self.start(host));
        self.wait_until("the cluster doesn't come back", Self::unrest)
    }

    pub(crate) fn found(&mut self) -> Verdict {
        if self.plan.old_builds_percent.is_some() {
            self.begin_at_the_old_version()?;
        }
        for _ in 0..self.plan.nodes {
            let host = self.add_machine();
            let delay = self.rng.u64(..100 * MILLISECOND);
            self.agenda.after(delay, Happening::Start(host));
        }
        if self.plan.early {
            return Ok(());
        }
        self.wait_until("the cluster isn't founded", Self::unrest)
    }

    pub(crate) fn storm(&mut self) -> Verdict {
        self.note(|| "STORM".into());
        self.storming = true;
        self.plan_to_finish_the_upgrade();
        if self.plan.has_tags {
            self.make_a_query();
        }
        for _ in 0..self.plan.players {
            let plain = self.rng.u8(..4) == 0;
            let player = self.add_player(plain);
            self.agenda.after(0, Happening::Play(player));
        }
        if !self.plan.faults.is_empty() {
            self.agenda
                .after(if self.plan.early { 0 } else { 300 * MILLISECOND }, Happening::Fault);
        }
        self.run_for(self.plan.storm / 2)?;
        self.begin_all_lasting()?;
        self.run_for(self.plan.storm - self.plan.storm / 2)
    }

    pub(crate) fn wait_until(
        &mut self,
        complaint: &str,
        mut obstacle: impl FnMut(&mut Self) -> Result<Option<String>, Violation>,
    ) -> Verdict {
        let since = self.now();
        while let Some(obstacle) = obstacle(self)? {
            self.replace_destroyed_machine();
            self.look_for_a_node_to_uncordon();
            self.attend_to_waiting_actors()?;
            let waited = self.now() - since;
            if waited >= PATIENCE {
                self.show_statuses()?;
            }
            ensure!(waited < PATIENCE, Progress, "{complaint}: {obstacle}");
            self.run_for(100 * MILLISECOND + waited / 10)?;
        }
        Ok(())
    }

    pub(crate) fn players_left(&mut self) -> Result<Option<String>, Violation> {
        self.wind_down()?;
        Ok(self.players.open().next().map(|open| {
            let (sent, done) = (open.sent.len(), open.acknowledged);
            format!("{:?} to {} is open, with {done} of {sent} done", open.session, open.actor)
        }))
    }

    /// Waits for timers, effects and letters, and for sessions that nobody will resume.
    pub(crate) fn actors_busy(&mut self) -> Result<Option<String>, Violation> {
        self.run_for(self.effects_restart_by.saturating_sub(self.now()))?;
        let turns = self.history().len();
        let timeout = self.plan.config.session_timeout.as_micros() as Micros;
        let wait = if self.frees_sessions() { timeout + timeout / 2 } else { 0 };
        // An actor's time never goes back, so a clock that was ahead can delay its timers.
        let skew = if self.plan.faults.contains(&Fault::ClockJump) { 5 * SECOND } else { 0 };
        let long_timer = Micros::from(LONG_TIMER_MS) * MILLISECOND + SECOND;
        let wait = if self.plan.long_timers { wait.max(long_timer) } else { wait };
        self.run_for(wait.max(LONGEST_TIMER) + skew)?;
        let more = self.history().len() - turns;
        Ok((more > 0).then(|| format!("{more} more turns ran")))
    }

    /// Whether abandoned sessions expire soon enough to wait for that.
    fn frees_sessions(&self) -> bool {
        self.plan.config.session_timeout.as_secs() < 10
    }

    pub(crate) fn judge(&mut self, at_rest: bool) -> Verdict {
        self.running().into_iter().for_each(|host| self.collect_counters(host));
        let history = self.history();
        let letters = check_actors(&history, at_rest, self.frees_sessions())?;
        let messages = check_channels(&history, &self.players.logs, at_rest)?;
        check_backlogs(&history, &self.players.logs, &self.plan.config)?;
        let turns = history.len();
        let covered = [
            ("loads", history.loads),
            ("undos", history.undos),
            ("turns that another followed in a group", history.grouped),
            ("summaries", history.summaries),
            ("patches followed", history.patches_followed),
            ("letters held back", history.backlogged),
            ("inputs left parked", history.parked.len() as u64),
        ];
        drop(history);
        covered.into_iter().for_each(|(what, count)| self.totals.count(what, count));
        self.totals.turns = turns as u64;
        self.totals.messages_checked = (letters + messages) as u64;
        self.totals.simulated_seconds = self.now() / SECOND;
        Ok(())
    }
}
