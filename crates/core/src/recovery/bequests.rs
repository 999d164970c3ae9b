//! Handing a dead node's shards to many live ones.

use std::collections::BTreeMap;
use std::time::Duration;

use super::estate::Estate;
use crate::api::config::Identity;
use crate::cluster::records::{self, ShardRecord};
use crate::cluster::writes::Write;
use crate::context::{Budget, Context};
use crate::handoff::{Objection, Offer, Purpose, ToSource, ToTarget, Transfer};
use crate::ids::{ActorId, MoveId, NodeId};
use crate::log::Copier;
use crate::placement::targets::{self, Targets};
use crate::time::Instant;

/// Nothing is paced here: these actors are down.
const WINDOW_BYTES: usize = 1 << 20;
const AT_ONCE: usize = 32;
/// How long a shard that was opened is left alone, for the view to show that.
const VIEW_LAG: Duration = Duration::from_secs(1);

/// What is under way for one of the dead node's shards.
enum Bequest {
    /// The record is being split, or handed back to its source.
    Writing(Write),
    Sending {
        transfer: Transfer,
        copier: Box<Copier>,
        fenced: bool,
    },
    Done(Instant),
}

pub(super) struct Bequests {
    dead: NodeId,
    game_version: u32,
    estate: Estate,
    /// By the shard's first id, with the record that it was begun from.
    under_way: BTreeMap<ActorId, (ShardRecord, Bequest)>,
    targets: Targets,
    seen_updates: u64,
    problem: Option<String>,
    /// Why a node could not run one of the actors.
    unfit: Option<String>,
}

impl Bequests {
    pub(super) fn new(dead: &Identity, estate: Estate) -> Self {
        let (under_way, targets, problem, unfit) = Default::default();
        let (dead, game_version) = (dead.id, dead.game_version);
        Self { dead, game_version, estate, under_way, targets, seen_updates: 0, problem, unfit }
    }

    pub(super) fn handle(&mut self, cx: &mut Context, id: MoveId, message: &ToSource) {
        for (_, bequest) in self.under_way.values_mut() {
            let Bequest::Sending { transfer, .. } = bequest else { continue };
            match message {
                _ if transfer.id != id => {}
                ToSource::Progress(chunk) => transfer.progress(cx, *chunk),
                ToSource::Opened => *bequest = Bequest::Done(cx.after(VIEW_LAG)),
                ToSource::Renounced(why) => {
                    if let Objection::Unfit(what) = why {
                        self.unfit = Some(what.clone());
                    }
                    self.targets.avoid(cx, transfer.target, why);
                    *bequest = Bequest::Done(cx.now.instant);
                }
            }
        }
    }

    /// Returns what keeps the recovery from ending, if anything does.
    pub(super) fn tick(&mut self, cx: &mut Context) -> Option<String> {
        self.begin_more(cx);
        self.problem.clone().or_else(|| {
            let (version, what) = (self.game_version, self.unfit.as_ref()?);
            Some(format!(
                "some wait for a node with version {version} of the game, so start one; \
                 the others can't run {what}"
            ))
        })
    }

    pub(super) fn advance(&mut self, cx: &mut Context, budget: Budget) {
        if std::mem::replace(&mut self.seen_updates, cx.view.updates) != cx.view.updates {
            self.begin_more(cx);
        }
        for (shard, bequest) in self.under_way.values_mut() {
            match bequest {
                Bequest::Writing(write) if cx.writes.verdict(*write).is_some() => {
                    *bequest = Bequest::Done(cx.after(VIEW_LAG));
                }
                Bequest::Sending { transfer, .. } if transfer.is_lost(cx) => {
                    transfer.send(cx, ToTarget::Abort);
                    self.targets.avoid(cx, transfer.target, &Objection::silence());
                    *bequest = Bequest::Done(cx.now.instant);
                }
                Bequest::Sending { transfer, copier, fenced }
                    if !*fenced && transfer.has_acked(0) =>
                {
                    if transfer.unacked_bytes() >= WINDOW_BYTES {
                        continue;
                    }
                    copier.copy(|cursor| self.estate.image_after(shard.range, cursor));
                    let last_chunk = transfer.flush(cx, copier);
                    if copier.has_all() {
                        transfer.send(cx, ToTarget::Fence(last_chunk));
                        *fenced = true;
                    }
                    cx.wake_now();
                    if !budget() {
                        return;
                    }
                }
                _ => {}
            }
        }
    }

