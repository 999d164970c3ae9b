//! Finds the replicas that are too slow to keep this node's log.
//!
//! Each replacement has the open batches sent and written again. So it helps only if others would be quicker, and
//! the writer's own network and disk are the measure of that.

use std::collections::BTreeMap;
use std::time::Duration;

use super::writer::Segment;
use crate::api::tuning::log::{
    MOST_DOUBLED_SYNCS, ROUND_TRIPS_PER_BATCH, SLOW_REPLICA, SYNCS_PER_BATCH,
};
use crate::context::Context;
use crate::ids::{Index, NodeId};
use crate::load::Cargo;
use crate::time::Instant;

/// A moment, and the last batch that was committed then.
pub(super) type Mark = (Instant, Index);

#[derive(Default)]
pub(super) struct Laggards {
    /// The replicas that have got no further than a mark. Even an idle log has grown since.
    behind: BTreeMap<NodeId, Mark>,
    /// Those that have stored nothing of the last segments, and when the first of those was opened.
    empty: BTreeMap<NodeId, Instant>,
    heard: BTreeMap<NodeId, Instant>,
    /// How many segments the log has before its newest.
    pub(super) older_segments: usize,
}

impl Laggards {
    pub(super) fn hear(&mut self, cx: &Context, replica: NodeId) {
        self.heard.insert(replica, cx.now.instant);
    }

    /// Judges the replicas, [`time_to_answer`] after the `mark`.
    pub(super) fn end_round(&mut self, cx: &mut Context, segment: &Segment, mark: Mark) {
        let oldest_missed = |replica| {
            let mut marks = self.behind.get(&replica).copied().into_iter().chain([mark]);
            Some((replica, marks.find(|it| segment.leader.stored_by(replica) <= it.1)?))
        };
        self.behind = segment.followers().filter_map(oldest_missed).collect();
        self.behind.iter().for_each(|(replica, (since, _))| self.judge(cx, *replica, *since));
    }

    /// Judges a segment that ends. The next one moves the mark, and a busy log can open one in every round.
    pub(super) fn end_segment(
        &mut self,
        cx: &mut Context,
        segment: Option<&Segment>,
        opened_at: Instant,
    ) {
        let Some(segment) = segment else { return *self = Self::default() };
        let empty = segment.followers().filter(|it| segment.leader.stored_by(*it) < segment.first);
        let since = |replica| (replica, self.empty.get(&replica).copied().unwrap_or(opened_at));
        self.empty = empty.map(since).collect();
        self.empty.iter().for_each(|(replica, since)| self.judge(cx, *replica, *since));
        self.behind.clear();
        self.heard.retain(|replica, _| segment.followers().any(|it| it == *replica));
    }

    /// How long a replica that answers may take over a batch.
    pub(super) fn time_to_store(&self, cx: &Context) -> Duration {
        let syncs = SYNCS_PER_BATCH << self.older_segments.min(MOST_DOUBLED_SYNCS);
        time_to_answer(cx).max(cx.meter.time_to_sync(SLOW_REPLICA, cx.now.instant) * syncs)
    }

    fn judge(&self, cx: &mut Context, replica: NodeId, behind_since: Instant) {
        let is_silent =
            self.heard.get(&replica).is_none_or(|at| cx.is_past(*at + time_to_answer(cx)));
        let patience = if is_silent { time_to_answer(cx) } else { self.time_to_store(cx) };
        if cx.is_past(behind_since + patience) {
            let now = cx.now.instant;
            cx.peers.note_failure(replica, Cargo::Replica, now);
        }
    }
}

pub(super) fn time_to_answer(cx: &Context) -> Duration {
    SLOW_REPLICA + cx.meter.last.map_or(Duration::ZERO, |it| it.round_trip * ROUND_TRIPS_PER_BATCH)
}
