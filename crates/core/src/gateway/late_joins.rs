//! Stops the copy of a join that is so late that its actor may have admitted another, and forgotten that.
//!
//! A copy is late if it was long on its way, or if its client has repeated it long after the first. A join's
//! *stamp* shows both: it is a time that the cluster has told the client before the first copy. The gateway puts a
//! first copy off unless its stamp is recent, tells the time, and asks for the join again. A client that has gone on
//! over another connection doesn't answer, and any other loses one round trip.
//!
//! A client without stamps says itself how old a repeat is. Of the time on the way, the gateway then knows only
//! that a join was sent after the frame that it answers: the welcome, or a request to send it again.
//!
//! The gateway's own copies are late if it was stopped, or cut off from the actor, for long. So a join goes on
//! ageing here, but only for that time. While its copies get through, an actor that runs would answer, and one
//! that doesn't run forgets nothing. The actor's node checks the age too, by its own clock, since this one's may
//! have left out a pause.
//!
//! An actor keeps a session until its holder has released the join. So a *sole* join, which no other connection or
//! node has carried, never expires. Once it is too old it begins anew, if its client still waits for it here.

use std::time::Duration;

use decant_wire::{Channel, Code, DoorFrame, Failure};
use serde::{Deserialize, Serialize};

use super::admission::in_doubt;
use super::channel::{ChannelState, Stage};
use super::flight::Flight;
use super::watchlist::Watchlist;
use super::{Connection, Gateway, Shared, send};
use crate::api::calls::DEDUPLICATOR;
use crate::api::tuning::calls::CALL_PATIENCE;
use crate::api::tuning::gateway::{
    EXPIRY_LEEWAY, JOIN_DELAYS_PER_TIMEOUT, JOIN_REPORTS_PER_TIMEOUT,
};
use crate::context::partition::Context;
use crate::ids::ConnectionId;
use crate::mail::{News, Receipt};
use crate::time::{Instant, WallTime};

/// For how long an actor may have been forgetting an earlier copy of a join.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Age {
    counted: Duration,
    #[serde(skip)]
    pub(super) counted_at: Instant,
    /// All the time that it has waited on this node.
    #[serde(skip)]
    waited: Duration,
    /// The time that didn't count, since its client was last told.
    untold_wait: Duration,
    /// The cluster's steady time at which it would have begun, had all of it counted.
    born: WallTime,
    /// Whether its client was asked for it again, because the actor's node has found a copy too old.
    is_doubted: bool,
    /// Whether it goes by its client's stamp.
    is_stamped: bool,
    /// Whether its client has yet to be asked for it again, since this node can't tell the time.
    awaits_the_time: bool,
}

impl Age {
    fn as_of(cx: &Context, time: WallTime, counted: Duration) -> Self {
        let micros = u64::try_from(counted.as_micros()).unwrap_or(u64::MAX);
        let (born, counted_at) = (WallTime(time.0.saturating_sub(micros)), cx.now.instant);
        Self {
            counted,
            counted_at,
            waited: Duration::ZERO,
            untold_wait: Duration::ZERO,
            born,
            is_doubted: false,
            is_stamped: false,
            awaits_the_time: false,
        }
    }

    /// What a copy says of it.
    pub(super) fn born(&self, cx: &Context) -> Option<WallTime> {
        (!self.is_too_great(cx)).then_some(self.born)
    }

    /// Counts the time up to now, unless it `has_waited` for an actor that didn't run.
    pub(super) fn count(&mut self, cx: &Context, has_waited: bool) {
        let span = cx.now.instant.since(std::mem::replace(&mut self.counted_at, cx.now.instant));
        self.waited += span;
        if has_waited {
            (self.untold_wait, self.born) = (self.untold_wait + span, self.born + span);
        } else {
            self.counted += span;
        }
    }

    /// It includes the time since the last tick, since a node that was stopped may send before its next.
    pub(super) fn is_too_great(&self, cx: &Context) -> bool {
        cx.outlasts_sessions(self.counted + cx.now.instant.since(self.counted_at))
    }
}

