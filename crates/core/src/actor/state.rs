//! The game's part of an actor. Every call of the game's code goes through here.

use std::time::Duration;

use bytes::Bytes;
use decant_wire::{Address, Code, Failure, typed::Digest};

use super::turn::{Setting, TurnResult};
use super::{Setup, delta};
use crate::api::errors::{DataError, Halt};
use crate::api::game::{Call, Instance, Turn, catching, check_size};
use crate::api::tuning::limits::{MAX_BODY_BYTES, MAX_STATE_BYTES, PANIC_CHARS};
use crate::api::work::{Admission, Caller, DROP, LOAD, SAVE, Worker};
use crate::time::WallTime;

/// A worker, and the game as this node has it.
pub(super) struct GameRunner<'a> {
    pub(super) setup: &'a Setup,
    pub(super) worker: &'a mut dyn Worker,
}

impl GameRunner<'_> {
    fn check_quarantine(&self, actor: &Address, task: &str, caller: Caller) -> Result<(), Failure> {
        if self.setup.quarantined.get(actor).is_some_and(|it| it.stops(task, caller)) {
            let reason = format!("{task} is quarantined here, since a turn of it never ended");
            return Err(Failure::new(Code::Halted, reason));
        }
        Ok(())
    }

    /// Whether a new call may run now. An `Err` is the result of its turn.
    pub(super) fn admits(
        &mut self,
        actor: &Address,
        handler: &str,
        caller: Caller,
    ) -> Result<bool, Failure> {
        let player = caller.player();
        // A letter that is refused for its player goes back. If it were parked, the letters that others
        // cause at the same sender would wait behind it.
        let is_a_players_letter = player.is_some() && caller.sender().is_some();
        let for_the_player = if is_a_players_letter { Code::Denied } else { Code::Halted };
        self.check_quarantine(actor, handler, caller).map_err(|why| {
            let names_player = self.setup.quarantined[actor].player().is_some();
            if names_player { Failure::new(for_the_player, why.reason) } else { why }
        })?;
        if self.setup.closures.iter().any(|it| it.stops(actor, handler, player.is_some())) {
            let kind = actor.kind();
            let reason =
                format!("{handler} is quarantined at every {kind}, since it keeps ending nodes");
            return Err(Failure::new(Code::Halted, reason));
        }
        if let Some(ban) = self.setup.bar(caller, handler) {
            return Err(Failure::new(for_the_player, format!("barred: {}", ban.reason)));
        }
        match self.worker.admit(actor, handler, caller) {
            Admission::Now => Ok(true),
            Admission::Later => Ok(false),
            Admission::Never => {
                let reason = format!("{handler} is stopped on this node, since it keeps hanging");
                Err(Failure::new(Code::Halted, reason))
            }
        }
    }

    /// Runs the game's code under the watchdog, unless it is in quarantine.
    fn run<T>(
        &mut self,
        actor: &Address,
        task: &str,
        code: impl FnOnce() -> T,
    ) -> Result<T, Failure> {
        // Leaving makes the worker forget whom it was told to blame.
        self.check_quarantine(actor, task, Caller::Other).inspect_err(|_| self.worker.leave())?;
        self.worker.enter(actor, task);
        let result = catching(code);
        self.worker.leave();
        result.map_err(|panic| Failure::new(Code::Panicked, panic))
    }
}

/// The game words some refusals itself, and no link carries one of any size.
fn shorten(mut why: Failure) -> Failure {
    if why.reason.len() > MAX_BODY_BYTES {
        why.reason = why.reason.chars().take(PANIC_CHARS).collect();
    }
    why
}

/// The instances that were given up. Dropping one runs the game's code, which may overflow the stack
/// with a long chain, or fail for a state that is half changed. So that waits for the watchdog.
#[derive(Default)]
struct Unloaded {
    instances: Vec<Box<dyn Instance>>,
    /// Whether [`DROP`] was in quarantine at the last visit.
    leaks: bool,
}

impl Unloaded {
    fn drop_all(&mut self, worker: &mut dyn Worker, address: &Address) {
        for instance in std::mem::take(&mut self.instances) {
            match self.leaks {
                true => std::mem::forget(instance),
                false => drop_watched(worker, address, instance),
            }
        }
    }
}

fn drop_watched(worker: &mut dyn Worker, address: &Address, instance: Box<dyn Instance>) {
    worker.enter(address, DROP);
    // Nothing needs that state any more, so a panic fails nothing.
    _ = catching(|| drop(instance));
    worker.leave();
}

