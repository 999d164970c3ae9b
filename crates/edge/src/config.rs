//! The settings of an [`Edge`](crate::Edge), and why one may not start.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
    time::Duration,
};

use decant_core::api::front::Layout;

use crate::Proxies;

/// Where clients connect, and on what terms.
#[derive(Debug, Clone)]
pub struct EdgeConfig {
    /// The node's own address for clients. Connections made to it can't move.
    pub listen: SocketAddr,
    /// `None` serves plain `ws://`.
    pub tls: Option<TlsIdentity>,
    /// The proxies that are trusted to report a client's address.
    pub proxies: Proxies,
    /// The limits on the resources that clients may use.
    pub limits: Limits,
}

/// The certificate and key that the node presents to clients.
#[derive(Clone, PartialEq, Eq)]
pub struct TlsIdentity {
    /// The certificate, followed by its chain.
    pub certificate_pem: Vec<u8>,
    /// Its private key.
    pub key_pem: Vec<u8>,
}

impl std::fmt::Debug for TlsIdentity {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("TlsIdentity").finish_non_exhaustive()
    }
}

/// The limits on the resources that clients may use.
#[derive(Debug, Clone)]
pub struct Limits {
    /// More connections than this are turned away. Keep it below the limit on open files.
    pub max_connections: usize,
    /// No connection is taken while the process has this many files open, whatever they are for.
    pub max_files: usize,
    /// The most connections without a tag. Beyond it, the oldest of the busiest address is dropped.
    pub max_strangers: usize,
    /// The same for each address.
    pub max_strangers_per_address: usize,
    /// The largest message that a client may send.
    pub max_message_bytes: usize,
    /// The same for a connection without a tag.
    pub max_hello_bytes: usize,
    /// How long a connection may take from being accepted until it has a tag. It gets as long
    /// again if the edge itself is behind with newcomers.
    pub handshake_timeout: Duration,
    /// How long a watched connection may be quiet before it is reported as silent.
    pub silence: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_connections: 18_000,
            max_files: usize::MAX,
            max_strangers: 8000,
            max_strangers_per_address: 6000,
            max_message_bytes: 1 << 20,
            max_hello_bytes: 10 << 10,
            handshake_timeout: Duration::from_secs(15),
            silence: Duration::from_secs(4),
        }
    }
}

/// Why an [`Edge`](crate::Edge) could not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The address is in use, or is not this machine's.
    #[error("can't listen for clients on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    /// The certificate or the key is unreadable, or they don't match.
    #[error("can't use the clients' certificate and key: {0}")]
    Tls(String),
    /// The event loop's registry could not be shared.
    #[error("can't join the event loop: {0}")]
    Registry(io::Error),
}

/// How this node takes part in moving doors.
#[derive(Debug, Clone)]
pub struct DoorConfig {
    /// Where the doors' packets come in.
    pub interface: String,
    /// How the network learns that a door is here.
    pub announcing: Announcing,
}

/// How the network learns where an address is.
#[derive(Debug, Clone)]
pub enum Announcing {
    /// This process answers ARP for it.
    Arp,
    /// The operator's command points it here.
    Hook(Hook),
    /// It needn't. The address is in a front's tunnel, or a balancer spreads its packets.
    Tunnel,
}

/// How this machine takes part in a front.
#[derive(Debug, Clone)]
pub struct FrontConfig {
    /// What all machines agree on.
    pub layout: Layout,
    /// This machine's end of the tunnel.
    pub host: Ipv4Addr,
    /// The largest packet that passes between any two machines.
    pub mtu: u16,
    /// On a machine that steers, where clients' packets come in, and how it takes the public address.
    pub outside: Option<DoorConfig>,
}

/// The operator's command that moves an address on a routed network.
#[derive(Debug, Clone)]
pub struct Hook {
    /// The program and its first arguments.
    pub command: Vec<String>,
    /// How long one call may run before it is killed.
    pub timeout: Duration,
}

/// Why this node can't hold doors.
#[derive(Debug, thiserror::Error)]
#[error(
    "this node can't {what} ({error}), so it holds no doors; it needs CAP_NET_ADMIN, CAP_NET_RAW, \
     the interface that [doors] names, and loopback up"
)]
pub struct DoorsUnavailable {
    pub(crate) what: &'static str,
    pub(crate) error: io::Error,
}
