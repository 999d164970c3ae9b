//! Dropping a client whose machine is silent, and not one that only reads nothing.
//!
//! Linux has one timeout for lost packets and for a window that stays closed, though each probe of it is answered.
//! Every socket begins with that timeout. From its first look on, a player's has it only while its packets are being
//! lost, and the kernel counts from the first loss either way. Unanswered probes are judged here.

use std::{
    mem,
    time::{Duration, Instant},
};

use decant_core::ids::ConnectionId;
use socket2::SockRef;

use super::{Table, find, outflow::STUCK_RETRANSMITS};
use crate::{
    connection::{Connection, End, Stage},
    kernel,
};

/// The time between two looks at a connection.
const LOOK_GAP: Duration = Duration::from_secs(12);
/// How often a closed window is probed within the timeout, at least.
const PROBES_PER_TIMEOUT: u32 = 3;
/// The answer to a single probe may be on its way.
const UNANSWERED_PROBES: u8 = 2;

impl Connection {
    pub(super) fn set_timeout(&mut self, timeout: Option<Duration>) {
        if mem::replace(&mut self.is_untimed, timeout.is_none()) != timeout.is_none() {
            let _ = SockRef::from(&self.socket).set_tcp_user_timeout(timeout);
        }
    }
}

impl Table {
    pub(super) fn plan_timeout(&mut self, id: ConnectionId, now: Instant) {
        self.timeout_deadlines.extend(find(&mut self.slots, id).map(|_| (now + LOOK_GAP, id)));
    }

