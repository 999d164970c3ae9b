//! Has a player pay for the broadcasts that its messages cause.
//!
//! A broadcast is kept and logged once, but every member's gateway has to be told of it. So one small
//! message to a large room is far more work than the limit on messages assumes. While a player is in
//! debt for that, its messages to this actor are postponed, and other players' go ahead.

use crate::api::access::{Buckets, Rate, SubjectId};
use crate::api::game::Output;
use crate::api::tuning::Tuning;
use crate::api::tuning::credit::FREE_FAN_OUT;
use crate::time::Instant;

/// It is lost in a move, and takes no memory in a small room.
#[derive(Default)]
pub(super) struct FanOut(Option<Box<Buckets>>);

impl FanOut {
    pub(super) fn is_in_debt(&self, tuning: &Tuning, player: &str, now: Instant) -> bool {
        self.0.as_ref().is_some_and(|it| it.is_overdrawn(SubjectId::of(player), rate(tuning), now))
    }

    pub(super) fn charge(
        &mut self,
        tuning: &Tuning,
        player: &str,
        (outputs, members): (&[Output], usize),
        now: Instant,
    ) {
        let is_for_all = |it: &&Output| {
            matches!(it, Output::Broadcast(_) | Output::Newest { session: None, .. })
        };
        let deliveries = outputs.iter().filter(is_for_all).count() * members;
        if deliveries > FREE_FAN_OUT {
            let buckets = self.0.get_or_insert_default();
            buckets.take(SubjectId::of(player), deliveries as u64, rate(tuning), now);
        }
    }
}

fn rate(tuning: &Tuning) -> Rate {
    Rate::per_second(tuning.credit.fan_out_per_second)
}
