//! The records of format 8, and their conversion to today's. [`crate::actor::format8`] says how that works.

use serde::{Deserialize, Serialize};

use super::record::{self, Piece};
use crate::actor::format8::Anchor;
use crate::encoding::recode;
use crate::ids::{ActorId, Generation, Range};
use crate::load::Profile;
use crate::object_layout::{Extent, ObjectId};
use crate::time::WallTime;

#[derive(Deserialize)]
pub(crate) enum Record<'a> {
    Piece(#[serde(borrow)] Piece<'a>),
    Stored(ActorId, Place),
    Gone(ActorId),
    Hold { range: Range, generation: Generation },
    Clear(Range),
    Checkpoint { index: Vec<ObjectId>, holds: Vec<(Range, Generation)> },
    Loads(Profile),
    Reopened { next_checkpoint: u32 },
}

impl<'a> Record<'a> {
    pub(crate) fn convert(self) -> postcard::Result<record::Record<'a>> {
        use record::Record as New;
        Ok(match self {
            Self::Piece(piece) => New::Piece(piece),
            Self::Stored(actor, place) => New::Stored(actor, recode(&place.without_own_time())?),
            Self::Gone(actor) => New::Gone(actor),
            Self::Hold { range, generation } => New::Hold { range, generation },
            Self::Clear(range) => New::Clear(range),
            Self::Checkpoint { index, holds } => New::Checkpoint { index, holds },
            Self::Loads(profile) => New::Loads(profile),
            Self::Reopened { next_checkpoint } => New::Reopened { next_checkpoint },
        })
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Place {
    first: Extent,
    more: Vec<Extent>,
    wake: Wake,
}

#[derive(Serialize, Deserialize)]
enum Wake {
    Now,
    Later(Sleep),
    Never,
}

#[derive(Serialize, Deserialize)]
#[expect(dead_code, reason = "the last field is only read past")]
struct Sleep {
    due: Option<WallTime>,
    parked: u32,
    own_time: WallTime,
    #[serde(skip_serializing)]
    wall_time: WallTime,
    #[serde(skip_serializing)]
    anchor: Option<Anchor>,
}

impl Place {
    /// One machine's clock could set an actor's time, so the cluster's must not go on from that. An actor
    /// whose time was ahead wakes as much sooner, and is then set back.
    fn without_own_time(mut self) -> Self {
        if let Wake::Later(Sleep { due, own_time, wall_time, .. }) = &mut self.wake {
            let lead = std::mem::take(own_time).0.saturating_sub(wall_time.0);
            due.iter_mut().filter(|it| it.0 > lead).for_each(|it| it.0 -= lead);
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::object_layout;

    #[test]
    fn a_sleeper_is_due_by_the_wall_clock_and_sets_no_clock() {
        // Due at 90, with 2 inputs parked. It fell asleep at 50 by its clock and 40 by the wall, and has an anchor.
        let old: Sleep =
            postcard::from_bytes(&[1, 90, 2, 50, 40, 1, 7, 0, 0, 0, 0, 0, 0, 0, 30]).unwrap();
        let first = postcard::from_bytes(&[0; 64]).unwrap();
        let place = Place { first, more: Vec::new(), wake: Wake::Later(old) };
        let Ok(record::Record::Stored(_, place)) = Record::Stored(ActorId(1), place).convert()
        else {
            panic!("it has no place")
        };
        let new = object_layout::Sleep { due: Some(WallTime(80)), parked: 2, time: WallTime(0) };
        assert_eq!(place.wake, object_layout::Wake::Later(new));
    }
}
