//! A front's VXLAN device, and the rules and routes that lead into it.
//!
//! The device has no peer of its own: each route names the machine that its packets go to. It speaks
//! VXLAN-GPE, which carries IP without an Ethernet frame, so the kernel keeps no neighbour for each client.

use std::{fs, io, net::Ipv4Addr};

use super::{
    netlink::{self, Route, c_string, encode, is_new},
    syscalls,
};

const TABLE: u32 = 0xdecc;
/// After the doors' own rules.
const RULE_PRIORITY: u32 = 101;
const NETWORK_ID: u64 = 1;
/// The outer IP, UDP and VXLAN headers, and an Ethernet header that older kernels leave room for even with GPE.
pub(crate) const OVERHEAD_BYTES: u16 = 50;

const FRA_DST: u16 = 1;
const FRA_SRC: u16 = 2;
const RTA_ENCAP_TYPE: u16 = 21;
const RTA_ENCAP: u16 = 22;
const LWTUNNEL_ENCAP_IP: u16 = 2;
const LWTUNNEL_IP_ID: u16 = 1;
const LWTUNNEL_IP_DST: u16 = 2;
const LWTUNNEL_IP_SRC: u16 = 3;
const IFLA_VXLAN_LEARNING: u16 = 7;
const IFLA_VXLAN_PORT: u16 = 15;
const IFLA_VXLAN_COLLECT_METADATA: u16 = 25;
const IFLA_VXLAN_GPE: u16 = 27;
const IFLA_INET_CONF: u16 = 1;
const IPV4_DEVCONF_ACCEPT_LOCAL: u16 = 23;

/// An address, and the length of its prefix.
pub(crate) type Network = (Ipv4Addr, u8);

fn request(kind: u16, flags: i32, header: &[u8], attributes: &[(u16, &[u8])]) -> io::Result<()> {
    netlink::request(libc::NETLINK_ROUTE, kind, flags, header, attributes)
}

/// Makes the device if it is missing, and returns its index. A new one is down.
pub(crate) fn add_device(name: &str, port: u16) -> io::Result<u32> {
    let options = encode(&[
        (IFLA_VXLAN_COLLECT_METADATA, &[1]),
        (IFLA_VXLAN_GPE, &[]),
        (IFLA_VXLAN_LEARNING, &[0]),
        (IFLA_VXLAN_PORT, &port.to_be_bytes()),
    ]);
    let kind = encode(&[(libc::IFLA_INFO_KIND, b"vxlan"), (libc::IFLA_INFO_DATA, &options)]);
    let attributes = [(libc::IFLA_IFNAME, &c_string(name)[..]), (libc::IFLA_LINKINFO, &kind)];
    is_new(request(
        libc::RTM_NEWLINK,
        libc::NLM_F_CREATE | libc::NLM_F_EXCL,
        &[0; 16],
        &attributes,
    ))?;
    syscalls::interface_index(name)
}

/// `mtu` is that of the network between the machines.
pub(crate) fn set_up(device: u32, mtu: u16) -> io::Result<()> {
    let up = (libc::IFF_UP | libc::IFF_NOARP) as u32;
    let header = [0, device, up, up].map(u32::to_ne_bytes);
    let mtu = u32::from(mtu - OVERHEAD_BYTES).to_ne_bytes();
    // Otherwise the kernel looks up a second route for each packet, to see whether its source is local.
    let settings = encode(&[(IPV4_DEVCONF_ACCEPT_LOCAL, &1u32.to_ne_bytes())]);
    let settings = encode(&[(libc::AF_INET as u16, &encode(&[(IFLA_INET_CONF, &settings)]))]);
    let attributes = [(libc::IFLA_MTU, &mtu[..]), (libc::IFLA_AF_SPEC, &settings)];
    request(libc::RTM_NEWLINK, 0, header.as_flattened(), &attributes)
}

/// Says whether the address was missing.
pub(crate) fn add_address(device: u32, address: Ipv4Addr) -> io::Result<bool> {
    let header = [[libc::AF_INET as u8, 32, 0, 0], device.to_ne_bytes()];
    let (attributes, flags) =
        ([(libc::IFA_LOCAL, &address.octets()[..])], libc::NLM_F_CREATE | libc::NLM_F_EXCL);
    is_new(request(libc::RTM_NEWADDR, flags, header.as_flattened(), &attributes))
}

/// Has packets for this network take the tunnel's routes. Says whether the rule was missing.
pub(crate) fn route_packets_to((address, prefix): Network) -> io::Result<bool> {
    netlink::add_rule((RULE_PRIORITY, TABLE), [prefix, 0], &[(FRA_DST, &address.octets())])
}

/// The same for packets from this network.
pub(crate) fn route_packets_from((address, prefix): Network) -> io::Result<bool> {
    netlink::add_rule((RULE_PRIORITY, TABLE), [0, prefix], &[(FRA_SRC, &address.octets())])
}

pub(crate) fn set_route(to: Network, route: Route) -> io::Result<()> {
    netlink::write_route(TABLE, to, route, libc::NLM_F_REPLACE)
}

/// Adds the route if there is none for this network, and says whether there was none.
pub(crate) fn restore_route(to: Network, route: Route) -> io::Result<bool> {
    is_new(netlink::write_route(TABLE, to, route, libc::NLM_F_EXCL))
}

/// The attributes of a [`Route::Tunnel`].
pub(super) fn next_hop(device: u32, from: Ipv4Addr, to: Ipv4Addr) -> Vec<u8> {
    let ends = encode(&[
        (LWTUNNEL_IP_ID, &NETWORK_ID.to_be_bytes()),
        (LWTUNNEL_IP_DST, &to.octets()),
        (LWTUNNEL_IP_SRC, &from.octets()),
    ]);
    encode(&[
        (libc::RTA_OIF, &device.to_ne_bytes()),
        (RTA_ENCAP_TYPE, &LWTUNNEL_ENCAP_IP.to_ne_bytes()),
        (RTA_ENCAP, &ends),
    ])
}

/// Whether a setting under `net.ipv4` has this value.
pub(crate) fn is_set(key: &str, value: &str) -> io::Result<bool> {
    Ok(fs::read_to_string(format!("/proc/sys/net/ipv4/{key}"))?.trim() == value)
}

/// Says whether the setting had another value. It writes only then, since a container may not be allowed to.
pub(crate) fn set(key: &str, value: &str) -> io::Result<bool> {
    let differs = !is_set(key, value)?;
    if differs {
        fs::write(format!("/proc/sys/net/ipv4/{key}"), value)
            .map_err(|why| io::Error::other(format!("net/ipv4/{key} must be {value} ({why})")))?;
    }
    Ok(differs)
}
