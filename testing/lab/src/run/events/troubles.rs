//! The events that make machines slow and break nothing: `squeeze` and `degrade`.

use std::{collections::HashSet, thread, time::Duration};

use anyhow::{Context, Result, ensure};
use decant_core::api::operator::{MemberStatus, NodeStatus};

use super::{Director, joined};
use crate::{
    clock::{self, Time, seconds},
    cluster::{Lag, retry},
    run::history::{MarkKind, Sickness, Squeeze},
    workload::{Action, Event, Pick, Squeezed},
};

const POLL_EVERY: Duration = Duration::from_millis(250);

impl Director<'_> {
    pub(super) fn squeeze(&self, index: usize, event: &Event) -> Result<()> {
        let Action::Squeeze { what, nodes, share, for_s } = event.action else { return Ok(()) };
        let cluster = self.here()?;
        let victims = match (what, nodes) {
            (Squeezed::Balancer, _) => Vec::new(),
            (Squeezed::Nodes, None) => cluster.running(),
            (Squeezed::Nodes, Some(count)) => self.pick_some(index, count, &Pick::Random)?,
        };
        if self.options.is_control {
            return self.inflict(index, event);
        }
        let cores = self.quota(index, what, share)?;
        let limit = |cores| match what {
            Squeezed::Nodes => victims.iter().try_for_each(|node| cluster.limit_cpu(node, cores)),
            Squeezed::Balancer => cluster.limit_balancer_cpu(cores),
        };
        let from = clock::now();
        limit(Some(cores))?;
        let whom = if victims.is_empty() { "the balancer".into() } else { victims.join(", ") };
        let label = format!("squeeze {whom} to {cores:.3} cores");
        self.count_fault(&label, from);
        clock::sleep_until(from + seconds(for_s));
        limit(None)?;
        self.history.lock().squeezes.push(Squeeze { cores, from, until: clock::now() });
        self.mark(MarkKind::Fault, label, from);
        Ok(())
    }

    /// The cores that each process gets in this event.
    fn quota(&self, index: usize, what: Squeezed, share: f64) -> Result<f64> {
        let earlier = self.population.workload.events[..index].iter();
        let nth = earlier.filter(|event| matches!(event.action, Action::Squeeze { .. })).count();
        if let Some(cores) = self.options.quotas.get(nth) {
            return Ok(*cores);
        }
        // The reading that ends the warm-up may be under way.
        let usual = retry(Duration::from_secs(10), || {
            let cores = self.watch.lock().cores_in_warm_up(what, self.zero);
            cores.context("a squeeze needs a warm-up of a second or more, or --quota")
        })?;
        ensure!(usual > 0.0, "in the warm-up, no such process used any CPU time");
        Ok(share * usual)
    }

    pub(super) fn degrade(&self, index: usize, event: &Event) -> Result<()> {
        let Action::Degrade { nodes, ref pick, delay_ms, loss, for_s } = event.action else {
            return Ok(());
        };
        let (cluster, victims) = (self.here()?, self.pick_some(index, nodes, pick)?);
        // Also in the control, so that its drains pick the same nodes.
        self.stage.degraded.lock().extend(victims.iter().cloned());
        if self.options.is_control {
            self.inflict(index, event)?;
        } else {
            let usual: HashSet<_> = cluster.statuses().iter().flat_map(complaints).collect();
            let (from, lag) = (clock::now(), Lag { delay: seconds(delay_ms / 1e3), loss });
            let until = from + seconds(for_s);
            victims.iter().try_for_each(|node| cluster.degrade(node, Some(lag)))?;
            let label = format!("degrade {}", victims.join(", "));
            self.count_fault(&label, from);
            thread::scope(|scope| {
                let seen = scope.spawn(|| self.follow_sickness(&victims, &usual, from, until));
                clock::sleep_until(until);
                let mended = victims.iter().try_for_each(|node| cluster.degrade(node, None));
                self.mark(MarkKind::Fault, label, from);
                let sickness = joined(seen);
                self.history.lock().sicknesses.push(sickness);
                mended
            })?;
        }
        self.stage.degraded.lock().retain(|node| !victims.contains(node));
        Ok(())
    }

    /// Sees how long it takes until all the victims are named, and until all are empty. `usual` is
    /// what the nodes complained of before.
    fn follow_sickness(
        &self,
        victims: &[String],
        usual: &HashSet<String>,
        from: Time,
        until: Time,
    ) -> Sickness {
        let mut seen = Sickness::default();
        while clock::now() < until && (seen.named.is_none() || seen.emptied.is_none()) {
            let statuses = self.cluster.statuses();
            let news: Vec<_> =
                statuses.iter().flat_map(complaints).filter(|it| !usual.contains(it)).collect();
            let is_named = |node: &String| {
                news.iter().any(|it| it.split(|c: char| !c.is_alphanumeric()).any(|w| w == node))
            };
            if victims.iter().all(is_named) {
                seen.named.get_or_insert(clock::now().since(from));
            }
            if victims.iter().all(|node| self.is_empty(node, &statuses)) {
                seen.emptied.get_or_insert(clock::now().since(from));
            }
            thread::sleep(POLL_EVERY);
        }
        seen
    }

    fn is_empty(&self, node: &String, statuses: &[NodeStatus]) -> bool {
        let has_nothing = |status: &NodeStatus| {
            let replicas = status.drain.as_ref().map_or(0, |drain| drain.replicas_left);
            status.name == *node
                && status.ready
                && status.actors + status.connections + replicas == 0
        };
        let is_kept = |it: &MemberStatus| it.identity.name != *node && it.replicas.contains(node);
        statuses.iter().any(has_nothing)
            && self.cluster.overview().is_ok_and(|all| !all.members.iter().any(is_kept))
    }

    fn pick_some(&self, index: usize, count: usize, pick: &Pick) -> Result<Vec<String>> {
        let mut nodes = Vec::new();
        while nodes.len() < count {
            nodes.push(self.pick(index, nodes.len(), pick, |node| !nodes.contains(node))?);
        }
        Ok(nodes)
    }
}

/// A node's problems and warnings, as `decant status` prints them.
fn complaints(status: &NodeStatus) -> impl Iterator<Item = String> {
    status.problems.iter().chain(&status.warnings).map(|it| format!("{}: {it}", status.name))
}
