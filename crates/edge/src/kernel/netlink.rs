//! Routes and rules. Changing them takes a lock that all namespaces share, so never do it on the
//! event loop.

use std::{
    io::{self, ErrorKind, Read},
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

const FRA_IIFNAME: u16 = 3;
const FRA_PRIORITY: u16 = 6;
const FRA_FWMARK: u16 = 10;
const FRA_TABLE: u16 = 15;
const FRA_IP_PROTO: u16 = 22;
const FR_ACT_TO_TBL: u8 = 1;
const SOCK_DESTROY: u16 = 21;
const INET: u8 = libc::AF_INET as u8;
const HEADER_BYTES: usize = 16;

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

/// Removes the kernel's TCP socket for this pair of addresses. It takes no shared lock.
pub(super) fn destroy_socket(door: SocketAddrV4, client: SocketAddrV4) -> io::Result<()> {
    let (any_state, no_cookie) = ([0xff; 4], [0xff; 8]);
    let inet_diag_req_v2: [&[u8]; 10] = [
        &[INET, libc::IPPROTO_TCP as u8, 0, 0],
        &any_state,
        &door.port().to_be_bytes(),
        &client.port().to_be_bytes(),
        &door.ip().octets(),
        &[0; 12],
        &client.ip().octets(),
        &[0; 12],
        &[0; 4],
        &no_cookie,
    ];
    request(libc::NETLINK_SOCK_DIAG, SOCK_DESTROY, 0, &inet_diag_req_v2.concat(), &[])
}

fn request(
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
    let length = ((HEADER_BYTES + body.len()) as u32).to_ne_bytes();
    let flags = ((flags | libc::NLM_F_REQUEST | libc::NLM_F_ACK) as u16).to_ne_bytes();
    let message = [&length[..], &kind.to_ne_bytes(), &flags, &[0; 8], &body].concat();

    let mut socket = Socket::new(Domain::from(libc::AF_NETLINK), Type::RAW, Some(family.into()))?;
    socket.send(&message)?;
    let mut answer = [0; HEADER_BYTES + 4];
    socket.read_exact(&mut answer)?;
    match i32::from_ne_bytes(*answer.last_chunk().expect("the answer ends in an error number")) {
        0 => Ok(()),
        error => Err(io::Error::from_raw_os_error(-error)),
    }
}
