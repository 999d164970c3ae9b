//! Links between real sockets on the loopback, all driven by one thread.

use std::{
    io::{Read, Write},
    net::TcpStream,
    time::{Duration, Instant},
};

use decant_credentials::Credentials;
use mio::{Events, Poll};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};

use super::{PeerEvent::*, *};
use crate::config::Certificates;
use crate::tuning::peers::{KEEP_BYTES, LAZY_SLACK, STALLED_LINK};

struct End {
    id: NodeId,
    poll: Poll,
    peers: Peers<String>,
    heard: Vec<PeerEvent<String>>,
}

fn certificates(authority: &Credentials, own: &Credentials) -> Certificates {
    Certificates {
        ca: authority.ca.clone().into(),
        peer_certificate: own.peer_certificate.clone().into(),
        peer_key: own.peer_key.clone().into(),
    }
}

impl Cargo for String {
    fn extra_bytes(&self) -> usize {
        if self.ends_with("that swells") { MOST_PUT_OFF_BYTES / 2 } else { 0 }
    }
}

impl End {
    fn new(id: u64, cluster: &str, certificates: Option<&Certificates>) -> Self {
        let (id, poll) = (NodeId(id), Poll::new().unwrap());
        let tls = certificates.map(|files| PeerTls::new(files).unwrap());
        let greeter = Greeter::new(cluster.into(), id);
        let patience = Patience::within(Duration::from_secs(120));
        let peers =
            Peers::bind(([127, 0, 0, 1], 0).into(), greeter, tls, patience, 1024, poll.registry())
                .unwrap();
        Self { id, poll, peers, heard: Vec::new() }
    }

    fn link(&mut self, other: &Self) {
        self.peers.link(other.id, other.peers.local_address().unwrap(), Instant::now());
    }

    fn send(&mut self, to: NodeId, text: &str) {
        self.peers.send(to, Lane::Fast, &text.to_owned(), Instant::now());
    }

    fn pass(&mut self) {
        self.pass_at(Instant::now());
    }

    fn pass_at(&mut self, now: Instant) {
        let mut events = Events::with_capacity(64);
        self.poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        events.iter().for_each(|event| self.peers.note(event));
        self.peers.read(now);
        self.heard.extend(std::iter::from_fn(|| self.peers.poll_event(true, |_| false)));
        self.peers.flush(now);
    }

    fn failed_dials(&self, to: NodeId) -> u32 {
        self.peers.links[&to].failures
    }
}

fn pair(tls: bool) -> [End; 2] {
    let credentials = Credentials::generate(&[]).unwrap();
    let files = tls.then(|| certificates(&credentials, &credentials));
    [1, 2].map(|id| End::new(id, "test", files.as_ref()))
}

/// Gives passes to the two ends in a random order.
fn run(a: &mut End, b: &mut End, mut done: impl FnMut(&End, &End) -> bool) {
    let deadline = Instant::now() + Duration::from_secs(30);
    while !done(a, b) {
        assert!(Instant::now() < deadline, "it never happened");
        if fastrand::bool() { a.pass() } else { b.pass() }
    }
}

#[test]
fn a_link_that_is_not_needed_opens_with_its_first_message() {
    let [mut a, mut b] = pair(true);
    a.peers.introduce(b.id, b.peers.local_address().unwrap(), Instant::now());
    a.pass_at(Instant::now() + Duration::from_secs(3600));
    assert!(a.peers.connections.is_empty());
    a.send(b.id, "first");
    run(&mut a, &mut b, |_, b| b.heard.len() == 2);
    assert_eq!(b.heard, [Up(a.id), Message(a.id, "first".into())]);
}

/// Two ends whose link has opened for a message from the first.
fn pair_linked_by_need() -> [End; 2] {
    let [mut a, mut b] = pair(true);
    a.peers.introduce(b.id, b.peers.local_address().unwrap(), Instant::now());
    b.peers.introduce(a.id, a.peers.local_address().unwrap(), Instant::now());
    a.send(b.id, "first");
    run(&mut a, &mut b, |_, b| b.heard.len() == 2);
    run_from(Instant::now(), [&mut a, &mut b]);
    [a, b]
}

/// Gives both ends passes for two seconds of their time, which is more than any redial takes.
fn run_from(time: Instant, mut ends: [&mut End; 2]) {
    for step in 0..100 {
        ends.iter_mut().for_each(|end| end.pass_at(time + Duration::from_millis(20 * step)));
        std::thread::sleep(Duration::from_millis(1));
    }
}

#[test]
fn such_a_link_closes_once_it_is_idle_and_opens_again_from_either_end() {
    let [mut a, mut b] = pair_linked_by_need();
    let began = Instant::now();
    run_from(began + IDLE_LINK * 3 / 4, [&mut a, &mut b]);
    assert_eq!(a.peers.connections.len(), 1);
    run_from(began + IDLE_LINK * 2, [&mut a, &mut b]);
    assert!(a.peers.connections.is_empty() && b.peers.connections.is_empty());
    assert_eq!(a.heard, [Up(b.id)]);

    b.send(a.id, "again");
    run(&mut a, &mut b, |a, _| a.heard.len() == 3);
    assert_eq!(a.heard[1..], [Up(b.id), Message(b.id, "again".into())]);
}

