//! What can be done to a node's machine: start it, kill it, freeze it, cut it off, switch it off.

use std::{
    fs,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::ExitStatus,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use nix::sys::signal::Signal;
use parking_lot::Mutex;

use super::{
    Cluster, Cut, Disk, DiskImage, Lag, Usage, disk,
    lag::BadCable,
    name,
    namespace::Namespace,
    number,
    process::{Runs, log_to, tethered},
    quota::Quota,
    retry,
};

pub(super) struct Machine {
    program: PathBuf,
    arguments: Vec<String>,
    /// Keys of its configuration that the other nodes don't have.
    settings: toml::Table,
    /// It has none while it is switched off.
    network: Option<Namespace>,
    runs: Runs,
    paused: bool,
    cut: bool,
    /// Once its CPU time has been limited.
    quota: Option<Quota>,
    bad_cable: Option<BadCable>,
}

/// How a node's process is doing, as its machine sees it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Condition {
    Down,
    Paused,
    CutOff,
    Well,
}

impl Cluster {
    /// Starts new nodes, and returns their names without waiting for them to join.
    pub fn add(&self, count: usize) -> Result<Vec<String>> {
        self.add_with(count, &self.plan.arguments)
    }

    /// The same with other arguments than the plan's.
    pub fn add_with(&self, count: usize, arguments: &[String]) -> Result<Vec<String>> {
        let mut machines = self.machines.lock();
        let names: Vec<_> = (1..=count).map(|n| name(machines.len() + n)).collect();
        machines.extend(names.iter().map(|_| {
            Arc::new(Mutex::new(Machine {
                program: self.plan.program.clone(),
                arguments: arguments.to_vec(),
                settings: toml::Table::new(),
                network: None,
                runs: Runs::default(),
                paused: false,
                cut: false,
                quota: None,
                bad_cable: None,
            }))
        }));
        drop(machines);
        // All cables first, so that the nodes start together.
        names.iter().try_for_each(|node| self.plug(node).map(drop))?;
        names.iter().try_for_each(|node| self.restart(node))?;
        if let Some(router) = &self.ecmp {
            names.iter().try_for_each(|node| {
                anyhow::Ok(router.send(self.site.network.node(number(node)?))?)
            })?;
        }
        if let Some(balancer) = &self.balancer {
            names.iter().try_for_each(|node| balancer.enrol(node))?;
        }
        Ok(names)
    }

    /// Starts a node that was killed or switched off, without waiting for it to join.
    pub fn restart(&self, node: &str) -> Result<()> {
        let network = self.plug(node)?;
        let machine = self.machine(node)?;
        let mut machine = machine.lock();
        ensure!(machine.runs.current.is_none(), "{node} is running already");
        let mut command = tethered(&machine.program);
        command
            .envs(self.plan.environment.iter().copied())
            .args(&machine.arguments)
            .arg("--config")
            .arg(self.configure(number(node)?, &machine.settings)?);
        command.process_group(self.site.leader.0.id() as i32);
        log_to(&mut command, &self.site.log_path(node))?;
        let process = self.site.launcher.start(command, &network)?;
        machine.quota.iter().try_for_each(|quota| quota.admit(process.0.id()))?;
        machine.runs.current = Some(process);
        Ok(())
    }

    /// The same with another binary or other arguments, as in an upgrade.
    pub fn restart_with(
        &self,
        node: &str,
        program: impl AsRef<Path>,
        arguments: &[&str],
    ) -> Result<()> {
        let machine = self.machine(node)?;
        machine.lock().program = program.as_ref().into();
        machine.lock().arguments = arguments.iter().map(ToString::to_string).collect();
        self.restart(node)
    }

    /// Gives one node these settings, written `KEY=VALUE`, from its next start on. They replace
    /// those of the last call.
    pub fn set_own_settings(&self, node: &str, settings: &[&str]) -> Result<()> {
        let mut table = toml::Table::new();
        settings.iter().try_for_each(|setting| super::set(&mut table, setting))?;
        self.machine(node)?.lock().settings = table;
        Ok(())
    }

    /// Sends SIGKILL. The machine's kernel and network stay up.
    pub fn kill(&self, node: &str) -> Result<()> {
        self.kill_together(&[node.into()])
    }

