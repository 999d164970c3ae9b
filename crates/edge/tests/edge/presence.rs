//! When a watched client counts as silent.
//!
//! The tests tell the edge what time it is, and so need no quiet machine.

use std::{
    io::{self, Read, Write},
    thread,
    time::{Duration, Instant},
};

use decant_core::api::client::Presence;
use decant_core::ids::ConnectionId;
use decant_edge::{Edge, EdgeEvent, Kind, Limits};
use tungstenite::{Message, WebSocket, protocol::Role};

use crate::server::{Server, config};

/// So long that no look is due by the real clock.
const SILENCE: Duration = Duration::from_secs(4000);

fn server() -> Server {
    Server::start(config(Limits { silence: SILENCE, ..Limits::default() }))
}

/// Watches a connection, and gives the edge a pass at these percents of the silence. Returns the
/// first at which it is reported.
fn reported_at(
    edge: &mut Edge,
    id: ConnectionId,
    passes: impl IntoIterator<Item = u32>,
) -> Option<u32> {
    doubted_and_reported_at(edge, id, passes).1
}

/// The same, and before that the pass at which it is in doubt.
fn doubted_and_reported_at(
    edge: &mut Edge,
    id: ConnectionId,
    passes: impl IntoIterator<Item = u32>,
) -> (Option<u32>, Option<u32>) {
    edge.watch(id, Presence::Present);
    let (began, mut doubted) = (Instant::now(), None);
    let reported = passes.into_iter().find(|percent| {
        edge.flush(began + SILENCE / 100 * *percent);
        let event = edge.poll();
        if let Some(EdgeEvent::InDoubt(_)) = event {
            assert_eq!(doubted.replace(*percent), None, "it was doubted twice");
        }
        matches!(event, Some(EdgeEvent::Silent(_)))
    });
    (doubted, reported)
}

#[test]
fn a_silence_is_reported_in_time_though_each_look_is_late() {
    let server = server();
    let (_client, id) = server.connect();
    let passes = (1..100).map(|pass| pass * 20);
    assert_eq!(server.with(move |edge| reported_at(edge, id, passes)), Some(100));
}

#[test]
fn a_client_that_is_paused_with_nothing_to_read_is_reported_in_time() {
    let server = server();
    let (_client, id) = server.connect();
    server.with(move |edge| edge.pause(id));
    assert_eq!(server.with(move |edge| reported_at(edge, id, 1..500)), Some(100));
}

#[test]
fn a_ping_that_goes_out_late_still_has_time_for_its_answer() {
    let server = server();
    let (_client, id) = server.connect();
    let reported = server.with(move |edge| reported_at(edge, id, 200..500));
    assert!(reported.is_some_and(|at| at >= 250), "it was reported at {reported:?}");
}

#[test]
fn a_client_whose_input_waits_unread_is_only_in_doubt() {
    let server = server();
    let (mut client, id) = server.connect();
    server.with(move |edge| edge.pause(id));
    client.send("unread".into()).unwrap();
    thread::sleep(Duration::from_millis(200));
    assert_eq!(
        server.with(move |edge| doubted_and_reported_at(edge, id, 1..500)),
        (Some(100), None)
    );
}

#[test]
fn a_client_that_is_in_the_middle_of_a_download_is_not_silent() {
    let server = server();
    let (mut client, id) = server.connect();
    server.with(move |edge| edge.send(id, Kind::Binary, &vec![0; 16 << 20]));
    let began = Instant::now();
    server.with(move |edge| edge.watch(id, Presence::Present));
    for quarter in 1..=12 {
        client.get_ref().sock.peek(&mut [0]).unwrap();
        // On the edge's own thread, so that the look comes right after the read.
        client = server.with(move |edge| {
            assert!(client.get_mut().sock.read(&mut vec![0; 1 << 20]).unwrap() > 0);
            edge.flush(began + SILENCE / 4 * quarter);
            client
        });
    }
    assert!(matches!(server.next(), EdgeEvent::InDoubt(_)));
    server.with(|edge| assert!(edge.poll().is_none(), "it was taken for silent"));
    assert!(server.events.try_recv().is_err(), "it was taken for silent");
}

