//! What the kernel knows of a worker's thread.

use std::{fs, time::Duration};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Thread(pub(super) rustix::thread::Pid);

pub(super) struct ThreadState {
    /// It sleeps, or waits for a lock or a socket.
    pub(super) waiting: bool,
    pub(super) cpu: Duration,
    /// Those that needed no disk.
    pub(super) page_faults: u64,
}

/// The same count for all threads that the process has had. See proc_pid_stat(5).
pub(super) fn page_faults() -> u64 {
    let stat = fs::read_to_string("/proc/self/stat").unwrap_or_default();
    let count = stat.rsplit_once(')').and_then(|(_name, rest)| rest.split_whitespace().nth(7));
    count.and_then(|it| it.parse().ok()).unwrap_or(0)
}

/// The memory of the whole process. See proc_pid_statm(5).
pub(super) fn resident_bytes() -> u64 {
    let text = fs::read_to_string("/proc/self/statm").unwrap_or_default();
    let pages = text.split_whitespace().nth(1).and_then(|it| it.parse().ok());
    pages.unwrap_or(0) * rustix::param::page_size() as u64
}

impl Thread {
    pub(super) fn current() -> Self {
        Self(rustix::thread::gettid())
    }

    /// Makes it this much nicer than the process. If that is refused, it runs as it did.
    pub(super) fn lower_priority(self, by: i32) {
        let usual = rustix::process::getpriority_process(Some(rustix::process::getpid()));
        _ = rustix::process::setpriority_process(Some(self.0), usual.unwrap_or(0) + by);
    }

    /// Holds it to the last of its cores, so that all threads that spin for ever take one between
    /// them. If that is refused, it runs as it did.
    pub(super) fn confine(self) {
        let Ok(allowed) = sched_getaffinity(Some(self.0)) else { return };
        let mut last = CpuSet::new();
        (0..CpuSet::MAX_CPU)
            .rfind(|core| allowed.is_set(*core))
            .into_iter()
            .for_each(|core| last.set(core));
        _ = sched_setaffinity(Some(self.0), &last);
    }

    /// See proc_pid_stat(5).
    pub(super) fn state(self) -> Option<ThreadState> {
        let stat = fs::read_to_string(format!("/proc/self/task/{}/stat", self.0)).ok()?;
        let (_name, rest) = stat.rsplit_once(')')?;
        let mut fields = rest.split_whitespace();
        let waiting = fields.next()? == "S";
        let page_faults = fields.nth(6)?.parse().ok()?;
        let user: u64 = fields.nth(3)?.parse().ok()?;
        let kernel: u64 = fields.next()?.parse().ok()?;
        let millis = (user + kernel) * 1000 / rustix::param::clock_ticks_per_second();
        Some(ThreadState { waiting, cpu: Duration::from_millis(millis), page_faults })
    }
}

/// The CPU time that the calling thread has used.
pub(super) fn own_cpu_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    Duration::try_from(time).unwrap_or_default()
}
