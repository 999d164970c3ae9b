//! Finds the problems that the protocol can't see: repeated crashes, a disk that doesn't answer,
//! another machine that tries to use this node's name, and a signal to stop that can't be obeyed.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::{Instant, SystemTime},
};

use decant_core::api::tuning::log::SLOW_REPLICA;
use decant_core::ids::{ActorId, EffectId, NodeId};
use decant_log_files::Wait;
use serde::{Deserialize, Serialize};

use crate::process;
use crate::tuning::stopping::{LOOP_RUNS, LOOP_TIME, NAMESAKE_SHOWN};

const RUNS_FILE: &str = "runs.json";

/// What a node's data folder remembers of its runs.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Runs {
    last: Option<NodeId>,
    /// The [`place_of`] the folder as that run found it.
    place: Option<String>,
    /// Whether that run has not come to a planned end.
    unfinished: bool,
    /// When runs began after one that had ended badly.
    restarts: Vec<SystemTime>,
}

impl Runs {
    fn recent_restarts(&self) -> impl Iterator<Item = SystemTime> {
        self.restarts.iter().copied().filter(|at| at.elapsed().is_ok_and(|age| age < LOOP_TIME))
    }
}

#[derive(Clone)]
pub(crate) struct Health {
    /// The run that used this very data folder before, and so has ended. That of a folder which may
    /// be a copy doesn't count, since it may still be running on the original.
    pub(crate) last_run: Option<NodeId>,
    runs: Runs,
    runs_path: PathBuf,
    disk: Wait,
    namesake: Arc<Mutex<Option<(String, Instant)>>>,
    blocked_stop: Arc<Mutex<Option<String>>>,
    wait_to_join: Arc<Mutex<Option<String>>>,
    /// The effects that keep failing, each with its work and its last failure.
    failing_effects: Arc<Mutex<BTreeMap<(ActorId, EffectId), String>>>,
}

impl Health {
    /// Notes on the disk that this run has begun.
    pub(crate) fn begin(data_dir: &Path, me: NodeId, disk: Wait) -> Self {
        let runs_path = data_dir.join(RUNS_FILE);
        let before = fs::read(&runs_path).ok().and_then(|text| serde_json::from_slice(&text).ok());
        let before: Runs = before.unwrap_or_default();
        let restarts = before.recent_restarts().chain(before.unfinished.then(SystemTime::now));
        let place = place_of(data_dir);
        let is_original =
            process::last_restart().is_some() || (place.is_some() && place == before.place);
        let runs = Runs { last: Some(me), place, unfinished: true, restarts: restarts.collect() };
        let (namesake, blocked_stop, failing_effects) = Default::default();
        let health = Self {
            last_run: before.last.filter(|_| is_original),
            runs,
            runs_path,
            disk,
            namesake,
            blocked_stop,
            wait_to_join: Arc::default(),
            failing_effects,
        };
        health.save(&health.runs);
        health
    }

    /// Notes that this run ends as it was told to, or refuses to start.
    pub(crate) fn finish(&self) {
        self.save(&Runs { unfinished: false, ..self.runs.clone() });
    }

    /// Another machine, at this address, has tried to start under this node's name.
    pub(crate) fn note_namesake(&self, address: &str) {
        tracing::warn!(address, "another machine tried to start under this node's name");
        *lock(&self.namesake) = Some((address.into(), Instant::now()));
    }

    /// Why the drain that a signal has ordered can't begin or go on, if it can't.
    pub(crate) fn note_blocked_stop(&self, why: Option<String>) {
        *lock(&self.blocked_stop) = why;
    }

    /// Why the node can't join yet, if it can't.
    pub(crate) fn note_wait_to_join(&self, why: Option<String>) {
        let problem = why.map(|why| format!("it waits to join, because {why}"));
        let before = std::mem::replace(&mut *lock(&self.wait_to_join), problem.clone());
        if let Some(problem) = problem.filter(|it| Some(it) != before.as_ref()) {
            tracing::warn!("{problem}");
        }
    }

    /// How an effect keeps failing, or nothing once it is done.
    pub(crate) fn note_effect(&self, effect: (ActorId, EffectId), failure: Option<String>) {
        let mut failing = lock(&self.failing_effects);
        match failure {
            Some(failure) => failing.insert(effect, failure),
            None => failing.remove(&effect),
        };
    }

    pub(crate) fn problems(&self) -> Vec<String> {
        let blocked = |why| format!("it was told to stop, and its drain is blocked: {why}");
        let mut problems = Vec::from_iter(lock(&self.blocked_stop).as_ref().map(blocked));
        problems.extend(lock(&self.wait_to_join).clone());
        if self.runs.recent_restarts().count() >= LOOP_RUNS {
            let why = process::last_restart().unwrap_or("it crashed or was killed".into());
            let minutes = LOOP_TIME.as_secs() / 60;
            problems.push(format!(
                "it keeps restarting: {LOOP_RUNS} times or more in {minutes} minutes, last because {why}"
            ));
        }
        let failing = lock(&self.failing_effects);
        problems.extend(failing.values().next().map(|example| {
            format!(
                "{} effects keep failing, and are tried until a release can run them; one is {example}",
                failing.len()
            )
        }));
        if self.disk.elapsed() > SLOW_REPLICA {
            problems
                .push("its disk doesn't finish a write; drain the node, and check the disk".into());
        }
        if let Some((address, _)) =
            lock(&self.namesake).as_ref().filter(|it| it.1.elapsed() < NAMESAKE_SHOWN)
        {
            problems.push(format!(
                "another machine, with the address {address}, tried to start under this name"
            ));
        }
        problems
    }

    /// No sync is needed, since losing this costs only a warning, or a second at the next start. A
    /// disk that refuses it is reported by the log's own writes.
    fn save(&self, runs: &Runs) {
        let _ = serde_json::to_vec(runs).map(|text| fs::write(&self.runs_path, text));
    }
}

/// Tells a folder from its copies, until the machine boots again. A copy of a whole disk has the
/// same inode under another kernel, and a container's copy has the same kernel.
#[cfg(linux)]
fn place_of(folder: &Path) -> Option<String> {
    use std::os::unix::fs::MetadataExt;

    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let folder = fs::metadata(folder).ok()?;
    Some(format!("{} {} {}", boot.trim(), folder.dev(), folder.ino()))
}

#[cfg(not(linux))]
fn place_of(_: &Path) -> Option<String> {
    None
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}
