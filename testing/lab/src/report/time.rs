//! Where the time of the drains went: their phases, the machine's cores, and the last node.

use std::time::Duration;

use super::{DrainTime, NodeTime, Spread};
use crate::{
    cluster,
    run::{
        Outcome,
        history::{Phases, Subject, Window},
    },
};

/// None if no node was drained.
pub(super) fn drain_time(Outcome { history, watch, .. }: &Outcome) -> Option<DrainTime> {
    let drains = history.windows.iter().filter_map(|it| Some((it, it.phases.as_ref()?)));
    let mut drains = Vec::from_iter(drains);
    drains.sort_by_key(|(window, _)| window.took);
    let last = *drains.last()?;
    // A phase that the lab never saw the end of has lasted as long as its drain.
    let spread = |phase: fn(&Phases) -> Option<Duration>| {
        let ends = drains.iter().map(|(window, phases)| phase(phases).unwrap_or(window.took));
        let mut ends = Vec::from_iter(ends);
        ends.sort();
        let [half_s, most_s, last_s] = [0.5, 0.9, 1.0].map(|it| at_share(&ends, it).as_secs_f64());
        Spread { half_s, most_s, last_s }
    };

    let from = drains.iter().map(|(window, _)| window.from).min()?;
    let mut ends = Vec::from_iter(drains.iter().map(|(window, _)| window.done));
    ends.sort();
    let before = watch.readings.iter().rfind(|reading| reading.at <= from);
    let after = watch.readings.iter().find(|reading| reading.at >= at_share(&ends, 0.9));
    let machine = before.zip(after).and_then(|(before, after)| before.machine.zip(after.machine));
    let machine = machine.into_iter().flat_map(|(before, after)| {
        let parts = [
            ("user", after.user.saturating_sub(before.user)),
            ("kernel", after.kernel.saturating_sub(before.kernel)),
            ("interrupts", after.interrupts.saturating_sub(before.interrupts)),
            ("disk", after.disk.saturating_sub(before.disk)),
            ("idle", after.idle.saturating_sub(before.idle)),
            ("stolen", after.stolen.saturating_sub(before.stolen)),
        ];
        let all = parts.iter().map(|(_, ticks)| ticks).sum::<u64>().max(1);
        parts.map(|(name, ticks)| (name, ticks as f64 / all as f64))
    });
    Some(DrainTime {
        actors: spread(|it| it.actors_gone),
        connections: spread(|it| it.connections_gone),
        replicas: spread(|it| it.replicas_gone),
        safe: spread(|_| None),
        machine: machine.collect(),
        median_node: node_time(at_share(&drains, 0.5))?,
        last_node: node_time(last)?,
    })
}

/// The first of the sorted items by which that share of them is reached.
fn at_share<T: Copy>(sorted: &[T], share: f64) -> T {
    sorted[(sorted.len() as f64 * share).ceil() as usize - 1]
}

fn node_time((window, phases): (&Window, &Phases)) -> Option<NodeTime> {
    let Subject::Node(node, ..) = window.subject else { return None };
    let span = window.took.max(Duration::from_millis(1));
    Some(NodeTime {
        node: cluster::name(node as usize),
        actors: phases.actors,
        connections: phases.connections,
        loop_running: phases.loop_time.map(|it| it.running.div_duration_f64(span)),
        loop_queued: phases.loop_time.map(|it| it.queued.div_duration_f64(span)),
    })
}
