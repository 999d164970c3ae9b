//! One departure, step by step. The simulator and the cluster tests cover whole moves.

use std::time::Duration;

use bytes::Bytes;
use decant_wire::{Binding, Channel, ClientFrame, Message};

use super::address::DoorAddress;
use super::departure::{Departure, Ending};
use crate::api::client::{ClientEvent, Grant};
use crate::api::config::{Config, Identity};
use crate::api::door::{DoorAction, DoorEvent, DoorId, Ownership};
use crate::context::Context;
use crate::driver::{Action, Event};
use crate::ids::{ConnectionId, Generation, NodeId};
use crate::load::{Deadline, Holdings};
use crate::partition::Partition;
use crate::partitions::Partitions;
use crate::peer::door::{Answer, BatchNumber};
use crate::time::{Instant, Now, WallTime};

struct Source {
    cx: Context,
    partitions: Partitions,
    partition: Partition,
    /// What the driver has been asked to do with the door.
    actions: Vec<DoorAction>,
    departure: Departure,
    batches: u32,
}

impl Source {
    fn waiting() -> Self {
        let me = Identity { takes_doors: true, ..Identity::for_test(NodeId(1)) };
        let mut cx =
            Context::new(Config::default(), me, 0, Now { instant: Instant(0), wall: WallTime(0) });
        let ownership =
            Ownership { door: DoorId("10.0.0.1:443".parse().unwrap()), generation: Generation(2) };
        let departure = Departure::new(&cx, ownership, NodeId(2), false);
        let mut partitions = Partitions::default();
        let partition = partitions.add(&mut cx, Box::new(|_| false));
        partitions.follow_node(&cx, true);
        partitions.flush(&mut cx);
        let mut source =
            Self { cx, partitions, partition, actions: Vec::new(), departure, batches: 0 };
        source.serve([]);
        source
    }

    /// Gives the partition its instructions and these events, and lets it report.
    fn serve(&mut self, events: impl IntoIterator<Item = (ConnectionId, ClientEvent)>) {
        let now = self.cx.now;
        while let Some(action) = self.cx.poll_action() {
            match action {
                Action::Instruct(_, it) => self.partition.handle(now, Event::Instructions(it)),
                Action::Door(_, action) => self.actions.push(action),
                _ => {}
            }
        }
        events.into_iter().for_each(|(id, it)| self.partition.handle(now, Event::Client(id, it)));
        self.partition.advance(now);
        while let Some(action) = self.partition.poll_action() {
            if let Action::Report(reports) = action {
                self.partitions.hear(&mut self.cx, reports);
            }
        }
    }

    fn diverted() -> Self {
        Self::diverted_with(9)
    }

    fn diverted_with(players: usize) -> Self {
        let mut source = Self::waiting();
        source.hear(Answer::Ready { room: players });
        assert_eq!(source.after_ms(0), [DoorAction::Divert]);
        // The target has room for the players, though not for the strangers.
        source.handle(DoorEvent::Diverted { connections: 100 * players, players });
        source
    }

    fn handle(&mut self, event: DoorEvent) {
        let picked =
            if let DoorEvent::Picked { connections, .. } = &event { &connections[..] } else { &[] };
        self.serve(picked.iter().map(|id| (*id, ClientEvent::Picked)));
        self.departure.handle(&mut self.cx, &mut self.partitions, &mut DoorAddress::new(), event);
    }

    fn hear(&mut self, answer: Answer) {
        self.departure.hear(&mut self.cx, &mut self.partitions, answer);
    }

    fn stall_ms(&mut self, ms: u64) {
        self.cx.facts_mut().now.instant = self.cx.after(Duration::from_millis(ms));
    }

    /// What the driver has been asked to do by then.
    fn after_ms(&mut self, ms: u64) -> Vec<DoorAction> {
        self.stall_ms(ms);
        self.departure.advance(&mut self.cx, &mut self.partitions, true);
        self.serve([]);
        std::mem::take(&mut self.actions)
    }

    fn send_batch(&mut self) -> BatchNumber {
        self.hear(Answer::Ready { room: 9 });
        assert!((0..3).any(|_| matches!(self.after_ms(1)[..], [.., DoorAction::Pick(_)])));
        self.handle(DoorEvent::Picked { connections: vec![ConnectionId(1)], left: 8 });
        self.handle(DoorEvent::Frozen(vec![Some(Bytes::new())]));
        assert_eq!(self.after_ms(0), [DoorAction::Freeze(1)]);
        self.batches += 1;
        BatchNumber(self.batches)
    }

