//! Games and clients that go to extremes, which must cost no node its life.

use std::time::Duration;

use decant_e2e::troublemaker::UNLOAD;
use decant_harness::{cluster::Cluster, raw::RawClient};
use decant_wire::{Channel, ClientFrame, Code, DoorFrame};

use crate::{actor_on, eventually, start, stuck_turns::restarts};

#[test]
fn a_turn_with_a_huge_output_fails_and_is_undone() {
    let cluster = start(3, &[]);
    let mut player = RawClient::joined(&cluster, "n1", &actor_on(&cluster, "n2"));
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

#[test]
fn a_turn_that_leaves_a_state_that_cannot_be_saved_fails_and_is_undone() {
    let cluster = start(4, &[]);
    let mut player = RawClient::joined(&cluster, "n1", &actor_on(&cluster, "n2"));
    assert_eq!(player.ask("add"), Ok(1));
    let why = player.ask("fail_to_save").unwrap_err();
    assert!(why.code == Code::Panicked && why.reason.contains("can't be saved"), "{why}");
    assert_eq!(player.ask("add"), Ok(2));
    assert_eq!(restarts(&cluster), 0);
    cluster.kill("n2").unwrap();
    assert_eq!(player.ask("add"), Ok(3));
}

/// The timers fall due together.
#[test]
fn a_turn_that_spoils_the_state_among_others_is_the_only_one_to_fail() {
    let cluster = start(1, &[]);
    let mut player = RawClient::joined(&cluster, "n1", "counter/1");
    let count = player.ask("add").unwrap();
    player.ask("spoil_among_timers").unwrap();
    eventually("the bad timer is parked", || {
        cluster.status("n1").ok().filter(|it| it.parked_inputs == 1)
    });
    assert_eq!(player.ask("read"), Ok(count));
    assert_eq!(restarts(&cluster), 0);
}

#[test]
fn an_actor_that_cannot_be_loaded_holds_up_no_drain_and_is_still_named() {
    let cluster = start(4, &[]);
    let actor = actor_on(&cluster, "n2");
    halt(&cluster, &actor);
    cluster.drain("n2").unwrap();
    let is_named = || cluster.problems().ok()?.into_iter().find(|text| text.contains(&actor));
    assert!(eventually("its new node names it", is_named).contains("as requested"));
}

fn halt(cluster: &Cluster, actor: &str) {
    let mut player = RawClient::joined(cluster, "n1", actor);
    player.ask("fail_to_load").unwrap();
    assert_eq!(player.call(&UNLOAD).unwrap_err().code, Code::Panicked);
    let why = player.ask("read").unwrap_err();
    assert!(why.code == Code::Halted && !why.reason.contains("as requested"), "{why}");
    let problems = cluster.problems().unwrap();
    assert!(problems.iter().any(|text| text.contains(actor)), "{problems:?}");
    assert_eq!(restarts(cluster), 0);
}

#[test]
fn a_halted_actor_does_not_refuse_a_join_that_it_had_admitted() {
    let cluster = start(3, &[]);
    let actor = actor_on(&cluster, "n2");
    let join = |epoch| RawClient::resumable(&cluster, "ann", epoch).unwrap().join(&actor);
    let binding = join(1).unwrap();
    halt(&cluster, &actor);
    assert_eq!(join(2), Ok(binding));
}

/// The first may be on its way still, and come once the actor goes on.
#[test]
fn a_halted_actor_refuses_a_new_join_and_leaves_a_repeated_one_in_doubt() {
    let cluster = start(3, &[]);
    let actor = actor_on(&cluster, "n2");
    halt(&cluster, &actor);
    let mut ann = RawClient::resumable(&cluster, "ann", 2).unwrap();
    ann.repeat_join(&actor);
    let why = ann.failure();
    assert!(why.code == Code::Expired && why.reason.contains("it is halted"), "{why}");
    let mut bob = RawClient::resumable(&cluster, "bob", 2).unwrap();
    assert_eq!(bob.join(&actor).unwrap_err().code, Code::Halted);
}

#[test]
fn an_actor_that_logs_as_fast_as_it_can_can_be_moved() {
    let cluster = start(3, &[]);
    let actor = actor_on(&cluster, "n2");
    let mut player = RawClient::joined(&cluster, "n1", &actor);
    player.ask("grow").unwrap();
    player.post(None, "toil", "x".repeat(16 << 10));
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
            player.send(&ClientFrame::Join {
                channel,
                actor,
                subscribe: true,
                repeat: None,
                stamp: None,
            });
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
