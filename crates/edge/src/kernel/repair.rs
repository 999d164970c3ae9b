//! A TCP connection as data, by way of `TCP_REPAIR`.

use std::{
    io::{self, ErrorKind},
    net::SocketAddrV4,
    os::fd::AsRawFd,
    sync::LazyLock,
};

use bytes::{Bytes, BytesMut};
use libc::{SOL_SOCKET, SOL_TCP};
use mio::net::TcpStream;
use serde::{Deserialize, Serialize};
use socket2::Socket;

use super::{
    sockets,
    syscalls::{Queued, disconnect, get, queued_bytes, set},
};
use crate::listener;

const REPAIR_ON: u32 = 1;
/// Leaves repair mode, and asks the client for its window.
const REPAIR_OFF: u32 = 0;
const REPAIR_OFF_WITHOUT_PROBE: u32 = -1i32 as u32;
const RECEIVE_QUEUE: u32 = 1;
const SEND_QUEUE: u32 = 2;
const ESTABLISHED: u8 = 1;
const MAX_SEGMENT_BYTES: usize = 64 << 10;
/// The IPv4 and TCP headers, which count towards an MTU but not towards a segment's size.
const HEADER_BYTES: u32 = 40;
/// What the kernel accepts for `TCP_MAXSEG`.
const SEGMENT_LIMITS: (u32, u32) = (88, 32_767);
const SO_BUF_LOCK: i32 = 72;
const RECEIVE_BUFFER_LOCKED: u32 = 2;

