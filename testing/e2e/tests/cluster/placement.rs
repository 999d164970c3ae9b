//! Where a drain or a recovery puts CPU time, memory and connections.

use std::time::Duration;

use anyhow::{Result, ensure};
use decant::{Actor, Ref};
use decant_core::api::operator::Command;
use decant_core::ids::Range;
use decant_e2e::hazards::arena::{Arena, Play};
use decant_e2e::troublemaker::{Counter, Doze, Ponder};
use decant_harness::cluster::{Cluster, NetworkKind, Plan};

use crate::support::{Crowd, Line, RawClient, Stage, eventually, plan, plan_of, replace};

/// Leaves the placing of heavy actors to the test and to drains.
const NO_REBALANCING: &str = "protocol.rebalance=false";

/// Puts two rooms of half a core on `n1`, and one on each of the next three nodes. Then has `leave`
/// empty `n1`, whose rooms must go to the two idle nodes. On one of those, turns are as slow but only wait.
fn slow_rooms_go_where_they_fit(stage: &Stage, leave: impl FnOnce() -> Result<()>) -> Result<()> {
    let dozer = Counter::at("f");
    stage.move_actor(dozer.address(), "n5", Duration::ZERO)?;
    stage.player("ann", &dozer)?.ask(Doze(false))?;
    let rooms = ["a", "b", "c", "d", "e"].map(Counter::at);
    let homes = ["n1", "n1", "n2", "n3", "n4"];
    for (room, node) in rooms.iter().zip(homes) {
        stage.move_actor(room.address(), node, Duration::ZERO)?;
        stage.player("ann", room)?.ask(Ponder(false))?;
    }
    eventually(|| {
        let loads: Vec<_> = stage.statuses().iter().map(|status| status.cpu).collect();
        ensure!(loads[4] < 0.25, "waiting counts as CPU time: {loads:?}");
        // On a busy machine a room gets less than it wants. A third of that still decides where it goes.
        check!(loads[0] > 0.3 && loads[1..4].iter().all(|cpu| *cpu > 0.15), "{loads:?}")
    })?;

    leave()?;
    let mut nodes = [stage.location(&rooms[0])?.node, stage.location(&rooms[1])?.node];
    nodes.sort();
    check!(nodes == ["n5", "n6"], "the rooms went to {nodes:?}")
}

fn kill_owner_and_await_recovery<A>(stage: &Stage, actor: &Ref<A>) -> Result<()> {
    let node = &stage.location(actor)?.node;
    // The last measurement of the loads is committed once any later join is.
    stage.player("bob", actor)?;
    stage.kill(node)?;
    eventually(|| {
        let ranges = stage.statuses().into_iter().flat_map(|status| status.ranges);
        check!(ranges.map(Range::share).sum::<f64>() > 1.0 - 1e-9, "{node} is not recovered")
    })?;
    stage.wait_settled()
}

#[test]
fn a_drain_sends_rooms_of_few_slow_turns_to_the_nodes_that_can_carry_them() -> Result<()> {
    let stage = Stage::start(plan(6, &["cores=1", NO_REBALANCING]))?;
    let crowd = Crowd::start(&stage)?;
    slow_rooms_go_where_they_fit(&stage, || stage.drain("n1").map(drop))?;
    crowd.finish_undisturbed()
}

#[test]
fn a_recovery_sends_rooms_of_few_slow_turns_to_the_nodes_that_can_carry_them() -> Result<()> {
    let stage = Stage::start(plan(6, &["cores=1", NO_REBALANCING]))?;
    let crowd = Crowd::start(&stage)?;
    slow_rooms_go_where_they_fit(&stage, || {
        kill_owner_and_await_recovery(&stage, &Counter::at("a"))
    })?;
    crowd.finish().map(drop)
}

fn load(arena: &Line, map_bytes: usize) -> Result<u64> {
    arena.ask(Play::Load { map_bytes, trace: "/dev/null".into() })
}

