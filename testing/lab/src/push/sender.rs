//! The only client of one actor.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use decant_client::{Actor, Answer, Client};
use fastrand::Rng;
use futures_util::future::OptionFuture;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::{Schedule, Totals};
use crate::{
    clock::{self, Time, seconds},
    game::{Collections, Inspect, Key, Mark, Payload, Play, Played, Seed, Shape, Stamp, Traits},
    workload::exponential,
};

const STATE_BYTES: usize = 1024;
const DIRTY_BYTES: usize = 32;
const PAYLOAD_BYTES: usize = 64;
/// Beyond this a sender holds back, so that overload shows the cluster's rate and doesn't fill its
/// memory. A delay still counts from when the message was due.
const MOST_UNANSWERED: usize = 4;
/// How long after the last step everything must be answered.
const PATIENCE: Duration = Duration::from_secs(60);
/// The actors end over this long, so that it is no burst.
const CLOSING_SECONDS: f64 = 4.0;

pub(super) struct Sender {
    actor: Actor,
    key: Key,
    random: Rng,
    /// The state that the actor must have once all that was sent has run.
    state: Payload,
    sent: u64,
    answered: u64,
    last: Stamp,
}

impl Sender {
    pub(super) async fn seed(client: &Client, key: Key) -> Result<Self> {
        let mut random = Rng::with_seed(key.0);
        let mut state = vec![0; STATE_BYTES];
        random.fill(&mut state);
        let actor = client.join(key.address()).await?;
        let traits = Some(Traits { key, dirty: DIRTY_BYTES, ..Traits::default() });
        let last = actor
            .ask(&Seed {
                shape: Shape::Bytes,
                collections: Collections::usual_for(state.len()),
                bytes: state.clone().into(),
                traits,
            })
            .await?;
        Ok(Self {
            actor,
            key,
            random,
            state: Payload::new(Shape::Bytes, &state),
            sent: 0,
            answered: 0,
            last,
        })
    }

    pub(super) async fn run(mut self, schedule: Arc<Schedule>, totals: Arc<Mutex<Totals>>) {
        let patience = (schedule.end() + PATIENCE).since(clock::now());
        let done = timeout(patience, self.play(&schedule, &totals)).await;
        if let Err(error) = done.context("no answer came").and_then(|result| result) {
            totals
                .lock()
                .fail(format!("{:?} after {} answers: {error:#}", self.key, self.answered));
        }
    }

    async fn play(&mut self, schedule: &Schedule, totals: &Mutex<Totals>) -> Result<()> {
        let mut unanswered: VecDeque<(Time, Answer<Play>)> = VecDeque::new();
        let mut next = schedule.after(schedule.start, exponential(&mut self.random));
        loop {
            let now = clock::now();
            let sendable =
                next.filter(|_| now < schedule.end() && unanswered.len() < MOST_UNANSWERED);
            let due = sendable.map(async |due| {
                sleep(due.since(now)).await;
                due
            });
            let oldest = unanswered.front_mut().map(async |(due, answer)| (*due, answer.await));
            tokio::select! {
                Some(due) = OptionFuture::from(due) => {
                    unanswered.push_back((due, self.send().await?));
                    next = schedule.after(due, exponential(&mut self.random));
                }
                Some((due, played)) = OptionFuture::from(oldest) => {
                    unanswered.pop_front();
                    let has_moved = self.check(played?)?;
                    totals.lock().answer(due, clock::now(), has_moved);
                }
                else => break,
            }
        }
        let closing = schedule.end() + seconds(1.0 + self.random.f64() * CLOSING_SECONDS);
        sleep(closing.since(clock::now())).await;
        let summary = self.actor.ask(&Inspect { end: true }).await?;
        ensure!(summary.digest == self.state.digest(), "the state is not that of its messages");
        self.follow(summary.stamp).map(drop)
    }

    async fn send(&mut self) -> Result<Answer<Play>> {
        let mut payload = vec![0; PAYLOAD_BYTES];
        self.random.fill(&mut payload);
        self.sent += 1;
        self.state.rewrite(DIRTY_BYTES, Mark::of_play(self.key, self.sent, &payload));
        let play = Play { from: self.key, number: self.sent, payload: payload.into(), shout: None };
        Ok(self.actor.start_ask(&play).await?)
    }

    /// Says whether the actor has changed nodes since its last answer.
    fn check(&mut self, played: Played) -> Result<bool> {
        let number = self.answered + 1;
        let is_right = (played.to, played.number, played.runs) == (self.key, number, number);
        ensure!(is_right, "the next answer is {played:?}");
        self.answered = number;
        self.follow(played.stamp)
    }

    fn follow(&mut self, new: Stamp) -> Result<bool> {
        let old = std::mem::replace(&mut self.last, new);
        let has_moved = new.node != old.node;
        let has_right = new.generation >= old.generation + u64::from(has_moved);
        ensure!(
            new.actor == self.key && new.turn == old.turn + 1 && has_right,
            "{new:?} follows {old:?}"
        );
        Ok(has_moved)
    }
}
