//! Players have the game do their work, by letters and timers, or come back for it again and again.

use std::{thread, time::Duration};

use anyhow::Result;
use decant::Actor;
use decant_e2e::puppet::{Order, Puppet};
use decant_harness::raw::{CHANNEL, RawClient};
use decant_wire::ClientFrame;

use crate::{
    parking::in_an_hour,
    siege::{Siege, TARGET, expect_growth},
    support::{actors_on, allow_many_files, come_back, frame, log_in, send_all, start, token_for},
};

/// A thousand accounts each have a puppet on [`TARGET`], and give it one order.
fn order_a_thousand_puppets(order: impl Fn(&str) -> Order) -> Result<()> {
    allow_many_files();
    let cluster = start(&[])?;
    let member = |(number, actor): (usize, &String)| -> Result<_> {
        let token = token_for(&cluster, &format!("mallory-{number}"), 600);
        let mut client = log_in(&cluster, TARGET, &token)?;
        client.subscribe(&actor.parse()?)?;
        Ok((client, order(actor.trim_start_matches("puppet/"))))
    };
    let actors = actors_on(&cluster, TARGET, "puppet", 1000)?;
    let mut mob = actors.iter().enumerate().map(member).collect::<Result<Vec<_>>>()?;
    let siege = Siege::begin(&cluster)?;
    for (client, order) in &mut mob {
        send_all(client, [frame(1, false, order)]);
    }
    thread::sleep(Duration::from_secs(5));
    drop(mob);
    siege.end()
}

#[test]
fn known_issue_timers_of_a_thousand_accounts_at_their_own_actors_fill_no_node() {
    expect_growth(order_a_thousand_puppets(|_| in_an_hour("x".repeat(100_000))));
}

#[test]
fn known_issue_letters_of_a_thousand_accounts_at_their_own_actors_fill_no_node() {
    let echo =
        |key: &str| Order::Echo { other: Puppet::at(key), echoes: 2, ballast: "x".repeat(100_000) };
    expect_growth(order_a_thousand_puppets(echo));
}

/// So many accounts have 3 MB waiting in one room, and resume so often each. They read nothing.
fn resume_again_and_again(accounts: usize, rounds: u32) -> Result<()> {
    allow_many_files();
    let cluster = start(&[])?;
    let actor = actors_on(&cluster, TARGET, "puppet", 1)?.remove(0);
    let leave = |number| -> Result<_> {
        let token = token_for(&cluster, &format!("mallory-{number}"), 600);
        let binding = come_back(&cluster, TARGET, &token, "phone")?.subscribe(&actor.parse()?)?;
        Ok((token, binding))
    };
    let sessions = (0..accounts).map(leave).collect::<Result<Vec<_>>>()?;
    let siege = Siege::begin(&cluster)?;
    let mut host = RawClient::joined(&cluster, "n1", &actor);
    (0..30).try_for_each(|_| host.call(&Order::Shout(100_000)).map(drop))?;
    let mut held = Vec::new();
    for epoch in 3..3 + rounds {
        let resume = |(token, binding): &(String, _)| -> Result<_> {
            let mut client = RawClient::stranger(&cluster, TARGET);
            client.greet(token.clone(), Some("phone".into()), epoch)?;
            let (actor, binding) = (actor.parse()?, *binding);
            let resume =
                ClientFrame::Resume { channel: CHANNEL, actor, binding, ack: 0, received: 0 };
            send_all(&mut client, [resume]);
            Ok(client)
        };
        held = sessions.iter().map(resume).collect::<Result<_>>()?;
    }
    thread::sleep(Duration::from_secs(2));
    drop((held, host));
    siege.end()
}

#[test]
fn one_account_that_resumes_again_and_again_fills_no_node() -> Result<()> {
    resume_again_and_again(1, 50)
}

#[test]
fn a_thousand_accounts_that_resume_for_their_backlog_fill_no_node() -> Result<()> {
    resume_again_and_again(1000, 2)
}
