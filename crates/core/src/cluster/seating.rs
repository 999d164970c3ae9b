//! Where the clients of each actor should connect, so that their messages cross no link.
//!
//! That is a door of the actor's node, or without doors the node itself. So that a drain needn't part the two, the
//! ids are divided into equal *cells*, one for each door, and shards go wherever their cell's door goes. That node is
//! their *home*. Cells are kept only if the doors' plan can even out the actors too.

use std::sync::Arc;

use decant_wire::Address;
use rustc_hash::FxHashMap;

use super::door_record::DoorRecord;
use super::records::{MemberRecord, ShardRecord};
use super::routes::Route;
use super::view::{Member, View};
use crate::api::config::{Config, Identity};
use crate::api::door::{DoorId, DoorPool};
use crate::api::game::Seats;
use crate::api::tuning::placement::{LEAST_CELLS, NOTHING};
use crate::ids::{ActorId, AddressKey, NodeId, Range};
use crate::version::Since;

/// A copy of what the view says about seats, which turns can read too. It is empty if there are none.
#[derive(Debug, Default)]
pub(crate) struct Seating {
    /// What an actor tells a gateway if it has a seat for a client.
    pub(crate) offer: Since<20, ()>,
    /// The count of the view's updates when this was made.
    pub(crate) updates: u64,
    key: AddressKey,
    pool: DoorPool,
    shards: Vec<ShardRecord>,
    /// Each cell's door, if that has a node.
    cells: Vec<Option<DoorRecord>>,
    active: FxHashMap<NodeId, (Arc<MemberRecord>, Vec<DoorRecord>)>,
}

/// Where an actor's clients should connect.
pub(crate) struct Seat {
    pub(crate) node: NodeId,
    pub(crate) url: String,
    /// Whether that is a door on its way there, which may be bringing the client along.
    pub(crate) is_moving: bool,
}

impl Seating {
    /// Behind a front or a load balancer no URL leads to one node, so there are no seats.
    pub(crate) fn is_wanted(me: &Identity, config: &Config) -> bool {
        me.has_seats && config.front.is_none() && config.balancer.is_none()
    }

    pub(crate) fn of(view: &View, me: &Identity, config: &Config) -> Self {
        let entry = |it: &Member| (it.id(), (it.record.clone(), Vec::new()));
        let mut active = FxHashMap::from_iter(view.active().map(entry));
        let mut doors: Vec<DoorId> = config.doors.doors.clone();
        doors.sort();
        // This node lacks the public name of a door that it doesn't list, and that door may be due to fall empty.
        for door in view.doors().filter(|it| doors.binary_search(&it.door).is_ok()) {
            active.entry(door.owner).and_modify(|(_, doors)| doors.push(*door));
        }
        let cores = || view.active().map(|it| it.identity().cores.max(1));
        let agrees =
            |it: &Identity| it.has_seats && it.takes_doors && it.terms.doors == me.terms.doors;
        let are_enough =
            cores().min().unwrap_or(0) * doors.len() >= LEAST_CELLS * cores().sum::<usize>();
        let follows_shares = config.rebalance && !view.pools.are_used();
        if !(follows_shares && are_enough && view.active().map(Member::identity).all(agrees)) {
            doors.clear();
        }
        Self {
            offer: Since::new(view.version(), ()),
            updates: view.updates,
            key: view.address_key(),
            pool: config.doors.clone(),
            shards: view.shards().copied().collect(),
            cells: doors
                .into_iter()
                .map(|it| view.door(it).filter(|it| !it.is_retired()))
                .collect(),
            active,
        }
    }

    pub(crate) fn keeps_cells(&self) -> bool {
        !self.cells.is_empty()
    }

    /// Whether every cell has a home.
    pub(crate) fn is_complete(&self) -> bool {
        self.cells.iter().all(Option::is_some)
    }

