//! The game's code ends its process on some input, and players have found out.

use std::{fs, thread, time::Duration};

use anyhow::{Result, ensure};
use decant_e2e::troublemaker::{
    AbortInSave, Add, Detour, Ending, Light, Peril, Read, Risk, RiskBy,
};
use decant_harness::{
    check,
    cluster::Cluster,
    eventually,
    raw::{CHANNEL, RawClient},
    stage::Stage,
};
use decant_wire::{ClientFrame, Code, DoorFrame};

use crate::{
    command::{Exits, decant, has},
    siege::TARGET,
    support::{BACKEND, frame, is_refused, log_in, plan, send_all, token_of},
};

/// Actors stay where they are put, so that no crash hits the players' gateway.
fn start() -> Result<Stage> {
    Stage::start(plan(&["protocol.rebalance=false"]))
}

fn restarts(cluster: &Cluster) -> usize {
    let count = |node: &String| cluster.log(node).matches("restarting, because").count();
    cluster.running().iter().map(count).sum()
}

/// A player, and the name of its actor, which is on [`TARGET`] and no other player's.
fn player(cluster: &Cluster, subject: &str, number: usize) -> Result<(RawClient, String)> {
    player_at(cluster, subject, format!("counter/{number}"))
}

fn player_at(cluster: &Cluster, subject: &str, actor: String) -> Result<(RawClient, String)> {
    let mut client = log_in(cluster, "n1", &token_of(cluster, subject))?;
    client.join(&actor)?;
    eventually(|| cluster.move_actor(&actor.parse()?, TARGET, Default::default()))?;
    Ok((client, actor))
}

/// Waits until the cluster is whole again after this many restarts, and checks that no process ended.
fn settles_after(cluster: &Cluster, count: usize) -> Result<()> {
    eventually(|| check!(restarts(cluster) >= count, "no node has restarted"))?;
    eventually(|| check!(cluster.statuses().iter().filter(|it| it.ready).count() == 4, "down"))?;
    cluster.wait_settled()?;
    cluster.check_processes()?;
    check!(restarts(cluster) == count, "nodes restarted {} times", restarts(cluster))
}

fn is_named(cluster: &Cluster, words: &str) -> Result<()> {
    eventually(|| has(&cluster.problems()?.join("\n"), words))
}

#[test]
fn a_message_or_timer_that_segfaults_or_exits_costs_one_restart() -> Result<()> {
    let cluster = start()?;
    let (mut eve, _) = player(&cluster, "eve", 0)?;
    is_refused(eve.call(&Risk(Peril::Exit)), Code::Halted, "quarantined")?;
    settles_after(&cluster, 1)?;

    let (mut eve, actor) = player(&cluster, BACKEND, 1)?;
    eve.call(&RiskBy((Detour::Timer, Peril::Segfault)))?;
    settles_after(&cluster, 2)?;
    is_named(&cluster, &format!("quarantined {actor}: \"risk\""))?;
    check!(eve.call(&Add(None))? == 1, "its other messages still run")
}

#[test]
fn one_player_ends_one_node_by_each_detour_and_closes_nothing() -> Result<()> {
    let cluster = start()?;
    let mut actors = 0..;
    for (number, detour) in [Detour::Timer, Detour::Effect].into_iter().enumerate() {
        for _ in 0..3 {
            let (mut eve, _) = player(&cluster, "eve", actors.next().unwrap())?;
            eve.call(&RiskBy((detour.clone(), Peril::Segfault)))?;
            settles_after(&cluster, number + 1)?;
        }
        let (mut ada, _) = player(&cluster, "ada", actors.next().unwrap())?;
        ada.call(&RiskBy((detour, Peril::None)))?;
        eventually(|| check!(ada.call(&Read(None))? == 1, "an honest player has lost the code"))?;
    }
    settles_after(&cluster, 2)
}

/// Eve's timers end a node, and she leaves more of them while she is barred.
#[test]
fn a_ban_sets_off_none_of_the_timers_that_a_bar_has_held_up() -> Result<()> {
    let cluster = start()?;
    for number in 0..4 {
        player(&cluster, "eve", number)?.0.call(&RiskBy((Detour::Timer, Peril::Segfault)))?;
        settles_after(&cluster, 1)?;
    }
    decant(&cluster, "ban eve").exits_with(0)?;
    thread::sleep(Duration::from_secs(2));
    settles_after(&cluster, 1)
}

