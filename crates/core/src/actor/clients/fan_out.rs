//! Has a sender pay for the deliveries that its messages cause.
//!
//! A broadcast is kept and logged once, but every member's gateway has to be told of it. So one small
//! message to a large room is far more work than the limit on messages assumes. While a sender is in
//! debt for that, its messages to this actor are postponed, and those of others go ahead.
//!
//! A player always pays. An actor may pass on a player's chat, but may as well feed a match to its
//! spectators. So it pays only while its receiver's node can't send all that its actors deliver.

use super::sessions::Sessions;
use crate::actor::turns::turn::Input;
use crate::api::access::{Buckets, Rate, SubjectId};
use crate::api::calls::DEDUPLICATOR;
use crate::api::game::Output;
use crate::api::tuning::Tuning;
use crate::api::tuning::credit::FREE_FAN_OUT;
use crate::time::Instant;

/// It is lost in a move, and takes no memory in a small room.
#[derive(Default)]
pub(in crate::actor) struct FanOut(Option<Box<Buckets>>);

impl FanOut {
    pub(in crate::actor) fn is_in_debt(
        &self,
        tuning: &Tuning,
        payer: SubjectId,
        now: Instant,
    ) -> bool {
        self.0.as_ref().is_some_and(|it| it.is_overdrawn(payer, rate(tuning), now))
    }

    pub(in crate::actor) fn charge(
        &mut self,
        tuning: &Tuning,
        payer: SubjectId,
        deliveries: usize,
        now: Instant,
    ) {
        if deliveries > FREE_FAN_OUT {
            let buckets = self.0.get_or_insert_default();
            buckets.take(payer, deliveries as u64, rate(tuning), now);
        }
    }
}

/// The address of a letter's sender stands in for a subject, unless the letter is a player's call.
pub(in crate::actor) fn payer_of(
    input: &Input,
    sessions: &Sessions,
    is_outflow_short: bool,
) -> Option<SubjectId> {
    match input {
        Input::Send { session, .. } => sessions.get(*session)?.player(),
        Input::Letter(it) if it.from.kind() == DEDUPLICATOR && it.originator.player().is_some() => {
            it.originator.player().map(SubjectId::of)
        }
        Input::Letter(letter) if is_outflow_short => Some(SubjectId::of(letter.from.as_str())),
        _ => None,
    }
}

/// Only the sessions that listen count, since anybody can leave closed ones behind.
pub(in crate::actor) fn deliveries_of(outputs: &[Output], sessions: &Sessions) -> usize {
    let mut listeners = None;
    let count = || sessions.all.current().values().filter(|it| it.is_listening()).count();
    let each = outputs.iter().map(|output| match output {
        Output::Broadcast(_) | Output::Newest { session: None, .. } => {
            *listeners.get_or_insert_with(count)
        }
        Output::Push { .. } | Output::Newest { .. } => 1,
        _ => 0,
    });
    each.sum()
}

fn rate(tuning: &Tuning) -> Rate {
    Rate::per_second(tuning.credit.fan_out_per_second)
}

#[test]
fn a_player_pays_for_its_call_as_for_its_message() {
    use crate::api::game::Client;
    use crate::mail::{Content, Letter, Originator};

    let call = Input::Letter(Letter {
        from: decant_wire::Address::new(DEDUPLICATOR, "1").unwrap(),
        stream: crate::ids::StreamId(1),
        seq: 1,
        acked: 0,
        content: Content::Goodbye,
        originator: Originator::of(&Client { subject: "eve".into(), ..Client::default() }),
        salvaged_from: None,
        repetition: Default::default(),
        may_not_create: false,
    });
    assert!(payer_of(&call, &Sessions::default(), false) == Some(SubjectId::of("eve")));
}
