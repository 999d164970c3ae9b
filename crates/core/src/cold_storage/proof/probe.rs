//! Finds out whether the store still serves this node, by one write and one read.
//!
//! An idle node may not use the store for a while, and then nothing else tells whose the trouble is.

use super::{get, put};
use crate::api::objects::RequestId;
use crate::context::Context;

pub(super) enum Probe {
    Resting,
    Writing(RequestId, String),
    Reading(RequestId),
}

impl Probe {
    /// It adds nothing to the load of a store that is at work on the last probe, or has served the node in
    /// this round of checkups.
    pub(super) fn is_needed(&self, cx: &Context) -> bool {
        let round = cx.config.tuning.health.checkup_every;
        matches!(self, Self::Resting) && cx.is_past(cx.store.worked_at() + round)
    }

    pub(super) fn begin(cx: &mut Context, key: String) -> Self {
        Self::Writing(put(cx, key.clone()), key)
    }

    pub(super) fn advance(&mut self, cx: &mut Context) {
        match self {
            Self::Writing(put, key) if cx.store.reply(*put).is_some() => {
                *self = Self::Reading(get(cx, std::mem::take(key)));
            }
            Self::Reading(get) if cx.store.reply(*get).is_some() => *self = Self::Resting,
            _ => {}
        }
    }
}