impl Gateway {
    /// Handles news that is only about the copies of a join, and says whether it was such.
    pub(super) fn handle_news_of_join(
        &mut self,
        cx: &mut Context,
        receipt @ Receipt { session, .. }: Receipt,
        news: &News,
    ) -> bool {
        if !matches!(news, News::Late(..) | News::MayForget(_)) {
            return false;
        }
        let joining = self.by_session.get(&session.with_channel(Channel(0))).and_then(|id| {
            let (attempt, _) =
                self.connections[id].channels.get(&session.channel())?.last_copy()?;
            Some((*id, attempt))
        });
        match (news, joining) {
            (_, None) => {
                news.answer_if_lacking(receipt).into_iter().for_each(|(to, mail)| cx.post(to, mail))
            }
            (&News::Late(late, at), Some((id, attempt))) if late == attempt => {
                let connection = self.connections.get_mut(&id).expect("it was just found");
                connection.doubt_join(cx, id, (session.channel(), at), &mut self.shared.watched);
            }
            _ => {}
        }
        true
    }
}

impl Connection {
    /// The age of a join that has just come. A plain client sends no second copy, so its joins are new.
    pub(super) fn age_of_join(&self, cx: &Context, repeat: Option<u64>, stamp: Option<u64>) -> Age {
        let (time, stamp) = (cx.clock.steady_time(), stamp.filter(|_| !self.plain));
        let counted = match stamp {
            Some(stamp) => {
                let since = time.since(WallTime(stamp.saturating_mul(1000)));
                since.saturating_sub(longest_delay(cx))
            }
            None => Duration::from_millis(repeat.filter(|_| !self.plain).unwrap_or(0)),
        };
        Age { is_stamped: stamp.is_some(), ..Age::as_of(cx, time, counted) }
    }

    /// The answer to a repeated join that must not go on.
    pub(super) fn stop_late_join(
        &self,
        cx: &Context,
        channel: Channel,
        (repeat, stamp): (u64, Option<u64>),
    ) -> Option<DoorFrame> {
        (self.age_of_join(cx, Some(repeat), stamp).is_too_great(cx))
            .then(|| too_late(channel, "the join was repeated too late, so join again"))
    }

    /// Whether this is a join that may have been long on its way, and so must be asked for again.
    pub(super) fn may_be_late(&mut self, cx: &Context, channel: Channel, stage: &Stage) -> bool {
        let (false, Stage::Joining(join)) = (self.plain, stage) else { return false };
        if join.age.is_stamped {
            return !cx.clock.is_set() || (!join.is_repeat && !join.age.counted.is_zero());
        }
        if let Some((_, asked_at)) = self.awaited_join.take_if(|(it, _)| *it == channel) {
            self.joins_sent_after = Some(asked_at);
        }
        !self.joins_sent_after.is_some_and(|time| is_recent(cx, time))
    }

    /// Asks for a join again. One that needs a stamp waits until this node can tell the time.
    pub(super) fn ask_again(
        &mut self,
        cx: &mut Context,
        id: ConnectionId,
        channel: Channel,
        watched: &mut Watchlist,
    ) {
        let state = self.channels.get_mut(&channel).expect("its caller has found it");
        let Stage::Joining(join) = &mut state.stage else { return };
        join.age.awaits_the_time = join.age.is_stamped && !cx.clock.is_set();
        if join.age.awaits_the_time {
            return self.watch(id, channel, watched);
        }
        // Joins come back in the order of the requests, so the first vouches for those behind it.
        if !self.awaited_join.is_some_and(|(_, asked_at)| is_recent(cx, asked_at)) {
            self.awaited_join = Some((channel, cx.now.instant));
        }
        self.tell_the_time(cx, id);
        send(cx, id, DoorFrame::Again { channel });
    }

    pub(super) fn tell_the_time(&self, cx: &mut Context, id: ConnectionId) {
        if self.wants_clock && cx.clock.is_set() {
            let millis = cx.clock.steady_time().since(WallTime(0)).as_millis() as u64;
            send(cx, id, DoorFrame::Clock { millis });
        }
    }

