//! Listening sockets.

use std::{
    io::{self, ErrorKind},
    mem,
    net::{Shutdown, SocketAddr},
    time::{Duration, Instant},
};

use mio::{
    Interest, Token,
    net::{TcpListener, TcpStream},
};
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};

use crate::connection::Table;

const BACKLOG: i32 = 8192;
const ACCEPTS_PER_PASS: usize = 16;
/// How long to wait when accepting fails, as it does when the process is out of files.
const BACKOFF: Duration = Duration::from_millis(100);
/// How long a client's machine may be silent before it is dropped. A caller, and a client that has been closed, may
/// refuse all output for as long.
pub(crate) const DEAD_CLIENT_TIMEOUT: Duration = Duration::from_secs(90);
/// These two bound what the kernel holds for a connection, and so what a move must carry.
pub(crate) const RECEIVE_BUFFER_BYTES: usize = 128 << 10;
const UNSENT_BYTES: u32 = 64 << 10;

/// Sets the options of a client's socket. Accepted sockets inherit them from their listener.
pub(crate) fn tune(socket: &Socket) -> io::Result<()> {
    // Three probes, in the second half of the time.
    let keepalive = TcpKeepalive::new().with_time(DEAD_CLIENT_TIMEOUT / 2);
    socket.set_tcp_keepalive(&keepalive.with_interval(DEAD_CLIENT_TIMEOUT / 6))?;
    #[cfg(linux)]
    socket.set_tcp_user_timeout(Some(DEAD_CLIENT_TIMEOUT))?;
    socket.set_tcp_nodelay(true)?;
    #[cfg(linux)]
    socket.set_tcp_notsent_lowat(UNSENT_BYTES)?;
    socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)
}

pub(crate) fn tcp_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_nonblocking(true)?;
    Ok(socket)
}

/// A socket that may use the door's address, which no interface has.
#[cfg(linux)]
pub(crate) fn door_socket(door: std::net::SocketAddrV4) -> io::Result<Socket> {
    let socket = tcp_socket(door.into())?;
    socket.set_ip_transparent_v4(true)?;
    crate::kernel::repair::keep_restorable(&socket)?;
    Ok(socket)
}

pub(crate) struct Listener {
    socket: TcpListener,
    /// When to accept next; `None` while nobody waits.
    pub(crate) due: Option<Instant>,
}

impl Listener {
    pub(crate) fn new(
        socket: Socket,
        address: SocketAddr,
        table: &Table,
        token: Token,
    ) -> io::Result<Self> {
        tune(&socket)?;
        // On Windows this option would let two nodes listen on one port.
        socket.set_reuse_address(cfg!(unix))?;
        socket.bind(&address.into())?;
        socket.listen(BACKLOG)?;
        let mut socket = TcpListener::from_std(socket.into());
        table.registry.register(&mut socket, token, Interest::READABLE)?;
        Ok(Self { socket, due: None })
    }

    pub(crate) fn address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    pub(crate) fn note(&mut self) {
        self.due.get_or_insert_with(Instant::now);
    }

    /// Has the kernel refuse new connections, and still complete the handshakes that it has answered.
    /// It ties the socket to an interface that doesn't exist, for good. Returns whether it could.
    fn hide(&self) -> bool {
        #[cfg(linux)]
        return SockRef::from(&self.socket)
            .bind_device_by_index_v4(std::num::NonZero::new(i32::MAX as u32))
            .is_ok();
        #[cfg(not(linux))]
        false
    }

    /// Accepts some of the waiting connections, and adds them to the table.
    pub(crate) fn accept(
        &mut self,
        table: &mut Table,
        now: Instant,
        mut admit: impl FnMut(&mut Table, TcpStream, SocketAddr) -> io::Result<()>,
    ) {
        if self.due.is_none_or(|due| due > now) {
            return;
        }
        // While the edge is behind, the rest wait in the kernel. There they take no file, push no
        // older login out, and use up none of their time for a hello.
        for _ in 0..if table.is_behind() { 1 } else { ACCEPTS_PER_PASS } {
            let result = self.socket.accept().and_then(|(socket, client)| {
                if table.make_room(1) { admit(table, socket, client) } else { Ok(()) }
            });
            match result {
                Ok(()) => {}
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => return self.due = None,
                Err(error) => {
                    tracing::warn!("can't accept clients; check the limit on open files: {error}");
                    return self.due = Some(now + BACKOFF);
                }
            }
        }
    }
}

/// The listener at the edge's own address.
pub(crate) enum Entrance {
    Open(Listener),
    /// New connections are refused, and those that were under way are served. To close the socket would
    /// reset them, and a load balancer tries no other node once it has connected.
    Hidden(Listener),
    /// A socket that doesn't listen keeps the port, so that no outgoing connection is given it.
    Closed {
        _bound: Option<Socket>,
    },
}

impl Entrance {
    pub(crate) fn listener(&mut self) -> Option<&mut Listener> {
        match self {
            Self::Open(listener) | Self::Hidden(listener) => Some(listener),
            Self::Closed { .. } => None,
        }
    }

    pub(crate) fn due(&self) -> Option<Instant> {
        match self {
            Self::Open(listener) | Self::Hidden(listener) => listener.due,
            Self::Closed { .. } => None,
        }
    }

    pub(crate) fn accept(&mut self, table: &mut Table, now: Instant) {
        let Some(listener) = self.listener() else { return };
        listener.accept(table, now, |table, socket, peer| {
            table.accept(socket, peer.ip(), None, now).map(drop)
        });
    }

    pub(crate) fn open(
        &mut self,
        table: &mut Table,
        address: SocketAddr,
        token: Token,
    ) -> io::Result<()> {
        if !matches!(self, Self::Open(_)) {
            self.accept_all(table);
            *self = Self::Closed { _bound: None };
            *self = Self::Open(Listener::new(tcp_socket(address)?, address, table, token)?);
        }
        Ok(())
    }

    /// Takes the connections that the kernel has accepted already.
    fn accept_all(&mut self, table: &mut Table) {
        self.listener().into_iter().for_each(Listener::note);
        let now = Instant::now();
        for _ in 0..BACKLOG {
            self.accept(table, now);
        }
    }

    pub(crate) fn close(&mut self, table: &mut Table, address: SocketAddr) -> io::Result<()> {
        *self = match mem::replace(self, Self::Closed { _bound: None }) {
            Self::Open(listener) if listener.hide() => Self::Hidden(listener),
            other => other,
        };
        self.accept_all(table);
        if !matches!(self, Self::Open(_)) {
            return Ok(());
        }
        *self = Self::Closed { _bound: None };
        let socket = tcp_socket(address)?;
        socket.set_reuse_address(cfg!(unix))?;
        socket.bind(&address.into())?;
        *self = Self::Closed { _bound: Some(socket) };
        Ok(())
    }
}

/// Closing is not enough: a child that is being started, such as a hook, holds every file until it
/// runs its program, and a door that came back meanwhile would find its address in use.
impl Drop for Listener {
    fn drop(&mut self) {
        let _ = SockRef::from(&self.socket).shutdown(Shutdown::Read);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_is_free_once_its_listener_is_gone_though_a_child_still_holds_the_file() {
        // An address that no other test takes ports of.
        let socket = std::net::TcpListener::bind("127.0.77.1:0").unwrap();
        let (address, _inherited) = (socket.local_addr().unwrap(), socket.try_clone().unwrap());
        drop(Listener { socket: TcpListener::from_std(socket), due: None });
        std::net::TcpListener::bind(address).unwrap();
    }
}
