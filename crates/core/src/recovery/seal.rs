//! Seals a dead node's log, and decides whether the replicas that respond must have every committed
//! batch.

use std::collections::{BTreeMap, BTreeSet};

use super::rollback::{RollbackCheck, Witnesses};
use crate::api::errors::{DataError, RecoveryError};
use crate::api::tuning::liveness::TICK;
use crate::api::tuning::recovery::{SEAL_PAUSE, WAIT_FOR_SEALS};
use crate::cluster::records::{LogStart, MemberRecord, ReplicaRecord, SegmentRecord};
use crate::context::Context;
use crate::ids::{NodeId, SegmentId};
use crate::log::Source;
use crate::peer::Traffic;
use crate::peer::log::{SealResponse, ToReplica};
use crate::time::Instant;

pub(super) struct Sealing {
    begins: Instant,
    /// Whether a reading has failed, so that the next should have every replica that runs.
    wants_all: bool,
    /// By the node's name, with the run of it that responded.
    heard: BTreeMap<String, (NodeId, SealResponse)>,
    /// Present once the replicas' responses are enough, and rest on disks that may be older ones.
    witnesses: Option<Witnesses>,
}

impl Sealing {
    pub(super) fn new(cx: &Context) -> Self {
        Self { begins: cx.now.instant, wants_all: false, heard: BTreeMap::new(), witnesses: None }
    }

    pub(super) fn after_a_failure(cx: &Context) -> Self {
        Self { begins: cx.after(SEAL_PAUSE), wants_all: true, ..Self::new(cx) }
    }

    pub(super) fn has_begun(&self, cx: &Context) -> bool {
        cx.is_past(self.begins)
    }

    /// Asks whoever now runs under each replica's name.
    pub(super) fn ask(&mut self, cx: &mut Context, dead: &MemberRecord) {
        if !self.has_begun(cx) {
            return;
        }
        self.heard.retain(|_, (node, _)| !cx.view.is_dead(*node));
        let nodes: BTreeSet<_> =
            replicas_of(dead).filter_map(|replica| cx.view.live_id(&replica.name)).collect();
        for node in nodes {
            cx.send(node, Traffic::ToReplica(ToReplica::Seal(dead.identity.id)));
            if cx.is_past(self.begins + TICK) && self.heard.values().all(|it| it.0 != node) {
                cx.miss_answer(node);
            }
        }
        self.witnesses.iter().for_each(|it| it.ask(cx, dead.identity.id));
    }

    /// The replicas that run and have yet to say what their disks hold. Nothing may be called lost
    /// while there is one.
    pub(super) fn holdout(&self, cx: &Context, dead: &MemberRecord) -> Option<RecoveryError> {
        let unread =
            replicas_of(dead).filter(|it| self.heard.get(&it.name).is_some_and(|it| it.1.unread));
        let is_awaited = |replica: &&ReplicaRecord| {
            let heard = self.heard.get(&replica.name).map(|it| it.0);
            cx.view.live_id(&replica.name).is_some_and(|node| Some(node) != heard)
        };
        let awaited = names(replicas_of(dead).filter(is_awaited));
        names(unread)
            .map(RecoveryError::ReplicasUnread)
            .or(awaited.map(RecoveryError::ReplicasAwaited))
    }

    /// Whether to wait for more responses, though there may be enough.
    pub(super) fn waits_for_more(&mut self, cx: &mut Context, dead: &MemberRecord) -> bool {
        (self.wants_all && !self.is_overdue(cx) && self.holdout(cx, dead).is_some())
            || (self.may_have_gone_back(dead) && self.waits_for_witnesses(cx, dead.identity.id))
    }

    fn waits_for_witnesses(&mut self, cx: &mut Context, writer: NodeId) -> bool {
        let begin = || {
            let witnesses = Witnesses::new(cx, |name| self.heard.contains_key(name));
            witnesses.ask(cx, writer);
            witnesses
        };
        self.witnesses.get_or_insert_with(begin).are_awaited(cx)
    }

    /// What the log must pass, if the verdict rests on disks that may be older ones.
    pub(super) fn rollback_check(
        &self,
        cx: &mut Context,
        dead: &MemberRecord,
    ) -> Option<RollbackCheck> {
        if !dead.copies_after_commit || !self.may_have_gone_back(dead) {
            return None;
        }
        let ends = self.sources(dead).into_iter().map(|it| it.end);
        let end = ends.fold(self.start(dead).batch.previous(), Ord::max);
        let witnessed = self.heard.iter().map(|(name, (_, it))| (it.witnessed, name));
        let (writer, witness) = (dead.identity.id, witnessed.max().filter(|it| it.0 > end));
        // The actors must stay stopped if that node goes, so all become witnesses.
        if let Some((batch, _)) = witness {
            let others = self.heard.values().filter(|(_, it)| it.witnessed < batch);
            others.for_each(|(node, _)| cx.send(*node, Traffic::Committed(writer, batch)));
        }
        Some(RollbackCheck::new(cx, writer, witness.map(|(_, name)| name.clone())))
    }