/// The edge learns of the last message only after a stall of two seconds.
#[cfg(linux)]
#[test]
fn a_silence_counts_from_when_the_kernel_got_the_last_byte() {
    let server = server();
    let (mut client, id) = server.connect();
    let (mut client, sent) = server.with(move |edge| {
        edge.watch(id, Presence::Present);
        client.send("last".into()).unwrap();
        let sent = Instant::now();
        thread::sleep(Duration::from_secs(2));
        (client, sent)
    });
    client.read().unwrap();
    server.with(move |edge| {
        let passes = [SILENCE / 3, SILENCE + Duration::from_secs(1)];
        passes.into_iter().for_each(|after| edge.flush(sent + after));
    });
    assert!(matches!(server.next(), EdgeEvent::Silent(_)));
}

/// A busy edge can read a pong before the kernel has announced it, and then it never is.
#[test]
fn a_pong_that_is_read_unannounced_counts() {
    let server = server();
    let (mut client, id) = server.connect();
    server.with(move |edge| edge.pause(id));
    client.send("unread".into()).unwrap();
    thread::sleep(Duration::from_millis(200));
    let mut client = server.with(move |edge| {
        edge.watch(id, Presence::Present);
        edge.resume(id);
        edge.flush(Instant::now() + SILENCE / 3);
        assert!(client.read().unwrap().is_ping());
        client.flush().unwrap();
        thread::sleep(Duration::from_millis(200));
        while edge.poll().is_some() {}
        edge.flush(Instant::now() + SILENCE * 2);
        assert!(edge.poll().is_none(), "it was taken for silent");
        client
    });
    assert!(client.read().unwrap().is_ping());
}

#[test]
fn a_client_that_only_listens_is_pinged_every_thirty_seconds_though_nobody_watches_it() {
    let server = server();
    let (mut client, _) = server.connect();
    let began = Instant::now();
    for seconds in [0..30, 30..60, 60..90] {
        server.with(move |edge| seconds.for_each(|it| edge.flush(began + Duration::from_secs(it))));
        assert!(client.read().unwrap().is_ping());
    }
}

/// The client stands for a proxy, which takes all at once and passes it on slowly.
#[test]
fn a_watched_client_is_pinged_all_through_a_download() {
    let server = server();
    let (mut client, id) = server.connect();
    let text = "é".repeat(120_000);
    let sent = text.clone();
    server.with(move |edge| {
        edge.watch(id, Presence::Present);
        edge.send(id, Kind::Text, sent.as_bytes());
    });
    (0..29).for_each(|_| assert!(client.read().unwrap().is_ping()));
    assert!(client.read().unwrap() == text.into());
}

#[test]
fn a_client_that_answers_only_the_last_of_several_pings_gets_no_fewer() {
    let server = server();
    let (mut client, id) = server.connect();
    server.with(move |edge| edge.watch(id, Presence::Present));
    for download in 0..12 {
        server.with(move |edge| edge.send(id, Kind::Binary, &[7; 30 << 13]));
        // Below the WebSocket, which would answer each.
        let mut raw = WebSocket::from_raw_socket(Unanswering(client.get_mut()), Role::Client, None);
        let mut pings = Vec::new();
        while let Message::Ping(payload) = raw.read().unwrap() {
            pings.push(payload);
        }
        assert!(pings.len() >= 29, "download {download} came with {} pings", pings.len());
        client.send(Message::Pong(pings.pop().unwrap())).unwrap();
        client.send("read".into()).unwrap();
        assert_eq!(crate::clients::read_data(&mut client).len(), 4);
    }
}

/// Drops all that is written to it.
struct Unanswering<S>(S);

impl<S: Read> Read for Unanswering<S> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.0.read(into)
    }
}

