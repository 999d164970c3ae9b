//! Leaves word of a call that takes much memory, in case the kernel kills the process for it.
//!
//! Nothing can catch that kill. So while such a call is under way, a file in the data folder names it.
//! A run that finds the file counts it as an abort. An ordinary turn leaves none, so an operator's
//! kill costs nobody a handler. And the player is barred at once only if the kernel has killed something.

use std::{
    collections::HashMap,
    fs,
    path::{Path, PathBuf},
};

use decant_core::api::{aborts::Abort, tuning::operator::BAR_LASTS, work::is_state_task};
use decant_wire::Address;

use super::{
    thread::{Call, Notes},
    thread_state::{Thread, resident_bytes},
};
use crate::process;
use crate::tuning::workers::GLUTTON_BYTES;

const NOTE_FILE: &str = "glutton.json";

/// What has ended a process during a call.
#[derive(Clone, Copy)]
pub(super) enum Cause {
    TheCall,
    /// An operator or a loss of power, or else a killer in user space that watches the memory.
    Unknown,
}

pub(crate) struct Gluttons {
    path: PathBuf,
    /// How things stood when each thread's call was first seen.
    starts: HashMap<Thread, Start>,
    /// The process's memory at the last look.
    resident: u64,
    /// The thread and the call that the file names.
    noted: Option<(Thread, u64)>,
}

#[derive(Clone, Copy)]
struct Start {
    call: u64,
    touched: u64,
    resident: u64,
}

impl Start {
    /// Both must have grown: the process may grow for another's sake, and a thread may free what it touches.
    fn gain(self, touched: u64, resident: u64) -> u64 {
        touched.saturating_sub(self.touched).min(resident.saturating_sub(self.resident))
    }
}

impl Gluttons {
    pub(crate) fn new(data_dir: &Path) -> Self {
        Self { path: data_dir.join(NOTE_FILE), starts: HashMap::new(), resident: 0, noted: None }
    }

    /// The call in which the last run was killed, if it was one of these. It stays on disk until the
    /// first look.
    pub(super) fn of_last_run(&self) -> Option<(Address, Abort, Cause)> {
        // A node that has restarted itself wasn't killed.
        let text = fs::read(&self.path).ok().filter(|_| process::last_restart().is_none())?;
        let (actor, abort, kills): (Address, Abort, Option<i64>) =
            serde_json::from_slice(&text).ok()?;
        let has_killed_nothing =
            kills.zip(kills_for_memory()).is_some_and(|(then, now)| now <= then);
        let cause = if has_killed_nothing { Cause::Unknown } else { Cause::TheCall };
        // Nobody has corrected this run's clock yet, so it can be compared only with itself.
        let age = fs::metadata(&self.path).ok()?.modified().ok()?.elapsed().unwrap_or_default();
        (age < BAR_LASTS).then_some((actor, abort, cause))
    }

    pub(super) fn forget(&mut self) {
        self.noted = None;
        _ = fs::remove_file(&self.path);
    }

    /// Keeps the file true. Returns whether the process grows so fast that the next look must come soon.
    pub(super) fn look_at<'a>(&mut self, threads: impl Iterator<Item = &'a Notes>) -> bool {
        let resident = resident_bytes();
        let earlier = std::mem::take(&mut self.starts);
        let gains = threads.filter_map(|notes| {
            // A large state takes much memory to load or to save, through no fault of anybody's.
            let is_watched = |it: &Call| it.actor.is_some() && !is_state_task(&it.task);
            let call = Some(notes.call().clone()).filter(is_watched)?;
            let touched = notes.thread.state()?.touched_bytes;
            let known = earlier.get(&notes.thread).filter(|it| it.call == call.number);
            let start = known.copied().unwrap_or(Start { call: call.number, touched, resident });
            self.starts.insert(notes.thread, start);
            Some((start.gain(touched, resident), notes.thread, call))
        });
        match gains.filter(|it| it.0 >= GLUTTON_BYTES).max_by_key(|it| it.0) {
            Some((_, thread, call)) => self.note(thread, &call),
            None if self.noted.is_some() => self.forget(),
            None => {}
        }
        resident > std::mem::replace(&mut self.resident, resident) + GLUTTON_BYTES / 32
    }

    fn note(&mut self, thread: Thread, call: &Call) {
        if self.noted.replace((thread, call.number)) == Some((thread, call.number)) {
            return;
        }
        let text = serde_json::to_vec(&(&call.actor, call.abort(), kills_for_memory()))
            .expect("it is plain data");
        // It needs no sync, since the kernel outlives the process.
        if let Err(why) = fs::write(&self.path, text) {
            tracing::warn!(%why, "can't write {NOTE_FILE} in the data folder");
        }
    }
}

/// How many processes the kernel has killed for want of memory since it booted, in all cgroups.
fn kills_for_memory() -> Option<i64> {
    let text = fs::read_to_string("/proc/vmstat").ok()?;
    text.lines().find_map(|line| line.strip_prefix("oom_kill ")?.parse().ok())
}

impl Drop for Gluttons {
    fn drop(&mut self) {
        if self.noted.is_some() {
            self.forget();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_gains_neither_what_others_take_nor_what_it_frees() {
        let start = Start { call: 1, touched: 10, resident: 500 };
        assert_eq!([start.gain(11, 900), start.gain(900, 400), start.gain(310, 900)], [1, 0, 300]);
    }
}
