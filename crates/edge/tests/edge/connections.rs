//! Connections that stay where they are.

use std::{
    io::{ErrorKind, Read, Write},
    net::Shutdown,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use decant_core::api::client::Presence;
use decant_core::{api::access::SubjectId, ids::ConnectionId};
use decant_edge::{EdgeConfig, EdgeEvent, Kind, Limits};
use rustls::{
    ClientConnection, HandshakeKind, NamedGroup,
    version::{TLS12, TLS13},
};
use tungstenite::{Message, protocol::frame::coding::CloseCode};

use crate::{
    clients::{self, Client, assert_echoes},
    server::{Server, config},
};

const HOUR: Duration = Duration::from_secs(3600);

fn server() -> Server {
    Server::start(config(Limits::default()))
}

#[test]
fn messages_of_every_size_come_back_over_both_versions_of_tls() {
    let server = server();
    for version in [&TLS12, &TLS13] {
        let mut client = clients::upgrade(clients::tls(version), clients::dial(server.address));
        assert_echoes(&mut client, "text");
        for length in [0, 1, 126, 16_384, 32_768, 70_000, 1 << 20] {
            assert_echoes(&mut client, (0..length).map(|_| fastrand::u8(..)).collect::<Vec<_>>());
        }
    }
}

#[test]
fn a_large_broadcast_holds_up_no_other_output_and_keeps_its_place_at_each_listener() {
    let server = server();
    let [(mut asker, first), (mut listener, second)] = [(); 2].map(|()| server.connect());
    server.with(move |edge| {
        [first, second].into_iter().for_each(|id| edge.broadcast(id, Kind::Text, b"news", true));
    });
    asker.send(Message::text("ask")).unwrap();
    assert_eq!([(); 2].map(|()| asker.read().unwrap()), ["news", "ask"].map(Message::text));
    let writes = |edge: &mut decant_edge::Edge| {
        std::iter::from_fn(|| edge.write_to_next_listener().then_some(())).count()
    };
    assert_eq!(server.with(writes), 2, "the passes have left the broadcast to its own writes");
    assert_eq!(listener.read().unwrap(), Message::text("news"));
    assert_echoes(&mut asker, "nothing came twice");
}

/// Logins run on the event loop, where a retry or a larger curve would cost every player.
#[test]
fn the_rust_client_and_a_door_agree_on_x25519_at_the_first_try() {
    let server = server();
    let config = decant_client::Config::new(["wss://door/"], "");
    let settings = config.trust(clients::identity().certificate_pem).unwrap().tls.unwrap();
    let tls = ClientConnection::new(settings, "door".try_into().unwrap()).unwrap();
    let client = clients::upgrade(tls, clients::dial(server.address));
    let tls = &client.get_ref().conn;
    assert_eq!(tls.negotiated_key_exchange_group().unwrap().name(), NamedGroup::X25519);
    assert_eq!(tls.handshake_kind(), Some(HandshakeKind::Full));
}

#[test]
fn without_tls_it_serves_plain_websocket() {
    let server = Server::start(EdgeConfig { tls: None, ..config(Limits::default()) });
    let (mut client, _) = tungstenite::client("ws://door/", clients::dial(server.address)).unwrap();
    client.send("plain".into()).unwrap();
    assert_eq!(client.read().unwrap(), "plain".into());
}

#[test]
fn a_message_over_the_limit_closes_the_connection_with_its_code() {
    let server = Server::start(config(Limits { max_message_bytes: 100, ..Limits::default() }));
    let (mut client, id) = server.connect();
    client.send(vec![0; 101].into()).unwrap();
    let Message::Close(Some(close)) = client.read().unwrap() else { panic!("expected a close") };
    assert_eq!(close.code, CloseCode::Size);
    assert!(matches!(server.next(), EdgeEvent::Closed(closed) if closed == id));
}

#[test]
fn close_writes_everything_first_even_with_unread_input() {
    let server = server();
    let (mut client, id) = server.connect();
    server.with(move |edge| edge.pause(id));
    client.send("never read".into()).unwrap();
    server.with(move |edge| {
        edge.send(id, Kind::Binary, &vec![1; 500_000]);
        edge.close(id);
    });
    assert_eq!(client.read().unwrap().len(), 500_000);
    assert!(client.read().unwrap().is_close());
    assert_eq!(server.with(move |edge| edge.tag(id)), None);
    assert!(server.events.try_recv().is_err());
}

#[test]
fn last_words_are_written_also_by_an_edge_that_has_slept_for_long() {
    let server = server();
    let (mut client, id) = server.connect();
    // Longer than a closing connection is given.
    thread::sleep(Duration::from_millis(2500));
    server.with(move |edge| {
        edge.send(id, Kind::Text, b"the reason");
        edge.close(id);
    });
    assert_eq!(client.read().unwrap(), "the reason".into());
    assert!(client.read().unwrap().is_close());
}

#[test]
fn a_message_that_arrives_with_the_hangup_is_read_before_it() {
    let server = server();
    let mut client = clients::connect(server.address);
    client.send("last words".into()).unwrap();
    client.get_ref().sock.shutdown(Shutdown::Write).unwrap();
    assert!(matches!(server.next(), EdgeEvent::Message { payload, .. } if payload == "last words"));
    assert!(matches!(server.next(), EdgeEvent::Closed(_)));
}

#[test]
fn a_paused_connection_is_not_read_until_it_is_resumed() {
    let server = server();
    let (mut client, id) = server.connect();
    server.with(move |edge| edge.pause(id));
    client.send("second".into()).unwrap();
    server.connect();
    server.with(move |edge| {
        edge.send(id, Kind::Text, b"first");
        edge.resume(id);
    });
    assert_eq!(client.read().unwrap(), "first".into());
    assert_eq!(client.read().unwrap(), "second".into());
}

/// A server that no deadline of a handshake wakes.
fn undisturbed_server() -> Server {
    Server::start(config(Limits { handshake_timeout: HOUR * 2, ..Limits::default() }))
}

fn assert_nothing_has_come(client: &Client) {
    let socket = &client.get_ref().sock;
    socket.set_nonblocking(true).unwrap();
    assert_eq!(socket.peek(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
    socket.set_nonblocking(false).unwrap();
}

#[test]
fn a_message_that_may_wait_goes_with_the_next_and_before_it() {
    let server = undisturbed_server();
    let (mut client, id) = server.connect();
    server.with(move |edge| {
        edge.send_by(id, Kind::Text, b"patient", Instant::now() + HOUR);
        edge.flush(Instant::now());
    });
    assert_nothing_has_come(&client);
    server.with(move |edge| edge.send(id, Kind::Text, b"urgent"));
    assert_eq!(client.read().unwrap(), "patient".into());
    assert_eq!(client.read().unwrap(), "urgent".into());
}

#[test]
fn a_message_that_may_wait_goes_in_the_first_pass_at_its_time_and_asks_for_one_soon_after() {
    let server = undisturbed_server();
    let (mut client, id) = server.connect();
    let by = Instant::now() + HOUR;
    let slack = server.with(move |edge| {
        edge.send_by(id, Kind::Text, b"patient", by);
        edge.flush(by - Duration::from_micros(1));
        edge.timeout(by)
    });
    assert_nothing_has_come(&client);
    assert!(Duration::ZERO < slack && slack <= Duration::from_millis(5), "{slack:?}");
    server.with(move |edge| edge.flush(by));
    assert_eq!(client.read().unwrap(), "patient".into());
}

#[test]
fn output_counts_as_written_only_once_its_client_reads() {
    let server = server();
    let (mut client, id) = server.connect();
    server.with(move |edge| (0..200).for_each(|n| edge.send(id, Kind::Binary, &[n; 100_000])));
    server.with(move |edge| edge.report_written(id));
    // The server reports in order, so this login would come after an early report.
    let _other = server.connect();
    client.send("read once there is room".into()).unwrap();
    (0..200).for_each(|n| assert!(client.read().unwrap().into_data() == [n; 100_000][..]));
    assert!(matches!(server.next(), EdgeEvent::Written(which) if which == id));
    assert_eq!(client.read().unwrap(), "read once there is room".into());
}

#[test]
fn a_connection_that_gets_no_tag_in_time_is_dropped() {
    let limits = Limits { handshake_timeout: Duration::from_secs(2), ..Limits::default() };
    let server = Server::start(config(limits));
    let (mut player, _) = server.connect();
    let mut silent = clients::dial(server.address);
    assert_eq!(silent.read_to_end(&mut Vec::new()).unwrap(), 0);
    assert_echoes(&mut player, "still here");
}

#[test]
fn a_forged_record_ends_its_connection_and_no_other() {
    let server = server();
    let ((mut player, _), (mut forger, id)) = (server.connect(), server.connect());
    forger.get_mut().sock.write_all(&[&[23, 3, 3, 0, 32][..], &[0; 32]].concat()).unwrap();
    assert!(matches!(server.next(), EdgeEvent::Closed(closed) if closed == id));
    assert_echoes(&mut player, "still here");
}

#[test]
fn connections_over_the_limit_are_turned_away() {
    let server = Server::start(config(Limits { max_connections: 1, ..Limits::default() }));
    let (mut player, _) = server.connect();
    assert_eq!(clients::dial(server.address).read_to_end(&mut Vec::new()).unwrap(), 0);
    assert_echoes(&mut player, "still here");
}

#[test]
fn a_player_is_served_during_an_endless_flood_of_control_frames() {
    let server = server();
    let ((mut player, _), (mut flooder, _)) = (server.connect(), server.connect());
    let done = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            let pongs = [0x8a, 0x80, 0, 0, 0, 0].repeat(10_000);
            while !done.load(Relaxed) {
                flooder.get_mut().write_all(&pongs).unwrap();
            }
        });
        (0..200).for_each(|n| assert_echoes(&mut player, n.to_string()));
        done.store(true, Relaxed);
    });
    assert_echoes(&mut flooder, "and so is the flooder");
}

