//! What every store must do.

use std::{fs, time::Duration};

use decant_core::api::directory::{Outcome, Position, Refresh, Update};
use decant_directory::{Error, recover};
use tokio::task::JoinSet;

use crate::{
    Fixture,
    node::{Node, absent, is},
};

pub(crate) async fn transactions_compare_by_value_and_by_absence<F: Fixture>() {
    let store = F::start().await;
    let mut node = Node::join(store.backend(), None).await;
    assert!(node.keys.is_empty(), "the driver's own keys are hidden");

    node.swap(absent("a"), is("a", 1)).await;
    node.swap(absent("empty"), is("empty", "")).await;
    let lost = node.settle(&[absent("a")], &[is("b", 2)]).await;
    assert_eq!(lost, Outcome::Lost(vec![is("a", 1), absent("b")]));
    assert_eq!(node.settle(&[is("b", "")], &[]).await, Outcome::Lost(vec![absent("b")]));
    assert_eq!(node.settle(&[absent("empty")], &[]).await, Outcome::Lost(vec![is("empty", "")]));
    assert_eq!(node.settle(&[is("a", 1), absent("b")], &[]).await, Outcome::Won);
    node.swap(is("a", 1), absent("a")).await;
    node.sees(absent("a")).await;

    // The largest that the protocol may send names 200 keys, more than etcd takes in a branch.
    let write: Vec<_> = (100..200).map(|n| is(&format!("w{n}"), n)).collect();
    let mut expect: Vec<_> = (100..200).map(|n| absent(&format!("e{n}"))).collect();
    assert_eq!(node.settle(&expect, &write).await, Outcome::Won);
    let values = [expect.clone(), write.clone()].concat();
    expect[99] = is("e199", "wrong");
    assert_eq!(node.settle(&expect, &write).await, Outcome::Lost(values));

    node.sees(is("w199", 199)).await;
    assert_eq!(Node::join(store.backend(), None).await.keys, node.keys);
}

pub(crate) async fn a_node_without_a_watch_takes_updates_in_order_and_can_watch_again<
    F: Fixture,
>() {
    let store = F::start().await;
    let mut relay = Node::join(store.backend(), None).await;
    let mut node = Node::join(store.backend(), None).await;
    node.directory.watch(None);
    node.directory.refresh(Refresh(1));
    node.until("it is fresh", |node| node.refreshed == Refresh(1)).await;
    for step in 1..=3 {
        relay.swap(if step == 1 { absent("a") } else { is("a", step - 1) }, is("a", step)).await;
        relay.sees(is("a", step)).await;
    }
    let [first, second, third] = <[Update; 3]>::try_from(relay.updates.clone()).unwrap();
    node.directory.refresh(Refresh(2));
    node.until("it hears that it is behind", |node| node.reached == third.upto.count).await;

    let foreign = Update { upto: Position { era: 0, ..first.upto }, ..first.clone() };
    let foreign = Update { entries: [is("a", 9)].into(), ..foreign };
    for update in [foreign, second.clone(), first.clone(), second, first] {
        node.directory.take_update(update);
    }
    node.sees(is("a", 2)).await;
    assert_eq!((node.updates.len(), node.refreshed), (2, Refresh(1)));
    assert_eq!(node.directory.value("a").as_deref(), Some("2"));

    node.directory.watch(Some(Duration::ZERO));
    node.until("it is fresh again", |node| node.refreshed == Refresh(2)).await;
    assert_eq!((&node.keys, node.snapshots), (&relay.keys, 1));
    node.assert_never_went_back("a");
}

pub(crate) async fn racing_swaps_have_one_winner_and_every_watch_sees_each_whole<F: Fixture>() {
    const ROUNDS: u64 = 100;
    let store = F::start().await;
    let mut racers = JoinSet::new();
    for _ in 0..4 {
        let mut node = Node::start(store.backend(), None);
        racers.spawn(async move {
            let mut wins = Vec::new();
            for round in 1..=ROUNDS {
                let before = if round == 1 { absent("a") } else { is("a", round - 1) };
                let write = [is("a", round), is("z", round)];
                if node.settle(&[before], &write).await == Outcome::Won {
                    wins.push(round);
                }
                // The watch ends, begins again, and then gathers changes.
                let gathering = Duration::from_millis(round % 30);
                node.directory.watch((round % 30 > 0).then_some(gathering));
            }
            node.sees(is("a", ROUNDS)).await;
            node.assert_never_went_back("a");
            assert!(node.history.iter().all(|keys| keys.get("a") == keys.get("z")));
            wins
        });
    }
    let mut wins = racers.join_all().await.concat();
    wins.sort_unstable();
    assert!(!wins.is_empty() && wins.windows(2).all(|pair| pair[0] != pair[1]), "{wins:?}");
}