/// Has `leave` empty `n1` of so much state that the other nodes are then all but full.
fn states_go_where_they_fit(leave: impl FnOnce(&Stage) -> Result<()>) -> Result<Stage> {
    const LIMIT: u64 = 3_500_000;
    let settings = [&format!("max_state_bytes={LIMIT}"), NO_REBALANCING];
    let stage = Stage::start(plan_of("hazards-1", 5, &settings))?;
    // There is just room for all, if each of the three empty nodes gets three.
    let homes = ["n1"; 9].into_iter().chain(["n2"; 3]);
    let mut arenas = Vec::new();
    for (arena, node) in (0..).map(Arena::at).zip(homes) {
        stage.move_actor(arena.address(), node, Duration::ZERO)?;
        arenas.push(stage.player("ann", &arena)?);
    }
    arenas.iter().try_for_each(|arena| load(arena, 1_000_000).map(drop))?;
    let sizes_once_measured = || {
        eventually(|| {
            let sizes: Vec<_> = stage.statuses().iter().map(|it| it.state_bytes).collect();
            ensure!(sizes.iter().sum::<u64>() / 1_000_000 == 12, "{sizes:?}");
            Ok(sizes)
        })
    };
    sizes_once_measured()?;

    leave(&stage)?;
    let sizes = sizes_once_measured()?;
    ensure!(sizes.iter().all(|size| *size <= LIMIT), "{sizes:?}");
    Ok(stage)
}

#[test]
fn a_recovery_gives_no_node_more_state_than_it_has_room_for() -> Result<()> {
    states_go_where_they_fit(|stage| kill_owner_and_await_recovery(stage, &Arena::at(0))).map(drop)
}

#[test]
fn a_drain_gives_no_node_more_state_than_it_has_room_for() -> Result<()> {
    let stage = states_go_where_they_fit(|stage| {
        stage.drain("n1")?;
        stage.kill("n1")
    })?;
    stage.command("n2", Command::Drain)??;
    eventually(|| {
        let blocked = stage.status("n2")?.drain.and_then(|drain| drain.blocked);
        check!(blocked.as_ref().is_some_and(|why| why.contains("max_state_bytes")), "{blocked:?}")
    })
}

#[test]
fn a_roll_piles_no_connections_on_any_node() -> Result<()> {
    const CLIENTS: u64 = 120;
    let stage = Stage::start(Plan { network: NetworkKind::Loopback, ..plan(5, &[]) })?;
    let clients = (0..CLIENTS).map(|number| stage.connect(&format!("player-{number}"), false));
    let _clients: Vec<_> = clients.collect::<Result<_>>()?;
    for node in stage.running() {
        replace(&stage, &node, "arcade-1")?;
        stage.wait_settled()?;
    }
    // The node that came back last has none yet.
    let counts: Vec<_> = stage.statuses().iter().map(|status| status.connections).collect();
    assert_eq!(counts.iter().sum::<u64>(), CLIENTS);
    check!(counts.iter().all(|count| *count <= CLIENTS / 4 + 3), "{counts:?}")
}

/// Connects so many clients to each of the node's doors.
fn fill_doors(cluster: &Cluster, node: &str, sizes: &[usize]) -> Result<Vec<RawClient>> {
    let doors = cluster.overview()?.doors.into_iter();
    let doors = doors.filter(|door| door.owner.as_deref() == Some(node));
    let urls = doors.zip(sizes).flat_map(|(door, size)| vec![door.url; *size]);
    let connect = |(number, url): (usize, String)| {
        let mut client = RawClient::stranger_at(cluster, &url);
        client.hello(&cluster.token(&format!("{node}-{number}"), &["*"], false), None)?;
        Ok(client)
    };
    urls.enumerate().map(connect).collect()
}

fn connections(cluster: &Cluster) -> Vec<u64> {
    cluster.statuses().iter().map(|status| status.connections).collect()
}

#[test]
fn a_drain_gives_its_largest_doors_to_the_nodes_with_fewest_connections() -> Result<()> {
    let stage = Stage::start(plan(5, &[]))?;
    if stage.skips_without_root() {
        return Ok(());
    }
    let sizes: [&[_]; 4] = [&[10, 30, 0, 20], &[30], &[20], &[10]];
    let fill = |(node, sizes): (&String, _)| fill_doors(&stage, node, sizes);
    let _clients: Vec<_> = stage.running().iter().zip(sizes).map(fill).collect::<Result<_>>()?;
    stage.drain("n1")?;
    assert_eq!(connections(&stage), [0, 30, 30, 30, 30]);
    Ok(())
}
