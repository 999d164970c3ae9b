//! Connections that move between two kernels, with the test in the place of the protocol.

use std::{
    io::{ErrorKind, Read, Write},
    net::TcpStream,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::Duration,
};

use decant_core::api::client::Presence;
use decant_core::api::{
    access::{Refused, SubjectId},
    door::{DoorAction, DoorEvent},
};
use decant_edge::{EdgeEvent, Kind, Limits};
use rustls::version::{TLS12, TLS13};

use crate::{
    clients::{self, assert_echoes},
    network::{DOOR, Host, client_counter, shell, two_hosts, two_hosts_with},
};

const SILENCE: Duration = Duration::from_millis(300);

/// Runs each client on a thread, again and again, while the door goes back and forth.
fn while_moving(hosts: &[Host; 2], moves: usize, clients: Vec<Box<dyn FnMut() + Send>>) -> usize {
    let done = AtomicBool::new(false);
    thread::scope(|scope| {
        for mut client in clients {
            let done = &done;
            scope.spawn(move || {
                while !done.load(Relaxed) {
                    client();
                }
                client();
            });
        }
        let moved = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            (0..moves).map(|n| hosts[n % 2].move_door(&hosts[1 - n % 2])).sum()
        }));
        done.store(true, Relaxed);
        moved.unwrap()
    })
}

#[test]
fn talking_clients_survive_many_moves_without_a_retransmit_timeout() {
    let Some(hosts) = two_hosts(None) else { return };
    let talker = |n: u64| -> Box<dyn FnMut() + Send> {
        let version = if n.is_multiple_of(2) { &TLS12 } else { &TLS13 };
        let mut client = clients::upgrade(clients::tls(version), clients::dial(DOOR));
        let mut random = fastrand::Rng::with_seed(n);
        Box::new(move || {
            let length = 1 << random.u32(..17);
            assert_echoes(&mut client, (0..length).map(|_| random.u8(..)).collect::<Vec<_>>());
            thread::sleep(Duration::from_millis(random.u64(..=n)));
        })
    };
    assert_eq!(while_moving(&hosts, 10, (0..30).map(talker).collect()), 300);
    assert_eq!(client_counter("TCPTimeouts"), 0);
}

#[test]
fn clients_that_connect_during_moves_get_through() {
    let Some(hosts) = two_hosts(None) else { return };
    let visitor = |_| -> Box<dyn FnMut() + Send> {
        Box::new(|| {
            let mut client = clients::connect(DOOR);
            for n in 0..3 {
                assert_echoes(&mut client, n.to_string());
                thread::sleep(Duration::from_millis(8));
            }
        })
    };
    while_moving(&hosts, 10, (0..8).map(visitor).collect());
}

#[test]
fn a_connection_moves_at_every_stage_and_in_the_middle_of_records_and_frames() {
    let Some([a, b]) = two_hosts(None) else { return };
    let (mut tls, mut socket) = (clients::tls(&TLS13), clients::dial(DOOR));
    assert_eq!(a.move_door(&b), 1, "before its first byte");

    // It can't move in the middle of the TLS handshake, so the door waits for it.
    tls.write_tls(&mut socket).unwrap();
    socket.peek(&mut [0]).unwrap();
    b.divert_to(&a);
    assert_eq!(b.send_batch(&a), (0, 1));
    b.release(&a);
    tls.complete_io(&mut socket).unwrap();
    assert_eq!(b.finish_move(&a), 1, "before its upgrade");
    let mut client = clients::upgrade(tls, socket);

    let stream = client.get_mut();
    let mut records = Vec::new();
    for part in [&b"\x81\x85\0\0"[..], b"\0\0he", b"llo"] {
        stream.conn.writer().write_all(part).unwrap();
        stream.conn.write_tls(&mut records).unwrap();
    }
    for (n, piece) in records.chunks(13).enumerate() {
        stream.sock.write_all(piece).unwrap();
        let (from, to) = if n.is_multiple_of(2) { (&a, &b) } else { (&b, &a) };
        assert_eq!(from.move_door(to), 1);
    }
    assert_eq!(clients::read_data(&mut client), "hello".into());
}

