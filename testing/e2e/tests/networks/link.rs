//! A player's link to the cluster: slow, lossy and narrow, and behind NAT.
//!
//! ```text
//! player ── home router (NAT) ══ delay line ══ the cluster's router ── the nodes' bridge
//! ```
//!
//! Only the delay line is narrow, so both ends offer full segments, and must find out by ICMP that
//! those don't fit. It is a pair of TUN devices, since not every kernel has netem.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use decant_harness::cluster::{Cluster, Namespace};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep_until},
};
use tun_rs::{AsyncDevice, DeviceBuilder};

const MTU: u16 = 1400;

#[derive(Clone, Copy)]
pub(crate) struct Quality {
    pub(crate) round_trip: Duration,
    /// Each way, a packet takes up to this much longer. None overtakes another.
    pub(crate) jitter: Duration,
    /// The part of the packets that is lost, each way.
    pub(crate) loss: f64,
}

impl Quality {
    pub(crate) const ORDINARY: Self = Self {
        round_trip: Duration::from_millis(80),
        jitter: Duration::from_millis(10),
        loss: 0.015,
    };
    pub(crate) const DISTANT: Self =
        Self { round_trip: Duration::from_millis(200), ..Self::ORDINARY };
}

/// It carries packets for as long as its cluster runs.
pub(crate) struct Link {
    pub(crate) player: Namespace,
    _home_router: Namespace,
}

impl Link {
    /// The calling thread must be in the network of the cluster's router.
    pub(crate) fn new(cluster: &Cluster, quality: Quality) -> Result<Self> {
        let (router, home_router) = (Namespace::current()?, Namespace::create(0)?);
        let player = Namespace::create(0)?;
        let end = |namespace: &Namespace, address: &'static str| {
            namespace.tune("ipv4/ip_forward", "1")?;
            namespace.inside(|| {
                let _runtime = cluster.tasks().enter();
                let device = DeviceBuilder::new().name("line").mtu(MTU).ipv4(address, 24, None);
                Ok(Arc::new(device.build_async()?))
            })
        };
        let (near, far) = (end(&router, "100.64.0.1")?, end(&home_router, "100.64.0.2")?);
        cluster.tasks().spawn(carry(near.clone(), far.clone(), quality));
        cluster.tasks().spawn(carry(far, near, quality));

        let cable = format!("link add lan up type veth peer name eth0 netns {}", player.path());
        let routes = "address add 192.168.1.1/24 dev lan\nroute add default dev line";
        home_router.run("ip", &format!("{cable}\n{routes}\n"))?;
        home_router.run(
            "nft",
            "table ip nat { chain out { type nat hook postrouting priority srcnat; \
             oif line masquerade random; }; }",
        )?;
        player.run(
            "ip",
            "link set lo up\nlink set eth0 up\naddress add 192.168.1.2/24 dev eth0\n\
             route add default via 192.168.1.1\n",
        )?;
        Ok(Self { player, _home_router: home_router })
    }
}

async fn carry(from: Arc<AsyncDevice>, to: Arc<AsyncDevice>, quality: Quality) {
    let (enter, mut leave) = mpsc::unbounded_channel::<(Instant, Vec<u8>)>();
    tokio::spawn(async move {
        while let Some((due, packet)) = leave.recv().await {
            sleep_until(due).await;
            let _ = to.send(&packet).await;
        }
    });
    let mut buffer = [0; MTU as usize];
    while let Ok(length) = from.recv(&mut buffer).await {
        if fastrand::f64() >= quality.loss {
            let delay = quality.round_trip / 2 + quality.jitter.mul_f64(fastrand::f64());
            let _ = enter.send((Instant::now() + delay, buffer[..length].to_vec()));
        }
    }
}
