//! Passes "fragmentation needed" on to the door that it concerns.
//!
//! A router sends that to the public address, and quotes a packet that came from there. The door's
//! kernel knows the connection only by the door's address, and nftables can't rewrite a quotation.

use std::{
    io::{self, Read},
    net::SocketAddrV4,
    sync::{Mutex, PoisonError, Weak},
};

use decant_core::api::{
    door::DoorId,
    front::{Hash, Layout},
};
use socket2::{Domain, Socket, Type};

use crate::{
    doors::{REPAIR_EVERY, checksum, spawn},
    kernel::tap,
};

const FRAGMENTATION_NEEDED: [u8; 2] = [3, 4];
/// The version and length of an IPv4 header without options.
const PLAIN_HEADER: u8 = 0x45;
/// Where the parts of a message begin: ICMP's header, the quoted IP header, and the quoted TCP header.
const ICMP: usize = 20;
const QUOTED_IP: usize = ICMP + 8;
const QUOTED_TCP: usize = QUOTED_IP + 20;
/// TCP needs only its ports and its sequence number to be quoted.
const MESSAGE_BYTES: usize = QUOTED_TCP + 8;

/// Runs on a thread of its own, until `seed` is dropped.
pub(super) fn start(
    interface: &str,
    layout: Layout,
    seed: Weak<Mutex<Option<u32>>>,
) -> io::Result<()> {
    let incoming = tap::listen_for(interface, *layout.address.ip(), libc::IPPROTO_ICMP)?;
    incoming.set_read_timeout(Some(REPAIR_EVERY))?;
    let outgoing =
        Socket::new(Domain::IPV4, Type::RAW.nonblocking(), Some(libc::IPPROTO_RAW.into()))?;
    let interface = interface.to_owned();
    let relay = move || loop {
        let mut message = [0; MESSAGE_BYTES];
        let read = (&incoming).read(&mut message);
        if read.as_ref().is_err_and(|why| why.kind() == io::ErrorKind::WouldBlock) {
            // While the interface is missing, the front's repair says so.
            let _ = tap::bind(&incoming, &interface, libc::ETH_P_ALL);
        }
        let Some(seed) = seed.upgrade() else { return };
        let seed = *seed.lock().unwrap_or_else(PoisonError::into_inner);
        if let (Ok(MESSAGE_BYTES), Some(seed)) = (read, seed)
            && let Some(door) = readdress(&mut message, &layout, seed)
        {
            // The router sends another for each packet that is too big.
            let _ = outgoing.send_to(&message, &door.0.into());
        }
    };
    spawn("decant-icmp", relay).map(drop)
}

/// Puts the door's address in the place of the public one. The kernel completes the outer header.
fn readdress(message: &mut [u8; MESSAGE_BYTES], layout: &Layout, seed: u32) -> Option<DoorId> {
    let endpoint = |ip: usize, port: usize| {
        let ip = [message[ip], message[ip + 1], message[ip + 2], message[ip + 3]];
        SocketAddrV4::new(ip.into(), u16::from_be_bytes([message[port], message[port + 1]]))
    };
    let is_ours = [message[0], message[QUOTED_IP]] == [PLAIN_HEADER; 2]
        && message[ICMP..].starts_with(&FRAGMENTATION_NEEDED)
        && message[QUOTED_IP + 9] == libc::IPPROTO_TCP as u8
        && endpoint(QUOTED_IP + 12, QUOTED_TCP) == layout.address;
    let door = is_ours.then(|| door_of(endpoint(QUOTED_IP + 16, QUOTED_TCP + 2), layout, seed))?;
    for at in [16, QUOTED_IP + 12] {
        message[at..at + 4].copy_from_slice(&door.0.ip().octets());
    }
    message[ICMP + 2..ICMP + 4].fill(0);
    let sum = checksum(&message[ICMP..]);
    message[ICMP + 2..ICMP + 4].copy_from_slice(&sum);
    Some(door)
}

/// The door that the kernel's rule picks for a client: Jenkins' lookup3, scaled to the doors.
fn door_of(client: SocketAddrV4, layout: &Layout, seed: u32) -> DoorId {
    let (Hash::Jhash, [high, low]) = (layout.hash, client.port().to_be_bytes());
    let key = [client.ip().octets(), [high, low, 0, 0], [0; 4]];
    let start = seed.wrapping_add(0xdead_beef + 8);
    let mut state = key.map(|word| u32::from_ne_bytes(word).wrapping_add(start));
    for (round, bits) in [14, 11, 25, 16, 4, 14, 24].into_iter().enumerate() {
        let (mixed, by) = ((round + 2) % 3, state[(round + 1) % 3]);
        state[mixed] = (state[mixed] ^ by).wrapping_sub(by.rotate_left(bits));
    }
    layout.door(((u64::from(state[2]) * u64::from(layout.doors)) >> 32) as u16)
}
