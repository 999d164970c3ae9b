//! A library's message runs under the token that the game had set when it made the message.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::Duration,
};

use anyhow::{Result, ensure};
use decant_client::{Client, Code, Config, Error};
use decant_credentials::Claims;
use decant_e2e::guest::WhoAmI;
use decant_harness::cluster::Cluster;

use crate::start;

/// A channel's window takes far fewer, so most of these wait in the client.
const BURST: usize = 60;

fn token(cluster: &Cluster, number: usize, actors: &str) -> String {
    let others = [("number".to_owned(), number.to_string().into())].into_iter().collect();
    let claims = Claims::new("ada", [actors], Duration::from_secs(3600));
    cluster.credentials().mint(&Claims { others, ..claims })
}

async fn connect(cluster: &Cluster) -> Result<Client> {
    let config = Config::new(cluster.doors(), token(cluster, 0, "*"));
    Ok(Client::connect(config.trust(&cluster.credentials().ca)?).await?)
}

/// Sends bursts to several actors, with a new token behind each, and checks the claims of every message.
async fn renew_between_bursts(cluster: &Cluster, ada: &Client, is_over: &AtomicBool) -> Result<()> {
    let mut guests = Vec::new();
    for key in 0..6 {
        guests.push(ada.join(format!("guest/{key}").parse()?).await?);
    }
    let (mut number, mut answers) = (0, Vec::new());
    while !is_over.load(Relaxed) || !answers.is_empty() {
        let earlier = std::mem::take(&mut answers);
        if !is_over.load(Relaxed) {
            for guest in guests.iter().cycle().take(guests.len() * BURST) {
                answers.push((number, guest.start_ask(&WhoAmI("number".into())).await?));
            }
            number += 1;
            ada.set_token(token(cluster, number, "*"));
        }
        for (made, answer) in earlier {
            let (.., ran) = tokio::time::timeout(Duration::from_secs(60), answer).await??;
            ensure!(ran == Some(made.to_string()), "a message of token {made} ran under {ran:?}");
        }
    }
    Ok(())
}

/// `trouble` gets the node that holds the connection.
fn keep_order_through(trouble: impl FnOnce(&Cluster, &str) -> Result<()> + Send) -> Result<()> {
    let stage = start(4, &[])?;
    let (cluster, is_over): (&Cluster, _) = (&stage, AtomicBool::new(false));
    let ada = cluster.tasks().block_on(connect(cluster))?;
    let own = ada.status().borrow().node.clone().unwrap();
    thread::scope(|scope| {
        let troubled = scope.spawn(|| {
            thread::sleep(Duration::from_secs(2));
            let outcome = trouble(cluster, &own);
            thread::sleep(Duration::from_secs(5));
            is_over.store(true, Relaxed);
            outcome
        });
        let checked = cluster.tasks().block_on(renew_between_bursts(cluster, &ada, &is_over));
        checked.and(troubled.join().unwrap())
    })
}

#[test]
fn a_token_keeps_its_place_through_a_handover() -> Result<()> {
    keep_order_through(|cluster, own| cluster.drain(own).map(drop))
}

#[test]
fn a_token_keeps_its_place_when_the_clients_node_dies() -> Result<()> {
    keep_order_through(|cluster, own| cluster.kill(own))
}

#[test]
fn a_token_keeps_its_place_when_an_actors_node_dies() -> Result<()> {
    keep_order_through(|cluster, own| {
        let guests = Vec::from_iter((0..6).map(|key| format!("guest/{key}").parse().unwrap()));
        let other = cluster.locate(&guests)?.into_iter().find(|it| it.node != own);
        cluster.kill(&other.expect("six actors are on several nodes").node)
    })
}

#[test]
fn a_token_that_covers_less_lets_the_messages_before_it_run_and_no_later_one() -> Result<()> {
    let cluster = start(1, &[])?;
    cluster.tasks().block_on(async {
        let ada = connect(&cluster).await?;
        let guest = ada.join("guest/ada".parse()?).await?;
        let mut answers = Vec::new();
        for _ in 0..5 * BURST {
            answers.push(guest.start_ask(&WhoAmI("number".into())).await?);
        }
        ada.set_token(token(&cluster, 1, "lobby/*"));
        let late = guest.ask(&WhoAmI("number".into())).await;
        ensure!(matches!(&late, Err(Error::Closed(why)) if why.code == Code::Denied), "{late:?}");
        for answer in answers {
            ensure!(answer.await?.2.as_deref() == Some("0"));
        }
        Ok(())
    })
}

#[test]
fn another_subjects_token_is_refused_between_two_connections_too() -> Result<()> {
    let cluster = start(4, &[])?;
    let ada = cluster.tasks().block_on(connect(&cluster))?;
    let guest = cluster.tasks().block_on(ada.join("guest/1".parse()?))?;
    let own = ada.status().borrow().node.clone().unwrap();
    let others = || ["n1", "n2", "n3", "n4"].into_iter().filter(|it| *it != own);
    others().try_for_each(|it| cluster.pause(it))?;
    cluster.kill(&own)?;
    cluster.tasks().block_on(ada.status().wait_for(|it| it.node.is_none()))?;
    let asked = cluster.tasks().block_on(guest.start_ask(&WhoAmI("number".into())))?;
    ada.set_token(cluster.token("bob", &["*"], false));
    others().try_for_each(|it| cluster.resume(it))?;
    ensure!(cluster.tasks().block_on(asked)?.2.as_deref() == Some("0"));
    let refusal = ada.status().borrow().renewal_failure.clone();
    ensure!(refusal.is_some_and(|it| it.code == Code::Denied));
    Ok(())
}
