//! Players who join a room and go away without leaving it, as when a tab is closed.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use decant::{Actor, Address, Code};
use decant_e2e::hazards::hall::{Hall, Said, Speak, WhoLeft};
use decant_harness::{
    check,
    cluster::{Cluster, Disk, retry},
    crowd::Crowd,
    eventually,
    raw::{CHANNEL, RawClient},
    stage::Stage,
};
use decant_wire::{Binding, Channel, ClientFrame, Delivery, DoorFrame, typed};

use crate::support::{check_restarts, drain, plan, start, without_restarts};

/// Subscribes on so many channels, and closes the socket. Returns the binding of the first.
fn join_and_vanish(
    cluster: &Cluster,
    subject: &str,
    hall: &Address,
    channels: u32,
) -> Result<Binding> {
    let mut client = RawClient::resumable(cluster, subject, 1)?;
    let binding = client.subscribe(hall)?;
    for channel in (1..channels).map(|number| Channel(CHANNEL.0 + number)) {
        client.send(&ClientFrame::Join {
            channel,
            actor: hall.clone(),
            subscribe: true,
            repeat: None,
            stamp: None,
        });
        client.wait_for(|frame| matches!(frame, DoorFrame::Joined { .. }).then_some(()))?;
    }
    Ok(binding)
}

#[test]
fn unread_broadcasts_are_kept_once_through_a_drain_and_a_crash() -> Result<()> {
    const LINES: u64 = 500;
    /// A copy of the 2 MB for each of the 512 sessions would take 1,000 MB.
    const MOST_MEGABYTES: u64 = 400;
    let stage = start(5)?;
    let crowd = Crowd::start(&stage)?;
    let hall = Hall::at("main");
    let absent =
        (0..16).map(|it| join_and_vanish(&stage, &format!("absent-{it}"), hall.address(), 32));
    let binding = absent.collect::<Result<Vec<_>>>()?[0];
    let check_memory = || {
        let peak = stage.usage().iter().map(|node| node.peak_rss_bytes >> 20).max();
        check!(peak < Some(MOST_MEGABYTES), "2 MB of chat made a node take {peak:?} MB")
    };

    let speaker = stage.backend(&hall)?;
    without_restarts(&stage, || (0..LINES).try_for_each(|_| speaker.ask(Speak::ToAll(4000))))?;
    check_memory()?;
    let first_owner = stage.location(&hall)?.node;
    let drained = drain(&stage, &first_owner);
    check_memory().and(drained)?;
    stage.switch_off(&first_owner, Disk::Empty)?;
    crowd.finish_undisturbed()?;
    stage.kill(&stage.location(&hall)?.node)?;
    assert_eq!(without_restarts(&stage, || speaker.ask(WhoLeft))?, []);
    check_memory()?;

    // Nothing was saved by dropping it: a member that comes back gets every line.
    stage.wait_settled()?;
    let mut returned = RawClient::resumable(&stage, "absent-0", 2)?;
    returned.resume(hall.address(), binding);
    for number in 1..=LINES {
        let said = returned.wait_for(|frame| match frame {
            DoorFrame::Deliver { delivery: Delivery::Push(push), .. } => Some(push.body),
            _ => None,
        })?;
        assert_eq!(typed::decode::<Said>(&said)?.number, number);
    }
    Ok(())
}

#[test]
fn past_64_mib_of_unread_pushes_the_member_furthest_behind_goes_first() -> Result<()> {
    const MEMBERS: usize = 40;
    let stage = start(3)?;
    let hall = Hall::at("main");
    let name = |member| format!("absent-{member}");
    for member in 0..MEMBERS {
        join_and_vanish(&stage, &name(member), hall.address(), 1)?;
    }

    // Each member gets 2 MiB, which one session may have unread. The first has 1 MiB more.
    let speaker = stage.backend(&hall)?;
    let push_a_mebibyte = |member| speaker.ask(Speak::ToOne { member, lines: 32, bytes: 32 << 10 });
    [0].into_iter().chain((0..MEMBERS).flat_map(|it| [it, it])).try_for_each(push_a_mebibyte)?;

    let left = retry(Duration::from_secs(5), || {
        let left = speaker.ask(WhoLeft)?;
        let unread = 2 * (MEMBERS - left.len());
        ensure!(unread <= 64, "the actor keeps {unread} MiB that nobody has read");
        Ok(left)
    })?;
    assert_eq!(left[0].0, name(0), "{left:?}");
    assert!(left.iter().all(|(_, why)| *why == Code::TooSlow), "{left:?}");
    assert!(left.len() <= MEMBERS / 2, "far more members went than had to: {left:?}");
    check_restarts(&stage, 0)
}

#[test]
fn an_absent_session_expires_though_its_actor_is_recovered_again_and_again() -> Result<()> {
    const TIMEOUT: Duration = Duration::from_secs(8);
    let setting = format!("protocol.session_timeout_ms={}", TIMEOUT.as_millis());
    let stage = Stage::start(plan(5).with(&[&setting]))?;
    let hall = Hall::at("main");
    join_and_vanish(&stage, "absent", hall.address(), 1)?;

    // The actor never runs for a whole timeout at a stretch, but soon does so in all.
    let (mut running_time, vanished) = (Duration::ZERO, Instant::now());
    while running_time < TIMEOUT * 3 / 2 {
        let (watcher, recovered) = (eventually(|| stage.backend(&hall))?, Instant::now());
        let expiry = retry(TIMEOUT / 2, || {
            watcher.ask(WhoLeft)?.into_iter().find(|(who, _)| who == "absent").context("it stays")
        });
        if let Ok((_, why)) = expiry {
            assert_eq!(why, Code::Expired);
            return check!(vanished.elapsed() > TIMEOUT * 9 / 10, "the session expired early");
        }
        running_time += recovered.elapsed();
        // Waiting for the cluster to settle would give the actor a longer stretch.
        let owner = stage.location(&hall)?.node;
        stage.kill(&owner)?;
        eventually(|| check!(stage.location(&hall)?.node != owner, "it is still on {owner}"))?;
        stage.restart(&owner)?;
    }
    bail!("a session is kept after {:?} away; the timeout is {TIMEOUT:?}", vanished.elapsed())
}
