//! A control loop and its partitions, each of which runs only when a test lets it.

use std::collections::BTreeMap;
use std::time::Duration;

use decant_wire::{Binding, Channel, ClientFrame, Delivery, DoorFrame, Message};

use super::*;
use crate::api::access::ConnectionFilter;
use crate::api::client::{ClientAction, ClientEvent, Grant};
use crate::api::config::{Config, Identity};
use crate::api::operator::{Reply, Ticket};
use crate::api::tuning::gateway::TICKS_TO_REVIEW_SESSIONS;
use crate::api::tuning::liveness::TICK;
use crate::cluster::routes::Route;
use crate::driver::Event;
use crate::ids::{ActorId, Generation, SessionId};
use crate::mail::{Dispatch, Mail, News, Receipt, SessionMail};
use crate::peer::partition::Question;
use crate::peer::{Announcement, Traffic};
use crate::time::{Instant, Now, WallTime};

const OWNER: NodeId = NodeId(2);
const CHANNEL: Channel = Channel(1);

struct Rig {
    cx: Context,
    partitions: Partitions,
    all: Vec<(Partition, Vec<Event>)>,
    frames: BTreeMap<ConnectionId, Vec<DoorFrame>>,
    sent: Vec<Traffic>,
    replies: Vec<Reply>,
}

fn id(partition: usize, place: u64) -> ConnectionId {
    ConnectionId((partition as u64) << ConnectionId::PLACE_BITS | place)
}

fn receipt(subject: &str) -> Receipt {
    let session = SessionId::of(subject, "phone").with_channel(CHANNEL);
    Receipt { session, binding: Binding(1), seq: 1, ack: 0, last_failure: 0 }
}

impl Rig {
    fn new(config: Config) -> Self {
        let now = Now { instant: Instant(0), wall: WallTime(0) };
        let mut cx = Context::new(config, Identity::for_test(NodeId(1)), 0, now);
        let mut partitions = Partitions::default();
        let all =
            (0..2).map(|_| (partitions.add(&mut cx, Box::new(|_| false)), Vec::new())).collect();
        cx.routes.learn(Route { range: Range::ALL, owner: OWNER, generation: Generation(1) });
        partitions.follow_node(&cx, true);
        partitions.reroute(&cx, Range::ALL, Change::Loss);
        let (frames, sent, replies) = Default::default();
        let mut rig = Self { cx, partitions, all, frames, sent, replies };
        rig.serve_all();
        rig
    }

    /// Ends a pass of the control loop.
    fn flush(&mut self) {
        self.partitions.flush(&mut self.cx);
        while let Some(action) = self.cx.poll_action() {
            match action {
                Action::Instruct(number, it) => self.all[number].1.push(Event::Instructions(it)),
                Action::Send { message, .. } => self.sent.push(message.0),
                Action::Reply(_, reply) => self.replies.push(reply.unwrap()),
                _ => {}
            }
        }
    }

    fn serve(&mut self, number: usize) {
        self.flush();
        let ((partition, events), now) = (&mut self.all[number], self.cx.now);
        events.drain(..).for_each(|event| partition.handle(now, event));
        partition.advance(now);
        while let Some(action) = partition.poll_action() {
            match action {
                Action::Client(id, ClientAction::Send(frame)) => {
                    self.frames.entry(id).or_default().push(frame)
                }
                Action::Report(reports) => _ = self.partitions.hear(&mut self.cx, reports),
                _ => {}
            }
        }
        self.flush();
    }

    fn serve_all(&mut self) {
        (0..self.all.len()).for_each(|number| self.serve(number));
    }

    fn tick(&mut self) {
        self.cx.facts_mut().now =
            Now { instant: self.cx.after(TICK), wall: self.cx.now.wall + TICK };
        self.partitions.tick(&self.cx, false);
        self.serve_all();
    }

    fn post(&mut self, id: ConnectionId, event: ClientEvent) {
        self.all[id.partition()].1.push(Event::Client(id, event));
    }

    fn greet(&mut self, id: ConnectionId, subject: &str) {
        let (grant, session) = (Grant::unrestricted(subject.into()), Some("phone".into()));
        let (has_pass, window, clock, speaks_json) = Default::default();
        self.post(
            id,
            ClientEvent::Opened { grant, has_pass, session, epoch: 2, window, clock, speaks_json },
        );
    }

