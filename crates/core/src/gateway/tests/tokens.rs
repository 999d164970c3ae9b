//! A message runs under the token that it was made under, or never.

use std::time::Duration;

use super::*;
use crate::api::client::Recalled;

impl Cramped {
    fn roomy() -> Self {
        Self::with(Config::default(), false, false)
    }

    fn with_claims(&self, claims: &str) -> Grant {
        Grant { claims: claims.into(), ..self.good.clone() }
    }

    fn recall(&mut self, recalled: Recalled) {
        self.handle(ClientEvent::Recall(recalled));
    }

    fn name_queued(&mut self, upto: u64) {
        self.handle(ClientEvent::Frame(ClientFrame::Queued { channel: Channel(1), upto }));
    }

    /// Resumes with one message that was made under this token, and one under the connection's own.
    fn resume_under(&mut self, recalled: Recalled) {
        self.recall(recalled);
        self.resume(1);
        self.name_queued(1);
        self.recall(Recalled::Own);
        (0..2).for_each(|_| self.tell(1));
    }

    fn hear(&mut self, news: News) {
        let session = self.connection().session.with_channel(Channel(1));
        let receipt = Receipt { session, binding: Binding(1), seq: 0, ack: 0, last_failure: 0 };
        self.gateway.handle_dispatch(&mut self.cx, Dispatch { to: vec![receipt], news });
    }

    fn refuse_claims(&mut self) {
        self.hear(News::OtherClaims(self.connection().channels[&Channel(1)].bearer.mark));
    }

    pub(super) fn wait(&mut self, seconds: u64) {
        for _ in 0..Duration::from_secs(seconds).div_duration_f32(TICK) as u32 {
            self.cx.begin_pass(Now { instant: self.cx.after(TICK), wall: self.cx.now.wall + TICK });
            self.gateway.tick(&mut self.cx);
        }
    }

    pub(super) fn ask_for_joins_again(&mut self) {
        self.gateway.connections.get_mut(&Self::ID).unwrap().joins_sent_after = None;
    }

    fn has_closed_as_expired(&mut self) -> bool {
        let is_it = |it| matches!(it, DoorFrame::Closed { why, .. } if why.code == Code::Expired);
        self.frames().into_iter().any(is_it)
    }
}

#[test]
fn an_actor_hears_that_a_client_has_come_back_with_a_token_that_no_longer_covers_it() {
    for has_expired in [false, true] {
        let mut it = Cramped::with(Config::default(), has_expired, false);
        it.good.actors = vec!["hall/*".into()];
        let grant = &mut it.gateway.connections.get_mut(&Cramped::ID).unwrap().grant;
        (grant.actors, grant.claims) = (it.good.actors.clone(), "secret".into());
        it.resume(1);
        if has_expired {
            assert!(it.has_closed_as_expired());
            assert!(it.connection().channels.is_empty());
            it.hear(News::Reattach);
            it.hear(News::OtherClaims(crate::ids::ClaimsMark::NOBODY));
            assert_eq!(it.mail(), "", "an expired token must read and end nothing");
            continue;
        }
        it.tell(1);
        assert_eq!(it.mail(), "", "a made-up session must wake no sleeper, and end nothing");
        it.hear(News::Reattach);
        it.renew("secret too");
        it.wait(10);
        it.mail();
        it.refuse_claims();
        it.gateway.reroute(&mut it.cx, Range::ALL);
        assert_eq!(it.mail(), "withdraw expired[] withdraw");
    }
}

#[test]
fn an_expired_token_that_does_not_cover_an_actor_dismisses_no_session() {
    let mut it = Cramped::with(Config::default(), true, false);
    it.gateway.connections.get_mut(&Cramped::ID).unwrap().grant.actors = vec!["hall/*".into()];
    it.resume(1);
    it.hear(News::Reattach);
    it.hear(News::OtherClaims(crate::ids::ClaimsMark::NOBODY));
    let is_dismissed = std::iter::from_fn(|| it.cx.poll_action()).any(|action| {
        let Action::Send { message, .. } = action else { return false };
        let Traffic::ToActor(envelope) = message.0 else { return false };
        matches!(envelope.mail, Mail::Session(.., SessionMail::Dismiss { is_denied: true, .. }))
    });
    assert!(!is_dismissed);
}

