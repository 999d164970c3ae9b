//! Connections that end, or stop carrying anything, while their channels still wait for something.

use std::time::Duration;

use super::*;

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