    /// Its one connection has moved, and the target has announced the address.
    fn confirming() -> Self {
        let mut source = Self::diverted();
        let batch = source.send_batch();
        source.hear(Answer::Restored(batch));
        assert!(matches!(source.after_ms(10)[..], [DoorAction::Release, DoorAction::Pick(_)]));
        source.handle(DoorEvent::Picked { connections: Vec::new(), left: 0 });
        assert_eq!(source.after_ms(60_000), [DoorAction::Yield]);
        source.hear(Answer::Announced);
        source
    }
}

#[test]
fn a_door_leaves_a_source_that_takes_a_second_to_read_what_has_come() {
    let mut source = Source::waiting();
    assert_eq!(source.after_ms(1000), []);
    source.hear(Answer::Ready { room: 9 });
    assert_eq!(source.after_ms(1000), [DoorAction::Divert]);
}

#[test]
fn a_door_does_not_begin_to_leave_for_a_target_that_has_since_fallen_silent() {
    let mut source = Source::waiting();
    source.hear(Answer::Ready { room: 9 });
    for _ in 0..3 {
        source.stall_ms(100);
        source.departure.advance(&mut source.cx, &mut source.partitions, false);
    }
    assert_eq!(source.after_ms(100), []);
}

#[test]
fn a_source_that_was_itself_late_releases_a_restored_batch() {
    let mut source = Source::diverted();
    let batch = source.send_batch();
    source.stall_ms(500);
    source.hear(Answer::Restored(batch));
    assert_eq!(source.after_ms(0), [DoorAction::Release]);
}

#[test]
fn a_target_that_is_always_slow_costs_one_retry() {
    let mut source = Source::diverted();
    source.send_batch();
    assert_eq!(source.after_ms(150), [DoorAction::Thaw]);
    for _ in 0..5 {
        let batch = source.send_batch();
        assert_eq!(source.after_ms(150), []);
        source.hear(Answer::Restored(batch));
        assert_eq!(source.after_ms(0), [DoorAction::Release]);
    }
}

/// Plain clients may give up meanwhile.
#[test]
#[should_panic(expected = "it is still frozen")]
fn known_issue_a_batch_is_thawed_within_five_seconds_however_slow_the_last_ones_were() {
    let mut source = Source::diverted();
    let batch = source.send_batch();
    source.stall_ms(3000);
    source.hear(Answer::Restored(batch));
    source.send_batch();
    assert!(source.after_ms(5000).contains(&DoorAction::Thaw), "it is still frozen");
}

#[test]
fn the_answer_for_a_batch_that_was_given_back_releases_nothing() {
    let mut source = Source::diverted();
    let old = source.send_batch();
    assert_eq!(source.after_ms(100), [DoorAction::Thaw]);
    source.hear(Answer::Restored(old));
    source.send_batch();
    source.hear(Answer::Restored(old));
    assert_eq!(source.after_ms(0), []);
}

#[test]
fn retries_undo_a_move_only_until_its_first_release() {
    for (released_one, ending) in [(false, Some(Ending::Undone)), (true, None)] {
        let mut source = Source::diverted();
        if released_one {
            let batch = source.send_batch();
            source.hear(Answer::Restored(batch));
        }
        for _ in 0..3 {
            source.send_batch();
            assert_eq!(source.after_ms(2000)[0], DoorAction::Thaw);
        }
        source.after_ms(60_000);
        assert_eq!(source.departure.ending(), ending);
    }
}

#[test]
fn a_quiet_door_has_left_only_once_a_probe_reaches_the_target_without_coming_here() {
    let mut source = Source::confirming();
    assert_eq!(source.after_ms(250), [DoorAction::Probe]);
    // The network still sends it here, and the target answers because it is passed on.
    source.handle(DoorEvent::Packets(vec![Bytes::new()]));
    assert_eq!(source.after_ms(1000), [], "one probe at a time");
    source.handle(DoorEvent::Probed(Ok(())));
    assert_eq!(source.after_ms(250), [DoorAction::Probe]);
    source.handle(DoorEvent::Probed(Ok(())));
    assert_eq!(source.after_ms(0), [DoorAction::Close]);
    assert_eq!(source.departure.ending(), Some(Ending::Finished));
}

