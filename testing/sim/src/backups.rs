//! Backups that are taken in the storm, as `decant backup` takes them. The last one that succeeds
//! founds a second cluster after the run, and the judge compares that with the first one's history.

use std::collections::BTreeMap;

use bytes::Bytes;
use decant_core::api::backup::{
    BackupOrder, BackupStatus, BackupStep, Cut, CutNumber, Export, Manifest, divide,
};
use decant_core::api::directory::RESTORED;
use decant_core::api::operator::Command;
use decant_core::driver::Event;
use decant_core::ids::{NodeId, Range};
use decant_core::version::Version;
use decant_wire::Address;

use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::check::{TurnId, Verdict};
use crate::game::{address, registrar};
use crate::world::{Happening, World};
use crate::{Plan, Trace};

/// An attempt that takes longer than this is given up.
const LONGEST_ATTEMPT: Micros = 14 * SECOND;

#[derive(Default)]
pub(crate) struct Backups {
    last_number: CutNumber,
    attempt: Option<Attempt>,
    /// When the last attempt ended.
    ended: Option<Micros>,
    objects: BTreeMap<String, Bytes>,
    pub(crate) finished: Option<Finished>,
}

struct Attempt {
    began: Micros,
    /// The operator dawdles until then between the cut and the writing.
    writes_from: Micros,
    /// The last turn of each actor that had been seen when it began.
    seen: BTreeMap<Address, TurnId>,
    steps: BTreeMap<NodeId, BackupStep>,
    division: Option<Division>,
}

struct Division {
    cuts: BTreeMap<NodeId, Cut>,
    ranges: BTreeMap<NodeId, Vec<Range>>,
}

pub(crate) struct Finished {
    pub(crate) manifest: Manifest,
    seen: BTreeMap<Address, TurnId>,
}

impl Attempt {
    /// The cuts, once there is one for each running member that some node has named.
    fn cuts(&self, running: &[NodeId]) -> Option<BTreeMap<NodeId, Cut>> {
        let cut_of = |node: &NodeId| match self.steps.get(node)? {
            BackupStep::Cut(cut) => Some((*node, cut.clone())),
            _ => None,
        };
        let (_, first) = self.steps.keys().find_map(cut_of)?;
        first.members.iter().filter(|it| running.contains(it)).map(cut_of).collect()
    }

    fn manifest(&self) -> Option<Manifest> {
        let Division { cuts, .. } = self.division.as_ref()?;
        let part_of = |node| match self.steps.get(node)? {
            BackupStep::Written(part) => Some(part.clone()),
            _ => None,
        };
        let mut parts: Vec<_> = cuts.keys().map(part_of).collect::<Option<_>>()?;
        parts.retain(|part| part.objects > 0);
        let first = cuts.values().min_by_key(|cut| cut.time)?;
        let shards = cuts.values().flat_map(|cut| &cut.shards);
        Some(Manifest {
            format: cuts.values().map(|cut| cut.format).max()?,
            time: first.time,
            cluster_time: cuts.values().map(|cut| cut.cluster_time).max().unwrap_or_default(),
            clock_steps: cuts.values().map(|cut| cut.clock_steps).max().unwrap_or_default(),
            game_version: 1,
            address_key: first.address_key,
            generation: shards.map(|(_, generation)| *generation).max()?,
            parts,
            bans: Default::default(),
            schemas: Default::default(),
        })
    }
}

impl World {
    pub(crate) fn begin_backup(&mut self, dawdle: Micros) {
        if self.backups.attempt.is_none() {
            let (began, seen) = (self.now(), self.history().last_seen());
            let (writes_from, steps) = (began + dawdle, BTreeMap::new());
            self.backups.attempt =
                Some(Attempt { began, writes_from, seen, steps, division: None });
            self.backups.last_number.0 += 1;
            self.poll_backup();
        }
    }

    pub(crate) fn is_backing_up(&self) -> bool {
        self.backups.attempt.is_some()
    }

    /// Whether a node's status may still tell of a backup.
    pub(crate) fn has_just_backed_up(&self) -> bool {
        self.is_backing_up() || self.backups.ended.is_some_and(|at| self.now() < at + SECOND)
    }

