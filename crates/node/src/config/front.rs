//! The `[front]` table, which nodes and forwarders share.

use std::{
    net::{Ipv4Addr, SocketAddr, SocketAddrV4},
    num::{NonZeroU16, NonZeroU32},
};

use decant_core::api::{
    door::DoorPool,
    front::{Hash, Layout},
};
use decant_edge::{Announcing, DoorConfig, FrontConfig};
use serde::Deserialize;

use super::{ConfigError, Endpoint, check::require, doors};

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Front {
    address: SocketAddrV4,
    doors: u16,
    /// Has every node steer, which needs no forwarders and took a third less CPU time for a packet.
    /// It is off by default because it needs a balancer that moves open connections off a failed node,
    /// and nodes that may send from its address. Turn it on with ECMP. See `journal/fronts.md`.
    #[serde(default)]
    shared: bool,
    /// `HOST` or `HOST:PORT`, if clients know the address by another.
    public_name: Option<String>,
    #[serde(default = "default_network")]
    network: Ipv4Addr,
    #[serde(default = "default_tunnel_port")]
    tunnel_port: NonZeroU16,
    #[serde(default = "default_mtu")]
    mtu: u16,
    interface: Option<String>,
    hook: Option<Vec<String>>,
    hook_timeout_s: Option<NonZeroU32>,
}

/// It is set aside for benchmarks (RFC 2544), so no client or pod has such an address.
fn default_network() -> Ipv4Addr {
    Ipv4Addr::new(198, 18, 0, 0)
}

/// Pod networks use VXLAN's usual ports.
fn default_tunnel_port() -> NonZeroU16 {
    NonZeroU16::new(7401).expect("it is not 0")
}

/// It fits the clouds' networks, and pod networks that are tunnels themselves.
fn default_mtu() -> u16 {
    1400
}

impl Front {
    pub(super) fn check(&self, peers: &Endpoint) -> Result<(), ConfigError> {
        let is_whole = !self.address.ip().is_unspecified() && self.address.port() != 0;
        require(
            is_whole,
            "front.address",
            "write the public address and its port, such as 203.0.113.1:443",
        )?;
        let fits = (1..=Layout::MAX_DOORS).contains(&self.doors);
        require(
            fits,
            "front.doors",
            "give 1 to 4000: about four for each node that you will ever have",
        )?;
        let host_bits = 32 - u32::from(Layout::PREFIX);
        let is_aligned = self.network.to_bits().trailing_zeros() >= host_bits;
        require(
            is_aligned,
            "front.network",
            "give the first address of a /20, such as 198.18.0.0",
        )?;
        let is_outside = |it: &Ipv4Addr| (it.to_bits() ^ self.network.to_bits()) >> host_bits != 0;
        let is_free = is_outside(self.address.ip()) && is_outside(tunnel_end(peers)?.ip());
        require(
            is_free,
            "front.network",
            "front.address or this machine's address is in that /20; choose an unused one",
        )?;
        require((1280..=9216).contains(&self.mtu), "front.mtu", "give 1280 to 9216")?;
        let is_name = self.public_name.as_deref().is_none_or(doors::is_public_name);
        require(is_name, "front.public_name", "write HOST or HOST:PORT, such as play.example.com")?;
        // The name becomes a part of a path, and of a script for nftables.
        let is_plain =
            |name: &str| name.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_.".contains(&it));
        require(
            self.interface.as_deref().is_none_or(is_plain),
            "front.interface",
            "write an interface's name, such as eth0",
        )?;
        require(
            self.hook.as_ref().is_none_or(|it| !it.is_empty()),
            "front.hook",
            "name a program, or leave the key out",
        )
    }

    /// What only a node must fulfil.
    pub(super) fn check_beside(
        &self,
        clients: SocketAddr,
        has_balancer: bool,
    ) -> Result<(), ConfigError> {
        require(
            has_balancer || !self.shared,
            "balancer",
            "a shared front needs this table, to say how soon a drain is noticed",
        )?;
        let clashes = clients.ip().is_unspecified() && clients.port() == self.address.port();
        require(
            !clashes,
            "front.address",
            "clients.listen takes this port on every address; change one of them",
        )
    }

    pub(crate) fn layout(&self) -> Layout {
        let Self { address, network, doors, tunnel_port, .. } = *self;
        Layout {
            address,
            network,
            doors,
            tunnel_port: tunnel_port.get(),
            hash: Hash::Jhash,
            is_shared: self.shared,
        }
    }

    pub(super) fn pool(&self, tls: bool) -> DoorPool {
        let name = self.public_name.as_deref().map(|it| doors::with_port(it, self.address.port()));
        let (name, doors) =
            (name.unwrap_or(self.address.to_string()), Vec::from_iter(self.layout().all_doors()));
        DoorPool {
            public_names: doors.iter().map(|door| (*door, name.clone())).collect(),
            doors,
            tls,
        }
    }

    pub(crate) fn for_node(&self, peers: &Endpoint) -> Result<FrontConfig, ConfigError> {
        self.for_edge(peers, self.shared.then_some(Announcing::Tunnel))
    }

    pub(crate) fn for_forwarder(&self, peers: &Endpoint) -> Result<FrontConfig, ConfigError> {
        require(!self.shared, "front.shared", "a shared front has no forwarders")?;
        self.for_edge(peers, Some(doors::announcing(&self.hook, self.hook_timeout_s)))
    }

    /// `announcing` is `None` on a machine that doesn't steer.
    fn for_edge(
        &self,
        peers: &Endpoint,
        announcing: Option<Announcing>,
    ) -> Result<FrontConfig, ConfigError> {
        let is_named = announcing.is_none() || self.interface.is_some();
        require(
            is_named,
            "front.interface",
            "name the interface at which clients' packets come in",
        )?;
        let outside = self
            .interface
            .clone()
            .zip(announcing)
            .map(|(interface, announcing)| DoorConfig { interface, announcing });
        Ok(FrontConfig {
            layout: self.layout(),
            host: *tunnel_end(peers)?.ip(),
            mtu: self.mtu,
            outside,
        })
    }
}

/// The tunnel ends at the host that peers dial.
pub(crate) fn tunnel_end(peers: &Endpoint) -> Result<SocketAddrV4, ConfigError> {
    match peers.advertise.unwrap_or(peers.listen) {
        SocketAddr::V4(address) if !address.ip().is_unspecified() => Ok(address),
        _ => Err(ConfigError::key(
            "peers.advertise",
            "behind a front, this or peers.listen must be an IPv4 address of this machine",
        )),
    }
}