#[test]
fn a_message_that_crosses_that_close_has_both_ends_told_of_a_new_link() {
    let [mut a, mut b] = pair_linked_by_need();
    let (began, late) = (Instant::now(), Instant::now() + IDLE_LINK * 2);
    run_from(began + IDLE_LINK * 3 / 4, [&mut a, &mut b]);
    b.pass_at(late);
    a.send(b.id, "lost");
    a.peers.flush(late);
    run_from(late, [&mut a, &mut b]);
    assert_eq!((a.heard, &b.heard[2..]), (vec![Up(b.id), Up(b.id)], &[Up(a.id)][..]));
}

#[test]
fn a_link_of_a_small_cluster_stays_open_however_long_it_is_idle() {
    let [mut a, mut b] = pair_linked_by_need();
    b.link(&a);
    run_from(Instant::now() + IDLE_LINK * 2, [&mut a, &mut b]);
    assert_eq!((a.peers.connections.len(), a.heard), (1, vec![Up(b.id)]));
}

#[test]
fn frames_are_abbreviated_only_between_nodes_with_the_same_dictionary() {
    let with = |end: End, word: &str| {
        let peers = end.peers.with_dictionary(Dictionary::new([word.into()].into()));
        End { peers, ..end }
    };
    for (their_word, is_abbreviated) in [("generation", true), ("generosity", false)] {
        let [a, b] = pair(true);
        let (mut a, mut b) = (with(a, "generation"), with(b, their_word));
        a.link(&b);
        run(&mut a, &mut b, |_, b| b.heard == [Up(NodeId(1))]);
        b.send(a.id, "behind its fingerprint");
        run(&mut a, &mut b, |a, _| matches!(a.heard.last(), Some(Message(..))));

        let text = "generation ".repeat(100);
        a.peers.send(b.id, Lane::Slow, &text, Instant::now());
        let link = a.peers.connections.values().next().unwrap();
        assert_eq!(link.queued_bytes() < text.len() / 3, is_abbreviated);
        assert!(link.slow_lane.credit.spent > text.len() as u64, "credit is for the whole of it");
        run(&mut a, &mut b, |_, b| b.heard.len() == 2);
        assert_eq!(b.heard[1], Message(a.id, text));
    }
}

#[test]
fn dials_that_cross_make_one_link() {
    for seed in 0..200 {
        fastrand::seed(seed);
        let [mut a, mut b] = pair(seed % 2 == 0);
        a.link(&b);
        b.link(&a);
        a.send(b.id, "hi");
        b.send(a.id, "ho");
        run(&mut a, &mut b, |a, b| {
            [a, b].iter().all(|end| !end.heard.is_empty() && end.peers.connections.len() == 1)
        });
        a.send(b.id, "last");
        b.send(a.id, "last");
        let heard_last = |end: &End| matches!(end.heard.last(), Some(Message(_, m)) if m == "last");
        run(&mut a, &mut b, |a, b| heard_last(a) && heard_last(b));
        for (end, other, first) in [(&a, b.id, "ho"), (&b, a.id, "hi")] {
            let expected = [Up(other), Message(other, first.into()), Message(other, "last".into())];
            assert_eq!(end.heard, expected, "seed {seed}");
        }
    }
}

/// Its peers give it up after 15 s of silence. With either id, its own dials cross theirs.
#[test]
fn a_node_whose_passes_take_four_seconds_gets_its_links_before_it_is_given_up() {
    let credentials = Credentials::generate(&[]).unwrap();
    let files = certificates(&credentials, &credentials);
    for id in [1, 9] {
        let mut slow = End::new(id, "test", Some(&files));
        let mut others = Vec::from_iter((2..8).map(|id| End::new(id, "test", Some(&files))));
        for other in &mut others {
            slow.link(other);
            other.link(&slow);
        }
        let began = Instant::now();
        for tenth in 1..150 {
            let now = began + Duration::from_millis(100 * tenth);
            if tenth % 40 == 0 {
                slow.pass_at(now);
            }
            others.iter_mut().for_each(|other| other.pass_at(now));
            // For a kernel that delivers on another thread.
            std::thread::sleep(Duration::from_millis(2));
        }
        for other in &others {
            assert_eq!(other.heard, [Up(slow.id)], "{} heard of {}", other.id, slow.id);
        }
    }
}

