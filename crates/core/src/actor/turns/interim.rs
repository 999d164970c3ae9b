//! A long visit hands in what its turns have done while it goes on.
//!
//! A busy actor needs long visits, since it stands still between two. Without *interims*, the first
//! message of such a visit would wait for the last, and a move's target would get all of them at once.
//!
//! An interim is what a visit that ended there would have logged and sent. So if the visit is given up
//! later, the actor is restored from an image that has those turns, as after two visits.

use super::run::Run;
use crate::actor::{Actor, Report};
use crate::api::tuning::turns::{LARGE_BYTES, SLICE};
use crate::mail::Outgoing;
use crate::time::Instant;

/// The entries of whole turns, and the outputs that wait until those are committed.
pub(crate) struct Interim {
    /// No more than the log takes at once, and so keeps in order.
    pub(crate) entries: Vec<u8>,
    pub(crate) outputs: Vec<Outgoing>,
}

/// Where a visit's interims go.
pub(in crate::actor) struct Outlet<'a> {
    pub(in crate::actor) send: &'a mut dyn FnMut(Interim),
    /// How many more bytes of entries it takes.
    pub(in crate::actor) room: usize,
    pub(in crate::actor) last_sent: Instant,
}

impl Actor {
    /// Sends an interim if one is due. What it leaves in the report goes with the visit's end.
    pub(in crate::actor) fn send_interim(&self, run: &mut Run) {
        let Report { entries, outputs, .. } = &mut *run.report;
        // For each of these the host must see the actor itself.
        let needs_actor = || {
            self.holds_ended_state()
                || self.has_new_tags(run.runner.setup)
                || outputs.iter().any(|it| matches!(it, Outgoing::Effect { .. }))
        };
        if let Some(outlet) = &mut run.outlet
            && (run.lap_began >= outlet.last_sent + SLICE
                || entries.len() >= run.terms.room_in_the_log)
            && (1..=outlet.room.min(LARGE_BYTES)).contains(&entries.len())
            && !needs_actor()
        {
            (outlet.room, outlet.last_sent) = (outlet.room - entries.len(), run.lap_began);
            (outlet.send)(Interim { entries: entries.clone(), outputs: std::mem::take(outputs) });
            entries.clear();
        }
    }
}