#[test]
fn keys_can_be_updated_before_and_after_a_move() {
    let Some([a, b]) = two_hosts(None) else { return };
    let mut client = clients::connect(DOOR);
    for (from, to) in [(&a, &b), (&b, &a), (&a, &b)] {
        client.get_mut().conn.refresh_traffic_keys().unwrap();
        assert_echoes(&mut client, "with new keys");
        client.get_mut().conn.refresh_traffic_keys().unwrap();
        client.flush().unwrap();
        assert_eq!(from.move_door(to), 1);
        assert_echoes(&mut client, "after the move");
    }
}

#[test]
fn a_connection_moves_with_full_buffers_both_ways() {
    let Some([a, b]) = two_hosts(None) else { return };
    let mut client = clients::connect(DOOR);
    client.get_ref().sock.set_write_timeout(Some(SILENCE)).unwrap();
    let message = |n: usize| vec![n as u8; 50_000];
    // The last of these stays in the client's own buffer.
    let sent = 1 + (0..).take_while(|&n| client.send(message(n).into()).is_ok()).count();
    for (from, to) in [(&a, &b), (&b, &a), (&a, &b)] {
        assert_eq!(from.move_door(to), 1);
    }
    client.get_ref().sock.set_nonblocking(true).unwrap();
    let deadline = std::time::Instant::now() + clients::PATIENCE;
    let mut received = 0;
    while received < sent {
        assert!(std::time::Instant::now() < deadline, "stuck at {received} of {sent}");
        let _ = client.flush();
        match client.read() {
            // A socket that has moved is pinged until its kernel has had an acknowledgement.
            Ok(ping) if ping.is_ping() => continue,
            Ok(echo) => assert!(echo.into_data() == message(received), "echo {received} differs"),
            Err(tungstenite::Error::Io(error)) if error.kind() == ErrorKind::WouldBlock => continue,
            Err(error) => panic!("{error}"),
        }
        received += 1;
    }
}

#[test]
fn output_that_was_lost_on_its_way_is_sent_again_by_the_target() {
    let Some([a, b]) = two_hosts(None) else { return };
    let mut client = clients::connect(DOOR);
    assert_echoes(&mut client, "hello");
    let EdgeEvent::Message { connection, .. } = a.0.next() else { panic!("expected a message") };
    shell(
        "ip rule add pref 0 from 10.0.0.100 blackhole; ip rule del pref 0 lookup local; ip rule add pref 1 lookup local",
    );
    a.0.with(move |edge| edge.send(connection, Kind::Binary, &[7; 100_000]));
    assert_eq!(a.move_door(&b), 1);
    shell("ip rule del pref 0");
    assert!(clients::read_data(&mut client).into_data() == [7; 100_000][..]);
}

#[test]
fn a_batch_that_is_given_back_goes_on_under_its_old_id_and_the_target_stays_silent() {
    let Some([a, b]) = two_hosts(None) else { return };
    let mut client = clients::connect(DOOR);
    assert_echoes(&mut client, "hello");
    let EdgeEvent::Message { connection, .. } = a.0.next() else { panic!("expected a message") };
    a.divert_to(&b);
    while a.send_batch(&b).0 == 0 {
        a.act(DoorAction::Thaw);
    }
    client.send("while frozen".into()).unwrap();
    a.act(DoorAction::Thaw);
    assert_eq!(clients::read_data(&mut client), "while frozen".into());
    drop(b);
    a.open();
    a.0.with(move |edge| edge.send(connection, Kind::Text, b"same id"));
    assert_eq!(clients::read_data(&mut client), "same id".into());
    assert_echoes(&mut clients::connect(DOOR), "a newcomer");
}

#[test]
fn a_source_that_dies_after_a_release_resets_nothing() {
    let Some([a, b]) = two_hosts(None) else { return };
    let mut client = clients::connect(DOOR);
    a.divert_to(&b);
    while a.send_batch(&b).0 == 0 {
        a.act(DoorAction::Thaw);
    }
    a.release(&b);
    // This keeps its kernel alive.
    let namespace = a.0.with(|_| std::fs::File::open("/proc/thread-self/ns/net").unwrap());
    drop(a);
    client.send("to a dead process".into()).unwrap();
    thread::sleep(SILENCE);
    b.announce();
    assert_eq!(clients::read_data(&mut client), "to a dead process".into());
    drop(namespace);
}

