//! `salvage`.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use clap::Args;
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
        let mut losses = BTreeMap::<_, Reports>::new();
        let ended = interruptible(async {
            let waited = timeout(self.timeout.into(), self.wait(cluster, dead, &mut losses)).await;
            let late = "some actors don't run yet; `decant status` says why";
            waited.map_err(|_| Kind::TimedOut.because(late))?
        });
        let ended = ended.await;
        let losses: Vec<_> = losses.into_values().flat_map(|it| it.losses).collect();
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
        dead: Vec<&MemberStatus>,
        losses: &mut BTreeMap<NodeId, Reports>,
    ) -> Result<(), Failure> {
        let (mut left, mut asked, mut answered) = (dead.clone(), BTreeMap::new(), BTreeSet::new());
        while !left.is_empty() {
            let members = cluster.ready_node().await?.cluster().await?.members;
            let live = members.iter().filter(|it| it.standing != Standing::Dead);
            let live: Vec<_> = live.map(|it| &it.identity).collect();
            asked.extend(live.iter().map(|it| (it.id, it.name.clone())));
            let nodes: Vec<_> = live.iter().map(|it| cluster.entry.at(&it.admin_address)).collect();
            answered = live.iter().map(|it| it.id).collect();
            for dead in left.iter().map(|it| it.identity.id) {
                let order = Command::Salvage { dead, start_empty: self.start_empty };
                let replies = join_all(nodes.iter().map(|node| node.command(order.clone()))).await;
                let mut reported = Vec::new();
                for (node, reply) in live.iter().zip(replies) {
                    match reply {
                        Ok(Reply::Loss(loss)) => reported.push(loss),
                        Ok(_) => {}
                        Err(_) => _ = answered.remove(&node.id),
                    }
                }
                losses.entry(dead).or_default().add(reported);
            }
            left.retain(|MemberStatus { identity, .. }| {
                members.iter().any(|it| it.identity.id == identity.id)
                    && !losses[&identity.id].losses.iter().any(|loss| self.is_stuck(loss))
            });
            sleep(POLL_INTERVAL).await;
        }
        // Only the node that has worked a loss out knows of it.
        asked.retain(|id, _| !answered.contains(id));
        match dead.iter().find(|it| !losses[&it.identity.id].name_all_of(it.share)) {
            Some(dead) if !asked.is_empty() => Err(Kind::Failed.because(format!(
                "more actors of {} may have lost turns than are listed, since {} stopped answering; look \
                 for \"an operator has accepted a loss\" in the log there",
                dead.identity.name,
                Vec::from_iter(asked.into_values()).join(" and ")
            ))),
            _ => Ok(()),
        }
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

/// What is said of one dead node. If another node takes its recovery over, that reports only on the actors
/// which are still stopped, and perhaps from less than the first one had.
#[derive(Default)]
struct Reports {
    heard: Vec<Loss>,
    /// The same, without what another report has said, or has made untrue.
    losses: Vec<Loss>,
}

impl Reports {
    /// Takes in one round of answers, in which nothing says which is the newest.
    fn add(&mut self, mut reported: Vec<Loss>) {
        reported.retain(|it| !self.heard.contains(it));
        self.heard.extend(reported.clone());
        for old in &mut self.losses {
            old.empty.retain(|range| !reported.iter().any(|it| covers(&it.ranges, range)));
        }
        for mut new in reported {
            let all_empty = Vec::from_iter(self.losses.iter().flat_map(|it| it.empty.clone()));
            new.empty.retain(|range| !covers(&all_empty, range));
            let is_said = |range| {
                self.losses.iter().any(|it| it.since <= new.since && covers(&it.ranges, range))
            };
            if new.ranges.iter().all(is_said) {
                (new.ranges, new.actors) = (Vec::new(), 0);
            }
            self.losses.push(new);
        }
        self.losses.retain(|it| !it.ranges.is_empty() || !it.empty.is_empty());
    }

    /// Whether they are about that much of all ids.
    fn name_all_of(&self, share: f64) -> bool {
        let named = self.losses.iter().flat_map(|it| it.ranges.iter().chain(&it.empty));
        let mut named = Vec::from_iter(named.copied());
        named.sort_by_key(|it| (it.first, Reverse(it.last)));
        named.dedup_by(|next, last| covers(&[*last], next));
        named.iter().map(|it| it.share()).sum::<f64>() >= share - 1e-9
    }
}

/// A recovery splits shards, so a later report may have only a part of a range.
fn covers(ranges: &[Range], part: &Range) -> bool {
    ranges.iter().any(|it| it.contains(part.first) && it.contains(part.last))
}

#[cfg(test)]
mod tests {
    use decant_core::time::WallTime;

    use super::*;

    /// The ids are cut into quarters, which go by their numbers.
    fn loss(ranges: &[usize], empty: &[usize], since: u64) -> Loss {
        let quarters = |all: &[usize]| all.iter().map(|it| Range::ALL.parts(0.25)[*it]).collect();
        let (actors, since) = (ranges.len() as u64, Some(WallTime(since)));
        let (ranges, empty) = (quarters(ranges), quarters(empty));
        Loss { node: "n1".into(), ranges, actors, since, from_store: true, empty }
    }

    fn after(rounds: &[&Loss]) -> Reports {
        let mut reports = Reports::default();
        rounds.iter().for_each(|it| reports.add(vec![Loss::clone(it)]));
        reports
    }

    #[test]
    fn a_later_report_adds_to_the_first_and_does_not_replace_it() {
        let first = loss(&[0, 1, 2], &[], 5);
        assert_eq!(
            after(&[&first, &first, &loss(&[2], &[], 5)]).losses,
            std::slice::from_ref(&first)
        );
        let part = Loss { ranges: first.ranges[1].parts(0.125), ..first.clone() };
        assert_eq!(after(&[&first, &part]).losses, std::slice::from_ref(&first));
        for more in [loss(&[2], &[], 4), loss(&[2, 3], &[], 5), loss(&[], &[2], 5)] {
            assert_eq!(after(&[&first, &more, &first]).losses, [first.clone(), more]);
        }
    }

    #[test]
    fn a_range_that_is_salvaged_after_all_is_no_longer_called_empty() {
        let (first, second) = (loss(&[0], &[1], 5), loss(&[1], &[], 5));
        assert_eq!(after(&[&first, &second, &first]).losses, [loss(&[0], &[], 5), second]);
    }

    #[test]
    fn it_shows_if_the_first_report_was_never_heard() {
        let reports = after(&[&loss(&[1], &[2], 5), &loss(&[1], &[], 4)]);
        assert_eq!([0.5, 0.75].map(|share| reports.name_all_of(share)), [true, false]);
    }
}
