//! What travels with an input only so that operators can watch it.

use serde::{Deserialize, Serialize};

use super::{Letter, Mail, SessionMail};
use crate::api::observed::Trace;
use crate::time::WallTime;

/// No turn depends on it, and it is never stored.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    /// The cluster's time when it began to wait, or 0 if it hasn't.
    came: WallTime,
    pub(crate) trace: Option<Trace>,
}

impl Stamp {
    pub(crate) fn of(trace: Option<Trace>) -> Self {
        Self { came: WallTime(0), trace }
    }

    pub(crate) fn came(&self) -> Option<WallTime> {
        Some(self.came).filter(|it| it.0 > 0)
    }

    /// Mail that follows its actor in a move keeps its first time.
    pub(crate) fn begin_wait(&mut self, now: WallTime) {
        self.came = self.came().unwrap_or(now);
    }

    pub(crate) fn end_wait(&mut self) -> Option<WallTime> {
        self.came().inspect(|_| self.came = WallTime(0))
    }
}

impl Mail {
    /// Notes that it has reached the node of its actor.
    pub(crate) fn begin_wait(&mut self, now: WallTime) {
        match self {
            Self::Session(.., SessionMail::Send { stamp, .. }) | Self::EffectDone { stamp, .. } => {
                stamp.begin_wait(now);
            }
            Self::Letter { letter, .. } => letter.originator.stamp.begin_wait(now),
            _ => {}
        }
    }
}

/// Writes a letter for a peer, which gets the stamp that the log leaves out.
pub(super) mod with_letter {
    use serde::{Deserializer, Serializer};

    use super::{Deserialize, Letter, Serialize};

    pub(crate) fn serialize<S: Serializer>(letter: &Letter, out: S) -> Result<S::Ok, S::Error> {
        (letter, &letter.originator.stamp).serialize(out)
    }

    pub(crate) fn deserialize<'a, D: Deserializer<'a>>(input: D) -> Result<Letter, D::Error> {
        let (mut letter, stamp): (Letter, _) = Deserialize::deserialize(input)?;
        letter.originator.stamp = stamp;
        Ok(letter)
    }
}
