//! The source's end of the stream of chunks.

use std::collections::VecDeque;
use std::time::Duration;

use super::{Offer, ToTarget};
use crate::api::operator::{MoveStatus, Notice};
use crate::context::Context;
use crate::ids::{MoveId, NodeId, Range};
use crate::log::Copier;
use crate::peer::Traffic;
use crate::time::Instant;

/// The deadline on each step before the fence: a target that is silent for this long is given up.
const SILENCE: Duration = Duration::from_secs(2);
/// If it was alive, the cluster may be overloaded, and starting again and again would keep it so.
/// For a while after that, and while this node is overloaded itself, targets get longer.
const LONG_SILENCE: Duration = Duration::from_secs(8);
const PATIENCE_LASTS: Duration = Duration::from_secs(20);

pub(crate) struct Transfer {
    pub(crate) id: MoveId,
    pub(crate) target: NodeId,
    pub(crate) range: Range,
    began: Instant,
    heard: Instant,
    sent: u32,
    /// The last chunk that the target has committed; `None` until it takes the offer.
    acked: Option<u32>,
    /// The sizes of the chunks after that, and when they were sent.
    unacked: VecDeque<(usize, Instant)>,
}

impl Transfer {
    pub(crate) fn offer(cx: &mut Context, id: MoveId, target: NodeId, offer: Offer) -> Self {
        let (range, now) = (offer.record.range, cx.now.instant);
        let unacked = VecDeque::new();
        let transfer =
            Self { id, target, range, began: now, heard: now, sent: 0, acked: None, unacked };
        transfer.send(cx, ToTarget::Offer(Box::new(offer)));
        transfer.notice(cx, "offered");
        transfer
    }

    pub(crate) fn send(&self, cx: &mut Context, message: ToTarget) {
        cx.send(self.target, Traffic::ToTarget(self.id, message));
    }

    pub(crate) fn progress(&mut self, cx: &Context, chunk: u32) {
        let acked = self.acked.unwrap_or(0);
        let newly = chunk.min(self.sent).saturating_sub(acked);
        self.unacked.drain(..newly as usize);
        (self.acked, self.heard) = (Some(acked + newly), cx.now.instant);
    }

    /// Sends what the copier has ready, and returns the number of the last chunk.
    pub(crate) fn flush(&mut self, cx: &mut Context, copier: &mut Copier) -> u32 {
        if let Some(records) = copier.take() {
            if self.unacked.is_empty() {
                self.heard = cx.now.instant;
            }
            self.sent += 1;
            self.unacked.push_back((records.len(), cx.now.instant));
            self.send(cx, ToTarget::Chunk(self.sent, records));
        }
        self.sent
    }

    pub(crate) fn has_acked(&self, chunk: u32) -> bool {
        self.acked >= Some(chunk)
    }

    pub(crate) fn unacked_bytes(&self) -> usize {
        self.unacked.iter().map(|(bytes, _)| bytes).sum()
    }

    /// How far the target is behind.
    pub(crate) fn lag(&self, cx: &Context) -> Duration {
        self.unacked.front().map_or(Duration::ZERO, |(_, sent)| cx.now.instant.since(*sent))
    }

    pub(crate) fn is_lost(&self, cx: &mut Context) -> bool {
        if cx.view.is_dead(self.target) {
            return true;
        }
        let is_patient = !cx.is_past(cx.patient_until) || cx.strain.is_felt(cx.now.instant);
        let silence = if is_patient { LONG_SILENCE } else { SILENCE };
        let silent = cx.is_past(self.heard + silence);
        if silent {
            cx.patient_until = cx.after(PATIENCE_LASTS);
        }
        silent
    }

    pub(crate) fn notice(&self, cx: &mut Context, step: &'static str) {
        cx.notice(Notice::Move { id: self.id, range: self.range, peer: self.target, step });
    }

    pub(crate) fn status(&self, cx: &Context, step: &str) -> MoveStatus {
        let age_ms = cx.now.instant.since(self.began).as_millis() as u64;
        MoveStatus { id: self.id, peer: cx.view.name(self.target), step: step.into(), age_ms }
    }
}