    /// The subject resumes one channel, as soon as its partition is served.
    fn resume(&mut self, id: ConnectionId, subject: &str) {
        self.greet(id, subject);
        self.resume_greeted(id);
    }

    fn resume_greeted(&mut self, id: ConnectionId) {
        let (actor, binding) = ("room/1".parse().unwrap(), Binding(1));
        let resume = ClientFrame::Resume { channel: CHANNEL, actor, binding, ack: 0, received: 0 };
        self.post(id, ClientEvent::Frame(resume));
    }

    fn with_three_players() -> Self {
        let mut rig = Self::new(Config::default());
        for (id, subject) in [(id(0, 0), "cy"), (id(1, 0), "ann"), (id(1, 1), "bob")] {
            rig.resume(id, subject);
        }
        rig.serve_all();
        rig.frames.clear();
        rig.sent.clear();
        rig
    }

    fn dispatch(&mut self, subjects: &[&str], news: News) {
        let to = subjects.iter().map(|it| receipt(it)).collect();
        self.partitions.dispatch(&mut self.cx, Dispatch { to, news });
    }
}

#[test]
fn a_broadcast_reaches_each_of_its_members_once_in_whichever_partition() {
    let mut rig = Rig::with_three_players();
    let push = Delivery::Push(Message { name: "m".into(), body: Default::default() });
    rig.dispatch(&["ann", "nobody", "cy"], News::Deliver(push));
    rig.serve_all();
    let counts = Vec::from_iter(rig.frames.iter().map(|(id, frames)| (*id, frames.len())));
    assert_eq!(counts, [(id(0, 0), 1), (id(1, 0), 1)]);
}

/// The actor could else forget a session whose join this node may still send again.
#[test]
fn the_answer_for_an_unknown_session_leaves_before_the_mail_of_its_new_connection() {
    let mut rig = Rig::new(Config::default());
    rig.resume(id(1, 0), "ann");
    rig.dispatch(&["ann"], News::MayForget(ActorId(1)));
    [1, 0].into_iter().for_each(|number| rig.serve(number));
    let forgets = rig.sent.iter().map(|it| {
        matches!(it, Traffic::ToActor(it) if matches!(it.mail, Mail::Session(.., SessionMail::Forget)))
    });
    assert_eq!(Vec::from_iter(forgets), [true, false]);
}

#[test]
fn an_announcement_is_answered_behind_the_attaches_of_the_last_partition() {
    let mut rig = Rig::with_three_players();
    rig.partitions.reroute(&rig.cx, Range::ALL, Change::Loss);
    let heard = Traffic::Announcement(Announcement::Heard(Round(1)));
    rig.partitions.ask(Question::Attached(OWNER), Sequel::Send(OWNER, heard));
    rig.serve_all();
    let answers = rig.sent.iter().map(|it| matches!(it, Traffic::Announcement(_)));
    assert_eq!(Vec::from_iter(answers), [false, false, false, true]);
}

#[test]
fn a_session_is_forgotten_only_once_its_partition_has_nothing_of_it() {
    let mut rig = Rig::with_three_players();
    rig.post(id(1, 0), ClientEvent::Closed);
    let mut known_after = |span: Duration| {
        let ticks = span.div_duration_f32(TICK) as usize + TICKS_TO_REVIEW_SESSIONS;
        (0..ticks).for_each(|_| rig.tick());
        rig.partitions.sessions.len()
    };
    assert_eq!(known_after(Duration::ZERO), 3, "its actor has yet to hear of its end");
    assert_eq!(known_after(Config::default().session_timeout), 2);
}

