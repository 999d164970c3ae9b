//! Connections that end, or stop carrying anything, while their channels still wait for something.

use std::time::Duration;

use super::*;
use crate::mail::views::{Version, ViewNews};

#[test]
fn a_leave_that_waits_for_an_acknowledgement_outlasts_its_connection() {
    let channel = Channel(1);
    for (frame, leaves) in [
        (ClientFrame::Leave { channel }, true),
        (ClientFrame::Finish { channel, received: 0 }, false),
    ] {
        let mut it = Cramped::with(Config::default(), false, false);
        it.resume(1);
        it.tell(1);
        it.handle(ClientEvent::Frame(frame));
        it.handle(ClientEvent::Closed);
        let is_dismissed = std::iter::from_fn(|| it.cx.poll_action()).any(|action| {
            let Action::Send { message, .. } = action else { return false };
            let Traffic::ToActor(envelope) = message.0 else { return false };
            matches!(envelope.mail, Mail::Session(.., SessionMail::Dismiss { .. }))
        });
        assert_eq!(is_dismissed, leaves);
    }
}

#[test]
fn a_client_that_confirms_nothing_and_sends_no_byte_is_asked_to_hand_over() {
    for (has_push, quiet_s, is_asked) in [(true, 60, true), (true, 1, false), (false, 60, false)] {
        let mut it = Cramped::with(Config::default(), false, false);
        it.resume(1);
        if has_push {
            let session = it.connection().session.with_channel(Channel(1));
            let receipt = Receipt { session, binding: Binding(1), seq: 1, ack: 0, last_failure: 0 };
            let push = Delivery::Push(Message { name: "m".into(), body: Bytes::new() });
            it.gateway.handle_dispatch(
                &mut it.cx,
                Dispatch { to: vec![receipt], news: News::Deliver(push) },
            );
        }
        let mut handovers = 0;
        for _ in 0..100 {
            let instant = it.cx.after(Duration::from_secs(1));
            it.cx.begin_pass(Now { instant, ..it.cx.now });
            it.gateway.tick(&mut it.cx);
            while let Some(action) = it.cx.poll_action() {
                let check = Check { quiet_for: Duration::from_secs(quiet_s), ..Check::default() };
                match action {
                    Action::Client(_, ClientAction::CheckOutflow) => {
                        it.handle(ClientEvent::Checked(check))
                    }
                    Action::Client(_, ClientAction::Send(DoorFrame::Handover { .. })) => {
                        handovers += 1
                    }
                    _ => {}
                }
            }
        }
        assert_eq!(handovers > 0, is_asked);
        assert!(it.gateway.has(Cramped::ID));
    }
}

#[test]
fn so_is_one_that_hears_only_views_unless_it_confirms_one_now_and_then() {
    for confirms in [false, true] {
        let (mut it, channel) = (Cramped::with(Config::default(), false, false), Channel(1));
        it.resume(1);
        it.answer_attach(0);
        it.handle(ClientEvent::Frame(ClientFrame::Watch { channel, version: 0 }));
        let (session, mut is_asked) = (it.connection().session.with_channel(channel), false);
        for second in 0..125 {
            let instant = it.cx.after(Duration::from_secs(1));
            it.cx.begin_pass(Now { instant, ..it.cx.now });
            let (base, version, body) = (Version(second), Version(second + 1), Bytes::new());
            let news = News::View(ViewNews::Change { base, version, is_whole: true, body });
            let receipt = Receipt { session, binding: Binding(1), seq: 0, ack: 0, last_failure: 0 };
            it.gateway.handle_dispatch(&mut it.cx, Dispatch { to: vec![receipt], news });
            it.gateway.tick(&mut it.cx);
            while let Some(action) = it.cx.poll_action() {
                let Action::Client(_, action) = action else { continue };
                let check = Check { quiet_for: Duration::from_secs(second), ..Check::default() };
                match action {
                    ClientAction::CheckOutflow => it.handle(ClientEvent::Checked(check)),
                    ClientAction::ReportWritten => it.handle(ClientEvent::Written),
                    ClientAction::Send(DoorFrame::View { version, confirm: true, .. })
                        if confirms =>
                    {
                        it.handle(ClientEvent::Frame(ClientFrame::Seen { channel, version }));
                    }
                    ClientAction::Send(DoorFrame::Handover { .. }) => is_asked = true,
                    _ => {}
                }
            }
        }
        assert_eq!(is_asked, !confirms);
    }
}

/// What the actor is told in the next ten seconds, in which it answers nothing.
fn ends_that_are_sent(it: &mut Cramped) -> Vec<SessionMail> {
    let mut ends = Vec::new();
    for _ in 0..100 {
        let instant = it.cx.after(TICK);
        it.cx.begin_pass(Now { instant, ..it.cx.now });
        it.gateway.tick(&mut it.cx);
        while let Some(action) = it.cx.poll_action() {
            if let Action::Send { message, .. } = action
                && let Traffic::ToActor(envelope) = message.0
                && let Mail::Session(.., mail) = envelope.mail
                && matches!(mail, SessionMail::Away(_) | SessionMail::Dismiss { .. })
            {
                ends.push(mail);
            }
        }
    }
    ends
}

