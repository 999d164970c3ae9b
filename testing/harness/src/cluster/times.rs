//! Where the time of a machine and of a node's event loop goes, as the kernel counts it.

use std::{fs, path::Path, time::Duration};

use serde::{Deserialize, Serialize};

use super::cores::threads_of;

/// The time of all this machine's cores since it started, in the kernel's ticks.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct MachineTime {
    /// In programs.
    pub user: u64,
    /// In system calls and the scheduler.
    pub kernel: u64,
    /// In interrupts, which is mostly the delivery of packets.
    pub interrupts: u64,
    /// Idle while a thread waited for the disk.
    pub disk: u64,
    /// Idle otherwise.
    pub idle: u64,
    /// Taken by a virtual machine's host.
    pub stolen: u64,
}

impl MachineTime {
    /// Asks the kernel.
    pub fn now() -> Self {
        let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
        let mut ticks = stat.split_whitespace().skip(1).map_while(|it| it.parse::<u64>().ok());
        let [user, nice, kernel, idle, disk, hard, soft, stolen] =
            std::array::from_fn(|_| ticks.next().unwrap_or(0));
        Self { user: user + nice, kernel, interrupts: hard + soft, disk, idle, stolen }
    }
}

/// What a node's event loop has done since the node started. It has slept for the rest of the time.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct LoopTime {
    /// On a core.
    pub running: Duration,
    /// Ready, and waiting for a core.
    pub queued: Duration,
}

impl LoopTime {
    /// Sums the threads that take turns at the loop of this process.
    pub fn of(pid: u32) -> Self {
        let mut sum = Self::default();
        for (_, folder) in threads_of(pid) {
            if fs::read_to_string(folder.join("comm")).is_ok_and(|it| it == "loop\n") {
                let Self { running, queued } = Self::of_thread(&folder);
                (sum.running, sum.queued) = (sum.running + running, sum.queued + queued);
            }
        }
        sum
    }

    /// Of the thread that has this folder in `/proc`.
    pub(super) fn of_thread(folder: &Path) -> Self {
        let stat = fs::read_to_string(folder.join("schedstat")).unwrap_or_default();
        let mut times = stat.split(' ').flat_map(str::parse).map(Duration::from_nanos);
        let [running, queued] = std::array::from_fn(|_| times.next().unwrap_or_default());
        Self { running, queued }
    }

    /// What was added after `earlier`.
    pub fn since(self, earlier: Self) -> Self {
        Self {
            running: self.running.saturating_sub(earlier.running),
            queued: self.queued.saturating_sub(earlier.queued),
        }
    }
}
