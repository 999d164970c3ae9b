//! The source's side of a handoff.

use std::time::Duration;

use super::repair::Repair;
use super::{Objection, Offer, Parts, Purpose, ToSource, ToTarget, Transfer};
use crate::api::operator::{MoveStatus, Notice, Phase};
use crate::cluster::records::{self, ShardRecord};
use crate::cluster::writes::{Verdict, Write};
use crate::context::{Context, TICK};
use crate::host::{Gate, Shard};
use crate::ids::{self, MoveId, NodeId, Range};
use crate::log::{Copier, Log, Urgency};
use crate::peer::Traffic;
use crate::time::Instant;

/// What may be on its way to the target, and so in front of other messages on the link.
const WINDOW_BYTES: usize = 256 << 10;
/// The same when players wait for the images.
const STOPPED_WINDOW_BYTES: usize = 4 << 20;
/// The target replays what it lacks at the fence inside the pause, so the fence waits until that is
/// this little beyond a commit; but no longer than this, for an actor that runs as fast as a
/// replay.
const FENCE_LAG: Duration = Duration::from_millis(3);
const CATCH_UP: Duration = Duration::from_secs(1);
/// A target that is further behind would miss the deadline on its claim, so it catches up on a
/// stopped shard before it is told of the fence.
const LONGEST_LAG: Duration = Duration::from_millis(250);
/// New turns that keep the window full for this long come faster than the target replays them. The
/// images would never get through, so the shard is stopped first.
const CROWDED_OUT: Duration = Duration::from_secs(2);
/// Both are longer by this many beats, since the target reports only what it has committed.
const GRACE_BEATS: u32 = 100;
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
    /// The actors run, unless the shard has to be stopped first, while their images go out.
    Copying,
    /// All images are in the chunks up to this one, and the target replays.
    CatchingUp {
        last_image: u32,
        until: Instant,
    },
    Fenced {
        until: Instant,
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
    /// Whether the target gets only snapshots taken behind the fence, and has nothing to replay.
    stop_first: bool,
    /// When the window last had room for an image.
    had_room: Instant,
    /// When it last sent images.
    pub(super) copied_at: Instant,
    fenced_at: Option<Instant>,
    step: Step,
}

impl Departure {
    pub(super) fn new(cx: &mut Context, id: MoveId, shard: &mut Shard, plan: Plan) -> Self {
        let halted = shard.actors.iter().filter(|(_, actor)| actor.halted.is_some());
        let offer = Offer {
            record: shard.record,
            purpose: plan.purpose,
            actors: shard.actors.len() as u64,
            halted: halted.map(|(id, _)| *id).collect(),
        };
        // Another version of the game may do something else in the same turn.
        let version = cx.view.member(plan.target).map(|target| target.identity().game_version);
        let stop_first = shard.replay_failed || version != Some(cx.me.game_version);
        (shard.busy, shard.copier) = (true, Some(Copier::default()));
        Self {
            before: shard.record,
            claim: offer.claim(plan.target),
            transfer: Transfer::offer(cx, id, plan.target, offer),
            hold: plan.hold,
            urgency: match plan.purpose {
                Purpose::Balance(_) => Urgency::Routine,
                _ => Urgency::Awaited,
            },
            stop_first,
            had_room: cx.now.instant,
            copied_at: Instant::default(),
            fenced_at: None,
            step: Step::Copying,
        }
    }

