//! The `drain` event.

use std::{collections::BTreeSet, sync::mpsc, thread, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use decant_core::{
    api::operator::{Command, Health, NodeStatus, Refusal, Reply},
    ids::{NodeId, Range},
};
use parking_lot::Mutex;

use super::{Director, OTHER_MACHINE, in_parallel};
use crate::{
    check::Harm,
    clock::{self, Time, seconds},
    cluster::{self, DRAIN_LIMIT, Disk, LoopTime, retry},
    run::{
        history::{MarkKind, Phases, Subject, Window},
        operator::Control,
    },
    workload::{Pick, Then},
};

/// More drains than this are polled less often. A status costs the machine about a millisecond.
const POLLED_AT_FULL_PACE: usize = 3;

/// What the lab has seen of a node since the order to drain it.
#[derive(Default)]
struct Progress {
    ranges: Vec<Range>,
    address_key: decant_core::ids::AddressKey,
    /// For each run of the node, its first and its last count of actors moved.
    moved: Vec<(NodeId, u64, u64)>,
    last: Option<NodeStatus>,
    phases: Phases,
}

enum End {
    Safe,
    Recovered,
    /// Its deadline came first.
    Late,
}

/// An order to drain a node.
#[derive(Clone, Copy)]
struct Order<'a> {
    node: &'a str,
    from: Time,
    deadline: Option<Time>,
}

impl<'a> Order<'a> {
    fn now(node: &'a str, within_s: Option<f64>) -> Self {
        let from = clock::now();
        Self { node, from, deadline: within_s.map(|within_s| from + seconds(within_s)) }
    }
}