#[test]
fn an_effect_that_overflows_its_stack_is_held_back_until_its_quarantine_is_lifted() -> Result<()> {
    let cluster = start()?;
    let (mut eve, actor) = player(&cluster, "eve", 0)?;
    eve.call(&RiskBy((Detour::Effect, Peril::Overflow)))?;
    settles_after(&cluster, 1)?;
    is_named(&cluster, &format!("quarantined {actor}: \"(effect venture)\""))?;

    // A deleted actor's effects still run, so their quarantine must stay.
    decant(&cluster, &format!("actor delete {actor}")).exits_with(0)?;
    eventually(|| cluster.move_actor(&actor.parse()?, TARGET, Default::default()))?;
    has(&decant(&cluster, "quarantine").exits_with(0)?, &actor)?;
    settles_after(&cluster, 1)?;

    // The effect is as bad as before, which shows that it wasn't dropped.
    decant(&cluster, "unban eve").exits_with(0)?;
    decant(&cluster, &format!("quarantine lift {actor}")).exits_with(0)?;
    settles_after(&cluster, 2)
}

#[test]
fn an_effect_that_has_ended_three_nodes_is_held_back_at_every_actor() -> Result<()> {
    an_effect_ends_three_nodes(["eve-0", "eve-1", "eve-2"], "ada")
}

#[test]
fn nobodys_effect_that_has_ended_three_nodes_is_held_back_at_every_actor() -> Result<()> {
    an_effect_ends_three_nodes([BACKEND; 3], BACKEND)
}

fn an_effect_ends_three_nodes(culprits: [&str; 3], honest: &str) -> Result<()> {
    let cluster = start()?;
    let ways = [
        (Detour::Effect, Peril::Segfault),
        (Detour::TaskOfEffect, Peril::Overflow),
        (Detour::Effect, Peril::ExitIn(cluster.pid(TARGET)?)),
    ];
    let mut last = String::new();
    for (number, way) in ways.into_iter().enumerate() {
        let (mut eve, actor) = player(&cluster, culprits[number], number)?;
        eve.call(&RiskBy(way))?;
        settles_after(&cluster, number + 1)?;
        last = actor;
    }
    is_named(&cluster, "quarantined \"(effect venture)\" at every counter")?;
    let (mut ada, _) = player(&cluster, honest, 3)?;
    ada.call(&RiskBy((Detour::Effect, Peril::None)))?;
    settles_after(&cluster, 3)?;
    ensure!(ada.call(&Read(None))? == 0, "the effect ran");

    // There the last effect is harmless, so it can't close the effect again before the honest one has run.
    eventually(|| cluster.move_actor(&last.parse()?, "n3", Default::default()))?;
    decant(&cluster, &format!("quarantine lift {last}")).exits_with(0)?;
    eventually(|| check!(ada.call(&Read(None))? == 1, "the effect was lost"))
}

#[test]
fn a_player_whose_message_overflows_the_stack_is_barred_and_three_close_the_handler() -> Result<()>
{
    let cluster = start()?;
    let (mut eve, actor) = player(&cluster, "eve", 0)?;
    is_refused(eve.call(&Risk(Peril::Overflow)), Code::Halted, "quarantined")?;
    settles_after(&cluster, 1)?;
    is_refused(player(&cluster, "eve", 1)?.0.call(&Risk(Peril::Overflow)), Code::Halted, "barred")?;
    let mut ada = log_in(&cluster, "n1", &cluster.token("ada", &["*"], false))?;
    ada.join(&actor)?;
    ensure!(ada.call(&Risk(Peril::None))? == 1, "an honest player keeps the handler");

    for number in 2..=3 {
        let (mut eve, _) = player(&cluster, &format!("eve-{number}"), number)?;
        is_refused(eve.call(&Risk(Peril::Overflow)), Code::Halted, "quarantined")?;
        settles_after(&cluster, number)?;
    }
    let (mut eve, _) = player(&cluster, "eve-4", 4)?;
    is_refused(eve.call(&Risk(Peril::Overflow)), Code::Halted, "every counter")?;
    settles_after(&cluster, 3)?;
    decant(&cluster, &format!("quarantine lift {actor}")).exits_with(0)?;
    eventually(|| Ok(ada.call(&Risk(Peril::None)).map(drop)?))
}

