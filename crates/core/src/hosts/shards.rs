//! The table of this node's shards, as their hosts have reported them.
//!
//! An idle shard changes only on an order, and it stops being idle as that is given. So no order can be
//! about a shard that has gone meanwhile.

use super::{HostOrder, Hosts};
use crate::cluster::records::ShardRecord;
use crate::context::Context;
use crate::handoff::Plan;
use crate::host::{Ended, Measure, Stopped, Wish};
use crate::ids::{ActorId, Generation, HostNumber, MoveId, NodeId, Range};
use crate::load::Load;
use crate::log::ChunkNumber;
use crate::time::Instant;

pub(crate) struct Shard {
    record: ShardRecord,
    /// It never changes its host, and is merged only with shards of the same.
    pub(crate) host: HostNumber,
    /// That host's chunk with its `Hold`.
    hold: ChunkNumber,
    changed_at: Instant,
    pub(crate) measure: Measure,
    pub(crate) wishes: Vec<Wish>,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Idle,
    /// Its arrival or an undone move may still change its record.
    Busy,
    /// A split or a merge is under way.
    Reshaping,
    /// It leaves for this node.
    Offered(NodeId),
    Sending(NodeId),
    /// That node runs it, and hasn't settled its record yet.
    Handed(NodeId),
}

impl Shard {
    fn new(
        cx: &Context,
        record: ShardRecord,
        (host, hold): (HostNumber, ChunkNumber),
        stage: Stage,
    ) -> Self {
        let (measure, wishes) = Default::default();
        Self { record, host, hold, changed_at: cx.now.instant, measure, wishes, stage }
    }

    pub(crate) fn record(&self) -> ShardRecord {
        self.record
    }

    /// Whether a move, a split or a merge may begin.
    pub(crate) fn is_idle(&self) -> bool {
        self.stage == Stage::Idle
    }

    /// When it came here, or was last split or merged.
    pub(crate) fn changed_at(&self) -> Instant {
        self.changed_at
    }

    fn reserve(&mut self, stage: Stage) {
        assert!(self.is_idle(), "{:?} is reserved twice", self.record);
        self.stage = stage;
    }

    pub(super) fn note_accepted(&mut self) {
        if let Stage::Offered(target) = self.stage {
            self.stage = Stage::Sending(target);
        }
    }

    pub(super) fn reopen(&mut self, cx: &Context, record: ShardRecord) {
        (self.record, self.changed_at, self.stage) = (record, cx.now.instant, Stage::Busy);
    }
}

impl Hosts {
    /// In the order of their ids.
    pub(crate) fn shards(&self) -> impl Iterator<Item = &Shard> {
        self.shards.values()
    }

    pub(crate) fn shard(&self, actor: ActorId) -> Option<&Shard> {
        let (_, next) = self.shards.range(actor..).next()?;
        next.record.range.contains(actor).then_some(next)
    }