#[test]
fn claims_that_came_in_time_reach_their_actor_however_long_they_wait() {
    for (moves, is_renewed_again) in [(false, false), (true, false), (true, true)] {
        let mut it = Cramped::roomy();
        it.resume(1);
        it.answer_attach(0);
        it.tell(1);
        let expires = it.cx.now.wall + Duration::from_secs(1);
        it.handle(ClientEvent::Renewal(Ok(Grant { expires, ..it.with_claims("gold") })));
        it.tell(1);
        it.wait(20);
        if is_renewed_again {
            it.renew("later");
        }
        if moves {
            let exported = it.gateway.export(&it.cx, Cramped::ID).unwrap();
            it.gateway.import(&mut it.cx, Cramped::ID, &exported);
        }
        it.answer_attach(1);
        it.acknowledge(1, 1);
        it.wait(20);
        it.mail();
        it.refuse_claims();
        it.answer_attach(1);
        assert_eq!(it.mail(), "[gold] 2");
    }
}

#[test]
fn claims_that_come_late_get_no_credit_for_those_before_them() {
    let mut it = Cramped::with(Config::default(), true, false);
    it.recall(Recalled::Genuine(it.with_claims("player")));
    it.resume(1);
    it.answer_attach(0);
    it.recall(Recalled::Own);
    assert_eq!(it.mail(), "[player] expired[]");
    it.refuse_claims();
    assert_eq!(it.mail(), "");
}

#[test]
fn a_join_that_comes_first_takes_no_resumes_place() {
    let (mut it, most) = (Cramped::roomy(), crate::api::tuning::gateway::PLAYER_CHANNELS);
    it.gateway.connections.get_mut(&Cramped::ID).unwrap().grant.backend = false;
    let join = |it: &mut Cramped, number| {
        let (channel, actor) = (Channel(number), "room/2".parse().unwrap());
        let join =
            ClientFrame::Join { channel, actor, subscribe: false, repeat: None, stamp: None };
        it.handle(ClientEvent::Frame(join));
    };
    join(&mut it, 1000);
    (1..=most).for_each(|number| it.resume(number as u32));
    assert!(!it.has_closed_as_expired(), "an open channel was closed");
    join(&mut it, 1001);
    assert_eq!(it.connection().channels.len(), most + 1);
    (most + 1..3 * most).for_each(|number| it.resume(number as u32));
    assert_eq!(it.connection().channels.len(), 2 * most);
}

#[test]
fn a_renewal_is_held_against_the_recalled_token_even_if_its_key_is_gone() {
    for (subject, is_accepted) in [("ann", true), ("bob", false)] {
        let mut it = Cramped::roomy();
        it.recall(Recalled::Unproven(Grant { subject: subject.into(), ..it.with_claims("old") }));
        it.renew("");
        assert_eq!(it.frames().contains(&DoorFrame::Renewed), is_accepted);
    }
}

#[test]
fn a_join_that_is_asked_for_again_keeps_its_token_and_so_do_its_messages() {
    for has_message in [false, true] {
        let mut it = Cramped::roomy();
        it.renew("first");
        it.ask_for_joins_again();
        it.join(1, "room/1");
        it.name_queued(has_message.into());
        it.renew("second");
        assert_eq!(it.mail(), "");
        it.join(1, "room/1");
        it.answer_attach(0);
        assert_eq!(it.mail(), if has_message { "join[first]" } else { "join[first] [second]" });
    }
}

#[test]
fn a_message_keeps_the_claims_of_a_token_that_has_expired_since() {
    let mut it = Cramped::roomy();
    it.resume_under(Recalled::Genuine(Grant { expires: WallTime(0), ..it.with_claims("old") }));
    it.acknowledge(1, 0);
    it.gateway.reroute(&mut it.cx, Range::ALL);
    assert_eq!(it.mail(), "expired[old] 1");
}

#[test]
fn the_claims_of_an_expired_token_reach_no_join() {
    for joins_first in [false, true] {
        let mut it = Cramped::roomy();
        it.ask_for_joins_again();
        (0..u8::from(joins_first)).for_each(|_| it.join(1, "room/1"));
        it.recall(Recalled::Genuine(Grant { expires: WallTime(0), ..it.with_claims("admin") }));
        (u8::from(joins_first)..2).for_each(|_| it.join(1, "room/1"));
        it.recall(Recalled::Own);
        assert_eq!(it.mail(), "join[]");
    }
}

#[test]
fn a_token_with_the_same_claims_stands_in_for_one_whose_key_is_gone() {
    let mut it = Cramped::roomy();
    it.resume_under(Recalled::Unproven(it.with_claims("")));
    assert_eq!(it.mail(), "[] 1 2");
}

