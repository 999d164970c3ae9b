//! Credit for large messages, and the bearers that messages run under.

use std::time::Duration;

use decant_wire::binary;

use super::*;
use crate::mail::views::{Demand, Version, ViewNews};
use crate::mail::{Expiry, Wanted};

fn library(has_expired: bool) -> Cramped {
    let mut it = Cramped::with(Config::default(), has_expired, false);
    it.resume(1);
    it
}

impl Cramped {
    pub(super) fn want(&mut self, number: u32, upto: u64, bytes: u32) {
        self.handle(ClientEvent::Frame(ClientFrame::Want {
            channel: Channel(number),
            upto,
            bytes,
        }));
    }

    pub(super) fn renew(&mut self, claims: &str) {
        self.handle(ClientEvent::Renewal(Ok(Grant { claims: claims.into(), ..self.good.clone() })));
    }

    pub(super) fn answer_attach(&mut self, taken: u64) {
        let (session, epoch) =
            (self.connection().session.with_channel(Channel(1)), self.connection().epoch);
        let receipt = Receipt { session, binding: Binding(1), seq: 0, ack: 0, last_failure: 0 };
        let news = News::Attached {
            epoch,
            taken,
            made: Some(9),
            forgotten: 0,
            watches_presence: false,
            seat: Default::default(),
        };
        self.gateway.handle_dispatch(&mut self.cx, Dispatch { to: vec![receipt], news });
    }

