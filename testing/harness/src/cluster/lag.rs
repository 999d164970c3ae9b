//! Delays and loses packets. Not every kernel has `netem`, so `tc` sends the packets to a tunnel
//! device, and a thread of ours hands them back when they are due.

use std::{
    collections::VecDeque,
    net::Ipv4Addr,
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use tun_rs::{DeviceBuilder, Layer, SyncDevice};

use super::{cores::go_before_the_nodes, namespace::Namespace};

/// How often a line looks for packets. Each look can add this much to a delay.
const LOOK_EVERY: Duration = Duration::from_micros(200);
/// How many packets a line takes in before it sees to those that are due.
const BATCH: usize = 256;
/// How many packets the kernel keeps for a line whose thread is kept waiting.
const QUEUE: usize = 32_000;
/// The clients' packets are split over this many threads, by the last bits of their addresses.
const CLIENT_LINES: u32 = 4;

/// What a bad network does to each packet.
#[derive(Debug, Clone, Copy, Default)]
pub struct Lag {
    /// How much later it arrives.
    pub delay: Duration,
    /// The chance that it never does.
    pub loss: f64,
}

/// Carries packets from one tunnel to another, until it is dropped.
pub(super) struct Line {
    stop: Option<mpsc::Sender<()>>,
    thread: Option<JoinHandle<()>>,
}

impl Line {
    fn new(from: Arc<SyncDevice>, to: Arc<SyncDevice>, lag: Lag) -> Self {
        let (stop, stopped) = mpsc::channel();
        let thread = thread::spawn(move || carry(&from, &to, lag, &stopped));
        Self { stop: Some(stop), thread: Some(thread) }
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        self.stop = None;
        self.thread.take().map(JoinHandle::join);
    }
}

/// Packets that are on their way when it is stopped still arrive.
fn carry(from: &SyncDevice, to: &SyncDevice, lag: Lag, stop: &mpsc::Receiver<()>) {
    go_before_the_nodes();
    let (mut waiting, mut buffer) = (VecDeque::new(), vec![0; 1 << 17]);
    while stop.try_recv() == Err(mpsc::TryRecvError::Empty) {
        let mut taken = 0;
        while taken < BATCH
            && let Ok(length) = from.recv(&mut buffer)
        {
            taken += 1;
            if fastrand::f64() >= lag.loss {
                waiting.push_back((Instant::now() + lag.delay, buffer[..length].to_vec()));
            }
        }
        let due = waiting.partition_point(|(due, _)| *due <= Instant::now());
        waiting.drain(..due).for_each(|(_, packet)| drop(to.send(&packet)));
        if taken < BATCH {
            thread::sleep(LOOK_EVERY);
        }
    }
    waiting.iter().for_each(|(_, packet)| drop(to.send(packet)));
}

/// One end of a cable.
#[derive(Clone)]
pub(super) struct End {
    pub(super) namespace: Namespace,
    pub(super) device: String,
    /// Frames for this address are the namespace's own.
    pub(super) mac: Option<String>,
}

/// A cable that lags in both directions, until this is dropped.
pub(super) struct BadCable {
    ends: [End; 2],
    _lines: [Line; 2],
}

impl BadCable {
    pub(super) fn new(ends: [End; 2], lag: Lag) -> Result<Self> {
        let (near, far) = (ends[0].tunnel()?, ends[1].tunnel()?);
        let lines = [Line::new(near.clone(), far.clone(), lag), Line::new(far, near, lag)];
        let cable = Self { ends, _lines: lines };
        for End { namespace, device, .. } in &cable.ends {
            let divert = redirect(device, "egress", "u32 0 0", "egress", &format!("lag-{device}"));
            namespace.run("tc", &format!("qdisc add dev {device} clsact\n{divert}"))?;
        }
        Ok(cable)
    }
}

impl Drop for BadCable {
    fn drop(&mut self) {
        for End { namespace, device, .. } in &self.ends {
            let _ = namespace.run("tc", &format!("qdisc del dev {device} clsact\n"));
        }
    }
}

impl End {
    /// A tunnel whose frames arrive as if they had come over the cable.
    fn tunnel(&self) -> Result<Arc<SyncDevice>> {
        let name = format!("lag-{}", self.device);
        let address = self.mac.as_ref().map(|mac| format!("address {mac}")).unwrap_or_default();
        let tunnel = open(&self.namespace, &name, Layer::L2, &address)?;
        let arrive = redirect(&name, "ingress", "u32 0 0", "ingress", &self.device);
        self.namespace.run("tc", &format!("qdisc add dev {name} clsact\n{arrive}"))?;
        Ok(tunnel)
    }
}

/// Delays all that comes for the `count` addresses from `first` on, which must make up a subnet.
///
/// The whole round trip is spent on the way to the clients. No end of a connection can tell that
/// from half of it in each direction, and it takes half of the work.
pub(super) fn delay_clients(
    outside: &Namespace,
    first: Ipv4Addr,
    count: u32,
    round_trip: Duration,
) -> Result<Vec<Line>> {
    // The load balancer's packets come back from the tunnel with an address of this namespace.
    outside.tune("ipv4/conf/all/accept_local", "1")?;
    outside.tune("ipv4/conf/all/rp_filter", "0")?;
    outside.tune("ipv4/conf/default/rp_filter", "0")?;
    outside.run("tc", "qdisc add dev lo clsact\nqdisc add dev eth0 clsact\n")?;
    let line = |nth| {
        let name = format!("lag{nth}");
        let tunnel = open(outside, &name, Layer::L3, "mtu 65535")?;
        let mask = !(count - 1) | (CLIENT_LINES - 1);
        let destination = format!("u32 {:#x} {mask:#x} at 16", first.to_bits() + nth);
        for device in ["lo", "eth0"] {
            let rule = redirect(device, "ingress", &destination, "egress", &name);
            outside.run("tc", &rule.replace("protocol all", "protocol ip"))?;
        }
        Ok(Line::new(tunnel.clone(), tunnel, Lag { delay: round_trip, loss: 0.0 }))
    };
    (0..CLIENT_LINES).map(line).collect()
}

fn open(namespace: &Namespace, name: &str, layer: Layer, more: &str) -> Result<Arc<SyncDevice>> {
    let tunnel = namespace
        .inside(|| Ok(DeviceBuilder::new().name(name).layer(layer).build_sync()?))
        .context("delaying packets takes /dev/net/tun; run as root")?;
    tunnel.set_nonblocking(true)?;
    namespace.run("ip", &format!("link set {name} {more} txqueuelen {QUEUE} up\n"))?;
    Ok(Arc::new(tunnel))
}

fn redirect(from: &str, from_side: &str, matching: &str, to_side: &str, to: &str) -> String {
    format!(
        "filter add dev {from} {from_side} protocol all u32 match {matching} \
         action mirred {to_side} redirect dev {to}\n"
    )
}