    /// For each host, the share of all ids that it has in these shards.
    pub(crate) fn shares_of<'a>(&self, shards: impl Iterator<Item = &'a Shard>) -> Vec<f64> {
        let mut shares = vec![0.0; self.members.len()];
        shards.for_each(|it| shares[it.host.index()] += it.record.range.share());
        shares
    }

    /// The host with the largest of those shares, and its share.
    pub(crate) fn fullest<'a>(&self, shards: impl Iterator<Item = &'a Shard>) -> (HostNumber, f64) {
        let all = self.numbers().zip(self.shares_of(shards));
        all.max_by(|a, b| a.1.total_cmp(&b.1)).expect("a node has a host")
    }

    pub(super) fn shard_mut(&mut self, range: Range) -> &mut Shard {
        self.shards.get_mut(&range.last).expect("the shard was reported to be here")
    }

    pub(super) fn note_opened(
        &mut self,
        cx: &Context,
        record: ShardRecord,
        (host, hold): (HostNumber, ChunkNumber),
    ) {
        self.shards.insert(record.range.last, Shard::new(cx, record, (host, hold), Stage::Busy));
        self.stop_expecting(record.range);
        self.outdate_briefings();
    }

    pub(super) fn note_idle(&mut self, record: ShardRecord) {
        let shard = self.shard_mut(record.range);
        let is_reshaped = shard.stage == Stage::Reshaping;
        (shard.record, shard.stage) = (record, Stage::Idle);
        self.has_reshaped |= is_reshaped;
    }

    /// Whether a split or a merge has ended since the last call.
    pub(crate) fn take_reshaped(&mut self) -> bool {
        std::mem::take(&mut self.has_reshaped)
    }

    pub(super) fn note_measure(&mut self, range: Range, measure: Measure, wishes: Vec<Wish>) {
        // The host may have yet to split or merge it.
        if let Some(shard) = self.shards.get_mut(&range.last).filter(|it| it.record.range == range)
        {
            (shard.measure, shard.wishes) = (measure, wishes);
        }
    }

    pub(super) fn note_ended(&mut self, ended: Ended) {
        if ended.result.is_ok() {
            self.shard_mut(ended.range).stage = Stage::Handed(ended.target);
        }
        self.ended_moves.push(ended);
    }

    /// Begins to move an idle shard.
    pub(crate) fn depart(&mut self, cx: &mut Context, range: Range, plan: Plan) {
        let (id, shard) = (MoveId(cx.random.u64(..)), self.shard_mut(range));
        shard.reserve(Stage::Offered(plan.target));
        cx.peers.add(plan.target, shard.measure.load);
        self.order(cx, HostOrder::Depart(id, range, plan));
    }

    /// Keeps idle shards as they are while the directory splits or merges them.
    pub(crate) fn reserve(&mut self, shards: &[ShardRecord]) {
        shards.iter().for_each(|it| self.shard_mut(it.range).reserve(Stage::Reshaping));
    }

    /// The directory has refused that.
    pub(crate) fn release(&mut self, shards: &[ShardRecord]) {
        shards.iter().for_each(|it| self.note_idle(*it));
    }

    /// The directory has done it. The new shards are idle once the host has measured them.
    pub(crate) fn reshape(
        &mut self,
        cx: &mut Context,
        before: Vec<ShardRecord>,
        after: Vec<ShardRecord>,
    ) {
        let host = self.host_of(before[0].range.first);
        assert!(
            before.iter().all(|it| self.host_of(it.range.first) == host),
            "{before:?} lie on two hosts"
        );
        let old = before.iter().filter_map(|old| self.shards.remove(&old.range.last));
        let hold = old.map(|shard| shard.hold).max().unwrap_or_default();
        let shard = |record| Shard::new(cx, record, (host, hold), Stage::Reshaping);
        self.shards.extend(after.iter().map(|it| (it.range.last, shard(*it))));
        self.order(cx, HostOrder::Reshape { before, after });
    }

    /// The shards that are leaving and haven't been opened yet, with their targets.
    pub(crate) fn departing(&self) -> impl Iterator<Item = (NodeId, &Shard)> {
        self.shards().filter_map(|shard| match shard.stage {
            Stage::Offered(target) | Stage::Sending(target) => Some((target, shard)),
            Stage::Idle | Stage::Busy | Stage::Reshaping | Stage::Handed(_) => None,
        })
    }

    /// The targets and ranges of all shards that are leaving or have left, and that the view still counts as this
    /// node's.
    pub(crate) fn promised(&self, cx: &Context) -> Vec<(NodeId, Range)> {
        let leaving = self.shards().filter_map(|shard| match shard.stage {
            Stage::Offered(to) | Stage::Sending(to) | Stage::Handed(to) => {
                Some((to, shard.record.range))
            }
            Stage::Idle | Stage::Busy | Stage::Reshaping => None,
        });
        let is_mine =
            |range: Range| cx.view.shard(range.first).is_some_and(|it| it.owner == cx.me.id);
        leaving.filter(|(_, range)| is_mine(*range)).collect()
    }

    /// Whether some target has taken an offer, and is being given its shard.
    pub(crate) fn is_sending(&self) -> bool {
        self.shards().any(|shard| matches!(shard.stage, Stage::Sending(_)))
    }

    /// Whether any shard is here or on its way here.
    pub(crate) fn has_work(&self) -> bool {
        !self.shards.is_empty() || !self.arrivals.is_empty()
    }

    /// The load of those.
    pub(crate) fn load(&self) -> Load {
        let loads =
            self.shards().map(|it| it.measure.load).chain(self.incoming().map(|it| it.load));
        loads.fold(Load::default(), |sum, load| sum + load)
    }

    /// The size of the awake actors, as the last sweep has found it.
    pub(crate) fn state_bytes(&self) -> u64 {
        self.reported().map(|it| it.swept.bytes).sum()
    }

    /// The actors that the last sweep has found hot or large, and so worth a move of their own.
    pub(crate) fn heavy(&self) -> impl Iterator<Item = (ActorId, Load)> {
        self.reported().flat_map(|it| it.heavy.iter().copied())
    }

    /// The actors of this node's shards that can't run.
    pub(crate) fn stopped(&self) -> impl Iterator<Item = (ActorId, &Stopped)> {
        let of_host = |shard: &Shard| &self.members[shard.host.index()].reported.patients.stopped;
        let shards = self.shards().filter(move |shard| !of_host(shard).is_empty());
        shards
            .flat_map(move |it| of_host(it).range(it.record.range.ids()))
            .map(|(id, it)| (*id, it))
    }

    pub(crate) fn is_stopped(&self, actor: ActorId) -> bool {
        self.reported().any(|it| it.patients.stopped.contains_key(&actor))
    }

    pub(crate) fn is_being_treated(&self, actor: ActorId) -> bool {
        self.reported().any(|it| it.patients.treated.contains(&actor))
    }

    /// The shards that the log has committed. One that was handed to another node is among them,
    /// since that node's cut may be from before the move, unless it is known to have moved on
    /// again.
    pub(crate) fn committed_shards(
        &self,
        cx: &Context,
    ) -> impl Iterator<Item = (Range, Generation)> {
        let counts = |shard: &&Shard| {
            let Shard { record, host, hold, .. } = shard;
            let listed = cx.view.shard(record.range.first).map(|it| it.generation);
            !self.members[host.index()].uncommitted.contains(*hold)
                && listed <= Some(record.generation.claimed())
        };
        self.shards().filter(counts).map(|shard| (shard.record.range, shard.record.generation))
    }

    /// Each group that has left would be remembered for ever. So neighbours are joined once one record covers them
    /// at a generation that is as high, since a backup must then find all of that record anyway.
    pub(super) fn shorten_departed(&mut self, cx: &Context) {
        if self.departed.len() <= 3 * cx.view.shard_count() {
            return;
        }
        let mut runs: Vec<(Range, Generation)> = Vec::new();
        for (range, generation) in self.departed.iter() {
            let covers = |(run, most): &&mut (Range, Generation)| {
                let record = cx.view.shard(run.first).filter(|it| it.range.contains(range.last));
                record.is_some_and(|it| it.generation >= generation.max(*most))
            };
            match runs.last_mut().filter(covers) {
                Some((run, most)) => (run.last, *most) = (range.last, generation.max(*most)),
                None => runs.push((range, generation)),
            }
        }
        runs.into_iter().for_each(|(range, generation)| self.departed.insert(range, generation));
    }

    pub(crate) fn departed(&self) -> impl Iterator<Item = (Range, Generation)> {
        self.departed.iter()
    }
}
