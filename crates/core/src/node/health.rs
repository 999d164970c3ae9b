//! What a node does when it is [sick](crate::health).
//!
//! It empties itself by a drain that nobody ordered. That drain keeps the node's log open, so it
//! never ends: the node goes on measuring its disk and its peers, and can come back by itself.

use super::{Node, Unordered};
use crate::api::operator::{Health, HealthStatus, Notice, Refusal};
use crate::api::tuning::health::STRANDED_FOR;
use crate::api::tuning::liveness::TICK;
use crate::api::tuning::objects::{PROVE_AGAIN_AFTER, STORE_AWAY_AFTER};
use crate::api::tuning::placement::CROWDED;
use crate::api::tuning::usage::MOVES_ALONE;
use crate::api::warning::Warning;
use crate::cluster::view::Member;
use crate::context::Context;
use crate::driver::{Action, RestartReason};
use crate::load::{Deadline, Load, Vitals};
use crate::peer::Traffic;
use crate::peer::store::ProofMessage;
use crate::placement::Drain;
use crate::placer::{self, Survey};

impl Node {
    pub(super) fn tend_health(&mut self) {
        // A round ends by the clock, since a slow loop has few ticks. The next one begins only then,
        // so that a freeze is one bad round however long it lasts.
        let now = self.cx.now.instant;
        let (took, planned) =
            (now.since(self.round_began), self.cx.config.tuning.health.checkup_every);
        if took + TICK / 2 >= planned {
            self.round_began = now;
            self.check_up(took.div_duration_f64(planned));
        }
        if !self.is_emptying_itself() && self.checkup.is_emptying() {
            self.checkup.end_emptying();
        }
        let health = self.checkup.health(self.checkup.is_sick() && self.may_empty_itself());
        self.placement.drain.health = health;
        self.placement.drain.lacks_the_store = self.checkup.lacks_the_store();
        let is_granted = health == Health::Emptying && self.placement.drain.is_granted();
        if is_granted && !self.cx.is_cordoned() {
            self.cx.warn(Warning::EmptiesItself);
            self.drain_by(Deadline::for_sickness(&self.cx.config.tuning, self.cx.now.instant));
            self.unordered = Some(Unordered::Sickness);
            self.checkup.begin_emptying();
        } else if !is_granted && self.checkup.is_emptying() {
            self.cx.notice(Notice::Info("the node is well or is needed, and returns".into()));
            self.cancel_drain();
        }
        self.restart_if_stranded();
    }

    /// Without the store its actors stop, and without the directory they can't leave. Only a recovery frees
    /// them, and nobody gives up a node that answers. Its next run can't join, so its disk helps no recovery.
    fn restart_if_stranded(&mut self) {
        let Self { cx, liveness, log, stranded, .. } = self;
        let is_alone = !cx.view.reachable && liveness.neighbour_with_directory().is_some();
        stranded.note(cx.now.instant, is_alone && cx.store.is_lacking);
        if !(is_alone && cx.store.is_lacking && cx.config.self_emptying) {
            return;
        }
        self.replica.warn_writers(cx, Traffic::Stranded);
        if stranded.has_lasted(STRANDED_FOR, cx.now.instant)
            && log.is_over_its_limit(cx)
            && self.chain.can_be_recovered_elsewhere(cx)
        {
            cx.restart(RestartReason::Stranded);
        }
    }

