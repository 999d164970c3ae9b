//! Counts the clients that resume with an acknowledgement or a delivery which their actor never made.
//!
//! Either the actor has lost turns, as when all disks of its log have gone back together, or the client lies. Nothing
//! tells the two apart, so no actor is stopped. But an operator should know, above all if the clients are many.

use std::collections::BTreeSet;

use crate::api::access::SubjectId;
use crate::api::tuning::gateway::{CLIENTS_AHEAD_COUNT_FOR, MOST_CLIENTS_AHEAD};
use crate::context::partition::Context;
use crate::time::Instant;

#[derive(Debug, Default)]
pub(super) struct ClientsAhead {
    subjects: BTreeSet<SubjectId>,
    counts_until: Instant,
}

impl ClientsAhead {
    pub(super) fn note(&mut self, cx: &Context, subject: SubjectId) {
        if self.subjects.len() < MOST_CLIENTS_AHEAD && self.subjects.insert(subject) {
            self.counts_until = cx.after(CLIENTS_AHEAD_COUNT_FOR);
        }
    }

    pub(super) fn tick(&mut self, cx: &Context) {
        if cx.is_past(self.counts_until) {
            self.subjects.clear();
        }
    }

    pub(super) fn count(&self) -> usize {
        self.subjects.len()
    }
}
