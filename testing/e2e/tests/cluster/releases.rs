//! Rolling a release back, and trying one on a canary.
//!
//! The two versions of `hazards` differ only in a price. `arcade-2` changes the state of a player.

use std::{thread, time::Duration};

use anyhow::{Context, Result, ensure};
use decant::{Actor, Ref};
use decant_core::api::operator::{Command, Refusal};
use decant_e2e::hazards::purse::{NEW_PRICE, OLD_PRICE, Purse, Spent, Use};
use decant_e2e::lots::{Bid, Lot};
use decant_harness::cluster::{Disk, Plan};
use decant_harness::ledger::{Account, Enter, Ledger};
use rustix::process::{Pid, Signal, kill_process};

use crate::support::{
    Crowd, Line, NODE, Stage, actor_on, eventually, plan, plan_of, refusal, replace, share,
    wait_for_problem,
};

fn replace_all(stage: &Stage, nodes: &[&str], game: &str) -> Result<()> {
    nodes.iter().try_for_each(|node| {
        replace(stage, node, game)?;
        stage.wait_settled()
    })
}

#[test]
fn a_release_that_changed_no_state_rolls_back_under_load_with_a_crash_midway() -> Result<()> {
    let stage = Stage::start(plan_of("hazards-2", 4, &["protocol.sleep_after_ms=500"]))?;
    let crowd = Crowd::start(&stage)?;
    let lines = (40..80).map(|key| stage.player("ann", &<Purse>::at(key)));
    let lines = lines.collect::<Result<Vec<_>>>()?;
    lines.iter().try_for_each(|line| line.ask(Use::Buy))?;
    let sleepers: Vec<_> = (20..40).map(<Purse>::at).collect();
    for purse in &sleepers {
        let line = stage.player("bob", purse)?;
        line.ask(Use::Buy)?;
        stage.wait(async move { line.channel.leave().await })?;
    }
    eventually(|| {
        let asleep: u64 = stage.statuses().iter().map(|status| status.asleep).sum();
        check!(asleep >= sleepers.len() as u64, "{asleep} actors sleep")
    })?;

    replace_all(&stage, &["n1", "n2"], "hazards-1")?;
    for node in ["n3", "n1"] {
        stage.kill(node)?;
        stage.restart(node)?;
        stage.wait_settled()?;
    }
    replace_all(&stage, &["n3"], "hazards-1")?;
    let last = share(&stage, "n4")?;
    ensure!(last < 0.3, "the last new node has {last} of all actors");
    replace_all(&stage, &["n4"], "hazards-1")?;

    for line in &lines {
        line.ask(Use::Buy)?;
        assert_eq!(line.ask(Spent)?, NEW_PRICE + OLD_PRICE);
    }
    for purse in &sleepers {
        assert_eq!(stage.player("bob", purse)?.ask(Spent)?, NEW_PRICE);
    }
    crowd.finish().map(drop)
}

#[test]
fn when_the_last_new_nodes_crash_in_a_rollback_no_actor_waits() -> Result<()> {
    let stage = Stage::start(Plan { zones: 3, ..plan_of("hazards-1", 4, &[]) })?;
    replace_all(&stage, &["n1", "n4"], "hazards-2")?;
    let crowd = Crowd::start(&stage)?;
    let line = stage.player("ann", &actor_on::<Purse>(&stage, "n4")?)?;
    line.ask(Use::KeepBusy)?;
    line.ask(Use::Buy)?;

    stage.kill_pair(["n1", "n4"])?;
    assert_eq!(line.ask(Spent)?, NEW_PRICE);
    stage.restart_with("n1", NODE, &["hazards-1"])?;
    stage.wait_settled()?;
    line.ask(Use::Buy)?;
    assert_eq!(line.ask(Spent)?, NEW_PRICE + OLD_PRICE);
    crowd.finish().map(drop)
}

