//! What a cluster's nodes, its directory and its store have in common: network, folders and launcher.

use std::{
    env, fs,
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::{Handle, Runtime},
};

use super::{
    NetworkKind, Plan, cores,
    disk::Scratch,
    namespace::Namespace,
    network::Network,
    process::{Launcher, Process, tethered},
};

pub(super) struct Site {
    pub(super) network: Network,
    pub(super) launcher: Launcher,
    /// Whether its nodes outnumber the cores.
    pub(super) is_crowded: bool,
    logs: PathBuf,
    /// Its threads are in the clients' namespace.
    pub(super) tasks: Handle,
    runtime: Option<Runtime>,
    pub(super) scratch: Scratch,
    /// Leads the nodes' process group. A node that restarts itself from another thread than its
    /// first is no longer [`tethered`], but stays in the group.
    pub(super) leader: Process,
}

impl Site {
    pub(super) fn new(plan: &Plan) -> Result<Self> {
        raise_file_limit();
        let network = match plan.network {
            NetworkKind::Loopback => Network::loopback()?,
            _ => Network::bridged().or_else(|why| {
                eprintln!("No network namespaces here ({why:#}).");
                eprintln!("Running on loopback: clients get handovers, and sockets don't move.");
                Network::loopback()
            })?,
        };
        let (launcher, mut idle) = (Launcher::new(), tethered("sleep"));
        idle.arg("infinity");
        let leader = launcher.start(idle, &network.outside)?;
        let scratch = Scratch::new(leader.0.id())?;
        // A system that hides its interrupts only makes the delays less steady.
        let _ = cores::avoid_disk_interrupts(launcher.thread, &scratch.path, plan.nodes);
        let logs = plan.keep_logs.clone().or_else(|| kept_logs(&scratch));
        let logs = logs.unwrap_or_else(|| scratch.path.join("logs"));
        fs::create_dir_all(&logs).with_context(|| format!("making {}", logs.display()))?;
        let (outside, is_crowded) = (network.outside.clone(), cores::is_crowded(plan.nodes));
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .on_thread_start(move || {
                outside.enter().expect("we made this namespace");
                is_crowded.then(cores::go_before_the_nodes);
            })
            .enable_all()
            .build()?;
        let (tasks, runtime) = (runtime.handle().clone(), Some(runtime));
        Ok(Self { network, launcher, is_crowded, logs, tasks, runtime, scratch, leader })
    }

    /// Waits for `work`. Unlike `block_on`, this may be called from a test's own runtime.
    pub(super) fn wait<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let (done, result) = mpsc::channel();
        self.tasks.spawn(async move { done.send(work.await) });
        result.recv().expect("the task doesn't panic")
    }

    pub(super) fn log_path(&self, process: &str) -> PathBuf {
        self.logs.join(format!("{process}.log"))
    }

    /// The last lines of a process's log.
    pub(super) fn last_words(&self, process: &str) -> String {
        let log = fs::read(self.log_path(process)).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(20)..].join("\n")
    }

    /// Relays a new port of the host's loopback to an address in the cluster.
    pub(super) fn expose(&self, address: SocketAddr) -> Result<SocketAddr> {
        let bind = || Ok(std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?);
        let listener = Namespace::host().inside(bind)?;
        listener.set_nonblocking(true)?;
        let local = listener.local_addr()?;
        let _context = self.tasks.enter();
        let listener = TcpListener::from_std(listener)?;
        self.tasks.spawn(async move {
            while let Ok((mut near, _)) = listener.accept().await {
                tokio::spawn(async move {
                    let mut far = TcpStream::connect(address).await?;
                    near.set_nodelay(true)?;
                    far.set_nodelay(true)?;
                    tokio::io::copy_bidirectional(&mut near, &mut far).await
                });
            }
        });
        Ok(local)
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

/// A folder under `$DECANT_TEST_LOGS`, so that a failure that is too rare to repeat can be traced.
fn kept_logs(scratch: &Scratch) -> Option<PathBuf> {
    let root = PathBuf::from(env::var_os("DECANT_TEST_LOGS")?);
    let test = env::var("NEXTEST_TEST_NAME").ok().or(thread::current().name().map(String::from))?;
    Some(root.join(test).join(scratch.path.file_name()?))
}

/// Tries again and again until it works, or returns the last error once `patience` is used up.
pub fn retry<T>(patience: Duration, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + patience;
    loop {
        match attempt() {
            Err(_) if Instant::now() < deadline => thread::sleep(Duration::from_millis(20)),
            outcome => return outcome,
        }
    }
}

/// Takes as many open files as this process is allowed. Children inherit that.
fn raise_file_limit() {
    use nix::sys::resource::{Resource::RLIMIT_NOFILE, getrlimit, setrlimit};
    let _ = getrlimit(RLIMIT_NOFILE).and_then(|(_, hard)| setrlimit(RLIMIT_NOFILE, hard, hard));
}
