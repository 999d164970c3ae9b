//! Runs effects, which are the work that actors ask for outside the cluster. They have threads of
//! their own, so that an effect that blocks stalls no turn.

use std::{collections::BTreeMap, io, pin::Pin, sync::Arc};

use decant_core::{
    api::observed::Trace,
    driver::Event,
    ids::{ActorId, EffectId, Range},
};
use decant_wire::{Address, Message};
use tokio::{
    runtime::{Builder, Runtime},
    sync::oneshot,
    time::timeout,
};

use crate::tuning::effects::{FIRST_RETRY, MOST_THREADS, SLOWEST_RETRY, THREADS, WORRYING_RETRY};
use crate::tuning::workers::STACK_BYTES;
use crate::{
    health::Health,
    inbox::{Inbox, Input},
    observer::{EffectObserver, Observer},
    workers::{EffectWatch, Roster},
};

/// Does the outside work that actors ask for.
pub trait EffectRunner: Send + Sync + 'static {
    /// Does `work` for `actor`, and gives the message that the actor then gets.
    ///
    /// The future runs on tokio. It runs again if it panics, and may also after a move or a crash,
    /// always with the same `key`.
    fn run(
        &self,
        actor: Address,
        key: EffectId,
        work: Message,
    ) -> Pin<Box<dyn Future<Output = Message> + Send>>;
}

pub(crate) struct Effects {
    runner: Arc<dyn EffectRunner>,
    inbox: Inbox,
    health: Health,
    watch: EffectWatch,
    observer: Observer,
    /// Started by the first effect, since many games have none.
    runtime: Option<Runtime>,
    /// An effect is tried again only for as long as its sender is here. A try that is under way goes on.
    wanted: BTreeMap<(ActorId, EffectId), oneshot::Sender<()>>,
    /// At this length, those that are done are taken out.
    prune_at: usize,
}

impl Effects {
    pub(crate) fn new(
        runner: Arc<dyn EffectRunner>,
        inbox: Inbox,
        health: Health,
        roster: &Roster,
        observer: &Observer,
    ) -> Self {
        Self {
            runner,
            inbox,
            health,
            watch: EffectWatch::new(roster),
            observer: observer.clone(),
            runtime: None,
            wanted: BTreeMap::new(),
            prune_at: 0,
        }
    }

    pub(crate) fn start(
        &mut self,
        actor: ActorId,
        owner: (Address, Option<String>),
        effect: EffectId,
        (work, trace): (Message, Option<Trace>),
    ) -> io::Result<()> {
        self.watch.note_start(&owner.0, owner.1.as_deref(), &work.name);
        let watch = self.watch.clone();
        let runtime = match &self.runtime {
            Some(runtime) => runtime,
            None => self.runtime.insert(
                Builder::new_multi_thread()
                    .worker_threads(THREADS)
                    .max_blocking_threads(MOST_THREADS)
                    .thread_name("effects")
                    .thread_stack_size(STACK_BYTES)
                    .on_thread_start(move || watch.begin_thread())
                    .on_thread_stop(EffectWatch::end_thread)
                    .enable_all()
                    .build()?,
            ),
        };
        let runner = (self.runner.clone(), self.watch.clone(), self.observer.clone());
        let (inbox, health) = (self.inbox.clone(), self.health.clone());
        if self.wanted.len() >= self.prune_at {
            self.wanted.retain(|_, it| !it.is_closed());
            self.prune_at = 2 * self.wanted.len();
        }
        let (wanted, dropped) = oneshot::channel();
        self.wanted.insert((actor, effect), wanted);
        runtime.spawn(async move {
            let report = |failure| health.note_effect((actor, effect), Some(failure));
            let result =
                run_until_done(runner, owner, effect, (work, trace), report, dropped).await;
            health.note_effect((actor, effect), None);
            if let Some((result, trace)) = result {
                inbox.post(Input::Event(Event::EffectDone { actor, effect, result, trace }));
            }
        });
        Ok(())
    }

    /// Gives up the effects of actors that have left.
    pub(crate) fn drop_all(&mut self, range: Range) {
        let keys = (range.first, EffectId(0))..=(range.last, EffectId(u128::MAX));
        self.wanted.extract_if(keys, |_, _| true).for_each(drop);
    }
}

impl Drop for Effects {
    /// The node doesn't wait for running effects. One that is cut short runs again on its actor's
    /// new node.
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

/// Returns nothing if the effect is `dropped` between two tries.
async fn run_until_done(
    (runner, watch, observer): (Arc<dyn EffectRunner>, EffectWatch, Observer),
    (actor, player): (Address, Option<String>),
    effect: EffectId,
    (work, trace): (Message, Option<Trace>),
    report: impl Fn(String),
    mut dropped: oneshot::Receiver<()>,
) -> Option<(Message, Option<Trace>)> {
    let mut pause = FIRST_RETRY;
    loop {
        let attempt = (runner.clone(), watch.clone(), actor.clone(), player.clone(), work.clone());
        let observed = EffectObserver::begin(&observer, &actor, &work.name, trace.as_ref());
        let task = tokio::spawn(observed.in_scope(async move {
            let (runner, watch, actor, player, work) = attempt;
            let name = work.name.clone();
            let future = async { runner.run(actor.clone(), effect, work).await };
            watch.run(&actor, player.as_deref(), &name, future).await
        }));
        let result = task.await;
        let trace = observed.end(result.is_err());
        match result {
            Ok(result) => return Some((result, trace)),
            Err(why) if why.is_panic() => {
                tracing::error!(%actor, work = work.name, %why, ?pause, "an effect will run again");
                if pause >= WORRYING_RETRY {
                    report(format!(
                        "{:?} of {actor}: {}",
                        work.name,
                        decant_core::api::quoting::of_the_game(why)
                    ));
                }
            }
            Err(_) => {}
        }
        timeout(pause, &mut dropped).await.err()?;
        pause = (pause * 2).min(SLOWEST_RETRY);
    }
}
