//! How long a resume takes when some of the doors that a client knows are silent, or all are slow.
//! It runs the real session on a simulated clock. See `journal/client-reconnects.md`.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use decant_client::session::{Event, Link, Options, Session, Timing};
use decant_wire::DoorFrame;

const CLIENTS: u64 = 20_000;

/// The time from a break until the next welcome, and the number of dials that it took.
fn resume(seed: u64, silent_share: f64, handshake: Duration) -> (Duration, u32) {
    let mut random = fastrand::Rng::with_seed(seed);
    // The first is the door that is lost. The last always works.
    let doors: Vec<_> = (0..5).map(|door| door.to_string()).collect();
    let silent: Vec<_> = (0..5).map(|n| n == 0 || (n < 4 && random.f64() < silent_share)).collect();
    let welcome = DoorFrame::Welcome { node: String::new(), doors: doors[1..].into(), window: 8 };

    let start = Instant::now();
    let (name, token, timing) = (String::new(), String::new(), Timing::default());
    let options = Options { name, token, doors: ["0".into()].into(), seed: random.u64(..), timing };
    let mut session = Session::new(start, options);
    session.handle_frame(start, Link(1), welcome.clone());
    while session.poll_event().is_some() {}

    let broke = start + Duration::from_secs(10);
    session.handle_broken(broke, Link(1));
    let (mut now, mut dials, mut welcomes) = (broke, 0, BTreeSet::new());
    while session.link().is_none() {
        while let Some(event) = session.poll_event() {
            if let Event::Dial { link, url } = event {
                dials += 1;
                if !silent[url.parse::<usize>().unwrap()] {
                    welcomes.insert((now + handshake, link));
                }
            }
        }
        now = session.deadline().expect("a session without a connection keeps dialling");
        if welcomes.first().is_some_and(|(at, _)| *at <= now) {
            let (at, link) = welcomes.pop_first().unwrap();
            now = at;
            session.handle_frame(now, link, welcome.clone());
        }
        session.handle_timeout(now);
    }
    (now - broke, dials)
}

fn main() {
    println!("silent doors  handshake  p50 ms  p99 ms  worst ms  dials");
    for (share, handshake_ms) in [(0.1, 50), (0.33, 50), (0.0, 600), (0.0, 1500)] {
        let run = |seed| resume(seed, share, Duration::from_millis(handshake_ms));
        let mut runs: Vec<_> = (0..CLIENTS).map(run).collect();
        runs.sort();
        let ms = |percent: usize| runs[(runs.len() - 1) * percent / 100].0.as_millis();
        let dials = f64::from(runs.iter().map(|run| run.1).sum::<u32>()) / CLIENTS as f64;
        let (p50, p99, worst) = (ms(50), ms(99), ms(100));
        println!("{share:>12}  {handshake_ms:>6} ms  {p50:>6}  {p99:>6}  {worst:>8}  {dials:>5.2}");
    }
}