#[test]
fn a_message_whose_claims_are_lost_ends_its_channel_unless_it_has_run() {
    for ran in [0, 1] {
        let mut it = Cramped::roomy();
        it.resume_under(Recalled::Unproven(it.with_claims("old")));
        assert_eq!(it.mail(), "[]");
        it.answer_attach(ran);
        assert_eq!(it.has_closed_as_expired(), ran == 0);
        it.acknowledge(1, ran);
        assert_eq!(it.mail(), if ran == 0 { "" } else { "2" });
    }
}

#[test]
fn the_messages_of_a_join_that_waits_for_a_token_do_not_run_with_other_claims() {
    for claims in ["", "other"] {
        let mut it = Cramped::with(Config::default(), true, false);
        it.join(1, "room/1");
        it.name_queued(1);
        it.renew(claims);
        assert_eq!(it.has_closed_as_expired(), claims == "other");
    }
}

#[test]
fn a_message_whose_claims_find_no_room_ends_its_channel() {
    let mut it = Cramped::roomy();
    it.good.backend = false;
    it.gateway.connections.get_mut(&Cramped::ID).unwrap().grant.backend = false;
    it.resume(1);
    for seq in 1..=30 {
        it.renew(&format!("{seq:8000}"));
        it.tell(1);
    }
    let last = (1..=30).find(|seq| {
        (0..2).for_each(|_| it.answer_attach(seq - 1));
        let Some(state) = it.connection().channels.get(&Channel(1)) else { return true };
        assert_eq!(state.bearer.claims.trim(), seq.to_string());
        it.acknowledge(1, *seq);
        false
    });
    assert!(last > Some(15) && it.has_closed_as_expired(), "{last:?}");
}

#[test]
fn only_its_actors_word_makes_the_messages_of_an_expired_token_void() {
    for is_refused in [false, true] {
        let mut it = Cramped::roomy();
        it.resume_under(Recalled::Genuine(Grant { expires: WallTime(0), ..it.with_claims("old") }));
        it.acknowledge(1, 0);
        if is_refused {
            it.refuse_claims();
        }
        for _ in 0..40 {
            let instant = it.cx.after(TICK);
            it.cx.begin_pass(Now { instant, ..it.cx.now });
            it.gateway.tick(&mut it.cx);
        }
        it.answer_attach(0);
        assert_eq!(it.has_closed_as_expired(), is_refused);
    }
}

#[test]
fn claims_that_many_channels_wait_for_count_once_and_move_once() {
    let mut it = Cramped::roomy();
    it.good.backend = false;
    it.gateway.connections.get_mut(&Cramped::ID).unwrap().grant.backend = false;
    let claims = "x".repeat(6000);
    it.renew(&claims);
    for number in 1..=60 {
        it.resume(number);
        it.tell(number);
    }
    it.renew("next");
    let exported = it.gateway.export(&it.cx, Cramped::ID).unwrap();
    assert!(exported.len() < 20_000, "it moves as {} bytes", exported.len());
    it.gateway.import(&mut it.cx, Cramped::ID, &exported);
    assert!(it.connection().channels.values().all(|it| it.bearer.claims == claims));
}

#[test]
fn the_check_of_a_hellos_token_tells_its_expiry_from_another_subject() {
    for (subject, code) in [("ann", Code::Expired), ("bob", Code::Denied)] {
        let mut it = Cramped::with(Config::default(), true, false);
        it.recall(Recalled::Genuine(Grant { subject: subject.into(), ..it.with_claims("old") }));
        it.handle(ClientEvent::Renewal(Ok(it.connection().own_grant().clone())));
        assert!(
            matches!(it.frames().pop(), Some(DoorFrame::RenewFailed { why }) if why.code == code)
        );
    }
}

#[test]
fn an_actor_is_not_told_that_a_client_has_left_whose_channel_its_gateway_has_closed() {
    let mut it = Cramped::roomy();
    it.resume_under(Recalled::Unproven(it.with_claims("old")));
    it.answer_attach(0);
    let has_expired = std::iter::from_fn(|| it.cx.poll_action()).find_map(|action| {
        let Action::Send { message, .. } = action else { return None };
        let Traffic::ToActor(envelope) = message.0 else { return None };
        let Mail::Session(.., SessionMail::Dismiss { has_expired, .. }) = envelope.mail else {
            return None;
        };
        Some(has_expired.get().is_some())
    });
    assert_eq!(has_expired, Some(true));
}
