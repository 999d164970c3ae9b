//! A deleted player stays deleted, and nothing but her registration creates one.

use anyhow::{Result, ensure};
use decant::{Actor, Code};
use decant_e2e::accounts::{Account, Books, Deal, Register};
use decant_harness::{
    check,
    cluster::{Cluster, Plan},
    eventually,
    stage::Line,
};

use crate::{
    HASTE,
    backups::{start_anew_with, url},
    command::{Exits, decant, has},
    plan,
};

/// Bob has registered with 100 coins. Tombstones are forgotten within seconds.
fn start() -> Result<(Cluster, Line)> {
    let plan = Plan { arguments: vec!["accounts".into()], ..plan(4) };
    let cluster = Cluster::start(plan.with(&HASTE).with(&["protocol.session_timeout_ms=3000"]))?;
    let bob = cluster.player("bob", &<Account>::at("bob"))?;
    bob.ask(Register { coins: 100, heir: None })?;
    Ok((cluster, bob))
}

fn comes_to(line: &Line, coins: u64, refunds: &[Code]) -> Result<()> {
    eventually(|| {
        let books = line.ask(Deal::Show)?;
        check!(books.coins == coins && books.refunds == refunds, "{books:?}")
    })
}

fn heir_bob(coins: u64) -> Register {
    Register { coins, heir: Some(Account::at("bob")) }
}

#[test]
fn a_payment_to_a_mistyped_id_comes_back_and_creates_nobody() -> Result<()> {
    let (cluster, bob) = start()?;
    bob.ask(Deal::Pay(Account::at("anne"), 30))?;
    comes_to(&bob, 100, &[Code::Unknown])?;
    let list = decant(&cluster, "actor list").exits_with(0)?;
    check!(!list.contains("anne") && cluster.problems()?.is_empty(), "{list}")
}

fn clients_who_came_early_join_at_the_creation<const REAL_TIME: bool>() -> Result<()> {
    let ((cluster, _), account) = (start()?, Account::<REAL_TIME>::at("ann"));
    let ann = cluster.player("ann", &account)?;
    ensure!(ann.refusal(Deal::Show)?.code == Code::Unknown);
    cluster.displace(&account)?;
    ensure!(ann.refusal(Deal::Credit(1))?.code == Code::Unknown);
    let Books { coins, joined, .. } = ann.ask(heir_bob(5))?;
    ensure!(coins == 5 && joined == ["ann"], "{coins}, {joined:?}");
    cluster.displace(&account)?;
    check!(ann.ask(Deal::Show)?.joined == ["ann"], "the creation wasn't saved")
}

#[test]
fn clients_who_came_early_join_when_their_actor_is_created() -> Result<()> {
    clients_who_came_early_join_at_the_creation::<false>()
}

#[test]
fn so_they_do_at_a_real_time_actor() -> Result<()> {
    clients_who_came_early_join_at_the_creation::<true>()
}

#[test]
fn a_deleted_player_tells_her_heir_and_a_late_reward_goes_back() -> Result<()> {
    let ((cluster, bob), ann) = (start()?, <Account>::at("ann"));
    cluster.player("ann", &ann)?.ask(heir_bob(5))?;
    decant(&cluster, "actor delete account/ann").exits_with(0)?;
    comes_to(&bob, 105, &[])?;
    bob.ask(Deal::Pay(ann.clone(), 30))?;
    comes_to(&bob, 105, &[Code::Unknown])?;
    check!(cluster.player("ann", &ann)?.ask(heir_bob(1))?.coins == 1, "she can't register anew")
}

#[test]
fn a_last_turn_that_panics_prevents_no_deletion() -> Result<()> {
    let (cluster, _) = start()?;
    decant(&cluster, "actor delete account/bob").exits_with(0)?;
    let why = cluster.player("bob", &<Account>::at("bob"))?.refusal(Deal::Show)?;
    check!(why.code == Code::Unknown, "{why}")
}

#[test]
fn a_deletion_for_good_outlasts_sleep_a_drain_a_kill_and_a_restore_until_a_reset() -> Result<()> {
    let ((mut cluster, bob), ann) = (start()?, <Account>::at("ann"));
    cluster.player("ann", &ann)?.ask(heir_bob(5))?;
    decant(&cluster, "actor delete --for-good account/ann").exits_with(0)?;
    comes_to(&bob, 105, &[])?;
    drop(bob);
    let register = |cluster: &Cluster| cluster.player("ann", &ann)?.ask(heir_bob(1));
    let stays_deleted =
        |cluster: &Cluster| has(&format!("{:?}", register(cluster)), "no such actor");
    stays_deleted(&cluster)?;

    let show = |cluster: &Cluster| decant(cluster, "actor show account/ann").exits_with(0);
    // A sweep ranks each of so few actors while it is awake.
    let owner = cluster.location(&ann)?.node;
    let is_awake = || {
        anyhow::Ok(cluster.status(&owner)?.top_actors.iter().any(|it| it.actor == *ann.address()))
    };
    eventually(|| stays_deleted(&cluster).and_then(|()| check!(is_awake()?, "it isn't ranked")))?;
    eventually(|| check!(!is_awake()?, "it doesn't sleep"))?;
    has(&show(&cluster)?, "ended")?;
    ensure!(!decant(&cluster, "actor list").exits_with(0)?.contains("account/ann"));
    has(&show(&cluster)?, "deleted for good")?;
    cluster.crash_owner(&ann)?;
    stays_deleted(&cluster)?;
    cluster.drain(&cluster.location(&ann)?.node)?;
    stays_deleted(&cluster)?;

    let (backup, store) = (url(&cluster, "backup"), url(&cluster, "new-store"));
    decant(&cluster, &format!("backup {backup}")).exits_with(0)?;
    start_anew_with(&mut cluster, &store, &backup, "accounts")?;
    cluster.wait_settled()?;
    stays_deleted(&cluster)?;
    decant(&cluster, "actor reset account/ann").exits_with(0)?;
    check!(register(&cluster)?.coins == 1, "she has her old state")
}
