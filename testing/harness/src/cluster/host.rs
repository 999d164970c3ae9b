//! One machine of a cluster whose other machines this process doesn't control.

use std::{
    fs,
    net::IpAddr,
    os::{
        fd::OwnedFd,
        unix::{fs::FileTypeExt, process::CommandExt},
    },
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, bail};
use nix::sys::signal::Signal;
use parking_lot::Mutex;
use rustix::{
    io::Errno,
    process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open},
};

use super::{
    NetworkKind, Plan, Process, Store, Usage,
    namespace::Namespace,
    process::{Runs, log_to},
    site::Site,
};

/// This machine, with the network that it has. What it starts ends with this process.
pub struct Host(Arc<Site>);

/// A program on a [`Host`] that is started, paused and killed any number of times.
pub struct Daemon {
    site: Arc<Site>,
    name: String,
    runs: Mutex<Runs>,
}

impl Host {
    /// `keep_logs` is a folder for the logs, if they should outlast this process.
    pub fn new(keep_logs: Option<PathBuf>) -> Result<Self> {
        let plan = Plan { network: NetworkKind::Loopback, keep_logs, ..Plan::new("") };
        Ok(Self(Arc::new(Site::new(&plan)?)))
    }

    /// Starts a command made with [`tethered`](super::tethered).
    pub fn spawn(&self, command: Command) -> Result<Process> {
        self.0.launcher.start(command, &self.0.network.outside)
    }

    /// A daemon that doesn't run yet. Its log has this name.
    pub fn daemon(&self, name: &str) -> Daemon {
        Daemon { site: self.0.clone(), name: name.into(), runs: Mutex::default() }
    }

    /// Starts an S3 server with its data in `folder`, and waits until it serves.
    pub fn s3_server(
        &self,
        folder: &Path,
        address: IpAddr,
        secret: &str,
        delay: Duration,
    ) -> Result<Store> {
        let store = Store::on_server(self.0.clone(), folder.into(), address, secret, delay)?;
        store.wait_until_ready()?;
        Ok(store)
    }
}

impl Daemon {
    /// Starts a command made with [`tethered`](super::tethered), unless one runs already.
    pub fn start(&self, mut command: Command) -> Result<()> {
        let mut runs = self.runs.lock();
        if runs.current.is_none() {
            command.process_group(self.site.leader.0.id() as i32);
            log_to(&mut command, &self.site.log_path(&self.name))?;
            runs.current = Some(self.site.launcher.start(command, &self.site.network.outside)?);
        }
        Ok(())
    }

    /// Sends SIGKILL, and waits for the end.
    pub fn kill(&self) {
        self.runs.lock().kill();
    }

    /// Sends SIGSTOP.
    pub fn pause(&self) -> Result<()> {
        self.runs.lock().signal(Signal::SIGSTOP)
    }

    /// Sends SIGCONT, if it still runs.
    pub fn resume(&self) -> Result<()> {
        self.runs.lock().current.iter().try_for_each(|process| process.signal(Signal::SIGCONT))
    }

    /// Whether it was started and not killed since.
    pub fn is_running(&self) -> bool {
        self.runs.lock().current.is_some()
    }

    /// Copies of the sockets that it has open just now, through which their options can be set.
    pub fn sockets(&self) -> Result<Vec<OwnedFd>> {
        let runs = self.runs.lock();
        let Some(Process(child)) = &runs.current else { return Ok(Vec::new()) };
        let process = pidfd_open(Pid::from_child(child), PidfdFlags::empty())?;
        let mut sockets = Vec::new();
        for file in fs::read_dir(format!("/proc/{}/fd", child.id()))?.flatten() {
            if fs::metadata(file.path()).is_ok_and(|it| it.file_type().is_socket()) {
                let number = file.file_name().to_string_lossy().parse()?;
                match pidfd_getfd(&process, number, PidfdGetfdFlags::empty()) {
                    // The socket was closed meanwhile, or the program has ended.
                    Err(Errno::BADF | Errno::SRCH) => {}
                    copy => sockets.push(copy?),
                }
            }
        }
        Ok(sockets)
    }

    /// What it has used, over all its runs.
    pub fn usage(&self) -> Usage {
        self.runs.lock().usage()
    }

    /// Fails if it has exited by itself, and quotes its last words.
    pub fn check(&self) -> Result<()> {
        let Some(status) = self.runs.lock().current.as_mut().and_then(Process::exit_status) else {
            return Ok(());
        };
        let last = self.site.last_words(&self.name);
        bail!("{} exited by itself ({status}); its log ends:\n{last}", self.name)
    }
}

/// Network namespaces on one bridge that stand for separate machines, for testing what runs on
/// those. Without the privileges for that, they are addresses on loopback.
pub struct Machines {
    site: Site,
    namespaces: Vec<Namespace>,
}

impl Machines {
    /// Makes this many, numbered from 0.
    pub fn new(count: usize) -> Result<Self> {
        let site = Site::new(&Plan::new(""))?;
        let namespaces = (1..=count).map(|number| site.network.plug((number, 0), count));
        Ok(Self { namespaces: namespaces.collect::<Result<_>>()?, site })
    }

    /// A machine's address.
    pub fn address(&self, machine: usize) -> IpAddr {
        self.site.network.node(machine + 1).into()
    }

    /// Starts a command made with [`tethered`](super::tethered) on a machine.
    pub fn spawn(&self, machine: usize, command: Command) -> Result<Process> {
        self.site.launcher.start(command, &self.namespaces[machine])
    }
}
