//! What a leaving door does with those who have not logged in: it waits for slow players, and
//! strangers can neither harm a player nor keep the door from leaving.

use std::{
    io::Write,
    net::{SocketAddr, TcpStream},
    thread,
    time::{Duration, Instant},
};

use decant_core::api::door::{DoorAction, DoorEvent};
use decant_edge::EdgeEvent;
use rustls::version::TLS13;
use socket2::{Domain, Protocol, Socket, Type};

use crate::{
    clients::{self, assert_echoes},
    network::{DOOR, OWNERSHIP, shell, two_hosts},
};

/// Longer than a lost packet delays a TCP handshake, which is one second.
const BAD_MOMENT: Duration = Duration::from_millis(1500);

/// Makes the clients' kernel lose the packets that match, until [`heal`].
fn lose(hook: &str, packets: &str) {
    shell(&format!(
        "nft 'table ip loss {{ set spared {{ type inet_service; }};
            chain loss {{ type filter hook {hook} priority 0; tcp sport @spared accept; {packets} drop; }}; }}'"
    ));
}

fn heal() {
    shell("nft delete table ip loss");
}

const ALL_BUT_SYN: &str = "tcp dport 443 tcp flags & syn == 0";

/// Sends a SYN in the name of this client, with a sequence number that it never used.
fn forge_syn(raw: &Socket, client: SocketAddr) {
    let ports = [client.port().to_be_bytes(), DOOR.port().to_be_bytes()];
    let rest = [0x50, 0x02, 0xff, 0xff, 0, 0, 0, 0];
    let segment = [ports.as_flattened(), &fastrand::u32(..).to_be_bytes(), &[0; 4], &rest].concat();
    raw.send_to(&segment, &DOOR.into()).unwrap();
}

#[test]
fn a_forged_syn_ends_no_connection_at_any_step_of_a_move() {
    let Some([a, b]) = two_hosts(None) else { return };
    let mut players: Vec<_> = (0..40).map(|_| clients::connect(DOOR)).collect();
    players.iter_mut().for_each(|player| assert_echoes(player, "logged in"));
    let raw = Socket::new(Domain::IPV4, Type::RAW, Some(Protocol::TCP)).unwrap();
    let attack = || {
        players.iter().for_each(|it| forge_syn(&raw, it.get_ref().sock.local_addr().unwrap()));
        thread::sleep(Duration::from_millis(10));
    };
    a.divert_to(&b);
    let mut moved = 0;
    for _ in 0..3 {
        attack();
        moved += a.send_batch(&b).0;
        attack();
        a.release(&b);
    }
    assert_eq!(moved + a.finish_move(&b), 40);
    players.iter_mut().for_each(|player| assert_echoes(player, "unharmed"));
}

#[test]
fn strangers_who_finish_their_handshakes_one_by_one_do_not_keep_a_door() {
    let Some([a, b]) = two_hosts(None) else { return };
    let mut player = clients::connect(DOOR);
    assert_echoes(&mut player, "logged in");
    lose("output", ALL_BUT_SYN);
    let spare = |socket: &TcpStream| {
        let port = socket.local_addr().unwrap().port();
        shell(&format!("nft add element ip loss spared {{ {port} }}"));
    };
    spare(&player.get_ref().sock);
    let strangers: Vec<_> = (0..20).map(|_| clients::dial(DOOR)).collect();
    // Each gets as far as the first byte of a TLS handshake, and stops there.
    let stall = |mut stranger: &TcpStream| {
        spare(stranger);
        let _ = stranger.write(b"\x16\x03\x01\x00\x01\x01");
    };
    stall(&strangers[0]);
    thread::sleep(Duration::from_millis(100));
    let (began, (stop, stopped)) = (Instant::now(), std::sync::mpsc::channel::<()>());
    let took = thread::scope(|scope| {
        let others = &strangers[1..];
        scope.spawn(move || {
            let still_moving = |_: &_| stopped.recv_timeout(Duration::from_secs(1)).is_err();
            others.iter().take_while(still_moving).for_each(stall);
        });
        a.move_door(&b);
        let _ = stop.send(());
        began.elapsed()
    });
    // Handshakes get seven seconds in all.
    assert!(took < Duration::from_secs(9), "the door left after {took:?}");
    assert_echoes(&mut player, "unharmed");
}

