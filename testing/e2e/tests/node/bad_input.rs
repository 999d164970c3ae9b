//! Bad input gets a clear error, and harms nobody else.

use std::{
    io::{Read, Write},
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::Duration,
};

use decant_harness::{
    cluster::{Cluster, Usage},
    raw::{CHANNEL, RawClient, dial},
};
use decant_wire::{ClientFrame, Code, MAX_MESSAGE_BYTES, Message, binary, typed};
use tungstenite::{protocol::frame::coding::CloseCode, stream::MaybeTlsStream};

use crate::{eventually, start};

fn binary(frame: &ClientFrame, times: usize) -> tungstenite::Message {
    let mut bytes = Vec::new();
    binary::encode_client(frame, &mut bytes);
    bytes.repeat(times).into()
}

#[test]
fn a_bad_frame_ends_its_connection_with_a_reason() {
    let cluster = start(1, &[]);
    let mut bystander = RawClient::joined(&cluster, "n1", "counter/1");
    let cases = [
        ("not JSON".into(), Code::Malformed),
        (r#"{"type":"teleport"}"#.into(), Code::Malformed),
        ("[".repeat(100_000).into(), Code::Malformed),
        (vec![0xff; 9].into(), Code::Malformed),
        (Vec::new().into(), Code::Malformed),
        (binary(&ClientFrame::Ping { heartbeat: 0 }, 500_000), Code::TooLarge),
    ];
    for (count, (message, code)) in (1..).zip(cases) {
        let mut vandal = RawClient::joined(&cluster, "n1", "counter/1");
        vandal.socket.send(message).unwrap();
        assert_eq!(vandal.failure().code, code, "case {count}");
        assert_eq!(vandal.frame(), None);
        assert_eq!(bystander.ask("add"), Ok(count));
    }

    let mut vandal = RawClient::joined(&cluster, "n1", "counter/1");
    vandal.socket.send(vec![0; MAX_MESSAGE_BYTES + 1].into()).unwrap();
    assert_eq!(vandal.read_close(), CloseCode::Size);
    assert_eq!(bystander.ask("read"), Ok(6));
    eventually("the vandals are forgotten", || {
        (cluster.status("n1").unwrap().connections == 1).then_some(())
    });
}

#[test]
fn an_unknown_message_or_a_panic_fails_only_that_message() {
    let cluster = start(1, &[]);
    let mut player = RawClient::joined(&cluster, "n1", "counter/1");
    assert_eq!(player.ask("add"), Ok(1));
    assert_eq!(player.ask("fly").unwrap_err().code, Code::Unknown);
    let why = player.ask("panic").unwrap_err();
    assert_eq!((why.code, why.reason.as_str()), (Code::Panicked, "the handler panicked"));
    assert_eq!(player.ask("add"), Ok(2));
    let log = eventually("the panic is logged", || {
        Some(cluster.log("n1")).filter(|log| log.contains("a handler panicked"))
    });
    let words = r#"actor="counter/1" handler="panic" player="#;
    assert!(log.contains(words) && log.contains(r#"reason="as requested""#), "{log}");
    // Another thread logs the game's frames, a moment later.
    let mut others = log.lines().filter(|line| !line.contains("the first panic at this place"));
    assert!(!others.any(|line| line.contains("backtrace")), "{log}");
}

#[test]
fn connections_that_never_say_hello_are_closed_and_hold_up_nobody() {
    let cluster = start(1, &["limits.hello_ms=3000"]);
    let identity = cluster.overview().unwrap().members.remove(0).identity;
    let mut idlers = Vec::new();
    for address in [&identity.client_url, &identity.peer_address] {
        for half_a_record in [&[][..], &[0x16, 3, 1, 2, 0, 1]].repeat(100) {
            let mut idler = dial(address);
            idler.write_all(half_a_record).unwrap();
            idlers.push(idler);
        }
    }
    let mut mute = RawClient::stranger(&cluster, "n1");
    let mut player = RawClient::joined(&cluster, "n1", "counter/1");
    assert_eq!(player.ask("add"), Ok(1));

    while mute.frame().is_some() {}
    for mut idler in idlers {
        let end = idler.read_to_end(&mut Vec::new());
        assert!(end.err().is_none_or(|why| why.kind() == std::io::ErrorKind::ConnectionReset));
    }
    assert_eq!(player.ask("add"), Ok(2));
}

fn resident_megabytes(cluster: &Cluster) -> u64 {
    Usage::of(cluster.pid("n1").unwrap()).peak_rss_bytes >> 20
}

/// Writes as fast as the node takes it, never reads, and comes back when thrown out.
fn flood(cluster: &Cluster, message: &tungstenite::Message, stop: &AtomicBool) {
    while !stop.load(Ordering::Relaxed) {
        // A player would be slowed down to its limit, and so would the bystander of that subject.
        let mut vandal = RawClient::stranger(cluster, "n1");
        vandal.hello(&cluster.token("vandal", &["*"], true), None).unwrap();
        vandal.join("counter/flooded").unwrap();
        if let MaybeTlsStream::Rustls(stream) = vandal.socket.get_ref() {
            stream.sock.set_write_timeout(Some(Duration::from_secs(1))).unwrap();
        }
        while !stop.load(Ordering::Relaxed) && vandal.socket.send(message.clone()).is_ok() {}
    }
}

#[test]
fn floods_cost_bounded_memory_and_others_are_still_served() {
    let cluster = start(1, &[]);
    let mut bystander = RawClient::joined(&cluster, "n1", "counter/1");
    let before = resident_megabytes(&cluster);
    let send = |bytes| {
        let message =
            Message { name: "add".into(), body: typed::encode(&"x".repeat(bytes)).unwrap() };
        ClientFrame::Send { channel: CHANNEL, seq: None, received: 0, ask: true, message }
    };
    let floods = [
        binary(&ClientFrame::Ping { heartbeat: 0 }, 10_000),
        binary(&send(1), 10_000),
        binary(&send(100_000), 1),
    ];
    let stop = AtomicBool::new(false);
    let answers = thread::scope(|scope| {
        for message in &floods {
            scope.spawn(|| flood(&cluster, message, &stop));
        }
        let asker = scope.spawn(|| {
            let paced = (0..300).inspect(|_| thread::sleep(Duration::from_millis(10)));
            paced.map(|_| bystander.ask("add").unwrap()).collect::<Vec<_>>()
        });
        let answers = asker.join();
        stop.store(true, Ordering::Relaxed);
        answers.unwrap()
    });
    assert!(answers.into_iter().eq(1..=300));
    let grown = resident_megabytes(&cluster) - before;
    assert!(grown < 300, "three clients made the node take {grown} MB more");
}
