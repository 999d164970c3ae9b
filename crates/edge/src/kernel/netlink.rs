//! Routes and rules, and the netlink messages that carry them. Changing a route takes a lock that
//! all namespaces share, so never do it on the event loop.

use std::{
    io::{self, ErrorKind, Read},
    iter,
    net::{Ipv4Addr, SocketAddrV4},
};

use socket2::{Domain, Socket, Type};

/// Marks the packets that this process hands to its own kernel.
pub(super) const INJECTED_MARK: u32 = 0xdeca;
/// Has a route for each door that is open here.
const DOORS_TABLE: u32 = 0xdeca;
/// Delivers everything locally.
const INJECTED_TABLE: u32 = 0xdecb;
const RULE_PRIORITY: u32 = 100;
const LOOPBACK_INDEX: u32 = 1;
/// Rules and routes name the kernel as their maker, because systemd-networkd deletes all others that
/// it didn't make itself.
const MAKER: u8 = libc::RTPROT_KERNEL;

const FRA_DST: u16 = 1;
const FRA_SRC: u16 = 2;
const FRA_IIFNAME: u16 = 3;
const FRA_PRIORITY: u16 = 6;
const FRA_FWMARK: u16 = 10;
const FRA_TABLE: u16 = 15;
const FRA_PROTOCOL: u16 = 21;
const FRA_IP_PROTO: u16 = 22;
const FRA_SPORT_RANGE: u16 = 23;
const FR_ACT_TO_TBL: u8 = 1;
const INET: u8 = libc::AF_INET as u8;
pub(super) const HEADER_BYTES: usize = 16;

type Attribute<'a> = (u16, &'a [u8]);

/// What the kernel does with the packets that come for a door.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Route {
    Deliver,
    /// Only a tap sees them.
    Discard,
    /// They go through the tunnel with this index, from one machine's address to another's.
    Tunnel {
        device: u32,
        from: Ipv4Addr,
        to: Ipv4Addr,
    },
}

/// Adds those of the doors' rules that are missing, and says whether any were. They stay, and do
/// nothing while no door is open.
pub(crate) fn add_rules(interface: &str) -> io::Result<bool> {
    let (name, mut added) = (c_string(interface), false);
    // ARP has no IP protocol, so it doesn't see these routes. ICMP is for finding the path's MTU.
    for protocol in [libc::IPPROTO_TCP, libc::IPPROTO_ICMP] {
        let selectors = [(FRA_IIFNAME, &name[..]), (FRA_IP_PROTO, &[protocol as u8])];
        added |= add_rule((RULE_PRIORITY, DOORS_TABLE), [0, 0], &selectors)?;
    }
    let mark = [(FRA_FWMARK, &INJECTED_MARK.to_ne_bytes()[..])];
    added |= add_rule((RULE_PRIORITY, INJECTED_TABLE), [0, 0], &mark)?;
    let everything = (Ipv4Addr::UNSPECIFIED, 0);
    Ok(added | is_new(write_route(INJECTED_TABLE, everything, Route::Deliver, libc::NLM_F_EXCL))?)
}

/// Has what one of this machine's own programs sends to a door take the door's route, or no longer. A machine doesn't
/// hear its own ARP, and so would go on sending to the door's last owner.
pub(crate) fn set_shortcut(
    client: SocketAddrV4,
    door: Ipv4Addr,
    is_wanted: bool,
) -> io::Result<()> {
    let ports = [client.port().to_ne_bytes(); 2];
    let selectors: [Attribute; 4] = [
        (FRA_SRC, &client.ip().octets()),
        (FRA_DST, &door.octets()),
        (FRA_IP_PROTO, &[libc::IPPROTO_TCP as u8]),
        (FRA_SPORT_RANGE, ports.as_flattened()),
    ];
    let rule = (RULE_PRIORITY, DOORS_TABLE);
    match is_wanted {
        true => add_rule(rule, [32, 32], &selectors).map(drop),
        false => change_rule((libc::RTM_DELRULE, 0), rule, [32, 32], &selectors),
    }
}

/// Drops what this machine has learned of an address by ARP.
pub(crate) fn forget_neighbour(interface: &str, address: Ipv4Addr) -> io::Result<()> {
    let index = super::syscalls::interface_index(interface)?.to_ne_bytes();
    let header = [[INET, 0, 0, 0], index, [0; 4]];
    request(
        libc::NETLINK_ROUTE,
        libc::RTM_DELNEIGH,
        0,
        header.as_flattened(),
        &[(libc::NDA_DST, &address.octets())],
    )
}

/// Says whether the rule was missing. `prefixes` are the lengths of its destination and its source.
pub(super) fn add_rule(
    rule: (u32, u32),
    prefixes: [u8; 2],
    selectors: &[Attribute],
) -> io::Result<bool> {
    let flags = libc::NLM_F_CREATE | libc::NLM_F_EXCL;
    is_new(change_rule((libc::RTM_NEWRULE, flags), rule, prefixes, selectors))
}