#[test]
fn a_door_that_nobody_can_reach_has_not_left_and_is_a_problem() {
    let mut source = Source::confirming();
    for _ in 0..20 {
        assert_eq!(source.after_ms(250), [DoorAction::Probe]);
        source.handle(DoorEvent::Probed(Err("timed out".into())));
    }
    assert_eq!(source.departure.ending(), None);
    assert!(source.departure.problem(&source.cx).unwrap().contains("timed out"));
}

#[test]
fn a_node_answers_for_a_door_no_longer_than_its_lease() {
    let cx = &mut Source::diverted().cx;
    let ownership =
        Ownership { door: DoorId("10.0.0.1:443".parse().unwrap()), generation: Generation(2) };
    let (mut address, lease_until) = (DoorAddress::new(), cx.after(cx.config.lease));
    address.take();
    let mut silent_from = cx.now.instant;
    for _ in 0..30 {
        address.advance(cx, ownership, lease_until, true);
        while let Some(action) = cx.poll_action() {
            if let Action::Door(_, DoorAction::AnswerArp(span)) = action {
                silent_from = cx.now.instant + span;
            }
        }
        cx.facts_mut().now.instant = cx.after(Duration::from_millis(100));
    }
    assert_eq!(silent_from, lease_until);
}

#[test]
fn further_doors_leave_at_once_while_batches_are_too_slow_for_the_deadline() {
    let doors_needed = |players, held_ms| {
        let mut source = Source::diverted_with(players);
        let batch = source.send_batch();
        source.stall_ms(held_ms);
        source.hear(Answer::Restored(batch));
        let Source { cx, departure, .. } = &mut source;
        cx.drain_deadline = Some(Deadline::firm(Duration::from_secs(15), cx.now.instant));
        cx.plan_pace(Holdings { bytes: 0, share: 0.0, clients: 9000 });
        (1..).find(|doors| departure.keeps_the_pace(cx, *doors)).unwrap()
    };
    assert_eq!([4, 20, 60].map(|held_ms| doors_needed(9, held_ms)), [1, 2, 5]);
    assert_eq!([60, 430, 1280].map(|held_ms| doors_needed(3000, held_ms)), [1, 2, 5]);
}

#[test]
fn a_batch_is_cut_by_its_clients_unacknowledged_messages_and_shrinks_after_a_failure() {
    let (mut source, channel) = (Source::diverted(), Channel(1));
    let backends = Vec::from_iter((0..9).map(ConnectionId));
    for &id in &backends {
        let grant = Grant { backend: true, ..Grant::unrestricted(format!("{id:?}")) };
        let (session, has_pass, speaks_json) = (Some("server".into()), false, false);
        let (actor, binding) = ("room/1".parse().unwrap(), Binding(1));
        let message = Message { name: "m".into(), body: vec![0; 300_000].into() };
        let frames = [
            ClientFrame::Resume { channel, actor, binding, ack: 0, received: 0 },
            ClientFrame::Send { channel, seq: None, received: 0, ask: false, message },
        ];
        let opened = ClientEvent::Opened {
            grant,
            has_pass,
            session,
            epoch: 1,
            window: 0,
            clock: false,
            speaks_json,
        };
        for event in [opened].into_iter().chain(frames.map(ClientEvent::Frame)) {
            source.serve([(id, event)]);
        }
    }
    for size in [4, 2, 1] {
        source.hear(Answer::Ready { room: 9 });
        assert!((0..3).any(|_| matches!(source.after_ms(1)[..], [.., DoorAction::Pick(_)])));
        source.handle(DoorEvent::Picked { connections: backends.clone(), left: 0 });
        assert_eq!(source.after_ms(0), [DoorAction::Freeze(size)]);
        assert_eq!(source.partitions.connection_count(), 9 - size as u64);
        source.handle(DoorEvent::Frozen(vec![Some(Bytes::new()); size]));
        assert_eq!(source.after_ms(10_000)[0], DoorAction::Thaw);
        source.serve(backends.iter().map(|id| (*id, ClientEvent::Woken)));
    }
}