/// A lost SYN-ACK and one more lost packet hold a distant client up for this long.
#[test]
fn a_login_survives_a_move_though_its_handshake_stalls_for_five_seconds() {
    let Some([a, b]) = two_hosts(None) else { return };
    let socket = clients::dial(DOOR);
    thread::scope(|scope| {
        let login = scope.spawn(|| {
            thread::sleep(Duration::from_millis(5300));
            let mut player = clients::upgrade(clients::tls(&TLS13), socket);
            assert_echoes(&mut player, "logged in");
            player
        });
        a.move_door(&b);
        assert_echoes(&mut login.join().unwrap(), "at the target");
    });
}

/// Logs in while the door moves, with these packets lost for a while.
fn log_in_through_a_move(hook: &str, lost: &str, setting: &'static str) {
    let Some([a, b]) = two_hosts(None) else { return };
    a.0.with(move |_| shell(setting));
    lose(hook, lost);
    thread::scope(|scope| {
        let login = scope.spawn(|| {
            let mut player = clients::upgrade(clients::tls(&TLS13), clients::dial(DOOR));
            assert_echoes(&mut player, "logged in");
            player
        });
        scope.spawn(|| {
            thread::sleep(BAD_MOMENT);
            heal();
        });
        thread::sleep(Duration::from_millis(200));
        a.move_door(&b);
        assert_echoes(&mut login.join().unwrap(), "at the target");
    });
}

#[test]
fn a_login_survives_a_move_though_the_end_of_its_tcp_handshake_is_lost() {
    log_in_through_a_move("output", ALL_BUT_SYN, "true");
}

#[test]
fn a_login_survives_a_move_though_it_must_repeat_its_syn() {
    log_in_through_a_move("input", "tcp sport 443", "true");
}

#[test]
fn a_login_survives_a_move_though_its_host_answered_with_a_syn_cookie() {
    log_in_through_a_move("output", ALL_BUT_SYN, "echo 2 > /proc/sys/net/ipv4/tcp_syncookies");
}

/// Its owner has paused it, and keeps its hello until it has the key to check that.
#[test]
fn a_client_whose_login_is_being_checked_moves_only_afterwards() {
    let Some([a, b]) = two_hosts(None) else { return };
    let mut player = clients::connect(DOOR);
    assert_echoes(&mut player, "hello");
    let EdgeEvent::Message { connection, .. } = a.0.next() else { panic!("no hello") };
    a.0.with(move |edge| (edge.set_tag(connection, 0), edge.pause(connection)));
    a.divert_to(&b);
    for _ in 0..10 {
        thread::sleep(Duration::from_millis(20));
        assert_eq!(a.send_batch(&b), (0, 1));
        a.release(&b);
    }
    a.0.with(move |edge| (edge.set_tag(connection, 1), edge.resume(connection)));
    assert_eq!(a.finish_move(&b), 1);
    assert_echoes(&mut player, "logged in");
}

/// A pass picks before it reads. Otherwise the owner would get a hello whose socket is already leaving.
#[test]
fn a_hello_that_is_there_at_the_moment_of_a_pick_moves_with_its_socket() {
    let Some([a, b]) = two_hosts(None) else { return };
    let mut player = clients::connect(DOOR);
    assert_echoes(&mut player, "first");
    let EdgeEvent::Message { connection, .. } = a.0.next() else { panic!("no message") };
    a.0.with(move |edge| (edge.set_tag(connection, 0), edge.pause(connection)));
    player.send("hello".into()).unwrap();
    thread::sleep(Duration::from_millis(100));
    a.divert_to(&b);
    a.0.with(move |edge| (edge.resume(connection), edge.act(OWNERSHIP, DoorAction::Pick(12))));

    // A pick passes over a socket that has just had a packet, and then the hello is read here.
    let EdgeEvent::Door(_, DoorEvent::Picked { connections, .. }) = a.0.next() else {
        panic!("the hello was read before the pick");
    };
    if connections.is_empty() {
        a.act(DoorAction::Thaw);
    } else {
        let DoorEvent::Frozen(images) = a.ask(DoorAction::Freeze(12)) else { panic!("no images") };
        b.ask(DoorAction::Restore(images.into_iter().flatten().collect()));
        a.release(&b);
        assert!(matches!(b.0.next(), EdgeEvent::Message { tag: 0, .. }));
    }
    assert!(player.read().unwrap() == "hello".into(), "the hello was lost");
}
