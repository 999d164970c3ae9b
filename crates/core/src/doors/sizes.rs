//! Placing doors by their sizes, which are the numbers of their connections.
//!
//! The plan evens out only the numbers of doors, because that is all that the directory shows.
//! Within it, the node that gives doors away chooses which goes where, by its own doors' sizes and
//! by the connections that the others report. A node that has far more connections than a neighbour
//! also gives it a large door unasked, and the plan then sends a small one back.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use super::plan::Assignment;
use crate::api::door::DoorId;
use crate::context::Context;
use crate::ids::NodeId;
use crate::load::{LoadMessage, PATIENCE};
use crate::peer::Traffic;
use crate::time::Instant;

/// Doors are counted this often, and whenever the node's connections have changed by this fraction.
const COUNT_EVERY: Duration = Duration::from_secs(10);
const NOTABLE_CHANGE: f64 = 0.05;
/// How often a node compares its connections with those of the next few nodes on the ring. It has
/// links to those anyway.
const COMPARE_EVERY: Duration = Duration::from_secs(5);
const NEIGHBOURS: usize = 3;
/// How long a node that was asked for its connections has to answer.
const TIME_TO_ANSWER: Duration = Duration::from_millis(300);
/// A trade of doors must move at least this many connections, and this fraction of the giver's.
const LEAST_GAIN: (u64, f64) = (32, 0.1);

/// How many doors and connections another node has.
#[derive(Debug, Clone, Copy)]
pub(super) struct Holding {
    pub(super) doors: u64,
    pub(super) connections: u64,
}

/// The sizes of the doors that this node serves.
#[derive(Debug, Default)]
pub(super) struct Sizes {
    of: BTreeMap<DoorId, u64>,
    /// When they are next counted, and how many connections the node had at the last count.
    count_at: Instant,
    counted: u64,
}

impl Sizes {
    /// Whether the driver should count the doors now.
    pub(super) fn begin_count(&mut self, cx: &Context, connections: u64) -> bool {
        let change = connections.abs_diff(self.counted) as f64;
        let is_due = cx.is_past(self.count_at) || change > self.counted as f64 * NOTABLE_CHANGE;
        if is_due {
            (self.count_at, self.counted) = (cx.after(COUNT_EVERY), connections);
        }
        is_due
    }

    pub(super) fn note(&mut self, door: DoorId, size: u64) {
        self.of.insert(door, size);
    }

    /// The door has come, or is leaving.
    pub(super) fn forget(&mut self, door: DoorId) {
        self.of.remove(&door);
        self.count_at = Instant::default();
    }

    fn total(&self) -> u64 {
        self.of.values().sum()
    }

    /// Deals the doors of a draining node anew among their planned targets: the largest first, and
    /// each to the target that has fewest connections by then.
    pub(super) fn deal(&self, mine: &mut [Assignment], connections: impl Fn(NodeId) -> u64) {
        let size = |door| self.of.get(&door).copied().unwrap_or(0);
        let mut targets: Vec<_> = mine.iter().map(|it| it.to).collect();
        let mut loads: BTreeMap<_, _> = targets.iter().map(|&it| (it, connections(it))).collect();
        mine.sort_by_key(|it| Reverse(size(it.door)));
        for assignment in mine {
            let emptiest = (0..targets.len()).min_by_key(|&at| loads[&targets[at]]);
            assignment.to = targets.remove(emptiest.expect("there is a target for each door"));
            loads
                .entry(assignment.to)
                .and_modify(|it| *it = it.saturating_add(size(assignment.door)));
        }
    }

    /// The door whose move leaves this node closest to one that has `theirs` connections.
    pub(super) fn evening_door(&self, theirs: u64) -> Option<DoorId> {
        let gap = self.total().saturating_sub(theirs);
        self.of.iter().min_by_key(|(_, size)| gap.abs_diff(2 * **size)).map(|(door, _)| *door)
    }

    /// A door to give to another node, if that evens out their connections whether or not a door
    /// comes back. The other node has one of at most its mean size to send.
    fn door_to_trade(&self, theirs: Holding) -> Option<DoorId> {
        let gap = self.total().saturating_sub(theirs.connections);
        let mean = theirs.connections / theirs.doors.max(1);
        let gain = LEAST_GAIN.0.max((self.total() as f64 * LEAST_GAIN.1) as u64);
        let helps = |size: u64| size >= mean + gain && size + gain <= gap;
        let helpful = self.of.iter().filter(|(_, size)| helps(**size));
        helpful.min_by_key(|(_, size)| gap.abs_diff(2 * (**size - mean))).map(|(door, _)| *door)
    }
}

