//! Games and clients that go to extremes, which must cost no node its life.

use std::time::Duration;

use decant_harness::{cluster::Cluster, raw::RawClient};
use decant_wire::{Channel, ClientFrame, Code, DoorFrame};

use crate::{actor_of_kind_on, eventually, start, stuck_turns::restarts};

for_both_kinds!(
    a_turn_with_a_huge_output_fails_and_is_undone,
    a_turn_that_leaves_a_state_that_cannot_be_saved_fails_and_is_undone,
    an_actor_that_runs_faster_than_it_is_replayed_can_be_moved,
);

fn a_turn_with_a_huge_output_fails_and_is_undone(kind: &str) {
    let cluster = start(3, &[]);
    let mut player = RawClient::joined(&cluster, "n1", &actor_of_kind_on(&cluster, kind, "n2"));
    assert_eq!(player.ask("add"), Ok(1));
    assert_eq!(player.ask("bloat").unwrap_err().code, Code::TooLarge);
    assert_eq!(player.ask("add"), Ok(2));
}

#[test]
fn an_actor_may_have_very_many_timers() {
    let cluster = start(1, &[]);
    let mut player = RawClient::joined(&cluster, "n1", "counter/1");
    player.ask("many_timers").unwrap();
    eventually("half of them fire", || (player.ask("read") == Ok(100_000)).then_some(()));
}

fn a_turn_that_leaves_a_state_that_cannot_be_saved_fails_and_is_undone(kind: &str) {
    let cluster = start(4, &[]);
    let mut player = RawClient::joined(&cluster, "n1", &actor_of_kind_on(&cluster, kind, "n2"));
    assert_eq!(player.ask("add"), Ok(1));
    let why = player.ask("fail_to_save").unwrap_err();
    assert!(why.code == Code::Panicked && why.reason.contains("can't be saved"), "{why}");
    assert_eq!(player.ask("add"), Ok(2));
    assert_eq!(restarts(&cluster), 0);
    cluster.kill("n2").unwrap();
    assert_eq!(player.ask("add"), Ok(3));
}

#[test]
fn a_replayed_kind_acknowledges_no_turn_whose_small_state_cannot_be_saved() {
    let cluster = start(1, &[]);
    let mut player = RawClient::joined(&cluster, "n1", "small-counter/1");
    assert_eq!(player.ask("add"), Ok(1));
    assert!(player.ask("fail_to_save").is_err(), "it was acknowledged");
    assert_eq!(player.ask("add"), Ok(2));
}

/// The timers fall due together, so their turns share a check, and the visit is taken back when that fails.
#[test]
fn a_turn_that_spoils_a_shared_check_is_the_only_one_to_fail() {
    let cluster = start(1, &[]);
    let mut player = RawClient::joined(&cluster, "n1", "replayed-counter/1");
    let slow = player.ask("slow_saves").unwrap();
    player.ask("spoil_among_timers").unwrap();
    eventually("the bad timer is parked", || {
        cluster.status("n1").ok().filter(|it| it.parked_inputs == 1)
    });
    assert_eq!(player.ask("read"), Ok(slow));
    assert_eq!(restarts(&cluster), 0);
}

#[test]
fn a_replayed_actor_that_writes_a_hashed_set_as_a_list_outlasts_a_crash() {
    let cluster = start(4, &[]);
    let mut player = RawClient::joined(&cluster, "n1", &actor_of_kind_on(&cluster, "tiles", "n2"));
    (1..=12).for_each(|count| assert_eq!(player.ask("add"), Ok(count)));
    cluster.kill("n2").unwrap();
    assert_eq!(player.ask("add"), Ok(13));
}

#[test]
fn a_replayed_actor_that_cannot_be_saved_halts_before_its_turns_pile_up() {
    halt_a_roster(3);
}