#[test]
fn an_address_expires_by_itself_and_can_be_taken_over() {
    let Some([a, b]) = two_hosts(None) else { return };
    let mut client = clients::connect(DOOR);
    a.act(DoorAction::AnswerArp(Duration::ZERO));
    shell("ip neighbour flush dev br0");
    assert!(TcpStream::connect_timeout(&DOOR, SILENCE).is_err());
    b.open();
    b.announce();
    assert_echoes(&mut clients::connect(DOOR), "at the same address");
    // The new owner resets what it doesn't know, so the client learns at once that it must resume.
    let error = client.send("to the old socket".into()).and_then(|()| client.read()).unwrap_err();
    let resets = [ErrorKind::ConnectionReset, ErrorKind::BrokenPipe];
    assert!(matches!(error, tungstenite::Error::Io(error) if resets.contains(&error.kind())));
}

#[test]
fn a_connection_can_move_to_a_host_that_remembers_an_older_one_from_its_port() {
    let Some([a, b]) = two_hosts(None) else { return };
    shell("echo 40000 40000 > /proc/sys/net/ipv4/ip_local_port_range");
    let mut first = clients::connect(DOOR);
    first.close(None).unwrap();
    // The door hangs up first, and so is the side that keeps a TIME-WAIT.
    first.get_mut().sock.read_to_end(&mut Vec::new()).unwrap();
    drop(first);
    a.move_door(&b);
    let mut second = clients::connect(DOOR);
    assert_eq!(b.move_door(&a), 1);
    assert_echoes(&mut second, "from the same port");
}

#[test]
fn a_slow_hook_moves_the_address_on_a_routed_network() {
    // The hook runs on a host, and changes the route in the namespace of this thread.
    let router = format!("/proc/{}/task/{}/ns/net", std::process::id(), nix::unistd::gettid());
    let script = format!(
        r#"[ "$1 $2 $3" = "announce 10.0.0.100 1" ] || exit 1; sleep 0.3
           me=$(ip -4 -brief address show eth0 | grep -o '10[0-9.]*')
           nsenter --net={router} ip route replace $2 via $me 2>/dev/null"#
    );
    let hook = ["sh", "-c", &script, "hook"].map(String::from).to_vec();
    let Some(hosts) = two_hosts(Some(hook)) else { return };
    let mut client = clients::connect(DOOR);
    let talker = Box::new(move || {
        assert_echoes(&mut client, "routed");
        thread::sleep(Duration::from_millis(10));
    });
    assert_eq!(while_moving(&hosts, 3, vec![talker]), 3);
}

#[test]
fn a_door_whose_address_is_taken_says_so() {
    let Some([_a, b]) = two_hosts(None) else { return };
    let _squatter = b.0.with(|_| std::net::TcpListener::bind("0.0.0.0:443").unwrap());
    assert!(matches!(b.ask(DoorAction::Open), DoorEvent::Failed(why) if why.contains("in use")));
}

/// A pong for a closed socket would reset it, and a proxy would then drop what it has yet to pass on.
#[test]
fn a_listener_that_is_closed_after_a_move_reads_all_that_is_behind_earlier_pings() {
    let limits = Limits { silence: Duration::from_secs(4000), ..Limits::default() };
    let Some([a, b]) = two_hosts_with(limits, None) else { return };
    let mut client = clients::connect(DOOR);
    assert_echoes(&mut client, "hello");
    let EdgeEvent::Message { connection, .. } = a.0.next() else { panic!("expected a message") };
    a.0.with(move |edge| {
        edge.watch(connection, Presence::Present);
        (0..8).for_each(|_| edge.send(connection, Kind::Binary, &[7; 5000]));
    });
    let moved = a.move_socket(&b);
    b.0.with(move |edge| edge.close(moved));
    for _ in 0..8 {
        assert_eq!(clients::read_data(&mut client).len(), 5000);
        std::thread::sleep(Duration::from_millis(500));
    }
    assert!(client.read().unwrap().is_close());
}