#[test]
fn a_client_that_is_left_unread_is_told_to_wait_ever_more_rarely_and_a_quiet_one_never() {
    let server = server();
    let ((mut client, id), (_quiet, quiet_id)) = (server.connect(), server.connect());
    server.with(move |edge| [id, quiet_id].map(|id| edge.pause(id)));
    client.send("unread".into()).unwrap();
    std::thread::sleep(Duration::from_millis(200));
    let told = server.with(move |edge| {
        let began = Instant::now();
        let rounds = (1..=100).map(|round| began + Duration::from_millis(500) * round);
        Vec::from_iter(rounds.flat_map(|now| edge.take_kept_waiting(now)))
    });
    assert_eq!(told, [2, 4, 8, 16, 16, 16].map(|seconds| (id, seconds)));
}

/// Its confirmations wait too. But one that is paused may have brought that about.
#[test]
fn a_check_says_for_how_long_nothing_has_come_unless_input_is_left_unread() {
    let server = server();
    let (mut client, id) = server.connect();
    server.with(move |edge| edge.pause(id));
    let quiet_for = || {
        thread::sleep(Duration::from_millis(300));
        server.with(move |edge| {
            edge.check_outflow(id);
            let Some(EdgeEvent::Checked(_, check)) = edge.poll() else {
                panic!("it has no answer")
            };
            check.quiet_for
        })
    };
    assert!(quiet_for() > Duration::from_millis(200));
    client.send("unread".into()).unwrap();
    assert_eq!(quiet_for(), Duration::ZERO);
}

