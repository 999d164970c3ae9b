//! The source's side of a handoff.

use std::time::Duration;

use bytes::Bytes;

use super::repair::Repair;
use super::{Objection, Offer, Parts, Purpose, ToSource, ToTarget, Transfer};
use crate::api::operator::{MoveStatus, Notice, Phase};
use crate::cluster::records::{self, ShardRecord};
use crate::cluster::writes::{Verdict, Write};
use crate::context::{Context, TICK};
use crate::host::{Host, Shard};
use crate::ids::{ActorId, MoveId, NodeId, Range};
use crate::load::Urgency;
use crate::log::Copier;

use crate::time::Instant;

/// The images that may be on their way to the target, and so in front of other messages on the link.
const WINDOW_BYTES: usize = 1 << 20;
/// The target follows what it lacks at the fence inside the pause, so the fence waits until that is
/// this little beyond a commit.
const FENCE_LAG: Duration = Duration::from_millis(3);
/// The longer the target takes to catch up, the more lag will do: one part in this many of that time.
const LAG_PER_WAIT: u32 = 50;
/// A target that is still behind after this long can't replay as fast as the actors run. The move
/// begins again, and sends their states instead.
const CATCH_UP: Duration = Duration::from_secs(4);
/// A source that has nothing to send tells the target this often that the move goes on.
const SIGN_OF_LIFE: Duration = Duration::from_secs(1);
/// How long the source waits for the outcome of the claim before it races it.
const CLAIM_DEADLINE: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, Copy)]
pub(crate) struct Plan {
    pub(crate) target: NodeId,
    pub(crate) purpose: Purpose,
    /// Keeps the shard fenced this much longer, for tests of the backlog.
    pub(crate) hold: Duration,
}

/// How a departure turned out.
pub(crate) struct Ended {
    pub(crate) range: Range,
    pub(crate) target: NodeId,
    pub(crate) result: Result<(), Objection>,
}

enum Step {
    /// The actors run while their images go out, and the target follows their turns. It has had all
    /// the images since the time given.
    Copying {
        caught_up_on_images: Option<Instant>,
    },
    /// No turn starts. If the target needs their states, these actors are being saved.
    Fenced {
        until: Instant,
        exporting: Option<Vec<ActorId>>,
    },
    /// The target may claim. From `deadline` on, `undo` races it.
    Transferred {
        deadline: Instant,
        undo: Option<Write>,
    },
    /// The target runs the shard, and hasn't settled yet.
    Handed,
    /// The shard runs here again, and the directory may not say so yet.
    Repairing(Repair),
    Over,
}

pub(super) struct Departure {
    transfer: Transfer,
    before: ShardRecord,
    claim: ShardRecord,
    hold: Duration,
    urgency: Urgency,
    /// See [`Offer::sends_states`].
    sends_states: bool,
    /// The last chunk that may take the target long to follow.
    last_image: u32,
    next_sign: Instant,
    /// When it last sent images.
    pub(super) copied_at: Instant,
    fenced_at: Option<Instant>,
    step: Step,
}

impl Departure {
    pub(super) fn new(
        cx: &mut Context,
        id: MoveId,
        host: &mut Host,
        range: Range,
        plan: Plan,
    ) -> Self {
        let shard = host.shard(range.first).expect("only a shard that is here leaves");
        // Another version of the game may do something else in the same turn.
        let version = cx.view.member(plan.target).map(|target| target.identity().game_version);
        let sends_states = shard.replay_failed() || version != Some(cx.me.game_version);
        let (record, purpose) = (shard.record(), plan.purpose);
        let (actors, halted) = (host.awake_in(range), host.stopped_in(range));
        let offer = Offer { record, purpose, actors, halted, sends_states };
        host.begin_copy(range);
        Self {
            before: record,
            claim: offer.claim(plan.target),
            transfer: Transfer::offer(cx, id, plan.target, offer),
            hold: plan.hold,
            urgency: match plan.purpose {
                Purpose::Balance(_) => Urgency::Routine,
                _ => Urgency::Awaited,
            },
            sends_states,
            last_image: 0,
            next_sign: cx.after(SIGN_OF_LIFE),
            copied_at: Instant::default(),
            fenced_at: None,
            step: Step::Copying { caught_up_on_images: None },
        }
    }

