//! A real cluster on one machine: a process and a network namespace for each node, a directory
//! and an object store.
//!
//! ```no_run
//! use decant_harness::cluster::{Cluster, Disk, Plan};
//!
//! let cluster = Cluster::start(Plan { nodes: 5, ..Plan::new("target/debug/arcade") })?;
//! cluster.drain("n2")?;
//! cluster.switch_off("n2", Disk::Empty)?;
//! # anyhow::Ok(())
//! ```
//!
//! Any number of clusters can run at once. Each leaves nothing behind, even if its process is
//! killed.

mod balancer;
mod cores;
mod delay;
mod directory;
mod disk;
mod ecmp;
mod front;
mod host;
mod lag;
mod machines;
mod metrics;
mod namespace;
mod network;
mod operator;
mod process;
mod quota;
mod settings;
mod site;
mod store;
mod times;

use std::{
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
    process::Command,
    sync::{Arc, atomic::AtomicUsize},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use decant_credentials::{Claims, Credentials};
use parking_lot::Mutex;

use self::{
    balancer::Balancer,
    machines::Machine,
    network::{ADMIN_PORT, CLIENT_PORT, DOOR_PORT},
    site::Site,
};
pub use self::{
    cores::{KnownThreads, go_before_the_nodes, is_crowded},
    directory::{Directory, etcd_command, etcd_endpoints},
    disk::{Disk, DiskImage, data_root, is_memory, used_bytes},
    front::Forwarder,
    host::{Daemon, Host, Machines},
    lag::Lag,
    namespace::Namespace,
    network::PeerTraffic,
    network::{Cut, SILENCE_MARK},
    operator::DRAIN_LIMIT,
    process::{Process, Usage, tethered},
    settings::{merge, set},
    site::retry,
    store::{S3_BUCKET, S3_KEY_ID, S3_PORT, S3_REGION, Store, StoreKind, s3_settings, wait_for_s3},
    times::{LoopTime, MachineTime},
};

const DOORS_PER_NODE: usize = 4;
/// The doors' certificate also names this many nodes that may be added later.
const SPARE_NAMES: usize = 100;

/// What to start.
#[derive(Debug, Clone)]
pub struct Plan {
    /// The game's binary.
    pub program: PathBuf,
    /// What comes before `--config FILE`.
    pub arguments: Vec<String>,
    /// Further variables for the nodes' environment.
    pub environment: Vec<(&'static str, &'static str)>,
    /// How many nodes start. They are named `n1`, `n2` and so on.
    pub nodes: usize,
    /// Which directory they use.
    pub directory: DirectoryKind,
    /// Whether etcd syncs its log, as it must in a measurement. Tests share one disk, so there a
    /// neighbour's writes would cause outages that nobody ordered. A kill loses nothing either way.
    pub directory_syncs: bool,
    /// Which object store they use.
    pub store: StoreKind,
    /// What is added to each request to an S3 server.
    pub store_delay: Duration,
    /// What joins them.
    pub network: NetworkKind,
    /// With a front, the program that has the command `forward`, if the game's binary hasn't.
    pub decant: Option<PathBuf>,
    /// With a front, how many forwarders start.
    pub forwarders: usize,
    /// How many seconds a load balancer's health checks take to fail a node, if not as published.
    pub balancer_notice_s: Option<u16>,
    /// The round trip of clients that connect from a [`Cluster::client_address`].
    pub client_round_trip: Duration,
    /// About how many clients will connect, so that a load balancer can be made large enough.
    pub streams: usize,
    /// Whether clients and peers use TLS.
    pub tls: bool,
    /// How many failure zones the nodes are dealt into, in turn. With 0 they name none.
    pub zones: usize,
    /// Whether a drained node stays out when it is started again, as it does by default. If not, a
    /// start stands for an operator who also uncordons it.
    pub keeps_cordons: bool,
    /// Further keys for every node's configuration. See [`set`].
    pub settings: toml::Table,
    /// Whether a run gives its first nodes and its generators cores of their own.
    pub pin: bool,
    /// Whether the lab calls [`Cluster::keep_services_apart`].
    pub apart: bool,
    /// A folder for the logs, if they should outlast the cluster.
    pub keep_logs: Option<PathBuf>,
}

/// Which directory a cluster uses.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum DirectoryKind {
    /// Three members of etcd.
    Etcd,
    /// The embedded one, inside this process.
    Embedded,
}

