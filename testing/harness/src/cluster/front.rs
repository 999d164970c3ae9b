//! Forwarders, and a cloud that moves one public address between them.
//!
//! The outside is the cloud's router. Each forwarder has a subnet of its own there, and the router
//! drops every packet whose source it wouldn't send back the same way. So only the forwarder to which
//! the address is routed can send from it.

use std::{fs, net::SocketAddr, process::ExitStatus, sync::atomic::Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use decant_core::api::front::FrontStatus;
use nix::sys::signal::Signal;
use toml::{Table, toml};

use super::{
    Cluster, DOORS_PER_NODE, Namespace, NetworkKind, Process, ecmp, merge,
    network::{ADMIN_PORT, DOOR_PORT, PEER_PORT},
    process::{log_to, tethered},
    set,
};
use crate::eventually;

/// The address flips at a moment that nobody is told. `$1` is the router's network, and `$2` the forwarder.
/// Clients run on the router, and need a source address that doesn't vanish with a forwarder's cable.
const HOOK: &str = r#"[ "$3" = withdraw ] && exit
    sleep 0.3; PATH=$PATH:/usr/sbin:/sbin nsenter --net="$1" ip route replace "$4" via "$2" src 10.77.0.1; sleep 0.3"#;

/// A machine that runs `decant forward`. Dropping it cuts its power.
pub struct Forwarder {
    /// `f1`, `f2` and so on.
    pub name: String,
    /// Its machine's network.
    pub network: Namespace,
    /// Where it serves health checks and metrics.
    pub health: SocketAddr,
    process: Process,
}

impl Forwarder {
    /// Sends SIGTERM.
    pub fn tell_to_stop(&self) -> Result<()> {
        self.process.signal(Signal::SIGTERM)
    }

    /// Sends SIGSTOP, or SIGCONT.
    pub fn set_paused(&self, is_paused: bool) -> Result<()> {
        self.process.signal(if is_paused { Signal::SIGSTOP } else { Signal::SIGCONT })
    }

    /// How its process has ended, if it has.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.process.exit_status()
    }

    /// Stops it in good order, and then switches it off.
    pub fn retire(mut self) -> Result<()> {
        self.tell_to_stop()?;
        let status = eventually(|| self.exit_status().context("a forwarder doesn't exit"))?;
        ensure!(status.success(), "{} ended with {status}", self.name);
        Ok(())
    }
}

impl Drop for Forwarder {
    /// Its kernel would go on forwarding without the process.
    fn drop(&mut self) {
        let _ = self.network.run("ip", "link del eth0\n");
    }
}

impl Cluster {
    /// The one address that clients connect to, if the cluster has a front.
    pub(super) fn front_address(&self) -> Option<SocketAddr> {
        let has_one = self.plan.network.has_front() && self.site.network.is_bridged();
        has_one.then(|| (self.site.network.door(0), DOOR_PORT).into())
    }

    pub(super) fn front_settings(&self) -> Option<Table> {
        let doors = (DOORS_PER_NODE * self.plan.nodes) as i64;
        let mut front = toml! { address = (self.front_address()?.to_string()) doors = doors };
        front.extend(
            self.plan
                .settings
                .get("front")
                .and_then(|it| it.as_table().cloned())
                .unwrap_or_default(),
        );
        let (mut settings, url) = (toml! { front = front }, self.url(self.front_address()?));
        if self.ecmp.is_some() {
            let shared = toml! {
                front.shared = true
                front.interface = "eth0"
                balancer.url = url
                balancer.notice_ms = (ecmp::NOTICE_MS)
            };
            merge(&mut settings, shared);
        }
        Some(settings)
    }

    /// Sets the router up, and starts the plan's forwarders.
    pub(super) fn start_front(&self) -> Result<()> {
        if self.plan.network == NetworkKind::ArpFront {
            let add = |_| self.add_forwarder_on_the_segment().map(drop);
            return (0..self.plan.forwarders).try_for_each(add);
        }
        let router = &self.site.network.outside;
        router.tune("ipv4/ip_forward", "1")?;
        router.tune("ipv4/fib_multipath_hash_policy", "1")?;
        let check = "iif != lo fib saddr . iif oif missing drop";
        let chain =
            format!("chain sources {{ type filter hook prerouting priority raw; {check}; }}");
        router.run("nft", &format!("table ip cloud {{ {chain}; }}"))?;
        let forwarders = if self.ecmp.is_some() { 0 } else { self.plan.forwarders };
        (0..forwarders).try_for_each(|_| self.add_forwarder(&[]).map(drop))
    }