#[test]
fn a_client_that_is_left_unread_is_not_told_to_wait_while_it_hears_other_things() {
    let server = server();
    let (mut client, id) = server.connect();
    server.with(move |edge| edge.pause(id));
    client.send("unread".into()).unwrap();
    std::thread::sleep(Duration::from_millis(200));
    let told = server.with(move |edge| {
        let began = Instant::now();
        [(1, true), (2, true), (3, true), (4, false)].map(|(round, is_written_to)| {
            let now = began + Duration::from_millis(500) * round;
            if is_written_to {
                edge.send(id, Kind::Text, b"alive");
            }
            edge.flush(now);
            !edge.take_kept_waiting(now).is_empty()
        })
    });
    assert_eq!(told, [false, false, false, true]);
}

#[test]
fn a_client_that_hangs_up_while_its_large_message_has_to_wait_is_noticed() {
    let server = server();
    let (mut client, id) = server.connect();
    server.with(|edge| edge.hold_large_messages(true));
    let header = [&[0x82, 0xff][..], &1_000_000_u64.to_be_bytes(), &[0; 4]].concat();
    client.get_mut().write_all(&[header, vec![0; 40_000]].concat()).unwrap();
    drop(client);
    assert!(matches!(server.next(), EdgeEvent::Closed(closed) if closed == id));
}

