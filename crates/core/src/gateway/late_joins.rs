//! Stops the copy of a join that is so late that its actor may have admitted another, and forgotten that.
//!
//! A copy is late if it was long on its way, or if its client has repeated it long after the first. A client
//! says the second itself. Of the first, the gateway knows only that a join was sent after the frame that it
//! answers: the welcome, or a request to send it again. So it puts a join off, and asks for it, unless such a
//! frame is recent. A client that has gone on over another connection doesn't answer, and any other loses
//! one round trip.
//!
//! The gateway's own copies are late if it was stopped, or cut off from the actor, for long. So a join goes on
//! ageing here, but only for that time. While its copies get through, an actor that runs would answer, and one
//! that doesn't run forgets nothing.

use std::time::Duration;

use decant_wire::{Channel, Code, DoorFrame, Failure};
use serde::{Deserialize, Serialize};

use super::admission::in_doubt;
use super::channel::{ChannelState, Stage};
use super::flight::Flight;
use super::{Connection, Shared, send};
use crate::api::tuning::gateway::{
    EXPIRY_LEEWAY, JOIN_DELAYS_PER_TIMEOUT, JOIN_REPORTS_PER_TIMEOUT,
};
use crate::context::Context;
use crate::ids::ConnectionId;
use crate::time::Instant;

/// For how long an actor may have been forgetting an earlier copy of a join.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Age {
    counted: Duration,
    #[serde(skip)]
    pub(super) counted_at: Instant,
    /// The time that didn't count, since its client was last told.
    untold_wait: Duration,
}

impl Age {
    pub(super) fn new(cx: &Context, repeat: Option<u64>) -> Self {
        let counted = Duration::from_millis(repeat.unwrap_or(0));
        Self { counted, counted_at: cx.now.instant, untold_wait: Duration::ZERO }
    }

    /// Counts the time up to now, unless it `has_waited` for an actor that didn't run.
    pub(super) fn count(&mut self, cx: &Context, has_waited: bool) {
        let span = cx.now.instant.since(std::mem::replace(&mut self.counted_at, cx.now.instant));
        *(if has_waited { &mut self.untold_wait } else { &mut self.counted }) += span;
    }

    /// It includes the time since the last tick, since a node that was stopped may send before its next.
    pub(super) fn is_too_great(&self, cx: &Context) -> bool {
        let age = self.counted + cx.now.instant.since(self.counted_at);
        // The first is the cheaper to know.
        age > cx.config.session_timeout && age > cx.longest_session_timeout()
    }
}

impl Connection {
    /// The answer to a join that must not go on. A plain client sends no second copy.
    pub(super) fn stop_late_join(
        &self,
        cx: &Context,
        channel: Channel,
        repeat: Option<u64>,
    ) -> Option<DoorFrame> {
        (!self.plain && Age::new(cx, repeat).is_too_great(cx))
            .then(|| too_late(channel, "the join was repeated too late, so join again"))
    }

    /// Asks for a join again if it may have been long on its way, and says whether it did.
    pub(super) fn asks_again(
        &mut self,
        cx: &mut Context,
        id: ConnectionId,
        channel: Channel,
    ) -> bool {
        if let Some((_, asked_at)) = self.awaited_join.take_if(|(it, _)| *it == channel) {
            self.joins_sent_after = Some(asked_at);
        }
        let longest = cx.config.session_timeout / JOIN_DELAYS_PER_TIMEOUT;
        let is_recent = |time: Instant| !cx.is_past(time + longest);
        if self.plain || self.joins_sent_after.is_some_and(is_recent) {
            return false;
        }
        // Joins come back in the order of the requests, so the first vouches for those behind it.
        if !self.awaited_join.is_some_and(|(_, asked_at)| is_recent(asked_at)) {
            self.awaited_join = Some((channel, cx.now.instant));
        }
        send(cx, id, DoorFrame::Again { channel });
        true
    }

    /// Lets a join go on that was put off.
    pub(super) fn take_second_copy(
        &mut self,
        cx: &mut Context,
        id: ConnectionId,
        shared: &mut Shared,
        channel: Channel,
        stage: Stage,
    ) {
        if self.asks_again(cx, id, channel) {
            return;
        }
        let state = self.channels.get_mut(&channel).expect("its caller has found it");
        let is_good = matches!(state.flight, Flight::PutOff(expires) if cx.now.wall <= expires + EXPIRY_LEEWAY)
            && !self.grant.has_expired(cx.now.wall);
        (state.stage, state.flight) =
            (stage, if is_good { Flight::Unpaid } else { Flight::AwaitsToken });
        self.waiting_joins += usize::from(!is_good);
        self.input.to_pay.push_back(channel);
        self.spend(cx, id, shared);
    }