/// What joins a cluster's nodes.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize, clap::ValueEnum,
)]
#[serde(rename_all = "kebab-case")]
pub enum NetworkKind {
    /// Namespaces on a bridge, so that sockets move. Without the privileges for that, loopback.
    Best,
    /// The same without doors, as where addresses can't move. Clients get handovers.
    NoDoors,
    /// One address that forwarders hold, behind a router that drops foreign sources. Sockets move.
    Front,
    /// The same on the nodes' Ethernet segment, where it moves by ARP as the doors of `Best` do.
    ArpFront,
    /// One address whose packets a router spreads over the nodes. Sockets move.
    SharedFront,
    /// One URL, at which HAProxy ends TLS. Clients get handovers through it.
    Haproxy,
    /// The same with TLS passed through to the nodes.
    HaproxyPassthrough,
    /// The host's loopback. Clients get handovers, and nothing can be cut.
    Loopback,
}

impl NetworkKind {
    fn has_front(self) -> bool {
        matches!(self, Self::Front | Self::ArpFront | Self::SharedFront)
    }
}

impl Plan {
    /// The same as [`Plan::new`] for the running binary, even if its file is built anew meanwhile.
    pub fn of_this_program() -> Self {
        Self::new(format!("/proc/{}/exe", std::process::id()))
    }

    /// Four nodes of this game, the fewest of which one can be drained, with etcd, TLS and a
    /// shared folder for an object store.
    pub fn new(program: impl Into<PathBuf>) -> Self {
        Self {
            program: program.into(),
            arguments: Vec::new(),
            environment: Vec::new(),
            nodes: 4,
            directory: DirectoryKind::Etcd,
            directory_syncs: false,
            store: StoreKind::Folder,
            store_delay: Duration::ZERO,
            network: NetworkKind::Best,
            decant: None,
            forwarders: 2,
            balancer_notice_s: None,
            client_round_trip: Duration::ZERO,
            streams: 0,
            tls: true,
            zones: 1,
            keeps_cordons: false,
            settings: toml::Table::new(),
            pin: false,
            apart: false,
            keep_logs: None,
        }
    }

    /// The same plan with further settings, each written `KEY=VALUE`.
    ///
    /// # Panics
    /// If one is written otherwise.
    #[must_use]
    pub fn with(mut self, settings: &[&str]) -> Self {
        for setting in settings {
            set(&mut self.settings, setting).expect("a setting");
        }
        self
    }
}

/// A running cluster. Dropping it ends every process and deletes every file.
pub struct Cluster {
    machines: Mutex<Vec<Arc<Mutex<Machine>>>>,
    forwarders: Mutex<Vec<Forwarder>>,
    forwarders_made: AtomicUsize,
    /// With a shared front, takes the nodes whose health the router checks.
    ecmp: Option<std::sync::mpsc::Sender<Ipv4Addr>>,
    directory: Directory,
    balancer: Option<Balancer>,
    store: Store,
    plan: Plan,
    doors: Vec<Ipv4Addr>,
    credentials: Credentials,
    admin: decant_admin::Client,
    _client_lines: Vec<lag::Line>,
    site: Arc<Site>,
    born: std::time::Instant,
}

impl Cluster {
    /// Starts a cluster, [enters](Cluster::enter) its network, and waits until it has settled.
    pub fn start(plan: Plan) -> Result<Self> {
        let cluster = Self::launch(plan)?;
        cluster.wait_settled()?;
        Ok(cluster)
    }

