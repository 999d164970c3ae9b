//! Hosts in namespaces of their own, on a bridge in the test's. They have no names and no route
//! out, and vanish with the test.

use std::{
    fs,
    net::{Ipv4Addr, SocketAddr, SocketAddrV4},
    process::Command,
    thread,
    time::Duration,
};

use bytes::Bytes;
use decant_core::{
    api::door::{DoorAction, DoorEvent, DoorId, Ownership},
    ids::Generation,
};
use decant_edge::{Announcing, DoorConfig, EdgeEvent, Hook, Limits};
use nix::{
    sched::{CloneFlags, unshare},
    unistd::gettid,
};

use crate::{
    clients::PATIENCE,
    server::{Server, config},
};

const ADDRESS: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(10, 0, 0, 100), 443);
pub(crate) const DOOR: SocketAddr = SocketAddr::V4(ADDRESS);
pub(crate) const OWNERSHIP: Ownership =
    Ownership { door: DoorId(ADDRESS), generation: Generation(1) };

pub(crate) fn shell(script: &str) {
    assert!(Command::new("sh").args(["-ec", script]).status().unwrap().success(), "{script}");
}

/// Puts this thread in a new network, with two hosts of which the first has the door.
pub(crate) fn two_hosts(hook: Option<Vec<String>>) -> Option<[Host; 2]> {
    // Some of these clients send large messages from the first on.
    two_hosts_with(Limits { max_hello_bytes: 1 << 20, ..Limits::default() }, hook)
}

pub(crate) fn two_hosts_with(limits: Limits, hook: Option<Vec<String>>) -> Option<[Host; 2]> {
    if let Err(error) = unshare(CloneFlags::CLONE_NEWNET) {
        // The test runner would hide an `eprintln!`.
        let line =
            format!("SKIPPED: socket moves need root, and a namespace was refused: {error}\n");
        std::io::Write::write_all(&mut std::io::stderr(), line.as_bytes()).unwrap();
        return None;
    }
    shell("ip link add br0 up type bridge; ip address add 10.0.0.1/24 dev br0");
    let hosts = [2, 3].map(|number| Host::start(number, limits.clone(), hook.clone()));
    hosts[0].open();
    hosts[0].announce();
    Some(hosts)
}

/// One of the clients' kernel's counters, such as `RetransSegs`.
pub(crate) fn client_counter(name: &str) -> u64 {
    let read = |file| fs::read_to_string(format!("/proc/thread-self/net/{file}")).unwrap();
    let text = read("snmp") + &read("netstat");
    let lines: Vec<_> = text.lines().collect();
    let mut pairs = lines.chunks(2).flat_map(|two| two[0].split(' ').zip(two[1].split(' ')));
    pairs.find(|(key, _)| *key == name).unwrap().1.parse().unwrap()
}

pub(crate) struct Host(pub(crate) Server);

impl Host {
    fn start(number: u8, limits: Limits, hook: Option<Vec<String>>) -> Self {
        let bridge = gettid();
        let start = move || {
            unshare(CloneFlags::CLONE_NEWNET).unwrap();
            shell(&format!(
                "ip link set lo up; ip link add eth0 up type veth peer port{number} netns {bridge}
                 ip address add 10.0.0.{number}/24 dev eth0"
            ));
            let server = Server::start(config(limits));
            let hook = hook.map(|command| Hook { command, timeout: PATIENCE });
            let announcing = hook.map_or(Announcing::Arp, Announcing::Hook);
            let doors = DoorConfig { interface: "eth0".into(), announcing };
            server.with(|edge| edge.enable_doors(doors)).unwrap();
            server
        };
        let server = thread::spawn(start).join().unwrap();
        shell(&format!("ip link set port{number} master br0 up"));
        Self(server)
    }

    pub(crate) fn act(&self, action: DoorAction) {
        self.0.with(|edge| edge.act(OWNERSHIP, action));
    }

    /// Acts, and waits for the door's report.
    pub(crate) fn ask(&self, action: DoorAction) -> DoorEvent {
        self.act(action);
        loop {
            if let EdgeEvent::Door(_, event) = self.0.next() {
                return event;
            }
        }
    }

    pub(crate) fn open(&self) {
        let event = self.ask(DoorAction::Open);
        assert!(matches!(event, DoorEvent::Opened { .. }), "{event:?}");
    }

    pub(crate) fn announce(&self) {
        self.act(DoorAction::AnswerArp(PATIENCE * 10));
        assert_eq!(self.ask(DoorAction::Announce), DoorEvent::Announced);
    }

    pub(crate) fn divert_to(&self, target: &Self) {
        *self.0.target.lock().unwrap() = Some(target.0.remote.clone());
        target.open();
        assert!(matches!(self.ask(DoorAction::Divert), DoorEvent::Diverted { .. }));
    }

    /// Freezes the next batch, and restores it at `target`. Returns its size, and how many are
    /// left.
    pub(crate) fn send_batch(&self, target: &Self) -> (usize, usize) {
        let DoorEvent::Picked { left, .. } = self.ask(DoorAction::Pick(12)) else {
            panic!("no pick")
        };
        let DoorEvent::Frozen(images) = self.ask(DoorAction::Freeze(12)) else {
            panic!("no images")
        };
        let images: Vec<Bytes> = images.into_iter().flatten().collect();
        match target.ask(DoorAction::Restore(images)) {
            DoorEvent::Restored(connections) => (connections.len(), left),
            other => panic!("not restored: {other:?}"),
        }
    }

    /// Moves the door's one socket, and returns its id at the target.
    pub(crate) fn move_socket(&self, target: &Self) -> decant_core::ids::ConnectionId {
        self.divert_to(target);
        loop {
            self.ask(DoorAction::Pick(1));
            let DoorEvent::Frozen(images) = self.ask(DoorAction::Freeze(1)) else {
                panic!("no images")
            };
            let restored = target.ask(DoorAction::Restore(images.into_iter().flatten().collect()));
            self.release(target);
            let DoorEvent::Restored(connections) = restored else { panic!("{restored:?}") };
            if let [moved] = connections[..] {
                return moved;
            }
        }
    }

    pub(crate) fn release(&self, target: &Self) {
        target.act(DoorAction::Wake);
        self.act(DoorAction::Release);
    }

    /// Moves all that a diverted door has, and then its address. Returns how many sockets moved.
    pub(crate) fn finish_move(&self, target: &Self) -> usize {
        let (mut moved, mut empty_picks) = (0, 0);
        while empty_picks < 10 {
            let (size, left) = self.send_batch(target);
            self.release(target);
            moved += size;
            empty_picks = if size + left == 0 { empty_picks + 1 } else { 0 };
            thread::sleep(Duration::from_millis(1));
        }
        self.act(DoorAction::Yield);
        target.announce();
        thread::sleep(Duration::from_millis(30));
        self.act(DoorAction::Close);
        moved
    }

    pub(crate) fn move_door(&self, target: &Self) -> usize {
        self.divert_to(target);
        self.finish_move(target)
    }
}
