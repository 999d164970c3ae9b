//! The cluster's network: one bridge with a namespace for each node, or else the host's loopback.
//!
//! Clients, the load balancer, the directory and the object store share one more namespace, the
//! *outside*. Nothing has a route out.

use std::{
    fmt::Write,
    net::{Ipv4Addr, TcpListener},
    time::Duration,
};

use anyhow::{Context, Result};

use super::{
    lag::{self, BadCable, End, Lag, Line},
    namespace::Namespace,
};

pub(super) const PEER_PORT: u16 = 7400;
pub(super) const CLIENT_PORT: u16 = 7442;
pub(super) const DOOR_PORT: u16 = 7443;
pub(super) const ADMIN_PORT: u16 = 7480;
pub(super) const DIRECTORY_PORT: u16 = 7379;
pub(super) const DIRECTORY_PEER_PORT: u16 = 7380;
const RESERVATION_PORT: u16 = 7399;

/// How many members etcd has.
pub(super) const MEMBERS: usize = 3;

/// How many addresses clients can connect from. One has too few ports for many connections to the
/// load balancer's one address.
const CLIENT_ADDRESSES: usize = 32;

/// On a bridged network, no packet leaves a client's socket that has this mark.
pub const SILENCE_MARK: u32 = 0x0dec;

/// The subnets of forwarders, to which the outside routes.
const FORWARDERS: &str = "10.78.0.0/16";

/// The bridge's port for the outside. A node's port has the node's name.
/// More zones than this are counted as if some were the same.
const MOST_ZONES: usize = 16;
const OUTSIDE: &str = "outside";
const OUTSIDE_MAC: &str = "02:00:00:01:00:00";

/// Whom a node is cut off from.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cut {
    /// Everyone. Only its admin port stays in reach, as over a management network.
    #[default]
    All,
    /// The other nodes.
    Peers,
    /// The directory.
    Directory,
}

pub(super) struct Network {
    /// The first address of a /16.
    base: Ipv4Addr,
    /// Where the bridge is. There is none on loopback.
    switch: Option<Namespace>,
    pub(super) outside: Namespace,
    /// Keeps other clusters out of our part of 127.0.0.0/8.
    _reservation: Option<TcpListener>,
}

/// What nodes have sent each other, as the bridge has counted it.
#[derive(Debug, Clone, Copy, serde::Serialize, serde::Deserialize)]
pub struct PeerTraffic {
    /// With the packets' headers.
    pub bytes: u64,
    /// The packets that end a write.
    pub writes: u64,
    /// What went to another zone, without the headers.
    pub zone_bytes: u64,
}

impl Network {
    pub(super) fn bridged() -> Result<Self> {
        let (switch, outside) = (Namespace::create(0)?, Namespace::create(1 << 21)?);
        // Otherwise every bridged packet would visit the IP firewall's hooks too.
        for table in ["iptables", "ip6tables", "arptables"] {
            switch.tune(&format!("bridge/bridge-nf-call-{table}"), "0")?;
        }
        outside.tune("ipv4/ip_local_port_range", "10000 65535")?;
        let bridge = "link add br0 up type bridge stp_state 0 mcast_snooping 0";
        switch.run("ip", &format!("{bridge}\n{}", cable(OUTSIDE, OUTSIDE_MAC, &outside)))?;
        let base = Ipv4Addr::new(10, 77, 0, 0);
        let network = Self { base, switch: Some(switch), outside, _reservation: None };
        let addresses: String = network
            .services()
            .chain([network.balancer(), network.balancer_source()])
            .chain((0..CLIENT_ADDRESSES).map(|number| network.client(number)))
            .map(|address| format!("addr add {address}/16 dev eth0\n"))
            .collect();
        network.outside.run("ip", &format!("{addresses}link set lo up\nlink set eth0 up\n"))?;
        // The table of local addresses comes first, and would let packets through to the balancer.
        let silence = format!("rule add pref 1 fwmark {SILENCE_MARK} blackhole\n");
        let local = "rule add pref 2 lookup local\nrule del pref 0\n";
        network.outside.run("ip", &(silence + local))?;
        // A node's port is in the group of its zone. Each write to a socket ends with a push.
        let same_zone = Vec::from_iter((0..MOST_ZONES).map(|it| format!("{it} . {it}"))).join(", ");
        let count = format!(
            "iif \"{OUTSIDE}\" accept; oif \"{OUTSIDE}\" accept; counter; tcp flags psh counter; \
             iifgroup . oifgroup != {{ {same_zone} }} counter"
        );
        let chain = format!("chain count {{ type filter hook forward priority 1;\n{count}\n}}");
        network.firewall(&format!("table bridge peers {{\n{chain}\n}}\n"))?;
        Ok(network)
    }

