//! How much each sustained attack delays other players. This is a measurement for a quiet machine,
//! so it runs only when asked for, as testing/figures/microbenchmarks.md describes.

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use arcade::{chat::Say, lobby::Lobby, player::Play};
use decant::Actor;
use decant_e2e::{
    pitch::Wait,
    troublemaker::{Add, Peril, Risk},
};
use decant_harness::{
    cluster::{Cluster, Usage},
    raw::RawClient,
};
use decant_wire::{Channel, ClientFrame, DoorFrame};

use crate::{
    credit::{Absentee, CHANNELS, chat, discard, line},
    expired_tokens::make_up_channel,
    siege::TARGET,
    support::{
        actors_on, attempt, come_back, counters_on, frame, join, log_in, send_all, start, token_for,
    },
};

const BYSTANDERS: usize = 40;
const PERIOD: Duration = Duration::from_millis(25);
const WARM_UP: Duration = Duration::from_secs(2);
const WINDOW: Duration = Duration::from_secs(10);

/// One strike, with its number. It is repeated for as long as the attack lasts.
type Strike<'a> = Box<dyn FnMut(usize) + Send + 'a>;
/// Sets the scene for an attack.
type Attack = fn(&Cluster) -> Result<Strike<'_>>;

const ATTACKS: [(&str, Attack); 8] = [
    ("no attack", |_| Ok(Box::new(|_| pause(100)))),
    ("resumes of backlogs", resumes_of_backlogs),
    ("storm of resumes", storm_of_resumes),
    ("creating actors", creating_actors),
    ("hoard of asks", |it| hoard(it, "pitch", |at| frame(at, true, &Wait::ForRelease))),
    ("hoard of deliveries", |it| hoard(it, "lobby", |at| frame(at, false, &line()))),
    ("hung turns", hung_turns),
    ("expired tokens", expired_tokens),
];

#[test]
#[ignore = "a measurement, which needs a release build and a quiet machine"]
fn the_p99_of_bystanders_at_most_doubles() -> Result<()> {
    let mut missed = Vec::new();
    for (name, attack) in ATTACKS {
        let (before, during, growth) = measure(attack)?;
        let ratio = during.div_duration_f64(before);
        println!(
            "{name:<20} p99 before {before:>9.2?}, during {during:>9.2?} ({ratio:.2} times); \
             a node grew by {} MB",
            growth / 1_000_000
        );
        missed.extend((ratio > 2.0).then_some(name));
    }
    ensure!(missed.is_empty(), "the p99 more than doubled under {missed:?}");
    Ok(())
}

/// Returns the p99 before and during the attack, and the most that any node grew by.
fn measure(attack: Attack) -> Result<(Duration, Duration, u64)> {
    let cluster = start(&[])?;
    let cluster: &Cluster = &cluster;
    let mut strike = attack(cluster)?;
    let bystander = |(number, actor): (usize, String)| {
        let token = token_for(cluster, &format!("bystander-{number}"), 600);
        let mut client = log_in(cluster, TARGET, &token)?;
        Ok(client.join(&actor).map(|_| client)?)
    };
    let actors = counters_on(cluster, TARGET, BYSTANDERS)?.into_iter();
    let mut bystanders: Vec<_> = actors.enumerate().map(bystander).collect::<Result<_>>()?;
    let usage = || -> Result<Vec<_>> {
        cluster.running().iter().map(|node| Ok(Usage::of(cluster.pid(node)?))).collect()
    };

    p99(&mut bystanders, WARM_UP)?;
    let (before, at_first) = (p99(&mut bystanders, WINDOW)?, usage()?);
    let during = thread::scope(|scope| {
        let end = Instant::now() + WINDOW;
        scope.spawn(move || (0..).take_while(|_| Instant::now() < end).for_each(&mut strike));
        p99(&mut bystanders, WINDOW)
    })?;
    let growths = usage()?.into_iter().zip(at_first);
    let growths = growths.map(|(now, first)| now.peak_rss_bytes.saturating_sub(first.rss_bytes));
    Ok((before, during, growths.max().unwrap_or(0)))
}

