//! Renewals that wait for a provider's new key, while their connection isn't read.

use std::{
    net::TcpListener,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use decant_e2e::{guest::WhoAmI, puppet::Order};
use decant_harness::{
    check,
    cluster::{NetworkKind, Plan},
    eventually,
    raw::{CHANNEL, RawClient},
    say_skipped,
    stage::Stage,
};
use decant_wire::{ClientFrame, Code, Delivery, DoorFrame, binary, typed};
use serde_json::json;

use crate::{
    log_in, plan,
    provider::{Key, Provider},
    start,
};

fn setting(provider: &Provider) -> String {
    format!("oidc=[{}]", provider.table("/", "audience = 'game', actors = ['*']"))
}

/// Its claim `hall` shows which token a message ran under.
fn token(provider: &Provider, key: &Key, subject: &str, hall: &str) -> String {
    let issuer = format!("{}/", provider.url);
    key.sign(json!({"iss": issuer, "aud": "game", "sub": subject, "hall": hall}))
}

/// Sends one message with a renewal, a question about a claim of a long name, and one about `hall`.
fn renew_and_ask(client: &mut RawClient, token: String, bytes: usize) -> Result<()> {
    let mut frames = Vec::new();
    binary::encode_client(&ClientFrame::Renew { token }, &mut frames);
    for (claim, ask) in [("x".repeat(bytes), false), ("hall".into(), true)] {
        let (channel, message) = (CHANNEL, typed::pack(&WhoAmI(claim))?);
        let send = ClientFrame::Send { channel, seq: None, received: 0, ask, message };
        binary::encode_client(&send, &mut frames);
    }
    Ok(client.socket.send(frames.into())?)
}

/// Why that renewal failed, if it did, and the answer.
fn outcome(client: &mut RawClient) -> Result<(Option<Code>, String)> {
    let failure = client.wait_for(|frame| match frame {
        DoorFrame::Renewed => Some(None),
        DoorFrame::RenewFailed { why } => Some(Some(why.code)),
        _ => None,
    })?;
    let body = client.wait_for(|frame| match frame {
        DoorFrame::Deliver { delivery: Delivery::Answer { body, .. }, .. } => Some(body),
        _ => None,
    })?;
    let (_, _, hall): (String, bool, Option<String>) = typed::decode(&body)?;
    Ok((failure, hall.context("it has no hall")?))
}

#[test]
fn a_socket_that_moves_while_its_renewal_waits_loses_nothing() -> Result<()> {
    let [old, new] = [Key::new("old")?, Key::new("new")?];
    // The load balancer's address is free, since this cluster has doors.
    let address = "10.77.0.16:7000".parse()?;
    let provider = Provider::at(address, vec![old.jwk()])?;
    let network = NetworkKind::Best;
    let cluster = Stage::start(Plan { network, ..plan(2, &[&setting(&provider)]) })?;
    let doors = cluster.overview()?.doors;
    let Some(door) = doors.iter().find(|it| it.owner.as_deref() == Some("n1")) else {
        say_skipped("socket moves need network namespaces, so run it as root");
        return Ok(());
    };
    provider.serve(TcpListener::bind(address)?);
    let mut ada = eventually(|| {
        let mut ada = RawClient::stranger_at(&cluster, &door.url);
        ada.hello(&token(&provider, &old, "ada", "old"), None)?;
        Ok(ada)
    })?;
    ada.join("guest/1")?;

    // The provider can't answer while this is held.
    let mut stuck = provider.state();
    renew_and_ask(&mut ada, token(&provider, &new, "ada", "new"), 0)?;
    cluster.drain("n1")?;
    ensure!(outcome(&mut ada)? == (Some(Code::Unavailable), "old".into()));
    stuck.keys.push(new.jwk());
    drop(stuck);
    eventually(|| {
        renew_and_ask(&mut ada, token(&provider, &new, "ada", "new"), 0)?;
        check!(outcome(&mut ada)? == (None, "new".into()), "the renewal isn't accepted")
    })
}

#[test]
fn a_node_holds_16_mib_behind_all_renewals_together() -> Result<()> {
    let [old, new] = [Key::new("old")?, Key::new("new")?];
    let provider = Provider::start(vec![old.jwk()])?;
    let cluster = start(1, &[&setting(&provider)])?;
    let mut players = Vec::new();
    for subject in (0..24).map(|number| format!("p{number}")) {
        let mut client = log_in(&cluster, "n1", &token(&provider, &old, &subject, "old"))?;
        client.join("guest/1")?;
        players.push((client, token(&provider, &new, &subject, "new")));
    }

    let mut stuck = provider.state();
    for (client, token) in &mut players {
        renew_and_ask(client, token.clone(), 1_000_000)?;
    }
    eventually(|| check!(cluster.refusals("n1", "keys_unavailable")? >= 8, "too few are refused"))?;
    stuck.keys.push(new.jwk());
    drop(stuck);
    let mut accepted = 0;
    for (client, _) in &mut players {
        let (failure, hall) = outcome(client)?;
        ensure!(matches!((failure, &*hall), (None, "new") | (Some(Code::Unavailable), "old")));
        accepted += usize::from(failure.is_none());
    }
    check!(accepted <= 16, "{accepted} megabytes were held")
}

#[test]
fn renewals_with_made_up_keys_do_not_save_a_client_that_confirms_nothing() -> Result<()> {
    let [key, made_up] = [Key::new("one")?, Key::new("made-up")?];
    let provider = Provider::start(vec![key.jwk()])?;
    let cluster = start(1, &[&setting(&provider), "protocol.retention_bytes=65536"])?;
    let mut crier = RawClient::joined(&cluster, "n1", "puppet/loud");
    let mut eve = RawClient::stranger(&cluster, "n1");
    eve.hello(&token(&provider, &key, "eve", ""), Some(&"e".repeat(32)))?;
    eve.subscribe(&"puppet/loud".parse()?)?;

    // Each waits for a fetch, and those are 2 s apart.
    let renew = ClientFrame::Renew { token: token(&provider, &made_up, "eve", "") };
    let mut frames = Vec::new();
    (0..50).for_each(|_| binary::encode_client(&renew, &mut frames));
    eve.socket.send(frames.into())?;
    let began = Instant::now();
    while began.elapsed().as_secs() < 60 {
        crier.call(&Order::Shout(10_000))?;
        let push = eve.wait_for(|frame| matches!(frame, DoorFrame::Deliver { .. }).then_some(()));
        if let Err(why) = push {
            return check!(why.code == Code::TooSlow, "{why}");
        }
        thread::sleep(Duration::from_millis(100));
    }
    bail!("its actor still keeps all that it hasn't confirmed")
}
