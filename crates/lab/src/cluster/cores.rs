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

const GROUP: usize = 4;

impl Cluster {
    /// The running nodes get one half of this process's cores, and the `clients` processes the other.
    /// A node's main thread has one core and its other threads the next. If there are more nodes than
    /// cores, each process gets a group of cores instead, which it shares.
    pub(crate) fn pin(&self, clients: impl IntoIterator<Item = u32>) -> Result<()> {
        let allowed = sched_getaffinity(Pid::this())?;
        let cores: Vec<_> =
            (0..CpuSet::count()).filter(|core| allowed.is_set(*core) == Ok(true)).collect();
        ensure!(cores.len() >= 2, "pinning takes two cores or more");
        let nodes = self.running().iter().map(|node| self.pid(node)).collect::<Result<Vec<_>>>()?;
        if nodes.len() > cores.len() {
            let mut dealt = nodes.into_iter().chain(clients).zip(cores.chunks(GROUP).cycle());
            return dealt.try_for_each(|(pid, group)| pin_threads(pid, |_| group));
        }
        let (for_nodes, for_clients) = cores.split_at(cores.len() / 2);
        let nth = |place: usize| &for_nodes[place % for_nodes.len()..][..1];
        for (index, pid) in nodes.into_iter().enumerate() {
            pin_threads(pid, |thread| nth(2 * index + usize::from(thread != pid)))?;
        }
        let mut clients = clients.into_iter().zip(for_clients.chunks(1).cycle());
        clients.try_for_each(|(pid, core)| pin_threads(pid, |_| core))
    }
}

fn pin_threads<'a>(pid: u32, cores_of: impl Fn(u32) -> &'a [usize]) -> Result<()> {
    for entry in fs::read_dir(format!("/proc/{pid}/task"))? {
        let thread = entry?.file_name().to_string_lossy().parse()?;
        let mut cores = CpuSet::new();
        cores_of(thread).iter().try_for_each(|core| cores.set(*core))?;
        match sched_setaffinity(Pid::from_raw(thread as i32), &cores) {
            Ok(()) | Err(Errno::ESRCH) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}