    pub(crate) fn poll_backup(&mut self) {
        let Some(mut attempt) = self.backups.attempt.take() else { return };
        let running = Vec::from_iter(self.running().into_iter().filter_map(|it| self.node_on(it)));
        let has_failed = attempt.steps.values().any(|step| matches!(step, BackupStep::Failed(_)));
        if has_failed || self.now() > attempt.began + LONGEST_ATTEMPT {
            return self.end_backup("backups that failed");
        } else if let Some(manifest) = attempt.manifest() {
            self.backups.finished = Some(Finished { manifest, seen: attempt.seen });
            return self.end_backup("backups");
        } else if let Some(cuts) = attempt.cuts(&running).filter(|_| attempt.division.is_none()) {
            let Ok(ranges) = divide(&cuts) else { return self.end_backup("backups that failed") };
            attempt.division = Some(Division { cuts, ranges });
        }
        self.order_backup(&attempt);
        let pause = ((self.now() - attempt.began) / 10).min(SECOND / 10);
        let pause = pause + self.rng.u64(..10 * MILLISECOND);
        self.agenda.after(pause, Happening::PollBackup);
        self.backups.attempt = Some(attempt);
    }

    /// Each node gets its order only now and then, so that their cuts are apart in time.
    fn order_backup(&mut self, attempt: &Attempt) {
        let number = self.backups.last_number;
        for host in self.running() {
            let node = self.node_on(host).expect("it is running");
            let order = match attempt.division.as_ref().map(|it| it.ranges.get(&node)) {
                _ if self.is_paused(host) || self.rng.bool() => continue,
                None => BackupOrder::Cut(number),
                Some(Some(ranges)) if self.now() >= attempt.writes_from => {
                    BackupOrder::Write { number, url: String::new(), ranges: ranges.clone() }
                }
                Some(_) => continue,
            };
            self.order(host, Command::Backup(order));
        }
    }

    fn end_backup(&mut self, outcome: &'static str) {
        self.note(|| format!("one more of the {outcome}"));
        self.totals.count(outcome, 1);
        self.backups.ended = Some(self.now());
        let end = Command::Backup(BackupOrder::End(self.backups.last_number));
        self.running().into_iter().for_each(|host| self.order(host, end.clone()));
    }

    pub(crate) fn hear_backup(&mut self, BackupStatus { node, number, step, .. }: BackupStatus) {
        let is_current = number == self.backups.last_number;
        if let Some(attempt) = self.backups.attempt.as_mut().filter(|_| is_current) {
            attempt.steps.insert(node, step);
        }
    }

    pub(crate) fn export(&mut self, node: NodeId, Export { number, key, parts, .. }: Export) {
        self.backups.objects.insert(key, parts.concat().into());
        let delay = self.rng.u64(..SECOND) >> self.rng.u8(..8);
        self.agenda.after(delay, Happening::Post(node, Event::Exported(number, Ok(()))));
    }

    /// Founds a cluster from the last backup alone, and checks the state that each actor has there.
    pub(crate) fn restore_backup(&mut self) -> Verdict {
        let Some(Finished { manifest, seen }) = self.backups.finished.take() else { return Ok(()) };
        // Such actors wait for a version of the game there too.
        if manifest.parts.iter().any(|part| !part.halted.is_empty()) {
            return Ok(());
        }
        let mut restored = self.restored_from(&manifest);
        restored.found()?;
        restored.open_front()?;
        restored.hear_from_every_actor()?;
        self.totals.count("restores", 1);
        let states = restored.history().restored_from.take().unwrap_or_default();
        let actors = self.plan.numbers().map(address).chain([registrar()]);
        // An actor that may end can't be told from one that was lost.
        let mut lasting = actors.filter(|actor| !crate::game::may_end(actor));
        lasting.try_for_each(|actor| self.history().check_backup(&actor, seen.get(&actor), &states))
    }

    /// A new cluster that is to be founded from this backup.
    pub(crate) fn restored_from(&mut self, manifest: &Manifest) -> Self {
        self.note(|| "RESTORE".into());
        let (nodes, faults) = (self.plan.config.replicas, vec![crate::Fault::Crash]);
        let mut plan =
            Plan { nodes, faults, early: false, seed: !self.plan.seed, ..self.plan.clone() };
        plan.old_builds_percent.take_if(|_| manifest.format > Version::OLDEST.0);
        let mut restored = World::new(plan, self.trace.min(Trace::Story));
        restored.history().restored_from = Some(BTreeMap::new());
        restored.history().is_mended = true;
        restored.operator.upgraded = self.operator.upgraded;
        for key in manifest.parts.iter().flat_map(|part| part.keys()) {
            restored.objects.stored.extend(self.backups.objects.remove_entry(&key));
        }
        let manifest = serde_json::to_string(manifest).expect("a manifest is plain data");
        restored.directory.keys.insert(RESTORED.into(), manifest);
        restored.directory.keys.extend(self.directory.quarantines());
        restored
    }
}
