//! Shows every actor, a few times in a `session_timeout`, that its sessions are still here.
//!
//! That also confirms what their clients have read, and finds any news that was lost. The channels to one owner
//! come together, so that one [digest](super::rerouting) covers them, and at the same step of each round.

use std::collections::VecDeque;

use super::Gateway;
use crate::api::tuning::gateway::{CHANNELS_PER_DIGEST, STEPS_PER_REFRESH};
use crate::api::tuning::liveness::TICK;
use crate::context::partition::Context;
use crate::ids::{self, NodeId, Range};
use crate::time::Instant;

#[derive(Default)]
pub(super) struct Refresh {
    last_tick: Option<Instant>,
    /// The actors whose owners' step has come.
    due: VecDeque<Range>,
}

impl Gateway {
    /// It goes by the clock, since a slow node has fewer ticks, and its clients must not seem away for that.
    pub(super) fn refresh(&mut self, cx: &mut Context) {
        let round = cx.config.session_timeout / cx.config.tuning.gateway.refreshes_per_timeout;
        let (now, steps) = (cx.now.instant, u64::from(STEPS_PER_REFRESH));
        let last = self.refresh.last_tick.replace(now).unwrap_or(now);
        let step_of = |at: Instant| {
            (at.since(Instant::default()) * STEPS_PER_REFRESH).div_duration_f64(round) as u64
        };
        let (first, passed) = (step_of(last) + 1, step_of(now) - step_of(last));
        if passed > 0 && !self.shared.by_actor.is_empty() {
            let is_due = |it: NodeId| (it.0 ^ cx.me.id.0).wrapping_sub(first) % steps < passed;
            let mut due = Vec::from_iter(cx.routes.owners().filter(|(owner, _)| is_due(*owner)));
            due.sort_by_key(|(owner, _)| *owner);
            self.refresh.due.extend(due.into_iter().map(|(_, range)| range));
        }
        // Even if one step has all channels, they are through in a quarter of the round.
        let share = (now.since(last).max(TICK) * 4).div_duration_f64(round);
        let most = CHANNELS_PER_DIGEST.max((self.shared.by_actor.len() as f64 * share) as usize);
        let mut channels = Vec::new();
        while channels.len() < most
            && let Some(range) = self.refresh.due.pop_front()
        {
            let last = self.shared.channels_to(range).nth(most - channels.len() - 1);
            let last = last.map_or(range.last, |(actor, ..)| actor);
            channels.extend(self.shared.channels_to(Range { last, ..range }));
            ids::after(range, Some(last))
                .into_iter()
                .for_each(|it| self.refresh.due.push_front(it));
        }
        self.look_for_the_unheard(cx, &channels);
        // A channel that has just sent a message is heard of anyway, or else asks again by itself.
        channels.retain(|(_, id, channel)| {
            let state = self.connections.get(id).and_then(|it| it.channels.get(channel));
            !state.is_some_and(|it| it.in_flight() > 0 && TICK * it.silent_ticks < round / 8)
        });
        self.attach_within(cx, channels, TICK.min(round / 8), |_, _| true);
    }
}