#[test]
fn a_rollback_past_a_changed_state_or_a_new_kind_is_refused_at_its_first_node() -> Result<()> {
    for (game, reason) in
        [("arcade-2", "a player at state version 2"), ("arcade-2-with-purses", "kind purse")]
    {
        let stage = Stage::start(plan_of(game, 4, &[]))?;
        let crowd = Crowd::start(&stage)?;
        stage.drain("n1")?;
        for disk in [Disk::Kept, Disk::Empty] {
            stage.switch_off("n1", disk)?;
            let said = refusal(&stage, "n1", "arcade-1")?;
            ensure!(
                said.contains("can't take over from version 2") && said.contains(reason),
                "{said}"
            );
        }
        stage.restart_with("n1", NODE, &[game])?;
        stage.wait_settled()?;
        crowd.finish_undisturbed()?;
    }
    Ok(())
}

#[test]
fn a_release_that_drops_a_kind_rolls_and_its_actors_run_until_the_last_old_node_leaves()
-> Result<()> {
    let stage = Stage::start(plan_of("arcade-2-with-purses", 4, &[]))?;
    let lines = (0..40).map(|key| stage.player("ann", &<Purse>::at(key)));
    let lines = lines.collect::<Result<Vec<_>>>()?;
    lines.iter().try_for_each(|line| line.ask(Use::Buy))?;

    stage.set_own_settings("n1", &["canary_share=0.2"])?;
    replace_all(&stage, &["n1"], "arcade-3")?;
    stage.set_own_settings("n1", &[])?;
    replace_all(&stage, &["n1", "n2", "n3"], "arcade-3")?;
    lines.iter().try_for_each(|line| line.ask(Use::Buy))?;
    replace_all(&stage, &["n4"], "arcade-3")?;
    wait_for_problem(&stage, "waits for a build that reads its kind")?;

    // The kind was dropped by mistake after all, and nothing of it is lost.
    stage.add(1)?;
    for line in &lines {
        assert_eq!(line.ask_within(Duration::from_secs(60), Spent)?, 2 * OLD_PRICE);
    }
    Ok(())
}

#[test]
fn a_release_that_added_a_kind_rolls_back_and_only_the_actors_of_that_kind_wait() -> Result<()> {
    let stage = Stage::start(plan_of("arcade-2-with-purses", 4, &["allow_rollback=true"]))?;
    let crowd = Crowd::start(&stage)?;
    let lines = (0..8).map(|key| stage.player("ann", &<Purse>::at(key)));
    let lines = lines.collect::<Result<Vec<_>>>()?;
    lines.iter().try_for_each(|line| line.ask(Use::Buy))?;

    replace_all(&stage, &["n1", "n2", "n3"], "arcade-1")?;
    lines.iter().try_for_each(|line| line.ask(Use::Buy))?;
    let last = share(&stage, "n4")?;
    ensure!(last < 0.55, "the last new node has {last} of all actors");
    replace_all(&stage, &["n4"], "arcade-1")?;
    eventually(|| {
        let problems = stage.problems()?;
        let is_named =
            |key| problems.iter().any(|it| it.contains(&format!("purse/{key}: it waits")));
        check!((0..8).all(is_named) && problems.len() == 8, "{problems:?}")
    })?;
    crowd.finish_undisturbed()?;

    stage.add(1)?;
    for line in &lines {
        assert_eq!(line.ask_within(Duration::from_secs(60), Spent)?, 2 * OLD_PRICE);
    }
    Ok(())
}

/// The old nodes lack the kind, but not on purpose.
#[test]
fn a_drain_stops_no_actor_of_a_kind_that_was_added_under_the_same_version() -> Result<()> {
    let stage = Stage::start(plan(4, &[]))?;
    replace_all(&stage, &["n4"], "arcade-1-with-purses")?;
    let purse = actor_on::<Purse>(&stage, "n4")?;
    let line = stage.player("ann", &purse)?;
    line.ask(Use::Buy)?;

    stage.command("n4", Command::Drain)??;
    eventually(|| {
        let blocked = stage.status("n4")?.drain.and_then(|it| it.blocked).unwrap_or_default();
        check!(blocked.contains(&purse.address().to_string()), "it says {blocked:?}")
    })?;
    assert_eq!(line.ask(Spent)?, OLD_PRICE);
    Ok(())
}