/// A client is pinged once in each silence, so a second ping would mean that it had begun anew.
#[test]
fn a_silence_goes_on_through_a_move() {
    let limits = Limits { silence: Duration::from_secs(2), ..Limits::default() };
    let Some([a, b]) = two_hosts_with(limits, None) else { return };
    let mut client = clients::connect(DOOR);
    assert_echoes(&mut client, "hello");
    let EdgeEvent::Message { connection, .. } = a.0.next() else { panic!("expected a message") };
    a.0.with(move |edge| edge.watch(connection, Presence::Present));
    // Below the WebSocket, which would answer.
    let mut frame = [0; 2];
    client.get_mut().read_exact(&mut frame).unwrap();
    assert_eq!(frame, [0x89, 0]);

    let moved = a.move_socket(&b);
    b.0.with(move |edge| edge.watch(moved, Presence::Present));
    assert!(matches!(b.0.next(), EdgeEvent::Silent(silent) if silent == moved));
    b.0.with(move |edge| edge.send(moved, Kind::Text, b""));
    client.get_mut().read_exact(&mut frame).unwrap();
    assert_eq!(frame, [0x81, 0], "it was pinged again");
}

/// The target's kernel has yet to send anything again, so the line may have been back for seconds.
#[test]
fn a_silence_is_a_doubt_in_time_while_a_moved_sockets_output_waits() {
    assert_doubt_after_a_move(20_000);
}

#[test]
fn so_it_is_if_that_output_is_little() {
    assert_doubt_after_a_move(200);
}

fn assert_doubt_after_a_move(bytes: usize) {
    // So long that no look is due by the real clock.
    let silence = Duration::from_secs(4000);
    let Some([a, b]) = two_hosts_with(Limits { silence, ..Limits::default() }, None) else {
        return;
    };
    let mut client = clients::connect(DOOR);
    assert_echoes(&mut client, "hello");
    // From here on the client's kernel gets nothing.
    shell("nft 'table ip t { chain c { type filter hook input priority 0; policy drop; }; }'");
    let moved = a.move_socket(&b);
    let events = b.0.with(move |edge| {
        edge.watch(moved, Presence::Present);
        edge.send(moved, Kind::Binary, &vec![7; bytes]);
        let began = std::time::Instant::now();
        (0..=10).for_each(|eighths| edge.flush(began + silence / 8 * eighths));
        Vec::from_iter(std::iter::from_fn(|| edge.poll()))
    });
    assert!(matches!(events[..], [EdgeEvent::InDoubt(_)]), "{events:?}");
}

/// Its gateway would close a connection that was probed, and then stayed quiet for a minute.
#[test]
fn a_client_is_not_quiet_while_its_packets_wait_at_a_late_source() {
    let limits = Limits { silence: Duration::from_secs(4), ..Limits::default() };
    let Some([a, b]) = two_hosts_with(limits, None) else { return };
    let mut client = clients::connect(DOOR);
    assert_echoes(&mut client, "hello");
    let moved = a.move_socket(&b);
    thread::sleep(Duration::from_millis(50));
    let is_quiet = [None, Some(Duration::from_secs(10))].map(|lag| {
        b.act(DoorAction::Lag(lag));
        let checked = |event| match event {
            EdgeEvent::Checked(_, check) => Some(!check.quiet_for.is_zero()),
            _ => None,
        };
        b.0.with(move |edge| {
            edge.check_outflow(moved);
            std::iter::from_fn(|| edge.poll()).find_map(checked)
        })
    });
    assert_eq!(is_quiet, [Some(true), Some(false)]);
}

#[test]
fn a_response_that_is_on_its_way_moves_with_its_door() {
    let Some([a, b]) = two_hosts(None) else { return };
    let (mut caller, id) = a.0.call(DOOR);
    a.0.with(move |edge| edge.send(id, Kind::Http, &vec![7; 1_000_000]));
    assert_eq!(a.move_door(&b), 1);
    assert_eq!(caller.read_to_end(&mut Vec::new()).unwrap(), 1_000_000);
}

#[test]
fn subjects_that_moved_away_in_large_messages_can_send_others_at_their_old_node() {
    let Some([a, b]) = two_hosts(None) else { return };
    let connect = |number: u8| {
        let mut client = clients::connect(DOOR);
        assert_echoes(&mut client, "hello");
        let EdgeEvent::Message { connection, .. } = a.0.next() else { panic!("no message") };
        a.0.with(move |edge| edge.set_subject(connection, SubjectId::of(&number.to_string())));
        client
    };
    let mut movers = Vec::from_iter((0..5).map(connect));
    movers.iter_mut().for_each(clients::begin_large_message);
    assert_eq!(a.move_door(&b), 5);
    drop(movers);
    b.move_door(&a);
    assert_echoes(&mut connect(0), vec![7; 100_000]);
}

