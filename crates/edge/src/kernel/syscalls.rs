//! The system calls that socket2 doesn't wrap.

#![allow(unsafe_code, reason = "system calls")]

use std::{
    ffi::{CString, c_int},
    io,
    os::fd::AsRawFd,
    thread,
    time::Duration,
};

use socket2::{SockAddr, SockAddrStorage};

fn check(result: c_int) -> io::Result<()> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// Kills the process group that this child leads. It must not have been waited for.
pub(crate) fn kill_group(leader: &std::process::Child) -> io::Result<()> {
    // SAFETY: it takes no pointer.
    check(unsafe { libc::killpg(leader.id() as libc::pid_t, libc::SIGKILL) })
}

/// Sets an option that is one or more 32-bit words.
pub(super) fn set(
    socket: &impl AsRawFd,
    level: c_int,
    name: c_int,
    value: &[u32],
) -> io::Result<()> {
    let length = size_of_val(value) as libc::socklen_t;
    // SAFETY: the kernel reads `length` bytes, which is the size of `value`.
    check(unsafe {
        libc::setsockopt(socket.as_raw_fd(), level, name, value.as_ptr().cast(), length)
    })
}

/// Reads the first `N` words of an option.
pub(super) fn get<const N: usize>(
    socket: &impl AsRawFd,
    level: c_int,
    name: c_int,
) -> io::Result<[u32; N]> {
    let mut value = [0; N];
    let (pointer, mut length) = (value.as_mut_ptr().cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: the kernel writes at most `length` bytes, which is the size of `value`.
    check(unsafe { libc::getsockopt(socket.as_raw_fd(), level, name, pointer, &mut length) })?;
    Ok(value)
}

#[derive(Clone, Copy)]
pub(super) enum Queued {
    Unread,
    Unacknowledged,
    Unsent,
}

pub(super) fn queued_bytes(socket: &impl AsRawFd, which: Queued) -> io::Result<usize> {
    let request = match which {
        Queued::Unread => libc::FIONREAD,
        Queued::Unacknowledged => libc::TIOCOUTQ,
        Queued::Unsent => libc::SIOCOUTQNSD as _,
    };
    let mut bytes: c_int = 0;
    // SAFETY: each of these requests writes one `int`.
    check(unsafe { libc::ioctl(socket.as_raw_fd(), request, &mut bytes) })?;
    Ok(bytes as usize)
}

/// The bytes that a TCP socket has yet to get across, how often it has sent the first of them again,
/// and how often its timer has backed off, which it also does while the window is closed.
pub(crate) fn sending(socket: &impl AsRawFd) -> io::Result<(usize, u8, u8)> {
    let info = get(socket, libc::SOL_TCP, libc::TCP_INFO)?.map(u32::to_ne_bytes);
    let [[_, _, retransmits, _], [backoffs, ..]] = info;
    Ok((queued_bytes(socket, Queued::Unacknowledged)?, retransmits, backoffs))
}

/// How long ago a TCP socket last received data, whether or not that has been read.
pub(crate) fn quiet_for(socket: &impl AsRawFd) -> io::Result<Duration> {
    // `tcpi_last_data_recv` is the 14th word.
    let [.., milliseconds] = get::<14>(socket, libc::SOL_TCP, libc::TCP_INFO)?;
    Ok(Duration::from_millis(milliseconds.into()))
}

/// How many retransmissions and probes in a row a TCP socket's peer has left unanswered, and how long ago anything
/// came from it.
pub(crate) fn unanswered(socket: &impl AsRawFd) -> io::Result<(u8, u8, Duration)> {
    // `tcpi_last_data_recv` and `tcpi_last_ack_recv` are the 14th and 15th words.
    let [first, .., data, acknowledgement] = get::<15>(socket, libc::SOL_TCP, libc::TCP_INFO)?;
    let [.., retransmits, probes] = first.to_ne_bytes();
    Ok((retransmits, probes, Duration::from_millis(data.min(acknowledgement).into())))
}

/// Bounds the pauses between a TCP socket's probes, and between its retransmissions. Linux before 6.15 refuses
/// that, and lets them grow to two minutes.
pub(crate) fn probe_at_least_every(socket: &impl AsRawFd, pause: Duration) -> io::Result<()> {
    const TCP_RTO_MAX_MS: c_int = 44;
    set(socket, libc::SOL_TCP, TCP_RTO_MAX_MS, &[pause.as_millis() as u32])
}

pub(crate) fn knows_round_trip(socket: &impl AsRawFd) -> io::Result<bool> {
    // `tcpi_rtt` is the 18th word.
    let [.., microseconds] = get::<18>(socket, libc::SOL_TCP, libc::TCP_INFO)?;
    Ok(microseconds > 0)
}

/// Takes a TCP socket's connection away, whoever else holds its file.
pub(super) fn disconnect(socket: &impl AsRawFd) -> io::Result<()> {
    let nowhere = libc::sockaddr { sa_family: libc::AF_UNSPEC as _, sa_data: [0; 14] };
    let length = size_of_val(&nowhere) as libc::socklen_t;
    // SAFETY: the kernel reads `length` bytes, which is the size of `nowhere`.
    check(unsafe { libc::connect(socket.as_raw_fd(), &nowhere, length) })
}

pub(super) fn interface_index(name: &str) -> io::Result<u32> {
    let name = CString::new(name)?;
    // SAFETY: `name` is a C string.
    match unsafe { libc::if_nametoindex(name.as_ptr()) } {
        0 => Err(io::Error::last_os_error()),
        index => Ok(index),
    }
}

pub(super) type Mac = [u8; 6];

/// The address of a packet socket.
pub(super) fn link_address(interface: u32, protocol: c_int, mac: Mac) -> SockAddr {
    let mut storage = SockAddrStorage::zeroed();
    // SAFETY: `sockaddr_ll` is a socket address of this platform, and the length is its size.
    unsafe {
        let address = storage.view_as::<libc::sockaddr_ll>();
        address.sll_family = libc::AF_PACKET as u16;
        address.sll_protocol = (protocol as u16).to_be();
        address.sll_ifindex = interface as c_int;
        address.sll_halen = mac.len() as u8;
        address.sll_addr[..mac.len()].copy_from_slice(&mac);
        SockAddr::new(storage, size_of::<libc::sockaddr_ll>() as libc::socklen_t)
    }
}

/// The hardware address in the address of a packet socket.
pub(super) fn mac_of(address: SockAddr) -> Mac {
    // SAFETY: `sockaddr_ll` is a socket address of this platform, and any bytes are a valid one.
    let [mac @ .., _, _] = unsafe { address.as_storage().view_as::<libc::sockaddr_ll>().sll_addr };
    mac
}

/// Returns once every packet that the kernel was handling at the call has been handled.
pub(crate) fn wait_for_packets_in_flight() {
    // Packets are handled inside RCU's read sections, and this barrier is an RCU grace period.
    // SAFETY: the call takes no pointers.
    if unsafe { libc::syscall(libc::SYS_membarrier, libc::MEMBARRIER_CMD_GLOBAL, 0, 0) } < 0 {
        // Kernels booted with `nohz_full` refuse it. A packet takes microseconds.
        thread::sleep(Duration::from_millis(100));
    }
}

/// Grows the process's table of open files to `files` now, or as far as its limit allows.
///
/// Left to itself it doubles when it is full, and in a process with threads that waits for an RCU
/// grace period: some 20 ms, in the middle of taking another node's sockets.
pub(crate) fn grow_file_table(any_file: &impl AsRawFd, files: usize) {
    // SAFETY: these calls take no pointers, and the duplicate is ours alone to close.
    unsafe {
        let limit = libc::sysconf(libc::_SC_OPEN_MAX).try_into().unwrap_or(c_int::MAX);
        let highest = files.try_into().unwrap_or(limit).min(limit - 1);
        let duplicate = libc::fcntl(any_file.as_raw_fd(), libc::F_DUPFD_CLOEXEC, highest);
        if duplicate >= 0 {
            libc::close(duplicate);
        }
    }
}