    pub(super) fn loopback() -> Result<Self> {
        let outside = Namespace::host();
        let (base, reservation) = outside.inside(|| {
            let reserve = |second| {
                let address = (Ipv4Addr::new(127, second, 0, 1), RESERVATION_PORT);
                Some((Ipv4Addr::new(127, second, 0, 0), TcpListener::bind(address).ok()?))
            };
            let candidates = std::iter::repeat_with(|| fastrand::u8(1..255));
            candidates.take(1000).find_map(reserve).context("no part of 127.0.0.0/8 is free")
        })?;
        Ok(Self { base, switch: None, outside, _reservation: Some(reservation) })
    }

    pub(super) fn is_bridged(&self) -> bool {
        self.switch.is_some()
    }

    pub(super) fn directory(&self, member: usize) -> Ipv4Addr {
        self.address(1 + member)
    }

    /// Where the load balancer listens.
    pub(super) fn balancer(&self) -> Ipv4Addr {
        self.address(0x10)
    }

    /// Where its connections to the nodes come from.
    pub(super) fn balancer_source(&self) -> Ipv4Addr {
        self.address(0x11)
    }

    pub(super) fn client(&self, number: usize) -> Ipv4Addr {
        self.address(0x20 + number % CLIENT_ADDRESSES)
    }

    pub(super) fn store(&self) -> Ipv4Addr {
        self.address(0x12)
    }

    /// The addresses of the directory and the object store.
    fn services(&self) -> impl Iterator<Item = Ipv4Addr> {
        (0..MEMBERS).map(|member| self.directory(member)).chain([self.store()])
    }

    pub(super) fn node(&self, number: usize) -> Ipv4Addr {
        self.address(0x100 + number)
    }

    pub(super) fn door(&self, number: usize) -> Ipv4Addr {
        self.address(0x8001 + number)
    }

    fn address(&self, offset: usize) -> Ipv4Addr {
        Ipv4Addr::from_bits(self.base.to_bits() + offset as u32)
    }

    /// Gives a node its network. It knows the hardware addresses of the first `neighbours` nodes,
    /// since one kernel would have to deliver each of their ARP broadcasts to all the others.
    pub(super) fn plug(
        &self,
        (number, zone): (usize, usize),
        neighbours: usize,
    ) -> Result<Namespace> {
        let Some(switch) = &self.switch else { return Ok(self.outside.clone()) };
        let (port, namespace) = (super::name(number), Namespace::create(1 << 15)?);
        let mut script = format!("addr add {}/16 dev eth0\n", self.node(number));
        script += "link set lo up\nlink set eth0 up\n";
        script += &format!("route add {FORWARDERS} via {}\n", self.directory(0));
        for address in self.services() {
            script += &neighbour(address, OUTSIDE_MAC);
        }
        script += &neighbour(self.balancer_source(), OUTSIDE_MAC);
        for other in (1..=neighbours).filter(|other| *other != number) {
            script += &neighbour(self.node(other), &mac(other));
        }
        let group = format!("link set {port} group {}\n", zone % MOST_ZONES);
        switch.run("ip", &(cable(&port, &mac(number), &namespace) + &group))?;
        // Without flooding, what is sent to a switched-off node costs the others nothing.
        let entry = format!("fdb replace {} dev {port} master static", mac(number));
        switch.run("bridge", &format!("link set dev {port} flood off\n{entry}\n"))?;
        namespace.run("ip", &script)?;
        self.outside.run("ip", &neighbour(self.node(number), &mac(number)))?;
        Ok(namespace)
    }

