//! Spreads the work of recoveries: who coordinates each, and who gets its shards.
//!
//! When many nodes die together, their coordinators don't know of each other's choices, and would all pick the
//! same few nodes. So each dead node then has targets of its own, who get its shards in large parts.
//! Balancing evens the rest out later.

use crate::api::config::Identity;
use crate::api::operator::Standing;
use crate::api::tuning::liveness::WATCHERS;
use crate::cluster::shares;
use crate::cluster::view::{Member, View};
use crate::ids::NodeId;

/// Whether the dead members are too many to recover each as if it were the only one.
fn are_many_dead(view: &View) -> bool {
    view.member_count() - view.totals.living > WATCHERS
}

/// Whether many are dead, and some of them still own shards. Removing a record then would change the
/// coordinators and the targets of the others.
pub(super) fn is_under_way(view: &View) -> bool {
    let owns_shards =
        |it: &Member| it.standing == Standing::Dead && view.holding(it.id()).owned > 0;
    are_many_dead(view) && view.members().any(owns_shards)
}

/// The active node that has started under the name of `dead`.
fn next_run<'a>(view: &'a View, dead: &Identity) -> Option<&'a Member> {
    view.member(view.live_id(&dead.name)?).filter(|it| it.standing == Standing::Active)
}

/// The node that coordinates the recovery of `dead`: as a rule, the next on the ring. Each node pings those
/// just before it, so it knows when one of them can't do it and must be passed over.
///
/// Many deaths leave long gaps in the ring. So then the dead node's next run does it, or else its watchers
/// take turns.
pub(super) fn coordinator(
    view: &View,
    dead: &Identity,
    is_passed_over: impl Fn(NodeId) -> bool,
) -> Option<NodeId> {
    let are_many_dead = are_many_dead(view);
    let (after, turn) = match next_run(view, dead).filter(|_| are_many_dead) {
        Some(run) if run.is_well() && !is_passed_over(run.id()) => return Some(run.id()),
        Some(run) => (run.id(), 0),
        None => (dead.id, if are_many_dead { dead.id.0 as usize % WATCHERS } else { 0 }),
    };
    let working = || view.ring_after(after).filter(|it| it.is_working());
    let next = |able: fn(&Member) -> bool| {
        let mut candidates = working().skip(turn).chain(working().take(turn));
        candidates.find(|member| able(member) && !is_passed_over(member.id()))
    };
    next(|it| it.takes_actors() && it.is_well())
        .or_else(|| next(Member::takes_actors))
        .or_else(|| next(Member::is_working))
        .map(Member::id)
}

/// The node that coordinates as well while the next run of `dead` has no log. That run may be cut off, with all
/// that died, and would say so only after seconds.
///
/// It is one that has kept the dead node's log and has outlived it. After a stop of all nodes there is none, so
/// the first nodes to be ready don't take on the recoveries of all.
pub(super) fn surviving_keeper(view: &View, dead: &Member) -> Option<NodeId> {
    next_run(view, dead.identity()).filter(|run| are_many_dead(view) && !run.is_working())?;
    dead.replica_nodes().find(|it| view.member(*it).is_some_and(Member::is_working))
}

/// The nodes that should get a dead node's shards.
#[derive(Debug)]
pub(super) struct Targets {
    pub(super) nodes: Vec<NodeId>,
    /// The share of all ids that each piece should have.
    pub(super) part: f64,
}

impl Targets {
    /// A node that has restarted takes its own shards back. Many others deal the active nodes out among them,
    /// each those of its own pool if there are any.
    pub(super) fn of(view: &View, dead: &Identity) -> Option<Self> {
        if let Some(run) = next_run(view, dead) {
            return Some(Self {
                nodes: vec![run.id()],
                part: shares::of_a_host(view).unwrap_or(1.0),
            });
        }
        if !are_many_dead(view) {
            return None;
        }
        let all_dead = view.members().filter(|it| it.standing == Standing::Dead);
        let all_dead = Vec::from_iter(all_dead.map(Member::id));
        let mut active = Vec::from_iter(view.active().map(Member::id));
        let suits = |node: &NodeId| view.pools.suits(*node, view.pools.of_node(dead.id));
        if active.iter().any(suits) {
            active.retain(suits);
        }
        let place = all_dead.binary_search(&dead.id).ok()?.checked_rem(active.len())?;
        let nodes = Vec::from_iter(active.iter().copied().skip(place).step_by(all_dead.len()));
        let part = 1.0 / (active.len() + all_dead.len()) as f64 / nodes.len() as f64;
        // A node that gets several nodes' shards has enough large pieces for all its hosts.
        let large = shares::of_a_host(view).filter(|_| all_dead.len() > active.len());
        let most = large.unwrap_or_else(|| shares::grain(view));
        Some(Self { nodes, part: part.max(shares::move_unit(view)).min(most) })
    }
}