/// TCP by itself tries again after one second, and then after three more.
#[test]
fn a_gap_in_reception_just_after_a_move_costs_no_retransmit_timeout() {
    let Some([a, b]) = two_hosts(None) else { return };
    let mut client = clients::connect(DOOR);
    assert_echoes(&mut client, "hello");
    thread::sleep(SILENCE);
    let moved = a.move_socket(&b);
    shell(
        "ip rule add pref 0 from 10.0.0.100 blackhole; ip rule del pref 0 lookup local; ip rule add pref 1 lookup local",
    );
    for text in ["first", "second"] {
        b.0.with(move |edge| edge.send(moved, Kind::Text, text.as_bytes()));
        thread::sleep(Duration::from_millis(50));
    }
    shell("ip rule del pref 0");
    let began = std::time::Instant::now();
    assert_eq!(clients::read_data(&mut client), "first".into());
    assert!(began.elapsed() < Duration::from_secs(3), "it took {:?}", began.elapsed());
}

#[test]
fn a_packet_that_is_passed_on_counts_though_later_ones_have_overtaken_it() {
    let Some([a, b]) = two_hosts(None) else { return };
    let mut client = clients::connect(DOOR);
    assert_echoes(&mut client, "hello");
    a.move_socket(&b);
    a.act(DoorAction::Yield);
    shell("echo 0 > /proc/sys/net/ipv4/tcp_retrans_collapse");
    // No copy of the second message comes straight to the target, as if the client waited for a minute with that.
    let rule = "table ip t { chain c { type filter hook input priority 0; iif eth0 ip length > 150 drop; }; }";
    b.0.with(move |_| shell(&format!("echo '{rule}' | nft -f -")));
    let (go_on, stall) = std::sync::mpsc::sync_channel::<()>(0);
    a.0.remote.send(Some(Box::new(move |_| stall.iter().for_each(drop))));
    go_on.send(()).unwrap();
    client.send("first".into()).unwrap();
    client.send(vec![7; 200].into()).unwrap();
    b.announce();
    // TCP sends that one again, with a later timestamp.
    assert_eq!(clients::read_data(&mut client), "first".into());
    drop(go_on);
    assert_eq!(clients::read_data(&mut client).len(), 200);
}

#[test]
fn a_client_on_the_targets_own_machine_goes_on_there_and_after_the_next_move() {
    let Some([a, b]) = two_hosts(None) else { return };
    let mut client = b.0.with(|_| clients::connect(DOOR));
    for (from, to) in [(&a, &b), (&b, &a)] {
        assert_eq!(from.move_door(to), 1);
        client.send("from next door".into()).unwrap();
        assert_eq!(clients::read_data(&mut client), "from next door".into());
    }
}

#[test]
fn full_buffers_move_in_a_user_namespace_too() {
    let unshare = || {
        let mut command = std::process::Command::new("unshare");
        command.args(["--user", "--map-root-user", "--net"]);
        command
    };
    if !unshare().arg("true").status().is_ok_and(|it| it.success()) {
        return eprintln!("SKIPPED: a user namespace was refused");
    }
    let tests =
        ["a_connection_moves_with_full_buffers_both_ways", "output_that_was_lost_on_its_way"];
    let ran = unshare().arg(std::env::current_exe().unwrap()).args(tests).output().unwrap();
    assert!(String::from_utf8_lossy(&ran.stdout).contains("ok. 2 passed"), "{ran:?}");
}

#[test]
fn the_targets_own_machine_keeps_a_connection_from_during_the_move_and_forgets_the_source() {
    let Some([a, b]) = two_hosts(None) else { return };
    a.divert_to(&b);
    a.send_batch(&b);
    a.release(&b);
    // The hosts' links would go with the network that this thread leaves.
    let _bridge = std::fs::File::open("/proc/thread-self/ns/net").unwrap();
    let namespace = b.0.with(|_| std::fs::File::open("/proc/thread-self/ns/net").unwrap());
    nix::sched::setns(namespace, nix::sched::CloneFlags::CLONE_NEWNET).unwrap();
    let mut client = clients::connect(DOOR);
    a.finish_move(&b);
    client.send("from next door".into()).unwrap();
    assert_eq!(clients::read_data(&mut client), "from next door".into());
    shell(
        "timeout 30 sh -c 'while ip neighbour show 10.0.0.100 | grep -q lladdr; do sleep 0.1; done'",
    );
}

