//! Credit for large messages, and the bearers that messages run under.

use std::time::Duration;

use decant_wire::binary;

use super::*;
use crate::mail::Expiry;

fn library(has_expired: bool) -> Cramped {
    let mut it = Cramped::with(Config::default(), has_expired, false);
    it.resume(1);
    it
}

impl Cramped {
    fn want(&mut self, number: u32, upto: u64, bytes: u32) {
        self.handle(ClientEvent::Frame(ClientFrame::Want {
            channel: Channel(number),
            upto,
            bytes,
        }));
    }

    fn renew(&mut self, claims: &str) {
        self.handle(ClientEvent::Renewal(Ok(Grant { claims: claims.into(), ..self.good.clone() })));
    }

    fn answer_attach(&mut self, taken: u64) {
        let (session, epoch) =
            (self.connection().session.with_channel(Channel(1)), self.connection().epoch);
        let receipt = Receipt { session, binding: Binding(1), seq: 0, ack: 0, last_failure: 0 };
        let news = News::Attached { epoch, taken, forgotten: 0, watches_presence: false };
        self.gateway.handle_dispatch(&mut self.cx, Dispatch { to: vec![receipt], news });
    }

    /// The numbers of the messages that were sent to actors, and the claims of the attaches.
    fn mail(&mut self) -> String {
        let actions = std::iter::from_fn(|| self.cx.poll_action());
        let words = actions.filter_map(|action| {
            let Action::Send { message, .. } = action else { return None };
            let Traffic::ToActor(envelope) = message.0 else { return None };
            let Mail::Session(.., mail) = envelope.mail else { return None };
            match mail {
                SessionMail::Attach { bearer, expiry: Expiry::Valid, .. } => {
                    Some(format!("[{}]", bearer.claims))
                }
                SessionMail::Attach { bearer, .. } => Some(format!("expired[{}]", bearer.claims)),
                SessionMail::Send { seq, .. } => Some(seq.to_string()),
                _ => None,
            }
        });
        Vec::from_iter(words).join(" ")
    }
}

#[test]
fn new_claims_reach_an_actor_only_once_the_messages_from_before_have_run() {
    let mut it = library(false);
    it.answer_attach(0);
    it.tell(1);
    it.handle(ClientEvent::Frame(ClientFrame::Queued { channel: Channel(1), upto: 2 }));
    it.renew("gold");
    (0..2).for_each(|_| it.tell(1));
    it.renew("none");
    it.tell(1);
    assert_eq!(it.mail(), "[] 1 2");
    for (ack, expected) in [(1, ""), (2, "[gold] 3"), (3, "[none] 4")] {
        it.acknowledge(1, ack);
        it.answer_attach(ack + 1);
        assert_eq!(it.mail(), expected);
    }
    it.renew("none");
    it.tell(1);
    assert_eq!(it.mail(), "5", "the same claims hold nothing up");
}

#[test]
fn queued_messages_do_not_make_the_claims_of_an_expired_token_pass_for_valid() {
    let mut it = library(true);
    it.handle(ClientEvent::Frame(ClientFrame::Queued { channel: Channel(1), upto: 1000 }));
    it.renew("none");
    it.acknowledge(1, 0);
    it.tell(1);
    it.gateway.reroute(&mut it.cx, Range::ALL);
    assert_eq!(it.mail(), "1 expired[] 1");
}

#[test]
fn pieces_need_credit_but_outlast_one_that_lapses() {
    let message = Message {
        name: "m".into(),
        body: decant_wire::typed::encode(&"x".repeat(50_000)).unwrap(),
    };
    let (cost, mut frame) = (message.cost() as u32, Vec::new());
    let send =
        ClientFrame::Send { channel: Channel(1), seq: Some(1), received: 0, ask: false, message };
    binary::encode_client(&send, &mut frame);
    for (wants, has_run, expected) in
        [(true, false, Some(1)), (true, true, Some(0)), (false, false, None)]
    {
        let mut config = Config::default();
        config.tuning.credit.input_window_bytes.1 = 1000;
        let mut it = Cramped::with(config, false, false);
        it.resume(1);
        if wants {
            it.want(1, 1, cost);
        }
        for (last, bytes) in [(false, &frame[..9000]), (true, &frame[9000..])] {
            it.handle(ClientEvent::Frame(ClientFrame::Piece {
                last,
                bytes: bytes.to_vec().into(),
            }));
            if has_run {
                it.acknowledge(1, 1);
            }
        }
        let connection = it.gateway.connections.get(&Cramped::ID);
        assert_eq!(connection.map(|it| it.channels[&Channel(1)].unacked.len()), expected);
    }
}

#[test]
fn unused_credit_costs_a_connection_only_if_others_wait_and_its_node_has_read_all() {
    for (channels, quiet_ms, stays) in [(4, 1, true), (5, 0, true), (5, 1, false)] {
        let mut it = Cramped::with(Config::default(), false, false);
        for number in 1..=channels {
            it.resume(number);
            it.want(number, 100, 8 << 20);
        }
        let instant = it.cx.after(Duration::from_secs(6));
        it.cx.begin_pass(Now { instant, ..it.cx.now });
        let check = Check { quiet_for: Duration::from_millis(quiet_ms), ..Check::default() };
        it.handle(ClientEvent::Checked(check));
        assert_eq!(it.gateway.has(Cramped::ID), stays);
    }
}
