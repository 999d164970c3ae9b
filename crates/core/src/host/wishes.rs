//! The groups whose anchors are awake and prefer a pool, as a sweep has found them.

use decant_wire::Address;

use crate::api::tuning::placement::GROUPS_AT_ONCE;
use crate::cluster::pools::{Pool, Preferences};
use crate::ids::{ActorId, Range};

/// The groups of one shard that prefer one pool.
#[derive(Clone)]
pub(crate) struct Wish {
    pub(crate) pool: Pool,
    /// The first few of them.
    pub(crate) groups: Vec<Range>,
    /// How many of all were here in the sweep before, too.
    pub(crate) lasting: u64,
}

/// In the order of their ids, each with its anchor, and whether it is lasting.
#[derive(Debug, Default)]
pub(crate) struct Wishes(Vec<(ActorId, Pool, bool)>);

impl Wishes {
    /// Adds an actor whose id is above all so far. A member counts for nothing, since a player may start its own beside
    /// any number of anchors, also those that don't exist.
    pub(super) fn push(&mut self, id: ActorId, actor: &Address, all: &Preferences, last: &Self) {
        let group = Range::group(id);
        if let Some(pool) = all.of(actor)
            && !actor.is_member()
            && self.0.last().is_none_or(|it| !group.contains(it.0))
        {
            self.0.push((id, pool.clone(), !last.slice(group).is_empty()));
        }
    }

    pub(super) fn within(&self, range: Range) -> Vec<Wish> {
        let mut wishes: Vec<Wish> = Vec::new();
        for (id, pool, is_lasting) in self.slice(range) {
            let place = wishes.iter().position(|it| it.pool == *pool).unwrap_or_else(|| {
                wishes.push(Wish { pool: pool.clone(), groups: Vec::new(), lasting: 0 });
                wishes.len() - 1
            });
            let (wish, group) = (&mut wishes[place], range.group_of(*id));
            wish.groups.extend((wish.groups.len() < GROUPS_AT_ONCE).then_some(group));
            wish.lasting += u64::from(*is_lasting);
        }
        wishes
    }

    fn slice(&self, range: Range) -> &[(ActorId, Pool, bool)] {
        let before = self.0.partition_point(|it| it.0 < range.first);
        &self.0[before..self.0.partition_point(|it| it.0 <= range.last)]
    }
}
