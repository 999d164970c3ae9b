//! Sealing a dead node's log, and judging whether its copies can tell the truth.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::estate::SealedCopy;
use crate::cluster::records::{KeeperRecord, MemberRecord, SegmentRecord};
use crate::context::Context;
use crate::ids::{NodeId, SegmentId};
use crate::log::{Testimony, ToKeeper};
use crate::peer::Traffic;
use crate::time::Instant;

/// Missing testimony is normal for this long, while leases run out and nodes restart.
const PATIENCE: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_secs(1);

pub(super) struct Inquest {
    begins: Instant,
    /// By the keeper's name, with the run of it that testified.
    heard: BTreeMap<String, (NodeId, Testimony)>,
}

impl Inquest {
    pub(super) fn new(cx: &Context) -> Self {
        Self { begins: cx.now.instant, heard: BTreeMap::new() }
    }

    pub(super) fn after_a_pause(cx: &Context) -> Self {
        Self { begins: cx.after(PAUSE), heard: BTreeMap::new() }
    }

    /// Asks whoever now runs under each keeper's name. Returns what is missing, if it is overdue.
    pub(super) fn ask(&mut self, cx: &mut Context, dead: &MemberRecord) -> Option<String> {
        if !cx.is_past(self.begins) {
            return None;
        }
        self.heard.retain(|_, (node, _)| !cx.view.is_dead(*node));
        let keepers = dead.segments.iter().flat_map(|segment| &segment.keepers);
        let nodes: BTreeSet<_> =
            keepers.filter_map(|keeper| cx.view.live_id(&keeper.name)).collect();
        for node in nodes {
            cx.send(node, Traffic::ToKeeper(ToKeeper::Seal(dead.identity.id)));
        }
        self.verdict(dead).err().filter(|_| cx.is_past(self.begins + PATIENCE))
    }

    pub(super) fn hear(&mut self, cx: &Context, keeper: NodeId, testimony: Testimony) {
        self.heard.insert(cx.view.name(keeper), (keeper, testimony));
    }

    /// The copies to read, if between them they must have every committed batch.
    pub(super) fn verdict(&self, dead: &MemberRecord) -> Result<Vec<SealedCopy>, String> {
        let mut copies = Vec::new();
        for segment in &dead.segments {
            self.judge(segment)?;
            let id = SegmentId { writer: dead.identity.id, number: segment.number };
            for (keeper, testimony) in
                segment.keepers.iter().filter_map(|it| self.heard.get(&it.name))
            {
                let end = testimony.ends.get(&segment.number);
                copies.extend(end.map(|&end| SealedCopy { keeper: *keeper, segment: id, end }));
            }
        }
        Ok(copies)
    }

    /// A committed batch is on a majority of the disks, so some keepers may lack it, and no more
    /// than that many may be unheard. A keeper that has restarted can't tell whether its disk is an
    /// old one; its word counts only when all have spoken, and then that many disks may be bad.
    fn judge(&self, segment: &SegmentRecord) -> Result<(), String> {
        let keepers = &segment.keepers;
        let heard = |keeper: &KeeperRecord| self.heard.get(&keeper.name);
        let never_restarted =
            |keeper: &&KeeperRecord| heard(keeper).is_some_and(|it| it.0 == keeper.id);
        let lost = |keeper: &&KeeperRecord| {
            let bad = |(_, it): &(NodeId, Testimony)| it.damaged || it.disk != keeper.disk;
            !never_restarted(keeper) && heard(keeper).is_some_and(bad)
        };
        let majority = keepers.len() / 2 + 1;
        if keepers.iter().filter(never_restarted).count() > keepers.len() - majority {
            return Ok(());
        }
        let silent = names(keepers.iter().filter(|keeper| heard(keeper).is_none()));
        if keepers.iter().filter(lost).count() >= majority {
            let lost = names(keepers.iter().filter(lost));
            Err(format!(
                "too many copies of its log are lost; bring back the disk of one of {lost}"
            ))
        } else if !silent.is_empty() {
            Err(format!(
                "too few copies of its log answer; start {silent}, with an empty disk if it is gone"
            ))
        } else {
            Ok(())
        }
    }
}

fn names<'a>(keepers: impl Iterator<Item = &'a KeeperRecord>) -> String {
    keepers.map(|keeper| keeper.name.as_str()).collect::<Vec<_>>().join(", ")
}