    /// Takes a node's network away at once, whatever sockets linger in its namespace.
    pub(super) fn unplug(&self, node: &str) -> Result<()> {
        self.switch.as_ref().map_or(Ok(()), |s| s.run("ip", &format!("link del {node}\n")))
    }

    /// Drops what the node sends, and unless `one_way`, what is sent to it.
    pub(super) fn cut(&self, node: &str, from: Cut, one_way: bool) -> Result<()> {
        let directions =
            [("iifname", "oifname", "sport", "dport"), ("oifname", "iifname", "dport", "sport")];
        let mut rules = String::new();
        for (near, far, near_port, far_port) in &directions[..if one_way { 1 } else { 2 }] {
            let this = format!("{near} \"{node}\"");
            match from {
                Cut::All => writeln!(
                    rules,
                    "{this} {far} \"{OUTSIDE}\" tcp {near_port} {ADMIN_PORT} accept\n{this} drop"
                ),
                Cut::Peers => writeln!(rules, "{this} {far} != \"{OUTSIDE}\" drop"),
                Cut::Directory => writeln!(rules, "{this} tcp {far_port} {DIRECTORY_PORT} drop"),
            }?;
        }
        let chain = format!("chain cut {{ type filter hook forward priority 0;\n{rules}}}");
        self.firewall(&format!("table bridge {node} {{\n{chain}\n}}\n"))
    }

    pub(super) fn heal(&self, node: &str) -> Result<()> {
        self.firewall(&format!("add table bridge {node}\ndelete table bridge {node}\n"))
    }

    /// Delays and loses the packets of a node in both directions, until the result is dropped.
    pub(super) fn degrade(&self, number: usize, node: &Namespace, lag: Lag) -> Result<BadCable> {
        let port =
            End { namespace: self.switch()?.clone(), device: super::name(number), mac: None };
        let card = End { namespace: node.clone(), device: "eth0".into(), mac: Some(mac(number)) };
        BadCable::new([port, card], lag)
    }

    /// Gives the clients' addresses this round trip, until the result is dropped.
    pub(super) fn delay_clients(&self, round_trip: Duration) -> Result<Vec<Line>> {
        if round_trip.is_zero() {
            return Ok(Vec::new());
        }
        self.switch()?;
        lag::delay_clients(&self.outside, self.client(0), CLIENT_ADDRESSES as u32, round_trip)
    }

    pub(super) fn peer_traffic(&self) -> Result<PeerTraffic> {
        const HEADER_BYTES: u64 = 52;
        let table = self.switch()?.ask("nft", "list table bridge peers\n")?;
        let words = Vec::from_iter(table.split_whitespace());
        let counts = words.windows(2).filter(|it| matches!(it[0], "packets" | "bytes"));
        let counts: Vec<u64> = counts.map(|it| it[1].parse()).collect::<Result<_, _>>()?;
        let [_, bytes, writes, _, far_packets, far_bytes] = counts[..] else {
            anyhow::bail!("nft shows other counters: {table}");
        };
        let zone_bytes = far_bytes.saturating_sub(far_packets * HEADER_BYTES);
        Ok(PeerTraffic { bytes, writes, zone_bytes })
    }

    fn firewall(&self, script: &str) -> Result<()> {
        self.switch()?.run("nft", script)
    }

    fn switch(&self) -> Result<&Namespace> {
        self.switch.as_ref().context("that needs network namespaces; run as root")
    }
}

fn cable(port: &str, mac: &str, far_end: &Namespace) -> String {
    let peer = format!("peer name eth0 address {mac} netns {}", far_end.path());
    format!("link add {port} type veth {peer}\nlink set {port} master br0 up\n")
}

fn neighbour(address: Ipv4Addr, mac: &str) -> String {
    format!("neigh replace {address} lladdr {mac} dev eth0 nud permanent\n")
}

fn mac(node: usize) -> String {
    format!("02:00:00:00:{:02x}:{:02x}", node >> 8, node & 0xff)
}
