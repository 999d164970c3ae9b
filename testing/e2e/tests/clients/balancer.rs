//! A load balancer whose connections a test can hold up, one by one and in either direction.

use std::{
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::Result;
use decant_harness::cluster::{Cluster, NetworkKind, Plan};
use tokio::{
    io::{self, AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpSocket, TcpStream, tcp},
    sync::watch,
};

/// A piece of a connection's bytes, which waits for as long as the rule says so.
#[derive(Clone, Copy)]
pub(crate) struct Piece {
    /// Connections are numbered from 0.
    pub(crate) connection: usize,
    pub(crate) is_to_node: bool,
    /// How many pieces went the same way before.
    pub(crate) number: usize,
}

#[derive(Clone)]
struct Rule {
    holds: Arc<dyn Fn(Piece) -> bool + Send + Sync>,
    /// How fast each client can download.
    bytes_per_second: Option<u32>,
}

pub(crate) struct Balancer {
    pub(crate) url: String,
    rule: watch::Sender<Rule>,
    /// The nodes that it deals connections to in turn, and how many it has dealt.
    dealt: Arc<Mutex<(Vec<SocketAddr>, usize)>>,
}

impl Balancer {
    pub(crate) fn start(plan: Plan) -> Result<(Cluster, Self)> {
        let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
        listener.set_nonblocking(true)?;
        let url = format!("{}://{}/", if plan.tls { "wss" } else { "ws" }, listener.local_addr()?);
        let settings = [&format!("balancer.url={url:?}"), "balancer.notice_ms=0"];
        let cluster =
            Cluster::start(Plan { network: NetworkKind::Loopback, ..plan }.with(&settings))?;
        let dealt = Arc::new(Mutex::new((cluster.door_addresses(), 0)));
        let rule = watch::Sender::new(Rule { holds: Arc::new(|_| false), bytes_per_second: None });
        cluster.tasks().spawn(serve(listener, dealt.clone(), rule.subscribe()));
        Ok((cluster, Self { url, rule, dealt }))
    }

    pub(crate) fn dials(&self) -> usize {
        self.dealt.lock().unwrap().1
    }

    pub(crate) fn deal_to(&self, nodes: &[SocketAddr]) {
        self.dealt.lock().unwrap().0 = nodes.into();
    }

    /// Holds up the pieces for which this is true, and lets all others go.
    pub(crate) fn hold(&self, rule: impl Fn(Piece) -> bool + Send + Sync + 'static) {
        self.rule.send_modify(|it| it.holds = Arc::new(rule));
    }

    /// Makes each new connection a slow link, which buffers little.
    pub(crate) fn throttle(&self, bytes_per_second: u32) {
        self.rule.send_modify(|it| it.bytes_per_second = Some(bytes_per_second));
    }
}

async fn serve(
    listener: std::net::TcpListener,
    dealt: Arc<Mutex<(Vec<SocketAddr>, usize)>>,
    rule: watch::Receiver<Rule>,
) -> io::Result<()> {
    let listener = TcpListener::from_std(listener)?;
    loop {
        let (client, _) = listener.accept().await?;
        let (nodes, connection) = &mut *dealt.lock().unwrap();
        tokio::spawn(relay(client, nodes[*connection % nodes.len()], *connection, rule.clone()));
        *connection += 1;
    }
}

async fn relay(
    mut client: TcpStream,
    node: SocketAddr,
    connection: usize,
    rule: watch::Receiver<Rule>,
) -> io::Result<()> {
    let socket = TcpSocket::new_v4()?;
    if rule.borrow().bytes_per_second.is_some() {
        socket.set_recv_buffer_size(64 << 10)?;
    }
    let mut node = socket.connect(node).await?;
    let ((from_client, to_client), (from_node, to_node)) = (client.split(), node.split());
    let first = |is_to_node| Piece { connection, is_to_node, number: 0 };
    let up = pass_on(from_client, to_node, first(true), rule.clone());
    tokio::try_join!(up, pass_on(from_node, to_client, first(false), rule)).map(drop)
}

async fn pass_on(
    mut from: tcp::ReadHalf<'_>,
    mut to: tcp::WriteHalf<'_>,
    mut piece: Piece,
    mut rule: watch::Receiver<Rule>,
) -> io::Result<()> {
    // A slow link carries a little all the time, and not much after a long silence.
    let rate = rule.borrow().bytes_per_second;
    let mut buffer = vec![0; rate.map_or(64 << 10, |rate| (rate as usize / 4).min(64 << 10))];
    to.as_ref().set_nodelay(true)?;
    loop {
        let length = from.read(&mut buffer).await?;
        let passed = rule.wait_for(|it| !(it.holds)(piece)).await.map(|it| it.bytes_per_second);
        if let Some(rate) = passed.map_err(io::Error::other)?.filter(|_| !piece.is_to_node) {
            tokio::time::sleep(Duration::from_secs(length as u64) / rate).await;
        }
        if length == 0 {
            return to.shutdown().await;
        }
        to.write_all(&buffer[..length]).await?;
        piece.number += 1;
    }
}