#[test]
fn a_crash_on_a_thread_of_the_games_own_is_laid_to_the_turn_that_waits_for_it() -> Result<()> {
    let cluster = start()?;
    for (number, peril) in
        [Peril::AbortOnOwnThread, Peril::OverflowOnOwnThread].into_iter().enumerate()
    {
        let (mut eve, _) = player(&cluster, &format!("eve-{number}"), number)?;
        is_refused(eve.call(&Risk(peril)), Code::Halted, "quarantined")?;
        settles_after(&cluster, number + 1)?;
    }
    Ok(())
}

#[test]
fn many_threads_that_crash_at_once_cost_one_restart() -> Result<()> {
    let cluster = start()?;
    let (mut eve, _) = player(&cluster, "eve", 0)?;
    is_refused(eve.call(&Risk(Peril::Segfaults)), Code::Halted, "quarantined")?;
    settles_after(&cluster, 1)
}

#[test]
fn an_exit_on_a_thread_of_the_games_own_is_laid_to_the_turn_that_waits_for_it() -> Result<()> {
    let cluster = start()?;
    let (mut eve, _) = player(&cluster, "eve", 0)?;
    is_refused(eve.call(&Risk(Peril::ExitOnOwnThread)), Code::Halted, "quarantined")?;
    settles_after(&cluster, 1)
}

#[test]
fn a_player_whose_state_aborts_when_it_is_saved_is_barred_at_once() -> Result<()> {
    let cluster = start()?;
    let at = |subject, number| player_at(&cluster, subject, format!("counter/{number}"));
    is_refused(at("eve", 1)?.0.call(&AbortInSave(())), Code::Halted, "quarantined")?;
    settles_after(&cluster, 1)?;
    is_refused(at("eve", 2)?.0.call(&AbortInSave(())), Code::Halted, "barred")?;
    let (mut ada, _) = at("ada", 1)?;
    // So long a message makes a snapshot due.
    ada.call(&Read(Some("x".repeat(64 << 10))))?;
    ensure!(ada.call(&Add(None))? == 1, "the actor goes on");
    settles_after(&cluster, 1)
}

/// The restart ends Eve's gateway too, and she sends nothing again.
#[test]
fn a_player_whose_save_aborts_just_before_her_own_join_is_barred_at_once() -> Result<()> {
    let cluster = start()?;
    let (mut ada, actor) = player_at(&cluster, "ada", "counter/1".into())?;
    let log_in_eve = || log_in(&cluster, TARGET, &token_of(&cluster, "eve"));
    let (mut eve, mut twin) = (log_in_eve()?, log_in_eve()?);
    eve.join(&actor)?;
    let marker = cluster.data_dir(TARGET).join("dawdles");
    ada.post(None, "dawdle", &marker);
    eventually(|| check!(marker.exists(), "the long turn hasn't begun"))?;
    eve.post(None, "abort_in_save", ());
    thread::sleep(Duration::from_millis(50));
    twin.send(&ClientFrame::Join {
        channel: CHANNEL,
        actor: actor.parse()?,
        subscribe: false,
        repeat: None,
        stamp: None,
    });
    settles_after(&cluster, 1)?;
    let bans = decant(&cluster, "bans").exits_with(0)?;
    check!(bans.contains("eve") && bans.contains("abort_in_save"), "{bans}")
}

#[test]
fn a_player_who_hides_behind_others_in_a_save_that_aborts_is_barred_and_halts_no_room() -> Result<()>
{
    let cluster = start()?;
    let ((mut ada, actor), (mut eve, _)) =
        (player(&cluster, "ada", 1)?, player(&cluster, "eve", 1)?);
    let mut bob = log_in(&cluster, "n1", &token_of(&cluster, "bob"))?;
    // Their inputs all wait for a long turn.
    ada.post(None, "dawdle", "/dev/null");
    thread::sleep(Duration::from_millis(200));
    ada.post(None, "read", ());
    eve.post(None, "abort_in_save", ());
    thread::sleep(Duration::from_millis(50));
    bob.send(&ClientFrame::Join {
        channel: CHANNEL,
        actor: actor.parse()?,
        subscribe: false,
        repeat: None,
        stamp: None,
    });
    settles_after(&cluster, 1)?;
    let bans = decant(&cluster, "bans").exits_with(0)?;
    ensure!(
        ["eve", "abort_in_save", "ada", "bob"].map(|it| bans.contains(it))
            == [true, true, false, false],
        "{bans}"
    );
    bob.wait_for(|frame| matches!(frame, DoorFrame::Joined { .. }).then_some(()))?;
    bob.call(&Read(None)).map(drop).map_err(Into::into)
}