/// A node that was paused finds the hello of a dial that its client has given up, and that of the next.
#[test]
fn a_connection_gets_its_news_though_an_earlier_one_ended_before_its_resume() {
    let mut rig = Rig::new(Config::default());
    [id(1, 0), id(1, 1)].into_iter().for_each(|id| rig.greet(id, "ann"));
    rig.post(id(1, 0), ClientEvent::Closed);
    (0..=TICKS_TO_REVIEW_SESSIONS).for_each(|_| rig.tick());
    rig.resume_greeted(id(1, 1));
    rig.serve_all();
    let push = Delivery::Push(Message { name: "m".into(), body: Default::default() });
    rig.dispatch(&["ann"], News::Deliver(push));
    rig.serve_all();
    let frames = &rig.frames[&id(1, 1)];
    assert!(matches!(frames.last(), Some(DoorFrame::Deliver { .. })), "{frames:?}");
}

#[test]
fn an_operator_gets_the_first_subjects_of_all_partitions() {
    let mut rig = Rig::with_three_players();
    rig.partitions.list(Ticket(1), ConnectionFilter { most: Some(1), ..Default::default() });
    rig.serve_all();
    let [Reply::Connections(list)] = &rig.replies[..] else { panic!("{:?}", rig.replies) };
    let subjects = Vec::from_iter(list.connections.iter().map(|it| it.subject.as_str()));
    assert_eq!((subjects, list.more), (vec!["ann"], 2));
}

/// One want at a time has credit. The first partition is always served first, and always has a want that waits.
#[test]
fn the_wants_of_one_partition_do_not_keep_the_pool_from_another() {
    let mut config = Config::default();
    config.tuning.credit.input_pool_bytes = 1;
    let mut rig = Rig::new(config);
    let want = |rig: &mut Rig, id: ConnectionId| {
        rig.resume(id, &format!("{id:?}"));
        let want = ClientFrame::Want { channel: CHANNEL, upto: 1, bytes: 1 << 20 };
        rig.post(id, ClientEvent::Frame(want));
        rig.serve_all();
    };
    let has_credit =
        |rig: &Rig, id| rig.frames[&id].iter().any(|it| matches!(it, DoorFrame::Credit { .. }));
    [id(0, 0), id(1, 0)].into_iter().for_each(|id| want(&mut rig, id));
    let ticks = (1..100).position(|place| {
        want(&mut rig, id(0, place));
        let holders = (0..place).map(|it| id(0, it)).filter(|it| has_credit(&rig, *it));
        Vec::from_iter(holders).into_iter().for_each(|id| rig.post(id, ClientEvent::Closed));
        rig.tick();
        has_credit(&rig, id(1, 0))
    });
    assert!(ticks.is_some_and(|it| it < 10), "{ticks:?}");
}

/// It was thawed before its export was ordered, and no second `Woken` would bring it back.
#[test]
fn a_connection_that_has_woken_since_its_pick_is_not_exported() {
    let mut rig = Rig::with_three_players();
    let ids = [id(1, 0), id(1, 1)];
    ids.into_iter().for_each(|id| rig.post(id, ClientEvent::Picked));
    rig.post(ids[0], ClientEvent::Woken);
    rig.partitions.export(&mut rig.cx, ids.into_iter());
    rig.serve_all();
    assert_eq!(ids.map(|id| rig.partitions.take_exported(id).is_some()), [false, true]);
    assert_eq!(rig.partitions.connection_count(), 2);
}

#[test]
fn little_waits_for_a_partition_that_stands_still_and_its_channels_then_attach_again() {
    let mut rig = Rig::with_three_players();
    let body = bytes::Bytes::from(vec![0; 1 << 20]);
    for _ in 0..100 {
        let push = Delivery::Push(Message { name: "m".into(), body: body.clone() });
        rig.dispatch(&["ann", "cy"], News::Deliver(push));
        rig.serve(0);
    }
    let waiting = rig.all[1].1.iter().map(|event| match event {
        Event::Instructions(it) => it.weight,
        _ => 0,
    });
    assert_eq!(waiting.sum::<usize>() >> 20, 16);
    assert!(rig.partitions.all[0].missed.is_empty(), "the other has kept up");
    rig.sent.clear();
    (0..2).for_each(|_| rig.serve(1));
    let attaches = rig.sent.iter().filter_map(|it| match it {
        Traffic::ToActor(it) => match it.mail {
            Mail::Session(session, _, SessionMail::Attach { .. }) => Some(session),
            _ => None,
        },
        _ => None,
    });
    assert_eq!(Vec::from_iter(attaches), [receipt("ann").session]);
}
