//! Which node an event hits, and at which step of a move.

use std::{collections::HashMap, time::Duration};

use anyhow::{Context, Result, ensure};
use decant_core::api::operator::{NodeStatus, Parked, Phase};

use super::{ARM_AHEAD, Director, before};
use crate::{
    check::Hold,
    clock,
    cluster::retry,
    run::operator::Control,
    workload::{Event, Pick, Purpose},
};

/// How long an event waits for a node or a move that suits it, if the duration is over by then.
const PATIENCE: Duration = Duration::from_secs(30);

impl Director<'_> {
    /// Picks an event's `nth` node among the unharmed ones that `suits` allows.
    pub(super) fn pick(
        &self,
        event: usize,
        nth: usize,
        pick: &Pick,
        suits: impl Fn(&String) -> bool,
    ) -> Result<String> {
        retry(PATIENCE, || {
            let mut random = self.population.draws.of(Purpose::Event, [event as u64, nth as u64]);
            let mut nodes = self.cluster.unharmed();
            nodes.retain(|node| suits(node) && Some(node) != self.options.spared.as_ref());
            if *pick == Pick::Random && !nodes.iter().all(|node| self.awaits_a_fault(node)) {
                nodes.retain(|node| !self.awaits_a_fault(node));
            }
            let picked = match pick {
                // The control has no moves to pick from.
                Pick::Random | Pick::MoveSource | Pick::MoveTarget => random.choice(nodes),
                Pick::Zone => {
                    let zones = self.population.workload.cluster.zones.map_or(1, usize::from);
                    let number = |node: &String| crate::cluster::number(node);
                    nodes.into_iter().find(|node| number(node).is_ok_and(|it| it % zones == 0))
                }
                Pick::Busiest => {
                    let watch = self.watch.lock();
                    nodes.into_iter().max_by_key(|node| watch.recent_turns.get(node))
                }
                Pick::Hosting(block) => {
                    let mut slots = random.choose_multiple(self.population.slots_of(block), 256);
                    random.shuffle(&mut slots);
                    let actors: Vec<_> =
                        slots.iter().map(|slot| self.backend.current(*slot).address()).collect();
                    let hosts = self.cluster.locate(&actors)?.into_iter().map(|at| at.node);
                    let suited = hosts.filter(|host| nodes.contains(host));
                    suited.min_by_key(|host| self.awaits_a_fault(host))
                }
            };
            picked.with_context(|| format!("no node suits {pick:?}"))
        })
    }

    /// Other machines time their own faults, and one would miss a node that is switched off just then.
    fn awaits_a_fault(&self, node: &str) -> bool {
        matches!(self.cluster.control(), Control::Elsewhere(machines) if machines.awaits_a_fault(node))
    }

    /// Parks a move at `phase`, and keeps it there until `land` has done its work.
    pub(super) fn aim<T>(
        &self,
        event: &Event,
        phase: Phase,
        land: impl FnOnce(&Parked) -> Result<T>,
    ) -> Result<T> {
        let at = self.time(event.at_s);
        clock::sleep_until(before(at, ARM_AHEAD));
        let _turn = self.stage.aiming.lock();
        let (armed, mut unparked_at, mut frozen) = (clock::now(), HashMap::new(), None);
        let outcome = (|| {
            self.here()?.arm(phase)?;
            clock::sleep_until(at);
            let rest = self.time(self.population.workload.duration_s).since(clock::now());
            let parked = self.here()?.park_noting(phase, rest.max(PATIENCE), &mut unparked_at)?;
            let holder = match phase {
                Phase::Prepared | Phase::Fenced | Phase::Sockets => &parked.source,
                Phase::Transferred | Phase::Claiming | Phase::Claimed => &parked.target,
            };
            // No deadline ends a parked move, so if it is still there, the fault will find it.
            let still = retry(PATIENCE, || self.cluster.status(holder))?;
            ensure!(
                parked.phase == phase && still.parked.as_ref() == Some(&parked),
                "the fault missed {parked:?}"
            );
            let from = unparked_at.get(holder).copied().unwrap_or(armed);
            frozen = self.parked_door(&still).map(|door| (door, from));
            land(&parked)
        })();
        self.here()?.unpark()?;
        if let Some((door, from)) = frozen {
            let until = clock::now();
            self.say(&format!("{door} was parked for at most {:.2?}", until.since(from)));
            self.history.lock().holds.push(Hold { from, until, door });
        }
        outcome
    }

    /// The URL of the door whose batch a node has parked, if its status leaves no doubt which.
    fn parked_door(&self, status: &NodeStatus) -> Option<String> {
        let parked = status.parked.as_ref().filter(|parked| parked.phase == Phase::Sockets)?;
        let cluster = self.here().ok()?;
        let mut doors = cluster.door_addresses();
        doors.retain(|door| {
            let step = format!("door {door} sockets");
            status.moves.iter().any(|it| it.step == step && it.peer == parked.target)
        });
        if let [door] = doors[..] { Some(cluster.url(door)) } else { None }
    }

    /// The end of a parked move that a pick means, or the other if that one is spared.
    pub(super) fn end_of(&self, Parked { source, target, .. }: &Parked, pick: &Pick) -> String {
        let (meant, other) =
            if *pick == Pick::MoveSource { (source, target) } else { (target, source) };
        if Some(meant) == self.options.spared.as_ref() { other } else { meant }.clone()
    }
}
