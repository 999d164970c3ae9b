//! The game's part of an actor. Every call of the game's code goes through here.

use std::sync::Arc;

use bytes::Bytes;
use decant_wire::{Address, Code, Failure};

use super::migrated::Migrated;
use super::saved::{Draft, Saved};
use super::tags::StateTags;
use crate::actor::Setup;
use crate::actor::turns::turn::{Entry, StateHash, TurnResult};
use crate::api::errors::Halt;
use crate::api::game::{Call, Frozen, Instance, LoadError, Turn, catching};
use crate::api::tuning::limits::{MAX_BODY_BYTES, MAX_STATE_BYTES, PANIC_CHARS};
use crate::api::tuning::turns::{SMALL_BYTES, USUAL_ENTRY_BYTES};
use crate::api::work::{Admission, Caller, DROP, LOAD, MIGRATE, Quarantine, SAVE, Worker};
use crate::cache::{NODE_LINES, prefetch_parts};
use crate::encoding::encode_into;
use crate::ids::Life;

/// A worker, and the game as this node has it.
pub(in crate::actor) struct GameRunner<'a> {
    pub(in crate::actor) setup: &'a Setup,
    pub(in crate::actor) worker: &'a mut dyn Worker,
    /// The actor's life as the job began, once that is known. A job that hangs is done again from there.
    pub(in crate::actor) life: Option<Life>,
}

impl<'a> GameRunner<'a> {
    pub(in crate::actor) fn new(setup: &'a Setup, worker: &'a mut dyn Worker) -> Self {
        Self { setup, worker, life: None }
    }

    fn quarantine(&self, actor: &Address) -> Option<&Quarantine> {
        let quarantine = self.setup.quarantined.get(actor)?;
        quarantine.life().zip(self.life).is_none_or(|(its, own)| its == own).then_some(quarantine)
    }

    /// Whether the job is still under the quarantine of a life that has ended in it.
    pub(in crate::actor) fn has_outlived_quarantine(&self, actor: &Address, life: Life) -> bool {
        self.life != Some(life) && self.quarantine(actor).is_some_and(|it| it.life().is_some())
    }

    fn check_quarantine(&self, actor: &Address, task: &str, caller: Caller) -> Result<(), Failure> {
        if self.quarantine(actor).is_some_and(|it| it.stops(task, caller)) {
            let reason = format!("{task} is quarantined here, since a turn of it never ended");
            return Err(Failure::new(Code::Halted, reason));
        }
        Ok(())
    }

