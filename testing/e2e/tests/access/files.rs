//! Whatever clients do, a node has files left for its peers, its log and its operators.

use anyhow::{Result, ensure};
use decant_harness::{cluster::Plan, crowd::Crowd, stage::Stage};
use decant_wire::Code;

use crate::{GAME, idlers, is_counted, is_refused, log_in, many_files, plan, player_token};

#[test]
fn a_node_that_is_full_and_flooded_on_every_port_still_takes_a_peer() -> Result<()> {
    let Some(_files) = many_files() else { return Ok(()) };
    let arguments = vec!["--nofile=1024:1024".into(), GAME.into()];
    let cluster = Stage::start(Plan { program: "prlimit".into(), arguments, ..plan(3, &[]) })?;
    let crowd = Crowd::start(&cluster)?;
    let mut players = Vec::new();
    let refusal = loop {
        match log_in(&cluster, "n1", &player_token(&cluster, &players.len().to_string())) {
            Ok(player) => players.push(player),
            refusal => break refusal,
        }
    };
    is_refused(refusal, Code::Unavailable, "all the connections that it can hold")?;
    is_counted(&cluster, "node_full")?;

    let members = cluster.overview()?.members;
    let n1 = &members.iter().find(|member| member.identity.name == "n1").unwrap().identity;
    let _floods = [&n1.client_url, &n1.admin_address, &n1.peer_address].map(|to| idlers(to, 1000));
    cluster.add(1)?;
    cluster.wait_settled()?;
    players[0].join("counter/1")?;
    ensure!(players[0].ask("add")? == 1);
    let log = cluster.log("n1");
    ensure!(!log.contains("Too many open files"), "{log}");
    drop(players);
    crowd.finish_undisturbed()
}
