//! What a quiet connection is sent. The tests tell an edge of their own what time it is.

use std::{
    net::TcpStream,
    thread,
    time::{Duration, Instant},
};

use decant_core::{api::client::Presence, ids::ConnectionId};
use decant_edge::{Edge, EdgeConfig, EdgeEvent, Kind, Limits};
use mio::{Events, Poll};
use tungstenite::{Message, WebSocket};

use crate::{clients::PATIENCE, server::config};

const STEP: Duration = Duration::from_millis(100);
const INTERVAL: Duration = Duration::from_millis(2500);

struct Scene {
    poll: Poll,
    edge: Edge,
    id: ConnectionId,
    client: WebSocket<TcpStream>,
    now: Instant,
}

/// Makes passes at this time until a message has come.
fn read_message(poll: &mut Poll, edge: &mut Edge, now: Instant) -> ConnectionId {
    let (mut ready, began) = (Events::with_capacity(8), Instant::now());
    while began.elapsed() < PATIENCE {
        let _ = poll.poll(&mut ready, Some(Duration::from_millis(5)));
        ready.iter().for_each(|event| edge.note(event));
        while let Some(event) = edge.poll() {
            if let EdgeEvent::Message { connection, .. } = event {
                return connection;
            }
        }
        edge.flush(now);
    }
    panic!("no message came");
}

impl Scene {
    fn new() -> Self {
        let mut poll = Poll::new().unwrap();
        let config = EdgeConfig { tls: None, ..config(Limits::default()) };
        let mut edge = Edge::new(config, poll.registry(), 0..1 << 20).unwrap();
        let socket = TcpStream::connect(edge.local_address()).unwrap();
        socket.set_nodelay(true).unwrap();
        let client = thread::spawn(|| {
            let mut client = tungstenite::client("ws://door/", socket).unwrap().0;
            client.send("hello".into()).map(|()| client).unwrap()
        });
        // Later than any time that the edge can read from the real clock.
        let now = Instant::now() + Duration::from_secs(3600);
        let id = read_message(&mut poll, &mut edge, now);
        edge.set_tag(id, 1);
        let mut scene = Self { poll, edge, id, client: client.join().unwrap(), now };
        scene.count_pings();
        scene
    }

    /// Lets so many tenths of a second pass, and returns those at which a heartbeat was sent.
    fn heartbeats_in(&mut self, steps: u32) -> Vec<u32> {
        let has_heartbeat = |_: &u32| {
            self.now += STEP;
            let due = self.edge.take_heartbeats(self.now);
            due.iter().for_each(|id| self.edge.send(*id, Kind::Text, b"heartbeat"));
            self.edge.flush(self.now);
            !due.is_empty()
        };
        (1..=steps).filter(has_heartbeat).collect()
    }

    /// Has the client read all and answer its pings, and the edge read that. Each side sends a message for it.
    fn count_pings(&mut self) -> usize {
        self.edge.send(self.id, Kind::Text, b"end");
        self.edge.flush(self.now);
        let messages = std::iter::repeat_with(|| self.client.read().unwrap());
        let before_end = messages.take_while(|it| *it != Message::from("end"));
        let pings = before_end.filter(Message::is_ping).count();
        self.client.send("end".into()).unwrap();
        read_message(&mut self.poll, &mut self.edge, self.now);
        self.edge.flush(self.now);
        pings
    }
}

#[test]
fn a_client_that_asks_for_nothing_is_pinged_after_24_s_without_output() {
    let mut scene = Scene::new();
    assert!(!scene.edge.start_heartbeats(scene.id, Duration::from_millis(999)));
    assert_eq!((scene.heartbeats_in(235), scene.count_pings()), (vec![], 0));
    assert_eq!((scene.heartbeats_in(240), scene.count_pings()), (vec![], 1));
}

#[test]
fn a_heartbeat_comes_only_when_there_was_no_other_output() {
    let mut scene = Scene::new();
    assert!(scene.edge.start_heartbeats(scene.id, INTERVAL));
    assert_eq!((scene.heartbeats_in(60), scene.count_pings()), (vec![24, 48], 0));
    assert_eq!(scene.heartbeats_in(30), [24]);
    scene.edge.stop_heartbeats(scene.id);
    assert_eq!(scene.heartbeats_in(100), [0; 0]);
}

#[test]
fn heartbeats_go_on_only_while_a_quiet_client_answers_its_pings() {
    let mut scene = Scene::new();
    scene.edge.start_heartbeats(scene.id, INTERVAL);
    assert_eq!((scene.heartbeats_in(220).len(), scene.count_pings()), (9, 1));
    assert_eq!(scene.heartbeats_in(1000).last(), Some(&216));
    // A proxy is still kept from closing it.
    assert_eq!(scene.count_pings(), 5);
}

#[test]
fn a_watched_client_gets_its_heartbeat_with_its_ping() {
    let mut scene = Scene::new();
    scene.edge.start_heartbeats(scene.id, INTERVAL);
    scene.edge.watch(scene.id, Presence::Present);
    // A watch goes by the real clock, so its ping is due at once.
    assert_eq!(scene.heartbeats_in(100), [1]);
}

#[test]
fn a_shorter_interval_counts_at_once() {
    let mut scene = Scene::new();
    scene.edge.start_heartbeats(scene.id, Duration::from_secs(20));
    scene.edge.start_heartbeats(scene.id, INTERVAL);
    assert_eq!(scene.heartbeats_in(60), [24, 48]);
}