impl Director<'_> {
    pub(super) fn drain_nodes(&self, index: usize, at_once: usize, then: Then) -> Result<()> {
        let event = &self.population.workload.events[index];
        let (count, pick, _) = event.action.picks().context("a drain picks")?;
        let picked = Mutex::new(BTreeSet::new());
        in_parallel(count, at_once, |nth| {
            let copied = self.options.windows.iter().find(|w| (w.event, w.nth) == (index, nth));
            clock::sleep_until(self.time(copied.map_or(event.at_s, |window| window.from_s)));
            let mut picked = picked.lock();
            let is_free = |node: &String| !self.stage.draining.lock().contains(node);
            // A node is drained again only if the event has more drains than the cluster has nodes.
            if self.cluster.running().iter().all(|node| picked.contains(node) || !is_free(node)) {
                picked.clear();
            }
            let node = match event.action.hold_point().filter(|_| !self.options.is_control) {
                Some(phase) => self.aim(event, phase, |parked| {
                    let node = self.end_of(parked, pick);
                    self.give(Order::now(&node, event.action.within_s())).map(|_| node)
                })?,
                None => {
                    let is_avoided = |node: &String| {
                        *pick == Pick::Random && self.stage.degraded.lock().contains(node)
                    };
                    let suits =
                        |node: &_| is_free(node) && !picked.contains(node) && !is_avoided(node);
                    self.pick(index, nth, pick, suits)?
                }
            };
            picked.insert(node.clone());
            self.stage.draining.lock().insert(node.clone());
            drop(picked);
            let outcome = match (event.action.control_s(), self.options.is_control) {
                (Some(for_s), _) => {
                    self.pretend_to_drain(index, nth, &node, Some(clock::now() + seconds(for_s)))
                }
                (None, true) => {
                    self.pretend_to_drain(index, nth, &node, copied.map(|w| self.time(w.done_s)))
                }
                (None, false) => self.drain(index, nth, &node, at_once, then),
            };
            if then != Then::Off || !self.options.is_control || event.action.control_s().is_some() {
                self.stage.draining.lock().remove(&node);
            }
            outcome
        })
    }

    /// The one place where the lab tells a node to drain.
    fn give(&self, order: Order) -> Result<Result<Reply, Refusal>> {
        let within =
            |at: Time| Command::DrainWithin { ms: at.since(clock::now()).as_millis() as u64 };
        self.cluster.command(order.node, order.deadline.map_or(Command::Drain, within))
    }

    fn pretend_to_drain(
        &self,
        event: usize,
        nth: usize,
        node: &str,
        done: Option<Time>,
    ) -> Result<()> {
        let (from, status) = (clock::now(), self.cluster.status(node)?);
        clock::sleep_until(done.unwrap_or(from));
        let subject =
            Subject::Node(cluster::number(node)? as u32, status.ranges, status.address_key);
        self.close_window(event, nth, subject, from, Duration::ZERO, (0, None));
        self.mark(MarkKind::Drain, format!("no drain of {node}"), from);
        Ok(())
    }

    fn drain(
        &self,
        event: usize,
        nth: usize,
        node: &str,
        at_once: usize,
        then: Then,
    ) -> Result<()> {
        if let Control::Elsewhere(machines) = self.cluster.control() {
            machines.note_drain(node, event);
        }
        let switch_offs_before = self.switch_offs(node);
        let within_s = self.population.workload.events[event].action.within_s();
        let (order, mut progress) = (Order::now(node, within_s), Progress::default());
        let from = order.from;
        let loop_time = || Some(LoopTime::of(self.here().ok()?.pid(node).ok()?));
        let loop_time_before = loop_time();
        let poll_every = Duration::from_millis(20) * at_once.div_ceil(POLLED_AT_FULL_PACE) as u32;
        let end = self.keep_deadline(order, || self.follow_drain(order, poll_every, &mut progress));
        let took = self.since(from);
        progress.phases.loop_time =
            loop_time().zip(loop_time_before).map(|(now, before)| now.since(before));
        if let Ok(End::Late) = end {
            let drain = progress.last.as_ref().map(|status| &status.drain);
            self.history
                .lock()
                .failures
                .push(format!("{node} wasn't safe by its deadline: {drain:?}"));
        }
        if let Ok(End::Safe | End::Late) = end {
            self.switch_off(node, then, switch_offs_before)?;
        }
        let moved = progress.moved.iter().map(|(_, first, last)| last - first).sum();
        let subject =
            Subject::Node(cluster::number(node)? as u32, progress.ranges, progress.address_key);
        self.close_window(event, nth, subject, from, took, (moved, Some(progress.phases)));
        self.mark(MarkKind::Drain, format!("drain {node}"), from);
        if matches!(end?, End::Safe | End::Late) && then != Then::Off {
            match self.cluster.control() {
                Control::Here(_) if then == Then::Upgrade => self.upgrade(node),
                Control::Here(_) => self.revive(node),
                Control::Elsewhere(_) => self.wait_until_started(node),
            }?;
            self.wait_until_ready(node)?;
        }
        Ok(())
    }

    /// Kills the node at its deadline, however long `follow` waits for an answer just then.
    fn keep_deadline(&self, order: Order, follow: impl FnOnce() -> Result<End>) -> Result<End> {
        let Some(deadline) = order.deadline else { return follow() };
        let (is_following, is_over) = mpsc::channel::<()>();
        let kills_before = self.kills(order.node);
        thread::scope(|scope| {
            scope.spawn(move || {
                let waited = is_over.recv_timeout(deadline.since(clock::now()));
                if waited == Err(mpsc::RecvTimeoutError::Timeout)
                    && self.kills(order.node) == kills_before
                {
                    let _ = self.here().and_then(|cluster| cluster.kill(order.node));
                }
            });
            let end = follow();
            drop(is_following);
            end
        })
    }

    /// How often another event has killed the node.
    fn kills(&self, node: &str) -> u64 {
        match self.cluster.control() {
            Control::Here(_) => self.stage.kills.lock().get(node).copied().unwrap_or(0),
            Control::Elsewhere(machines) => machines.kills(node),
        }
    }

    /// Switches a drained node off, or waits until its own machine has.
    fn switch_off(&self, node: &str, then: Then, switch_offs_before: u64) -> Result<()> {
        // Another machine notes the exact time, but its record is lost if it later loses power.
        let (number, now) = (cluster::number(node)? as u32, clock::now());
        self.history.lock().switch_offs.push(Harm { node: number, from: now, until: now });
        let Control::Here(cluster) = self.cluster.control() else {
            return retry(OTHER_MACHINE, || {
                ensure!(self.switch_offs(node) > switch_offs_before, "{node} wasn't switched off");
                Ok(())
            });
        };
        cluster.switch_off(node, if then == Then::Off { Disk::Empty } else { Disk::Kept })
    }

    /// How often a node's own machine has switched it off.
    fn switch_offs(&self, node: &str) -> u64 {
        match self.cluster.control() {
            Control::Here(_) => 0,
            Control::Elsewhere(machines) => machines.switch_offs(node),
        }
    }

    /// Gives the order, and gives it again whenever the node has refused or forgotten it.
    fn follow_drain(
        &self,
        order: Order,
        poll_every: Duration,
        progress: &mut Progress,
    ) -> Result<End> {
        let Order { node, from, deadline } = order;
        let kills = || self.kills(node);
        let is_late = || deadline.is_some_and(|deadline| clock::now() >= deadline);
        let (kills_before, switch_offs_before, mut refusal) =
            (kills(), self.switch_offs(node), None);
        // Another machine stops its node as soon as that is safe, which may be between two polls.
        let is_off = || self.switch_offs(node) > switch_offs_before;
        while self.since(from) < DRAIN_LIMIT {
            let asked = clock::now();
            if is_off() {
                return Ok(End::Safe);
            } else if kills() != kills_before {
                let is_listed = |id| progress.moved.iter().any(|(run, ..)| *run == id);
                let overview = self.cluster.overview();
                if overview.is_ok_and(|all| !all.members.iter().any(|m| is_listed(m.identity.id))) {
                    return Ok(End::Recovered);
                }
            } else if is_late() {
                return Ok(End::Late);
            } else if let Ok(status) = self.cluster.status(node) {
                self.watch.lock().note(&status, asked);
                if is_off() {
                    return Ok(End::Safe);
                }
                // A node that empties itself has yet to be ordered.
                let is_ordered = status.health.state != Health::Emptying;
                let is_safe = status.drain.as_ref().filter(|_| is_ordered).map(|drain| drain.safe);
                progress.see(status, self.since(from));
                match is_safe {
                    _ if kills() != kills_before || is_late() => {}
                    Some(true) => return Ok(End::Safe),
                    Some(false) => {}
                    None => refusal = self.give(order).ok().and_then(Result::err),
                }
            }
            thread::sleep(poll_every);
        }
        let drain = progress.last.as_ref().map(|status| (&status.drain, &status.moves));
        bail!("the drain of {node} took over {DRAIN_LIMIT:?}: {drain:?}; refusal: {refusal:?}")
    }

    pub(super) fn close_window(
        &self,
        event: usize,
        nth: usize,
        subject: Subject,
        from: Time,
        took: Duration,
        (actors_moved, phases): (u64, Option<Phases>),
    ) {
        let done = clock::now();
        let until = done + self.options.aftermath;
        self.history.lock().windows.push(Window {
            event,
            nth,
            subject,
            from,
            done,
            until,
            took,
            actors_moved,
            phases,
        });
    }
}

impl Progress {
    fn see(&mut self, status: NodeStatus, elapsed: Duration) {
        if let Some(drain) = &status.drain {
            let phases = &mut self.phases;
            (phases.actors, phases.connections) =
                (drain.actors_at_start, drain.connections_at_start);
            for (gone, left) in [
                (&mut phases.actors_gone, drain.actors_left),
                (&mut phases.connections_gone, drain.connections_left),
                (&mut phases.replicas_gone, drain.replicas_left),
            ] {
                *gone = (left == 0).then_some(gone.unwrap_or(elapsed));
            }
        }
        // A move that was on its way in at the order can still add a shard.
        self.address_key = status.address_key;
        for range in &status.ranges {
            if !self.ranges.iter().any(|had| had.contains(range.first) && had.contains(range.last))
            {
                self.ranges.push(*range);
            }
        }
        let moved = status.counters.actors_moved;
        match self.moved.last_mut() {
            Some((run, _, last)) if *run == status.id => *last = moved,
            _ => self.moved.push((status.id, moved, moved)),
        }
        self.last = Some(status);
    }
}
