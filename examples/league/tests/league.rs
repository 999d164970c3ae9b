//! The league on the test kit.

use std::time::Duration;

use decant::Actor;
use decant_testing::World;
use league::{Board, DAILY_ENERGY, Play, Player, Rank, Register, Score, Top};

/// A job lists its actors by effects, and those wait until a test runs them.
fn pass_a_day(world: &mut World) {
    world.advance(Duration::from_secs(24 * 60 * 60));
    world.run_effects();
}

#[test]
fn each_player_is_reset_once_a_day() {
    let mut world = World::new(league::game());
    let players = Vec::from_iter((0..20).map(Player::at));
    for player in &players {
        world.ask_as_actor(player, Register { name: "Ann".into() }).unwrap();
        world.ask_as_actor(player, Play {}).unwrap();
    }
    for day in 1..=2 {
        pass_a_day(&mut world);
        world.crash();
        for player in &players {
            let Player { energy, days, .. } = world.state(player).unwrap();
            assert_eq!((energy, days), (DAILY_ENERGY, day));
        }
    }
}

#[test]
fn a_rank_counts_all_who_are_better() {
    let (mut world, board) = (World::new(league::game()), Board::at("all"));
    for (player, points) in [("a", 5), ("b", 2500), ("c", 2400), ("a", 9000), ("d", 7), ("c", 1)] {
        world.ask_as_actor(&board, Score { player: player.into(), points }).unwrap();
    }
    let top = world.ask_as_actor(&board, Top {}).unwrap();
    assert!(top.iter().map(|it| &it.player).eq(["a", "b", "c", "d"]));
    let ranks = ["a", "b", "c", "d", "e"]
        .map(|player| world.ask_as_actor(&board, Rank { player: player.into() }).unwrap());
    assert_eq!(ranks, [Some(1), Some(2), Some(3), Some(4), None]);
}