#[test]
fn the_room_that_is_kept_for_the_rest_of_a_door_goes_to_no_other_client() {
    let limits = Limits { max_connections: 3, ..Limits::default() };
    let Some([source, target]) = two_hosts_with(limits, None) else { return };
    source.divert_to(&target);
    let fits = |rest| {
        target.act(DoorAction::Expect(rest));
        matches!(target.ask(DoorAction::Restore(Vec::new())), DoorEvent::Restored(_))
    };
    assert_eq!([4, 3, 4].map(fits), [false, true, false]);
    let refusals = || target.0.with(|edge| Vec::from_iter(edge.take_refusals()));
    refusals();
    let mut latecomer = target.0.with(|edge| clients::dial(edge.local_address()));
    assert_eq!(latecomer.read(&mut [0]).unwrap(), 0);
    assert_eq!(refusals(), [Refused::NodeFull]);
    assert_eq!(target.ask(DoorAction::Open), DoorEvent::Opened { room: 3 });
}

#[test]
fn the_downloads_that_a_door_brings_cost_no_client_its_connection() {
    const BYTES: usize = 5_000_000;
    let Some([a, b]) = two_hosts(None) else { return };
    let begin_downloads = |host: &Host| {
        [(); 3].map(|()| {
            let mut client = clients::connect(DOOR);
            assert_echoes(&mut client, "hello");
            let connection = loop {
                if let EdgeEvent::Message { connection, .. } = host.0.next() {
                    break connection;
                }
            };
            host.0.with(move |edge| edge.send(connection, Kind::Binary, &vec![7; BYTES]));
            client
        })
    };
    let brought = begin_downloads(&a);
    assert_eq!(a.move_door(&b), 3);
    for mut client in brought.into_iter().chain(begin_downloads(&b)) {
        assert_eq!(clients::read_data(&mut client).len(), BYTES);
    }
}

/// It is on its way to another partition when the door lists its connections.
#[test]
fn a_door_waits_for_a_player_that_it_has_not_listed_and_moves_it() {
    let Some([a, b]) = two_hosts(None) else { return };
    let mut client = clients::connect(DOOR);
    assert_echoes(&mut client, "hello");
    let EdgeEvent::Message { connection, .. } = a.0.next() else { panic!("expected a message") };
    let passed = a.0.with(move |edge| edge.take_out(connection)).unwrap();
    a.divert_to(&b);
    assert_eq!(a.send_batch(&b), (0, 1));
    a.act(DoorAction::Thaw);
    a.0.with(move |edge| edge.put_in(passed)).unwrap();
    assert_eq!(a.finish_move(&b), 1);
    assert_echoes(&mut client, "after the move");
}

#[test]
fn a_door_that_closes_says_whom_it_leaves_behind() {
    let Some([a, _b]) = two_hosts(None) else { return };
    let mut client = clients::connect(DOOR);
    assert_echoes(&mut client, "hello");
    let EdgeEvent::Message { connection, .. } = a.0.next() else { panic!("expected a message") };
    a.act(DoorAction::Close);
    assert!(matches!(a.0.next(), EdgeEvent::LeftBehind(id) if id == connection));
    assert!(matches!(a.0.next(), EdgeEvent::Closed(id) if id == connection));
}

#[test]
fn a_door_waits_for_a_refused_caller_that_has_yet_to_hang_up() {
    let Some([a, b]) = two_hosts(None) else { return };
    let (mut caller, id) = a.0.call(DOOR);
    a.divert_to(&b);
    let began = std::time::Instant::now();
    a.0.with(move |edge| edge.send(id, Kind::Http, b"no"));
    a.0.with(move |edge| edge.close(id));
    caller.read_to_end(&mut Vec::new()).unwrap();
    // Its acknowledgement of the response may be delayed.
    for _ in 0..20 {
        thread::sleep(Duration::from_millis(10));
        let (_, left) = a.send_batch(&b);
        a.act(DoorAction::Thaw);
        assert!(left > 0 || began.elapsed() >= Duration::from_secs(2), "the door would leave");
    }
    drop(caller);
    assert_eq!(a.finish_move(&b), 0);
}