    fn check_up(&mut self, stretch: f64) {
        let Self { cx, hosts, checkup, .. } = self;
        let (network, peers) = self.liveness.end_round(cx);
        let now = cx.now.instant;
        let others = Vitals {
            store_refuses_for: cx.store.refuses_for(now),
            since_served: now.since(cx.store.worked_at()),
            refused_bytes: self.proof.try_large_uploads(cx, self.liveness.neighbours()),
            ..network
        };
        let mine = cx.meter.end_round(others, stretch, now);
        if cx.store.trouble(now).is_some() || mine.store_refuses_for > PROVE_AGAIN_AFTER {
            self.proof.doubt(cx);
        }
        if mine.store_refuses_for > PROVE_AGAIN_AFTER {
            let doubt = || Traffic::Proof(ProofMessage::Doubt);
            self.liveness.neighbours().for_each(|node| cx.send(node, doubt()));
        }
        let is_crowded = hosts.load().cpu as f64 > Load::capacity(&cx.config).cpu as f64 * CROWDED;
        let is_hot = is_crowded || hosts.heavy().any(|(_, it)| it.cpu >= MOVES_ALONE);
        let was_sick = checkup.is_sick();
        checkup.judge(&mine, &peers, is_hot);
        cx.store.is_lacking = checkup.is_sick()
            && checkup.lacks_the_store()
            && mine.store_refuses_for > STORE_AWAY_AFTER;
        match checkup.warning() {
            Some(warning) if !was_sick => cx.warn(warning),
            None if was_sick => cx.notice(Notice::Info("the node is well again".into())),
            _ => {}
        }
        if checkup.is_sick() && !cx.is_cordoned() {
            placer::survey(cx, Survey::Many);
        }
    }

    /// Whether it is allowed to, and the others can do without it.
    fn may_empty_itself(&self) -> bool {
        let (cx, has_begun) = (&self.cx, self.checkup.is_emptying());
        // It stays a replica where no other node will do. That slows nobody down if it only lacks the
        // store, and its actors can't go on without that. So they may also crowd the others.
        let (needed, fullest) =
            if self.checkup.lacks_the_store() { (1, 1.0) } else { (cx.config.replicas, CROWDED) };
        let refusal = Drain::refusal_unless(cx, self.needing_room(), needed, false);
        cx.config.self_emptying
            && (has_begun || !cx.is_cordoned())
            && well_peers(cx).count() >= needed
            && !matches!(refusal, Some(Refusal::NoRoom(_)))
            && (has_begun || have_capacity_for(cx, self.hosts.load(), fullest))
    }

    /// Tells the driver which nodes are sick, if that has changed.
    pub(super) fn review_sick_nodes(&mut self) {
        if self.cx.view.totals.sick == 0 && self.sick_nodes.is_empty() {
            return;
        }
        let sick = self.cx.view.members().filter(|it| it.health != Health::Well);
        let sick: Vec<_> = sick.map(Member::id).collect();
        if sick != self.sick_nodes {
            self.sick_nodes.clone_from(&sick);
            self.cx.act(Action::ExpectLoss(sick));
        }
    }

    pub(super) fn health_status(&self) -> HealthStatus {
        let (cx, vitals) = (&self.cx, self.cx.meter.last.unwrap_or_default());
        let state = cx.view.member(cx.me.id).map_or(Health::Well, |me| me.health);
        HealthStatus {
            state,
            is_avoided: state != Health::Well && well_peers(cx).next().is_some(),
            round_trip_us: vitals.round_trip.as_micros() as u64,
            sync_us: vitals.sync.as_micros() as u64,
            commit_us: vitals.commit.as_micros() as u64,
        }
    }
}

fn well_peers(cx: &Context) -> impl Iterator<Item = &Member> {
    cx.view.active().filter(|it| it.is_well() && it.id() != cx.me.id)
}

/// Whether they would stay below `fullest` with this much more. Those that have reported stand for all.
fn have_capacity_for(cx: &Context, load: Load, fullest: f64) -> bool {
    let reports: Vec<_> = well_peers(cx).filter_map(|it| cx.peers.report(it.id())).collect();
    let count = well_peers(cx).count().max(1) as u64;
    let share = Load { cpu: load.cpu / count, bytes: load.bytes / count };
    let fullness: f64 = reports.iter().map(|report| report.fullness_with(share)).sum();
    fullness < fullest * reports.len() as f64
}