    pub(super) fn handle(&mut self, parts: &mut Parts, message: &ToSource, ended: &mut Vec<Ended>) {
        match (message, &self.step) {
            (ToSource::Progress(chunk), _) => self.transfer.progress(parts.cx, *chunk),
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
        if matches!(self.step, Step::Copying | Step::CatchingUp { .. }) && !self.is_parked(parts.cx)
        {
            if self.transfer.is_lost(parts.cx) {
                self.call_off(parts, Objection::silence(), ended);
            } else if !parts.cx.view.reachable {
                self.call_off(
                    parts,
                    Objection::Failed("the directory is unreachable".into()),
                    ended,
                );
            }
        }
        let Some(shard) = parts.host.shard_mut(self.before.range.first) else { return false };
        self.prepare(parts.cx, parts.log, shard);
        self.fence(parts.cx, shard);
        self.transfer(parts.cx, shard);
        self.race_the_claim(parts, ended);
        self.follow_the_record(parts, ended);
        if let Step::Repairing(repair) = &mut self.step
            && repair.is_done(parts.cx)
        {
            self.step = Step::Over;
            parts
                .host
                .shard_mut(self.before.range.first)
                .into_iter()
                .for_each(|it| it.busy = false);
        }
        !matches!(self.step, Step::Over)
    }

    /// Step 1: sends the images at the node's pace, and every new turn at once.
    fn prepare(&mut self, cx: &mut Context, log: &mut Log, shard: &mut Shard) {
        if self.transfer.unacked_bytes() < WINDOW_BYTES {
            self.had_room = cx.now.instant;
        }
        self.stop_first |= cx.is_past(self.had_room + CROWDED_OUT + grace(cx));
        let is_sending = matches!(self.step, Step::Copying | Step::CatchingUp { .. });
        if is_sending && self.stop_first && self.transfer.has_acked(0) {
            self.stop(cx, shard);
        }
        let Some(copier) = shard.copier.as_mut().filter(|_| self.transfer.has_acked(0)) else {
            return;
        };
        let urgency = if cx.cordoned { Urgency::Awaited } else { self.urgency };
        let window = if self.stop_first { STOPPED_WINDOW_BYTES } else { WINDOW_BYTES };
        if !copier.has_all()
            && self.transfer.unacked_bytes() < window
            && (self.stop_first || copier.is_outrun() || log.pace.allows(cx, urgency))
        {
            let bytes = copier.copy(|cursor| {
                let (id, actor) = ids::after(&mut shard.actors, cursor)?;
                // If it can't be saved, its older snapshot and the turns since do as well.
                _ = actor.snapshot();
                Some((id, actor.image().clone()))
            });
            self.copied_at = cx.now.instant;
            if !self.stop_first {
                log.pace.spend(bytes);
            }
            cx.wake_now();
        }
        let last_image = self.transfer.flush(cx, copier);
        if matches!(self.step, Step::Copying) && copier.has_all() {
            self.step = Step::CatchingUp { last_image, until: cx.after(CATCH_UP + grace(cx)) };
        }
    }

    /// Step 2: stops the shard, once the target has caught up.
    fn fence(&mut self, cx: &mut Context, shard: &mut Shard) {
        let Step::CatchingUp { last_image, until } = self.step else { return };
        let (lag, overdue) = (self.transfer.lag(cx), cx.is_past(until));
        let close = lag < cx.config.commit_interval + FENCE_LAG || (overdue && lag < LONGEST_LAG);
        self.stop_first |= overdue && !close && self.transfer.has_acked(last_image);
        if self.transfer.has_acked(last_image) && close && !self.parks(cx, Phase::Prepared) {
            self.stop(cx, shard);
            self.step = Step::Fenced { until: cx.after(self.hold) };
        }
    }

    fn stop(&mut self, cx: &mut Context, shard: &mut Shard) {
        if self.fenced_at.is_none() {
            shard.fence();
            self.fenced_at = Some(cx.now.instant);
            self.transfer.notice(cx, "fenced");
        }
    }

    /// Step 3: tells the target that it has every turn, and sends it the mail that waits.
    fn transfer(&mut self, cx: &mut Context, shard: &mut Shard) {
        let Step::Fenced { until } = self.step else { return };
        if !cx.is_past(until) {
            return cx.wake_at(until);
        }
        if self.parks(cx, Phase::Fenced) {
            return;
        }
        let last_chunk = self.transfer.flush(cx, &mut shard.copier.take().unwrap_or_default());
        self.transfer.send(cx, ToTarget::Fence(last_chunk));
        let (me, generation) = (cx.me.id, self.before.generation);
        if let Gate::Fenced { queue, forward_to } = &mut shard.gate {
            let mailboxes = shard.actors.iter().filter(|(_, actor)| actor.mailbox.len() > 0);
            let queued = mailboxes.flat_map(|(&id, actor)| actor.queued_mail(id, me, generation));
            for envelope in queued.chain(queue.envelopes().iter().cloned()) {
                cx.send(self.transfer.target, Traffic::ToActor(envelope));
            }
            *forward_to = Some(self.transfer.target);
        }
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
        let Some(shard) = parts.host.shard_mut(self.before.range.first) else { return };
        if let Gate::Fenced { queue, .. } = std::mem::replace(&mut shard.gate, Gate::Handed) {
            queue.redirect(parts.cx);
        }
    }

    /// Step 6: lets go once the record no longer counts on this node, or goes on if it is handed
    /// back.
    fn follow_the_record(&mut self, parts: &mut Parts, ended: &mut Vec<Ended>) {
        if !matches!(self.step, Step::Transferred { .. } | Step::Handed) {
            return;
        }
        let Some(record) = parts.cx.view.shard(self.before.range.first) else { return };
        if record == self.restored() {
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
        if let Some(shard) = parts.host.shard_mut(self.before.range.first) {
            (shard.busy, shard.copier) = (false, None);
            shard.replay_failed |= matches!(why, Objection::Unfit(_));
        }
        if self.fenced_at.is_some() {
            parts.host.reopen(parts.cx, parts.log, self.before);
        }
        self.decide(parts.cx, Err(why), ended);
        self.step = Step::Over;
    }

    /// Undoes a move whose claim may have been made, at the generation reserved above that.
    fn resume(&mut self, parts: &mut Parts, why: Objection, ended: &mut Vec<Ended>) {
        if let Some(shard) = parts.host.shard_mut(self.before.range.first) {
            shard.replay_failed |= matches!(why, Objection::Unfit(_));
        }
        parts.host.reopen(parts.cx, parts.log, self.restored());
        self.decide(parts.cx, Err(why), ended);
        self.step =
            Step::Repairing(Repair::new(parts.cx, self.before, self.claim, self.restored()));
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
            Step::Copying | Step::CatchingUp { .. } => "sending",
            Step::Fenced { .. } => "fenced",
            Step::Transferred { .. } => "transferred",
            Step::Handed | Step::Over => "handed",
            Step::Repairing(_) => "repairing",
        };
        self.transfer.status(cx, step)
    }
}

fn grace(cx: &Context) -> Duration {
    cx.config.commit_interval * GRACE_BEATS
}
