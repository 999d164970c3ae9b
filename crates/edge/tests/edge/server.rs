//! An edge on a thread of its own, which echoes every message.

use std::{
    io::{Read, Write},
    net::SocketAddr,
    sync::{Arc, Mutex, mpsc},
    thread,
    time::Instant,
};

use decant_core::{
    api::door::{DoorAction, DoorEvent},
    ids::ConnectionId,
};
use decant_edge::{Edge, EdgeConfig, EdgeEvent, Kind, Limits, Proxies};
use mio::{Events, Poll, Token, Waker};

use crate::clients::{self, PATIENCE};

const WAKER: Token = Token(0);

type Task = Box<dyn FnOnce(&mut Edge) + Send>;

/// A way to run things on an edge's thread.
#[derive(Clone)]
pub(crate) struct Remote {
    orders: mpsc::Sender<Option<Task>>,
    waker: Arc<Waker>,
}

impl Remote {
    pub(crate) fn send(&self, order: Option<Task>) {
        let _ = self.orders.send(order);
        let _ = self.waker.wake();
    }
}

pub(crate) struct Server {
    pub(crate) address: SocketAddr,
    pub(crate) remote: Remote,
    /// Gets the packets that this edge passes on.
    pub(crate) target: Arc<Mutex<Option<Remote>>>,
    /// Every event but the messages of connections that have a tag.
    pub(crate) events: mpsc::Receiver<EdgeEvent>,
    thread: Option<thread::JoinHandle<()>>,
}

pub(crate) fn config(limits: Limits) -> EdgeConfig {
    EdgeConfig {
        listen: "127.0.0.1:0".parse().unwrap(),
        tls: Some(clients::identity()),
        proxies: Proxies::default(),
        limits,
    }
}

impl Server {
    pub(crate) fn start(config: EdgeConfig) -> Self {
        let poll = Poll::new().unwrap();
        let waker = Arc::new(Waker::new(poll.registry(), WAKER).unwrap());
        let mut edge = Edge::new(config, poll.registry(), 1..1 << 20).unwrap();
        edge.share_with_threads(4);
        let address = edge.local_address();
        let ((orders, inbox), (outbox, events)) = (mpsc::channel(), mpsc::channel());
        let target = Arc::<Mutex<_>>::default();
        let shared = target.clone();
        let thread = Some(thread::spawn(move || run(poll, edge, &inbox, &outbox, &shared)));
        Self { address, remote: Remote { orders, waker }, target, events, thread }
    }

    /// Runs `order` on the edge's thread.
    pub(crate) fn with<T: Send + 'static>(
        &self,
        order: impl FnOnce(&mut Edge) -> T + Send + 'static,
    ) -> T {
        let (reply, result) = mpsc::channel();
        self.remote.send(Some(Box::new(move |edge| reply.send(order(edge)).unwrap())));
        result.recv().unwrap()
    }

    pub(crate) fn next(&self) -> EdgeEvent {
        self.events.recv_timeout(PATIENCE).expect("an event")
    }

    /// Makes a call at this address, and learns its id.
    pub(crate) fn call(&self, address: SocketAddr) -> (impl Read + Write + use<>, ConnectionId) {
        let tls = clients::tls(&rustls::version::TLS13);
        let mut caller = rustls::StreamOwned::new(tls, clients::dial(address));
        caller.write_all(b"POST /v1/call/room/7/look HTTP/1.1\r\n\r\n").unwrap();
        match self.next() {
            EdgeEvent::Message { connection, .. } => (caller, connection),
            other => panic!("expected a call, got {other:?}"),
        }
    }

    /// Connects a client, and learns its id from its first message.
    pub(crate) fn connect(&self) -> (clients::Client, ConnectionId) {
        let mut client = clients::connect(self.address);
        clients::assert_echoes(&mut client, "hello");
        // A first message leaves its connection waiting for one more turn, which a test would race with.
        clients::assert_echoes(&mut client, "again");
        match self.next() {
            EdgeEvent::Message { connection, .. } => (client, connection),
            other => panic!("expected a first message, got {other:?}"),
        }
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.remote.send(None);
        let _ = self.thread.take().map(thread::JoinHandle::join);
    }
}

fn run(
    mut poll: Poll,
    mut edge: Edge,
    orders: &mpsc::Receiver<Option<Task>>,
    outbox: &mpsc::Sender<EdgeEvent>,
    target: &Mutex<Option<Remote>>,
) {
    let mut ready = Events::with_capacity(256);
    loop {
        // The end of a program that another test has run can interrupt any wait.
        if let Err(error) = poll.poll(&mut ready, Some(edge.timeout(Instant::now()))) {
            assert_eq!(error.kind(), std::io::ErrorKind::Interrupted);
        }
        ready.iter().filter(|event| event.token() != WAKER).for_each(|event| edge.note(event));
        // An order that follows the reply to another waits for the next pass, and so meets none of that one's events.
        for order in Vec::from_iter(orders.try_iter()) {
            let Some(order) = order else { return };
            order(&mut edge);
        }
        while let Some(event) = edge.poll() {
            if let EdgeEvent::Door(ownership, DoorEvent::Packets(packets)) = event {
                let inject =
                    move |edge: &mut Edge| edge.act(ownership, DoorAction::Inject(packets));
                target.lock().unwrap().as_ref().unwrap().send(Some(Box::new(inject)));
                continue;
            }
            // These are for a gateway.
            if matches!(event, EdgeEvent::Picked(_) | EdgeEvent::Woken(_)) {
                continue;
            }
            if let EdgeEvent::Message { connection, tag, kind, ref payload } = event {
                // A call's response is left to its test.
                if kind != Kind::Http {
                    edge.send(connection, kind, payload);
                }
                if tag != 0 {
                    continue;
                }
                edge.set_tag(connection, 1);
            }
            let _ = outbox.send(event);
        }
        edge.flush(Instant::now());
    }
}
