//! Whose connection this is, when a load balancer stands between the client and the node.
//!
//! Anybody can claim an address, so a claim counts only on a socket from a trusted proxy.

use std::net::{IpAddr, SocketAddr};

use bytes::{Buf, BytesMut};
use decant_wire::ADDRESS_HEADER;
use httparse::Header;
use ipnet::IpNet;
use proxy_header::{ParseConfig, ProxyHeader};
use serde::{Deserialize, Serialize};

/// The proxies that are trusted to report a client's address. By default there is none.
#[derive(Debug, Clone, Default)]
pub struct Proxies {
    /// The networks that they connect from.
    pub trusted: Vec<IpNet>,
    /// How they pass the address on.
    pub forwarding: Forwarding,
}

/// How a proxy passes a client's address on.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub enum Forwarding {
    /// In a header of the PROXY protocol, version 1 or 2, ahead of all other bytes.
    #[default]
    ProxyProtocol,
    /// At the end of this HTTP header, such as `X-Forwarded-For`.
    Header(String),
}

impl Proxies {
    fn trust(&self, address: IpAddr) -> bool {
        self.trusted.iter().any(|network| network.contains(&address))
    }

    /// Each proxy adds the address that it sees at the end, and leaves what the client wrote in
    /// front. So the client is the last one that is not a trusted proxy itself.
    fn client_in(&self, headers: &[Header], name: &str) -> Option<IpAddr> {
        let lines = headers.iter().filter(|header| header.name.eq_ignore_ascii_case(name));
        let mut client = None;
        for entry in lines.flat_map(|line| line.value.split(|&byte| byte == b',')).rev() {
            let Some(hop) = str::from_utf8(entry).ok().and_then(parse_hop) else { break };
            client = Some(hop);
            if !self.trust(hop) {
                break;
            }
        }
        client
    }
}

/// Reads an address with or without a port, bare or as the `for=` of RFC 7239.
fn parse_hop(entry: &str) -> Option<IpAddr> {
    let named = entry.split(';').find_map(|pair| {
        pair.split_once('=').filter(|(key, _)| key.trim().eq_ignore_ascii_case("for"))
    });
    let text = named.map_or(entry, |(_, value)| value).trim().trim_matches('"');
    let with_port = text.parse::<SocketAddr>().map(|address| address.ip());
    let address = with_port.or_else(|_| text.trim_matches(['[', ']']).parse::<IpAddr>());
    address.ok().map(|address| address.to_canonical())
}

/// A trusted proxy began with something else than the PROXY protocol. Guessing would let clients
/// write that header themselves.
#[derive(Debug, thiserror::Error)]
#[error("a trusted proxy sent no header of the PROXY protocol")]
pub(crate) struct NoProxyHeader;

/// What is known of a connection's far end.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Origin {
    /// The socket comes from this trusted proxy, which has yet to name the client.
    Awaited(IpAddr),
    /// The socket's own far end. No trusted proxy has named another.
    Socket(IpAddr),
    /// A trusted proxy named this client.
    Proxy(IpAddr),
}

impl Origin {
    pub(crate) fn of_socket(peer: IpAddr, proxies: &Proxies) -> Self {
        let peer = peer.to_canonical();
        if proxies.trust(peer) { Self::Awaited(peer) } else { Self::Socket(peer) }
    }

    /// The client's address, once it is known. It never changes after that.
    pub(crate) fn client(self) -> Option<IpAddr> {
        match self {
            Self::Awaited(_) => None,
            Self::Socket(address) | Self::Proxy(address) => Some(address),
        }
    }

    /// The client's address, or the proxy's while that is not known.
    pub(crate) fn address(self) -> IpAddr {
        let (Self::Awaited(address) | Self::Socket(address) | Self::Proxy(address)) = self;
        address
    }

    /// Takes the PROXY protocol's header off `input`. Returns false while more of it must come.
    pub(crate) fn read_preamble(
        &mut self,
        input: &mut BytesMut,
        proxies: &Proxies,
    ) -> Result<bool, NoProxyHeader> {
        let (Self::Awaited(proxy), Forwarding::ProxyProtocol) = (*self, &proxies.forwarding) else {
            return Ok(true);
        };
        let without_extensions = ParseConfig { include_tlvs: false, ..ParseConfig::default() };
        let (header, length) = match ProxyHeader::parse(input, without_extensions) {
            Ok(parsed) => parsed,
            Err(proxy_header::Error::BufferTooShort) => return Ok(false),
            Err(_) => return Err(NoProxyHeader),
        };
        // A health check names no client.
        let client = header.proxied_address().map(|ends| ends.source.ip().to_canonical());
        *self = client.map_or(Self::Socket(proxy), Self::Proxy);
        input.advance(length);
        Ok(true)
    }

    /// Reads the request for the upgrade, and returns the line that the answer gets.
    pub(crate) fn read_request(&mut self, headers: &[Header], proxies: &Proxies) -> String {
        if let (Self::Awaited(proxy), Forwarding::Header(name)) = (*self, &proxies.forwarding) {
            *self = proxies.client_in(headers, name).map_or(Self::Socket(proxy), Self::Proxy);
        }
        let (address, from) = match *self {
            Self::Awaited(address) | Self::Socket(address) => (address, "socket"),
            Self::Proxy(address) => (address, "proxy"),
        };
        format!("{ADDRESS_HEADER}: {address}; from={from}\r\n")
    }
}
