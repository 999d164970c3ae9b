//! Gives busy threads cores of their own, as separate machines would.
//!
//! Left alone, a scheduler may stack threads that wake each other on a few cores while others idle.

use std::fs;

use anyhow::{Result, ensure};
use nix::{
    errno::Errno,
    sched::{CpuSet, sched_getaffinity, sched_setaffinity},
    unistd::Pid,
};

use super::Cluster;

impl Cluster {
    /// The running nodes get one half of this process's cores, and the `clients` processes the other.
    /// A node's main thread has one core and its other threads the next. If cores run out, they are
    /// dealt again.
    pub(crate) fn pin(&self, clients: impl IntoIterator<Item = u32>) -> Result<()> {
        let allowed = sched_getaffinity(Pid::this())?;
        let cores: Vec<_> =
            (0..CpuSet::count()).filter(|core| allowed.is_set(*core) == Ok(true)).collect();
        ensure!(cores.len() >= 2, "pinning takes two cores or more");
        let (for_nodes, for_clients) = cores.split_at(cores.len() / 2);
        let nth = |place: usize| for_nodes[place % for_nodes.len()];
        for (index, node) in self.running().iter().enumerate() {
            let pid = self.pid(node)?;
            pin_threads(pid, |thread| nth(2 * index + usize::from(thread != pid)))?;
        }
        let mut clients = clients.into_iter().zip(for_clients.iter().cycle());
        clients.try_for_each(|(pid, core)| pin_threads(pid, |_| *core))
    }
}

fn pin_threads(pid: u32, core_of: impl Fn(u32) -> usize) -> Result<()> {
    for entry in fs::read_dir(format!("/proc/{pid}/task"))? {
        let thread = entry?.file_name().to_string_lossy().parse()?;
        let mut cores = CpuSet::new();
        cores.set(core_of(thread))?;
        match sched_setaffinity(Pid::from_raw(thread as i32), &cores) {
            Ok(()) | Err(Errno::ESRCH) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}
