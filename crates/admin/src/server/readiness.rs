//! Whether a load balancer should send this node clients.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use decant_core::api::operator::{NodeStatus, Standing};
use futures_util::future::join_all;
use tokio::{
    sync::Mutex,
    time::{Instant, sleep, sleep_until},
};

use super::node::Node;
use crate::ClientError;

/// Anybody may ask, so the event loop is asked no more often than this.
const LEAST_GAP: Duration = Duration::from_millis(10);
/// A node that lacks a provider's keys asks this many others at a time whether they have them.
const NODES_ASKED: usize = 8;
/// The pause before it asks again.
const ASKING_GAP: Duration = Duration::from_secs(2);

/// Why a node at its limit of connections isn't ready.
pub(super) const FULL: &str = "full\n";

#[derive(Default)]
pub(super) struct Readiness {
    /// When the loop was last asked, and why the node wasn't ready then.
    last: Mutex<Option<(Instant, Option<&'static str>)>>,
    is_asking_others: AtomicBool,
    another_has_keys: AtomicBool,
}

impl Node {
    /// All who have come while the loop was being asked share its next answer.
    pub(super) async fn why_not_ready(self: &Arc<Self>) -> Option<&'static str> {
        let came = Instant::now();
        let mut last = self.readiness.last.lock().await;
        match *last {
            Some((asked, why)) if asked > came => return why,
            Some((asked, _)) => sleep_until(asked + LEAST_GAP).await,
            None => {}
        }
        let asked = Instant::now();
        let why = match self.status().await {
            Ok(NodeStatus { drain: Some(_), .. }) => Some("cordoned\n"),
            Ok(NodeStatus { health, .. }) if health.is_avoided => Some("sick\n"),
            Ok(NodeStatus { ready: true, is_full: true, .. }) => Some(FULL),
            Ok(NodeStatus { ready: true, .. }) => {
                self.leaves_logins_to_others().then_some("no keys\n")
            }
            Err(ClientError::Stuck(_)) => Some("stuck\n"),
            Ok(NodeStatus { problems, .. }) if !problems.is_empty() => Some("not serving\n"),
            Ok(_) | Err(_) => Some("joining\n"),
        };
        last.insert((asked, why)).1
    }

    /// A node that refuses every login has the fewest connections, so a balancer would send it all
    /// clients. But if no node has the keys, backends and handovers must still get in.
    fn leaves_logins_to_others(self: &Arc<Self>) -> bool {
        if !self.handle.lacks_keys() {
            return false;
        }
        // A health check can't wait for other nodes, so it gets what they said the last time.
        if !self.readiness.is_asking_others.swap(true, Relaxed) {
            let node = self.clone();
            tokio::spawn(async move {
                node.readiness.another_has_keys.store(node.finds_one_with_keys().await, Relaxed);
                sleep(ASKING_GAP).await;
                node.readiness.is_asking_others.store(false, Relaxed);
            });
        }
        self.readiness.another_has_keys.load(Relaxed)
    }

    async fn finds_one_with_keys(&self) -> bool {
        let Ok(cluster) = self.cluster().await else { return false };
        let mut active = cluster.members;
        active.retain(|member| member.standing == Standing::Active);
        for some in active.chunks(NODES_ASKED) {
            let ask = |address| async move {
                self.peers.at(address).with_timeout(ASKING_GAP).own_report(0).await
            };
            let reports = join_all(some.iter().map(|it| ask(&it.identity.admin_address))).await;
            if reports.iter().flatten().any(|it| it.status.ready && !it.lacks_keys) {
                return true;
            }
        }
        false
    }
}
