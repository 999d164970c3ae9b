//! Games and clients that go to extremes, which must cost no node its life.

use std::time::Duration;

use decant_harness::raw::RawClient;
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
fn an_actor_that_cannot_be_saved_goes_on_for_a_while_and_then_halts() {
    let cluster = start(3, &[]);
    let mut player = RawClient::joined(&cluster, "n1", &actor_on(&cluster, "n2"));
    player.ask("fail_to_save").unwrap();
    let mut read = || {
        player.post(None, "read", "x".repeat(512 << 10));
        player.answer()
    };
    assert!((0..20).all(|_| read().is_ok()));
    let why = (0..20).find_map(|_| read().err()).expect("its turns pile up without end");
    assert!(why.code == Code::Halted && why.reason.contains("can't be saved"), "{why}");
    assert_eq!(restarts(&cluster), 0);
}

#[test]
fn an_actor_that_runs_faster_than_it_is_replayed_can_be_moved() {
    let cluster = start(3, &[]);
    let actor = actor_on(&cluster, "n2");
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
            player.send(&ClientFrame::Join { channel, actor, subscribe: true });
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
