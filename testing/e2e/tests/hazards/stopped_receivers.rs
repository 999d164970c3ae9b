//! A receiver that is halted, lost or slow holds up only what is sent to it.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use decant::{Code, Ref};
use decant_client::Error;
use decant_e2e::hazards::guild::{Award, Guild, Letters, Member, Profile, Prompt, Say};
use decant_harness::{
    check,
    cluster::{Cluster, Disk},
    eventually,
    ledger::Account,
    stage::Line,
};

use crate::{
    command::{Exits, has},
    support::{
        actor_on, actors_on, await_no_problems, check_restarts, curse_of, decant, halt,
        replicas_of, start, status_names,
    },
};

const LETTER_BYTES: usize = 128 << 10;
/// 128 MiB in all, which is far more than any one receiver should be owed.
const MOST_LETTERS: u64 = 1024;
/// Enough for all of them, unless the guild goes at the pace of a slow member.
const TIME_TO_WRITE: Duration = Duration::from_secs(25);

/// Has the guild write to a member that is stuck and to one that is well, until it learns that the
/// first can take no more. Checks that it served everybody else all along.
fn write_until_refused(
    cluster: &Cluster,
    guild: &Ref<Guild>,
    [stuck, well]: [&Ref<Member>; 2],
) -> Result<Letters> {
    let line = cluster.backend(guild)?;
    let (mut lines, mut to_stuck) = (0, Letters::default());
    let start = Instant::now();
    while to_stuck.refused < 10 {
        lines += 1;
        ensure!(lines <= MOST_LETTERS, "the guild was never told to stop: {to_stuck:?}");
        ensure!(start.elapsed() < TIME_TO_WRITE, "the guild is held up: it wrote {lines} lines");
        let say = Say(vec![(stuck.clone(), LETTER_BYTES), (well.clone(), 100)]);
        let outbox = line.ask_within(Duration::from_secs(10), say);
        let outbox = outbox.with_context(|| format!("the guild froze at line {lines}"))?;
        assert_eq!(outbox[well.key()], Letters { sent: lines, ..Letters::default() });
        to_stuck = outbox[stuck.key()];
    }
    assert!(to_stuck.sent > 0 && to_stuck.undelivered == 0, "{to_stuck:?}");
    await_heard(cluster, well, lines)?;
    cluster.player("newcomer", guild)?.ask(Say(Vec::new()))?;
    Ok(to_stuck)
}

/// Waits until the member has had so many letters, each once and in order.
fn await_heard(cluster: &Cluster, member: &Ref<Member>, letters: u64) -> Result<()> {
    let line = eventually(|| cluster.backend(member))?;
    eventually(|| {
        let heard = line.ask(Prompt::Show)?.heard;
        check!(heard == Account::clean(letters), "{letters} letters left {heard:?} at {member:?}")
    })
}

#[test]
fn a_guild_serves_on_while_a_member_is_halted_and_no_letter_is_dropped() -> Result<()> {
    let stage = start(4)?;
    let (guild, halted) = (actor_on::<Guild>(&stage, "n1")?, actor_on(&stage, "n2")?);
    halt(&stage, &halted)?;
    let letters = write_until_refused(&stage, &guild, [&halted, &actor_on(&stage, "n3")?])?;
    eventually(|| status_names(&stage, &halted))?;

    // The letters outlive the guild's node.
    stage.crash_owner(&guild)?;
    let line = stage.backend(&guild)?;
    assert_eq!(line.ask(Say(Vec::new()))?[halted.key()], letters);

    fs::remove_file(curse_of(&stage, &halted))?;
    decant(&stage, &format!("actor resume {}", halted.address())).exits_with(0)?;
    await_heard(&stage, &halted, letters.sent)?;
    eventually(|| {
        let sent = line.ask(Say(vec![(halted.clone(), LETTER_BYTES)]))?[halted.key()].sent;
        check!(sent > letters.sent, "letters to the member are still refused")
    })?;
    await_heard(&stage, &halted, letters.sent + 1)?;
    await_no_problems(&stage)?;
    check_restarts(&stage, 1)
}

/// Repeats the award until its turn fails. Returns how often it succeeded.
fn award_until_refused(line: &Line, award: &Award) -> Result<u64> {
    for given in 0..MOST_LETTERS {
        let Err(why) = line.ask(award.clone()) else { continue };
        return match why.downcast()? {
            Error::Failed { why, .. } if why.code == Code::Panicked => Ok(given),
            other => Err(other.into()),
        };
    }
    bail!("no award was refused")
}

#[test]
fn a_tell_to_a_backlogged_member_undoes_its_turn_through_drains_and_kills() -> Result<()> {
    let stage = start(5)?;
    let (guild, halted) = (actor_on::<Guild>(&stage, "n1")?, actor_on(&stage, "n2")?);
    let well: Ref<Member> = actor_on(&stage, "n3")?;
    halt(&stage, &halted)?;
    // The letter to the member that is well comes first, so a refusal must take it back.
    let award = Award(vec![(well.clone(), 100), (halted.clone(), LETTER_BYTES)]);
    let line = stage.backend(&guild)?;
    let mut given = award_until_refused(&line, &award)?;
    ensure!(given > 0, "the first award was refused");
    eventually(|| {
        let words = [guild.address().as_str(), "award", "can't be sent", halted.address().as_str()];
        let log = stage.log("n1");
        check!(log.lines().any(|line| words.iter().all(|it| line.contains(it))), "{log}")
    })?;

    for node in ["n1", "n2"] {
        stage.drain(node)?;
        given += award_until_refused(&line, &award)?;
        decant(&stage, &format!("uncordon {node}")).exits_with(0)?;
    }
    stage.crash_owner(&guild)?;
    given += award_until_refused(&line, &award)?;
    stage.crash_owner(&halted)?;
    given += award_until_refused(&line, &award)?;

    fs::remove_file(curse_of(&stage, &halted))?;
    decant(&stage, &format!("actor resume {}", halted.address())).exits_with(0)?;
    await_heard(&stage, &halted, given)?;
    let outbox = eventually(|| line.ask(award.clone()))?;
    for member in [&well, &halted] {
        assert_eq!(outbox[member.key()], Letters { sent: given + 1, ..Letters::default() });
        await_heard(&stage, member, given + 1)?;
    }
    check_restarts(&stage, 2)
}