    /// Begins on each shard that the view says is still the dead node's.
    fn begin_more(&mut self, cx: &mut Context) {
        self.under_way.retain(|&first, (shard, bequest)| {
            let stands = cx.view.shard(first) == Some(*shard);
            if !stands {
                bequest.stop(cx);
            }
            stands && !matches!(bequest, Bequest::Done(until) if cx.is_past(*until))
        });
        self.problem = None;
        let left = cx
            .view
            .shards()
            .filter(|it| it.owner == self.dead && !self.under_way.contains_key(&it.range.first));
        let room = AT_ONCE.saturating_sub(self.under_way.len());
        for shard in left.copied().take(room).collect::<Vec<_>>() {
            match self.begin(cx, shard) {
                Ok(bequest) => {
                    self.under_way.extend(bequest.map(|it| (shard.range.first, (shard, it))))
                }
                Err(problem) => self.problem = Some(problem),
            }
        }
    }

    fn begin(&mut self, cx: &mut Context, shard: ShardRecord) -> Result<Option<Bequest>, String> {
        if !self.estate.holds(&shard) {
            // It died between its claim and its log, so nothing that it ran was seen.
            let lacking = "its log lacks a shard that the directory says it owns; more than one of its disks went back in time";
            let back = shard.handed_back().ok_or(lacking)?;
            return Ok(Some(Bequest::Writing(cx.submit(records::swap(&[shard], &[back])))));
        }
        let parts = shard.split(shard.range.parts(targets::grain(&cx.view)));
        if parts.len() > 1 && shard.source.is_none() {
            return Ok(Some(Bequest::Writing(cx.submit(records::swap(&[shard], &parts)))));
        }
        // The same version replays the turns as they ran. A newer one is checked by their digests.
        let version = self.game_version;
        let same = cx.view.active().any(|member| member.identity().game_version == version);
        let fits = |other: u32| if same { other == version } else { other > version };
        if !cx.view.active().any(|member| fits(member.identity().game_version)) {
            return Err(format!(
                "no active node runs version {version} of the game, or a newer one"
            ));
        }
        let sending = self.under_way.values().filter_map(|(shard, bequest)| match bequest {
            Bequest::Sending { transfer, .. } => Some((transfer.target, shard.range)),
            _ => None,
        });
        // A source keeps its own copy until the record lets it go, so it would refuse.
        let able = |it: &Identity| fits(it.game_version) && Some(it.id) != shard.source;
        let Some(target) = self.targets.pick(cx, sending, able) else {
            return Ok(None);
        };
        let offer =
            Offer { record: shard, purpose: Purpose::Recovery, actors: 0, halted: Vec::new() };
        let id = MoveId(cx.random.u64(..));
        let transfer = Transfer::offer(cx, id, target, offer);
        Ok(Some(Bequest::Sending { transfer, copier: Box::default(), fenced: false }))
    }

    pub(super) fn stop(&mut self, cx: &mut Context) {
        self.under_way.values().for_each(|(_, bequest)| bequest.stop(cx));
    }
}

impl Bequest {
    fn stop(&self, cx: &mut Context) {
        match self {
            Self::Writing(write) => cx.writes.abandon(*write),
            Self::Sending { transfer, .. } => transfer.send(cx, ToTarget::Abort),
            Self::Done(_) => {}
        }
    }
}
