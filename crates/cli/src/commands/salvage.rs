//! `salvage`.

use std::{collections::BTreeMap, time::Duration};

use clap::Args;
use decant_admin::ClientError;
use decant_core::{
    api::operator::{Command, Loss, MemberStatus, Reply, Standing},
    ids::{NodeId, Range},
};
use futures_util::future::join_all;
use tokio::time::{sleep, timeout};

use crate::{
    cluster::Cluster,
    failure::{Failure, Kind, interruptible},
    output::{Output, count, time},
};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Args)]
pub(crate) struct Salvage {
    /// The dead nodes that `decant status` names
    #[arg(required = true)]
    nodes: Vec<String>,
    // It lets actors run again that would wait for ever, which wasn't measured. It is off by
    // default because it gives their states up for good. Pass it only when no disk, copy of the
    // store or backup will bring them back. See `journal/backups.md`.
    /// Also give up the actors of which nothing is left, so that they start empty
    #[arg(long)]
    start_empty: bool,
    /// How long to wait until their actors run
    #[arg(long, default_value = "2min", value_name = "TIME")]
    timeout: humantime::Duration,
}

impl Salvage {
    pub(crate) async fn run(self, cluster: &Cluster, output: Output) -> Result<(), Failure> {
        let dead = cluster.status.members.iter().filter(|it| it.standing == Standing::Dead);
        let dead: Vec<_> = dead.filter(|it| self.nodes.contains(&it.identity.name)).collect();
        let is_dead = |name: &&String| dead.iter().any(|it| it.identity.name == **name);
        if let Some(name) = self.nodes.iter().find(|name| !is_dead(name)) {
            let why = format!("no dead node named {name} waits to be recovered");
            return Err(Kind::Usage.because(why));
        }
        let mut losses = BTreeMap::new();
        let ended = interruptible(async {
            let waited = timeout(self.timeout.into(), self.wait(cluster, dead, &mut losses)).await;
            let late = "some actors don't run yet; `decant status` says why";
            Ok(waited.map_err(|_| Kind::TimedOut.because(late))??)
        });
        let ended = ended.await;
        let losses: Vec<_> = losses.into_values().collect();
        if ended.is_ok() || !losses.is_empty() {
            output.result(&losses, || self.describe(&losses));
        }
        match ended {
            Ok(()) if losses.iter().any(|loss| self.is_stuck(loss)) => {
                Err(Failure { kind: Kind::Unhealthy, error: None })
            }
            Err(failure) if output.json && !losses.is_empty() => {
                Err(Failure { error: None, ..failure })
            }
            ended => ended,
        }
    }

    /// Repeats the order until each node is recovered, or can't be without a further loss. Any live
    /// node may be the one that recovers it, so all get the order.
    async fn wait(
        &self,
        cluster: &Cluster,
        mut left: Vec<&MemberStatus>,
        losses: &mut BTreeMap<NodeId, Loss>,
    ) -> Result<(), ClientError> {
        while !left.is_empty() {
            let members = cluster.ready_node().await?.cluster().await?.members;
            let live = members.iter().filter(|it| it.standing != Standing::Dead);
            let live: Vec<_> =
                live.map(|it| cluster.entry.at(&it.identity.admin_address)).collect();
            for dead in left.iter().map(|it| it.identity.id) {
                let order = Command::Salvage { dead, start_empty: self.start_empty };
                for reply in join_all(live.iter().map(|node| node.command(order.clone()))).await {
                    if let Ok(Reply::Loss(loss)) = reply {
                        losses.insert(dead, loss);
                    }
                }
            }
            left.retain(|MemberStatus { identity, .. }| {
                members.iter().any(|it| it.identity.id == identity.id)
                    && !losses.get(&identity.id).is_some_and(|loss| self.is_stuck(loss))
            });
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    fn is_stuck(&self, loss: &Loss) -> bool {
        !loss.empty.is_empty() && !self.start_empty
    }

    fn describe(&self, losses: &[Loss]) -> String {
        let mut lines = Vec::new();
        let list = |ranges: &[Range]| -> Vec<_> {
            ranges.iter().map(|it| format!("\tids {} to {}", it.first, it.last)).collect()
        };
        for Loss { node, ranges, actors, since, from_store, empty } in losses {
            let source = if *from_store { "the object store" } else { "what is left of its log" };
            let since = since.map_or_else(|| format!("{node} started"), time);
            if !ranges.is_empty() {
                lines.push(format!(
                    "{} actors of {node} go on from {source}. Those with these ids may have lost \
                     their turns since {since}, and any that were made since are gone:",
                    count(*actors)
                ));
                lines.extend(list(ranges));
            }
            if !empty.is_empty() {
                lines.push(match self.start_empty {
                    true => {
                        format!("Nothing was left of these actors of {node}, which start empty:")
                    }
                    false => format!(
                        "Nothing is left of these actors of {node}, which stay stopped. Restore a \
                         backup, or add --start-empty to give them up:"
                    ),
                });
                lines.extend(list(empty));
            }
        }
        if lines.is_empty() { "No turn had to be given up.".into() } else { lines.join("\n") }
    }
}