#[test]
#[ignore = "it only prints times"]
fn times_of_refused_tells() -> Result<()> {
    let stage = start(3)?;
    let (guild, halted) = (actor_on::<Guild>(&stage, "n1")?, actor_on(&stage, "n2")?);
    halt(&stage, &halted)?;
    let line = stage.backend(&guild)?;
    award_until_refused(&line, &Award(vec![(halted.clone(), LETTER_BYTES)]))?;
    for others in [1, 10_000] {
        let members = (0..others).map(|it| <Member as decant::Actor>::at(format!("other-{it}")));
        let award = Award(members.chain([halted.clone()]).map(|it| (it, 100)).collect());
        let began = Instant::now();
        (0..100).try_for_each(|_| line.refusal(award.clone()).map(drop))?;
        println!("a refused tell that takes {others} others back: {:.1?}", began.elapsed() / 100);
    }
    Ok(())
}

#[test]
fn a_guild_serves_on_while_the_log_of_a_member_is_lost() -> Result<()> {
    let stage = start(6)?;
    let (guild, well) = (actor_on::<Guild>(&stage, "n1")?, actor_on(&stage, "n1")?);
    // The member's node and one of its replicas go, and the guild's own log keeps its quorum.
    let needed = [replicas_of(&stage, "n1")?, vec!["n1".into()]].concat();
    let owner = stage.running().into_iter().find(|node| !needed.contains(node));
    let owner = owner.context("every node has the guild's log")?;
    let replica = replicas_of(&stage, &owner)?.into_iter().find(|node| node != "n1");
    let destroyed = [owner.clone(), replica.context("the log has no second replica")?];
    let lost: Ref<Member> = actor_on(&stage, &owner)?;
    stage.backend(&lost)?.ask(Prompt::SetMotto("here today".into()))?;

    stage.kill_together(&destroyed)?;
    destroyed.iter().try_for_each(|node| stage.switch_off(node, Disk::Empty))?;
    eventually(|| has(&decant(&stage, "status --json").json(6)?["problems"].to_string(), &owner))?;
    eventually(|| stage.backend(&guild)?.ask(Say(Vec::new())))?;

    write_until_refused(&stage, &guild, [&lost, &well])?;
    decant(&stage, "status").exits_with(6)?;
    check_restarts(&stage, 0)
}

#[test]
fn a_guild_serves_on_while_a_member_is_slow() -> Result<()> {
    let stage = start(3)?;
    let (guild, slow) = (actor_on::<Guild>(&stage, "n1")?, actor_on(&stage, "n2")?);
    let slowness = tempfile::NamedTempFile::new()?;
    stage.backend(&slow)?.ask(Prompt::SlowWhile(slowness.path().into()))?;

    // A guild that waited for this member would never get far enough ahead to be refused.
    let letters = write_until_refused(&stage, &guild, [&slow, &actor_on(&stage, "n3")?])?;
    drop(slowness);
    await_heard(&stage, &slow, letters.sent)?;
    check_restarts(&stage, 0)
}

#[test]
fn an_operator_can_see_a_halted_actor_and_let_it_go_on_reset_it_or_delete_it() -> Result<()> {
    const MOTTO: &str = "never give up";
    let stage = start(3)?;
    let members = actors_on::<Member>(&stage, "n2", 3)?;
    for member in &members {
        stage.backend(member)?.ask(Prompt::SetMotto(MOTTO.into()))?;
        halt(&stage, member)?;
    }

    let as_before = Profile { motto: MOTTO.into(), ..Profile::default() };
    fs::remove_file(curse_of(&stage, &members[0]))?;
    let cures =
        [("resume", as_before), ("reset", Profile::default()), ("delete", Profile::default())];
    for (member, (cure, expected)) in members.iter().zip(cures) {
        let address = member.address().to_string();
        eventually(|| status_names(&stage, member))?;
        has(&decant(&stage, "actor list").exits_with(0)?, &address)?;
        has(&decant(&stage, &format!("actor show {address}")).exits_with(0)?, MOTTO)?;

        decant(&stage, &format!("actor {cure} {address}")).exits_with(0)?;
        let profile = eventually(|| stage.backend(member)?.ask(Prompt::Show))?;
        assert_eq!(profile, expected, "after `decant actor {cure}`");
    }
    await_no_problems(&stage)?;

    // The cures are committed like any turn.
    stage.kill("n2")?;
    stage.restart("n2")?;
    stage.wait_settled()?;
    for (member, motto) in members.iter().zip([MOTTO, "", ""]) {
        assert_eq!(stage.backend(member)?.ask(Prompt::Show)?.motto, motto);
    }
    await_no_problems(&stage)
}