fn hear(it: &mut Cramped, ack: u64, news: News) {
    let session = it.good.session("phone").with_channel(Channel(1));
    let receipt = Receipt { session, binding: Binding(1), seq: 0, ack, last_failure: 0 };
    it.gateway.handle_dispatch(&mut it.cx, Dispatch { to: vec![receipt], news });
}

fn attached(it: &Cramped) -> News {
    News::Attached {
        epoch: it.connection().epoch,
        taken: 0,
        made: None,
        forgotten: 0,
        watches_presence: true,
        seat: Default::default(),
    }
}

/// The join has made this connection the holder of an earlier channel's session.
#[test]
fn an_actor_hears_that_a_join_on_a_used_channel_has_left_its_session_without_a_client() {
    let mut it = Cramped::with(Config::default(), false, false);
    it.join(1, "room/1");
    let news = attached(&it);
    hear(&mut it, 3, news);
    assert!(matches!(ends_that_are_sent(&mut it)[..], [SessionMail::Away(_), _, ..]));
}

#[test]
fn so_does_one_that_admits_a_join_after_that_was_closed_in_doubt() {
    let mut it = Cramped::with(Config::default(), false, false);
    it.join(1, "room/1");
    it.gateway.reroute(&mut it.cx, Range::ALL);
    let (attempt, copy) = it.connection().channels[&Channel(1)].last_copy().unwrap();
    let (why, admitted) = (Failure::new(Code::Limited, "too many"), attached(&it));
    hear(&mut it, 0, News::Refused { attempt, copy: Some(copy), why });
    assert!(it.connection().channels.is_empty());
    hear(&mut it, 0, admitted);
    assert!(matches!(ends_that_are_sent(&mut it)[..], [SessionMail::Away(_), _, ..]));
}

#[test]
fn so_does_that_of_a_socket_which_arrives_beside_a_newer_connection() {
    let mut it = Cramped::with(Config::default(), false, false);
    it.join(2, "room/2");
    let mut source = Cramped::with(Config::default(), false, false);
    source.resume(1);
    source.gateway.connections.get_mut(&Cramped::ID).unwrap().epoch.connection -= 1;
    let exported = source.gateway.export(&source.cx, Cramped::ID).unwrap();
    it.gateway.import(&mut it.cx, ConnectionId(2), &exported);
    assert!(matches!(ends_that_are_sent(&mut it)[..], [SessionMail::Away(_), _, ..]));
}

/// The actor had been told that its client was silent.
#[test]
fn an_answer_to_older_news_does_not_pass_for_one_to_the_end() {
    let mut it = Cramped::with(Config::default(), false, false);
    it.resume(1);
    let older = it.connection().epoch;
    it.handle(ClientEvent::Closed);
    hear(&mut it, 0, News::DisconnectNotice(older));
    let [.., _, SessionMail::Away(epoch)] = ends_that_are_sent(&mut it)[..] else {
        panic!("the end was sent only once");
    };
    hear(&mut it, 0, News::DisconnectNotice(epoch));
    assert!(ends_that_are_sent(&mut it).is_empty());
}

#[test]
fn a_client_that_its_door_leaves_behind_is_named_even_if_it_is_frozen() {
    for is_frozen in [false, true] {
        let mut it = Cramped::with(Config::default(), false, false);
        if is_frozen {
            it.handle(ClientEvent::Picked);
            it.gateway.pass(&mut it.cx, Cramped::ID, Passage::Export);
        }
        it.handle(ClientEvent::LeftBehind);
        it.handle(ClientEvent::Closed);
        assert!(
            it.cx.reports.iter().any(|it| matches!(it, Report::Cut(who, _) if *who == ["ann"]))
        );
    }
}

/// The end of the connection cancels its silence, and the notice then waits for a handover that may be under way.
#[test]
#[should_panic(expected = "has heard nothing")]
fn known_issue_an_actor_hears_in_time_of_a_client_that_falls_silent_when_it_is_asked_to_hand_over()
{
    let mut it = Cramped::with(Config::default(), false, false);
    it.resume(1);
    it.answer_attach(0);
    let connection = it.gateway.connections.get_mut(&Cramped::ID).unwrap();
    connection.watch_presence(&mut it.cx, Cramped::ID, Channel(1), &mut it.gateway.shared);
    it.gateway.ask(&mut it.cx, Cramped::ID, None);
    it.wait(3);
    it.handle(ClientEvent::Closed);
    it.wait(2);
    let has_heard = std::iter::from_fn(|| it.cx.poll_action()).any(|action| {
        let Action::Send { message, .. } = action else { return false };
        let Traffic::ToActor(envelope) = message.0 else { return false };
        matches!(envelope.mail, Mail::Session(.., SessionMail::Away(_) | SessionMail::MayBeAway(_)))
    });
    assert!(has_heard, "after 5 s of silence its actor has heard nothing");
}
