//! Counts each player's open sessions with all of a node's actors.
//!
//! A join takes its place in the count before its turn runs, so joins that come together can't pass the limit. After
//! a visit in which a session has opened or closed, the actor's list replaces the one that was counted.

use std::collections::hash_map::Entry;
use std::sync::{Arc, Mutex, MutexGuard};

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::actor::Actor;
use crate::api::access::SubjectId;
use crate::api::tuning::hosts::MOST_LOTS;
use crate::pool::lock;

type Lot = FxHashMap<SubjectId, usize>;

/// The player of each of some sessions, in order.
pub(crate) type Attendees = SmallVec<[SubjectId; 2]>;

/// A clone is the same, for another thread.
#[derive(Clone, Default)]
pub(crate) struct SessionCounts(Arc<[Mutex<Lot>; MOST_LOTS]>);

impl SessionCounts {
    fn lot_of(&self, player: SubjectId) -> MutexGuard<'_, Lot> {
        lock(&self.0[usize::from(player.lot()) % MOST_LOTS])
    }

    pub(crate) fn of(&self, player: SubjectId) -> usize {
        self.lot_of(player).get(&player).copied().unwrap_or(0)
    }

    fn try_add(&self, player: SubjectId, most: usize) -> bool {
        let mut lot = self.lot_of(player);
        let count = lot.entry(player).or_default();
        let has_room = *count < most;
        *count += usize::from(has_room);
        has_room
    }

    fn remove(&self, player: SubjectId) {
        let mut lot = self.lot_of(player);
        let Entry::Occupied(mut count) = lot.entry(player) else { unreachable!("it was counted") };
        *count.get_mut() -= 1;
        if *count.get() == 0 {
            count.remove();
            let room = 4 * (lot.len() + 1);
            lot.shrink_to(room);
        }
    }
}

/// Sessions that count until this is dropped.
#[derive(Default)]
pub(crate) struct Counted {
    counts: Option<SessionCounts>,
    players: Attendees,
}

impl Counted {
    pub(crate) fn players(&self) -> &[SubjectId] {
        &self.players
    }

    /// Counts one more session, unless its player has `most`. Returns whether it did.
    pub(crate) fn try_add(
        &mut self,
        counts: &SessionCounts,
        player: SubjectId,
        most: usize,
    ) -> bool {
        let is_added = self.counts.get_or_insert_with(|| counts.clone()).try_add(player, most);
        self.players.extend(is_added.then_some(player));
        is_added
    }

    /// Counts these in place of its own and of those that were `joining`. It touches only the counts that change.
    pub(crate) fn replace(&mut self, counts: &SessionCounts, mut joining: Self, new: Attendees) {
        let mut old = std::mem::take(&mut self.players);
        old.append(&mut joining.players);
        if old != new {
            self.counts.get_or_insert_with(|| counts.clone());
            old.sort();
            let mut old = old.into_iter().peekable();
            for &player in &new {
                std::iter::from_fn(|| old.next_if(|it| *it < player))
                    .for_each(|it| counts.remove(it));
                if old.next_if_eq(&player).is_none() {
                    counts.try_add(player, usize::MAX);
                }
            }
            old.for_each(|it| counts.remove(it));
        } else if self.counts.is_none() {
            self.counts = joining.counts.take();
        }
        self.players = new;
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        if let Some(counts) = &self.counts {
            self.players.iter().for_each(|it| counts.remove(*it));
        }
    }
}

impl Actor {
    /// The players of its open sessions. One whose token has expired counts apart, since it may be a thief.
    pub(crate) fn attendees(&self) -> Attendees {
        let open = self.runtime.sessions.all.current().values().filter(|it| it.is_open());
        let mut all: Attendees = open.filter_map(|it| it.player()).collect();
        all.sort_unstable();
        all
    }
}

#[test]
fn a_session_counts_from_its_join_until_its_actor_lacks_it_or_is_gone() {
    let (counts, [eve, ann]) = (SessionCounts::default(), ["eve", "ann"].map(SubjectId::of));
    let (mut room, mut joining) = (Counted::default(), Counted::default());
    let are_added = [eve, eve, eve, ann].map(|it| joining.try_add(&counts, it, 2));
    assert_eq!(are_added, [true, true, false, true]);
    room.replace(&counts, joining, [eve, eve].into());
    assert_eq!([eve, ann].map(|it| counts.of(it)), [2, 0]);
    room.replace(&counts, Counted::default(), Attendees::from_slice(&[ann]));
    assert_eq!([eve, ann].map(|it| counts.of(it)), [0, 1]);
    drop(room);
    assert_eq!(counts.of(ann), 0);
}
