//! The course of a run: founding, storm, healing, rest, and the verdict.

use decant_core::api::operator::Command;

use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::check::{Verdict, Violation, check_actors, check_channels, ensure};
use crate::faults::Fault;
use crate::game::{REPEATS, address, registrar};
use crate::world::{Happening, World};

/// How long a healed cluster has to come to rest, drains included.
const PATIENCE: Micros = 90 * SECOND;

/// How long a cluster that has lost too much is watched for wrongdoing.
const AFTERMATH: Micros = 15 * SECOND;

/// No timer of the game is further off than this.
const LONGEST_TIMER: Micros = REPEATS as u64 * SECOND;

impl World {
    pub(crate) fn tell_story(&mut self) -> Verdict {
        self.found()?;
        self.storm()?;
        self.heal()?;
        if self.plan.is_ruinous() {
            self.run_for(AFTERMATH)?;
            self.ask_all((0..self.plan.actors).map(address))?;
            self.run_for(SECOND)?;
            return self.judge(false);
        }
        self.wait_until("the players can't finish", Self::players_left)?;
        self.wait_until("the cluster doesn't come to rest", Self::unrest)?;
        self.wait_until("the actors don't come to rest", Self::actors_busy)?;
        self.empty_limbo()?;
        self.ask_all((0..self.plan.actors).map(address).chain([registrar()]))?;
        self.wait_until("the actors don't answer", Self::players_left)?;
        self.judge(true)
    }

    pub(crate) fn found(&mut self) -> Verdict {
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
        for _ in 0..self.plan.players {
            let plain = self.rng.u8(..4) == 0;
            let player = self.add_player(plain);
            self.agenda.after(0, Happening::Play(player));
        }
        if !self.plan.faults.is_empty() {
            self.agenda
                .after(if self.plan.early { 0 } else { 300 * MILLISECOND }, Happening::Fault);
        }
        self.run_for(self.plan.storm)
    }

    pub(crate) fn wait_until(
        &mut self,
        complaint: &str,
        mut obstacle: impl FnMut(&mut Self) -> Result<Option<String>, Violation>,
    ) -> Verdict {
        let since = self.now();
        while let Some(obstacle) = obstacle(self)? {
            self.replace_destroyed_machine();
            self.accept_replays();
            let waited = self.now() - since;
            ensure!(waited < PATIENCE, Progress, "{complaint}: {obstacle}");
            self.run_for(100 * MILLISECOND + waited / 10)?;
        }
        Ok(())
    }

    /// No node of the old version is left after the storm, so its last turns would wait for ever.
    fn accept_replays(&mut self) {
        if self.operator.upgraded {
            self.running().into_iter().for_each(|host| self.order(host, Command::AcceptReplay(1)));
        }
    }

    pub(crate) fn players_left(&mut self) -> Result<Option<String>, Violation> {
        self.wind_down()?;
        Ok(self.players.open().next().map(|open| {
            let (sent, done) = (open.sent.len(), open.acknowledged);
            format!("{:?} to {} is open, with {done} of {sent} done", open.session, open.actor)
        }))
    }

    /// Waits for timers, effects and letters, and for sessions that nobody will resume.
    fn actors_busy(&mut self) -> Result<Option<String>, Violation> {
        self.accept_replays();
        let turns = self.history().len();
        let timeout = self.plan.config.session_timeout.as_micros() as Micros;
        let wait = if self.frees_sessions() { timeout + timeout / 2 } else { 0 };
        // An actor's time never goes back, so a clock that was ahead can delay its timers.
        let skew = if self.plan.faults.contains(&Fault::ClockJump) { 5 * SECOND } else { 0 };
        self.run_for(wait.max(LONGEST_TIMER) + skew)?;
        let more = self.history().len() - turns;
        Ok((more > 0).then(|| format!("{more} more turns ran")))
    }

    /// Whether abandoned sessions expire soon enough to wait for that.
    fn frees_sessions(&self) -> bool {
        self.plan.config.session_timeout.as_secs() < 10
    }

    fn judge(&mut self, at_rest: bool) -> Verdict {
        let history = self.history();
        let letters = check_actors(&history, at_rest, self.frees_sessions())?;
        let messages = check_channels(&history, &self.players.logs, at_rest)?;
        let turns = history.len();
        drop(history);
        self.tally.turns = turns as u64;
        self.tally.messages_checked = (letters + messages) as u64;
        self.tally.simulated_seconds = self.now() / SECOND;
        Ok(())
    }
}
