//! The sessions whose messages found a queue on the way to their actor full.
//!
//! They are asked to send again together, and the nearest gateway answers first. If the room went to
//! whoever is first, a distant player would get none for as long as a near one floods. So room is
//! set aside for one message of each of those that were served longest ago. That time is kept with
//! the session, so a move of the actor costs nobody its place.

use std::collections::BTreeMap;

use crate::ids::SessionId;
use crate::time::WallTime;

#[derive(Debug, Default)]
pub(crate) struct WaitingLine {
    places: BTreeMap<SessionId, Place>,
}

#[derive(Debug)]
struct Place {
    /// The message that was turned away, and its weight.
    seq: u64,
    weight: usize,
    has_room: bool,
}

impl WaitingLine {
    /// Whether a message gets in, which it does anyway if it `fits`. If not, its session waits in line.
    pub(crate) fn admits(&mut self, id: SessionId, seq: u64, weight: usize, fits: bool) -> bool {
        // What follows the awaited message is of no use before that has come.
        let place = self.places.get(&id).filter(|place| seq <= place.seq);
        let admits = fits || place.is_some_and(|place| place.has_room);
        if !admits {
            self.places.entry(id).or_insert(Place { seq, weight, has_room: false });
        } else if place.is_some() {
            self.places.remove(&id);
        }
        admits
    }

    /// Sets `room` aside for the first in line. Those whose messages aren't awaited leave it.
    pub(crate) fn set_aside(
        &mut self,
        mut room: usize,
        awaited_since: impl Fn(SessionId, u64) -> Option<WallTime>,
    ) {
        self.places.retain(|id, place| awaited_since(*id, place.seq).is_some());
        let mut line: Vec<_> = self.places.iter_mut().collect();
        line.sort_by_cached_key(|(id, place)| awaited_since(**id, place.seq));
        for (_, place) in line {
            place.has_room = room > 0;
            room = room.saturating_sub(place.weight);
        }
    }
}
