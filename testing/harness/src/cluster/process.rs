//! Child processes that never outlive the lab, and what they cost.

use std::{
    ffi::OsStr,
    fs::{self, File},
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command, ExitStatus, Stdio},
    sync::mpsc,
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use nix::{
    sys::{
        signal::{Signal, kill},
        wait::{Id, WaitPidFlag, waitid},
    },
    unistd::{Pid, gettid},
};

use super::namespace::Namespace;

type SpawnRequest = (Command, Namespace, mpsc::Sender<Result<Child>>);

/// Starts every child from one thread, because the kernel kills a child when the thread that
/// started it ends.
pub(super) struct Launcher {
    orders: mpsc::Sender<SpawnRequest>,
    /// Children inherit its cores.
    pub(super) thread: Pid,
}

impl Launcher {
    pub(super) fn new() -> Self {
        let (orders, received) = mpsc::channel::<SpawnRequest>();
        let (tell, told) = mpsc::channel();
        thread::spawn(move || {
            let _ = tell.send(gettid());
            for (mut command, namespace, answer) in received {
                let child = namespace.enter().and_then(|()| Ok(command.spawn()?));
                // Staying would keep the namespace alive.
                let _ = Namespace::host().enter();
                let _ = answer.send(child.with_context(|| format!("starting {command:?}")));
            }
        });
        Self { orders, thread: told.recv().expect("the thread begins by sending its id") }
    }

    pub(super) fn start(&self, command: Command, namespace: &Namespace) -> Result<Process> {
        let (answer, child) = mpsc::channel();
        self.orders
            .send((command, namespace.clone(), answer))
            .ok()
            .context("the launcher is gone")?;
        child.recv()?.map(Process)
    }
}

/// A command whose process dies with the lab, and doesn't hear the terminal's Ctrl-C first.
pub fn tethered(program: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new("setpriv");
    crate::clock::share_with(&mut command);
    command.args(["--pdeathsig", "KILL", "--"]).arg(program).process_group(0).stdin(Stdio::null());
    command
}

/// Appends the command's output to a file.
pub(super) fn log_to(command: &mut Command, path: &Path) -> Result<()> {
    let log = File::options().create(true).append(true).open(path)?;
    command.stdout(log.try_clone()?).stderr(log);
    Ok(())
}

/// A child process. Dropping it kills it.
pub struct Process(pub Child);

/// What a process has used.
#[derive(Debug, Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub struct Usage {
    /// User and kernel time, that of its finished children included.
    pub cpu: Duration,
    /// Resident memory now.
    pub rss_bytes: u64,
    /// Resident memory at its most.
    pub peak_rss_bytes: u64,
    /// What it has written to disks.
    pub written_bytes: u64,
}

impl Process {
    /// After SIGSTOP this waits until the process has stopped. The kernel leaves that to one of its
    /// threads, and while that one waits for a core or for the disk, the others run on.
    pub(super) fn signal(&self, signal: Signal) -> Result<()> {
        let pid = Pid::from_raw(self.0.id() as i32);
        kill(pid, signal)?;
        if signal == Signal::SIGSTOP {
            waitid(
                Id::Pid(pid),
                WaitPidFlag::WSTOPPED | WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT,
            )?;
        }
        Ok(())
    }

    pub(super) fn exit_status(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().ok().flatten()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

impl Usage {
    /// Asks the kernel. A process that is gone has used nothing.
    pub fn of(pid: u32) -> Self {
        /// `/proc` counts time in hundredths of a second on every Linux.
        const TICK: Duration = Duration::from_millis(10);
        let read = |file| fs::read_to_string(format!("/proc/{pid}/{file}")).unwrap_or_default();
        let (stat, status) = (read("stat"), read("status"));
        let after_name = stat.rsplit(')').next().unwrap_or_default();
        let ticks = after_name.split_whitespace().skip(11).take(4).flat_map(str::parse::<u32>);
        let number = |text: &str, key| {
            let line = text.lines().find_map(|line| line.strip_prefix(key));
            line.and_then(|line| line.split_whitespace().next()?.parse::<u64>().ok()).unwrap_or(0)
        };
        Self {
            cpu: TICK * ticks.sum::<u32>(),
            rss_bytes: number(&status, "VmRSS:") * 1024,
            peak_rss_bytes: number(&status, "VmHWM:") * 1024,
            written_bytes: number(&read("io"), "write_bytes:"),
        }
    }
}

/// A program that is started and killed many times, and what all its runs have used.
#[derive(Default)]
pub(super) struct Runs {
    pub(super) current: Option<Process>,
    past: Usage,
}

impl Runs {
    pub(super) fn pid(&self) -> Option<u32> {
        self.current.as_ref().map(|process| process.0.id())
    }

    pub(super) fn signal(&self, signal: Signal) -> Result<()> {
        self.current.as_ref().context("it is not running")?.signal(signal)
    }

    /// Sends SIGKILL. Dropping the result waits for the end, which frees its ports and locks.
    pub(super) fn kill(&mut self) -> Option<Process> {
        self.past = Usage { rss_bytes: 0, ..self.usage() };
        let mut process = self.current.take()?;
        let _ = process.0.kill();
        Some(process)
    }

    pub(super) fn usage(&self) -> Usage {
        let now = self.current.as_ref().map(|p| Usage::of(p.0.id())).unwrap_or_default();
        Usage {
            cpu: self.past.cpu + now.cpu,
            rss_bytes: now.rss_bytes,
            peak_rss_bytes: self.past.peak_rss_bytes.max(now.peak_rss_bytes),
            written_bytes: self.past.written_bytes + now.written_bytes,
        }
    }
}
