//! A real HAProxy in front of the nodes, with one of the configurations in `deploy/haproxy`.

use std::{
    fmt::Write as _,
    fs,
    io::{Read, Write},
    net::SocketAddr,
    os::unix::net::UnixStream,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use decant_credentials::Credentials;
use parking_lot::Mutex;
use toml::{Table, toml};

use super::{
    NetworkKind, Plan, SPARE_NAMES, Usage, cores, name,
    network::{CLIENT_PORT, DOOR_PORT},
    process::{Process, log_to, tethered},
    quota::Quota,
    retry,
    site::Site,
};

const END_TLS: &str = include_str!("../../../../deploy/haproxy/end-tls.cfg");
const PASS_TLS: &str = include_str!("../../../../deploy/haproxy/pass-tls.cfg");
/// What both configurations tell the nodes to allow for their health checks.
const NOTICE_MS: i64 = 7000;

/// Each connection takes two files, and some systems allow a process only 20,000. So several
/// processes share the port, as the machines of a cloud's balancer share an address.
const MOST_PER_PROCESS: usize = 9000;
const PLANNED_PER_PROCESS: usize = 6000;

pub(super) struct Balancer {
    site: Arc<Site>,
    ends_tls: bool,
    notice_ms: i64,
    /// One for each process, once their CPU time has been limited.
    quotas: Mutex<Vec<Quota>>,
    /// Each with its control socket.
    processes: Vec<(Process, PathBuf)>,
}

impl Balancer {
    /// Starts one if the plan asks for it. It knows no node until [`Balancer::enrol`].
    pub(super) fn start(
        site: &Arc<Site>,
        plan: &Plan,
        credentials: &Credentials,
    ) -> Result<Option<Self>> {
        let ends_tls = match plan.network {
            NetworkKind::Haproxy => true,
            NetworkKind::HaproxyPassthrough => false,
            NetworkKind::Best
            | NetworkKind::Front
            | NetworkKind::ArpFront
            | NetworkKind::SharedFront
            | NetworkKind::NoDoors
            | NetworkKind::Loopback => return Ok(None),
        };
        let notice_ms = plan.balancer_notice_s.map_or(NOTICE_MS, |notice| i64::from(notice) * 1000);
        let (quotas, processes) = Default::default();
        let mut balancer = Self { site: site.clone(), ends_tls, notice_ms, quotas, processes };
        let identity = format!("{}{}", credentials.door_certificate, credentials.door_key);
        fs::write(site.scratch.path.join("haproxy.pem"), identity)?;
        for index in 0..plan.streams.div_ceil(PLANNED_PER_PROCESS).max(1) {
            let process = balancer.start_process(plan, &format!("haproxy{index}"))?;
            balancer.processes.push(process);
        }
        Ok(Some(balancer))
    }

    fn start_process(&self, plan: &Plan, title: &str) -> Result<(Process, PathBuf)> {
        let (path, log) = (self.site.scratch.path.join(title), self.site.log_path(title));
        let (file, control) = (path.with_extension("cfg"), path.with_extension("sock"));
        let own = format!("global\nnbthread 1\nstats socket {} level admin\n", control.display());
        fs::write(&file, own + &self.configuration(plan)?)?;
        let mut command = tethered("haproxy");
        let search = std::env::var("PATH").unwrap_or_default() + ":/usr/sbin";
        command.env("PATH", search).args(["-db", "-f"]).arg(file);
        log_to(&mut command, &log)?;
        let process = self.site.launcher.start(command, &self.site.network.outside)?;
        cores::put_before_the_nodes(process.0.id());
        retry(Duration::from_secs(10), || ask(&control, "show info")).with_context(|| {
            let log = fs::read_to_string(&log).unwrap_or_default();
            format!("HAProxy, which `make build` installs, didn't start; its log:\n{log}")
        })?;
        Ok((process, control))
    }

    /// The published configuration, with this cluster's addresses and files.
    fn configuration(&self, plan: &Plan) -> Result<String> {
        let (folder, network) = (&self.site.scratch.path, &self.site.network);
        let published = if self.ends_tls { END_TLS } else { PASS_TLS };
        let is_kept = |line: &&str| !line.trim_start().starts_with("server ");
        let certificate = format!(" ssl crt {}", folder.join("haproxy.pem").display());
        let mut text = (published.lines().filter(is_kept).collect::<Vec<_>>().join("\n"))
            .replace("maxconn 100000", &format!("maxconn {MOST_PER_PROCESS}"))
            .replace("bind :443", &format!("bind {}", self.address()))
            .replace(" ssl crt /etc/haproxy/play.pem", if plan.tls { &certificate } else { "" });
        if let Some(notice) = plan.balancer_notice_s {
            text = text.replace("inter 2s fall 3", &format!("inter 1s fall {notice}"));
        }
        write!(text, "\nsource {}\n", network.balancer_source())?;
        for node in 1..=plan.nodes + SPARE_NAMES {
            writeln!(text, "server {} {}:{CLIENT_PORT} disabled", name(node), network.node(node))?;
        }
        Ok(text)
    }

    /// Where clients connect.
    pub(super) fn address(&self) -> SocketAddr {
        (self.site.network.balancer(), DOOR_PORT).into()
    }

    /// What the nodes must be told.
    pub(super) fn settings(&self, url: String) -> Table {
        let trusted = vec![self.site.network.balancer_source().to_string()];
        if self.ends_tls {
            toml! {
                clients.tls = false
                balancer = { url = url, trusted = trusted, notice_ms = (self.notice_ms), header = "X-Forwarded-For" }
            }
        } else {
            toml! {
                balancer = { url = url, trusted = trusted, notice_ms = (self.notice_ms), proxy_protocol = true }
            }
        }
    }

    pub(super) fn usage(&self) -> Vec<Usage> {
        self.processes.iter().map(|(process, _)| Usage::of(process.0.id())).collect()
    }

    pub(super) fn limit_cpu(&self, cores: Option<f64>) -> Result<()> {
        let mut quotas = self.quotas.lock();
        for (index, (process, _)) in self.processes.iter().enumerate().skip(quotas.len()) {
            let quota = Quota::new(&self.site.scratch, &format!("haproxy{index}"))?;
            quota.admit(process.0.id())?;
            quotas.push(quota);
        }
        quotas.iter().try_for_each(|quota| quota.set(cores))
    }

    /// Has it check a new node's health. It sends no client there until the checks pass.
    pub(super) fn enrol(&self, node: &str) -> Result<()> {
        let order = format!("enable server nodes/{node}; set server nodes/{node} health down");
        self.processes.iter().try_for_each(|(_, control)| ask(control, &order).map(drop))
    }

    /// Fails unless every process sends clients to all of these nodes.
    pub(super) fn check_uses(&self, nodes: &[&str]) -> Result<()> {
        const STATUS_COLUMN: usize = 17;
        for (_, control) in &self.processes {
            let table = ask(control, "show stat")?;
            for node in nodes {
                let row = table.lines().find(|row| row.starts_with(&format!("nodes,{node},")));
                let status = row.and_then(|row| row.split(',').nth(STATUS_COLUMN));
                ensure!(status == Some("UP"), "to HAProxy, {node} is {status:?}");
            }
        }
        Ok(())
    }
}

fn ask(control: &Path, command: &str) -> Result<String> {
    let (mut socket, mut answer) = (UnixStream::connect(control)?, String::new());
    socket.write_all(format!("{command}\n").as_bytes())?;
    socket.read_to_string(&mut answer)?;
    Ok(answer)
}
