//! Sweeps, confirmations and digests, which an idle actor mostly takes without a visit.

use super::{Host, HostReport, Journal};
use crate::actor::Ageing;
use crate::api::tuning::actors::DIGEST_PATIENCE;
use crate::context::Context;
use crate::ids::{ActorId, NodeId};
use crate::mail::{Envelope, IdleChannel, Outgoing};
use crate::time::Instant;

/// A gateway's digest, which is compared with the sessions one channel after the other.
pub(super) struct Digest {
    gateway: NodeId,
    number: u64,
    channels: Vec<IdleChannel>,
    /// How many have been compared, and the places of those that must attach all the same.
    compared: usize,
    others: Vec<usize>,
    /// Until then it waits for an actor that is busy, or whose shard is about to open.
    patient_until: Instant,
}

impl Host {
    /// Whether the actor could run turns, and has nothing to do.
    fn is_idle(&self, cx: &Context, log: &Journal, id: ActorId) -> bool {
        self.actors.get(id).is_some_and(|slot| slot.idle_actor().is_some() && !slot.has_work())
            && self.shards.runs(id)
            && super::visits::may_run(cx, log)
    }

    /// Ages an actor by one sweep, unless that needs a visit. Returns whether it did.
    pub(super) fn age_in_place(
        &mut self,
        cx: &mut Context,
        log: &mut Journal,
        id: ActorId,
        is_idle: bool,
    ) -> bool {
        if self.actors.retention.has(id) || !self.is_idle(cx, log, id) {
            return false;
        }
        let slot = self.actors.get_mut(id).expect("it is idle");
        let Some(actor) = slot.actor.as_mut().filter(|it| it.may_age_in_place(&self.setup)) else {
            return false;
        };
        let (time, steady_time) = (cx.clock.time().max(actor.time()), cx.clock.steady_time());
        let mut outputs = Vec::new();
        actor.age(&self.setup, Ageing { time, steady_time, is_idle }, &mut outputs);
        self.rates.recount(&mut slot.sessions, actor);
        slot.usage.note_pause();
        self.finish_in_place(cx, log, id, outputs);
        true
    }

    /// Has an actor take a confirmation of its letters or deliveries. Other mail is given back.
    pub(super) fn confirm_in_place(
        &mut self,
        cx: &mut Context,
        log: &mut Journal,
        envelope: Envelope,
    ) -> Option<Envelope> {
        let id = envelope.to;
        if !envelope.mail.is_a_confirmation() || !self.is_idle(cx, log, id) {
            return Some(envelope);
        }
        let actor = self.actors.get_mut(id).and_then(|slot| slot.actor.as_mut());
        let Some(actor) = actor.filter(|it| it.is_only_relieved_by(&envelope.mail)) else {
            return Some(envelope);
        };
        let outputs =
            actor.take_relief(&self.setup, envelope, (cx.clock.time(), cx.view.version()));
        if actor.is_due_a_look() || actor.waiting() > 0 {
            self.actors.make_ready(id);
        }
        self.finish_in_place(cx, log, id, outputs);
        self.resends.catch_up(parts!(self, cx, log), id);
        self.storage.note_if_idle(parts!(self, cx, log), id);
        None
    }

    pub(crate) fn take_digest(
        &mut self,
        cx: &Context,
        (number, gateway): (u64, NodeId),
        channels: Vec<IdleChannel>,
    ) {
        let (compared, others, patient_until) = (0, Vec::new(), cx.after(DIGEST_PATIENCE));
        self.digests.push(Digest { gateway, number, channels, compared, others, patient_until });
    }

    pub(super) fn answer_digests(&mut self, cx: &Context, log: &mut Journal) {
        for mut digest in std::mem::take(&mut self.digests) {
            if self.compare(cx, log, &mut digest) {
                log.report(HostReport::Compared(digest.number, digest.others));
            } else {
                self.digests.push(digest);
            }
        }
    }

    /// Returns whether it has come to the end.
    fn compare(&mut self, cx: &Context, log: &Journal, digest: &mut Digest) -> bool {
        while let Some(channel) = digest.channels.get(digest.compared) {
            let (id, mut matches) = (channel.actor, false);
            if self.is_idle(cx, log, id) {
                let actor = self.actors.get_mut(id).and_then(|it| it.actor.as_mut());
                let actor = actor.expect("it is idle");
                matches = actor.attach_in_place(&self.setup, digest.gateway, channel);
                if actor.is_due_a_look() || actor.waiting() > 0 {
                    self.actors.make_ready(id);
                }
            } else if self.actors.get(id).is_some() && !cx.is_past(digest.patient_until) {
                return false;
            }
            digest.others.extend((!matches).then_some(digest.compared));
            digest.compared += 1;
        }
        true
    }

    fn finish_in_place(
        &mut self,
        cx: &mut Context,
        log: &mut Journal,
        id: ActorId,
        mut outputs: Vec<Outgoing>,
    ) {
        let slot = self.actors.recount(cx, id);
        if let Some(shard) = self.shards.get(id).filter(|_| !outputs.is_empty()) {
            shard.send(cx, log, slot.last_batch, &mut outputs);
        }
        if let Some(slot) = self.actors.get_mut(id).filter(|it| it.has_stale_snapshot()) {
            slot.chores.snapshot = true;
            self.actors.make_ready(id);
        }
    }
}