/// Linux has one timeout for a window that stays shut and for a cut.
#[cfg(linux)]
#[test]
fn a_link_lasts_though_its_receiver_leaves_it_unread_for_seconds() {
    let [mut a, mut b] = pair(false);
    a.link(&b);
    run(&mut a, &mut b, |a, b| a.heard == [Up(b.id)] && b.heard == [Up(a.id)]);
    a.send(b.id, &"x".repeat(8 << 20));
    let began = Instant::now();
    // A link's own looks at its mail don't count, since the time of its passes stands still.
    while began.elapsed() < 3 * a.peers.patience.unacknowledged {
        a.pass_at(began);
        let is_up = a.peers.connections.values().any(|it| it.stage == connection::Stage::Up(b.id));
        assert!(is_up, "the link broke after {:?}", began.elapsed());
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn no_link_comes_up_until_a_hello_of_jumbo_size_has_passed() {
    let [mut a, mut b] = pair(false);
    let mut hello = Frames::default();
    hello.push(&a.peers.greeter.greet(b.id)).unwrap();
    let (most, rest) = hello.bytes().split_at(hello.bytes().len().min(9000));
    let mut path = TcpStream::connect(b.peers.local_address().unwrap()).unwrap();
    path.write_all(most).unwrap();
    let has_read = |it: &Connection| it.input.bytes().len() == most.len();
    run(&mut a, &mut b, |_, b| !b.heard.is_empty() || b.peers.connections.values().any(has_read));
    assert_eq!(b.heard, []);
    path.write_all(rest).unwrap();
    run(&mut a, &mut b, |a, b| b.heard == [Up(a.id)]);
}

/// Nothing else ends a handshake soon whose other side has vanished while it was its turn.
#[cfg(linux)]
#[test]
fn only_a_handshake_is_kept_alive_by_the_kernel() {
    let [mut a, mut b] = pair(true);
    let is_kept_alive = |end: &End| {
        let connection = end.peers.connections.values().next().unwrap();
        socket2::SockRef::from(&connection.socket).keepalive().unwrap()
    };
    a.link(&b);
    run(&mut a, &mut b, |_, b| !b.peers.connections.is_empty());
    assert!(is_kept_alive(&a) && is_kept_alive(&b));
    run(&mut a, &mut b, |a, b| a.heard == [Up(b.id)] && b.heard == [Up(a.id)]);
    assert!(!is_kept_alive(&a) && !is_kept_alive(&b));
}

#[test]
fn small_and_huge_messages_arrive_in_order_at_a_node_that_never_heard_of_the_sender() {
    for tls in [false, true] {
        let [mut a, mut b] = pair(tls);
        a.link(&b);
        run(&mut a, &mut b, |a, b| a.heard == [Up(b.id)] && b.heard == [Up(a.id)]);
        let sizes = [0, 1, 20 << 20, 7, 16_384, 131_068, 3];
        let texts = sizes.map(|size| "x".repeat(size));
        texts.iter().for_each(|text| b.send(a.id, text));
        run(&mut a, &mut b, |a, _| a.heard.len() > sizes.len());
        assert!(a.heard[1..] == texts.map(|text| Message(b.id, text)));
    }
}

#[test]
fn a_part_of_a_long_message_shows_that_its_sender_is_alive() {
    let [mut a, mut b] = pair(true);
    a.link(&b);
    run(&mut a, &mut b, |a, b| a.heard == [Up(b.id)] && b.heard == [Up(a.id)]);
    b.send(a.id, &"x".repeat(20 << 20));
    run(&mut a, &mut b, |a, b| a.peers.senders_of_parts.contains(&b.id));
    assert_eq!(a.heard, [Up(b.id)]);
}

#[cfg(linux)]
#[test]
fn a_link_uses_bbr_only_while_either_of_its_ends_is_lossy() {
    let [mut a, mut b] = pair(false);
    let algorithm = |end: &End| {
        let connection = end.peers.connections.values().next().unwrap();
        let name = socket2::SockRef::from(&connection.socket).tcp_congestion().unwrap();
        String::from_utf8(name).unwrap().trim_end_matches('\0').to_owned()
    };
    let allowed = std::fs::read_to_string("/proc/sys/net/ipv4/tcp_allowed_congestion_control");
    if !allowed.is_ok_and(|names| names.contains("bbr")) {
        return eprintln!("SKIPPED: this system doesn't allow BBR");
    }
    a.peers.expect_loss(vec![b.id]);
    a.link(&b);
    run(&mut a, &mut b, |a, b| a.heard == [Up(b.id)] && b.heard == [Up(a.id)]);
    assert_eq!([algorithm(&a), algorithm(&b)], ["bbr", "reno"]);
    a.peers.expect_loss(Vec::new());
    b.peers.expect_loss(vec![b.id]);
    assert_eq!([algorithm(&a), algorithm(&b)], ["reno", "bbr"]);
}

#[test]
fn the_fast_lane_overtakes_a_backlog_which_stays_in_order() {
    let [mut a, mut b] = pair(true);
    a.link(&b);
    run(&mut a, &mut b, |a, b| a.heard == [Up(b.id)] && b.heard == [Up(a.id)]);
    let backlog: Vec<_> = (0..10_000).map(|number| format!("{number:1000}")).collect();
    backlog.iter().for_each(|text| b.peers.send(a.id, Lane::Slow, text, Instant::now()));
    b.send(a.id, "ping");
    run(&mut a, &mut b, |a, _| a.heard.len() == backlog.len() + 2);
    let place = a.heard.iter().position(|it| *it == Message(b.id, "ping".into())).unwrap();
    assert!(place < 200, "it waited for {place} others");
    a.heard.remove(place);
    assert!(a.heard.drain(1..).eq(backlog.into_iter().map(|text| Message(b.id, text))));
}

#[test]
fn more_letters_than_a_link_may_hold_do_not_break_it() {
    let [mut a, mut b] = pair(false);
    a.link(&b);
    run(&mut a, &mut b, |a, b| a.heard == [Up(b.id)] && b.heard == [Up(a.id)]);
    let letter = "x".repeat(1 << 20);
    let is_taken = |_: &usize| b.peers.offer(a.id, Lane::IfThereIsRoom, &letter, Instant::now());
    let taken = (0..=MAX_OUTPUT_BYTES / letter.len()).filter(is_taken).count();
    assert_eq!((taken, b.peers.room(a.id).for_letters), (ROOM_FOR_LETTERS / letter.len(), 0));
    b.peers.send(a.id, Lane::Slow, &"last".to_owned(), Instant::now());
    let last = Message(b.id, "last".into());
    run(&mut a, &mut b, |a, _| a.heard.last() == Some(&last));
    let links = a.heard.iter().filter(|it| matches!(it, Up(_))).count();
    assert_eq!((links, a.heard.len() - 2), (1, ROOM_FOR_LETTERS / letter.len()));
    assert_eq!(b.peers.room(a.id).for_letters, ROOM_FOR_LETTERS);
}

#[test]
fn a_link_that_is_behind_takes_only_so_much_from_clients_and_small_messages_last() {
    let [mut a, mut b] = pair(false);
    a.link(&b);
    run(&mut a, &mut b, |a, b| a.heard == [Up(b.id)] && b.heard == [Up(a.id)]);
    let (large, small) = ("x".repeat(1 << 20), "small".to_owned());
    // The second round shows that the room comes back.
    for _ in 0..2 {
        a.heard.clear();
        // Other mail takes none of it.
        (0..30).for_each(|_| b.peers.send(a.id, Lane::Slow, &large, Instant::now()));
        for text in [&large; 100].into_iter().chain([&small]) {
            b.peers.offer(a.id, Lane::FromClient(text.len()), text, Instant::now());
        }
        let last = Message(b.id, small.clone());
        run(&mut a, &mut b, |a, _| a.heard.last() == Some(&last));
        assert_eq!(a.heard.len(), 30 + 20 + 1);
    }
}

/// Has `receiver` read its links, with no time for mail, until a message that needs no credit has come from `sender`.
fn put_off_mail(sender: &mut End, receiver: &mut End) {
    let (deadline, is_mail) =
        (Instant::now() + Duration::from_secs(30), |it: &String| it != "ping");
    let (mut events, mut has_pinged) = (Events::with_capacity(64), false);
    while receiver.peers.poll_event(false, is_mail) != Some(Message(sender.id, "ping".into())) {
        assert!(Instant::now() < deadline, "it never came");
        let is_done = |it: &Connection| !it.has_backlog() || it.slow_lane.lacks_credit();
        if sender.peers.connections.values().all(is_done) && !mem::replace(&mut has_pinged, true) {
            sender.send(receiver.id, "ping");
        }
        sender.pass();
        receiver.poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        events.iter().for_each(|event| receiver.peers.note(event));
        receiver.peers.read(Instant::now());
        receiver.peers.flush(Instant::now());
    }
}

/// Links them, and waits until each sender has heard of the last window.
fn link_all(senders: &mut [End], receiver: &mut End) {
    for sender in &mut *senders {
        sender.link(receiver);
        run(sender, receiver, |sender, receiver| receiver.heard.contains(&Up(sender.id)));
    }
    for sender in senders {
        receiver.send(sender.id, "go");
        run(sender, receiver, |sender, _| sender.heard.len() == 2);
    }
    receiver.heard.clear();
}

#[test]
fn a_node_that_is_behind_holds_no_more_mail_than_it_has_granted_however_many_send() {
    let mail = Vec::from_iter((0..5000).map(|number| format!("{number:1000}")));
    for (count, granted) in [(1, 4 << 20), (7, 28 << 20), (24, 24 << 20)] {
        let mut node = End::new(100, "test", None);
        let mut senders = Vec::from_iter((1..=count).map(|id| End::new(id, "test", None)));
        link_all(&mut senders, &mut node);
        for sender in &mut senders {
            mail.iter().for_each(|it| sender.peers.send(node.id, Lane::Slow, it, Instant::now()));
            put_off_mail(sender, &mut node);
        }
        node.heard.extend(std::iter::from_fn(|| node.peers.poll_event(true, |_| true)));
        let held: usize = node.peers.intake.handled.iter().map(|(_, cost)| cost).sum();
        let overdraft = senders.len() * (KEEP_BYTES + 2000);
        assert!((granted..granted + overdraft).contains(&held), "{count} have sent {held}");

        for sender in &mut senders {
            let last = Message(sender.id, mail[mail.len() - 1].clone());
            run(sender, &mut node, |_, node| node.heard.last() == Some(&last));
            let its = node.heard.iter().filter_map(|event| match event {
                Message(from, text) if *from == sender.id => Some(text),
                _ => None,
            });
            assert!(its.eq(&mail));
        }
    }
}

#[test]
fn mail_that_lacks_credit_holds_up_actors_only_for_a_while_and_never_arrives_very_late() {
    let [a, mut b] = pair(false);
    let senders = &mut [a];
    link_all(senders, &mut b);
    let ([a], large) = (senders, "x".repeat(5 << 20));
    (0..2).for_each(|_| a.peers.send(b.id, Lane::Slow, &large, Instant::now()));
    put_off_mail(a, &mut b);
    let began = Instant::now();
    assert_eq!(a.peers.poll_slow_links(began), Some(vec![b.id]));
    // That the socket takes a ping says nothing of the node.
    a.send(b.id, "ping");
    a.peers.flush(began + 2 * STALLED_LINK);
    assert_eq!(a.peers.poll_slow_links(began + 2 * STALLED_LINK), Some(Vec::new()));
    (1..=2).for_each(|looks| a.peers.flush(began + a.peers.patience.between_looks * looks));
    assert!(a.peers.connections.is_empty());
}

/// An actor waits while any link to its clients is slow, and each of these two always has more to carry.
#[test]
fn links_that_stay_full_let_actors_go_on_at_the_same_time() {
    let (now, large) = (Instant::now(), "x".repeat(1 << 20));
    let [mut owner, mut gateways @ ..] = [1, 2, 3].map(|id| End::new(id, "test", None));
    for gateway in &mut gateways {
        gateway.link(&owner);
        run(gateway, &mut owner, |gateway, owner| owner.heard.contains(&Up(gateway.id)));
    }
    for gateway in &gateways {
        (0..5).for_each(|_| owner.peers.send(gateway.id, Lane::Slow, &large, now));
    }
    let pass = |number: &usize| {
        let (peers, gateway) = (&mut owner.peers, gateways[number % 2].id);
        let slow = peers.poll_slow_links(now);
        let token = peers.links[&gateway].connection.unwrap();
        let lane = &mut peers.connections.get_mut(&token).unwrap().slow_lane;
        lane.credit.limit = u64::MAX;
        lane.fill(&mut Frames::default(), 1);
        peers.send(gateway, Lane::Slow, &large, now);
        slow.is_some_and(|it| it.is_empty())
    };
    // Each link takes some ten passes to carry what it has.
    let eased = Vec::from_iter((0..30).filter(pass));
    assert!((2..=3).contains(&eased.len()), "they eased in the passes {eased:?}");
}

#[test]
fn a_lazy_message_waits_for_another_or_for_its_time() {
    let [mut a, mut b] = pair(false);
    a.link(&b);
    run(&mut a, &mut b, |a, b| a.heard == [Up(b.id)] && b.heard == [Up(a.id)]);
    let (now, hour) = (Instant::now(), Duration::from_secs(3600));
    let unsent = |end: &End| end.peers.connections.values().any(|it| it.queued_bytes() > 0);
    b.pass();
    b.peers.send(a.id, Lane::Lazy(now + hour), &"first".to_owned(), now);
    b.peers.flush(now);
    assert!(unsent(&b));
    b.send(a.id, "urgent");
    b.peers.flush(now);
    assert!(!unsent(&b));
    (b.peers.next_chore, b.peers.acceptable) = (None, false);
    assert_eq!(b.peers.deadline(now), None, "one that has left wakes nobody");

    b.peers.send(a.id, Lane::Lazy(now + hour), &"alone".to_owned(), now);
    assert_eq!(b.peers.deadline(now), Some(now + hour + LAZY_SLACK));
    b.peers.flush(now + hour);
    run(&mut a, &mut b, |a, _| a.heard.len() == 4);
    assert_eq!(a.heard[1..], ["first", "urgent", "alone"].map(|text| Message(b.id, text.into())));
}

#[test]
fn the_kernel_is_asked_about_cuts_only_for_a_link_that_brings_nothing_back() {
    let [mut a, mut b] = pair_linked_by_need();
    let is_asked_about = |end: &End| {
        let link = end.peers.connections.values().next().unwrap();
        link.is_silent(end.peers.patience, link.read_at + end.peers.patience.unread / 2)
    };
    a.send(b.id, "question");
    a.pass();
    assert!(is_asked_about(&a));
    run(&mut a, &mut b, |_, b| b.heard.len() == 3);
    b.send(a.id, "answer");
    run(&mut a, &mut b, |a, _| a.heard.len() == 2);
    assert!(!is_asked_about(&a));
}

#[test]
fn mail_that_is_overtaken_for_too_long_breaks_the_link() {
    let [mut a, mut b] = pair(false);
    a.link(&b);
    run(&mut a, &mut b, |a, b| a.heard == [Up(b.id)] && b.heard == [Up(a.id)]);
    b.send(a.id, &"x".repeat(8 << 20));
    for (minutes, connections) in [(1, 1), (2, 0)] {
        let now = Instant::now() + Duration::from_secs(60 * minutes);
        b.peers.send(a.id, Lane::Slow, &"mail".to_owned(), now);
        b.peers.flush(now);
        assert_eq!(b.peers.connections.len(), connections);
    }
}

#[test]
fn garbage_ends_the_link_and_both_ends_hear_that_it_is_made_again() {
    let [mut a, mut b] = pair(true);
    a.link(&b);
    run(&mut a, &mut b, |a, b| a.heard.len() == 1 && b.heard.len() == 1);
    a.peers.connections.values_mut().for_each(|one| one.output.extend(&[1, 0, 0, 0, 0xff]));
    a.send(b.id, "lost");
    run(&mut a, &mut b, |a, b| a.heard.len() == 2 && b.heard.len() == 2);
    a.send(b.id, "after");
    run(&mut a, &mut b, |_, b| b.heard.len() == 3);
    assert_eq!(b.heard, [Up(a.id), Up(a.id), Message(a.id, "after".into())]);
}

#[test]
fn a_frame_that_claims_to_be_huge_is_refused_before_it_arrives() {
    let [mut a, mut b] = pair(false);
    let mut stranger = TcpStream::connect(a.peers.local_address().unwrap()).unwrap();
    stranger.write_all(&(1u32 << 20).to_le_bytes()).unwrap();
    stranger.set_nonblocking(true).unwrap();
    let start = Instant::now();
    run(&mut a, &mut b, |_, _| matches!(stranger.read(&mut [0]), Ok(0)));
    assert!(start.elapsed() < Duration::from_secs(5), "only the handshake's deadline ended it");
}

#[test]
fn mail_is_not_held_until_its_receiver_could_have_forgotten_it() {
    let session_timeout = Duration::from_secs(16);
    let [mut a, mut b] = pair(false);
    a.peers.patience = Patience::within(session_timeout);
    a.link(&b);
    a.send(b.id, "hi");
    run(&mut a, &mut b, |_, b| b.heard.len() == 2);
    // The receiver stops reading, so this much mail can't all leave.
    let began = Instant::now();
    (0..200).for_each(|_| a.peers.send(b.id, Lane::Slow, &"x".repeat(100_000), began));
    assert_eq!(a.peers.connections.len(), 1);
    // The log may have held a letter for the other half.
    for passed in (0..(session_timeout / 2).as_millis() as u64).step_by(100) {
        let now = began + Duration::from_millis(passed);
        a.peers.send(b.id, Lane::Slow, &String::new(), now);
        a.peers.flush(now);
        if a.peers.connections.is_empty() {
            return;
        }
    }
    panic!("the link still holds its mail");
}

#[test]
fn mail_that_has_waited_too_long_for_a_handshake_is_dropped() {
    let session_timeout = Duration::from_secs(120);
    for (tls, waiter_dials) in [(false, false), (false, true), (true, false), (true, true)] {
        let [mut a, mut b] = pair(tls);
        let began = Instant::now();
        a.peers.link(b.id, b.peers.local_address().unwrap(), began);
        a.peers.send(b.id, Lane::Slow, &"old".to_owned(), began);
        if !waiter_dials {
            a.peers.links.get_mut(&b.id).unwrap().dial_at = None;
            b.link(&a);
        }
        while a.heard.is_empty() || b.heard.is_empty() {
            assert!(began.elapsed() < Duration::from_secs(30), "it never came up");
            a.pass_at(Instant::now() + session_timeout * 3 / 8);
            b.pass();
        }
        a.send(b.id, "new");
        run(&mut a, &mut b, |_, b| b.heard.last() == Some(&Message(NodeId(1), "new".into())));
        assert_eq!(a.heard, [Up(b.id)], "this has the protocol send again");
        assert_eq!(b.heard, [Up(a.id), Message(a.id, "new".into())]);
    }
}

#[test]
fn strangers_get_no_link() {
    let [ours, theirs] = [(); 2].map(|()| Credentials::generate(&[]).unwrap());
    let good = certificates(&ours, &ours);
    // This one trusts us, so it is our check of its certificate that must fail.
    let mut foreign = certificates(&theirs, &theirs);
    foreign.ca.extend(ours.ca.as_bytes());

    let mut node = End::new(1, "test", Some(&good));
    node.peers.unlink(NodeId(5));
    let strangers = [
        End::new(2, "test", None),
        End::new(3, "test", Some(&foreign)),
        End::new(4, "another", Some(&good)),
        End::new(5, "test", Some(&good)),
    ];
    for mut stranger in strangers {
        stranger.link(&node);
        stranger.send(node.id, "let me in");
        run(&mut node, &mut stranger, |node, stranger| stranger.failed_dials(node.id) >= 2);
        assert!(node.heard.is_empty() && stranger.heard.is_empty(), "{}", stranger.id);
    }
}

#[test]
fn a_link_is_to_one_run_of_a_process() {
    let [mut a, mut b] = pair(false);
    let earlier_run = NodeId(9);
    a.peers.link(earlier_run, b.peers.local_address().unwrap(), Instant::now());
    a.send(earlier_run, "stale");
    run(&mut a, &mut b, |a, _| a.failed_dials(earlier_run) >= 2);
    assert!(a.heard.is_empty() && b.heard.is_empty());
}

#[test]
fn a_certificate_from_another_authority_stops_the_start() {
    let [ours, theirs] = [(); 2].map(|()| Credentials::generate(&[]).unwrap());
    let error = PeerTls::new(&certificates(&ours, &theirs)).err().unwrap();
    assert!(error.to_string().contains("credentials.peer_certificate"), "{error}");
}

/// A certificate for a key of its own, and that key.
fn certificate(name: &str, is_authority: bool, issuer: &Issuer<KeyPair>) -> (String, String) {
    let (key, mut params) = (KeyPair::generate().unwrap(), named(name));
    if is_authority {
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    }
    (params.signed_by(&key, issuer).unwrap().pem(), key.serialize_pem())
}

fn named(name: &str) -> CertificateParams {
    let mut params = CertificateParams::new([name.to_owned()]).unwrap();
    params.distinguished_name.push(DnType::CommonName, name);
    params
}

/// Has a node and a stranger dial each other, and returns why each handshake failed.
fn refusals(ours: &Credentials, (chain, key): (String, String)) -> [String; 2] {
    let node = PeerTls::new(&certificates(ours, ours)).unwrap();
    let (peer_certificate, peer_key) = (chain.into(), key.into());
    let files = Certificates { peer_certificate, peer_key, ..certificates(ours, ours) };
    let stranger = PeerTls::build(&files).unwrap();
    [stranger.shake_hands_with(&node), node.shake_hands_with(&stranger)]
        .map(|outcome| outcome.expect_err("the stranger got in").to_string())
}

/// Every order of authorities with one name is a path to try, which takes seconds.
#[test]
fn a_long_chain_of_certificates_is_refused_unread() {
    let issuer = |name| Issuer::new(named(name), KeyPair::generate().unwrap());
    let (mut chain, key) = certificate("decant", false, &issuer("a"));
    for name in ["a"; 8].into_iter().chain(["z"; 100]) {
        chain += &certificate(name, true, &issuer(name)).0;
    }
    for why in refusals(&Credentials::generate(&[]).unwrap(), (chain, key)) {
        assert!(why.contains("intermediate certificates"), "{why}");
    }
}

#[test]
fn a_certificate_of_the_clusters_authority_for_another_name_is_no_peers() {
    let ours = Credentials::generate(&[]).unwrap();
    let key = KeyPair::from_pem(&ours.ca_key).unwrap();
    let authority = Issuer::new(named("Decant cluster authority"), key);
    for why in refusals(&ours, certificate("play.example.com", false, &authority)) {
        assert!(why.contains("not valid for name"), "{why}");
    }
}

#[test]
fn handshakes_that_come_all_at_once_take_turns_with_the_rest_of_the_loop() {
    let [mut node, other] = pair(true);
    let connect = |_| TcpStream::connect(node.peers.local_address().unwrap()).unwrap();
    let mut strangers: Vec<_> = (0..100).map(connect).collect();
    while node.peers.connections.len() < strangers.len() {
        node.pass();
    }
    for stranger in &mut strangers {
        other.peers.tls.as_ref().unwrap().dial().unwrap().write_tls(stranger).unwrap();
        stranger.set_nonblocking(true).unwrap();
    }
    let answered = || strangers.iter().filter(|it| it.peek(&mut [0]).is_ok()).count();
    let mut passes = 0;
    while answered() < strangers.len() {
        node.pass();
        passes += 1;
        assert!(answered() <= passes * HANDSHAKE_READS_PER_PASS, "{} in {passes}", answered());
    }
}

#[test]
fn a_node_that_is_behind_finds_a_message_behind_all_the_mail_in_its_socket() {
    for tls in [false, true] {
        let [mut a, mut b] = pair(tls);
        a.link(&b);
        run(&mut a, &mut b, |a, b| a.heard == [Up(b.id)] && b.heard == [Up(a.id)]);
        // With so small a share of a pass, a backlog of many passes fits into any socket.
        b.peers.scratch = vec![0; 100].into();
        let mail = Vec::from_iter((0..100).map(|number| format!("mail {number:0100}")));
        mail.iter().for_each(|it| a.send(b.id, it));
        a.send(b.id, "progress");
        a.pass();

        let mut events = Events::with_capacity(64);
        b.poll.poll(&mut events, Some(Duration::from_secs(30))).unwrap();
        events.iter().for_each(|event| b.peers.note(event));
        let late = Instant::now() + 2 * LATE_PASS;
        b.peers.read(late);
        let mut take = |has_time| {
            let next = || b.peers.poll_event(has_time, |it| it.starts_with("mail"));
            (Vec::from_iter(std::iter::from_fn(next)), b.peers.deadline(late) == Some(late))
        };
        assert_eq!(take(false), (vec![Message(a.id, "progress".into())], true));
        assert_eq!(take(true).0, Vec::from_iter(mail.into_iter().map(|it| Message(a.id, it))));
    }
}

#[test]
fn mail_that_is_put_off_counts_by_the_memory_that_it_takes() {
    let [mut a, mut b] = pair(false);
    a.link(&b);
    run(&mut a, &mut b, |a, b| a.heard == [Up(b.id)] && b.heard == [Up(a.id)]);
    (0..3).for_each(|_| a.send(b.id, "mail that swells"));
    a.pass();

    let mut events = Events::with_capacity(64);
    b.poll.poll(&mut events, Some(Duration::from_secs(30))).unwrap();
    events.iter().for_each(|event| b.peers.note(event));
    b.peers.read(Instant::now());
    assert_eq!(std::iter::from_fn(|| b.peers.poll_event(false, |_| true)).count(), 2);
}

/// The pools give windows from one byte up to that of a node with a thousand links.
#[test]
fn mail_of_any_size_gets_through_any_window_in_order_though_links_come_and_break() {
    for seed in 0..40 {
        fastrand::seed(seed);
        let mut ends = pair(seed % 2 == 0);
        ends.iter_mut().for_each(|end| end.peers.intake.pool_bytes = 1 << fastrand::u32(..=18));
        let [a, b] = &mut ends;
        a.link(b);
        b.link(a);
        for number in 0..300 {
            let (from, to) = if fastrand::bool() { (&mut *a, b.id) } else { (&mut *b, a.id) };
            let text = format!("{number:03}{}", "x".repeat(1 << fastrand::u32(..18)));
            let lane = if fastrand::bool() { Lane::Slow } else { Lane::Lazy(Instant::now()) };
            from.peers.send(to, lane, &text, Instant::now());
            match (fastrand::u8(..100), from.peers.links[&to].connection) {
                (0, Some(token)) => from.peers.close(token, &invalid("cut"), Instant::now()),
                (1..4, _) => {
                    from.peers.intake.pool_bytes = 1 << fastrand::u32(..=18);
                    from.peers.has_new_link = true;
                }
                (4..60, _) => from.pass(),
                _ => {}
            }
        }
        run(a, b, |a, b| {
            let up = |end: &End| {
                let mut all = end.peers.connections.values();
                let it = all.find(|it| matches!(it.stage, Stage::Up(_)))?;
                Some((it.socket.local_addr().unwrap(), it.remote))
            };
            up(a).zip(up(b)).is_some_and(|(a, b)| a == (b.1, b.0))
        });
        a.peers.send(b.id, Lane::Slow, &"last".into(), Instant::now());
        b.peers.send(a.id, Lane::Slow, &"last".into(), Instant::now());
        let heard_last = |end: &End| matches!(end.heard.last(), Some(Message(_, m)) if m == "last");
        run(a, b, |a, b| heard_last(a) && heard_last(b));
        for end in ends {
            let mail = end.heard.iter().filter_map(|event| match event {
                Message(_, text) => Some(text),
                _ => None,
            });
            assert!(mail.is_sorted_by(|a, b| a < b), "seed {seed}");
        }
    }
}

/// The node handles 5 MB of mail a second, so its pool takes 6 s. It is never silent.
#[test]
fn a_live_node_that_is_seconds_behind_still_holds_up_the_actors_that_flood_it() {
    let mut node = End::new(100, "test", None);
    let mut senders = Vec::from_iter((1..=7).map(|id| End::new(id, "test", None)));
    link_all(&mut senders, &mut node);
    let (mail, mut events) = ("x".repeat(50_000), Events::with_capacity(64));
    for sender in &mut senders {
        (0..200).for_each(|_| sender.peers.send(node.id, Lane::Slow, &mail, Instant::now()));
        put_off_mail(sender, &mut node);
    }
    let (began, mut most) = (Instant::now(), 0);
    for step in 0..200 {
        let now = began + Duration::from_millis(100) * step;
        for sender in &mut senders {
            sender.peers.poll_slow_links(now);
            // Its actors make 20 MB a second unless they are held up.
            let made = if sender.peers.slow.is_empty() { 40 } else { 0 };
            (0..made).for_each(|_| sender.peers.send(node.id, Lane::Slow, &mail, now));
            (0..4).for_each(|_| sender.pass_at(now));
            node.send(sender.id, "pong");
        }
        let connections = senders.iter().flat_map(|it| it.peers.connections.values());
        most = connections.map(Connection::queued_bytes).fold(most, usize::max);
        node.poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        events.iter().for_each(|event| node.peers.note(event));
        node.peers.read(now);
        (0..10).for_each(|_| drop(node.peers.poll_event(true, |_| true)));
        while node.peers.poll_event(false, |_| true).is_some() {}
        node.peers.flush(now);
    }
    assert!(most < 3 * SLOW_LINK_BYTES, "a link has queued {} MB", most >> 20);
}