    pub(super) fn handle(&mut self, parts: &mut Parts, message: &ToSource, ended: &mut Vec<Ended>) {
        match (message, &self.step) {
            (ToSource::Progress(progress), _) => self.transfer.progress(parts.cx, *progress),
            (ToSource::Opened, Step::Transferred { .. }) => self.hand(parts, ended),
            (ToSource::Renounced(why), Step::Transferred { .. }) => {
                self.resume(parts, why.clone(), ended)
            }
            (ToSource::Renounced(why), _) if self.is_undecided() => {
                self.call_off(parts, why.clone(), ended)
            }
            _ => {}
        }
    }

    /// Takes every step that can be taken now. Returns whether there are more.
    pub(super) fn advance(&mut self, parts: &mut Parts, ended: &mut Vec<Ended>) -> bool {
        self.watch_the_target(parts, ended);
        self.prepare(parts);
        self.fence(parts, ended);
        self.transfer(parts);
        self.race_the_claim(parts, ended);
        self.follow_the_record(parts, ended);
        if let Step::Repairing(repair) = &mut self.step
            && repair.is_done(parts.cx)
        {
            self.step = Step::Over;
            parts.host.shard_mut(self.before.range.first).into_iter().for_each(Shard::release);
        }
        !matches!(self.step, Step::Over)
    }

    /// Calls the move off if it can't go on, while that needs nobody's consent.
    fn watch_the_target(&mut self, parts: &mut Parts, ended: &mut Vec<Ended>) {
        if !matches!(self.step, Step::Copying { .. } | Step::Fenced { .. })
            || self.is_parked(parts.cx)
        {
            return;
        }
        if self.transfer.is_lost(parts.cx) {
            self.call_off(parts, Objection::silence(), ended);
        } else if !parts.cx.view.reachable && self.fenced_at.is_none() {
            self.call_off(parts, Objection::Failed("the directory is unreachable".into()), ended);
        }
    }

    /// Step 1: sends the images at the node's pace, and every new turn at once.
    fn prepare(&mut self, Parts { cx, host, .. }: &mut Parts) {
        let range = self.before.range;
        let Some(copier) = host.copier(range).filter(|_| self.transfer.is_accepted()) else {
            return;
        };
        let urgency = if cx.cordoned { Urgency::Awaited } else { self.urgency };
        let players_wait = self.fenced_at.is_some() || copier.is_outrun();
        let mut bytes = 0;
        if !copier.has_all()
            && self.transfer.unlogged_bytes() < WINDOW_BYTES
            && (players_wait || cx.may_do_bulk(urgency))
        {
            // An actor that goes as a pointer would wait for the store, and no new version reads it.
            let early_sleep = !self.sends_states && cx.store.trouble(cx.now.instant).is_none();
            bytes = host.copy(cx, range, early_sleep);
            cx.pace.spend(bytes);
            self.copied_at = cx.now.instant;
            cx.wake_now();
        }
        let sign = cx.is_past(self.next_sign).then(Bytes::new);
        if let Some(records) = host.take_copied(range).or(sign) {
            let chunk = self.transfer.flush(cx, Some(records), bytes);
            let is_export = self.sends_states && self.fenced_at.is_some();
            self.last_image = if bytes > 0 || is_export { chunk } else { self.last_image };
            self.next_sign = cx.after(SIGN_OF_LIFE);
        }
    }