/// The kinds of TCP's options on the wire.
mod option {
    pub(super) const MAX_SEGMENT: u32 = 2;
    pub(super) const WINDOW_SCALE: u32 = 3;
    pub(super) const SACK: u32 = 4;
    pub(super) const TIMESTAMPS: u32 = 8;
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct TcpImage {
    /// The sequence number of the first byte of `unread`.
    receive_sequence: u32,
    unread: Bytes,
    /// The sequence number of the first byte of `in_flight`.
    send_sequence: u32,
    /// Sent, and not acknowledged.
    in_flight: Bytes,
    /// Pairs of an option's kind and its value, as agreed in the handshake.
    options: Vec<[u32; 2]>,
    window: [u32; 5],
    timestamp: u32,
}

/// The first eight bytes of `struct tcp_info`.
fn info(socket: &impl AsRawFd) -> io::Result<[u8; 8]> {
    let [low, high] = get(socket, SOL_TCP, libc::TCP_INFO)?.map(u32::to_ne_bytes);
    Ok([low, high].as_flattened().try_into().expect("two words are eight bytes"))
}

/// A connection that either side has begun to close is left to finish where it is.
pub(crate) fn is_established(socket: &TcpStream) -> bool {
    info(socket).is_ok_and(|[state, ..]| state == ESTABLISHED)
}

/// How much of a socket's image its queues would take.
pub(crate) fn held_bytes(socket: &TcpStream) -> usize {
    [Queued::Unread, Queued::Unacknowledged]
        .into_iter()
        .flat_map(|it| queued_bytes(socket, it))
        .sum()
}

/// Whether this process may repair sockets.
pub(crate) fn check_permission() -> io::Result<()> {
    let socket = listener::tcp_socket(([0; 4], 0).into())?;
    set(&socket, SOL_TCP, libc::TCP_REPAIR, &[REPAIR_ON])
}

/// Lets a socket have no more in flight than a restored one can be given. In a user namespace no capability
/// lifts the limit of `net.core.wmem_max`, which a kernel's own choice of a send buffer ignores.
pub(crate) fn keep_restorable(socket: &Socket) -> io::Result<()> {
    static LARGEST_SEND_BUFFER: LazyLock<Option<usize>> = LazyLock::new(|| {
        let probe = listener::tcp_socket(([0; 4], 0).into()).ok()?;
        set(&probe, SOL_SOCKET, libc::SO_SNDBUFFORCE, &[0]).err()?;
        probe.set_send_buffer_size(4 << 20).and_then(|()| probe.send_buffer_size()).ok()
    });
    // The kernel doubles this, and the other half is for a restored queue's bookkeeping.
    LARGEST_SEND_BUFFER.map_or(Ok(()), |bytes| socket.set_send_buffer_size(bytes / 4))
}

/// Closes the socket without sending a packet. Returns its image, and the output never sent.
///
/// No packet may reach it meanwhile, or it could acknowledge bytes that the image lacks.
pub(crate) fn freeze(socket: TcpStream) -> io::Result<(TcpImage, BytesMut)> {
    // A delayed acknowledgement would die with the socket, and the client would retransmit.
    set(&socket, SOL_TCP, libc::TCP_QUICKACK, &[1])?;
    set(&socket, SOL_TCP, libc::TCP_REPAIR, &[REPAIR_ON])?;
    let options = agreed_options(&socket)?;
    let window = get(&socket, SOL_TCP, libc::TCP_REPAIR_WINDOW)?;

    set(&socket, SOL_TCP, libc::TCP_REPAIR_QUEUE, &[RECEIVE_QUEUE])?;
    let (receive_sequence, unread) = read_queue(&socket, Queued::Unread)?;
    let window = restorable(window, receive_sequence.wrapping_add(unread.len() as u32));

    // With this queue selected the kernel sends nothing new, but may count it as sent. So ask
    // first.
    set(&socket, SOL_TCP, libc::TCP_REPAIR_QUEUE, &[SEND_QUEUE])?;
    let unsent_bytes = queued_bytes(&socket, Queued::Unsent)?;
    let (send_sequence, mut in_flight) = read_queue(&socket, Queued::Unacknowledged)?;
    let unsent = in_flight.split_off(in_flight.len().saturating_sub(unsent_bytes));

    // The clock must not go back. Its lowest bit is a flag, so the kernel has rounded it down.
    let [timestamp] = get(&socket, SOL_TCP, libc::TCP_TIMESTAMP)?;
    end_in_silence(&socket);
    let (unread, in_flight) = (unread.freeze(), in_flight.freeze());
    let timestamp = timestamp.wrapping_add(2);
    let image =
        TcpImage { receive_sequence, unread, send_sequence, in_flight, options, window, timestamp };
    Ok((image, unsent))
}

/// Ends the connection of a socket that is in repair mode, now and without telling the client.
///
/// Closing is not enough: a child that is being started, such as a hook, holds every file until it
/// runs its program. A connection that was restored here meanwhile would find its old socket in the
/// way, and removing that sends the client a reset.
fn end_in_silence(socket: &impl AsRawFd) {
    // If this fails, closing the socket still ends it soon.
    let _ = disconnect(socket);
}

/// A kernel refuses to restore some windows that a client can bring about, and one refusal fails a
/// whole batch. `expected` is the sequence number of the next byte from the client.
fn restorable(window: [u32; 5], expected: u32) -> [u32; 5] {
    let [updated_at, send_window, largest_send_window, receive_window, offered_at] = window;
    // The client's last update of its window may have come in a segment far ahead, which is lost.
    let is_ahead = updated_at.wrapping_sub(expected) as i32 > 0;
    let updated_at = if is_ahead { expected } else { updated_at };
    [updated_at, send_window, largest_send_window.max(send_window), receive_window, offered_at]
}

fn agreed_options(socket: &TcpStream) -> io::Result<Vec<[u32; 2]>> {
    let [_, _, _, _, _, flags, scales, _] = info(socket)?;
    let [has_timestamps, has_sack, has_scaling] = [1, 2, 4].map(|flag| flags & flag != 0);
    let scales =
        if has_scaling { u32::from(scales & 0xf) | u32::from(scales >> 4) << 16 } else { 0 };
    // A kernel can't be told a path's MTU, so the connection keeps it as a limit on its segments.
    // Otherwise the target would lose a whole window of them before a router told it.
    let [agreed_segment] = get(socket, SOL_TCP, libc::TCP_MAXSEG)?;
    let [path_mtu] = get(socket, libc::SOL_IP, libc::IP_MTU).unwrap_or([u32::MAX]);
    let max_segment = agreed_segment.min(path_mtu.saturating_sub(HEADER_BYTES));
    let options = [
        has_timestamps.then_some([option::TIMESTAMPS, 0]),
        has_sack.then_some([option::SACK, 0]),
        // Even a scale of 0 must be set, since the new socket picks one of its own.
        Some([option::WINDOW_SCALE, scales]),
        Some([option::MAX_SEGMENT, max_segment]),
    ];
    Ok(options.into_iter().flatten().collect())
}

/// The selected queue, and the sequence number of its first byte.
fn read_queue(socket: &TcpStream, queue: Queued) -> io::Result<(u32, BytesMut)> {
    let [end] = get(socket, SOL_TCP, libc::TCP_QUEUE_SEQ)?;
    let length = queued_bytes(socket, queue)?;
    if length == 0 {
        return Ok((end, BytesMut::new()));
    }
    // The send queue is copied in whole segments, and the first may be acknowledged in part.
    let mut bytes = BytesMut::zeroed(length + MAX_SEGMENT_BYTES);
    let copied = socket.peek(&mut bytes)?;
    let start = copied.checked_sub(length).ok_or(ErrorKind::UnexpectedEof)?;
    Ok((end.wrapping_sub(length as u32), bytes[start..copied].into()))
}

/// A restored connection that can't send: it has nothing to retransmit, no timer runs, and closing
/// it sends no packet. No packet may reach it.
pub(crate) struct SilentSocket {
    /// Waking takes it.
    socket: Option<Socket>,
    image: TcpImage,
}

impl Drop for SilentSocket {
    fn drop(&mut self) {
        self.socket.iter().for_each(end_in_silence);
    }
}

impl SilentSocket {
    pub(crate) fn restore(
        image: TcpImage,
        door: SocketAddrV4,
        client: SocketAddrV4,
    ) -> io::Result<Self> {
        let socket = connect(&image, door, client).or_else(|error| {
            // What is left of an earlier connection from the same port, such as its TIME-WAIT.
            if error.kind() != ErrorKind::AddrNotAvailable {
                return Err(error);
            }
            sockets::destroy(door, client)?;
            connect(&image, door, client)
        })?;
        let restored =
            set(&socket, SOL_TCP, libc::TCP_REPAIR_OPTIONS, image.options.as_flattened())
                .and_then(|()| {
                    fill_queue(
                        &socket,
                        RECEIVE_QUEUE,
                        [libc::SO_RCVBUFFORCE, libc::SO_RCVBUF],
                        &image.unread,
                    )
                })
                .and_then(|()| set(&socket, SOL_TCP, libc::TCP_REPAIR_WINDOW, &image.window));
        let silent = Self { socket: Some(socket), image };
        restored.map(|()| silent)
    }

