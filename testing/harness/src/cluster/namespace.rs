//! Network namespaces without names. The kernel frees one when its last user is gone, so even a lab
//! that was killed leaves none behind.

use std::{
    fs::{self, File},
    io::Write,
    os::fd::AsRawFd,
    process::{Command, Stdio},
    sync::{Arc, LazyLock},
    thread,
};

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, setns, unshare};

/// A network namespace.
#[derive(Clone)]
pub struct Namespace(Arc<File>);

impl Namespace {
    /// The one that this process started in. No thread leaves it before this is first called.
    pub fn host() -> Self {
        static HOST: LazyLock<Namespace> =
            LazyLock::new(|| Namespace::current().expect("/proc is mounted"));
        HOST.clone()
    }

    /// A new one, with a table of its own for about this many sockets, as a machine has. IPv6 is
    /// off in it, because its multicasts would reach every node.
    pub fn create(sockets: usize) -> Result<Self> {
        Self::host();
        on_another_thread(|| {
            // The table's size is the parent's setting, and the host's is not ours to change.
            unshare(CloneFlags::CLONE_NEWNET).context("making a network namespace")?;
            tune("ipv4/tcp_child_ehash_entries", &sockets.to_string());
            unshare(CloneFlags::CLONE_NEWNET).context("making a network namespace")?;
            tune("ipv6/conf/default/disable_ipv6", "1");
            Self::current()
        })
    }

    /// The one that the calling thread is in.
    pub fn current() -> Result<Self> {
        Ok(Self(Arc::new(File::open("/proc/thread-self/ns/net")?)))
    }

    /// Moves the calling thread in.
    pub fn enter(&self) -> Result<()> {
        // Entering takes privileges even for a thread that is inside already.
        if fs::read_link(self.path())? != fs::read_link("/proc/thread-self/ns/net")? {
            setns(&*self.0, CloneFlags::CLONE_NEWNET).context("entering a network namespace")?;
        }
        Ok(())
    }

    /// A path by which another process can open it.
    pub fn path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd())
    }

    /// Does `work` inside, and leaves the calling thread where it is.
    pub fn inside<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        on_another_thread(|| self.enter().and_then(|()| work()))
    }

    /// Sets a key under `/proc/sys/net`, if this kernel has it.
    pub fn tune(&self, key: &str, value: &str) -> Result<()> {
        self.inside(|| {
            tune(key, value);
            Ok(())
        })
    }

    /// Has `ip`, `bridge`, `tc` or `nft` run a script inside.
    pub fn run(&self, tool: &str, script: &str) -> Result<()> {
        self.ask(tool, script).map(drop)
    }

    /// The same, and returns what the tool printed.
    pub fn ask(&self, tool: &str, script: &str) -> Result<String> {
        self.inside(|| {
            let path = std::env::var("PATH").unwrap_or_default();
            let mut child = Command::new(tool)
                .env("PATH", format!("{path}:/usr/sbin:/sbin"))
                .args([if tool == "nft" { "-f" } else { "-batch" }, "-"])
                .stdin(Stdio::piped())
                .stdout(Stdio::piped())
                .stderr(Stdio::piped())
                .spawn()
                .with_context(|| format!("running {tool}; `make build` installs it"))?;
            // If the tool gives up early, its own words say more than the broken pipe.
            let _ = child.stdin.take().context("no pipe")?.write_all(script.as_bytes());
            let output = child.wait_with_output()?;
            ensure!(output.status.success(), "{tool}: {}", String::from_utf8_lossy(&output.stderr));
            Ok(String::from_utf8_lossy(&output.stdout).into())
        })
    }
}

fn tune(key: &str, value: &str) {
    let _ = fs::write(format!("/proc/sys/net/{key}"), value);
}

fn on_another_thread<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    thread::scope(|scope| scope.spawn(work).join()).unwrap_or_else(|p| std::panic::resume_unwind(p))
}
