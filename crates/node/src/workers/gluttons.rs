//! Leaves word of a call that takes much memory, in case the kernel kills the process for it.
//!
//! Nothing can catch that kill. So while such a call is under way, a file in the data folder names it.
//! A run that finds the file counts it as an abort. An ordinary turn leaves none, so an operator's
//! kill costs nobody a handler. And the player is barred at once only if the kernel has killed something.

use std::{
    cell::LazyCell,
    collections::HashMap,
    fs,
    path::{Path, PathBuf},
};

use decant_core::api::{aborts::Abort, tuning::operator::BAR_LASTS, work::is_state_task};
use decant_wire::Address;

use super::{
    thread::{Call, Notes},
    thread_state::{Thread, page_faults, resident_bytes},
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
    /// The number of each thread's call, and how things stood when that was first seen.
    starts: HashMap<Thread, (u64, Reading)>,
    /// The process's memory at the last look.
    resident: u64,
    /// The thread and the call that the file names.
    noted: Option<(Thread, u64)>,
}

#[derive(Clone, Copy)]
struct Reading {
    /// The page faults of one thread.
    own_faults: u64,
    /// Those of the whole process.
    all_faults: u64,
    resident: u64,
}

impl Reading {
    /// The thread's share of the process's growth, by its share of the page faults. The kernel counts no memory for
    /// a thread, and a fault brings from 4 KB to many megabytes, by settings that can change at any time.
    fn gain_since(self, start: Self) -> u64 {
        let own = u128::from(self.own_faults.saturating_sub(start.own_faults));
        let all = u128::from(self.all_faults.saturating_sub(start.all_faults)).max(own).max(1);
        (u128::from(self.resident.saturating_sub(start.resident)) * own / all) as u64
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
        let (resident, all_faults) = (resident_bytes(), LazyCell::new(page_faults));
        let earlier = std::mem::take(&mut self.starts);
        let gains = threads.filter_map(|notes| {
            // A large state takes much memory to load or to save, through no fault of anybody's.
            let is_watched = |it: &Call| it.actor.is_some() && !is_state_task(&it.task);
            let call = Some(notes.call().clone()).filter(is_watched)?;
            let own_faults = notes.thread.state()?.page_faults;
            let now = Reading { own_faults, all_faults: *all_faults, resident };
            let known = earlier.get(&notes.thread).filter(|it| it.0 == call.number);
            let start = known.map_or(now, |it| it.1);
            self.starts.insert(notes.thread, (call.number, start));
            Some((now.gain_since(start), notes.thread, call))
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

    const START: Reading = Reading { own_faults: 10, all_faults: 70, resident: 1 << 30 };

    fn gain(own: u64, others: u64, resident: u64) -> u64 {
        Reading { own_faults: 10 + own, all_faults: 70 + own + others, resident }.gain_since(START)
    }

    #[test]
    fn a_call_gains_neither_what_others_take_nor_what_it_frees() {
        assert_eq!(gain(0, 1000, 2 << 30), 0);
        assert_eq!(gain(1000, 0, 1 << 29), 0);
        assert_eq!(gain(0, 0, 2 << 30), 0);
    }

    #[test]
    fn a_call_gains_what_it_takes_with_any_size_of_page() {
        for page in [4 << 10, 16 << 10, 64 << 10, 2 << 20, 32 << 20] {
            let (own, others) = ((256 << 20) / page, (768 << 20) / page);
            assert_eq!(gain(own, others, 2 << 30), 256 << 20, "{page}");
            assert_eq!(gain(own, 0, (1 << 30) + (256 << 20)), 256 << 20, "{page}");
        }
    }
}
