//! The session against the scripts in `clients/conformance`, which the other libraries run too.

mod scripts;

use std::time::Duration;

use decant_client::session::SendError;
use decant_wire::{MAX_DEPTH, Message};
use serde_json::json;

use self::scripts::Player;

#[test]
fn the_session_passes_every_script() {
    let count = scripts::play_all().len();
    assert!(count > 0);
    println!("passed {count} conformance cases");
}

/// A browser can neither stop reading nor drop a socket in silence, so no script has these.
#[test]
fn a_driver_that_is_not_reading_or_offline_gives_nothing_up_and_dials_nothing() {
    let mut player = Player::new();
    let script = include_str!("../../../clients/conformance/heartbeats.script");
    player.play(script.split("\ncase ").next().unwrap(), "start");
    player.play("> tell\n< tell\n> wait ms=700\n< ping", "before the stall");
    player.session.set_reading(player.now, false);
    player.play("> wait ms=100000", "not reading");
    player.session.set_reading(player.now, true);
    player.collect();
    player.play("> wait ms=699\n> wait ms=1\n< ping", "reading again");
    player.session.set_online(player.now, false);
    player.play("> wait ms=100000\n> broken link=1", "offline");
    player.session.set_online(player.now, true);
    player.collect();
    player.play("< dial link=2", "online again");
}

/// The other libraries refuse such a body as they write it.
#[test]
fn a_body_that_the_door_would_end_the_session_over_is_refused() {
    let mut session = Player::new().session;
    let channel = session.join("room/7".parse().unwrap(), false);
    let mut send_lists = |levels: usize| {
        let body = [vec![0x91; levels - 1], vec![0x90]].concat().into();
        session.send(channel, Message { name: "m".into(), body }, false)
    };
    assert_eq!(send_lists(MAX_DEPTH + 1), Err(SendError::TooDeep));
    assert_eq!(send_lists(MAX_DEPTH), Ok(1));
}

/// How long after a node's death the client dials, if its path had stalled for 4 s just before.
fn wait_after_a_stall(then: &str) -> Duration {
    let mut player = Player::new();
    let script = include_str!("../../../clients/conformance/heartbeats.script");
    player.play(script.split("\ncase ").next().unwrap(), "start");
    player.play("> wait ms=4000\n< ping\n< dial link=2\n> opened link=2\n< hello", "the stall");
    player.play("> wait ms=2000\n> pong link=1\n< hangup link=2", "its end");
    let death = player.now;
    player.play(then, "the death");
    while !player.outputs.iter().any(|it| it["type"] == "dial") {
        player.apply(&json!({"type": "wait", "ms": 100}));
    }
    player.now - death
}

#[test]
fn a_client_that_asks_leaves_in_time_a_node_that_dies_just_after_a_stall() {
    let wait = wait_after_a_stall("> ask\n< ask");
    assert!(wait < Duration::from_secs(5), "the ask waits over 5 s: {wait:?}");
}

#[test]
fn a_client_that_listens_leaves_in_time_a_node_that_dies_just_after_a_stall() {
    let wait = wait_after_a_stall("");
    assert!(wait < Duration::from_secs(6), "the listener waits over 6 s: {wait:?}");
}
