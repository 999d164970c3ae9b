//! Asking the kernel about a door's TCP sockets, including those that no process has accepted yet.
//!
//! This is the interface that `ss` uses. It takes no lock that other namespaces share.

use std::{
    fs,
    io::{self, ErrorKind, Read},
    net::{Ipv4Addr, SocketAddrV4},
};

use socket2::Socket;

use super::netlink::{self, HEADER_BYTES};

const FIND: u16 = 20;
const DESTROY: u16 = 21;
const ANY_STATE: u32 = u32::MAX;
const SYN_RECEIVED: u8 = 3;
const TIME_WAIT: u8 = 6;
const LISTEN: u8 = 10;
/// Where the state and the local address are in a `struct inet_diag_msg`.
const STATE_OFFSET: usize = 1;
const ADDRESS_OFFSET: usize = 8;
/// The most that the kernel puts in one datagram of a list.
const LIST_BYTES: usize = 32 << 10;

/// A `struct inet_diag_req_v2`. `states` has a bit for each state that is of interest.
fn query(states: u32, door: SocketAddrV4, client: SocketAddrV4) -> Vec<u8> {
    let (any_interface, no_cookie) = ([0; 4], [0xff; 8]);
    let fields: [&[u8]; 10] = [
        &[libc::AF_INET as u8, libc::IPPROTO_TCP as u8, 0, 0],
        &states.to_ne_bytes(),
        &door.port().to_be_bytes(),
        &client.port().to_be_bytes(),
        &door.ip().octets(),
        &[0; 12],
        &client.ip().octets(),
        &[0; 12],
        &any_interface,
        &no_cookie,
    ];
    fields.concat()
}

/// Removes the socket for this pair of addresses.
pub(super) fn destroy(door: SocketAddrV4, client: SocketAddrV4) -> io::Result<()> {
    netlink::request(libc::NETLINK_SOCK_DIAG, DESTROY, 0, &query(ANY_STATE, door, client), &[])
}

/// Looks up single connections, quickly enough to do so for a packet.
pub(crate) struct SocketFinder(Socket);

impl SocketFinder {
    pub(crate) fn open() -> io::Result<Self> {
        netlink::open(libc::NETLINK_SOCK_DIAG).map(Self)
    }

    /// Whether this host has a connection with the client that is opening, open or closing.
    pub(crate) fn finds(&self, door: SocketAddrV4, client: SocketAddrV4) -> io::Result<bool> {
        self.0.send(&netlink::message(FIND, 0, &query(ANY_STATE, door, client)))?;
        let mut answer = [0; HEADER_BYTES + 4];
        (&self.0).read_exact(&mut answer)?;
        match netlink::check(&answer) {
            Ok(()) => Ok(![LISTEN, TIME_WAIT].contains(&answer[HEADER_BYTES + STATE_OFFSET])),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            Err(error) => Err(error),
        }
    }
}

/// Whether a client may be in the middle of its TCP handshake with the door on this host.
///
/// The kernel walks through all its sockets for this, so never ask on the event loop.
pub(crate) fn has_half_open(door: SocketAddrV4) -> io::Result<bool> {
    // A SYN cookie leaves no trace. Unless this setting forces them, cookies are only sent while
    // there are too many half-open sockets, and the list below shows those.
    if fs::read("/proc/sys/net/ipv4/tcp_syncookies").is_ok_and(|it| it.starts_with(b"2")) {
        return Ok(true);
    }
    let mut socket = netlink::open(libc::NETLINK_SOCK_DIAG)?;
    let query = query(1 << SYN_RECEIVED, door, SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0));
    socket.send(&netlink::message(FIND, libc::NLM_F_DUMP, &query))?;
    let mut buffer = vec![0; LIST_BYTES];
    loop {
        let length = socket.read(&mut buffer)?;
        // The kernel has picked these by their port alone.
        for message in netlink::split(&buffer[..length]) {
            netlink::check(message)?;
            if netlink::kind(message) == libc::NLMSG_DONE {
                return Ok(false);
            }
            if message[HEADER_BYTES + ADDRESS_OFFSET..].starts_with(&door.ip().octets()) {
                return Ok(true);
            }
        }
    }
}