/// Finds out whether this node has had far more connections than a neighbour for a good while.
#[derive(Debug, Default)]
pub(super) struct Comparison {
    ask_at: Instant,
    judge_at: Option<Instant>,
    /// When to give a door away, if until then every comparison says so.
    due: Option<Instant>,
}

impl Comparison {
    /// A door to give away now, and to whom. `doors_of` counts a node's doors, and says nothing of
    /// a node that should be given none.
    pub(super) fn next_trade(
        &mut self,
        cx: &mut Context,
        sizes: &Sizes,
        doors_of: impl Fn(&Context, NodeId) -> Option<u64>,
    ) -> Option<(DoorId, NodeId)> {
        if cx.is_past(self.ask_at) && sizes.total() >= 2 * LEAST_GAIN.0 {
            (self.ask_at, self.judge_at) =
                (cx.after(COMPARE_EVERY), Some(cx.after(TIME_TO_ANSWER)));
            neighbours(cx).into_iter().for_each(|node| ask(cx, node));
        }
        self.judge_at.take_if(|at| cx.is_past(*at))?;
        let trades = neighbours(cx).into_iter().filter_map(|node| {
            let (doors, connections) = (doors_of(cx, node)?, cx.reports.get(node)?.connections);
            Some((connections, sizes.door_to_trade(Holding { doors, connections })?, node))
        });
        let Some((_, door, node)) = trades.min() else {
            self.due = None;
            return None;
        };
        // The wait is partly random, so that all neighbours of an empty node don't give at once.
        let wait = PATIENCE.mul_f64(1.0 + cx.random.f64() / 2.0);
        self.due.get_or_insert(cx.after(wait));
        self.due.take_if(|due| cx.is_past(*due)).map(|_| (door, node))
    }
}

fn neighbours(cx: &Context) -> Vec<NodeId> {
    let able = cx.view.ring_after(cx.me.id).filter(|it| it.takes_actors());
    able.filter(|it| it.identity().takes_doors).map(|it| it.id()).take(NEIGHBOURS).collect()
}

fn ask(cx: &mut Context, node: NodeId) {
    cx.send(node, Traffic::Load(LoadMessage::Ask));
}

/// Asks the node that is to get a door for its connections, so that the right door can be chosen.
#[derive(Debug, Default)]
pub(super) struct Inquiry(Option<(NodeId, Instant)>);

impl Inquiry {
    /// The node's connections, or `None` while it has yet to answer. A silent one counts as empty.
    pub(super) fn connections_of(&mut self, cx: &mut Context, node: NodeId) -> Option<u64> {
        let asked = self.0.filter(|(asked, at)| *asked == node && !cx.is_past(*at + COMPARE_EVERY));
        let Some((_, at)) = asked else {
            self.0 = Some((node, cx.now.instant));
            ask(cx, node);
            return None;
        };
        let reported = cx.reports.get(node).map(|report| report.connections);
        let connections = reported.or(cx.is_past(at + TIME_TO_ANSWER).then_some(0));
        connections.inspect(|_| self.0 = None)
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddrV4;

    use super::*;

    fn door(number: u16) -> DoorId {
        DoorId(SocketAddrV4::new([10, 0, 0, 1].into(), number))
    }

    fn sizes(sizes: &[u64]) -> Sizes {
        Sizes { of: (0..).map(door).zip(sizes.iter().copied()).collect(), ..Sizes::default() }
    }

    #[test]
    fn a_drain_keeps_large_doors_apart_and_away_from_a_full_node() {
        let plan = |(number, to)| Assignment { door: door(number), from: None, to: NodeId(to) };
        let mut mine = [(0, 1), (1, 2), (2, 1), (3, 3)].map(plan);
        sizes(&[500, 10, 400, 20]).deal(&mut mine, |node| if node.0 == 2 { 900 } else { 0 });
        assert_eq!(mine, [(0, 1), (2, 3), (3, 1), (1, 2)].map(plan));
    }

    #[test]
    fn a_door_is_traded_only_if_that_narrows_the_gap() {
        let trade = |mine: &[u64], doors, connections| {
            sizes(mine).door_to_trade(Holding { doors, connections })
        };
        assert_eq!(trade(&[170, 170, 170, 170], 4, 90), Some(door(0)));
        assert_eq!(trade(&[1300, 1250, 1280, 1310, 1200], 4, 4800), None, "one door more");
        assert_eq!(trade(&[1000, 1000], 1, 1000), None, "twice the doors");
        assert_eq!(trade(&[1000, 0, 0, 0], 4, 0), None, "it would only move the crowd");
        assert_eq!(trade(&[20, 20, 20, 20], 4, 0), None, "too few to matter");
    }
}
