//! Gives busy threads cores of their own, as separate machines would.
//!
//! Left alone, a scheduler may stack threads that wake each other on a few cores while others idle.

use std::{collections::HashMap, fs, os::unix::fs::FileExt, path::Path, thread};

use anyhow::{Result, ensure};
use nix::{
    errno::Errno,
    sched::{CpuSet, sched_getaffinity, sched_setaffinity},
    unistd::Pid,
};
use rustix::process;

use super::Cluster;

/// The cores that a pinned process shares with others, where nodes outnumber cores.
const GROUP: usize = 4;
/// How many syncs it takes to show which core has the disk's interrupts.
const TRIAL_SYNCS: usize = 50;
/// By how much one step of niceness changes a thread's share, in Linux.
const WEIGHT_PER_NICENESS: f64 = 1.25;

/// For a thread that stands for another machine, which wouldn't queue for the nodes' cores. This
/// takes privileges, and can do without.
pub fn go_before_the_nodes() {
    let _ = process::setpriority_process(None, -10);
}

/// The same for the main thread of another process.
pub(super) fn put_before_the_nodes(pid: u32) {
    let _ = process::setpriority_process(process::Pid::from_raw(pid as i32), -10);
}

/// Keeps a thread, and the children that it starts, off the core that takes the interrupts of the
/// disk under `folder`, if there are cores to spare. All nodes' syncs end there, and a busy event
/// loop that lands on it runs at half speed until it next sleeps.
pub(super) fn avoid_disk_interrupts(thread: Pid, folder: &Path, nodes: usize) -> Result<()> {
    let mut allowed = sched_getaffinity(thread)?;
    if cores_in(&allowed).len() < 2 * nodes.max(4) {
        return Ok(());
    }
    let (path, before) = (folder.join("trial"), interrupts()?);
    let file = fs::File::create(&path)?;
    (0..TRIAL_SYNCS)
        .try_for_each(|_| file.write_all_at(&[0], 0).and_then(|()| file.sync_data()))?;
    let taken =
        interrupts()?.into_iter().zip(before).map(|(now, before)| now.saturating_sub(before));
    if let Some((core, _)) = taken.enumerate().max_by_key(|(_, count)| *count) {
        allowed.unset(core)?;
    }
    Ok(sched_setaffinity(thread, &allowed)?)
}

/// How many interrupts of devices each core has taken.
fn interrupts() -> Result<Vec<u64>> {
    let table = fs::read_to_string("/proc/interrupts")?;
    let mut rows = table.lines().map(str::split_whitespace);
    let mut sums = vec![0; rows.next().map_or(0, Iterator::count)];
    for mut row in rows {
        if row.next().is_some_and(|label| label.starts_with(|c: char| c.is_ascii_digit())) {
            sums.iter_mut().zip(row).for_each(|(sum, count)| *sum += count.parse().unwrap_or(0));
        }
    }
    Ok(sums)
}

fn cores_in(set: &CpuSet) -> Vec<usize> {
    (0..CpuSet::count()).filter(|core| set.is_set(*core) == Ok(true)).collect()
}

impl Cluster {
    /// Where nodes outnumber cores, weighs each one's threads by the time that they used since the
    /// last call. A scheduler is fair to threads, so it would starve a node with a hot room or a
    /// drain, which no machine of its own would.
    pub fn weigh(&self, used_before: &mut HashMap<i32, u64>) {
        let nodes = self.running();
        if thread::available_parallelism().is_ok_and(|cores| nodes.len() <= cores.get()) {
            return;
        }
        let threads = nodes.iter().filter_map(|node| self.pid(node).ok()).flat_map(busy_threads);
        let since_last =
            |(id, used)| (id, used - used_before.insert(id, used).unwrap_or(used).min(used));
        let mut used: Vec<(i32, u64)> = threads.map(since_last).collect();
        used.sort_unstable_by_key(|(_, used)| *used);
        let usual = used.get(used.len() * 3 / 4).map_or(0, |(_, used)| *used).max(1) as f64;
        for (id, used) in used {
            let steps = (used as f64 / usual).log(WEIGHT_PER_NICENESS).clamp(0.0, 9.0);
            let _ = process::setpriority_process(process::Pid::from_raw(id), -(steps as i32));
        }
    }

    /// The running nodes get one half of this process's cores, and the `clients` processes the
    /// other. A node's event loop has one core and its other threads the next. If there are more
    /// nodes than cores, each process gets a group of cores instead, which it shares.
    pub fn pin(&self, clients: impl IntoIterator<Item = u32>) -> Result<()> {
        let cores = cores_in(&sched_getaffinity(Pid::this())?);
        ensure!(cores.len() >= 2, "pinning takes two cores or more");
        let nodes = self.running().iter().map(|node| self.pid(node)).collect::<Result<Vec<_>>>()?;
        if nodes.len() > cores.len() {
            let mut dealt = nodes.into_iter().chain(clients).zip(cores.chunks(GROUP).cycle());
            return dealt.try_for_each(|(pid, group)| pin_threads(pid, |_| group));
        }
        let (for_nodes, for_clients) = cores.split_at(cores.len() / 2);
        let nth = |place: usize| &for_nodes[place % for_nodes.len()..][..1];
        for (index, pid) in nodes.into_iter().enumerate() {
            let is_loop = |thread| {
                fs::read_to_string(format!("/proc/{pid}/task/{thread}/comm"))
                    .is_ok_and(|it| it == "loop\n")
            };
            pin_threads(pid, |thread| nth(2 * index + usize::from(!is_loop(thread))))?;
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

/// A node's event loop and its thread for clients, each with the nanoseconds that it has run.
fn busy_threads(pid: u32) -> impl Iterator<Item = (i32, u64)> {
    let tasks = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    tasks.filter_map(move |task| {
        let id: i32 = task.file_name().to_str()?.parse().ok()?;
        let read = |file| fs::read_to_string(task.path().join(file)).ok();
        ["loop\n", "clients\n"].contains(&read("comm")?.as_str()).then_some(())?;
        Some((id, read("schedstat")?.split(' ').next()?.parse().ok()?))
    })
}
