//! Taking a door's packets from the network, and handing them to the kernel.

use std::{
    io::{self, Read},
    net::{Ipv4Addr, SocketAddrV4},
    os::fd::{AsRawFd, RawFd},
};

use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W};
use socket2::{Domain, SockFilter, Socket, Type};

use super::{netlink::INJECTED_MARK, syscalls};

/// Enough for a second of a busy door, should the event loop stall.
const TAP_BUFFER_BYTES: u32 = 16 << 20;
const PACKET_IGNORE_OUTGOING: i32 = 23;

/// The instructions of a socket filter.
pub(super) mod filter {
    use super::*;

    pub(crate) const KEEP: SockFilter = SockFilter::new(BPF_RET as u16, 0, 0, u32::MAX);
    pub(crate) const IGNORE: SockFilter = SockFilter::new(BPF_RET as u16, 0, 0, 0);

    pub(crate) fn load_word(offset: i32) -> SockFilter {
        SockFilter::new((BPF_LD | BPF_W | BPF_ABS) as u16, 0, 0, offset as u32)
    }

    pub(crate) fn skip_unless(value: u32, instructions: u8) -> SockFilter {
        SockFilter::new((BPF_JMP | BPF_JEQ) as u16, 0, instructions, value)
    }
}

/// A packet socket that gets what `program` keeps, from the first packet on.
pub(super) fn packet_socket(
    interface: &str,
    protocol: i32,
    program: &[SockFilter],
) -> io::Result<Socket> {
    let socket = Socket::new(Domain::PACKET, Type::DGRAM, None)?;
    socket.attach_filter(program)?;
    bind(&socket, interface, protocol)?;
    Ok(socket)
}

/// Binds a packet socket to the interface that now has this name, and returns its index. One that
/// is made anew has lost its sockets, so a lasting socket calls this at intervals.
pub(crate) fn bind(socket: &Socket, interface: &str, protocol: i32) -> io::Result<u32> {
    let index = syscalls::interface_index(interface)?;
    socket.bind(&syscalls::link_address(index, protocol, [0; 6]))?;
    Ok(index)
}

/// A blocking socket that gets a copy of the IP packets of one protocol for one address.
pub(crate) fn listen_for(interface: &str, address: Ipv4Addr, protocol: i32) -> io::Result<Socket> {
    let (protocol_offset, destination_offset) = (9, 16);
    let program = [
        filter::load_word(destination_offset),
        filter::skip_unless(address.to_bits(), 5),
        SockFilter::new((BPF_LD | libc::BPF_B | BPF_ABS) as u16, 0, 0, protocol_offset),
        filter::skip_unless(protocol as u32, 3),
        filter::load_word(libc::SKF_AD_OFF + libc::SKF_AD_PKTTYPE),
        filter::skip_unless(libc::PACKET_HOST.into(), 1),
        filter::KEEP,
        filter::IGNORE,
    ];
    // A socket for IP alone would get each packet only after nftables has changed its destination.
    let socket = packet_socket(interface, libc::ETH_P_ALL, &program)?;
    syscalls::set(&socket, libc::SOL_PACKET, PACKET_IGNORE_OUTGOING, &[1])?;
    Ok(socket)
}

/// Gets a copy of every IP packet for one address. Closing it takes milliseconds.
#[derive(Debug)]
pub(crate) struct Tap(Socket);

impl Tap {
    pub(crate) fn open(interface: &str, door: Ipv4Addr) -> io::Result<Self> {
        let destination_offset = 16;
        let program = [
            filter::load_word(destination_offset),
            filter::skip_unless(door.to_bits(), 3),
            filter::load_word(libc::SKF_AD_OFF + libc::SKF_AD_PKTTYPE),
            filter::skip_unless(libc::PACKET_HOST.into(), 1),
            filter::KEEP,
            filter::IGNORE,
        ];
        let socket = packet_socket(interface, libc::ETH_P_IP, &program)?;
        // In a user namespace no capability lifts the limit of `net.core.rmem_max`.
        syscalls::set(&socket, libc::SOL_SOCKET, libc::SO_RCVBUFFORCE, &[TAP_BUFFER_BYTES])
            .or_else(|_| socket.set_recv_buffer_size(TAP_BUFFER_BYTES as usize))?;
        socket.set_nonblocking(true)?;
        Ok(Self(socket))
    }

    pub(crate) fn read<'a>(&self, buffer: &'a mut [u8]) -> Option<&'a mut [u8]> {
        let length = (&self.0).read(buffer).ok()?;
        Some(&mut buffer[..length])
    }

    pub(crate) fn descriptor(&self) -> RawFd {
        self.0.as_raw_fd()
    }
}

/// Delivers packets to this host's sockets, whatever the door's route says.
pub(crate) struct Injector(Socket);

impl Injector {
    pub(crate) fn open() -> io::Result<Self> {
        let socket =
            Socket::new(Domain::IPV4, Type::RAW.nonblocking(), Some(libc::IPPROTO_RAW.into()))?;
        socket.set_mark(INJECTED_MARK)?;
        // Fails if the loopback interface is down, which would otherwise show in the first drain.
        socket.connect(&SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0).into())?;
        Ok(Self(socket))
    }

    /// A failure is a lost packet, which TCP repairs.
    pub(crate) fn inject(&self, door: SocketAddrV4, packet: &[u8]) {
        if let Err(error) = self.0.send_to(packet, &door.into()) {
            tracing::warn!(%door, "lost a packet in a move: {error}");
        }
    }
}