/// Seventeen clients begin large messages, so one waits for a permit. The others end theirs during `trouble`.
fn gather_large_messages(trouble: fn(&Server, &[ConnectionId], &mut dyn FnMut())) {
    const BYTES: usize = 1_000_000;
    let server = server();
    let (mut clients, ids): (Vec<_>, Vec<_>) = (0..17).map(|_| server.connect()).unzip();
    let header = [&[0x82, 0xff][..], &(BYTES as u64).to_be_bytes(), &[0; 4]].concat();
    let (start, rest) = ([header, vec![0; 30_000]].concat(), vec![0; BYTES - 30_000]);
    clients.iter_mut().for_each(|client| client.get_mut().write_all(&start).unwrap());
    thread::sleep(Duration::from_millis(200));
    let mut last = clients.pop().unwrap();
    trouble(&server, &ids, &mut || {
        clients.iter_mut().for_each(|client| client.get_mut().write_all(&rest).unwrap());
    });
    clients.iter_mut().for_each(|client| assert_eq!(client.read().unwrap().len(), BYTES));
    last.get_mut().write_all(&rest).unwrap();
    assert_eq!(last.read().unwrap().len(), BYTES);
}

#[test]
fn a_client_that_is_paused_in_a_large_message_is_not_closed_for_that() {
    gather_large_messages(|server, ids, finish| {
        ids[..16].iter().for_each(|&id| server.with(move |edge| edge.pause(id)));
        finish();
        thread::sleep(Duration::from_millis(5500));
        ids.iter().for_each(|&id| server.with(move |edge| edge.resume(id)));
    });
}

#[test]
fn a_client_whose_large_message_the_edge_has_had_no_time_to_read_is_not_closed() {
    gather_large_messages(|server, _, finish| {
        server.remote.send(Some(Box::new(|_| thread::sleep(Duration::from_millis(5500)))));
        thread::sleep(Duration::from_millis(100));
        finish();
    });
}

/// The edge stands still for four of a permit's five seconds.
#[test]
fn an_earlier_stall_of_the_edge_does_not_count_against_a_slow_upload() {
    let server = server();
    let mut clients = Vec::from_iter((0..17).map(|_| server.connect().0));
    let header = [&[0x82, 0xff][..], &1_000_000_u64.to_be_bytes(), &[0; 4]].concat();
    let (began, start) = (Instant::now(), [header, vec![0; 30_000]].concat());
    clients.iter_mut().for_each(|client| client.get_mut().write_all(&start).unwrap());
    thread::sleep(Duration::from_millis(200));
    server.with(|_| thread::sleep(Duration::from_secs(4)));
    while !matches!(server.next(), EdgeEvent::Closed(_)) {}
    let took = began.elapsed();
    assert!(took > Duration::from_secs(9), "it was closed after {took:?}, with the edge's 4 s");
}