#[derive(Default)]
pub(super) struct State {
    /// The state as it was last saved. It is empty if there is none, or no use for it.
    pub(super) saved: Bytes,
    /// Whether turns have run since then. If so, and there is no instance, only a replay of the
    /// actor's image gives the state.
    pub(super) is_ahead: bool,
    /// Whether a load has changed it since then. A `migrate` needn't be deterministic, so no turn that
    /// is to be replayed may build on that.
    pub(super) is_migrated: bool,
    instance: Option<Box<dyn Instance>>,
    unloaded: Unloaded,
    halt: Option<Box<Halt>>,
    /// The CPU time of the last save, or else of the load. By the wall clock, a busy node would take
    /// small actors for large ones, and add their twins to its load.
    pub(super) save_time: Duration,
    /// How long its last check took.
    pub(super) check_time: Duration,
}

impl State {
    pub(super) fn from_saved(saved: Bytes) -> Self {
        Self { saved, ..Self::default() }
    }

    pub(super) fn halt(&self) -> Option<&Halt> {
        self.halt.as_deref()
    }

    pub(super) fn stop(&mut self, why: Halt) {
        self.unload();
        self.halt.get_or_insert(Box::new(why));
    }

    pub(super) fn wait_if_broken(&mut self, wait: Halt) {
        if let Some(halt @ Halt::Broken(_)) = self.halt.as_deref_mut() {
            *halt = wait;
        }
    }

    pub(super) fn is_loaded(&self) -> bool {
        self.instance.is_some()
    }

    pub(super) fn needs_replay(&self) -> bool {
        self.is_ahead && self.instance.is_none() && self.halt.is_none()
    }

    /// Gives the instance up, and with it all that was not saved.
    pub(super) fn unload(&mut self) {
        self.unloaded.instances.extend(self.instance.take());
    }

    pub(super) fn replace(&mut self, mut new: Self) {
        self.unload();
        new.unloaded.instances.append(&mut self.unloaded.instances);
        *self = new;
    }

    /// Drops the instances that a turn has left, and holds its handler and its caller to account for that.
    pub(super) fn drop_unloaded_for(
        &mut self,
        worker: &mut dyn Worker,
        (address, handler): (&Address, &str),
        caller: Caller,
    ) {
        for instance in std::mem::take(&mut self.unloaded.instances) {
            worker.blame(handler, caller);
            drop_watched(worker, address, instance);
        }
    }

    /// Drops the instances for which no one turn answers.
    pub(super) fn drop_unloaded(&mut self, runner: &mut GameRunner, address: &Address) {
        self.unloaded.leaks = runner.check_quarantine(address, DROP, Caller::Other).is_err();
        self.unloaded.drop_all(runner.worker, address);
    }

    /// Drops all instances, at the end of the actor's time on this node.
    pub(super) fn free(&mut self, worker: &mut dyn Worker, address: &Address) {
        self.unload();
        self.unloaded.drop_all(worker, address);
    }

    fn is_yet_to_load(&self) -> bool {
        !(self.is_loaded() || self.saved.is_empty() || self.is_ahead || self.halt.is_some())
    }

    /// Stops the actor if only another build can read its saved state.
    pub(super) fn stop_if_foreign(&mut self, setup: &Setup, address: &Address) {
        if self.is_yet_to_load()
            && let Some(version) = setup.game.foreign_version(address, &self.saved)
        {
            self.stop(Halt::WaitsForReader(version));
        }
    }

    /// Reads the saved state, if there is one and that is yet to be done. A failure halts.
    pub(super) fn load(&mut self, runner: &mut GameRunner, address: &Address) {
        self.stop_if_foreign(runner.setup, address);
        if !self.is_yet_to_load() {
            return;
        }
        let (game, began) = (&runner.setup.game, runner.worker.cpu_time());
        runner.worker.expect_state(self.saved.len());
        let loaded = runner.run(address, LOAD, || game.load(address, &self.saved));
        match loaded.map_err(|why| why.reason).flatten() {
            Ok(instance) => self.is_migrated = self.instance.insert(instance).is_migrated(),
            Err(why) => self.stop(Halt::Broken(format!("its state can't be loaded: {why}"))),
        }
        self.save_time = runner.worker.cpu_time().since(began);
    }

