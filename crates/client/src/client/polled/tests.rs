#[path = "../../../tests/scripts/mod.rs"]
mod scripts;

use decant_wire::Delivery;

use self::scripts::{Player, Step};
use super::*;
use crate::session::Event as Heard;

/// No test yields, so no task of the client runs.
fn start() -> PolledClient {
    PolledClient::start(Config::new(["ws://never-dialled.invalid"], "token"), true).unwrap()
}

/// What a game gets that lives through these steps, polls after each `frame` of them, and closes its client at the end.
fn polled(steps: &[Step], frame: usize) -> Vec<Event> {
    let (mut client, mut events) = (start(), Vec::new());
    let driver = client.client.driver().clone();
    for steps in steps.chunks(frame) {
        for step in steps {
            match step {
                Step::Join => _ = client.join("room/1".parse().unwrap(), true),
                Step::Send { channel, ask } => {
                    let message = Message { name: "m".into(), body: vec![0].into() };
                    client.send(*channel, message, *ask).unwrap();
                }
                Step::Watch(channel) => _ = client.watch(*channel),
                Step::Event(Heard::Dial { .. }) => {}
                Step::Event(event) => driver.drive(|it| driver.handle_event(it, event.clone())),
            }
        }
        client.poll(&mut events);
    }
    client.close();
    driver.drive(|state| driver.end(state, Failure::new(Code::Left, "")));
    client.poll(&mut events);
    events
}

/// The events of one channel whose order means something. A whole view may replace the views before it.
fn story(events: &[Event], of: Channel) -> Vec<&ChannelEvent> {
    use ChannelEvent::{Acked, Stale, View};
    let mut story = Vec::new();
    for event in events {
        match event {
            Event::Channel(channel, event) if *channel == of && !matches!(event, Acked { .. }) => {
                if matches!(event, View { whole: true, .. }) {
                    story.retain(|it| !matches!(it, &&View { .. } | &&Stale(_)));
                }
                story.push(event);
            }
            _ => {}
        }
    }
    story
}

/// Whether a tell of these steps is never acknowledged.
fn loses_a_tell(steps: &[Step]) -> bool {
    let mut unacknowledged = BTreeMap::<Channel, (u64, Vec<u64>)>::new();
    for step in steps {
        match step {
            Step::Send { channel, ask } => {
                let (sent, tells) = unacknowledged.entry(*channel).or_default();
                *sent += 1;
                tells.extend((!ask).then_some(*sent));
            }
            Step::Event(Heard::Acked { channel, ack }) => {
                unacknowledged.entry(*channel).or_default().1.retain(|seq| seq > ack);
            }
            _ => {}
        }
    }
    unacknowledged.values().any(|it| !it.1.is_empty())
}

#[tokio::test]
async fn every_script_means_the_same_however_rarely_the_game_polls() {
    let refusals = |events: &[Event]| {
        Vec::from_iter(events.iter().filter(|it| matches!(it, Event::RenewalFailed(_))).cloned())
    };
    for (case, Player { steps, .. }) in scripts::play_all() {
        let at_once = polled(&steps, 1);
        for frame in [1, 2, 3, 5, usize::MAX] {
            let events = polled(&steps, frame);
            for channel in (1..=4).map(Channel) {
                assert_eq!(story(&events, channel), story(&at_once, channel), "{case}, {frame}");
            }
            assert_eq!(refusals(&events), refusals(&at_once), "{case}, {frame}");
            let close_fails = events.iter().any(|it| matches!(it, Event::Lost(_)));
            assert!(close_fails || !loses_a_tell(&steps), "{case}, {frame}: its close succeeds");
        }
    }
}

#[tokio::test]
async fn an_ask_that_has_run_fails_no_close_though_it_gets_no_answer() {
    let channel = Channel(1);
    let steps = [
        Step::Join,
        Step::Send { channel, ask: true },
        Step::Event(Heard::Acked { channel, ack: 1 }),
    ];
    let is_lost = |steps| polled(steps, 1).iter().any(|it| matches!(it, Event::Lost(_)));
    assert_eq!([is_lost(&steps[..2]), is_lost(&steps)], [true, false]);
}

#[tokio::test]
async fn the_time_to_fetch_a_token_passes_only_while_the_game_polls() {
    let (mut client, mut player) = (start(), Player::new());
    let script = include_str!("../../../../../clients/conformance/renewing.script");
    let mut parts = script.split("\ncase ");
    player.play(parts.next().unwrap(), "start");
    let case = parts.find(|it| it.starts_with("an application that renews is asked")).unwrap();
    player.play(case.split_once("> stall").unwrap().0, "the denial");
    let (driver, denied_at) = (client.client.driver().clone(), player.now);
    driver.drive(|state| state.session = player.session);
    driver.has_news.store(true, Relaxed);
    client.poll(&mut Vec::new());
    assert!(client.has_news().load(Relaxed), "the next poll could be skipped");

    let awaits_token = [60, 75].map(|seconds| {
        let now = denied_at + Duration::from_secs(seconds);
        driver.drive(|state| {
            if seconds == 60 {
                state.notice_pause(now);
            }
            state.session.awaits_token(now)
        })
    });
    assert_eq!(awaits_token, [true, false]);
}

#[test]
fn patches_that_nobody_fetches_give_way_to_a_whole_view() {
    let views = Views::default();
    let kept = (0..100).take_while(|_| views.follow(false, &vec![0; 1 << 20])).count();
    assert_eq!(kept, 4);
    assert!(views.follow(true, &[7]) && views.follow(false, &[8]));
    let view = |whole, byte| ChannelEvent::View { whole, body: vec![byte].into() };
    assert_eq!(views.lock().events, [(0, view(true, 7)), (0, view(false, 8))]);
}

#[tokio::test]
async fn a_channel_that_was_too_slow_still_reports_each_failure_and_each_ask_once() {
    let mut client = start();
    let channel = client.join("room/1".parse().unwrap(), true).unwrap();
    let message = |bytes| Message { name: "it".into(), body: vec![0; bytes].into() };
    for ask in [false, true, true] {
        client.send(channel, message(1), ask).unwrap();
    }
    let driver = client.client.driver();
    driver.drive(|state| {
        let mut waiters = state.waiters.remove(&channel).unwrap();
        while waiters.deliver(Delivery::Push(message(16 << 20))) {}
        waiters.deliver(Delivery::Failed { to: 1, why: Failure::new(Code::Panicked, "") });
        waiters.deliver(Delivery::Answer { to: 2, body: Bytes::new() });
        waiters.acknowledge(2);
        waiters.close(Error::Closed(Failure::new(Code::Left, "")));
    });
    let mut events = Vec::new();
    client.poll(&mut events);
    let failures = events.iter().filter_map(|event| match event {
        Event::Channel(
            _,
            ChannelEvent::Failed { to, error: Error::Failed { why, .. } | Error::Closed(why) },
        ) => Some((*to, why.code)),
        _ => None,
    });
    let expected = [(1, Code::Panicked), (2, Code::Ended), (3, Code::TooSlow)];
    assert_eq!(Vec::from_iter(failures), expected);
    assert_eq!(client.send(channel, message(1), false), Err(Refusal::NoChannel(channel)));
}
