//! What the kernel knows of the loop's thread.

use std::{fs, time::Duration};

/// The thread that runs turns.
#[derive(Clone, Copy)]
pub(crate) struct LoopThread(rustix::thread::Pid);

pub(super) struct ThreadState {
    /// It sleeps, or waits for a lock or a socket.
    pub(super) waiting: bool,
    pub(super) cpu: Duration,
}

impl LoopThread {
    pub(crate) fn current() -> Self {
        Self(rustix::thread::gettid())
    }

    /// See proc_pid_stat(5).
    pub(super) fn state(self) -> Option<ThreadState> {
        let stat = fs::read_to_string(format!("/proc/self/task/{}/stat", self.0)).ok()?;
        let (_name, rest) = stat.rsplit_once(')')?;
        let mut fields = rest.split_whitespace();
        let waiting = fields.next()? == "S";
        let user: u64 = fields.nth(10)?.parse().ok()?;
        let kernel: u64 = fields.next()?.parse().ok()?;
        let millis = (user + kernel) * 1000 / rustix::param::clock_ticks_per_second();
        Some(ThreadState { waiting, cpu: Duration::from_millis(millis) })
    }
}