    pub(super) fn ages_of_joins(&mut self) -> impl Iterator<Item = &mut Age> {
        self.channels.values_mut().filter_map(|state| match &mut state.stage {
            Stage::Joining(join) => Some(&mut join.age),
            Stage::Claimed(_) | Stage::Bound(_) => None,
        })
    }
}

impl ChannelState {
    /// Counts a tick for a join that has no answer. Returns its close if it is too old, and otherwise now and
    /// then a `Joining`. Without that, a change of connection would close a channel that waits for its actor.
    pub(super) fn age_its_join(&mut self, cx: &Context) -> Option<DoorFrame> {
        let (Stage::Joining(join), false) = (&mut self.stage, self.flight.is_put_off()) else {
            return None;
        };
        let (age, channel) = (&mut join.age, self.session.channel());
        let gap = cx.config.session_timeout / JOIN_REPORTS_PER_TIMEOUT;
        let was_stopped = cx.now.instant.since(age.counted_at) > gap;
        age.count(cx, self.flight.is_opened() && !was_stopped && cx.is_in_touch_with(self.actor));
        if age.is_too_great(cx) {
            return Some(too_late(
                channel,
                "the actor was out of reach for too long, so join again",
            ));
        }
        (age.untold_wait >= gap).then(|| {
            let waited = std::mem::take(&mut age.untold_wait).as_millis() as u64;
            DoorFrame::Joining { channel, waited }
        })
    }
}

fn too_late(channel: Channel, reason: &str) -> DoorFrame {
    DoorFrame::Closed { channel, ack: 0, why: in_doubt(&Failure::new(Code::Expired, reason)) }
}

#[cfg(test)]
mod tests {
    use decant_wire::ClientFrame;

    use super::*;
    use crate::api::client::{ClientAction, ClientEvent, Grant};
    use crate::api::config::{Config, Identity};
    use crate::cluster::routes::Route;
    use crate::driver::Action;
    use crate::gateway::Gateway;
    use crate::ids::{Generation, NodeId, Range};
    use crate::time::{Now, WallTime};

    const ID: ConnectionId = ConnectionId(1);
    const OWNER: NodeId = NodeId(2);

    /// A gateway with one connection, which was welcomed at second 0.
    struct Door(Gateway, Context);

    fn at(second: u64) -> Now {
        Now { instant: Instant(0) + Duration::from_secs(second), wall: WallTime(60_000_000) }
    }

    impl Door {
        fn new(session: Option<&str>) -> Self {
            let mut cx = Context::new(Config::default(), Identity::for_test(NodeId(1)), 0, at(0));
            cx.routes.learn(Route { range: Range::ALL, owner: OWNER, generation: Generation(1) });
            let (mut gateway, grant) = (Gateway::default(), Grant::unrestricted("ann".into()));
            let connection = Connection::new(&mut cx, grant, session.map(Into::into), 1);
            gateway.insert(&mut cx, ID, connection);
            Self(gateway, cx)
        }

        fn sent(&mut self) -> Vec<DoorFrame> {
            let frames = std::iter::from_fn(|| self.1.poll_action()).filter_map(|it| match it {
                Action::Client(_, ClientAction::Send(frame)) => Some(frame),
                _ => None,
            });
            frames.collect()
        }

        /// Ticks at each of these seconds, and returns the first at which it closes a channel.
        fn closes_at(&mut self, mut seconds: std::ops::Range<u64>) -> Option<u64> {
            seconds.find(|second| {
                self.1.begin_pass(at(*second));
                self.0.tick(&mut self.1);
                self.sent().iter().any(|it| matches!(it, DoorFrame::Closed { .. }))
            })
        }

