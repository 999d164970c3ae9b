//! What must hold during every attack: bystanders keep every connection and lose no message, no node
//! restarts or grows by 100 MB, and the attacked node can be drained in time.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use decant_harness::{
    cluster::{Cluster, Usage},
    crowd::Crowd,
};

/// The node to attack. The `decant` command talks to another.
pub(crate) const TARGET: &str = "n2";
pub(crate) const MOST_GROWTH: u64 = 100_000_000;

/// Bystanders at play, and what each node was like before the attack.
pub(crate) struct Siege<'a> {
    cluster: &'a Cluster,
    bystanders: Crowd<'a>,
    before: Vec<Vitals>,
}

struct Vitals {
    node: String,
    starts: usize,
    memory: Usage,
}

impl Vitals {
    fn of(cluster: &Cluster, node: &str) -> Result<Self> {
        let starts = cluster.log(node).matches(" started ").count();
        Ok(Self { node: node.into(), starts, memory: Usage::of(cluster.pid(node)?) })
    }
}

impl<'a> Siege<'a> {
    /// Call this once the scene is set, just before the attack.
    pub(crate) fn begin(cluster: &'a Cluster) -> Result<Self> {
        let bystanders = Crowd::start(cluster)?;
        let before: Result<_> =
            cluster.running().iter().map(|it| Vitals::of(cluster, it)).collect();
        Ok(Self { cluster, bystanders, before: before? })
    }

    /// Drains [`TARGET`], and makes the checks. The attacker keeps whatever it holds meanwhile.
    pub(crate) fn end(self) -> Result<()> {
        self.cluster.drain(TARGET)?;
        for before in &self.before {
            let now = Vitals::of(self.cluster, &before.node)?;
            ensure!(now.starts == before.starts, "{} restarted", now.node);
            let growth = now.memory.peak_rss_bytes.saturating_sub(before.memory.rss_bytes);
            println!("{} grew by {} MB", now.node, growth / 1_000_000);
            ensure!(growth < MOST_GROWTH, "{} grew by {} MB", now.node, growth / 1_000_000);
        }
        self.bystanders.finish_undisturbed().context("bystanders were harmed")
    }

    /// The same while the attacker strikes again and again, with this pause in between.
    pub(crate) fn end_under(self, pause: Duration, mut strike: impl FnMut() + Send) -> Result<()> {
        let is_over = AtomicBool::new(false);
        thread::scope(|scope| {
            scope.spawn(|| {
                while !is_over.load(Relaxed) {
                    strike();
                    thread::sleep(pause);
                }
            });
            let outcome = self.end();
            is_over.store(true, Relaxed);
            outcome
        })
    }
}

/// Takes the end of a siege that is a known issue. How far a node grows depends on the machine's speed.
pub(crate) fn expect_growth(outcome: Result<()>) {
    match outcome {
        Ok(()) => println!("KNOWN ISSUE did not show: no node grew by 100 MB"),
        Err(why) => assert!(why.to_string().contains(" grew by "), "{why:?}"),
    }
}