fn change_rule(
    (kind, flags): (u16, i32),
    (priority, table): (u32, u32),
    prefixes: [u8; 2],
    selectors: &[Attribute],
) -> io::Result<()> {
    let header = [INET, prefixes[0], prefixes[1], 0, 0, 0, 0, FR_ACT_TO_TBL, 0, 0, 0, 0];
    let (table, priority) = (table.to_ne_bytes(), priority.to_ne_bytes());
    let common = [(FRA_TABLE, &table[..]), (FRA_PRIORITY, &priority), (FRA_PROTOCOL, &[MAKER])];
    request(libc::NETLINK_ROUTE, kind, flags, &header, &[&common, selectors].concat())
}

pub(crate) fn set_route(door: Ipv4Addr, route: Route) -> io::Result<()> {
    write_route(DOORS_TABLE, (door, 32), route, libc::NLM_F_REPLACE)
}

/// Adds the door's route if it has none, and says whether it had none.
pub(crate) fn restore_route(door: Ipv4Addr, route: Route) -> io::Result<bool> {
    is_new(write_route(DOORS_TABLE, (door, 32), route, libc::NLM_F_EXCL))
}

/// `mode` is `NLM_F_REPLACE` or `NLM_F_EXCL`.
pub(super) fn write_route(
    table: u32,
    (to, prefix): (Ipv4Addr, u8),
    route: Route,
    mode: i32,
) -> io::Result<()> {
    let mut body =
        encode(&[(libc::RTA_TABLE, &table.to_ne_bytes()), (libc::RTA_DST, &to.octets())]);
    let (scope, kind) = match route {
        Route::Deliver => {
            body.extend(encode(&[(libc::RTA_OIF, &LOOPBACK_INDEX.to_ne_bytes())]));
            (libc::RT_SCOPE_HOST, libc::RTN_LOCAL)
        }
        Route::Discard => (libc::RT_SCOPE_UNIVERSE, libc::RTN_BLACKHOLE),
        Route::Tunnel { device, from, to } => {
            body.extend(super::tunnel::next_hop(device, from, to));
            (libc::RT_SCOPE_LINK, libc::RTN_UNICAST)
        }
    };
    let body = [&[INET, prefix, 0, 0, 0, MAKER, scope, kind, 0, 0, 0, 0], &body[..]].concat();
    request(libc::NETLINK_ROUTE, libc::RTM_NEWROUTE, libc::NLM_F_CREATE | mode, &body, &[])
}

/// Whether a request with `NLM_F_EXCL` has made something that wasn't there.
pub(super) fn is_new(result: io::Result<()>) -> io::Result<bool> {
    match result {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
        result => result.map(|()| true),
    }
}

pub(super) fn c_string(text: &str) -> Vec<u8> {
    [text.as_bytes(), &[0]].concat()
}

/// Attributes as they follow a header, or are nested in another attribute.
pub(super) fn encode(attributes: &[Attribute]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for (kind, value) in attributes {
        bytes.extend([(4 + value.len() as u16).to_ne_bytes(), kind.to_ne_bytes()].as_flattened());
        bytes.extend(*value);
        bytes.resize(bytes.len().next_multiple_of(4), 0);
    }
    bytes
}

/// Sends one request, and waits until the kernel has carried it out.
pub(super) fn request(
    family: i32,
    kind: u16,
    flags: i32,
    header: &[u8],
    attributes: &[Attribute],
) -> io::Result<()> {
    let body = [header, &encode(attributes)].concat();
    let mut socket = open(family)?;
    socket.send(&message(kind, flags | libc::NLM_F_ACK, &body))?;
    let mut answer = [0; HEADER_BYTES + 4];
    socket.read_exact(&mut answer)?;
    check(&answer)
}

pub(super) fn open(family: i32) -> io::Result<Socket> {
    Socket::new(Domain::from(libc::AF_NETLINK), Type::RAW, Some(family.into()))
}

pub(super) fn message(kind: u16, flags: i32, body: &[u8]) -> Vec<u8> {
    let length = ((HEADER_BYTES + body.len()) as u32).to_ne_bytes();
    let flags = ((flags | libc::NLM_F_REQUEST) as u16).to_ne_bytes();
    [&length[..], &kind.to_ne_bytes(), &flags, &[0; 8], body].concat()
}

/// The messages in one datagram from the kernel.
pub(super) fn split(mut datagram: &[u8]) -> impl Iterator<Item = &[u8]> {
    iter::from_fn(move || {
        let length = u32::from_ne_bytes(*datagram.first_chunk()?) as usize;
        let message = datagram.get(..length.max(HEADER_BYTES))?;
        datagram = datagram.get(message.len().next_multiple_of(4)..).unwrap_or_default();
        Some(message)
    })
}

pub(super) fn kind(message: &[u8]) -> i32 {
    u16::from_ne_bytes([message[4], message[5]]).into()
}

/// The error that a message from the kernel reports, if it does.
pub(super) fn check(message: &[u8]) -> io::Result<()> {
    let has_status = [libc::NLMSG_ERROR, libc::NLMSG_DONE].contains(&kind(message));
    match message[HEADER_BYTES..].first_chunk().map(|bytes| i32::from_ne_bytes(*bytes)) {
        Some(status @ ..0) if has_status => Err(io::Error::from_raw_os_error(-status)),
        _ => Ok(()),
    }
}
