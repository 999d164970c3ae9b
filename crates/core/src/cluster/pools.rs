//! Which kinds prefer which pools, and which nodes are in those.
//!
//! A pool changes no id, and nothing of it is stored. Each awake group of such a kind is cut out as a shard of
//! its own, and moves to the pool as any shard moves. `journal/pools.md` has the other designs.

use std::collections::BTreeMap;
use std::sync::Arc;

use decant_wire::Address;

use super::members::Member;
use super::records::ShardRecord;
use crate::ids::NodeId;

/// The name of a pool.
pub(crate) type Pool = Arc<str>;

/// The pool of each kind that prefers one.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Preferences(pub(crate) BTreeMap<String, Pool>);

impl Preferences {
    /// A group lives in its anchor's pool.
    pub(crate) fn of(&self, actor: &Address) -> Option<&Pool> {
        self.0.get(actor.group().split_once('/')?.0)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Pools {
    pub(crate) preferences: Preferences,
    /// A canary is in no pool, and neither is a node whose pool no kind prefers.
    nodes: BTreeMap<NodeId, Pool>,
    /// How many active nodes are [dedicated](Self::is_dedicated).
    pub(super) dedicated: usize,
}

impl Pools {
    /// The newest release decides for all nodes, or two releases would send an actor back and forth.
    pub(super) fn of(members: &[Member]) -> Self {
        if !members.iter().any(|it| it.prefers_pools) {
            return Self::default();
        }
        let members = || members.iter().filter(|it| !it.is_canary);
        let active = || members().filter(|it| it.takes_actors());
        let newest = active().map(Member::identity).max_by_key(|it| (it.game_version, &it.pools));
        let kinds = newest.into_iter().flat_map(|it| &it.pools);
        let preferences =
            Preferences(kinds.map(|(kind, pool)| (kind.clone(), pool.as_str().into())).collect());
        let nodes = BTreeMap::from_iter(members().filter_map(|member| {
            let name = member.identity().pool.as_deref()?;
            Some((member.id(), preferences.0.values().find(|it| ***it == *name)?.clone()))
        }));
        let is_pooled = |it: &&Member| nodes.contains_key(&it.id());
        let has_others = active().any(|it| it.is_well() && !is_pooled(&it));
        let dedicated = active().filter(|it| has_others && is_pooled(it)).count();
        Self { preferences, nodes, dedicated }
    }

    /// Whether any node is in a pool that a kind prefers.
    pub(crate) fn are_used(&self) -> bool {
        !self.nodes.is_empty()
    }

    pub(crate) fn of_node(&self, node: NodeId) -> Option<&Pool> {
        self.nodes.get(&node)
    }

    /// Where a shard should go if its owner drains or has died. The directory is enough to tell, and a
    /// wrong guess costs one more move.
    pub(crate) fn of_shard(&self, shard: ShardRecord) -> Option<&Pool> {
        self.of_node(shard.owner).filter(|_| shard.range.is_one_group())
    }

    /// Whether the node runs only its pool's actors. It does while any node without a pool can run the others.
    pub(crate) fn is_dedicated(&self, node: NodeId) -> bool {
        self.dedicated > 0 && self.nodes.contains_key(&node)
    }

    /// Whether actors that prefer this pool, or none, belong on the node.
    pub(crate) fn suits(&self, node: NodeId, pool: Option<&Pool>) -> bool {
        pool.map_or(!self.is_dedicated(node), |pool| self.of_node(node) == Some(pool))
    }
}