    /// Step 2: stops the shard, once the target has caught up.
    fn fence(&mut self, parts: &mut Parts, ended: &mut Vec<Ended>) {
        let (Parts { cx, host, .. }, range) = (&mut *parts, self.before.range);
        let Step::Copying { caught_up_on_images } = &mut self.step else { return };
        if host.copier(range).is_some_and(Copier::has_all)
            && self.transfer.has_followed(self.last_image)
        {
            caught_up_on_images.get_or_insert(cx.now.instant);
        }
        let Some(waited) = caught_up_on_images.map(|since| cx.now.instant.since(since)) else {
            return;
        };
        let is_close =
            self.transfer.lag(cx) < cx.config.commit_interval + FENCE_LAG + waited / LAG_PER_WAIT;
        if !is_close && waited > CATCH_UP && !self.sends_states && !self.is_parked(cx) {
            let why = "it can't replay as fast as the actors run";
            self.call_off(parts, Objection::Unfit(why.into()), ended);
        } else if is_close && !self.parks(cx, Phase::Prepared) && host.close(cx, range) {
            host.fence(range);
            self.fenced_at = Some(cx.now.instant);
            self.transfer.notice(cx, "fenced");
            self.step = Step::Fenced { until: cx.after(self.hold), exporting: None };
        }
    }

    /// Step 3: once the last turns have ended, tells the target that it has them all, and sends it
    /// the mail that waits.
    fn transfer(&mut self, parts: &mut Parts) {
        let range = self.before.range;
        let Step::Fenced { until, exporting } = &mut self.step else { return };
        if !parts.cx.is_past(*until) {
            return parts.cx.wake_at(*until);
        }
        if exporting.is_none() && parts.host.is_still(parts.cx, range) {
            *exporting =
                Some(if self.sends_states { parts.host.export_states(range) } else { Vec::new() });
            parts.cx.wake_now();
        }
        let Some(exporting) = exporting else { return };
        exporting.retain(|actor| !parts.host.has_exported(*actor));
        if !exporting.is_empty() {
            return;
        }
        self.prepare(parts);
        let Parts { cx, host, .. } = parts;
        // The claim has a deadline, so whatever may take the target long comes before it.
        let has_all = host.copier(range).is_some_and(Copier::has_all);
        if !has_all || !self.transfer.has_followed(self.last_image) || self.parks(cx, Phase::Fenced)
        {
            return;
        }
        let last_chunk = self.transfer.flush(cx, None, 0);
        self.transfer.send(cx, ToTarget::Fence(last_chunk));
        host.forward(cx, range, self.transfer.target);
        self.step = Step::Transferred { deadline: cx.after(CLAIM_DEADLINE), undo: None };
    }

    /// Step 4 is the target's. If nothing is heard of it, asks it to renounce and races its claim.
    fn race_the_claim(&mut self, parts: &mut Parts, ended: &mut Vec<Ended>) {
        let restored = self.restored();
        let Step::Transferred { deadline, undo } = &mut self.step else { return };
        let cx = &mut *parts.cx;
        // A test that parks moves at their targets must find them there, however slow it is.
        let is_held =
            matches!(cx.park_at, Some(Phase::Transferred | Phase::Claiming | Phase::Claimed));
        if cx.is_past(*deadline) && !is_held {
            *deadline = cx.after(TICK);
            undo.get_or_insert_with(|| cx.submit(records::swap(&[self.before], &[restored])));
            self.transfer.send(cx, ToTarget::Abort);
        }
        // A loss means that the claim won. What became of that shows in the record.
        if let Some(Verdict::Won) = undo.and_then(|write| cx.writes.verdict(write)) {
            self.resume(parts, Objection::Failed("the target didn't claim in time".into()), ended);
        }
    }

    /// Step 5: the target runs the shard.
    fn hand(&mut self, parts: &mut Parts, ended: &mut Vec<Ended>) {
        self.decide(parts.cx, Ok(()), ended);
        parts.cx.routes.learn(self.claim.into());
        self.step = Step::Handed;
        parts.host.hand_over(parts.cx, self.before.range);
    }

