//! What a message costs, in counts that don't depend on the machine's speed.
//!
//! Each player asks an actor of its own, on another node than its connection's. All ask at once, so that they
//! share a commit. Upkeep adds to the counts for as long as a round takes, so only the cheapest round counts.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, BufRead, BufReader},
    process::{Command, Stdio},
};

use decant_e2e::troublemaker::CountAllocations;
use decant_harness::{cluster::Cluster, raw::RawClient};
use rustix::process::{Pid, Signal, kill_process};

use crate::{actor_named_on, start};

const NODES: [&str; 3] = ["n1", "n2", "n3"];
const PLAYERS: usize = 200;
const ROUNDS: usize = 12;

fn scene() -> (Cluster, Vec<RawClient>) {
    let cluster = start(3, &["protocol.commit_interval_us=50000", "protocol.commit_halvings=0"]);
    let actors =
        Vec::from_iter((0..PLAYERS * 10).map(|it| format!("counter/{it}").parse().unwrap()));
    let places = cluster.locate(&actors).unwrap().into_iter().filter(|it| it.node == "n2");
    let players = Vec::from_iter(places.take(PLAYERS).map(|place| {
        let mut player = RawClient::stranger(&cluster, "n1");
        player.hello(&cluster.token(place.actor.key(), &["*"], false), None).unwrap();
        player.join(place.actor.as_str()).unwrap();
        player
    }));
    assert_eq!(players.len(), PLAYERS);
    (cluster, players)
}

fn play_a_round(players: &mut [RawClient]) {
    players.iter_mut().for_each(|it| it.post(None, "add", ()));
    players.iter_mut().for_each(|it| _ = it.answer().unwrap());
}

fn assert_cheapest_round(what: &str, most: f64, mut round: impl FnMut() -> u64) {
    let each = (0..ROUNDS).map(|_| round()).min().unwrap() as f64 / PLAYERS as f64;
    println!("a message takes {each:.1} {what}");
    assert!(each >= 1.0, "the {what} were not counted");
    assert!(each <= most, "a message takes {each:.1} {what}, and may take {most}");
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build counts allocations")]
fn a_message_makes_few_allocations() {
    let (cluster, mut players) = scene();
    let mut gauges = NODES
        .map(|node| RawClient::joined(&cluster, node, &actor_named_on(&cluster, "gauge", node)));
    for (what, in_bytes, most) in
        [("allocations", false, 45.0), ("allocated bytes", true, 12_000.0)]
    {
        let mut so_far = || -> u64 {
            gauges
                .iter_mut()
                .for_each(|it| it.post(None, "count_allocations", CountAllocations(in_bytes)));
            gauges.iter_mut().map(|it| it.answer().unwrap()).sum()
        };
        assert_cheapest_round(what, most, || {
            let before = so_far();
            play_a_round(&mut players);
            so_far() - before
        });
    }
}

/// A message needs one call to be read and one to be answered.
///
/// A tracer makes a round slow, so that commits and upkeep add up to hundreds of calls, of some twenty kinds.
/// A call that is made for each message comes at least once for each player in every round, and only those count.
/// Clocks and waits are left out, since a tracer can make a turn look slow and so send it to a worker.
#[test]
fn a_message_makes_few_system_calls() {
    let (cluster, mut players) = scene();
    let file = cluster.data_dir("n1").with_file_name("system-calls");
    let mut strace = Command::new("strace");
    strace.args(["--follow-forks", "--output"]).arg(&file).stderr(Stdio::piped());
    strace.arg("--trace=!clock_gettime,clock_nanosleep,epoll_wait,futex,timerfd_settime");
    strace.args(NODES.map(|node| format!("--attach={}", cluster.pid(node).unwrap())));
    let mut strace = strace.spawn().expect("strace is installed");
    let mut notes = BufReader::new(strace.stderr.take().unwrap()).lines().map(Result::unwrap);
    notes.by_ref().take(NODES.len()).for_each(|it| assert!(it.contains("attached"), "{it}"));
    let mut trace = File::open(&file).unwrap();
    let rounds = [(); ROUNDS].map(|()| {
        io::copy(&mut trace, &mut io::sink()).unwrap();
        play_a_round(&mut players);
        io::read_to_string(&mut trace).unwrap()
    });
    kill_process(Pid::from_child(&strace), Signal::TERM).unwrap();
    strace.wait().unwrap();

    let calls =
        rounds[0].lines().filter_map(|line| line.split_whitespace().nth(1)?.split_once('('));
    let mut for_each = BTreeMap::from_iter(calls.map(|(name, _)| (name, 0)));
    for_each.retain(|name, each| {
        let counts = rounds.iter().map(|round| round.matches(&format!(" {name}(")).count());
        // The tracer may not have written the last calls of a round when it ends.
        *each = (counts.min().unwrap() + PLAYERS / 10) / PLAYERS;
        *each > 0
    });
    assert_eq!(for_each.values().sum::<usize>(), 2, "a message takes {for_each:?}");
}