    /// The same for several nodes in one instant.
    pub fn kill_together(&self, nodes: &[String]) -> Result<()> {
        let mut dying = Vec::new();
        for node in nodes {
            let machine = self.machine(node)?;
            let mut machine = machine.lock();
            machine.paused = false;
            dying.push(machine.runs.kill());
        }
        Ok(())
    }

    /// Kills the node, and removes its network and what its machine had in memory.
    pub fn switch_off(&self, node: &str, disk: Disk) -> Result<()> {
        self.kill(node)?;
        forget_bookmark(&self.data_dir(node));
        self.degrade(node, None)?;
        let network = self.machine(node)?.lock().network.take();
        if network.is_some() {
            self.site.network.unplug(node)?;
        }
        self.set_disk(node, disk)
    }

    /// Sends SIGTERM, and waits for the node to drain and exit. An exit with 0 says that nothing needs its disk,
    /// so that is emptied.
    pub fn terminate(&self, node: &str) -> Result<ExitStatus> {
        let status = self.terminate_keeping_disk(node)?;
        self.set_disk(node, if status.success() { Disk::Empty } else { Disk::Kept })?;
        Ok(status)
    }

    /// The same for a test of what a node remembers.
    pub fn terminate_keeping_disk(&self, node: &str) -> Result<ExitStatus> {
        let machine = self.machine(node)?;
        let mut process = machine.lock().runs.current.take().context("it is not running")?;
        // An earlier signal may have ended it, and then its id may be another process's.
        if process.exit_status().is_none() {
            process.signal(Signal::SIGTERM)?;
        }
        retry(Duration::from_secs(100), || process.exit_status().context("it didn't exit"))
    }

    /// Sends SIGSTOP.
    pub fn pause(&self, node: &str) -> Result<()> {
        let machine = self.machine(node)?;
        let mut machine = machine.lock();
        machine.paused = true;
        machine.runs.signal(Signal::SIGSTOP)
    }

    /// Sends SIGCONT, if the node is still paused.
    pub fn resume(&self, node: &str) -> Result<()> {
        let machine = self.machine(node)?;
        let mut machine = machine.lock();
        if std::mem::take(&mut machine.paused) {
            machine.runs.signal(Signal::SIGCONT)
        } else {
            Ok(())
        }
    }

    /// Drops the packets that the node sends, and unless `one_way`, those sent to it.
    pub fn cut(&self, node: &str, from: Cut, one_way: bool) -> Result<()> {
        self.machine(node)?.lock().cut = true;
        self.site.network.cut(node, from, one_way)
    }

    /// Ends every cut of this node.
    pub fn heal(&self, node: &str) -> Result<()> {
        self.machine(node)?.lock().cut = false;
        self.site.network.heal(node)
    }

    /// Delays and loses all packets to and from the node, or with `None` stops that.
    pub fn degrade(&self, node: &str, lag: Option<Lag>) -> Result<()> {
        let machine = self.machine(node)?;
        let mut machine = machine.lock();
        machine.bad_cable = None;
        if let Some(lag) = lag {
            let network = machine.network.as_ref().context("it is switched off")?;
            machine.bad_cable = Some(self.site.network.degrade(number(node)?, network, lag)?);
        }
        Ok(())
    }

    /// Allows the node this many cores, also after a restart, or with `None` all again.
    pub fn limit_cpu(&self, node: &str, cores: Option<f64>) -> Result<()> {
        let machine = self.machine(node)?;
        let Machine { quota, runs, .. } = &mut *machine.lock();
        let quota = match quota {
            Some(quota) => quota,
            None => quota.insert(Quota::new(&self.site.scratch, node)?),
        };
        runs.current.iter().try_for_each(|process| quota.admit(process.0.id()))?;
        quota.set(cores)
    }

    /// The network of the node's machine. On loopback that is the host's.
    pub fn network_of(&self, node: &str) -> Result<Namespace> {
        self.machine(node)?.lock().network.clone().context("it is switched off")
    }

    /// The node's data folder.
    pub fn data_dir(&self, node: &str) -> PathBuf {
        self.site.scratch.path.join(node)
    }

    /// The node's disk as it is now.
    pub fn copy_disk(&self, node: &str) -> DiskImage {
        DiskImage::of(&self.data_dir(node))
    }

