//! Gives busy threads cores of their own, as separate machines would.
//!
//! Left alone, a scheduler may stack threads that wake each other on a few cores while others idle.

use std::{
    collections::HashMap,
    ffi::OsStr,
    fs,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    process::Command,
    thread,
};

use anyhow::{Result, ensure};
use nix::{
    errno::Errno,
    sched::{CpuSet, sched_getaffinity, sched_setaffinity},
    unistd::Pid,
};
use rustix::process;

use super::{Cluster, tethered};

/// The cores that a pinned process shares with others, where nodes outnumber cores.
const GROUP: usize = 4;
/// The object store and etcd each get one core in so many, if they are kept apart.
const SERVICE_PARTS: usize = 16;
/// How many syncs it takes to show which core has the disk's interrupts.
const TRIAL_SYNCS: usize = 50;
/// By how much one step of niceness changes a thread's share, in Linux.
const WEIGHT_PER_NICENESS: f64 = 1.25;
/// The niceness of what stands for other machines than the nodes', and the least that a node's thread gets.
const BEFORE_THE_NODES: i32 = -10;
const FOREMOST_IN_A_NODE: i32 = BEFORE_THE_NODES + 1;

/// For a thread that stands for another machine, which wouldn't queue for the nodes' cores. This
/// takes privileges, and can do without.
pub fn go_before_the_nodes() {
    set_niceness(0, BEFORE_THE_NODES);
}

/// The same for the main thread of another process.
pub(super) fn put_before_the_nodes(pid: u32) {
    set_niceness(pid as i32, BEFORE_THE_NODES);
}

/// The command for a server that all nodes use. Its few threads would otherwise queue behind all of theirs.
/// Without privileges, that only warns.
pub(super) fn service(program: impl AsRef<OsStr>) -> Command {
    let mut command = tethered("nice");
    command.args(["-n", "-19"]).arg(program);
    command
}

/// Whether so many nodes outnumber the cores.
pub fn is_crowded(nodes: usize) -> bool {
    thread::available_parallelism().is_ok_and(|cores| nodes > cores.get())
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
    /// Where nodes outnumber cores, weighs their threads so that none starves which a machine of its
    /// own would run at once.
    ///
    /// A scheduler is fair to threads, so the loop of a node with a hot room or a drain is weighed by the
    /// time that it used since the last call. And a worker, which yields to its own node's loop, would here
    /// yield to those of all nodes.
    pub fn weigh(&self, known: &mut KnownThreads) {
        let nodes = self.running();
        if !is_crowded(nodes.len()) {
            return;
        }
        let threads = nodes.iter().filter_map(|node| self.pid(node).ok()).flat_map(threads_of);
        let mut used = Vec::from_iter(threads.filter_map(|(id, path)| known.look_at(id, &path)));
        used.sort_unstable_by_key(|(_, used)| *used);
        let usual = used.get(used.len() * 3 / 4).map_or(0, |(_, used)| *used).max(1) as f64;
        for (id, used) in used {
            // With a weight in mere proportion, a loop that has fallen behind would stay there.
            let steps = (used as f64 / usual).powi(2).log(WEIGHT_PER_NICENESS);
            set_niceness(id, (-steps as i32).clamp(FOREMOST_IN_A_NODE, 0));
        }
    }

    /// Gives the object store and etcd cores of their own, as their own machines would. The nodes, the `clients`
    /// processes and all that starts later share the rest.
    pub fn keep_services_apart(&self, clients: impl IntoIterator<Item = u32>) -> Result<()> {
        let launcher = self.site.launcher.thread;
        let cores = cores_in(&sched_getaffinity(launcher)?);
        ensure!(cores.len() >= 3, "keeping the services apart takes three cores or more");
        let (for_store, rest) = cores.split_at(cores.len().div_ceil(SERVICE_PARTS));
        let (for_etcd, rest) = rest.split_at(for_store.len());
        self.store().pid().into_iter().try_for_each(|pid| pin_threads(pid, |_| for_store))?;
        self.directory().pids().into_iter().try_for_each(|pid| pin_threads(pid, |_| for_etcd))?;
        let nodes = self.running().iter().map(|node| self.pid(node)).collect::<Result<Vec<_>>>()?;
        nodes.into_iter().chain(clients).try_for_each(|pid| pin_threads(pid, |_| rest))?;
        pin_thread(launcher, rest)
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
        pin_thread(Pid::from_raw(thread as i32), cores_of(thread))?;
    }
    Ok(())
}

fn pin_thread(thread: Pid, to: &[usize]) -> Result<()> {
    let mut cores = CpuSet::new();
    to.iter().try_for_each(|core| cores.set(*core))?;
    match sched_setaffinity(thread, &cores) {
        Ok(()) | Err(Errno::ESRCH) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

/// The threads that [`Cluster::weigh`] has seen. For a loop it has the nanoseconds that this had run.
#[derive(Default)]
pub struct KnownThreads(HashMap<i32, Option<u64>>);

impl KnownThreads {
    /// For a loop, returns how long it has run since the last look. Any other thread is weighed once.
    fn look_at(&mut self, id: i32, folder: &Path) -> Option<(i32, u64)> {
        let read = |file| fs::read_to_string(folder.join(file)).ok();
        let used = || read("schedstat")?.split(' ').next()?.parse::<u64>().ok();
        let first_look = || {
            match read("comm")?.split(['-', '\n']).next()? {
                "loop" | "clients" | "sockets" => return used(),
                "quick" | "slow" | "store" => set_niceness(id, FOREMOST_IN_A_NODE),
                "bulk" => set_niceness(id, 0),
                _ => {}
            }
            None
        };
        let before = self.0.entry(id).or_insert_with(first_look).as_mut()?;
        let now = used()?;
        Some((id, now.saturating_sub(std::mem::replace(before, now))))
    }
}

/// Each with its folder in `/proc`.
pub(super) fn threads_of(pid: u32) -> impl Iterator<Item = (i32, PathBuf)> {
    let tasks = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    tasks.filter_map(|task| Some((task.file_name().to_str()?.parse().ok()?, task.path())))
}

fn set_niceness(thread: i32, niceness: i32) {
    let _ = process::setpriority_process(process::Pid::from_raw(thread), niceness);
}