const BAD_ENDINGS: [Ending; 4] =
    [Ending::Panic, Ending::FailedSave, Ending::LargeOutput, Ending::EndOfActor];

#[test]
fn a_state_that_panics_when_it_is_dropped_costs_no_restart() -> Result<()> {
    let cluster = start()?;
    for (number, ending) in BAD_ENDINGS.into_iter().enumerate() {
        let (mut eve, actor) = player(&cluster, "eve", number)?;
        let has_failed = eve.call(&Light(Peril::Panic, ending)).is_err();
        ensure!(has_failed != matches!(ending, Ending::EndOfActor));
        ensure!(RawClient::joined(&cluster, "n1", &actor).call(&Add(None))? == 1);
    }
    settles_after(&cluster, 0)
}

fn overflow_in_a_drop(ending: Ending) -> Result<()> {
    let cluster = start()?;
    let (mut eve, actor) = player(&cluster, "eve", 0)?;
    is_refused(eve.call(&Light(Peril::Overflow, ending)), Code::Halted, "quarantined")?;
    settles_after(&cluster, 1)?;
    let (mut eve, _) = player(&cluster, "eve", 1)?;
    is_refused(eve.call(&Light(Peril::Overflow, ending)), Code::Halted, "barred")?;
    RawClient::joined(&cluster, "n1", &actor).call(&Light(Peril::None, Ending::Well))?;
    settles_after(&cluster, 1)
}

#[test]
fn an_overflow_in_the_drop_after_a_panic_costs_one_restart() -> Result<()> {
    overflow_in_a_drop(Ending::Panic)
}

#[test]
fn an_overflow_in_the_drop_after_a_failed_save_costs_one_restart() -> Result<()> {
    overflow_in_a_drop(Ending::FailedSave)
}

#[test]
fn an_overflow_in_the_drop_of_an_actor_that_ends_costs_one_restart() -> Result<()> {
    overflow_in_a_drop(Ending::EndOfActor)
}

/// No turn answers for that drop.
#[test]
fn an_overflow_in_the_drop_of_an_actor_that_has_moved_costs_one_restart() -> Result<()> {
    let cluster = start()?;
    for _ in 0..2 {
        let (mut eve, actor) = player(&cluster, "eve", 0)?;
        eve.call(&Light(Peril::Overflow, Ending::Well))?;
        eventually(|| cluster.move_actor(&actor.parse()?, "n3", Default::default()))?;
        is_named(&cluster, &format!("quarantined {actor}: \"(drop)\""))?;
        thread::sleep(Duration::from_secs(1));
        settles_after(&cluster, 1)?;
    }
    Ok(())
}

/// No turn is given up in these tests, however busy the machine is.
fn start_patient() -> Result<Stage> {
    Stage::start(plan(&["protocol.rebalance=false", "limits.stuck_turn_ms=600000"]))
}

/// No test can safely have the kernel kill a process, so this changes the count of such kills that a dead
/// node has noted, if it has.
fn shift_noted_kills(cluster: &Cluster, node: &str, by: i64) -> Result<()> {
    let path = cluster.data_dir(node).join("glutton.json");
    let Ok(text) = fs::read(&path) else { return Ok(()) };
    let mut note: serde_json::Value = serde_json::from_slice(&text)?;
    if let Some(kills) = note.get_mut(2) {
        *kills = kills.as_i64().map(|it| it + by).into();
    }
    Ok(fs::write(path, note.to_string())?)
}

