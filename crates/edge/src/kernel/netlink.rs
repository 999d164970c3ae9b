//! Routes and rules, and the netlink messages that carry them. Changing a route takes a lock that
//! all namespaces share, so never do it on the event loop.

use std::{
    io::{self, ErrorKind, Read},
    iter,
    net::Ipv4Addr,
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

const FRA_IIFNAME: u16 = 3;
const FRA_PRIORITY: u16 = 6;
const FRA_FWMARK: u16 = 10;
const FRA_TABLE: u16 = 15;
const FRA_IP_PROTO: u16 = 22;
const FR_ACT_TO_TBL: u8 = 1;
const INET: u8 = libc::AF_INET as u8;
pub(super) const HEADER_BYTES: usize = 16;

type Attribute<'a> = (u16, &'a [u8]);

/// What the kernel does with the packets that come for a door.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Route {
    Deliver,
    /// Only a tap sees them.
    Discard,
}

/// Adds the rules that all doors need. They stay, and do nothing while no door is open.
pub(crate) fn add_rules(interface: &str) -> io::Result<()> {
    let name = [interface.as_bytes(), &[0]].concat();
    // ARP has no IP protocol, so it doesn't see these routes. ICMP is for finding the path's MTU.
    for protocol in [libc::IPPROTO_TCP, libc::IPPROTO_ICMP] {
        add_rule(DOORS_TABLE, &[(FRA_IIFNAME, &name), (FRA_IP_PROTO, &[protocol as u8])])?;
    }
    add_rule(INJECTED_TABLE, &[(FRA_FWMARK, &INJECTED_MARK.to_ne_bytes())])?;
    replace_route(INJECTED_TABLE, Ipv4Addr::UNSPECIFIED, 0, Route::Deliver)
}

fn add_rule(table: u32, selectors: &[Attribute]) -> io::Result<()> {
    let header = [INET, 0, 0, 0, 0, 0, 0, FR_ACT_TO_TBL, 0, 0, 0, 0];
    let (table, priority) = (table.to_ne_bytes(), RULE_PRIORITY.to_ne_bytes());
    let attributes = [&[(FRA_TABLE, &table[..]), (FRA_PRIORITY, &priority)], selectors].concat();
    let flags = libc::NLM_F_CREATE | libc::NLM_F_EXCL;
    match request(libc::NETLINK_ROUTE, libc::RTM_NEWRULE, flags, &header, &attributes) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
        result => result,
    }
}

pub(crate) fn set_route(door: Ipv4Addr, route: Route) -> io::Result<()> {
    replace_route(DOORS_TABLE, door, 32, route)
}

fn replace_route(table: u32, to: Ipv4Addr, prefix: u8, route: Route) -> io::Result<()> {
    let (table, to, loopback) = (table.to_ne_bytes(), to.octets(), LOOPBACK_INDEX.to_ne_bytes());
    let mut attributes = vec![(libc::RTA_TABLE, &table[..]), (libc::RTA_DST, &to)];
    let (scope, kind) = match route {
        Route::Deliver => {
            attributes.push((libc::RTA_OIF, &loopback));
            (libc::RT_SCOPE_HOST, libc::RTN_LOCAL)
        }
        Route::Discard => (libc::RT_SCOPE_UNIVERSE, libc::RTN_BLACKHOLE),
    };
    let header = [INET, prefix, 0, 0, 0, libc::RTPROT_STATIC, scope, kind, 0, 0, 0, 0];
    let flags = libc::NLM_F_CREATE | libc::NLM_F_REPLACE;
    request(libc::NETLINK_ROUTE, libc::RTM_NEWROUTE, flags, &header, &attributes)
}

/// Sends one request, and waits until the kernel has carried it out.
pub(super) fn request(
    family: i32,
    kind: u16,
    flags: i32,
    header: &[u8],
    attributes: &[Attribute],
) -> io::Result<()> {
    let mut body = header.to_vec();
    for (kind, value) in attributes {
        body.extend([(4 + value.len() as u16).to_ne_bytes(), kind.to_ne_bytes()].as_flattened());
        body.extend(*value);
        body.resize(body.len().next_multiple_of(4), 0);
    }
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
