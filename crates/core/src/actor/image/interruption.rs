//! What an actor does when it goes on from an earlier state: after a restore, or after an operator
//! has given up its last turns.
//!
//! Its clients and the receivers of its letters may have seen turns that it has lost, so none of
//! its sequence numbers can be trusted. Whoever hands such an image on ends it with an
//! [`Entry::Interrupted`].

use bytes::Bytes;
use decant_wire::Binding;

use super::runtime_state::RuntimeState;
use crate::actor::Actor;
use crate::actor::clients::presence::Attendance;
use crate::actor::turns::run::Run;
use crate::actor::turns::turn::{Entry, Input};
use crate::api::errors::went_back;
use crate::encoding::{encode, encode_into, take_stored};
use crate::time::WallTime;

/// The binding of a session from before an interruption. No client has it, so none gets in.
pub(in crate::actor) const VOID: Binding = Binding(0);
/// A silence so long that the next sweep ends the session, in case its first leave is lost in a
/// crash.
const AWAY_FOR_GOOD: u64 = u64::MAX / 2;

/// The entry that ends the image of an actor that goes on from an earlier state.
pub(crate) fn interruption() -> Bytes {
    encode(&Entry::Interrupted)
}

/// The same for one that goes back without the others.
pub(crate) fn salvage() -> Bytes {
    [interruption(), encode(&Entry::Salvaged), encode(&Entry::AsksInDoubt)].concat().into()
}

/// When these entries' first turn ran.
pub(crate) fn time_of(mut entries: &[u8]) -> Option<WallTime> {
    loop {
        if let Entry::Turn(turn) = take_stored(&mut entries).ok()? {
            return Some(turn.time);
        }
    }
}

impl RuntimeState {
    pub(in crate::actor) fn interrupt(&mut self) {
        (self.is_interrupted, self.runs_ahead) = (true, false);
        for session in self.sessions.all.values_mut() {
            session.binding = VOID;
            if session.is_open() {
                session.set_attendance_untold(Attendance::Away(AWAY_FOR_GOOD));
            }
        }
    }

    pub(in crate::actor) fn resume(&mut self, time: WallTime) {
        self.is_interrupted = false;
        // A stream carries fewer than one letter a microsecond, so the time in microseconds is
        // above every number that it has used.
        self.letters.skip_to(time.0);
        self.skip_missed_firings(time);
    }
}

impl Actor {
    /// Ends the interruption, if there is one, and has the old sessions leave before a new one
    /// joins.
    pub(in crate::actor) fn resume(&mut self, run: &mut Run) {
        if !self.runtime.is_interrupted {
            return;
        }
        encode_into(&mut run.report.entries, &Entry::Resumed(run.time));
        self.runtime.resume(run.time);
        for (&session, _) in self.runtime.sessions.all.iter() {
            self.mailbox.put_back(Input::Leave { session, why: went_back() });
        }
    }
}