    /// Whether a new call may run now. An `Err` is the result of its turn.
    pub(in crate::actor) fn admits(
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
        if self.setup.is_closed(actor, handler, caller) {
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

    /// Has the next run blamed on a task that reads a state, unless that is quarantined here or at all of the kind.
    pub(in crate::actor) fn begin_to_read(
        &mut self,
        actor: &Address,
        task: &'static str,
    ) -> Result<(), Halt> {
        self.check_quarantine(actor, task, Caller::Other).map_err(|why| cannot_load(why.reason))?;
        if self.setup.is_closed(actor, task, Caller::Other) {
            return Err(Halt::Closed(task));
        }
        self.worker.blame(task, Caller::Other);
        Ok(())
    }

    /// Runs the game's code under the watchdog, unless it is in quarantine.
    pub(in crate::actor) fn run<T>(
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

/// The instances and clones that were given up. Dropping one runs the game's code, which may overflow
/// the stack with a long chain, or fail for a state that is half changed. So that waits for the watchdog.
#[derive(Default)]
struct Unloaded {
    states: Vec<Box<dyn Send>>,
    /// Whether [`DROP`] was in quarantine at the last visit.
    leaks: bool,
}

impl Unloaded {
    fn drop_all(&mut self, worker: &mut dyn Worker, address: &Address) {
        for state in std::mem::take(&mut self.states) {
            match self.leaks {
                true => std::mem::forget(state),
                false => _ = dropping(worker, address, || drop(state)),
            }
        }
    }
}

/// Runs code that drops a state, under the watchdog. Returns whether it ended without a panic.
fn dropping(worker: &mut dyn Worker, address: &Address, code: impl FnOnce()) -> bool {
    worker.enter(address, DROP);
    let result = catching(code);
    worker.leave();
    result.is_ok()
}

/// A turn's actor, and the handler and the caller that answer for the state which it leaves.
#[derive(Clone, Copy)]
pub(in crate::actor) struct Culprit<'a> {
    pub(in crate::actor) address: &'a Address,
    pub(in crate::actor) handler: &'a str,
    pub(in crate::actor) caller: Caller<'a>,
}

pub(in crate::actor) struct State {
    /// The logged state. It is absent once a turn or a snapshot has outdated it. If there is no instance
    /// either, only the actor's image has the state.
    saved: Option<Saved>,
    instance: Option<Box<dyn Instance>>,
    /// Whether the instance's last logged state is the one that the log has, so that its patches fit.
    /// That isn't so for a new or a migrated state, which another build or another try may make otherwise.
    is_in_step: bool,
    /// The state has no more bytes than this as a whole.
    pub(in crate::actor) most_bytes: usize,
    /// The length of its last patch, as a guess at the next one's.
    pub(in crate::actor) patch_bytes: usize,
    pub(super) tags: StateTags,
    /// What a load falls back on if `migrate` gives other tags.
    migrated: Option<Box<Migrated>>,
    unloaded: Unloaded,
    halt: Option<Box<Halt>>,
}

impl Default for State {
    fn default() -> Self {
        Self::from_whole(Bytes::new())
    }
}

impl State {
    pub(in crate::actor) fn from_whole(whole: Bytes) -> Self {
        let (most_bytes, saved) = (whole.len(), Some(Saved::new(whole)));
        let unloaded = Unloaded::default();
        Self {
            saved,
            instance: None,
            is_in_step: false,
            most_bytes,
            patch_bytes: 0,
            tags: StateTags::default(),
            migrated: None,
            unloaded,
            halt: None,
        }
    }

    pub(in crate::actor) fn saved(&self) -> Option<&Saved> {
        self.saved.as_ref()
    }

    pub(in crate::actor) fn halt(&self) -> Option<&Halt> {
        self.halt.as_deref()
    }

    pub(in crate::actor) fn stop(&mut self, why: Halt) {
        self.unload();
        self.halt.get_or_insert(Box::new(why));
    }

    pub(in crate::actor) fn prefetch(&self) {
        self.instance.iter().for_each(|it| prefetch_parts(&**it, NODE_LINES));
    }

    pub(in crate::actor) fn is_loaded(&self) -> bool {
        self.instance.is_some()
    }

    /// Whether it is loaded as the log doesn't have it, as it is after `migrate`.
    pub(in crate::actor) fn is_unlogged(&self) -> bool {
        self.is_loaded() && !self.is_in_step
    }

    pub(in crate::actor) fn is_only_in_image(&self) -> bool {
        self.instance.is_none() && self.saved.is_none()
    }

    /// Takes the logged state from a copy that was restored from the image.
    pub(in crate::actor) fn take_saved(&mut self, restored: Self) {
        (self.saved, self.most_bytes) = (restored.saved, restored.most_bytes);
        restored.halt.into_iter().for_each(|why| self.halt = Some(why));
    }

    /// Gives the instance up, and with it all that was not logged.
    pub(in crate::actor) fn unload(&mut self) {
        self.unloaded.states.extend(self.instance.take().map(|it| it as Box<dyn Send>));
    }

    /// Has a clone, or a view, dropped by the next visit.
    pub(in crate::actor) fn retire(&mut self, values: impl Send + 'static) {
        self.unloaded.states.push(Box::new(values));
    }

    pub(in crate::actor) fn instance(&self) -> Option<&dyn Instance> {
        self.instance.as_deref()
    }

    pub(in crate::actor) fn replace(&mut self, mut new: Self) {
        self.unload();
        new.unloaded.states.append(&mut self.unloaded.states);
        *self = new;
    }

    /// Drops the instances that a turn has left, and holds that turn to account for it.
    pub(in crate::actor) fn drop_unloaded_for(
        &mut self,
        worker: &mut dyn Worker,
        culprit: Culprit,
    ) {
        for state in std::mem::take(&mut self.unloaded.states) {
            worker.blame(culprit.handler, culprit.caller);
            dropping(worker, culprit.address, || drop(state));
        }
    }

    /// Drops the instances for which no one turn answers.
    pub(in crate::actor) fn drop_unloaded(&mut self, runner: &mut GameRunner, address: &Address) {
        self.unloaded.leaks = runner.check_quarantine(address, DROP, Caller::Other).is_err()
            || runner.setup.is_closed(address, DROP, Caller::Other);
        self.unloaded.drop_all(runner.worker, address);
    }

    /// Drops all instances, at the end of the actor's time on this node.
    pub(in crate::actor) fn free(&mut self, worker: &mut dyn Worker, address: &Address) {
        self.unload();
        self.unloaded.drop_all(worker, address);
    }

    /// The logged state, if there is one and it is yet to be loaded.
    fn to_load(&self) -> Option<&Saved> {
        let is_due = self.instance.is_none() && self.halt.is_none();
        self.saved.as_ref().filter(|saved| is_due && !saved.whole.is_empty())
    }

    /// Stops the actor if only another build can read its version of the state.
    pub(in crate::actor) fn stop_if_foreign(&mut self, setup: &Setup, address: &Address) {
        let foreign = self.to_load().and_then(|it| setup.game.foreign_version(address, &it.whole));
        foreign.into_iter().for_each(|version| self.stop(Halt::WaitsForReader(version)));
    }

    /// Reads the logged state, if there is one and that is yet to be done. A failure halts.
    pub(in crate::actor) fn load(&mut self, runner: &mut GameRunner, address: &Address) {
        self.stop_if_foreign(runner.setup, address);
        if let Err(why) = self.try_to_load(runner, address) {
            self.stop(why);
        }
        self.derive_tags(runner, address);
    }

    /// Derives the tags, if that is yet to be done. A state that can't be loaded halts only once a turn needs it.
    pub(super) fn load_for_tags(&mut self, runner: &mut GameRunner, address: &Address) {
        if self.tags.derived.is_none() {
            let why = self.try_to_load(runner, address).err().or(self.halt().cloned());
            self.derive_tags(runner, address);
            let why = || Err(why.map_or("it is not loaded".into(), |why| why.to_string()));
            self.tags.derived.get_or_insert_with(why);
        }
    }

    fn derive_tags(&mut self, runner: &mut GameRunner, address: &Address) {
        if let (None, Some(instance)) = (&self.tags.derived, &self.instance)
            && runner.setup.taggings.of(address.kind()).is_some()
        {
            let tags = runner.run(address, LOAD, || instance.tags());
            self.tags.set(tags.map_err(|why| why.reason).flatten());
        }
    }

    pub(in crate::actor) fn go_on_if_reopened(&mut self, setup: &Setup, address: &Address) {
        self.halt.take_if(
            |why| matches!(**why, Halt::Closed(task) if !setup.is_closed(address, task, Caller::Other)),
        );
    }

    fn try_to_load(&mut self, runner: &mut GameRunner, address: &Address) -> Result<(), Halt> {
        let Some(saved) = self.to_load() else { return Ok(()) };
        let migrates = runner.setup.game.migrates(address, &saved.whole);
        // Applying patches is quicker than folding them. But this build may be unable to read a state
        // on the way, though it can read the last.
        if !migrates && !saved.patches.is_empty() {
            (self.instance, self.is_in_step) = (load_saved(runner, address, saved).ok(), true);
        }
        let Some(saved) = self.to_load() else { return Ok(()) };
        let saved = self.saved.insert(Saved::new(saved.fold(&*runner.setup.game)?));
        self.instance = Some(load_saved(runner, address, saved)?);
        self.is_in_step = !migrates;
        if migrates && runner.setup.taggings.of(address.kind()).is_some() {
            self.tag_migrated(runner, address)?;
        }
        Ok(())
    }

    /// Derives the tags of a state that `migrate` has just given, which must be those of the one that is kept.
    fn tag_migrated(&mut self, runner: &mut GameRunner, address: &Address) -> Result<(), Halt> {
        let instance = self.instance.as_ref().expect("it was just loaded");
        let mut tags =
            runner.run(address, LOAD, || instance.tags()).map_err(|why| why.reason).flatten();
        if let Some(kept) = self.migrated.clone().filter(|it| tags.as_deref() != Ok(&it.tags)) {
            self.unload();
            self.instance = Some(load_saved(runner, address, &Saved::new(kept.state))?);
            tags = Ok(kept.tags.into());
        }
        self.tags.set_of_migrated(tags);
        Ok(())
    }

    /// Has each load give a state with the tags of this one.
    pub(super) fn keep_to(&mut self, kept: Option<&Migrated>) {
        let differs =
            |it: &Migrated| !matches!(&self.tags.derived, Some(Ok(tags)) if *tags == it.tags);
        if self.tags.is_of_migrated && kept.is_some_and(differs) {
            self.unload();
            self.tags = StateTags::default();
        }
        self.migrated = kept.cloned().map(Box::new);
    }

    /// Goes on from a clone that has turns which the log lacks.
    pub(in crate::actor) fn thaw(
        &mut self,
        runner: &mut GameRunner,
        address: &Address,
        state: Arc<dyn Frozen>,
    ) -> Result<(), Halt> {
        let draft = Draft::Frozen {
            address: address.clone(),
            life: runner.life,
            state,
            most_bytes: self.most_bytes,
        };
        let whole = draft.write(runner.setup, runner.worker)?;
        self.unload();
        (self.instance, self.is_in_step) =
            (Some(load_saved(runner, address, &Saved::new(whole))?), false);
        self.tags = StateTags::default();
        self.derive_tags(runner, address);
        Ok(())
    }

    /// Takes in patches that were logged here or elsewhere. An instance stays loaded if it can apply them.
    pub(in crate::actor) fn follow(
        &mut self,
        runner: &mut GameRunner,
        address: &Address,
        new: Vec<Bytes>,
    ) {
        if new.is_empty() {
            return;
        }
        self.tags = StateTags::default();
        // A target that couldn't load the last state may be able to load this one.
        self.halt.take_if(|why| !matches!(**why, Halt::Unreadable(_)));
        self.most_bytes += new.iter().map(Bytes::len).sum::<usize>();
        let Some(saved) = &mut self.saved else { return self.unload() };
        let first = saved.patches.len();
        saved.patches.extend(new);
        if let Some(instance) = self.instance.as_mut().filter(|_| self.is_in_step) {
            let patches = saved.patches_from(first);
            runner.worker.expect_state(patches.iter().map(|patch| patch.len()).sum());
            if let Ok(Ok(())) = runner.run(address, LOAD, || instance.apply(&patches)) {
                return;
            }
        }
        self.unload();
    }

    /// Runs a handler on the loaded state, or on a new one. After the outer `Err`, which is a panic, the state
    /// must be undone. The inner one is a refusal, which has left it untouched.
    pub(in crate::actor) fn run_handler(
        &mut self,
        runner: &mut GameRunner,
        culprit: Culprit,
        call: Call,
        mut turn: Turn,
    ) -> Result<Result<TurnResult, Failure>, Failure> {
        let (Culprit { address, handler, caller }, game) = (culprit, &runner.setup.game);
        let is_new = self.saved.as_ref().is_some_and(|saved| saved.whole.is_empty());
        assert!(self.is_loaded() || is_new, "{address} is not loaded");
        runner.worker.blame(handler, caller);
        let answer = runner.run(address, handler, || match &mut self.instance {
            Some(instance) => instance.turn(call, &mut turn),
            none => none.insert(game.create(address)?).turn(call, &mut turn),
        })?;
        let outputs = turn.outputs;
        Ok(answer
            .map(|answer| TurnResult { handled: true, answer, outputs, trace: None })
            .map_err(shorten))
    }

    /// Goes back to the last good state. If even that panics, the instance is given up.
    pub(in crate::actor) fn undo(&mut self, worker: &mut dyn Worker, culprit: Culprit) {
        let Some(instance) = &mut self.instance else { return };
        worker.blame(culprit.handler, culprit.caller);
        if !dropping(worker, culprit.address, || instance.undo()) {
            self.unload();
        }
    }

    /// Takes what the handlers have done as good, without logging it.
    pub(in crate::actor) fn keep(
        &mut self,
        runner: &mut GameRunner,
        address: &Address,
    ) -> Result<(), Failure> {
        let instance = self.instance.as_mut().ok_or_else(not_loaded)?;
        let kept = runner.run(address, SAVE, || {
            let tags = self.tags.after_turns(&**instance)?;
            instance
                .keep()
                .map(|()| self.tags.set(tags))
                .map_err(|why| unsaved(Code::Panicked, why))
        });
        // A panic may have left the last good state half changed.
        kept.inspect_err(|_| self.unload())?
    }

    /// Appends what has changed since the last call to `entries`, and takes it as good. `hash` names the
    /// logged state, and is advanced with it.
    pub(in crate::actor) fn log(
        &mut self,
        runner: &mut GameRunner,
        (address, hash): (&Address, &mut StateHash),
        entries: &mut Vec<u8>,
    ) -> Result<(), Failure> {
        let instance = self.instance.as_mut().ok_or_else(not_loaded)?;
        let is_patch = self.is_in_step && *hash != StateHash::NONE;
        let mut bytes = Vec::with_capacity(USUAL_ENTRY_BYTES + self.patch_bytes / 4 * 5);
        let mut is_written = false;
        let committed = runner.run(address, SAVE, || {
            let base = is_patch.then_some(self.most_bytes);
            let most_bytes = write_change(&mut **instance, base, &mut bytes)?;
            let may_differ = !bytes.is_empty() || !self.tags.are_good();
            let tags = may_differ.then(|| self.tags.after_turns(&**instance)).transpose()?;
            is_written = true;
            instance.commit();
            tags.into_iter().for_each(|tags| self.tags.set(tags));
            Ok(most_bytes)
        });
        let committed = committed.map_err(|why| unsaved(Code::Panicked, why.reason)).flatten();
        if committed.is_err() && is_written {
            // The panic may have left the last good state half changed.
            self.unload();
        }
        (self.most_bytes, self.patch_bytes) = (committed?, bytes.len().min(SMALL_BYTES));
        let (entry, next) = match is_patch {
            true if bytes.is_empty() => return Ok(()),
            true => (Entry::Patch(*hash, &bytes), hash.after(&bytes)),
            false => (Entry::Whole(&bytes), StateHash::of_whole(&bytes)),
        };
        encode_into(entries, &entry);
        (*hash, self.saved, self.is_in_step) = (next, None, true);
        Ok(())
    }

    /// The last good state, if it is loaded.
    pub(in crate::actor) fn freeze(&self) -> Option<Arc<dyn Frozen>> {
        self.instance.as_ref().map(|instance| instance.freeze())
    }

    /// The logged state, for a snapshot, unless only the image has it. Every turn must be logged.
    pub(in crate::actor) fn draft(&mut self, address: &Address, life: Life) -> Option<Draft> {
        if !self.is_in_step {
            // Snapshots aren't logged, so one of a migrated state would give later patches two bases.
            self.unload();
        }
        // Kept here, it would hold on to the buffers of the old image.
        match self.saved.take().filter(|it| it.patches.is_empty() || !self.is_loaded()) {
            Some(saved) => Some(Draft::Saved(saved)),
            None => {
                let (state, most_bytes) = (self.freeze()?, self.most_bytes);
                Some(Draft::Frozen {
                    address: address.clone(),
                    life: Some(life),
                    state,
                    most_bytes,
                })
            }
        }
    }

    /// Notes that a snapshot has the logged state as this `whole`.
    pub(in crate::actor) fn set_saved(&mut self, whole: Bytes) {
        (self.most_bytes, self.saved) = (whole.len(), Some(Saved::new(whole)));
    }
}

fn load_saved(
    runner: &mut GameRunner,
    address: &Address,
    saved: &Saved,
) -> Result<Box<dyn Instance>, Halt> {
    let game = &runner.setup.game;
    let task = if game.migrates(address, &saved.whole) { MIGRATE } else { LOAD };
    runner.begin_to_read(address, task)?;
    runner.worker.expect_state(saved.bytes());
    let loaded = runner.run(address, LOAD, || {
        let mut instance = game.load(address, &saved.whole)?;
        if !saved.patches.is_empty() {
            instance.apply(&saved.patches_from(0)).map_err(LoadError::Broken)?;
        }
        Ok(instance)
    });
    loaded.map_err(|why| LoadError::Broken(why.reason)).flatten().map_err(|why| match why {
        LoadError::Foreign(why) => Halt::WaitsForRelease(why),
        LoadError::Broken(why) => cannot_load(why),
    })
}

fn cannot_load(why: String) -> Halt {
    Halt::Broken(format!("its state can't be loaded: {why}"))
}

/// Writes a patch against a `base` of at most so many bytes, or else the whole state. Returns how many
/// bytes the state has at most now. Only near the limit does it measure them.
fn write_change(
    instance: &mut dyn Instance,
    base: Option<usize>,
    out: &mut Vec<u8>,
) -> Result<usize, Failure> {
    let fit = |written: Result<(), String>, bytes: usize| match written {
        _ if bytes > MAX_STATE_BYTES => {
            Err(unsaved(Code::TooLarge, format!("it is over the limit of {MAX_STATE_BYTES} bytes")))
        }
        Ok(()) => Ok(bytes),
        Err(why) => Err(unsaved(Code::Panicked, why)),
    };
    let Some(base) = base else { return fit(instance.write_whole(out), out.len()) };
    let most_bytes = base + fit(instance.write_patch(out), out.len())?;
    if most_bytes <= MAX_STATE_BYTES || out.is_empty() {
        return Ok(most_bytes);
    }
    let whole = &mut Vec::new();
    fit(instance.write_whole(whole), whole.len())
}

fn not_loaded() -> Failure {
    unsaved(Code::Halted, "it is not loaded".into())
}

fn unsaved(code: Code, why: String) -> Failure {
    Failure::new(code, format!("its state can't be saved: {why}"))
}