    /// The numbers of the messages that were sent to actors, and the claims of the joins and attaches.
    pub(super) fn mail(&mut self) -> String {
        let actions = std::iter::from_fn(|| self.cx.poll_action());
        let words = actions.filter_map(|action| {
            let Action::Send { message, .. } = action else { return None };
            let Traffic::ToActor(envelope) = message.0 else { return None };
            if let Mail::Join { client, .. } = &envelope.mail {
                return Some(format!("join[{}]", client.claims));
            }
            let Mail::Session(.., mail) = envelope.mail else { return None };
            match mail {
                SessionMail::Attach { bearer, expiry: Expiry::Valid, .. } => {
                    Some(format!("[{}]", bearer.claims))
                }
                SessionMail::Attach { bearer, .. } => Some(format!("expired[{}]", bearer.claims)),
                SessionMail::Send { seq, .. } => Some(seq.to_string()),
                SessionMail::Withdraw => Some("withdraw".into()),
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
fn unused_credit_is_taken_back_only_if_others_wait_and_its_node_has_read_all() {
    for (channels, quiet_ms, stays) in [(1, 1, true), (5, 0, true), (5, 1, false)] {
        let mut it = Cramped::with(Config::default(), false, false);
        for number in 1..=channels {
            it.resume(number);
            it.want(number, 100, 8 << 20);
        }
        let instant = it.cx.after(Duration::from_secs(6));
        it.cx.begin_pass(Now { instant, ..it.cx.now });
        let check = Check { quiet_for: Duration::from_millis(quiet_ms), ..Check::default() };
        it.handle(ClientEvent::Checked(check));
        assert_eq!(it.gateway.shared.credit.input.is_drawn_on(), stays);
        assert!(it.gateway.has(Cramped::ID));
    }
}

/// Twenty players stall after the first piece of a message.
#[test]
fn a_message_is_taken_though_its_credit_was_taken_back_while_slow_uploads_have_room() {
    let body = decant_wire::typed::encode(&"x".repeat(1_000_000)).unwrap();
    let (message, mut frame) = (Message { name: "m".into(), body }, Vec::new());
    let send =
        ClientFrame::Send { channel: Channel(1), seq: Some(1), received: 0, ask: false, message };
    binary::encode_client(&send, &mut frame);
    let piece = |last, bytes: &[u8]| ClientFrame::Piece { last, bytes: bytes.to_vec().into() };
    for (first, expected) in [(100_000, 20), (990_000, 8)] {
        let mut it = Cramped::with(Config::default(), false, false);
        for player in 2..22 {
            it.add_player(player);
            it.send_as(player, ClientFrame::Want { channel: Channel(1), upto: 1, bytes: 1 << 20 });
            it.send_as(player, piece(false, &frame[..first]));
        }
        let instant = it.cx.after(Duration::from_secs(6));
        it.cx.begin_pass(Now { instant, ..it.cx.now });
        for player in 2..22 {
            it.gateway.shared.credit.refuse_want(1, instant);
            let check = Check { quiet_for: Duration::from_secs(1), ..Check::default() };
            it.gateway.handle(&mut it.cx, ConnectionId(player), ClientEvent::Checked(check));
        }
        assert!(!it.gateway.shared.credit.input.is_drawn_on());
        (2..22).for_each(|player| it.send_as(player, piece(true, &frame[first..])));
        let taken = it.gateway.connections.values().flat_map(|it| it.channels.values());
        assert_eq!(taken.filter(|it| it.unacked.len() == 1).count(), expected);
        assert!(!it.gateway.shared.credit.slow_uploads.is_drawn_on());
    }
}

/// Sixty players each send 500 KB at 16 KB a second, once they have credit and while they are read.
#[test]
fn slow_uploads_wait_for_room_and_are_not_closed() {
    let body = decant_wire::typed::encode(&"x".repeat(500_000)).unwrap();
    let (message, mut frame) = (Message { name: "m".into(), body }, Vec::new());
    let (channel, bytes) = (Channel(1), message.cost() as u32);
    let send = ClientFrame::Send { channel, seq: Some(1), received: 0, ask: false, message };
    binary::encode_client(&send, &mut frame);
    let mut it = Cramped::with(Config::default(), false, false);
    let mut unsent = Vec::from_iter((2..62).map(|player| (player, &frame[..])));
    for &(player, _) in &unsent {
        it.add_player(player);
        it.send_as(player, ClientFrame::Want { channel, upto: 1, bytes });
    }
    for _ in 0..400 {
        let instant = it.cx.after(Duration::from_millis(500));
        it.cx.begin_pass(Now { instant, ..it.cx.now });
        it.gateway.renew_credit(&mut it.cx);
        unsent.retain_mut(|(player, rest)| {
            let id = ConnectionId(*player);
            let check = Check { quiet_for: Duration::from_millis(500), ..Check::default() };
            it.gateway.handle(&mut it.cx, id, ClientEvent::Checked(check));
            let connection = it.gateway.connections.get(&id).expect("a slow client was closed");
            let session = connection.session.with_channel(channel);
            if connection.channels[&channel].upload.granted() > 0
                && connection.input.paused_since.is_none()
            {
                let bytes = rest.split_off(..rest.len().min(8000)).unwrap().to_vec().into();
                it.send_as(*player, ClientFrame::Piece { last: rest.is_empty(), bytes });
            }
            if rest.is_empty() {
                let receipt =
                    Receipt { session, binding: Binding(1), seq: 0, ack: 1, last_failure: 0 };
                it.gateway
                    .handle_dispatch(&mut it.cx, Dispatch { to: vec![receipt], news: News::Ack });
            }
            !rest.is_empty()
        });
    }
    assert!(unsent.is_empty(), "{} uploads never ended", unsent.len());
}

impl Cramped {
    fn send_as(&mut self, player: u64, frame: ClientFrame) {
        self.gateway.handle(&mut self.cx, ConnectionId(player as _), ClientEvent::Frame(frame));
    }

    fn add_player(&mut self, player: u64) {
        let grant = Grant { backend: false, ..Grant::unrestricted(format!("p{player}")) };
        let connection = Connection::new(&mut self.cx, grant, Some("phone".into()), 2);
        self.gateway.open(&mut self.cx, ConnectionId(player as _), connection, false);
        let (channel, actor, binding) = (Channel(1), "room/1".parse().unwrap(), Binding(1));
        self.send_as(player, ClientFrame::Resume { channel, actor, binding, ack: 0, received: 0 });
    }
}

#[test]
fn accounts_that_repeat_a_want_and_send_nothing_hold_up_no_large_message() {
    let want = |bytes| ClientFrame::Want { channel: Channel(1), upto: 1, bytes };
    for repeats in [false, true] {
        let (mut it, honest) = (Cramped::with(Config::default(), false, false), 100);
        (2..42).chain([honest]).for_each(|player| it.add_player(player));
        (2..42).for_each(|player| it.send_as(player, want(800_000)));
        it.send_as(honest, want(1_000_000));
        let upload = |it: &Cramped, player: u64| {
            let connection = it.gateway.connections.get(&ConnectionId(player as _));
            connection.map_or(0, |it| it.channels[&Channel(1)].upload.granted())
        };
        let (holders, rest): (Vec<_>, Vec<_>) = (2..42).partition(|at| upload(&it, *at) > 0);
        rest.into_iter().for_each(|player| it.send_as(player, want(0)));
        let granted_after = (1..=120).find(|_| {
            let instant = it.cx.after(Duration::from_secs(1));
            it.cx.begin_pass(Now { instant, ..it.cx.now });
            it.gateway.renew_credit(&mut it.cx);
            for &player in &holders {
                let check = Check { quiet_for: Duration::from_secs(1), ..Check::default() };
                it.gateway.handle(
                    &mut it.cx,
                    ConnectionId(player as _),
                    ClientEvent::Checked(check),
                );
                if repeats {
                    it.send_as(player, want(800_000));
                }
            }
            upload(&it, honest) > 0
        });
        println!(
            "{} holders, repeats: {repeats}, granted after {granted_after:?} s",
            holders.len()
        );
        assert!(granted_after.is_some(), "no credit in two minutes");
    }
}

#[test]
fn a_connection_that_names_messages_and_never_sends_them_stays_small() {
    let mut it = library(false);
    it.good.backend = false;
    it.gateway.connections.get_mut(&Cramped::ID).unwrap().grant.backend = false;
    (2..=64).for_each(|number| it.resume(number));
    for upto in 1..=200 {
        for channel in (1..=64).map(Channel) {
            it.handle(ClientEvent::Frame(ClientFrame::Queued { channel, upto }));
        }
        it.renew(&format!("{:200}", upto % 2));
    }
    let bytes = it.gateway.export(&it.cx, Cramped::ID).unwrap();
    assert!(bytes.len() < 256 << 10, "it moves as {} bytes, which no pool counts", bytes.len());
}

#[test]
fn unused_credit_holds_up_no_plain_clients_large_message_for_long() {
    let mut it = Cramped::with(Config::default(), false, false);
    for player in 2..10 {
        it.add_player(player);
        it.send_as(player, ClientFrame::Want { channel: Channel(1), upto: 1, bytes: 2 << 20 });
    }
    for _ in 0..120 {
        let instant = it.cx.after(Duration::from_secs(1));
        it.cx.begin_pass(Now { instant, ..it.cx.now });
        it.gateway.renew_credit(&mut it.cx);
        for player in 2..10 {
            let check = Check { quiet_for: Duration::from_secs(1), ..Check::default() };
            it.gateway.handle(&mut it.cx, ConnectionId(player), ClientEvent::Checked(check));
        }
    }
    assert!(!it.gateway.shared.credit.holds_large_messages, "they are held after two minutes");
}

#[test]
fn a_message_that_has_run_or_has_no_channel_pauses_no_connection() {
    let mut it = Cramped::new(false, false);
    (1..=2).for_each(|number| it.resume(number));
    it.acknowledge(2, 1);
    it.tell(1);
    for channel in [2, 3].map(Channel) {
        let message = Message { name: "m".into(), body: Bytes::new() };
        it.handle(ClientEvent::Frame(ClientFrame::Send {
            channel,
            seq: Some(1),
            received: 0,
            ask: false,
            message,
        }));
        assert!(it.connection().input.overflow.is_empty());
    }
}

#[test]
fn a_large_view_takes_turns_with_deliveries_that_stay_behind() {
    let mut config = Config::default();
    config.tuning.credit.unwritten_bytes.1 = config.tuning.credit.unwritten_bytes.0;
    let (mut it, channel) = (Cramped::with(config, false, false), Channel(1));
    it.resume(1);
    let (session, epoch) = (it.connection().session.with_channel(channel), it.connection().epoch);
    let hear = |it: &mut Cramped, seq, news| {
        let receipt = Receipt { session, binding: Binding(1), seq, ack: 0, last_failure: 0 };
        it.gateway.handle_dispatch(&mut it.cx, Dispatch { to: vec![receipt], news });
    };
    let attached = News::Attached {
        epoch,
        taken: 0,
        made: Some(9),
        forgotten: 0,
        watches_presence: false,
        seat: Default::default(),
    };
    let change = |base| {
        let (base, version, body) = (Version(base), Version(base + 1), vec![0; 1 << 20].into());
        News::View(ViewNews::Change { base, version, is_whole: true, body })
    };
    it.handle(ClientEvent::Frame(ClientFrame::Watch { channel, version: 0 }));
    // The second finds the first unconfirmed, and is dropped.
    [attached.clone(), change(0), change(1)].into_iter().for_each(|news| hear(&mut it, 0, news));
    it.mail();
    hear(&mut it, 1000, News::Ack);
    it.handle(ClientEvent::Frame(ClientFrame::Seen { channel, version: 1 }));

    let asked_for = [1, 2, 3].map(|seq| {
        it.handle(ClientEvent::Written);
        let asked = std::iter::from_fn(|| it.cx.poll_action()).filter_map(|action| {
            let Action::Send { message, .. } = action else { return None };
            let Traffic::ToActor(envelope) = message.0 else { return None };
            let Mail::Session(.., SessionMail::Attach { wanted, view, .. }) = envelope.mail else {
                return None;
            };
            let deliveries = matches!(wanted, Wanted::OneOrUpTo(_)).then_some("deliveries");
            deliveries.or((view?.demand == Demand::CatchUp).then_some("view"))
        });
        let asked = String::from_iter(asked);
        if asked == "view" {
            hear(&mut it, 0, change(1));
        }
        let push = Delivery::Push(Message { name: "m".into(), body: vec![0; 300_000].into() });
        hear(&mut it, seq, News::Deliver(push));
        hear(&mut it, 1000, attached.clone());
        asked
    });
    assert_eq!(asked_for, ["deliveries", "view", "deliveries"]);
}

#[test]
fn a_channel_to_an_owner_that_is_behind_narrows_in_proportion_to_its_wait() {
    let in_flight = [400, 500, 1000, 2000, 9000].map(|waited_ms| {
        let mut it = library(false);
        it.tell(1);
        let instant = it.cx.after(Duration::from_millis(waited_ms));
        it.cx.begin_pass(Now { instant, ..it.cx.now });
        it.gateway.note_congestion(&it.cx, ROUTE.owner);
        (1..20).for_each(|_| it.tell(1));
        it.connection().channels[&Channel(1)].in_flight()
    });
    assert_eq!(in_flight, [20, 12, 6, 3, 3]);
}

#[test]
fn a_full_channel_goes_on_when_a_shorter_wait_widens_it() {
    let mut it = library(false);
    it.tell(1);
    let in_flight = [(2000, 0), (0, 1), (1000, 2)].map(|(waited_ms, ack)| {
        let instant = it.cx.after(Duration::from_millis(waited_ms));
        it.cx.begin_pass(Now { instant, ..it.cx.now });
        it.gateway.note_congestion(&it.cx, ROUTE.owner);
        match ack {
            0 => (1..20).for_each(|_| it.tell(1)),
            _ => it.acknowledge(1, ack),
        }
        it.connection().channels[&Channel(1)].in_flight()
    });
    assert_eq!(in_flight, [3, 3, 6]);
}

#[test]
fn a_client_beyond_its_window_is_read_ahead_for_its_confirmations() {
    let mut it = Cramped::with(Config::default(), false, false);
    it.add_player(2);
    let ask = |received| {
        let message = Message { name: "m".into(), body: Bytes::new() };
        ClientFrame::Send { channel: Channel(1), seq: None, received, ask: true, message }
    };
    let is_paused =
        |it: &Cramped| it.gateway.connections[&ConnectionId(2)].input.paused_since.is_some();
    while !is_paused(&it) {
        it.send_as(2, ask(0));
    }
    let session = it.gateway.connections[&ConnectionId(2)].session.with_channel(Channel(1));
    let receipt = Receipt { session, binding: Binding(1), seq: 1, ack: 1, last_failure: 0 };
    let news = News::Deliver(Delivery::Answer { to: 1, body: vec![0; 300_000].into() });
    it.gateway.handle_dispatch(&mut it.cx, Dispatch { to: vec![receipt], news });
    let ahead = (0..1_000_000).take_while(|_| {
        it.send_as(2, ask(1));
        !is_paused(&it)
    });
    assert!((100_000..400_000).contains(&ahead.count()));
    assert_eq!(it.gateway.connections[&ConnectionId(2)].channels[&Channel(1)].reported, 1);
}

#[test]
fn a_calls_answer_takes_the_room_of_its_response() {
    use decant_wire::{json, typed};
    let deduplicator = crate::api::calls::deduplicator_of("ann", false, b"");
    let answers =
        [typed::encode(&Bytes::from(vec![200; 100_000])), typed::encode(&"x".repeat(100_000))];
    for answer in answers.map(Result::unwrap) {
        let response = json::encode_body(&answer).len();
        let body = typed::encode(&crate::api::calls::Outcome::Answer(answer)).unwrap();
        let price = Price::default().of(
            &context(),
            (&deduplicator, &Delivery::Answer { to: 1, body }),
            true,
        );
        assert!((response..response + 1000).contains(&price), "{response} bytes cost {price}");
    }
}

/// Behind a proxy, nothing else shows that a library which only watches reads on.
#[test]
fn a_watcher_is_asked_to_confirm_all_through_its_window() {
    let (mut it, channel) = (Cramped::with(Config::default(), false, false), Channel(1));
    it.resume(1);
    it.answer_attach(0);
    it.handle(ClientEvent::Frame(ClientFrame::Watch { channel, version: 0 }));
    let session = it.connection().session.with_channel(channel);
    for base in 0..100 {
        let (base, version, body) = (Version(base), Version(base + 1), vec![0; 1500].into());
        let news = News::View(ViewNews::Change { base, version, is_whole: true, body });
        let receipt = Receipt { session, binding: Binding(1), seq: 0, ack: 0, last_failure: 0 };
        it.gateway.handle_dispatch(&mut it.cx, Dispatch { to: vec![receipt], news });
    }
    let asks = Vec::from_iter(it.frames().into_iter().filter_map(|it| match it {
        DoorFrame::View { confirm, .. } => Some(confirm),
        _ => None,
    }));
    assert!((40..45).contains(&asks.len()), "{} views fill its window", asks.len());
    assert!(asks.windows(6).all(|it| it.contains(&true)), "9 KB came without an ask: {asks:?}");
}

impl Cramped {
    /// Adds a plain spectator, whose view changes 20 times. Returns how many of those it is written.
    fn add_spectator(&mut self, id: ConnectionId, view_bytes: usize) -> usize {
        let grant = Grant::unrestricted(format!("{id:?}"));
        let (connection, channel) = (Connection::new(&mut self.cx, grant, None, 0), Channel(1));
        let session = connection.session.with_channel(channel);
        self.gateway.open(&mut self.cx, id, connection, false);
        let actor = "room/1".parse().unwrap();
        let join =
            ClientFrame::Join { channel, actor, subscribe: false, repeat: None, stamp: None };
        for frame in [join, ClientFrame::Watch { channel, version: 0 }] {
            self.gateway.handle(&mut self.cx, id, ClientEvent::Frame(frame));
        }
        let changes = (0..20).map(|base| {
            let (base, version, body) =
                (Version(base), Version(base + 1), vec![0; view_bytes].into());
            News::View(ViewNews::Change { base, version, is_whole: true, body })
        });
        for news in [News::Ack].into_iter().chain(changes) {
            let receipt = Receipt { session, binding: Binding(1), seq: 0, ack: 0, last_failure: 0 };
            self.gateway.handle_dispatch(&mut self.cx, Dispatch { to: vec![receipt], news });
        }
        self.frames().into_iter().filter(|it| matches!(it, DoorFrame::View { .. })).count()
    }

    fn find_stuck(&mut self, spectators: impl Iterator<Item = ConnectionId>) {
        let instant = self.cx.after(Duration::from_secs(6));
        self.cx.begin_pass(Now { instant, ..self.cx.now });
        for id in spectators {
            let check = Check { outflow: crate::api::client::Outflow::Stuck, ..Check::default() };
            self.gateway.handle(&mut self.cx, id, ClientEvent::Checked(check));
            assert!(self.gateway.has(id), "a spectator was closed");
        }
    }
}

#[test]
fn plain_spectators_that_hardly_read_are_written_few_views_and_are_not_closed() {
    let mut it = Cramped::with(Config::default(), false, false);
    let spectators = (2..302).map(ConnectionId);
    spectators.clone().for_each(|id| assert!(it.add_spectator(id, 40_000) <= 2));
    it.find_stuck(spectators);
}

/// Their views fill half of the pool of downloads, and then the pool of output.
#[test]
#[should_panic(expected = "a spectator was closed")]
fn known_issue_spectators_that_hardly_read_a_large_view_are_not_closed() {
    let mut it = Cramped::with(Config::default(), false, false);
    for last in 2..62 {
        it.add_spectator(ConnectionId(last), 1_000_000);
        it.find_stuck((2..=last).map(ConnectionId));
    }
}

#[test]
fn a_client_beyond_its_window_is_told_if_its_actor_waits_for_its_unread_confirmations() {
    for (is_actor_only_slow, stays) in [(true, true), (false, false)] {
        let mut config = Config::default();
        (config.tuning.credit.input_window_bytes, config.tuning.credit.input_pool_bytes) =
            ((0, 0), 1);
        let mut it = Cramped::with(config, false, false);
        it.resume(1);
        (0..100).for_each(|_| it.tell(1));
        let session = it.connection().session.with_channel(Channel(1));
        let receipt = Receipt { session, binding: Binding(1), seq: 1, ack: 1, last_failure: 0 };
        let news = News::Deliver(Delivery::Answer { to: 1, body: vec![0; 300_000].into() });
        it.gateway.handle_dispatch(&mut it.cx, Dispatch { to: vec![receipt], news });
        for _ in 0..200 {
            let instant = it.cx.after(TICK);
            it.cx.begin_pass(Now { instant, ..it.cx.now });
            it.gateway.tick(&mut it.cx);
        }
        it.answer_attach(if is_actor_only_slow { 5 } else { 1 });
        assert_eq!(it.gateway.has(Cramped::ID), stays, "should stay: {stays}");
    }
}

#[test]
fn a_client_that_is_ahead_of_its_actor_has_that_channel_closed_and_is_counted() {
    for (ack, received, is_ahead) in [(3, 9, false), (4, 9, true), (3, 10, true)] {
        let mut it = Cramped::with(Config::default(), false, false);
        let (channel, actor, binding) = (Channel(1), "room/1".parse().unwrap(), Binding(1));
        it.handle(ClientEvent::Frame(ClientFrame::Resume {
            channel,
            actor,
            binding,
            ack,
            received,
        }));
        it.answer_attach(3);
        let why = crate::api::errors::went_back();
        assert_eq!(it.frames().contains(&DoorFrame::Closed { channel, ack, why }), is_ahead);
        assert_eq!(it.connection().channels.is_empty(), is_ahead);
        it.gateway.tick(&mut it.cx);
        assert_eq!(it.gateway.tally(&it.cx).subjects_ahead, usize::from(is_ahead));
    }
}