    /// Starts a forwarder on a new machine in the cloud, with these further settings. Returns its name.
    pub fn add_forwarder(&self, settings: &[&str]) -> Result<String> {
        let (number, router) =
            (self.forwarders_made.fetch_add(1, Relaxed) + 1, &self.site.network.outside);
        let (network, subnet) = (Namespace::create(0)?, format!("10.78.{number}"));
        let cable =
            format!("link add f{number} up type veth peer name eth0 netns {}", network.path());
        router.run("ip", &format!("{cable}\naddress add {subnet}.1/24 dev f{number}\n"))?;
        let card = format!("link set lo up\nlink set eth0 up\naddress add {subnet}.2/24 dev eth0");
        network.run("ip", &format!("{card}\nroute add default via {subnet}.1\n"))?;
        let host = format!("{subnet}.2");
        let hook = ["sh", "-ec", HOOK, "hook", &router.path(), &host].map(String::from).to_vec();
        let mut table = toml! { front.hook = hook };
        settings.iter().try_for_each(|setting| set(&mut table, setting))?;
        self.start_forwarder(number, network, &host, table)
    }

    /// The same on the nodes' Ethernet segment, where it takes the address by ARP.
    pub fn add_forwarder_on_the_segment(&self) -> Result<String> {
        let number = self.forwarders_made.fetch_add(1, Relaxed) + 1;
        let (network, place) = (&self.site.network, 10_000 + number);
        let machine = network.plug((place, 0), 0)?;
        machine.run("ip", &format!("route add default via {}\n", network.directory(0)))?;
        self.start_forwarder(number, machine, &network.node(place).to_string(), Table::new())
    }

    fn start_forwarder(
        &self,
        number: usize,
        network: Namespace,
        host: &str,
        own: Table,
    ) -> Result<String> {
        let (name, health) = (format!("f{number}"), SocketAddr::new(host.parse()?, ADMIN_PORT));
        let mut settings = toml! {
            name = (name.as_str())
            tls = (self.plan.tls)
            credentials.dir = "credentials"
            peers.listen = (format!("{host}:{PEER_PORT}"))
            health.listen = (health.to_string())
            front.interface = "eth0"
        };
        for more in
            [self.directory_settings(), self.front_settings().context("there is no front")?, own]
        {
            merge(&mut settings, more);
        }
        let path = self.site.scratch.path.join(format!("{name}.toml"));
        fs::write(&path, settings.to_string())?;
        let mut command = tethered(self.plan.decant.as_ref().unwrap_or(&self.plan.program));
        command.args(["forward", "--config"]).arg(path);
        log_to(&mut command, &self.site.log_path(&name))?;
        let process = self.site.launcher.start(command, &network)?;
        self.forwarders.lock().push(Forwarder { name: name.clone(), network, health, process });
        Ok(name)
    }

    /// Hands a running forwarder to the caller.
    pub fn take_forwarder(&self, name: &str) -> Result<Forwarder> {
        let found = self.forwarders.lock().extract_if(.., |it| it.name == name).next();
        found.with_context(|| format!("there is no forwarder {name}"))
    }

    /// The front, as some unharmed node sees it.
    pub fn front(&self) -> Result<FrontStatus> {
        self.glance()?.front.context("there is no front")
    }

    /// Fails unless all forwarders that the cluster keeps have joined, and one has taken the address.
    pub(super) fn check_front(&self) -> Result<()> {
        let names = Vec::from_iter(self.forwarders.lock().iter().map(|it| it.name.clone()));
        if self.ecmp.is_some() {
            let routes = self.site.network.outside.ask("ip", "route show\n")?;
            ensure!(routes.contains(" via "), "the router has found no node ready");
        }
        if names.is_empty() {
            return Ok(());
        }
        let front = self.front()?;
        if let Some(name) = names.iter().find(|name| !front.forwarders.contains(name)) {
            anyhow::bail!("{name} hasn't joined; its log ends:\n{}", self.site.last_words(name));
        }
        let has_arrived = front.holder.as_ref().is_some_and(|it| self.log(it).contains("is here"));
        ensure!(has_arrived && front.moving_from.is_none(), "the front isn't at rest: {front:?}");
        Ok(())
    }
}