    /// The same without waiting.
    pub fn launch(plan: Plan) -> Result<Self> {
        let site = Arc::new(Site::new(&plan)?);
        let network = &site.network;
        let has_doors = network.is_bridged() && plan.network == NetworkKind::Best;
        let doors = if has_doors { DOORS_PER_NODE * plan.nodes } else { 0 };
        let doors: Vec<_> = (0..doors).map(|door| network.door(door)).collect();
        let hosts = (1..=plan.nodes + SPARE_NAMES).map(|node| network.node(node));
        let names: Vec<_> = hosts
            .chain(doors.clone())
            .chain([network.balancer()])
            .chain(plan.network.has_front().then(|| network.door(0)))
            .map(|ip| ip.to_string())
            .collect();
        let credentials = Credentials::generate(&names)?;
        credentials.write(&site.scratch.path.join("credentials"))?;
        let admin = decant_admin::Client::new(
            &format!("{}:{ADMIN_PORT}", network.node(1)),
            decant_admin::AdminToken::new(credentials.admin_token.clone())?,
            plan.tls.then_some(credentials.ca.as_bytes()),
        )?;
        let folder = site.scratch.path.join("snapshots");
        let store = match plan.store {
            StoreKind::Folder => {
                ensure!(plan.store_delay.is_zero(), "only requests to an S3 server can be delayed");
                Store::in_folder(site.clone(), folder)?
            }
            StoreKind::S3 => {
                let (host, secret) = (network.store().into(), &credentials.admin_token);
                Store::on_server(site.clone(), folder, host, secret, plan.store_delay)?
            }
        };
        let directory = Directory::start(site.clone(), &plan)?;
        store.wait_until_ready()?;
        let balancer = Balancer::start(&site, &plan, &credentials)?;
        let round_trip = plan.client_round_trip;
        let cluster = Self {
            machines: Mutex::default(),
            forwarders: Mutex::default(),
            forwarders_made: AtomicUsize::new(0),
            ecmp: (plan.network == NetworkKind::SharedFront && network.is_bridged())
                .then(|| ecmp::start(network.outside.clone(), network.door(0))),
            directory,
            balancer,
            store,
            plan,
            doors,
            credentials,
            admin,
            _client_lines: network.delay_clients(round_trip)?,
            site,
            born: std::time::Instant::now(),
        };
        if cluster.front_address().is_some() {
            cluster.start_front()?;
        }
        cluster.add(cluster.plan.nodes)?;
        cluster.enter()?;
        Ok(cluster)
    }

    /// How long ago its first node was started.
    pub fn age(&self) -> Duration {
        self.born.elapsed()
    }

    /// Moves the calling thread into the clients' network. Threads and processes that it starts
    /// afterwards are there too.
    pub fn enter(&self) -> Result<()> {
        self.site.network.outside.enter()
    }

    /// Starts a command made with [`tethered`] in the clients' network.
    pub fn spawn(&self, command: Command) -> Result<Process> {
        self.site.launcher.start(command, &self.site.network.outside)
    }

    /// A port on the host's 127.0.0.1 that leads to this address of the cluster, for browsers.
    pub fn expose(&self, address: SocketAddr) -> Result<SocketAddr> {
        self.site.expose(address)
    }

    /// What was started.
    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// The directory, for its faults.
    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    /// The object store, for its faults and its size.
    pub fn store(&self) -> &Store {
        &self.store
    }

    /// Whether drains move sockets. If not, clients get handovers.
    pub fn moves_sockets(&self) -> bool {
        !self.doors.is_empty() || self.front_address().is_some()
    }

    /// Whether the cluster runs without the network namespaces that cuts and socket moves need. If
    /// so, this says that the calling test is skipped, and the test should return.
    pub fn skips_without_root(&self) -> bool {
        let skips = !self.site.network.is_bridged();
        if skips {
            crate::say_skipped("cuts and socket moves need network namespaces, so run it as root");
        }
        skips
    }

    /// Whether the nodes' folders are in memory rather than on a disk.
    pub fn stores_in_memory(&self) -> bool {
        is_memory(&self.site.scratch.path)
    }