    /// What to tell an operator, now that the replicas which responded lack a batch.
    pub(super) fn blame(
        &self,
        cx: &Context,
        dead: &MemberRecord,
        lack: DataError,
    ) -> RecoveryError {
        let is_down = |replica: &&ReplicaRecord| cx.view.live_id(&replica.name).is_none();
        let down = names(replicas_of(dead).filter(is_down)).map(RecoveryError::ReplicasSilent);
        self.holdout(cx, dead).or(down).unwrap_or(lack.into())
    }

    pub(super) fn is_overdue(&self, cx: &Context) -> bool {
        cx.is_past(self.begins + WAIT_FOR_SEALS)
    }

    pub(super) fn hear(&mut self, cx: &Context, replica: NodeId, response: SealResponse) {
        let name = cx.view.name(replica);
        self.witnesses.iter_mut().for_each(|it| it.hear(&name));
        self.heard.insert(name, (replica, response));
    }

    /// Where to begin reading.
    pub(super) fn start(&self, dead: &MemberRecord) -> LogStart {
        let told = self.heard.values().map(|(_, it)| LogStart::checkpoint(it.checkpoint));
        told.fold(dead.log_start, LogStart::max)
    }

    /// The replicas to read, if between them they must have every committed batch.
    pub(super) fn verdict(&self, dead: &MemberRecord) -> Result<Vec<Source>, RecoveryError> {
        dead.segments.iter().try_for_each(|segment| self.judge(segment))?;
        Ok(self.sources(dead))
    }

    fn may_have_gone_back(&self, dead: &MemberRecord) -> bool {
        !dead.segments.iter().all(|segment| self.has_enough_trusted(segment))
    }

    fn has_enough_trusted(&self, SegmentRecord { replicas, .. }: &SegmentRecord) -> bool {
        replicas.iter().filter(|it| self.is_trusted(it)).count() >= replicas.len().div_ceil(2)
    }

    /// Whether the replica is known to have all that it has ever synced.
    fn is_trusted(&self, replica: &ReplicaRecord) -> bool {
        self.heard.get(&replica.name).is_some_and(|(run, it)| {
            !it.unread && (*run == replica.id || it.earlier_runs.contains(&replica.id))
        })
    }

    /// The segments that the responding replicas have.
    pub(super) fn sources(&self, dead: &MemberRecord) -> Vec<Source> {
        let mut sources = Vec::new();
        for segment in &dead.segments {
            let id = SegmentId { writer: dead.identity.id, number: segment.number };
            for (replica, response) in
                segment.replicas.iter().filter_map(|it| self.heard.get(&it.name))
            {
                let end = response.ends.get(&segment.number);
                sources.extend(end.map(|&end| Source { replica: *replica, segment: id, end }));
            }
        }
        sources
    }

    /// A committed batch is on a majority of the disks, so a minority of the replicas may be
    /// silent. A replica that has restarted can't tell whether its disk is an older one, unless it
    /// restarted itself. Its response counts only once all replicas have responded, and then at
    /// most a minority of the disks may be bad. One that couldn't read its disk counts as silent.
    fn judge(&self, segment: &SegmentRecord) -> Result<(), RecoveryError> {
        let replicas = &segment.replicas;
        let heard =
            |replica: &ReplicaRecord| self.heard.get(&replica.name).filter(|it| !it.1.unread);
        let lost = |replica: &&ReplicaRecord| {
            let bad = |(_, it): &(NodeId, SealResponse)| {
                it.damaged || it.disk != replica.disk || it.undone_runs.contains(&replica.id)
            };
            !self.is_trusted(replica) && heard(replica).is_some_and(bad)
        };
        let majority = replicas.len() / 2 + 1;
        if self.has_enough_trusted(segment) {
            return Ok(());
        }
        let silent = names(replicas.iter().filter(|replica| heard(replica).is_none()));
        let is_lost = replicas.iter().filter(lost).count() >= majority;
        let lost = names(replicas.iter().filter(lost)).filter(|_| is_lost);
        let problem = lost.map(RecoveryError::ReplicasLost);
        problem.or(silent.map(RecoveryError::ReplicasSilent)).map_or(Ok(()), Err)
    }
}

pub(super) fn replicas_of(dead: &MemberRecord) -> impl Iterator<Item = &ReplicaRecord> {
    dead.segments.iter().flat_map(|segment| &segment.replicas)
}

/// Their names, if there are any.
fn names<'a>(replicas: impl Iterator<Item = &'a ReplicaRecord>) -> Option<String> {
    let names: BTreeSet<_> = replicas.map(|replica| replica.name.as_str()).collect();
    (!names.is_empty()).then(|| Vec::from_iter(names).join(", "))
}
