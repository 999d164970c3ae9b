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
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use nix::{
    errno::Errno,
    sched::{CpuSet, sched_getaffinity, sched_setaffinity},
    unistd::Pid,
};
use rustix::process;

use super::{Cluster, LoopTime, tethered};

/// The cores that a pinned process shares with others, where nodes outnumber cores.
const GROUP: usize = 4;
/// The object store and etcd each get one core in so many, if they are kept apart.
const SERVICE_PARTS: usize = 16;
/// How many syncs it takes to show which core has the disk's interrupts.
const TRIAL_SYNCS: usize = 50;
/// By how much one step of niceness changes a thread's share, in Linux.
const WEIGHT_PER_NICENESS: f64 = 1.25;
/// The niceness of what stands for other machines than the nodes'.
const BEFORE_THE_NODES: i32 = -10;
/// That of a usual loop where nodes outnumber cores. It yields to the kernel's threads, for which etcd's syncs wait.
const USUAL_IN_A_NODE: i32 = 4;
/// By how many steps a node's thread can be less nice than that.
const MOST_STEPS: i32 = 9;
/// A thread that runs for less than this share of the time only stands by.
const LEAST_RUNNING: f64 = 0.002;
/// A loop that never sleeps counts as one that does for this share of the time.
const LEAST_ASLEEP: f64 = 0.05;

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
    /// A scheduler is fair to threads, so the loop of a node with a hot room or a drain is weighed by what it
    /// has needed since the last call. And a worker, which yields to its own node's loop, would here
    /// yield to those of all nodes. The `clients` processes and etcd go only just before all of those, or a hot
    /// room would starve beside them.
    pub fn weigh(&self, known: &mut KnownThreads, clients: impl Iterator<Item = u32>) {
        let nodes = self.running();
        if !is_crowded(nodes.len()) {
            return;
        }
        for (id, _) in clients.chain(self.directory().pids()).flat_map(threads_of) {
            set_niceness(id, USUAL_IN_A_NODE - MOST_STEPS - 1);
        }
        let threads = nodes.iter().filter_map(|node| self.pid(node).ok()).flat_map(threads_of);
        let mut needs = Vec::from_iter(threads.filter_map(|(id, path)| known.look_at(id, &path)));
        needs.sort_unstable_by(|a, b| a.1.total_cmp(&b.1));
        let usual = needs.get(needs.len() / 2).map_or(1.0, |(_, need)| *need);
        for (id, need) in needs {
            let steps = (need / usual).log(WEIGHT_PER_NICENESS) as i32;
            set_niceness(id, USUAL_IN_A_NODE - steps.clamp(0, MOST_STEPS));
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

/// The threads that [`Cluster::weigh`] has seen, and for each loop its times at the last look.
#[derive(Default)]
pub struct KnownThreads(HashMap<i32, Option<(Instant, LoopTime)>>);

impl KnownThreads {
    /// For a loop that has run since the last look, returns its [`need`]. Any other thread is weighed once.
    fn look_at(&mut self, id: i32, folder: &Path) -> Option<(i32, f64)> {
        let times = || (Instant::now(), LoopTime::of_thread(folder));
        let first_look = || {
            match fs::read_to_string(folder.join("comm")).ok()?.split(['-', '\n']).next()? {
                "loop" | "host" | "clients" | "sockets" => return Some(times()),
                "quick" | "slow" | "store" => set_niceness(id, USUAL_IN_A_NODE - MOST_STEPS),
                "bulk" => set_niceness(id, USUAL_IN_A_NODE),
                _ => {}
            }
            None
        };
        let last = self.0.entry(id).or_insert_with(first_look).as_mut()?;
        let (before, now) = (std::mem::replace(last, times()), *last);
        let (span, time) = (now.0 - before.0, now.1.since(before.1));
        (time.running > span.mul_f64(LEAST_RUNNING)).then(|| (id, need(time, span)))
    }
}

/// How long a loop has run for the time that it has slept. What it has used would not do, since a loop that
/// is starved uses little, and would stay so.
fn need(LoopTime { running, queued }: LoopTime, span: Duration) -> f64 {
    let asleep = span.saturating_sub(running + queued);
    running.div_duration_f64(asleep.max(span.mul_f64(LEAST_ASLEEP)))
}

/// Each with its folder in `/proc`.
pub(super) fn threads_of(pid: u32) -> impl Iterator<Item = (i32, PathBuf)> {
    let tasks = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    tasks.filter_map(|task| Some((task.file_name().to_str()?.parse().ok()?, task.path())))
}

fn set_niceness(thread: i32, niceness: i32) {
    let _ = process::setpriority_process(process::Pid::from_raw(thread), niceness);
}

#[test]
fn a_starved_loop_needs_more_than_one_that_uses_more_and_keeps_up() {
    let need_of = |running, queued| {
        let [running, queued] = [running, queued].map(Duration::from_millis);
        need(LoopTime { running, queued }, Duration::from_secs(1))
    };
    assert!(need_of(40, 940) > 2.0 * need_of(100, 400));
}