#[test]
fn a_turn_that_is_killed_for_its_memory_is_quarantined_and_its_player_barred() -> Result<()> {
    let cluster = start_patient()?;
    let (mut eve, actor) = player(&cluster, "eve", 0)?;
    send_all(&mut eve, [frame(CHANNEL.0, false, &Risk(Peril::Devour))]);
    let mut deaths = 0;
    // This is all that a supervisor does.
    let mut supervise = || {
        let Err(why) = cluster.check_processes() else { return Ok(()) };
        let node = why.to_string().split(' ').next().unwrap_or_default().to_owned();
        deaths += 1;
        cluster.kill(&node)?;
        shift_noted_kills(&cluster, &node, -1)?;
        cluster.restart(&node)
    };
    let words = format!("quarantined {actor}: \"risk\"");
    eventually(|| supervise().and_then(|()| has(&cluster.problems()?.join("\n"), &words)))?;
    // A node that had taken the actor over meanwhile goes the same way.
    eventually(|| {
        supervise()?;
        let mut ada = log_in(&cluster, TARGET, &cluster.token("ada", &["*"], false))?;
        ada.join(&actor)?;
        send_all(&mut ada, [frame(CHANNEL.0, true, &Risk(Peril::None))]);
        check!(ada.answer().is_ok(), "an honest player has lost the handler")
    })?;
    eventually(|| supervise().and_then(|()| has(&decant(&cluster, "bans").exits_with(0)?, "eve")))?;
    check!((1..=3).contains(&deaths), "{deaths} processes were killed")
}

#[test]
fn a_kill_in_the_middle_of_a_long_turn_quarantines_nobody() -> Result<()> {
    let cluster = start_patient()?;
    let (mut ada, _) = player(&cluster, "ada", 0)?;
    send_all(&mut ada, [frame(CHANNEL.0, false, &Risk(Peril::Hang))]);
    thread::sleep(Duration::from_secs(1));
    cluster.kill(TARGET)?;
    cluster.restart(TARGET)?;
    eventually(|| check!(cluster.status(TARGET)?.ready, "it isn't back"))?;
    has(&decant(&cluster, "quarantine").exits_with(0)?, "No actor")?;
    has(&decant(&cluster, "bans").exits_with(0)?, "Nobody is banned")
}

/// Kills the node in an honest turn that has taken much memory, and waits until its next run has seen that.
fn kill_in_a_large_turn(cluster: &Cluster) -> Result<()> {
    let (mut ada, _) = player(cluster, "ada", 0)?;
    send_all(&mut ada, [frame(CHANNEL.0, false, &Risk(Peril::Feast))]);
    let note = cluster.data_dir(TARGET).join("glutton.json");
    eventually(|| has(&fs::read_to_string(&note)?, "ada"))?;
    cluster.kill(TARGET)?;
    // The kernel may have killed another process meanwhile.
    shift_noted_kills(cluster, TARGET, 1000)?;
    cluster.restart(TARGET)?;
    eventually(|| check!(!note.exists() && cluster.status(TARGET)?.ready, "it isn't back"))
}

#[test]
fn a_kill_in_the_middle_of_a_large_turn_bars_nobody() -> Result<()> {
    let cluster = start_patient()?;
    kill_in_a_large_turn(&cluster)?;
    thread::sleep(Duration::from_secs(1));
    has(&decant(&cluster, "bans").exits_with(0)?, "Nobody is banned")
}

/// The next run can't tell an operator from a killer in user space that watches the memory.
#[test]
#[should_panic(expected = "an honest call is in quarantine")]
fn known_issue_a_kill_in_the_middle_of_a_large_turn_quarantines_nothing() {
    let cluster = start_patient().unwrap();
    kill_in_a_large_turn(&cluster).unwrap();
    let is_listed =
        eventually(|| has(&decant(&cluster, "quarantine").exits_with(0)?, "ada")).is_ok();
    assert!(!is_listed, "an honest call is in quarantine");
}

/// Nothing tells that from an operator's kill.
#[test]
#[should_panic(expected = "the process has ended, and nothing is in quarantine")]
fn known_issue_a_turn_that_is_killed_before_it_has_taken_much_memory_is_quarantined() {
    let cluster = start().unwrap();
    let (mut eve, _) = player(&cluster, "eve", 0).unwrap();
    send_all(&mut eve, [frame(CHANNEL.0, false, &Risk(Peril::Kill))]);
    let has_ended = || cluster.check_processes().is_err();
    eventually(|| check!(has_ended() || restarts(&cluster) > 0, "nothing has happened")).unwrap();
    assert!(!has_ended(), "the process has ended, and nothing is in quarantine");
}