#[test]
fn a_pass_that_is_cut_short_leaves_the_other_players_for_the_next() {
    let server = server();
    let (mut clients, ids): (Vec<_>, Vec<_>) = (0..3).map(|_| server.connect()).unzip();
    let paused = ids.clone();
    server.with(move |edge| paused.into_iter().for_each(|id| edge.pause(id)));
    clients.iter_mut().for_each(|client| client.send("text".into()).unwrap());
    thread::sleep(Duration::from_millis(200));
    let has_read = server.with(move |edge| {
        ids.into_iter().for_each(|id| edge.resume(id));
        edge.read_no_more();
        edge.poll().is_some()
    });
    assert!(!has_read);
    clients.iter_mut().for_each(|client| assert_eq!(client.read().unwrap(), "text".into()));
}

#[test]
fn clients_that_stall_in_large_messages_leave_room_for_a_smaller_one() {
    let server = server();
    let mut stalled = Vec::from_iter((0..40).map(|_| server.connect().0));
    let header = [&[0x82, 0xff][..], &1_000_000_u64.to_be_bytes(), &[0; 4]].concat();
    let start = [header, vec![0; 30_000]].concat();
    stalled.iter_mut().for_each(|client| client.get_mut().write_all(&start).unwrap());
    let (mut honest, _) = server.connect();
    clients::assert_echoes(&mut honest, vec![7; 100_000]);
    assert!(!server.events.try_iter().any(|it| matches!(it, EdgeEvent::Closed(_))));
}

#[test]
fn a_client_with_small_messages_is_read_while_large_ones_wait_and_it_has_a_download() {
    let server = server();
    let (mut client, id) = server.connect();
    server.with(move |edge| {
        edge.hold_large_messages(true);
        edge.send(id, Kind::Binary, &vec![0; 5_000_000]);
    });
    // They share TLS records, and so straddle them.
    (0..200).for_each(|_| client.write(vec![0; 4000].into()).unwrap());
    client.close(None).unwrap();
    assert!(matches!(server.next(), EdgeEvent::Closed(_)));
}

#[test]
fn a_crowd_whose_turns_are_shared_among_threads_is_served_in_order() {
    let server = server();
    let crowd = std::thread::scope(|scope| {
        let address = server.address;
        let connect = move || Vec::from_iter((0..5).map(|_| clients::connect(address)));
        let threads = Vec::from_iter((0..32).map(|_| scope.spawn(connect)));
        Vec::from_iter(threads.into_iter().flat_map(|it| it.join().unwrap()))
    });
    let mut crowd = Vec::from_iter(crowd.into_iter().map(|mut client| {
        clients::assert_echoes(&mut client, "hello");
        let EdgeEvent::Message { connection, .. } = server.next() else { panic!("it has spoken") };
        server.with(move |edge| edge.pause(connection));
        (client, connection)
    }));
    // Every tenth message is too long for a shared turn.
    let message =
        |client: usize, n: u8| vec![n; if client.is_multiple_of(10) { 3000 } else { client }];
    for (number, (client, _)) in crowd.iter_mut().enumerate() {
        (0..3).for_each(|n| client.send(message(number, n).into()).unwrap());
    }
    let ids = Vec::from_iter(crowd.iter().map(|(_, id)| *id));
    server.with(move |edge| ids.into_iter().for_each(|id| edge.resume(id)));
    for (number, (client, _)) in crowd.iter_mut().enumerate() {
        (0..3).for_each(|n| assert_eq!(client.read().unwrap(), message(number, n).into()));
    }
}