    /// Changes the disk of a node that is not running.
    pub fn set_disk(&self, node: &str, disk: Disk) -> Result<()> {
        let folder = self.data_dir(node);
        match disk {
            Disk::Kept => Ok(()),
            Disk::Empty => self.site.scratch.discard(&folder),
            Disk::Old(image) => {
                self.site.scratch.discard(&folder).and_then(|()| image.write(&folder))
            }
        }
    }

    /// Deletes the disks that were replaced or destroyed. Otherwise that waits until the end.
    pub fn sweep_disks(&self) {
        self.site.scratch.sweep();
    }

    /// The room that the node's data takes.
    pub fn disk_bytes(&self, node: &str) -> u64 {
        disk::used_bytes(&self.data_dir(node))
    }

    /// What each node has used, over all its runs.
    pub fn usage(&self) -> Vec<Usage> {
        self.all_machines().map(|(_, machine)| machine.lock().runs.usage()).collect()
    }

    /// The id of the node's process.
    pub fn pid(&self, node: &str) -> Result<u32> {
        let pid = self.machine(node)?.lock().runs.current.as_ref().map(|process| process.0.id());
        pid.with_context(|| format!("{node} is not running"))
    }

    /// What the node has logged, over all its runs.
    pub fn log(&self, node: &str) -> String {
        String::from_utf8_lossy(&std::fs::read(self.site.log_path(node)).unwrap_or_default()).into()
    }

    /// The nodes that have a process, paused ones included.
    pub fn running(&self) -> Vec<String> {
        self.nodes_that_are(|condition| condition != Condition::Down)
    }

    /// The running nodes that are neither paused nor cut off.
    pub fn unharmed(&self) -> Vec<String> {
        self.nodes_that_are(|condition| condition == Condition::Well)
    }

    /// Fails if a node has exited by itself, and quotes its last words.
    pub fn check_processes(&self) -> Result<()> {
        for (node, machine) in self.all_machines() {
            let status = machine.lock().runs.current.as_mut().and_then(|run| run.exit_status());
            if let Some(status) = status {
                let last = self.site.last_words(&node);
                bail!("{node} exited by itself ({status}); its log ends:\n{last}");
            }
        }
        Ok(())
    }

    pub(super) fn nodes_that_are(&self, wanted: impl Fn(Condition) -> bool) -> Vec<String> {
        let condition = |machine: &Machine| match machine {
            Machine { runs: Runs { current: None, .. }, .. } => Condition::Down,
            Machine { paused: true, .. } => Condition::Paused,
            Machine { cut: true, .. } => Condition::CutOff,
            _ => Condition::Well,
        };
        let matching =
            self.all_machines().filter(|(_, machine)| wanted(condition(&machine.lock())));
        matching.map(|(node, _)| node).collect()
    }

    fn plug(&self, node: &str) -> Result<Namespace> {
        let machine = self.machine(node)?;
        if let Some(network) = &machine.lock().network {
            return Ok(network.clone());
        }
        let neighbours = self.machines.lock().len();
        let zone = number(node)?.checked_rem(self.plan.zones).unwrap_or(0);
        let network = self.site.network.plug((number(node)?, zone), neighbours)?;
        machine.lock().network = Some(network.clone());
        Ok(network)
    }

    fn machine(&self, node: &str) -> Result<Arc<Mutex<Machine>>> {
        let machine = self.machines.lock().get(number(node)?.wrapping_sub(1)).cloned();
        machine.with_context(|| format!("there is no node {node}"))
    }

    fn all_machines(&self) -> impl Iterator<Item = (String, Arc<Mutex<Machine>>)> + use<> {
        let machines = self.machines.lock().clone();
        (1..).map(name).zip(machines)
    }
}

/// All nodes share this machine's memory. With its bookmark there, a loss of power would be a mere kill.
fn forget_bookmark(data: &Path) {
    let Ok(data) = data.canonicalize() else { return };
    let all = fs::read_dir("/dev/shm").into_iter().flatten().flatten();
    for memo in all.filter(|it| it.file_name().to_string_lossy().starts_with("decant-bookmark-")) {
        if fs::read_to_string(memo.path().join("folder")).is_ok_and(|it| Path::new(&it) == data) {
            _ = fs::remove_dir_all(memo.path());
        }
    }
}