        /// What becomes of a join that comes at this second.
        fn join(&mut self, second: u64, channel: u32, repeat: Option<u64>) -> &'static str {
            self.1.begin_pass(at(second));
            let (channel, actor) = (Channel(channel), "room/1".parse().unwrap());
            let join = ClientFrame::Join { channel, actor, subscribe: false, repeat };
            self.0.handle(&mut self.1, ID, ClientEvent::Frame(join));
            let state = self.0.connections[&ID].channels.get(&channel);
            match (state.is_some_and(|it| !it.flight.is_put_off()), self.sent().pop()) {
                (true, _) => "taken",
                (false, Some(DoorFrame::Again { .. })) => "again",
                (false, Some(DoorFrame::Closed { why, .. })) if why.code == Code::Expired => {
                    "expired"
                }
                (false, Some(DoorFrame::Closed { why, .. })) if why.code == Code::Denied => {
                    "denied"
                }
                (false, other) => panic!("the join got {other:?}"),
            }
        }
    }

    #[test]
    fn a_join_is_taken_only_behind_the_answer_to_a_recent_frame() {
        let mut door = Door::new(Some("phone"));
        assert_eq!(door.join(29, 1, None), "taken");
        assert_eq!([2, 3].map(|it| door.join(140, it, None)), ["again"; 2]);
        assert_eq!([2, 3, 4].map(|it| door.join(141, it, None)), ["taken"; 3]);
        assert_eq!(door.join(200, 5, None), "again");
        assert_eq!(door.join(340, 5, None), "again", "the second copy was held too");
        assert_eq!(door.join(341, 5, None), "taken");
        assert_eq!(Door::new(None).join(140, 1, None), "taken");
    }

    #[test]
    fn a_join_that_was_asked_for_again_waits_for_a_renewal_if_its_token_has_expired_since() {
        let mut door = Door::new(Some("phone"));
        assert_eq!(door.join(40, 1, None), "again");
        let grant = &mut door.0.connections.get_mut(&ID).unwrap().grant;
        let good = grant.clone();
        grant.expires = WallTime(0);
        assert_eq!([1, 2].map(|it| door.join(60, it, None)), ["taken", "denied"]);
        let is_opened =
            |door: &Door| door.0.connections[&ID].channels[&Channel(1)].flight.is_opened();
        assert!(!is_opened(&door));
        door.0.handle(&mut door.1, ID, ClientEvent::Renewal(Ok(good)));
        assert!(is_opened(&door));
    }

    #[test]
    fn a_socket_that_has_moved_vouches_for_no_join() {
        let mut door = Door::new(Some("phone"));
        let exported = door.0.export(&door.1, ID).unwrap();
        door.0.import(&mut door.1, ID, &exported);
        assert_eq!([1, 1].map(|it| door.join(1, it, None)), ["again", "taken"]);
    }

    #[test]
    fn a_repeat_that_is_older_than_a_session_lasts_is_closed_as_expired() {
        let mut door = Door::new(Some("phone"));
        assert_eq!(door.join(1, 1, Some(120_000)), "taken");
        assert_eq!(door.join(1, 2, Some(120_001)), "expired");
        assert_eq!(door.join(1, 3, Some(u64::MAX)), "expired");
    }

    #[test]
    fn a_resuming_client_is_told_now_and_then_that_its_join_waits() {
        for (session, expected) in [(Some("phone"), vec![15, 30, 45]), (None, vec![])] {
            let mut door = Door::new(session);
            door.join(0, 1, None);
            let told = (1..50).filter(|second| {
                door.1.begin_pass(at(*second));
                door.1.paths.doubts.clear();
                door.0.tick(&mut door.1);
                door.sent().contains(&DoorFrame::Joining { channel: Channel(1), waited: 15_000 })
            });
            assert_eq!(Vec::from_iter(told), expected);
        }
    }

    #[test]
    fn a_join_ages_on_from_its_repeat_and_through_a_move_while_its_owner_is_out_of_reach() {
        let mut door = Door::new(Some("phone"));
        door.1.paths.doubt(OWNER, Instant(0));
        door.join(0, 1, Some(20_000));
        assert_eq!(door.closes_at(1..50), None);
        let exported = door.0.export(&door.1, ID).unwrap();
        door.0.import(&mut door.1, ID, &exported);
        assert_eq!(door.closes_at(50..200), Some(101));
    }

    #[test]
    fn a_gateway_that_was_stopped_sends_no_copy_before_its_next_tick() {
        let mut door = Door::new(Some("phone"));
        door.join(0, 1, None);
        door.1.begin_pass(at(121));
        door.0.reroute(&mut door.1, Range::ALL);
        assert!(door.1.poll_action().is_none());
        assert_eq!(door.closes_at(121..122), Some(121));
    }
}