/// Has each bystander ask on a schedule. A delay counts from when the ask was due, so that a stall
/// counts for every ask that it held up.
fn p99(bystanders: &mut [RawClient], span: Duration) -> Result<Duration> {
    let start = Instant::now();
    let play = |number: usize, client: &mut RawClient| -> Result<Vec<Duration>> {
        let first = start + PERIOD.mul_f64(number as f64 / BYSTANDERS as f64);
        let schedule = (0..).map(|round| first + PERIOD * round);
        let ask = |due: Instant| {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            Ok(client.call(&Add(None)).map(|_| due.elapsed())?)
        };
        schedule.take_while(|due| *due < start + span).map(ask).collect()
    };
    let delays: Result<Vec<_>> = thread::scope(|scope| {
        let all = bystanders.iter_mut().enumerate();
        let threads = Vec::from_iter(all.map(|(at, it)| scope.spawn(move || play(at, it))));
        threads.into_iter().map(|it| it.join().expect("a bystander's connection broke")).collect()
    });
    let mut delays = delays?.concat();
    delays.sort_unstable();
    Ok(delays[delays.len() * 99 / 100])
}

fn pause(milliseconds: u64) {
    thread::sleep(Duration::from_millis(milliseconds));
}

fn absentee(cluster: &Cluster, lines: u64, say: &Say) -> Result<Absentee> {
    let lobby = actors_on(cluster, TARGET, "lobby", 1)?.remove(0).replace("lobby/", "");
    let absentee = Absentee::of(cluster, &cluster.client_url(TARGET), "mallory", &lobby)?;
    chat(cluster, &lobby, lines, say).map(|()| absentee)
}

fn resumes_of_backlogs(cluster: &Cluster) -> Result<Strike<'_>> {
    let mut absentee = absentee(cluster, 8000, &line())?;
    Ok(Box::new(move |_| {
        absentee.come_back(cluster).into_iter().for_each(discard);
        pause(2000);
    }))
}

fn storm_of_resumes(cluster: &Cluster) -> Result<Strike<'_>> {
    let mut absentee = absentee(cluster, 20_000, &Say { text: "x".into() })?;
    Ok(Box::new(move |_| {
        let _unread = absentee.come_back(cluster);
        pause(200);
    }))
}

fn creating_actors(cluster: &Cluster) -> Result<Strike<'_>> {
    let mut client = log_in(cluster, TARGET, &token_for(cluster, "mallory", 600))?;
    client.join("player/mallory")?;
    Ok(Box::new(move |round| {
        let play = |it| frame(1, false, &Play { lobby: Lobby::at(format!("{round}.{it}")) });
        send_and_wait(&mut client, (0..250).map(play));
    }))
}

/// Sends on all channels of one session, and confirms nothing.
fn hoard<'a>(
    cluster: &'a Cluster,
    kind: &str,
    message: fn(u32) -> ClientFrame,
) -> Result<Strike<'a>> {
    let mut client = RawClient::stranger(cluster, TARGET);
    client.hello(&token_for(cluster, "mallory", 600), Some(&"x".repeat(32)))?;
    for (channel, actor) in
        (0..).map(Channel).zip(actors_on(cluster, TARGET, kind, CHANNELS as usize)?)
    {
        crate::credit::join(&mut client, channel, &actor)?;
    }
    Ok(Box::new(move |_| send_and_wait(&mut client, (0..CHANNELS).map(message))))
}

/// Returns once the node has read these frames, or has refused something.
fn send_and_wait(client: &mut RawClient, frames: impl Iterator<Item = ClientFrame>) {
    send_all(client, frames.chain([ClientFrame::Ping { heartbeat: 0 }]));
    let _ = client.wait_for(|it| (it == DoorFrame::Pong).then_some(()));
}

/// Each strike is by a new account, since one that repeats it is barred.
fn hung_turns(cluster: &Cluster) -> Result<Strike<'_>> {
    let actors = counters_on(cluster, TARGET, BYSTANDERS + 250)?.split_off(BYSTANDERS);
    Ok(Box::new(move |round| {
        let token = token_for(cluster, &format!("mallory-{round}"), 600);
        let mut client = log_in(cluster, TARGET, &token).expect("a new account may log in");
        for (channel, actor) in (1..).zip(&actors[2 * round..][..2]) {
            let _ = join(&mut client, channel, actor);
        }
        send_all(&mut client, (1..=2).map(|channel| frame(channel, false, &Risk(Peril::Hang))));
        discard(client);
        pause(100);
    }))
}

fn expired_tokens(cluster: &Cluster) -> Result<Strike<'_>> {
    let token = token_for(cluster, "mallory", -60);
    Ok(Box::new(move |round| {
        attempt(|| {
            let mut client = come_back(cluster, TARGET, &token, &round.to_string())?;
            (0..CHANNELS).for_each(|it| make_up_channel(&mut client, it, &format!("pitch/{it}")));
            discard(client);
            Ok(())
        });
        pause(50);
    }))
}