    /// Makes sure that its client still waits for a join which was too old `at` this time.
    fn doubt_join(
        &mut self,
        cx: &mut Context,
        id: ConnectionId,
        (channel, at): (Channel, WallTime),
        watched: &mut Watchlist,
    ) {
        let state = self.channels.get_mut(&channel).expect("its caller has found it");
        let is_sole = state.has_sole_join();
        let (false, Stage::Joining(join)) = (state.is_put_off(), &mut state.stage) else { return };
        if join.age.is_stamped && !is_sole {
            // Its client could add nothing. The next tick closes it, unless only that copy was old.
            join.age.counted = join.age.counted.max(at.since(join.age.born));
            return;
        }
        (join.age.is_doubted, join.age.born) = (true, at.max(cx.clock.steady_time()));
        if self.plain {
            state.renew_join(cx, Duration::ZERO);
            state.attach(cx, self.epoch);
        } else {
            self.joins_sent_after = None;
            self.ask_again(cx, id, channel, watched);
        }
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
        if self.may_be_late(cx, channel, &stage) {
            return self.ask_again(cx, id, channel, &mut shared.watched);
        }
        let state = self.channels.get_mut(&channel).expect("its caller has found it");
        if let (false, Stage::Joining(second)) = (state.flight.is_put_off(), &stage) {
            state.renew_join(cx, second.age.counted);
            return self.resend(cx, id, channel, &mut shared.watched);
        }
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
    /// Whether its client is to send its join again. It takes no news until then.
    pub(super) fn is_put_off(&self) -> bool {
        self.flight.is_put_off() || matches!(&self.stage, Stage::Joining(it) if it.age.is_doubted)
    }

    pub(super) fn awaits_the_time(&self) -> bool {
        matches!(&self.stage, Stage::Joining(it) if it.age.awaits_the_time)
    }

    pub(super) fn has_sole_join(&self) -> bool {
        self.has_joined_here && matches!(&self.stage, Stage::Joining(it) if !it.is_repeat)
    }

    /// Ends the doubt about its join, to which its client gives this `age`.
    fn renew_join(&mut self, cx: &Context, age: Duration) {
        let is_sole = self.has_sole_join();
        let Stage::Joining(join) = &mut self.stage else { return };
        join.age.count(cx, false);
        let Age { counted, waited, untold_wait, born, is_stamped, .. } = join.age;
        let (counted, untold_wait) =
            if is_sole { Default::default() } else { (counted.max(age), untold_wait) };
        join.age = Age { waited, untold_wait, is_stamped, ..Age::as_of(cx, born, counted) };
    }

    /// Counts a tick for a join that has no answer. Returns its close if it is too old, and otherwise now and
    /// then a `Joining`. Without that, a change of connection would close a channel that waits for its actor.
    pub(super) fn age_its_join(&mut self, cx: &Context) -> Option<DoorFrame> {
        let is_sole = self.has_sole_join();
        let (false, Stage::Joining(join)) = (self.is_put_off(), &mut self.stage) else {
            return None;
        };
        let (age, channel) = (&mut join.age, self.session.channel());
        let gap = cx.config.session_timeout / JOIN_REPORTS_PER_TIMEOUT;
        let was_stopped = cx.now.instant.since(age.counted_at) > gap;
        age.count(cx, self.flight.is_opened() && !was_stopped && cx.is_in_touch_with(self.actor));
        if age.waited >= CALL_PATIENCE && self.address.kind() == DEDUPLICATOR {
            return Some(too_late(channel, "the call has had no answer in time"));
        }
        if !is_sole && age.is_too_great(cx) {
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

/// For so long a join may have been on its way, without that counting as its age.
fn longest_delay(cx: &Context) -> Duration {
    cx.config.session_timeout / JOIN_DELAYS_PER_TIMEOUT
}

fn is_recent(cx: &Context, time: Instant) -> bool {
    !cx.is_past(time + longest_delay(cx))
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
    use crate::cluster::paths::Paths;
    use crate::cluster::routes::Route;
    use crate::driver::Action;
    use crate::gateway::Gateway;
    use crate::ids::{Generation, NodeId, Range};
    use crate::mail::Mail;
    use crate::peer::partition::Tick;
    use crate::time::{Now, WallTime};

    const ID: ConnectionId = ConnectionId(1);
    const OWNER: NodeId = NodeId(2);
    const OWNERS_TIME: WallTime = WallTime(1 << 40);

    /// A gateway with one connection, which was welcomed at second 0.
    struct Door(Gateway, Context, Paths);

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
            Self(gateway, cx, Paths::default())
        }

        fn sent(&mut self) -> Vec<DoorFrame> {
            let frames = std::iter::from_fn(|| self.1.poll_action()).filter_map(|it| match it {
                Action::Client(_, ClientAction::Send(frame)) => Some(frame),
                _ => None,
            });
            frames.collect()
        }

        /// What the copies say of their age that it sends now, for a new route.
        fn copies(&mut self) -> Vec<Option<WallTime>> {
            self.0.reroute(&mut self.1, Range::ALL);
            let copies = std::iter::from_fn(|| self.1.poll_action()).filter_map(|action| {
                let Action::Send { message, .. } = action else { return None };
                let crate::peer::Traffic::ToActor(envelope) = message.0 else { return None };
                if let Mail::Join { born, .. } = envelope.mail { Some(born) } else { None }
            });
            copies.collect()
        }

        fn hears_late(&mut self) -> Vec<DoorFrame> {
            let state = &self.0.connections[&ID].channels[&Channel(1)];
            let receipt = Receipt::of_refusal(state.session, decant_wire::Binding(0), 0);
            let late = News::Late(state.last_copy().unwrap().0, OWNERS_TIME);
            self.0.handle_news_of_join(&mut self.1, receipt, &late);
            self.sent()
        }

        /// Ticks at each of these seconds, and returns the first at which it closes a channel.
        fn closes_at(&mut self, mut seconds: std::ops::Range<u64>) -> Option<u64> {
            seconds.find(|second| {
                self.1.begin_pass(at(*second));
                let lost = self.2.lost(self.1.now.instant);
                self.1.begin_tick(Tick { lost, ..Tick::default() });
                self.0.tick(&mut self.1);
                self.sent().iter().any(|it| matches!(it, DoorFrame::Closed { .. }))
            })
        }

        /// What becomes of a join that comes at this second.
        fn join(&mut self, second: u64, channel: u32, repeat: Option<u64>) -> &'static str {
            self.stamped_join(second, channel, repeat, None)
        }

        /// The same with a stamp, which is in seconds too.
        fn stamped_join(
            &mut self,
            second: u64,
            channel: u32,
            repeat: Option<u64>,
            stamp: Option<u64>,
        ) -> &'static str {
            let stamp = stamp.map(|it| it * 1000);
            self.1.begin_pass(at(second));
            let (channel, actor) = (Channel(channel), "room/1".parse().unwrap());
            let join = ClientFrame::Join { channel, actor, subscribe: false, repeat, stamp };
            self.0.handle(&mut self.1, ID, ClientEvent::Frame(join));
            let state = self.0.connections[&ID].channels.get(&channel);
            match (state.is_some_and(|it| !it.flight.is_put_off()), self.sent().pop()) {
                (true, _) => "taken",
                (false, None) => "waits",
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
    fn a_call_waits_for_its_deduplicator_no_longer_than_for_an_answer() {
        let deduplicator = crate::api::calls::deduplicator_of("ann", false, b"");
        let closes_at = [deduplicator, "room/1".parse().unwrap()].map(|actor| {
            let mut door = Door::new(None);
            let connection = door.0.connections.get_mut(&ID).unwrap();
            connection.grant.actors.push(actor.to_string());
            let join = ClientFrame::Join {
                channel: Channel(0),
                actor,
                subscribe: false,
                repeat: None,
                stamp: None,
            };
            door.0.handle(&mut door.1, ID, ClientEvent::Frame(join));
            door.closes_at(1..200)
        });
        assert_eq!(closes_at, [Some(60), None]);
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

    /// A door whose node has long been up, and has the cluster's time at second 1000.
    fn door_with_the_time() -> Door {
        let mut door = Door::new(Some("phone"));
        door.1
            .clock
            .read(Now { instant: at(60).instant, wall: at(0).wall + Duration::from_secs(60) });
        door.1.clock.set(WallTime(1_000_000_000));
        door
    }

    #[test]
    fn a_stamp_alone_says_whether_a_join_is_taken() {
        let mut door = door_with_the_time();
        let first = [(1, 970), (2, 969), (3, 0)];
        let first = first.map(|(channel, stamp)| door.stamped_join(1, channel, None, Some(stamp)));
        assert_eq!(first, ["taken", "again", "again"]);
        assert_eq!(door.stamped_join(140, 2, None, Some(1000)), "taken");
        assert_eq!(door.stamped_join(140, 4, Some(u64::MAX), Some(850)), "taken");
        assert_eq!(door.stamped_join(140, 5, Some(0), Some(849)), "expired");
    }

    #[test]
    fn a_door_without_the_time_asks_for_a_stamped_join_once_it_has_the_time_also_after_a_move() {
        let mut door = Door::new(Some("phone"));
        assert_eq!(door.stamped_join(1, 1, Some(0), Some(990)), "waits");
        assert_eq!((door.closes_at(1..5), door.copies()), (None, vec![]));
        let (exported, mut target) = (door.0.export(&door.1, ID).unwrap(), door_with_the_time());
        target.0.import(&mut target.1, ID, &exported);
        (0..3).for_each(|_| target.0.tick(&mut target.1));
        let asked = target.sent().into_iter().filter(|it| matches!(it, DoorFrame::Again { .. }));
        assert_eq!(asked.count(), 1);
        assert_eq!(target.stamped_join(5, 1, Some(0), Some(990)), "taken");
    }

    #[test]
    fn a_stamped_repeat_expires_if_the_actors_node_has_a_later_time_than_its_door() {
        let mut door = door_with_the_time();
        assert_eq!(door.stamped_join(0, 1, Some(0), Some(1000)), "taken");
        assert_eq!(door.hears_late(), []);
        assert_eq!((door.copies(), door.closes_at(1..2)), (vec![], Some(1)));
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
                door.0.tick(&mut door.1);
                door.sent().contains(&DoorFrame::Joining { channel: Channel(1), waited: 15_000 })
            });
            assert_eq!(Vec::from_iter(told), expected);
        }
    }

    #[test]
    fn a_join_ages_on_from_its_repeat_and_through_a_move_while_its_owner_is_out_of_reach() {
        let mut door = Door::new(Some("phone"));
        door.2.doubt(OWNER, Instant(0));
        door.join(0, 1, Some(20_000));
        assert_eq!(door.closes_at(1..50), None);
        let exported = door.0.export(&door.1, ID).unwrap();
        door.0.import(&mut door.1, ID, &exported);
        assert_eq!(door.closes_at(50..200), Some(101));
    }

    #[test]
    fn a_gateway_that_was_stopped_sends_no_copy_before_its_next_tick() {
        let mut door = Door::new(Some("phone"));
        door.join(0, 1, Some(0));
        door.1.begin_pass(at(121));
        door.0.reroute(&mut door.1, Range::ALL);
        assert!(door.1.poll_action().is_none());
        assert_eq!(door.closes_at(121..122), Some(121));
    }

    #[test]
    fn a_sole_join_that_is_too_old_begins_anew_only_once_its_client_has_sent_it_again() {
        let mut door = Door::new(Some("phone"));
        door.join(0, 1, None);
        door.1.begin_pass(at(121));
        assert_eq!(door.copies(), [None]);
        assert_eq!(door.closes_at(121..300), None);
        assert_eq!(door.hears_late(), [DoorFrame::Again { channel: Channel(1) }]);
        assert_eq!(door.copies(), []);
        assert_eq!(door.join(300, 1, None), "taken");
        assert_eq!(door.copies(), [Some(OWNERS_TIME)]);
    }

    /// The door that had its first copy may have released that session.
    #[test]
    #[should_panic(expected = "the join expired")]
    fn known_issue_a_repeated_join_waits_for_a_node_that_is_long_out_of_reach() {
        let mut door = Door::new(Some("phone"));
        door.2.doubt(OWNER, Instant(0));
        door.join(0, 1, Some(0));
        assert_eq!(door.closes_at(1..300), None, "the join expired");
    }

    #[test]
    fn a_repeat_expires_after_a_pause_that_the_gateways_clock_has_left_out() {
        let mut door = Door::new(Some("phone"));
        door.join(0, 1, Some(0));
        door.hears_late();
        door.join(0, 1, Some(300_000));
        assert_eq!((door.copies(), door.closes_at(1..2)), (vec![], Some(1)));
    }
}
