//! Has channels attach to their actors again, and send again what those haven't acknowledged.
//!
//! Each attach costs the owner a visit. Most channels are idle, and all their attaches together would
//! delay the few players who wait for a shard that has just moved. So where nothing can have been lost,
//! the idle channels attach one by one.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use decant_wire::Channel;

use super::{Connection, Gateway, Shared};
use crate::api::tuning::credit::RESENT_PER_PASS;
use crate::context::Context;
use crate::ids::{ConnectionId, NodeId, Range};
use crate::peer::{Announcement, Round, Traffic};
use crate::time::Instant;

#[derive(Default)]
pub(super) struct Rerouting {
    due: VecDeque<Step>,
    /// The idle channels, each with the time at which it is due.
    later: BTreeSet<(Instant, ConnectionId, Channel)>,
    /// How many messages this pass has sent again.
    resent: usize,
}

enum Step {
    /// The channel is to attach, and to send its messages again.
    Channel(ConnectionId, Channel),
    /// The node that made this announcement is to be told that the channels before have attached.
    Answer(NodeId, Round),
}

impl Rerouting {
    pub(super) fn has_steps_due(&self) -> bool {
        !self.due.is_empty()
    }

    fn make_due(&mut self, until: Instant) {
        while let Some(&(_, id, channel)) = self.later.first().filter(|(at, ..)| *at <= until) {
            self.later.pop_first();
            self.due.push_back(Step::Channel(id, channel));
        }
    }
}

impl Shared {
    fn channels_to(&self, range: Range) -> impl Iterator<Item = (ConnectionId, Channel)> {
        let from = (range.first, ConnectionId(0), Channel(0));
        let to = (range.last, ConnectionId(u64::MAX), Channel(u32::MAX));
        self.by_actor.range(from..=to).map(|&(_, id, channel)| (id, channel))
    }
}

impl Connection {
    /// Whether the channel waits for nothing, and its actor's log knows where and what to deliver.
    /// That log has the join, but none of the later attaches.
    fn can_attach_later(&self, channel: Channel) -> bool {
        self.epoch.hops == 0
            && (self.channels.get(&channel))
                .is_some_and(|it| it.has_joined_here && it.mirror.is_none() && !it.is_waiting())
    }
}

impl Gateway {
    /// Reroutes all channels to the actors in `range` at once.
    pub(crate) fn reroute(&mut self, cx: &mut Context, range: Range) {
        self.reroute_within(cx, range, Duration::ZERO);
    }

    /// The same, but the idle channels are spread over `span`.
    pub(crate) fn reroute_within(&mut self, cx: &mut Context, range: Range, span: Duration) {
        let mut idle = Vec::new();
        for (id, channel) in self.shared.channels_to(range) {
            let can_wait =
                || self.connections.get(&id).is_some_and(|it| it.can_attach_later(channel));
            if !span.is_zero() && can_wait() {
                idle.push((id, channel));
            } else {
                self.rerouting.due.push_back(Step::Channel(id, channel));
            }
        }
        let gap = span / idle.len().max(1) as u32;
        let times = (1..).map(|place| cx.after(gap * place));
        self.rerouting.later.extend(times.zip(idle).map(|(at, (id, channel))| (at, id, channel)));
        self.reroute_some(cx);
        self.shared.disconnect_notices.reroute(cx, range);
    }

    pub(crate) fn answer_announcement(&mut self, cx: &mut Context, from: NodeId, round: Round) {
        self.rerouting.make_due(Instant::NEVER);
        self.rerouting.due.push_back(Step::Answer(from, round));
        self.reroute_some(cx);
    }

    /// Idle channels wake no node. They go with its next pass, which is a tick away at most.
    pub(crate) fn begin_pass(&mut self, cx: &mut Context) {
        self.rerouting.resent = 0;
        self.rerouting.make_due(cx.now.instant);
        self.reroute_some(cx);
    }

    fn reroute_some(&mut self, cx: &mut Context) {
        while self.rerouting.resent < RESENT_PER_PASS {
            match self.rerouting.due.pop_front() {
                Some(Step::Channel(id, channel)) => {
                    let Some(connection) = self.connections.get_mut(&id) else { continue };
                    self.rerouting.resent +=
                        connection.channels.get(&channel).map_or(0, |it| it.unacked.len());
                    connection.resend(cx, id, channel, &mut self.shared.watched);
                }
                Some(Step::Answer(to, round)) => {
                    cx.send(to, Traffic::Announcement(Announcement::Heard(round)));
                }
                None => return,
            }
        }
        cx.wake_now();
    }
}