    /// Where clients should connect: the load balancer or the doors, or else the running nodes.
    pub fn door_addresses(&self) -> Vec<SocketAddr> {
        if let Some(only) = self.balancer.as_ref().map(Balancer::address).or(self.front_address()) {
            return vec![only];
        }
        if self.moves_sockets() {
            return self.doors.iter().map(|door| (*door, DOOR_PORT).into()).collect();
        }
        self.running().iter().map(|node| self.address(node, CLIENT_PORT)).collect()
    }

    /// The same as URLs.
    pub fn doors(&self) -> Vec<String> {
        self.door_addresses().into_iter().map(|door| self.url(door)).collect()
    }

    /// The URL of this very node. A connection to it can't move with its socket.
    ///
    /// # Panics
    /// If `node` is not a node's name. So does [`Cluster::admin_address`].
    pub fn client_url(&self, node: &str) -> String {
        self.url(self.address(node, CLIENT_PORT))
    }

    /// Behind a load balancer or with a round trip, one of a few dozen addresses that clients can
    /// connect from.
    pub fn client_address(&self, number: usize) -> Option<Ipv4Addr> {
        let matters = self.balancer.is_some()
            || self.front_address().is_some()
            || !self.plan.client_round_trip.is_zero();
        matters.then(|| self.site.network.client(number))
    }

    /// What each process of the load balancer has used.
    pub fn balancer_usage(&self) -> Vec<Usage> {
        self.balancer.iter().flat_map(Balancer::usage).collect()
    }

    /// Allows each process of the load balancer this many cores, or with `None` all again.
    pub fn limit_balancer_cpu(&self, cores: Option<f64>) -> Result<()> {
        self.balancer.as_ref().context("there is no load balancer")?.limit_cpu(cores)
    }

    /// What nodes have sent each other. On loopback that can't be told.
    pub fn peer_traffic(&self) -> Option<PeerTraffic> {
        self.site.network.peer_traffic().ok()
    }

    /// Where the node's admin API listens.
    pub fn admin_address(&self, node: &str) -> SocketAddr {
        self.address(node, ADMIN_PORT)
    }

    /// The cluster's keys and certificates.
    pub fn credentials(&self) -> &Credentials {
        &self.credentials
    }

    /// The folder that holds them.
    pub fn credentials_dir(&self) -> PathBuf {
        self.site.scratch.path.join("credentials")
    }

    /// The folder that is the cluster's object store, or in which its S3 server keeps its data.
    pub fn snapshots_dir(&self) -> PathBuf {
        self.store.folder.clone()
    }

    /// A client's token, good for a week.
    pub fn token(&self, subject: &str, actors: &[&str], backend: bool) -> String {
        let claims = Claims::new(subject, actors.iter().copied(), Duration::from_secs(7 * 86_400));
        self.credentials.mint(&Claims { backend, ..claims })
    }

    /// A runtime whose threads are in the clients' network.
    pub fn tasks(&self) -> &tokio::runtime::Handle {
        &self.site.tasks
    }

    /// The authority of the doors' certificate, if they use TLS.
    pub fn ca(&self) -> Option<String> {
        self.plan.tls.then(|| self.credentials.ca.clone())
    }

    /// The URL with which a client connects to this address.
    pub fn url(&self, address: SocketAddr) -> String {
        format!("{}://{address}/", if self.plan.tls { "wss" } else { "ws" })
    }

    fn address(&self, node: &str, port: u16) -> SocketAddr {
        (self.site.network.node(number(node).expect("a node's name")), port).into()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // All at once, or the last would try to recover the first.
        let _ = self.kill_together(&self.running());
    }
}

/// The name of the node with this number.
pub fn name(number: usize) -> String {
    format!("n{number}")
}

/// The number in a node's name.
pub fn number(node: &str) -> Result<usize> {
    let number = node.strip_prefix('n').and_then(|digits| digits.parse().ok());
    number.with_context(|| format!("nodes are named n1, n2 and so on, not {node:?}"))
}