    /// Runs a handler on the loaded state, or on a new one. If the handler may have left the state
    /// half changed, it is unloaded.
    pub(super) fn run_handler(
        &mut self,
        runner: &mut GameRunner,
        (address, task): (&Address, &str),
        call: Call,
        (time, seed, setting): (WallTime, u64, &Setting),
    ) -> Result<TurnResult, Failure> {
        assert!(
            self.is_loaded() || (self.saved.is_empty() && !self.is_ahead),
            "{address} is not loaded"
        );
        let mut turn = Turn {
            address,
            time,
            node: &setting.node,
            generation: setting.generation,
            backlogged: &setting.backlogged,
            random: fastrand::Rng::with_seed(seed),
            outputs: Vec::new(),
        };
        let game = &runner.setup.game;
        let ran = runner.run(address, task, || match &mut self.instance {
            Some(instance) => instance.turn(call, &mut turn),
            none => none.insert(game.create(address)?).turn(call, &mut turn),
        });
        let answer = match ran {
            Ok(answer) => answer.map_err(shorten)?,
            Err(why) => {
                if why.code == Code::Panicked {
                    self.unload();
                }
                return Err(why);
            }
        };
        check_size(answer.as_ref(), &turn.outputs).inspect_err(|_| self.unload())?;
        Ok(TurnResult { handled: true, answer, outputs: turn.outputs })
    }

    /// The state as bytes. It runs the game's code only if turns have run since the last save.
    pub(super) fn bytes(
        &mut self,
        runner: &mut GameRunner,
        address: &Address,
    ) -> Result<Bytes, Failure> {
        if !self.is_ahead {
            return Ok(self.saved.clone());
        }
        let instance = self.instance.as_ref().ok_or_else(not_loaded)?;
        let mut bytes = Vec::with_capacity(self.saved.len() + self.saved.len() / 32 + 16);
        let began = runner.worker.cpu_time();
        let result = runner.run(address, SAVE, || instance.save(&mut bytes));
        self.save_time = runner.worker.cpu_time().since(began);
        result.map_err(|why| why.reason).flatten().map_err(|why| unsaved(Code::Panicked, why))?;
        require_fit(bytes.len())?;
        if bytes.capacity() - bytes.len() > bytes.len() / 8 {
            bytes.shrink_to_fit();
        }
        Ok(bytes.into())
    }

    /// The digest of the state. It fails if a save would.
    pub(super) fn check(
        &mut self,
        runner: &mut GameRunner,
        address: &Address,
    ) -> Result<Digest, Failure> {
        let instance = self.instance.as_mut().ok_or_else(not_loaded)?;
        let began = runner.worker.now();
        let result = runner.run(address, SAVE, || instance.check());
        self.check_time = runner.worker.now().since(began);
        let summary = result.map_err(|why| why.reason).flatten();
        let summary = summary.map_err(|why| unsaved(Code::Panicked, why))?;
        require_fit(summary.bytes).map(|()| summary.digest)
    }

    /// The digest alone, of a state that was rebuilt. Nothing says how much its replay has added, so it
    /// gets the time of the largest load.
    pub(super) fn digest(
        &mut self,
        runner: &mut GameRunner,
        address: &Address,
    ) -> Result<Digest, Failure> {
        let instance = self.instance.as_mut().ok_or_else(not_loaded)?;
        let began = runner.worker.now();
        runner.worker.expect_state(MAX_STATE_BYTES);
        let result = runner.run(address, LOAD, || instance.digest());
        self.check_time = runner.worker.now().since(began);
        result.map_err(|why| why.reason).flatten().map_err(|why| unsaved(Code::Panicked, why))
    }

    /// Notes that `bytes` are the state now.
    pub(super) fn set_saved(&mut self, bytes: Bytes) {
        // Without a turn since the last save, these are the same bytes.
        self.is_migrated &= !self.is_ahead;
        (self.saved, self.is_ahead) = (bytes, false);
    }

    /// Takes in a logged change. It also makes the turns before it needless to replay.
    pub(super) fn apply_delta(&mut self, change: &[u8]) -> Result<(), DataError> {
        let saved = delta::apply(&self.saved, change)?.into();
        self.replace(Self { save_time: self.save_time, ..Self::from_saved(saved) });
        Ok(())
    }
}

fn require_fit(bytes: usize) -> Result<(), Failure> {
    if bytes > MAX_STATE_BYTES {
        let why = format!("it has {bytes} bytes, and {MAX_STATE_BYTES} is the limit");
        return Err(unsaved(Code::TooLarge, why));
    }
    Ok(())
}

fn not_loaded() -> Failure {
    unsaved(Code::Halted, "it is not loaded".into())
}

fn unsaved(code: Code, why: String) -> Failure {
    Failure::new(code, format!("its state can't be saved: {why}"))
}
