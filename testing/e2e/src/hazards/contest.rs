//! A match that starts an effect and ends in the same turn.

use std::{path::PathBuf, time::Duration};

use decant::{Actor, Context, Handle, Inbox, Job, message};
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub struct Contest<const R: bool> {
    results_heard: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Finish(pub Publish);
message!(Finish, "finish");

/// Outside work. It waits until `gate` exists, and then appends its id to `results`.
#[derive(Serialize, Deserialize)]
pub struct Publish {
    pub gate: PathBuf,
    pub results: PathBuf,
}
message!(Publish, "publish" => Published);

#[derive(Serialize, Deserialize)]
pub struct Published;
message!(Published, "published");

/// Asks how many results of effects this life of the actor was given.
#[derive(Serialize, Deserialize)]
pub struct ResultsHeard;
message!(ResultsHeard, "results_heard" => u64);

pub(super) async fn publish(work: Publish, job: Job) -> Published {
    while !work.gate.exists() {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    super::append(&work.results, &format!("{}\n", job.id));
    Published
}

impl<const R: bool> Actor for Contest<R> {
    const KIND: &str = if R { "replayed-contest" } else { "saved-contest" };
    const REPLAY: bool = R;
    const REPLAY_FROM_BYTES: usize = 0;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Finish>().public::<ResultsHeard>().internal::<Published>();
    }
}

impl<const R: bool> Handle<Finish> for Contest<R> {
    fn handle(&mut self, finish: Finish, cx: &mut Context<Self>) {
        cx.effect(finish.0);
        cx.end();
    }
}

impl<const R: bool> Handle<Published> for Contest<R> {
    fn handle(&mut self, _: Published, _: &mut Context<Self>) {
        self.results_heard += 1;
    }
}

impl<const R: bool> Handle<ResultsHeard> for Contest<R> {
    fn handle(&mut self, _: ResultsHeard, _: &mut Context<Self>) -> u64 {
        self.results_heard
    }
}
