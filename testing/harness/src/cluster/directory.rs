//! The cluster's directory: three etcd members, or the embedded one, and its faults.

use std::{
    io::Write,
    net::{IpAddr, SocketAddr, TcpStream},
    path::Path,
    process::Command,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal;
use parking_lot::Mutex;
use tokio::task::JoinHandle;

use super::{
    DirectoryKind, Plan,
    network::{DIRECTORY_PEER_PORT, DIRECTORY_PORT, MEMBERS},
    process::{Runs, Usage, log_to},
    retry,
    site::Site,
};

/// etcd's defaults keep all history for ever, and let a member that was cut off depose the leader.
const TUNING: [&str; 7] = [
    "--auto-compaction-mode=revision",
    "--auto-compaction-retention=10000",
    "--snapshot-count=10000",
    "--backend-batch-limit=100",
    "--pre-vote",
    "--logger=zap",
    "--log-level=warn",
];

/// A running directory.
pub struct Directory {
    site: Arc<Site>,
    kind: DirectoryKind,
    syncs: bool,
    members: Mutex<[Runs; MEMBERS]>,
    embedded: Mutex<Option<JoinHandle<()>>>,
}

impl Directory {
    pub(super) fn start(site: Arc<Site>, plan: &Plan) -> Result<Self> {
        let (kind, syncs) = (plan.directory, plan.directory_syncs);
        let (members, embedded) = Default::default();
        let directory = Self { site, kind, syncs, members, embedded };
        directory.start_all()?;
        if kind == DirectoryKind::Etcd {
            directory.leader().with_context(|| {
                let log = std::fs::read_to_string(directory.site.log_path("etcd0"));
                format!("etcd didn't start; its log:\n{}", log.unwrap_or_default())
            })?;
        }
        Ok(directory)
    }

    /// The URLs of etcd's members. The embedded directory has none.
    pub fn endpoints(&self) -> Vec<String> {
        if self.kind == DirectoryKind::Etcd { etcd_endpoints(&self.hosts()) } else { Vec::new() }
    }

    /// Where this member listens. The embedded directory is member 0.
    pub fn address(&self, member: usize) -> SocketAddr {
        (self.site.network.directory(member), DIRECTORY_PORT).into()
    }

    /// Starts every member that isn't running, on the disk that it had.
    pub fn start_all(&self) -> Result<()> {
        if self.kind == DirectoryKind::Embedded {
            return self.start_embedded();
        }
        for (member, runs) in self.members.lock().iter_mut().enumerate() {
            if runs.current.is_none() {
                let command = self.etcd(member)?;
                runs.current = Some(self.site.launcher.start(command, &self.site.network.outside)?);
            }
        }
        Ok(())
    }

    /// Kills every member.
    pub fn kill_all(&self) -> Result<()> {
        let dying: Vec<_> = self.members.lock().iter_mut().map(Runs::kill).collect();
        drop(dying);
        if let Some(server) = self.embedded.lock().take() {
            server.abort();
            let _ = self.site.wait(server);
        }
        Ok(())
    }

    /// Kills every member of etcd, and deletes its disk. [`Directory::start_all`] starts an empty
    /// one.
    pub fn destroy(&self) -> Result<()> {
        self.kill_all()?;
        let folder = |member| self.site.scratch.path.join(format!("etcd{member}"));
        Ok((0..MEMBERS).map(folder).try_for_each(std::fs::remove_dir_all)?)
    }

    /// Kills etcd's leader. [`Directory::start_all`] brings it back.
    pub fn kill_leader(&self) -> Result<()> {
        let leader = self.leader()?;
        self.members.lock()[leader].kill();
        Ok(())
    }

    /// Freezes every member of etcd.
    pub fn pause_all(&self) -> Result<()> {
        self.signal_all(Signal::SIGSTOP)
    }

    /// Wakes them.
    pub fn resume_all(&self) -> Result<()> {
        self.signal_all(Signal::SIGCONT)
    }

    /// Makes etcd refuse writes and answer reads, as it does once it has reached its quota.
    pub fn raise_no_space_alarm(&self) -> Result<()> {
        // Only etcd's own gateway for JSON lets a client raise an alarm.
        let body = r#"{"action":"ACTIVATE","memberID":"1","alarm":"NOSPACE"}"#;
        let length = body.len();
        let answer = self.site.network.outside.inside(|| {
            let mut stream = TcpStream::connect(self.address(0))?;
            let head = "POST /v3/maintenance/alarm HTTP/1.1\r\nHost: etcd\r\nConnection: close";
            write!(stream, "{head}\r\nContent-Length: {length}\r\n\r\n{body}")?;
            Ok(std::io::read_to_string(stream)?)
        })?;
        ensure!(answer.contains("NOSPACE"), "etcd answered: {answer}");
        Ok(())
    }

    /// How many events each member of etcd has sent to watchers since it started, if it answers.
    pub fn watch_events(&self) -> Vec<Option<u64>> {
        let ask = |member| {
            let patience = Duration::from_secs(2);
            let mut stream = TcpStream::connect_timeout(&self.address(member), patience)?;
            stream.set_read_timeout(Some(patience))?;
            write!(stream, "GET /metrics HTTP/1.0\r\n\r\n")?;
            let metrics = std::io::read_to_string(stream)?;
            let mut lines = metrics.lines();
            let count = lines.find_map(|it| it.strip_prefix("etcd_debugging_mvcc_events_total "));
            Ok(count.context("it counts no events")?.parse::<f64>()? as u64)
        };
        let members = 0..self.endpoints().len();
        members.map(|member| self.site.network.outside.inside(|| ask(member)).ok()).collect()
    }

    /// What each member of etcd has used.
    pub fn usage(&self) -> Vec<Usage> {
        self.members.lock().iter().map(Runs::usage).collect()
    }

    pub(super) fn pids(&self) -> Vec<u32> {
        self.members.lock().iter().filter_map(Runs::pid).collect()
    }

    fn signal_all(&self, signal: Signal) -> Result<()> {
        ensure!(self.kind == DirectoryKind::Etcd, "only etcd can be paused");
        let members = self.members.lock();
        members.iter().flat_map(|runs| &runs.current).try_for_each(|member| member.signal(signal))
    }

    fn leader(&self) -> Result<usize> {
        ensure!(self.kind == DirectoryKind::Etcd, "only etcd has a leader");
        let leads = |url: String| {
            let ask = async move {
                let status =
                    etcd_client::Client::connect([url], None).await.ok()?.status().await.ok()?;
                Some(status.leader() == status.header()?.member_id())
            };
            let answer = async { tokio::time::timeout(Duration::from_secs(1), ask).await };
            self.site.wait(answer) == Ok(Some(true))
        };
        let find = || self.endpoints().into_iter().position(leads).context("etcd has no leader");
        retry(Duration::from_secs(30), find)
    }

    fn hosts(&self) -> Vec<IpAddr> {
        (0..MEMBERS).map(|member| self.site.network.directory(member).into()).collect()
    }

    fn etcd(&self, member: usize) -> Result<Command> {
        let name = format!("etcd{member}");
        let mut command = etcd_command(member, &self.hosts(), &self.site.scratch.path.join(&name));
        // With a thread for each core, it spends most of its time waking them.
        command.env("GOMAXPROCS", "4");
        command.args((!self.syncs).then_some("--unsafe-no-fsync"));
        log_to(&mut command, &self.site.log_path(&name))?;
        Ok(command)
    }

    fn start_embedded(&self) -> Result<()> {
        let mut running = self.embedded.lock();
        if running.is_none() {
            let (address, folder) = (self.address(0), self.site.scratch.path.join("directory"));
            let bind = async move {
                decant_directory::embedded::Server::bind_privately(address, &folder).await
            };
            let server = self.site.wait(bind)?;
            *running = Some(self.site.tasks.spawn(async move {
                let _ = server.run().await;
            }));
        }
        Ok(())
    }
}

/// The URLs of the etcd whose members have these addresses.
pub fn etcd_endpoints(hosts: &[IpAddr]) -> Vec<String> {
    hosts.iter().map(|host| format!("http://{}", SocketAddr::new(*host, DIRECTORY_PORT))).collect()
}

/// What starts one member of that etcd, counted from 0.
pub fn etcd_command(member: usize, hosts: &[IpAddr], data: &Path) -> Command {
    let peer = |m: usize| format!("http://{}", SocketAddr::new(hosts[m], DIRECTORY_PEER_PORT));
    let all: Vec<_> = (0..hosts.len()).map(|m| format!("etcd{m}={}", peer(m))).collect();
    let (name, url) = (format!("etcd{member}"), &etcd_endpoints(hosts)[member]);
    let mut command = super::cores::service("etcd");
    command
        .args(["--name", &name, "--initial-cluster", &all.join(",")])
        .args(["--listen-client-urls", url, "--advertise-client-urls", url])
        .args(["--listen-peer-urls", &peer(member)])
        .args(["--initial-advertise-peer-urls", &peer(member)])
        .args(TUNING)
        .arg("--data-dir")
        .arg(data)
        // Proxy settings would send its members' traffic astray.
        .env_clear()
        .envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
    command
}