    /// Step 6: lets go once the record no longer counts on this node, or goes on if it is handed
    /// back.
    fn follow_the_record(&mut self, parts: &mut Parts, ended: &mut Vec<Ended>) {
        if !matches!(self.step, Step::Transferred { .. } | Step::Handed) {
            return;
        }
        let Some(record) = parts.cx.view.shard(self.before.range.first) else { return };
        if record == self.restored() {
            if parts.cx.view.value(&records::salvaged(self.transfer.target)) == Some(true) {
                parts.host.interrupt(self.before.range);
            }
            self.resume(parts, Objection::Failed("the shard was handed back".into()), ended);
        } else if record.generation >= self.claim.generation && record != self.claim {
            self.decide(parts.cx, Ok(()), ended);
            parts.host.let_go(parts.cx, parts.log, self.before.range);
            self.transfer.notice(parts.cx, "let go");
            self.step = Step::Over;
        }
    }

    /// Undoes a move whose target was never told of the fence, and so can't have claimed.
    fn call_off(&mut self, parts: &mut Parts, why: Objection, ended: &mut Vec<Ended>) {
        self.transfer.send(parts.cx, ToTarget::Abort);
        self.go_on(parts, self.before, &why);
        parts.host.shard_mut(self.before.range.first).into_iter().for_each(Shard::release);
        self.decide(parts.cx, Err(why), ended);
        self.step = Step::Over;
    }

    /// Undoes a move whose claim may have been made, at the generation reserved above that.
    fn resume(&mut self, parts: &mut Parts, why: Objection, ended: &mut Vec<Ended>) {
        self.go_on(parts, self.restored(), &why);
        self.decide(parts.cx, Err(why), ended);
        self.step =
            Step::Repairing(Repair::new(parts.cx, self.before, self.claim, self.restored()));
    }

    fn go_on(&self, Parts { cx, log, host }: &mut Parts, record: ShardRecord, why: &Objection) {
        if let Objection::Unfit(_) = why {
            host.shard_mut(record.range.first).into_iter().for_each(Shard::note_failed_replay);
        }
        host.reopen(cx, log, record);
    }

    fn decide(&mut self, cx: &mut Context, result: Result<(), Objection>, ended: &mut Vec<Ended>) {
        if !self.is_undecided() {
            return;
        }
        if let Step::Transferred { undo: Some(write), .. } = self.step {
            cx.writes.abandon(write);
        }
        if let Some(fenced_at) = self.fenced_at {
            cx.notice(Notice::Pause(cx.now.instant.since(fenced_at)));
        }
        match &result {
            Ok(()) => self.transfer.notice(cx, "handed"),
            Err(Objection::Busy) => self.transfer.notice(cx, "declined"),
            Err(why) => {
                cx.counters.moves_aborted += 1;
                self.transfer.notice(cx, "aborted");
                cx.notice(Notice::Warning(format!("move {} was aborted: {why}", self.transfer.id)));
            }
        }
        ended.push(Ended { range: self.before.range, target: self.transfer.target, result });
        cx.wake_now();
    }

    fn restored(&self) -> ShardRecord {
        ShardRecord { generation: self.claim.generation.reserved(), ..self.before }
    }

    fn parks(&self, cx: &mut Context, phase: Phase) -> bool {
        cx.parks(self.transfer.id, phase, cx.me.id, self.transfer.target)
    }

    fn is_parked(&self, cx: &Context) -> bool {
        cx.parked.as_ref().is_some_and(|(id, _)| *id == self.transfer.id)
    }

    pub(super) fn is_undecided(&self) -> bool {
        !matches!(self.step, Step::Handed | Step::Repairing(_) | Step::Over)
    }

    pub(super) fn target(&self) -> NodeId {
        self.transfer.target
    }

    pub(super) fn range(&self) -> Range {
        self.before.range
    }

    pub(super) fn status(&self, cx: &Context) -> MoveStatus {
        let step = match self.step {
            Step::Copying { .. } => "sending",
            Step::Fenced { .. } => "fenced",
            Step::Transferred { .. } => "transferred",
            Step::Handed | Step::Over => "handed",
            Step::Repairing(_) => "repairing",
        };
        self.transfer.status(cx, step)
    }
}