pub(crate) async fn an_outage_is_reported_and_loses_nothing<F: Fixture>() {
    let mut store = F::start().await;
    let mut writer = Node::join(store.backend(), None).await;
    let mut watcher = Node::join(store.backend(), None).await;
    writer.swap(absent("shard"), is("shard", 1)).await;

    store.stop().await;
    watcher.complains("unreachable").await;
    assert_eq!(writer.attempt(&[is("shard", 1)], &[is("shard", 2)]).await, Outcome::Unknown);

    store.restart().await;
    writer.swap(is("shard", 1), is("shard", 2)).await;
    watcher.sees(is("shard", 2)).await;
    watcher.until("it answers again", |node| node.reachable).await;
    watcher.assert_never_went_back("shard");
}

pub(crate) async fn a_restored_backup_lets_no_stale_claim_win<F: Fixture>() {
    let mut store = F::start().await;
    let mut node = Node::join(store.backend(), None).await;
    node.swap(absent("shard"), is("shard", 1)).await;
    store.back_up().await;
    node.swap(is("shard", 1), is("shard", 5)).await;

    store.restore().await;
    while !node.directory.problem().is_some_and(|why| why.contains("went back")) {
        assert_eq!(node.attempt(&[is("shard", 1)], &[is("shard", 3)]).await, Outcome::Unknown);
    }
    node.directory.refresh(Refresh(1));

    let mut newcomer = Node::start(store.backend(), None);
    newcomer.complains("closed, because it went back").await;
    assert_eq!(newcomer.attempt(&[is("shard", 1)], &[is("shard", 3)]).await, Outcome::Unknown);
    assert_eq!(newcomer.snapshots, 0);
    node.complains("decant directory recover").await;
    assert_eq!(node.refreshed, Refresh::default());
    node.assert_never_went_back("shard");
}

pub(crate) async fn a_restarted_node_notices_a_lost_directory<F: Fixture>() {
    let (mut store, folder) = (F::start().await, tempfile::tempdir().unwrap());
    let mut node = Node::join(store.backend(), Some(folder.path())).await;
    node.swap(absent("shard"), is("shard", 7)).await;
    store.stop().await;
    let saved = || fs::read_to_string(folder.path().join("directory-memory.json"));
    node.until("its memory is saved", |_| saved().is_ok_and(|text| text.contains("shard"))).await;
    drop(node);

    store.lose().await;
    let mut node = Node::start(store.backend(), Some(folder.path()));
    node.complains("it is empty").await;
    assert_eq!(node.snapshots, 0);

    recover(&store.backend(), &[node.directory.memory()], |_| Ok(())).await.unwrap();
    node.sees(is("shard", 7)).await;
}

pub(crate) async fn a_memory_whose_save_failed_is_saved_later_in_the_outage<F: Fixture>() {
    let (mut store, folder) = (F::start().await, tempfile::tempdir().unwrap());
    // No file can take the place of a folder.
    let path = folder.path().join("directory-memory.json");
    fs::create_dir(&path).unwrap();
    let mut node = Node::join(store.backend(), Some(folder.path())).await;
    node.swap(absent("shard"), is("shard", 7)).await;
    store.stop().await;
    node.until("it notices the outage", |node| !node.reachable).await;
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    fs::remove_dir(&path).unwrap();
    let is_saved = |_: &Node| fs::read_to_string(&path).is_ok_and(|text| text.contains("shard"));
    node.until("its memory is saved", is_saved).await;
}

