//! How the holder of a front tells the network.

use std::time::Duration;

use crate::api::tuning::doors::ANNOUNCE_AGAIN_AFTER;
use crate::ids::Generation;
use crate::time::Instant;

/// It is repeated ever more rarely, since the hook of a forwarder that has died may still take effect.
#[derive(Debug)]
pub(super) struct Announcement {
    pub(super) generation: Generation,
    /// When the next try begins. `None` while one is under way.
    due: Option<Instant>,
    repeat_after: Duration,
    pub(super) has_succeeded: bool,
    /// Why the last try failed.
    pub(super) failure: Option<String>,
}

impl Announcement {
    pub(super) fn new(generation: Generation, now: Instant) -> Self {
        let (due, repeat_after) = (Some(now), ANNOUNCE_AGAIN_AFTER.0);
        Self { generation, due, repeat_after, has_succeeded: false, failure: None }
    }

    /// Whether to begin a try now. If so, [`end`](Self::end) must follow.
    pub(super) fn begin(&mut self, now: Instant) -> bool {
        self.due.take_if(|due| now >= *due).is_some()
    }

    /// Whether the network may send the address here, now or soon.
    pub(super) fn may_have_effect(&self) -> bool {
        self.has_succeeded || self.due.is_none()
    }

    pub(super) fn end(&mut self, now: Instant, result: Result<(), String>) {
        let (least, most) = ANNOUNCE_AGAIN_AFTER;
        let pause = if result.is_ok() { self.repeat_after } else { least };
        (self.due, self.repeat_after) = (Some(now + pause), (pause * 4).min(most));
        self.has_succeeded |= result.is_ok();
        self.failure = result.err();
    }
}
