//! Links between processes, over a network that can be cut.

use std::{thread, time::Duration};

use decant_harness::{
    cluster::{Cut, NetworkKind},
    raw::RawClient,
};

use crate::{actor_on, start_on};

#[test]
fn a_cut_link_is_made_again_and_its_messages_run_once() {
    let settings = ["protocol.failure_timeout_ms=120000", "log.level=debug"];
    let cluster = start_on(NetworkKind::NoDoors, 3, &settings);
    if cluster.skips_without_root() {
        return;
    }
    let mut player = RawClient::joined(&cluster, "n1", &actor_on(&cluster, "n2"));
    let run = cluster.status("n2").unwrap().id;

    cluster.cut("n2", Cut::Peers, false).unwrap();
    (0..10).for_each(|_| player.post(None, "add", ()));
    thread::sleep(Duration::from_secs(7));
    cluster.heal("n2").unwrap();

    assert!((1..=10).all(|count| player.answer() == Ok(count)));
    assert_eq!(player.ask("read"), Ok(10));
    assert_eq!(cluster.status("n2").unwrap().id, run);
    let dropped = |line: &str| line.contains("stage=Up") && line.contains("timed out");
    assert!(cluster.log("n1").lines().any(dropped), "the old connection was kept");
}