pub(crate) async fn recovery_brings_back_the_newest_of_every_key<F: Fixture>() {
    let mut store = F::start().await;
    let mut nodes =
        [Node::join(store.backend(), None).await, Node::join(store.backend(), None).await];
    nodes[0].swap(absent("shard"), is("shard", 1)).await;
    nodes[0].swap(absent("gone"), is("gone", 1)).await;
    store.back_up().await;
    for hundred in 0..3 {
        let write: Vec<_> = (0..100).map(|n| is(&format!("key{hundred}-{n}"), n)).collect();
        nodes[0].settle(&[], &write).await;
    }
    nodes[1].swap(is("gone", 1), absent("gone")).await;
    nodes[1].swap(is("shard", 1), is("shard", 5)).await;
    nodes[0].sees(is("shard", 5)).await;
    let memories = |nodes: &[Node; 2]| nodes.each_ref().map(|node| node.directory.memory());
    let too_early = recover(&store.backend(), &memories(&nodes), |_| Ok(())).await;
    assert!(matches!(too_early, Err(Error::Unsafe(_))), "{too_early:?}");

    // The second time, the backup is from before the first recovery.
    for generation in [5, 6] {
        store.restore().await;
        for node in &mut nodes {
            node.complains("went back").await;
        }
        let recovered = recover(&store.backend(), &memories(&nodes), |_| Ok(())).await.unwrap();
        assert_eq!((recovered.entries.len(), recovered.incomplete_transactions), (301, 0));

        nodes[0].swap(is("shard", generation), is("shard", generation + 1)).await;
        for node in &mut nodes {
            node.sees(is("shard", generation + 1)).await;
            node.until("it is trusted again", |node| node.reachable).await;
            node.assert_never_went_back("shard");
        }
        assert_eq!(Node::join(store.backend(), None).await.keys, nodes[0].keys);
    }
    assert!(!nodes[1].keys.contains_key("gone"));
}

pub(crate) async fn a_node_without_a_watch_reads_a_recovered_directory_afresh<F: Fixture>() {
    let mut store = F::start().await;
    let mut node = Node::join(store.backend(), None).await;
    store.back_up().await;
    node.swap(absent("shard"), is("shard", 1)).await;
    node.sees(is("shard", 1)).await;
    node.directory.watch(None);

    store.restore().await;
    node.complains("went back").await;
    recover(&store.backend(), &[node.directory.memory()], |_| Ok(())).await.unwrap();
    node.until("it has the new era", |node| node.snapshots == 2 && node.reachable).await;
    assert_eq!(node.keys, Node::join(store.backend(), None).await.keys);
}

/// The node saves all keys in one outage, goes on, and later dies together with the store.
pub(crate) async fn a_directory_that_the_nodes_have_outlived_is_not_recovered<F: Fixture>() {
    let (mut store, folder) = (F::start().await, tempfile::tempdir().unwrap());
    let read = |name: &str| fs::read_to_string(folder.path().join(name)).unwrap_or_default();
    let mut node = Node::join(store.backend(), Some(folder.path())).await;
    node.swap(absent("shard"), is("shard", 1)).await;
    store.stop().await;
    node.until("its memory is saved", |_| read("directory-memory.json").contains("shard")).await;
    let stalled = read("directory-memory.json");
    store.restart().await;
    for generation in 1..5 {
        let mark = read("directory-mark.json");
        node.swap(is("shard", generation), is("shard", generation + 1)).await;
        node.until("its mark is saved", |_| read("directory-mark.json") != mark).await;
    }
    drop(node);
    store.lose().await;
    // A busy machine may have brought a second outage.
    fs::write(folder.path().join("directory-memory.json"), stalled).unwrap();

    let mut node = Node::start(store.backend(), Some(folder.path()));
    node.complains("it is empty").await;
    let recovered = recover(&store.backend(), &[node.directory.memory()], |_| Ok(())).await;
    let is_refused = matches!(&recovered, Err(Error::Unsafe(why)) if why.contains("has restarted"));
    assert!(is_refused, "{recovered:?}");
}

pub(crate) async fn recovery_brings_back_megabytes_of_large_values<F: Fixture>() {
    let (mut store, large) = (F::start().await, "x".repeat(300 << 10));
    let mut node = Node::join(store.backend(), None).await;
    for number in 0..6 {
        node.settle(&[], &[is(&format!("schema/{number}"), &large)]).await;
    }
    store.lose().await;
    node.complains("it is empty").await;

    recover(&store.backend(), &[node.directory.memory()], |_| Ok(())).await.unwrap();
    assert_eq!(Node::join(store.backend(), None).await.keys.len(), 6);
}
