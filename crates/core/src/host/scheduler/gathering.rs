//! Keeps small visits back until the log cuts its next batch, if batches are far apart.
//!
//! What their turns do can't leave before that anyway. One or two visits in each pass would each find the code and the
//! data out of the processor's cache, where many together share the code and overlap their waits for the data.
//! A visit that has waited so and comes back after the cut has the log cut another batch, so it loses no interval.
//! So do the receivers of its letters within a group.

use std::time::Duration;

use crate::api::tuning::log::QUIET_INTERVALS;
use crate::api::tuning::turns::{GATHERED_MAIL, GATHERED_PART, LEAST_INTERVAL_TO_GATHER};
use crate::context::Context;
use crate::host::actors::Slot;
use crate::ids::ActorId;
use crate::time::Instant;

#[derive(Default)]
pub(super) struct Gathering {
    actors: Vec<ActorId>,
    /// What their last visits cost.
    cost: Duration,
    /// When the log cuts the batch that they wait for.
    cut: Instant,
    /// Until then the log keeps to its interval. After a longer pause it cuts a batch at once.
    is_steady_until: Instant,
}

impl Gathering {
    pub(super) fn is_on(&self, cx: &Context) -> bool {
        let beat = cx.beat();
        let since_cut = beat.interval.saturating_sub(cx.now.wall.until_multiple_of(beat.interval));
        beat.interval >= LEAST_INTERVAL_TO_GATHER
            && !cx.is_past(self.is_steady_until)
            && since_cut >= cx.config.tuning.log.longest_grace.min(beat.interval / 3)
    }

    pub(super) fn note_turns(&mut self, cx: &Context) {
        self.is_steady_until = cx.after(cx.beat().interval * QUIET_INTERVALS);
    }

    pub(super) fn add(&mut self, cx: &Context, id: ActorId, slot: &mut Slot) {
        if self.actors.is_empty() {
            self.cut = cx.after(cx.now.wall.until_multiple_of(cx.beat().interval));
        }
        self.actors.push(id);
        slot.waited_for_cut = self.cut;
        self.cost += slot.usage.last_cpu_time;
    }

    /// Gives all up at the cut, or sooner if they would hold the cut up.
    pub(super) fn take_due(&mut self, cx: &mut Context) -> Option<Vec<ActorId>> {
        if self.actors.is_empty() {
            None
        } else if cx.is_past(self.cut) || self.cost > cx.beat().interval / GATHERED_PART {
            self.cost = Duration::ZERO;
            Some(self.actors.split_off(0))
        } else {
            cx.wake_at(self.cut);
            None
        }
    }

    pub(super) fn waiting(&self) -> impl Iterator<Item = ActorId> {
        self.actors.iter().copied()
    }
}

/// Whether the visit is for a few turns, and all that it sends will wait for their commit.
pub(super) fn only_commits(slot: &Slot) -> bool {
    let mail = slot.mail.envelopes();
    mail.len() <= GATHERED_MAIL
        && mail.iter().all(|it| it.numbered().is_some())
        && (!mail.is_empty() || slot.chores == Default::default())
        && slot.usage.left_waiting == 0
        && slot.unsaved.is_none()
        && slot.remedy.is_none()
        && !slot.chores.catch_up
}