#[test]
fn a_call_stays_open_until_its_client_has_the_whole_response() {
    let server = server();
    let (mut caller, id) = server.call(server.address);
    server.with(move |edge| edge.send(id, Kind::Http, &vec![7; 4_000_000]));
    // Longer than a closing connection is given.
    thread::sleep(Duration::from_millis(2500));
    assert!(server.events.try_recv().is_err(), "its owner no longer counts it");
    assert_eq!(caller.read_to_end(&mut Vec::new()).unwrap(), 4_000_000);
    assert!(matches!(server.next(), EdgeEvent::Closed(closed) if closed == id));
}

#[test]
fn a_call_that_waits_for_its_response_is_not_silent() {
    let server =
        Server::start(config(Limits { silence: Duration::from_millis(200), ..Limits::default() }));
    let (_caller, id) = server.call(server.address);
    server.with(move |edge| edge.watch(id, Presence::Present));
    assert!(server.events.recv_timeout(Duration::from_secs(1)).is_err());
}

#[test]
fn a_client_that_reads_steadily_gets_its_last_words_behind_a_long_backlog() {
    let server = server();
    let (mut client, id) = server.connect();
    server.with(move |edge| {
        (0..400).for_each(|_| edge.send(id, Kind::Binary, &[1; 10_000]));
        edge.close(id);
    });
    for _ in 0..400 {
        assert_eq!(client.read().unwrap().len(), 10_000);
        thread::sleep(Duration::from_millis(10));
    }
    assert!(client.read().unwrap().is_close());
}

#[test]
fn an_upload_whose_path_has_died_does_not_keep_its_subjects_next_one_waiting() {
    let server = server();
    let connect = |number: u8| {
        let (client, id) = server.connect();
        server.with(move |edge| edge.set_subject(id, SubjectId::of(&number.to_string())));
        client
    };
    let mut dead = Vec::from_iter((0..5).map(connect));
    dead.iter_mut().for_each(clients::begin_large_message);
    assert_echoes(&mut connect(0), vec![7; 100_000]);
}

#[test]
fn a_call_that_is_refused_by_its_head_can_send_its_body_and_read_why() {
    let server = server();
    let (mut caller, id) = server.call(server.address);
    server.with(move |edge| {
        edge.set_tag(id, 0);
        edge.send(id, Kind::Http, b"401");
        edge.close(id);
    });
    for _ in 0..9 {
        caller.write_all(&[0; 100_000]).unwrap();
        thread::sleep(Duration::from_millis(10));
    }
    assert_eq!(caller.read_to_end(&mut Vec::new()).unwrap(), 3);
}

#[test]
fn a_call_is_not_delivered_if_its_caller_has_hung_up_before_it_is_read() {
    let server = Server::start(EdgeConfig { tls: None, ..config(Limits::default()) });
    for hangs_up in [true, false] {
        let mut caller = clients::dial(server.address);
        // The edge stands still meanwhile, as that of a paused node does.
        let mut caller = server.with(move |_| {
            caller.write_all(b"POST /v1/call/room/7/look HTTP/1.1\r\n\r\n").unwrap();
            if hangs_up {
                caller.shutdown(Shutdown::Write).unwrap();
            }
            thread::sleep(Duration::from_millis(100));
            caller
        });
        if hangs_up {
            assert_eq!(caller.read_to_end(&mut Vec::new()).unwrap(), 0);
            let is_call = |it| matches!(it, EdgeEvent::Message { .. });
            assert!(!server.events.try_iter().any(is_call), "the call was delivered");
        } else {
            while !matches!(server.next(), EdgeEvent::Message { kind: Kind::Http, .. }) {}
        }
    }
}

#[test]
fn a_caller_whose_window_stays_closed_for_seconds_is_not_silent() {
    let server =
        Server::start(config(Limits { silence: Duration::from_millis(200), ..Limits::default() }));
    let (_caller, id) = server.call(server.address);
    server.with(move |edge| {
        edge.send(id, Kind::Http, &vec![7; 4_000_000]);
        edge.watch(id, Presence::Present);
    });
    assert!(server.events.recv_timeout(Duration::from_secs(6)).is_err());
}
