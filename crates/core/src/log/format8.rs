//! The records of format 8, and their conversion to today's. [`crate::actor::format8`] says how that works.

use serde::{Deserialize, Serialize};

use super::record::{self, Piece};
use crate::actor::format8::Anchor;
use crate::encoding::recode;
use crate::ids::{ActorId, Generation, Range};
use crate::load::Profile;
use crate::stored::{Extent, ObjectId};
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
            Self::Stored(actor, place) => New::Stored(actor, recode(&place)?),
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
#[expect(dead_code, reason = "the last two fields are only read past")]
struct Sleep {
    due: Option<WallTime>,
    parked: u32,
    own_time: WallTime,
    #[serde(skip_serializing)]
    wall_time: WallTime,
    #[serde(skip_serializing)]
    anchor: Option<Anchor>,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::stored;

    #[test]
    fn a_sleeper_keeps_its_due_time_and_its_own_time() {
        // Due at 90, with 2 inputs parked. It fell asleep at 50 by its clock and 40 by the wall, and has an anchor.
        let old: Sleep =
            postcard::from_bytes(&[1, 90, 2, 50, 40, 1, 7, 0, 0, 0, 0, 0, 0, 0, 30]).unwrap();
        let new = stored::Sleep { due: Some(WallTime(90)), parked: 2, time: WallTime(50) };
        assert_eq!(recode(&old), Ok(new));
    }
}