    /// Call it for each connection, several times within the timeout.
    pub(super) fn time_out_if_silent(&mut self, id: ConnectionId) {
        let timeout = self.dead_client_timeout;
        // Nothing else ends a call whose response is left unread.
        let is_player = |it: &&mut Connection| {
            it.stage == Stage::Live && it.tag != 0 && !it.stream.websocket.is_call()
        };
        let Some(connection) = find(&mut self.slots, id).filter(is_player) else { return };
        // Nearly every client is heard that often, if only by its pongs, and then the kernel needn't be asked.
        let is_heard =
            self.last_flush < connection.keepalive.read_at + timeout / PROBES_PER_TIMEOUT;
        if connection.is_untimed && is_heard {
            return;
        }
        if !connection.is_untimed {
            let _ = kernel::probe_at_least_every(&connection.socket, timeout / PROBES_PER_TIMEOUT);
        }
        let (retransmits, probes, silent_for) =
            kernel::unanswered(&connection.socket).unwrap_or_default();
        connection.set_timeout((retransmits >= STUCK_RETRANSMITS).then_some(timeout));
        if probes >= UNANSWERED_PROBES && silent_for >= timeout {
            self.end(id, &End::Socket(std::io::ErrorKind::TimedOut.into()));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        net::{TcpListener, TcpStream},
        thread,
    };

    use mio::{Events, Poll};
    use socket2::{SockFilter, Socket};

    use super::*;
    use crate::{EdgeEvent, Kind, Limits, Proxies, listener};

    const TIMEOUT: Duration = Duration::from_secs(3);
    const PATIENCE: Duration = Duration::from_secs(60);
    const UPGRADE: &str = "GET /v1 HTTP/1.1\r\nHost: a\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
        Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n";
    const CALL: &str = "POST /v1/call/room/7/look HTTP/1.1\r\n\r\n";
    const OUTPUT_BYTES: usize = 1 << 20;

    /// A table with a short timeout, and its only client.
    struct Scene {
        poll: Poll,
        table: Table,
        id: ConnectionId,
        client: TcpStream,
    }

    impl Scene {
        fn new(request: &str) -> Self {
            let entrance = TcpListener::bind("127.0.0.1:0").unwrap();
            let mut client = TcpStream::connect(entrance.local_addr().unwrap()).unwrap();
            client.write_all(request.as_bytes()).unwrap();
            let (socket, peer) = entrance.accept().unwrap();
            socket.peek(&mut [0]).unwrap();
            socket.set_nonblocking(true).unwrap();
            listener::tune(&SockRef::from(&socket)).unwrap();
            SockRef::from(&socket).set_tcp_user_timeout(Some(TIMEOUT)).unwrap();
            let poll = Poll::new().unwrap();
            let registry = poll.registry().try_clone().unwrap();
            let mut table = Table::new(registry, 0, None, Proxies::default(), Limits::default());
            table.dead_client_timeout = TIMEOUT;
            let socket = mio::net::TcpStream::from_std(socket);
            let id = table.accept(socket, peer.ip(), None, Instant::now()).unwrap();
            table.set_tag(id, 1);
            let mut scene = Self { poll, table, id, client };
            assert!(scene.lasts(TIMEOUT / 10));
            scene
        }

        /// Runs the table, with a look in each pass, and says whether the connection is still open.
        fn lasts(&mut self, time: Duration) -> bool {
            let (end, mut events) = (Instant::now() + time, Events::with_capacity(8));
            while Instant::now() < end {
                let _ = self.poll.poll(&mut events, Some(Duration::from_millis(20)));
                events.iter().for_each(|event| self.table.note(event));
                while self.table.give_turn() {}
                if self.table.events.drain(..).any(|it| matches!(it, EdgeEvent::Closed(_))) {
                    return false;
                }
                self.table.time_out_if_silent(self.id);
                self.table.flush(Instant::now());
            }
            true
        }

        fn close_the_window(&mut self, kind: Kind) {
            self.table.send(self.id, kind, &vec![0; OUTPUT_BYTES], false);
        }

        /// Has the client's kernel drop every packet.
        fn silence_the_client(&self) {
            let drop_all = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
            SockRef::from(&self.client).attach_filter(&[drop_all]).unwrap();
        }

        fn socket(&mut self) -> Socket {
            let connection = find(&mut self.table.slots, self.id).unwrap();
            SockRef::from(&connection.socket).try_clone().unwrap()
        }
    }

    #[test]
    fn a_player_that_reads_nothing_outlasts_the_timeout_and_catches_up() {
        let mut scene = Scene::new(UPGRADE);
        scene.close_the_window(Kind::Binary);
        assert!(scene.lasts(TIMEOUT * 2), "it was dropped");
        let mut client = scene.client.try_clone().unwrap();
        let reader = thread::spawn(move || client.read_exact(&mut vec![0; OUTPUT_BYTES]));
        while !reader.is_finished() {
            assert!(scene.lasts(TIMEOUT / 10));
        }
        reader.join().unwrap().unwrap();
    }

    #[test]
    fn a_machine_that_falls_silent_behind_a_closed_window_is_dropped() {
        let mut scene = Scene::new(UPGRADE);
        scene.close_the_window(Kind::Binary);
        assert!(scene.lasts(TIMEOUT / 3));
        scene.silence_the_client();
        // By itself the kernel gives up after 15 probes.
        assert!(!scene.lasts(TIMEOUT * 4));
    }

    #[test]
    fn a_machine_that_falls_silent_during_output_is_dropped() {
        let mut scene = Scene::new(UPGRADE);
        scene.silence_the_client();
        scene.table.send(scene.id, Kind::Binary, b"lost", false);
        // By itself the kernel gives up after 15 retransmissions.
        assert!(!scene.lasts(TIMEOUT * 3));
    }

    #[test]
    fn a_call_whose_response_is_left_unread_is_dropped() {
        let mut scene = Scene::new(CALL);
        scene.close_the_window(Kind::Http);
        assert!(!scene.lasts(PATIENCE));
    }

    #[test]
    fn a_socket_that_is_left_to_the_kernel_has_the_timeout_again() {
        let mut scene = Scene::new(UPGRADE);
        let socket = scene.socket();
        assert_eq!(socket.tcp_user_timeout().unwrap(), None);
        scene.table.abandon(scene.id);
        assert_eq!(socket.tcp_user_timeout().unwrap(), Some(TIMEOUT));
    }
}