#[test]
fn in_the_middle_of_a_roll_an_old_machine_may_join_but_a_new_node_may_not_go_back() -> Result<()> {
    let stage = Stage::start(plan(4, &[]))?;
    replace_all(&stage, &["n1", "n2"], "arcade-2")?;
    stage.add(1)?;
    stage.wait_settled()?;

    stage.drain("n1")?;
    stage.switch_off("n1", Disk::Kept)?;
    let said = refusal(&stage, "n1", "arcade-1")?;
    ensure!(said.contains("a player at state version 2"), "{said}");
    // No actor is awake, but any that sleep there would be lost to the old nodes.
    let refusal = stage.command("n2", Command::Drain)?;
    let is_clear = matches!(&refusal, Err(Refusal::NoRoom(why)) if why.contains("of a player"));
    check!(is_clear, "{refusal:?}")
}

/// Lines to some actors of this kind on the node.
fn lines_on<A: Actor>(stage: &Stage, node: &str) -> Result<Vec<(String, Line)>> {
    let is_there = |actor: &Ref<A>| stage.location(actor).is_ok_and(|at| at.node == node);
    let actors = (0..1000).map(A::at).filter(is_there).take(8);
    actors.map(|it| Ok((it.address().to_string(), stage.player("ann", &it)?))).collect()
}

/// Upgrades these nodes of four to a new state, and undoes that as `stop` does.
fn go_back_from_a_changed_state(nodes: &[&str], stop: fn(&Stage) -> Result<()>) -> Result<()> {
    let zones = if nodes.len() > 1 { 3 } else { 0 };
    let stage = Stage::start(Plan { zones, ..plan_of("lots-1", 4, &[]) })?;
    let crowd = Crowd::start(&stage)?;
    let untouched = stage.player("ann", &<Lot>::at("untouched"))?;
    untouched.ask(Bid(1))?;
    replace_all(&stage, nodes, "lots-2-gems")?;
    stage.move_actor(<Lot>::at("untouched").address(), "n4", Duration::ZERO)?;
    let other_kind = stage.player("ann", &actor_on::<Ledger>(&stage, "n4")?)?;
    let entry = |number| Enter { writer: "ann".into(), number, copy_to: None };
    other_kind.ask(entry(1))?;
    let changed = lines_on::<Lot>(&stage, "n4")?;
    changed.iter().try_for_each(|(_, line)| line.ask(Bid(1)).map(drop))?;

    stop(&stage)?;
    for node in nodes {
        stage.restart_with(node, NODE, &["lots-1"])?;
        eventually(|| check!(stage.status(node)?.ready, "the old build doesn't join"))?;
    }
    stage.wait_settled()?;
    assert_eq!(untouched.ask(Bid(1))?, (2, None));
    assert_eq!(other_kind.ask(entry(2))?.0, Account::clean(2));
    eventually(|| {
        let problems = stage.problems()?;
        let is_named = |actor| problems.iter().any(|it| it.contains(&format!("{actor}: it waits")));
        let are_named = changed.iter().all(|(actor, _)| is_named(actor));
        let has_reason = problems.iter().all(|it| it.contains("it waits for a build that reads"));
        check!(are_named && has_reason && problems.len() == changed.len(), "{problems:?}")
    })?;

    thread::scope(|scope| {
        let bids = changed.iter().map(|(_, line)| scope.spawn(|| line.ask(Bid(1))));
        let bids: Vec<_> = bids.collect();
        ensure!(stage.terminate_keeping_disk("n4")?.success(), "n4 didn't drain");
        stage.restart_with("n4", NODE, &["lots-2-gems"])?;
        let mut answers = bids.into_iter().map(|bid| bid.join().expect("it doesn't panic"));
        answers.try_for_each(|answer| check!(answer? == (2, Some(2)), "a bid was lost"))
    })?;
    eventually(|| {
        let problems = stage.problems()?;
        check!(problems.is_empty(), "{problems:?}")
    })?;
    crowd.finish().map(drop)
}