    /// Cuts a shard where its home changes. A door that was never placed is no home. The shard of a single group
    /// has none either, since it was placed apart on purpose.
    pub(crate) fn homes(&self, range: Range) -> Vec<(Range, Option<NodeId>)> {
        if !self.keeps_cells() || range.share() < NOTHING {
            return vec![(range, None)];
        }
        let (mut pieces, count) = (Vec::<(Range, _)>::new(), self.cells.len());
        for cell in cell_of(range.first, count)..=cell_of(range.last, count) {
            let (whole, home) = (ids_of(cell, count), self.cells[cell].map(|it| it.owner));
            let (first, last) = (whole.first.max(range.first), whole.last.min(range.last));
            match pieces.last_mut() {
                Some((before, same)) if *same == home => before.last = last,
                _ => pieces.push((Range { first, last }, home)),
            }
        }
        pieces
    }

    fn shard(&self, actor: ActorId) -> Option<&ShardRecord> {
        self.shards[..self.shards.partition_point(|it| it.range.first <= actor)].last()
    }

    /// Whether the actor's node is neither draining nor dead.
    pub(crate) fn stays(&self, actor: ActorId) -> bool {
        self.shard(actor).is_some_and(|it| self.active.contains_key(&it.owner))
    }

    /// The actor's seat. While the actor is on its way home, that is already there.
    pub(crate) fn seat(&self, actor: ActorId) -> Option<Seat> {
        self.seat_by(actor, (*self.shard(actor)?).into())
    }

    /// The same by a route, which may be newer than this copy of the view.
    pub(crate) fn seat_by(&self, actor: ActorId, shard: Route) -> Option<Seat> {
        let is_canary =
            |node| self.active.get(&node).is_some_and(|it| it.0.identity.canary_share().is_some());
        let leads_home = |door: &DoorRecord| {
            let is_apart = shard.range.share() < NOTHING || is_canary(shard.owner);
            door.owner == shard.owner || !(is_apart || is_canary(door.owner))
        };
        let own_door = self.cells.get(cell_of(actor, self.cells.len())).copied().flatten();
        let door = match own_door.filter(leads_home) {
            Some(door) => door,
            None => match self.active.get(&shard.owner)? {
                (record, _) if self.pool.doors.is_empty() => {
                    let url = record.identity.client_url.clone();
                    return Some(Seat { node: shard.owner, url, is_moving: false });
                }
                (_, doors) => doors[((actor.0 >> 64) as usize).checked_rem(doors.len())?],
            },
        };
        let (url, is_moving) = (self.pool.url(door.door), door.source.is_some());
        Some(Seat { node: door.owner, url, is_moving })
    }
}

impl Seats for Seating {
    fn url_of(&self, actor: &Address) -> Option<String> {
        Some(self.seat(self.key.id_of(actor))?.url)
    }
}

/// Only the high half of an id counts, so a group is in one cell.
fn cell_of(actor: ActorId, cells: usize) -> usize {
    (((actor.0 >> 64) * cells as u128) >> 64) as usize
}

fn ids_of(cell: usize, cells: usize) -> Range {
    let start = |cell: usize| ((cell as u128) << 64).div_ceil(cells as u128) << 64;
    Range { first: ActorId(start(cell)), last: ActorId(start(cell + 1).wrapping_sub(1)) }
}

#[test]
fn each_id_is_in_the_one_cell_whose_range_has_it() {
    for cells in [1, 3, 36, 64, 4000] {
        let ranges = Vec::from_iter((0..cells).map(|cell| ids_of(cell, cells)));
        assert_eq!((ranges[0].first, ranges[cells - 1].last), (Range::ALL.first, Range::ALL.last));
        assert!(ranges.windows(2).all(|pair| pair[0].precedes(pair[1])));
        for (cell, range) in ranges.into_iter().enumerate() {
            assert_eq!([range.first, range.last].map(|id| cell_of(id, cells)), [cell; 2]);
        }
    }
}
