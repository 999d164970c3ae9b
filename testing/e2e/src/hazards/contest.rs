//! A match that starts an effect and ends in the same turn.

use std::{path::PathBuf, time::Duration};

use decant::{Actor, Context, Handle, Inbox, Job, data, message};

#[data]
#[derive(Default)]
pub struct Contest {
    results_heard: u64,
}

#[data]
pub struct Finish(pub Publish);
message!(Finish, "finish");

/// Outside work. It waits until `gate` exists, and then appends its id to `results`.
#[data]
pub struct Publish {
    pub gate: PathBuf,
    pub results: PathBuf,
}
message!(Publish, "publish" => Published);

#[data]
pub struct Published;
message!(Published, "published");

/// Asks how many results of effects this life of the actor was given.
#[data]
pub struct ResultsHeard;
message!(ResultsHeard, "results_heard" => u64);

pub(super) async fn publish(work: Publish, job: Job) -> Published {
    while !work.gate.exists() {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    super::append(&work.results, &format!("{}\n", job.id));
    Published
}

impl Actor for Contest {
    const KIND: &str = "contest";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Finish>().public::<ResultsHeard>().internal::<Published>();
    }
}

impl Handle<Finish> for Contest {
    fn handle(&mut self, finish: Finish, cx: &mut Context<Self>) {
        cx.effect(finish.0);
        cx.end();
    }
}

impl Handle<Published> for Contest {
    fn handle(&mut self, _: Published, _: &mut Context<Self>) {
        self.results_heard += 1;
    }
}

impl Handle<ResultsHeard> for Contest {
    fn handle(&mut self, _: ResultsHeard, _: &mut Context<Self>) -> u64 {
        self.results_heard
    }
}