#[test]
fn a_replayed_actor_that_cannot_be_saved_holds_up_no_drain_and_is_still_named() {
    let (cluster, actor) = halt_a_roster(4);
    cluster.drain("n2").unwrap();
    let is_named = || cluster.problems().ok()?.into_iter().find(|text| text.contains(&actor));
    assert!(eventually("its new node names it", is_named).contains("can't be saved"));
}

fn halt_a_roster(nodes: usize) -> (Cluster, String) {
    let cluster = start(nodes, &[]);
    let actor = actor_of_kind_on(&cluster, "roster", "n2");
    halt(&cluster, &actor);
    (cluster, actor)
}

fn halt(cluster: &Cluster, actor: &str) {
    let mut player = RawClient::joined(cluster, "n1", actor);
    let value = player.ask("fail_to_save").unwrap();
    assert_eq!(player.ask("read"), Ok(value));
    let mut read = || {
        player.post(None, "read", "x".repeat(512 << 10));
        player.answer()
    };
    let why = (0..20).find_map(|_| read().err()).expect("its turns pile up without end");
    assert!(why.code == Code::Halted && why.reason.contains("can't be saved"), "{why}");
    let problems = cluster.problems().unwrap();
    assert!(problems.iter().any(|text| text.contains(actor)), "{problems:?}");
    assert_eq!(restarts(cluster), 0);
}

#[test]
fn a_halted_actor_does_not_refuse_a_join_that_it_had_admitted() {
    let cluster = start(3, &[]);
    let actor = actor_of_kind_on(&cluster, "roster", "n2");
    let join = |epoch| RawClient::resumable(&cluster, "ann", epoch).unwrap().join(&actor);
    let binding = join(1).unwrap();
    halt(&cluster, &actor);
    assert_eq!(join(2), Ok(binding));
}

/// The first may be on its way still, and come once the actor goes on.
#[test]
fn a_halted_actor_refuses_a_new_join_and_leaves_a_repeated_one_in_doubt() {
    let cluster = start(3, &[]);
    let actor = actor_of_kind_on(&cluster, "roster", "n2");
    halt(&cluster, &actor);
    let mut ann = RawClient::resumable(&cluster, "ann", 2).unwrap();
    ann.repeat_join(&actor);
    let why = ann.failure();
    assert!(why.code == Code::Expired && why.reason.contains("can't be saved"), "{why}");
    let mut bob = RawClient::resumable(&cluster, "bob", 2).unwrap();
    assert_eq!(bob.join(&actor).unwrap_err().code, Code::Halted);
}

fn an_actor_that_runs_faster_than_it_is_replayed_can_be_moved(kind: &str) {
    let cluster = start(3, &[]);
    let actor = actor_of_kind_on(&cluster, kind, "n2");
    let mut player = RawClient::joined(&cluster, "n1", &actor);
    player.ask("grow").unwrap();
    player.post(None, "toil", (cluster.pid("n2").unwrap(), "x".repeat(16 << 10)));
    player.answer().unwrap();
    let moved = cluster.move_actor(&actor.parse().unwrap(), "n3", Duration::ZERO).unwrap();
    assert_eq!(moved.node, "n3");
    assert_eq!(player.ask("add"), Ok(1));
}

#[test]
fn a_player_that_joins_without_end_is_slowed_down() {
    let cluster = start(1, &[]);
    let mut player = RawClient::joined(&cluster, "n1", "counter/1");
    let refusal = (1..200).find_map(|round| {
        let channels = (round * 50..(round + 1) * 50).map(Channel);
        for channel in channels.clone() {
            let actor = "counter/1".parse().unwrap();
            player.send(&ClientFrame::Join { channel, actor, subscribe: true, repeat: None });
            player.send(&ClientFrame::Leave { channel });
        }
        let closings = channels.map(|_| {
            loop {
                if let DoorFrame::Closed { why, .. } = player.frame().unwrap() {
                    break why;
                }
            }
        });
        closings.filter(|why| why.code != Code::Left).last()
    });
    assert!(refusal.expect("it was never refused").reason.contains("too many joins"));
    assert_eq!(player.ask("add"), Ok(1));
}
