//! The source's end of the stream of chunks.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use crate::api::operator::{MoveStatus, Notice};
use crate::api::tuning::handoff::LONGEST_TARGET_SILENCE;
use crate::api::tuning::log::VISITS_BATCH_BYTES;
use crate::api::tuning::turns::LARGE_BYTES;
use crate::context::Context;
use crate::ids::{MoveId, NodeId, Range};
use crate::peer::handoff::{Offer, Progress, ToTarget};

use crate::peer::Traffic;
use crate::time::Instant;

pub(crate) struct Transfer {
    pub(crate) id: MoveId,
    pub(crate) target: NodeId,
    pub(crate) range: Range,
    began: Instant,
    heard: Instant,
    sent: u32,
    /// `None` until the target takes the offer.
    progress: Option<Progress>,
    /// The last chunk that it has followed, whether or not its log has committed that.
    applied: u32,
    /// The chunks that it has yet to follow, and their bytes of turns.
    unfollowed: VecDeque<Chunk>,
    pub(super) turn_bytes: usize,
    /// The bytes of images in all chunks.
    image_bytes: usize,
    /// When it last followed one.
    followed_at: Instant,
    /// The longest that it has spent on one chunk with images, as it does to log and load a large state.
    longest_load: Duration,
    /// For how many times the usual span the target may be silent.
    pub(crate) patience: u32,
}

struct Chunk {
    /// What went out at the node's pace, and what went at once.
    image_bytes: usize,
    turn_bytes: usize,
    sent: Instant,
}

impl Transfer {
    pub(crate) fn offer(cx: &mut Context, id: MoveId, target: NodeId, offer: Offer) -> Self {
        let (range, now) = (offer.record.range, cx.now.instant);
        let unfollowed = VecDeque::new();
        let transfer = Self {
            id,
            target,
            range,
            began: now,
            heard: now,
            sent: 0,
            progress: None,
            applied: 0,
            unfollowed,
            turn_bytes: 0,
            image_bytes: 0,
            followed_at: now,
            longest_load: Duration::ZERO,
            patience: 1,
        };
        transfer.send(cx, ToTarget::Offer(Box::new(offer)));
        transfer.notice(cx, "offered");
        transfer
    }

    pub(crate) fn send(&self, cx: &mut Context, message: ToTarget) {
        cx.send(self.target, Traffic::ToTarget(self.id, message));
    }

    pub(crate) fn progress(&mut self, cx: &Context, told: Progress) {
        let known = self.progress.unwrap_or_default();
        self.applied = told.followed.clamp(self.applied, self.sent);
        let logged = told.logged.clamp(known.logged, self.sent);
        let followed = told.followed.clamp(known.followed, logged);
        if followed > known.followed {
            (self.longest_load, self.followed_at) = (self.longest_load(cx), cx.now.instant);
        }
        let chunks = self.unfollowed.drain(..(followed - known.followed) as usize);
        self.turn_bytes -= chunks.map(|it| it.turn_bytes).sum::<usize>();
        (self.progress, self.heard) = (Some(Progress { logged, followed }), cx.now.instant);
    }

    /// Sends these records, if any, and returns the number of the last chunk.
    pub(crate) fn flush(
        &mut self,
        cx: &mut Context,
        records: Option<Bytes>,
        image_bytes: usize,
    ) -> u32 {
        if let Some(records) = records {
            self.sent += 1;
            self.image_bytes += image_bytes;
            let turn_bytes = records.len() - image_bytes;
            self.turn_bytes += turn_bytes;
            self.unfollowed.push_back(Chunk { image_bytes, turn_bytes, sent: cx.now.instant });
            self.send(cx, ToTarget::Chunk(self.sent, records));
        }
        self.sent
    }

    pub(crate) fn age(&self, cx: &Context) -> Duration {
        cx.now.instant.since(self.began)
    }

    pub(crate) fn is_accepted(&self) -> bool {
        self.progress.is_some()
    }

    pub(crate) fn has_followed(&self, chunk: u32) -> bool {
        self.progress.is_some_and(|progress| progress.followed >= chunk)
    }

    /// Whether the target has followed this chunk, but for the commit of one batch at most.
    pub(super) fn has_all_but_followed(&self, chunk: u32) -> bool {
        let is_close = || self.turn_bytes + self.unlogged_bytes() <= VISITS_BATCH_BYTES;
        self.has_followed(chunk) || (self.applied >= chunk && is_close())
    }

    /// Whether more images may be on their way.
    pub(crate) fn has_room(&self, cx: &Context) -> bool {
        self.unlogged_bytes() < cx.config.tuning.handoff.window_bytes
    }

    /// The bytes of images that the target has yet to log.
    pub(crate) fn unlogged_bytes(&self) -> usize {
        let Progress { logged, followed } = self.progress.unwrap_or_default();
        self.unfollowed.range((logged - followed) as usize..).map(|it| it.image_bytes).sum()
    }

    /// How far the target is behind.
    pub(crate) fn lag(&self, cx: &Context) -> Duration {
        self.unfollowed.front().map_or(Duration::ZERO, |it| cx.now.instant.since(it.sent))
    }

    /// How much of that lag the size of one state may explain.
    pub(crate) fn longest_load(&self, cx: &Context) -> Duration {
        let loading = self
            .unfollowed
            .front()
            .filter(|it| it.image_bytes > 0 && self.image_bytes > LARGE_BYTES);
        let time = loading.map(|it| cx.now.instant.since(self.followed_at.max(it.sent)));
        time.unwrap_or_default().max(self.longest_load)
    }

    pub(crate) fn is_lost(&self, cx: &Context) -> bool {
        let silence = cx.pressure.stretch(LONGEST_TARGET_SILENCE, Duration::ZERO);
        let times = if self.is_accepted() { self.patience } else { 1 };
        cx.view.is_dead(self.target) || cx.is_past(self.heard + silence * times)
    }

    pub(crate) fn notice(&self, cx: &mut Context, step: &'static str) {
        cx.notice(Notice::Move { id: self.id, range: self.range, peer: self.target, step });
    }

    pub(crate) fn status(&self, cx: &Context, step: &str) -> MoveStatus {
        let age_ms = self.age(cx).as_millis() as u64;
        MoveStatus { id: self.id, peer: cx.view.name(self.target), step: step.into(), age_ms }
    }
}