impl<S> Write for Unanswering<S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn a_burst_brings_too_few_pings_to_pass_for_a_flood() {
    for (count, size, may_ping, expected) in
        [(1, 3_000_000, true, 30..33), (3000, 1000, true, 33..50), (100, 1000, false, 0..1)]
    {
        let server = server();
        let (mut client, id) = server.connect();
        server.with(move |edge| {
            edge.watch(id, Presence::Present);
            (0..count).for_each(|_| match may_ping {
                true => edge.send(id, Kind::Binary, &vec![7; size]),
                false => edge.send_without_pings(id, Kind::Binary, &vec![7; size]),
            });
        });
        let before_next = |_| (0..).take_while(|_| client.read().unwrap().is_ping()).count();
        let pings: usize = (0..count).map(before_next).sum();
        assert!(expected.contains(&pings), "{count} messages came with {pings} pings");
    }
}

/// The client stands for a proxy, which takes a burst at once. Its reader has come to a long gap between two pings.
#[test]
fn a_client_is_in_doubt_for_as_long_as_a_narrow_line_needs_to_bring_its_next_ping() {
    for (answered, reported) in [(0, 100..121), (37, 1600..3400)] {
        let server = server();
        let (mut client, id) = server.connect();
        server.with(move |edge| {
            edge.watch(id, Presence::Present);
            (0..100).for_each(|_| edge.send(id, Kind::Binary, &[7; 10_000]));
        });
        let mut raw = WebSocket::from_raw_socket(Unanswering(client.get_mut()), Role::Client, None);
        let mut pings = Vec::new();
        for _ in 0..100 {
            while let Message::Ping(payload) = raw.read().unwrap() {
                pings.push(payload);
            }
        }
        pings.drain(..answered).for_each(|it| client.send(Message::Pong(it)).unwrap());
        thread::sleep(Duration::from_millis(200));
        let passes = (20..5000).step_by(20);
        let found = server.with(move |edge| doubted_and_reported_at(edge, id, passes));
        assert!(found.1.is_some_and(|at| reported.contains(&at)), "{answered}: {found:?}");
        assert_eq!(found.0.or(found.1), Some(100));
    }
}

/// Neither download has pings between its parts, so the one that follows it waits in the proxy.
#[test]
fn so_is_one_whose_download_follows_an_upload_or_began_before_it_was_watched() {
    for is_watched in [false, true] {
        let server = server();
        let (mut client, id) = server.connect();
        if is_watched {
            server.with(move |edge| edge.watch(id, Presence::Present));
        }
        client.send(vec![7; 20 << 13].into()).unwrap();
        assert_eq!(client.read().unwrap().len(), 20 << 13);
        thread::sleep(Duration::from_millis(200));
        // Each pass brings a ping to keep the connection open, and too many of those would pass for a download.
        let passes = (2..2000).step_by(2);
        let found = server.with(move |edge| doubted_and_reported_at(edge, id, passes));
        assert!(matches!(found, (Some(100), Some(1050..1100))), "{found:?}");
    }
}

#[test]
fn a_doubt_ends_with_the_next_byte() {
    let server = server();
    let (mut client, id) = server.connect();
    server.with(move |edge| edge.watch(id, Presence::InDoubt));
    client.send("here".into()).unwrap();
    assert!(matches!(server.next(), EdgeEvent::Heard(_)));
}

/// Its pong would wait behind its upload, and it might read nothing meanwhile.
#[test]
fn a_client_that_uploads_or_is_left_unread_gets_no_pings_between_its_output() {
    for is_paused in [false, true] {
        let server = server();
        let (mut client, id) = server.connect();
        server.with(move |edge| edge.watch(id, Presence::Present));
        match is_paused {
            true => server
                .with(move |edge| _ = (edge.pause(id), edge.send(id, Kind::Binary, &[7; 100_000]))),
            false => client.send(vec![7; 100_000].into()).unwrap(),
        }
        assert_eq!(client.read().unwrap().len(), 100_000);
    }
}

#[test]
fn a_listener_that_is_closed_behind_pings_reads_all_at_its_own_pace() {
    let server = server();
    let (mut client, id) = server.connect();
    server.with(move |edge| {
        edge.watch(id, Presence::Present);
        (0..8).for_each(|_| edge.send(id, Kind::Binary, &[7; 5000]));
        edge.close(id);
    });
    for _ in 0..8 {
        assert_eq!(crate::clients::read_data(&mut client).len(), 5000);
        thread::sleep(Duration::from_millis(500));
    }
    assert!(client.read().unwrap().is_close());
}