#[test]
fn undoing_a_changed_state_as_kubernetes_does_stops_only_what_the_old_build_cannot_read()
-> Result<()> {
    let stop = |stage: &Stage| {
        let pid = Pid::from_raw(stage.pid("n4")?.try_into()?).context("no process")?;
        kill_process(pid, Signal::TERM)?;
        wait_for_problem(stage, "told to stop, and its drain is blocked")?;
        eventually(|| check!(stage.status("n4")?.all_saved, "n4 is still saving"))?;
        stage.kill("n4")
    };
    go_back_from_a_changed_state(&["n4"], stop)
}

#[test]
fn actors_of_a_changed_kind_wait_for_the_release_that_crashed() -> Result<()> {
    go_back_from_a_changed_state(&["n4"], |stage| stage.kill("n4"))
}

#[test]
fn actors_of_a_changed_kind_wait_for_the_release_that_crashed_on_two_nodes_at_once() -> Result<()> {
    let stop = |stage: &Stage| {
        stage.kill_pair(["n1", "n4"])?;
        // The old build is refused for as long as the other one of the two is taken for alive.
        wait_for_problem(stage, "lot/")
    };
    go_back_from_a_changed_state(&["n1", "n4"], stop)
}

#[test]
fn an_operator_may_insist_on_going_back_from_a_release_that_every_node_runs() -> Result<()> {
    let stage = Stage::start(plan_of("lots-2-gems", 3, &[]))?;
    let crowd = Crowd::start(&stage)?;
    stage.player("ann", &<Lot>::at(1))?.ask(Bid(1))?;
    stage.kill_together(&stage.running())?;
    let said = refusal(&stage, "n1", "lots-1")?;
    ensure!(said.contains("allow_rollback"), "{said}");

    for node in ["n1", "n2", "n3"] {
        stage.set_own_settings(node, &["allow_rollback=true"])?;
        stage.restart_with(node, NODE, &["lots-1"])?;
    }
    wait_for_problem(&stage, "lot/1: it waits for a build")?;
    assert_eq!(stage.player("ann", &<Lot>::at(2))?.ask(Bid(1))?, (1, None));
    stage.add_with(1, &["lots-2-gems".into()])?;
    assert_eq!(stage.player("ann", &<Lot>::at(1))?.ask(Bid(1))?, (2, Some(2)));
    crowd.finish().map(drop)
}

#[test]
fn a_canary_takes_only_its_share_through_a_drain_and_a_crash_and_can_be_drained() -> Result<()> {
    let stage = Stage::start(plan_of("hazards-1", 6, &[]))?;
    let crowd = Crowd::start(&stage)?;
    stage.set_own_settings("n6", &["canary_share=0.02"])?;
    replace(&stage, "n6", "hazards-2")?;

    thread::scope(|scope| {
        let troubles = scope.spawn(|| {
            stage.wait_settled()?;
            stage.drain("n1")?;
            stage.switch_off("n1", Disk::Empty)?;
            stage.wait_settled()?;
            stage.kill("n2")?;
            stage.wait_settled()
        });
        while !troubles.is_finished() {
            let share = share(&stage, "n6")?;
            ensure!(share <= 0.02, "the canary has {share} of all actors");
            thread::sleep(Duration::from_millis(10));
        }
        troubles.join().expect("it doesn't panic")
    })?;
    ensure!(share(&stage, "n6")? > 0.018, "the canary lacks its share");

    let purse = stage.player("ann", &actor_on::<Purse>(&stage, "n6")?)?;
    purse.ask(Use::Buy)?;
    stage.drain("n6")?;
    stage.switch_off("n6", Disk::Empty)?;
    purse.ask(Use::Buy)?;
    assert_eq!(purse.ask(Spent)?, NEW_PRICE + OLD_PRICE);
    crowd.finish().map(drop)
}