    pub(crate) fn wake(mut self) -> io::Result<Socket> {
        let (socket, image) = (self.socket.take().expect("it is woken once"), &self.image);
        set(&socket, SOL_TCP, libc::TCP_TIMESTAMP, &[image.timestamp])?;
        let mut leave = REPAIR_OFF_WITHOUT_PROBE;
        if !image.in_flight.is_empty() {
            fill_queue(
                &socket,
                SEND_QUEUE,
                [libc::SO_SNDBUFFORCE, libc::SO_SNDBUF],
                &image.in_flight,
            )?;
            // Lets the kernel size the send buffer again. Before Linux 5.15 it stays as it is.
            let _ = set(&socket, SOL_SOCKET, SO_BUF_LOCK, &[RECEIVE_BUFFER_LOCKED]);
            keep_restorable(&socket)?;
            leave = REPAIR_OFF;
        }
        set(&socket, SOL_TCP, libc::TCP_REPAIR, &[leave])?;
        // Leaving repair mode clears this, and the door could never listen again.
        socket.set_reuse_address(true)?;
        Ok(socket)
    }
}

fn connect(image: &TcpImage, door: SocketAddrV4, client: SocketAddrV4) -> io::Result<Socket> {
    let socket = listener::door_socket(door)?;
    set(&socket, SOL_TCP, libc::TCP_REPAIR, &[REPAIR_ON])?;
    set(&socket, SOL_TCP, libc::TCP_REPAIR_QUEUE, &[RECEIVE_QUEUE])?;
    set(&socket, SOL_TCP, libc::TCP_QUEUE_SEQ, &[image.receive_sequence])?;
    set(&socket, SOL_TCP, libc::TCP_REPAIR_QUEUE, &[SEND_QUEUE])?;
    set(&socket, SOL_TCP, libc::TCP_QUEUE_SEQ, &[image.send_sequence])?;
    // Connecting works out the size of segments and the largest window, and setting the agreed
    // options afterwards changes neither.
    if let Some(&[_, bytes]) = image.options.iter().find(|[kind, _]| *kind == option::MAX_SEGMENT) {
        let (least, most) = SEGMENT_LIMITS;
        set(&socket, SOL_TCP, libc::TCP_MAXSEG, &[bytes.clamp(least, most)])?;
    }
    socket.set_recv_buffer_size(listener::RECEIVE_BUFFER_BYTES)?;
    socket.bind(&door.into())?;
    socket.connect(&client.into())?;
    Ok(socket)
}

fn fill_queue(
    socket: &Socket,
    queue: u32,
    [forced_size, size]: [i32; 2],
    mut bytes: &[u8],
) -> io::Result<()> {
    if !bytes.is_empty() {
        let make_room =
            |option| set(socket, SOL_SOCKET, option, &[2 * bytes.len() as u32 + (128 << 10)]);
        make_room(forced_size).or_else(|_| make_room(size))?;
        set(socket, SOL_TCP, libc::TCP_REPAIR_QUEUE, &[queue])?;
    }
    while !bytes.is_empty() {
        match socket.send_with_flags(bytes, libc::MSG_NOSIGNAL)? {
            0 => return Err(ErrorKind::WriteZero.into()),
            sent => bytes = &bytes[sent..],
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use super::*;

    fn may_repair() -> bool {
        check_permission()
            .inspect_err(|_| eprintln!("SKIPPED: repairing a socket needs root"))
            .is_ok()
    }

    /// As when a hook is being started, and has a copy of every file until it runs its program.
    #[test]
    fn a_connection_survives_though_a_child_still_holds_the_files_of_its_earlier_sockets() {
        if !may_repair() {
            return;
        }
        let listener = std::net::TcpListener::bind("127.0.77.4:0").unwrap();
        let mut player = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (socket, _) = listener.accept().unwrap();
        let [door, client] = [socket.local_addr(), socket.peer_addr()]
            .map(|it| it.unwrap().to_string().parse().unwrap());

        let _frozen = socket.try_clone().unwrap();
        let image = postcard::to_stdvec(&freeze(TcpStream::from_std(socket)).unwrap().0).unwrap();
        let restore =
            || SilentSocket::restore(postcard::from_bytes(&image).unwrap(), door, client).unwrap();
        let _dropped = restore().socket.as_ref().unwrap().try_clone().unwrap();
        restore().wake().unwrap().write_all(b"!").unwrap();
        player.read_exact(&mut [0]).unwrap();
    }

    #[test]
    fn a_window_update_from_beyond_a_closed_window_can_be_restored() {
        let restore = |window| {
            let (in_flight, unread, options) =
                (Bytes::new(), Bytes::new(), vec![[option::SACK, 0]]);
            let (receive_sequence, send_sequence, timestamp) = (1000, 1, 0);
            let image = TcpImage {
                receive_sequence,
                unread,
                send_sequence,
                in_flight,
                options,
                window,
                timestamp,
            };
            let [door, client] = ["127.0.77.2:443", "127.0.77.3:999"].map(|it| it.parse().unwrap());
            SilentSocket::restore(image, door, client).map(drop)
        };
        if !may_repair() {
            return;
        }
        let window = [60_000, 500, 500, 0, 1000];
        assert_eq!(restore(window).unwrap_err().kind(), ErrorKind::InvalidInput);
        restore(restorable(window, 1000)).unwrap();
    }
}
