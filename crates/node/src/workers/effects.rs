//! Shows the watchdog which effect a thread runs, and keeps one that hangs from holding up the others.

use std::{
    cell::RefCell,
    collections::HashMap,
    future::poll_fn,
    mem::{self, ManuallyDrop},
    pin::pin,
    sync::{Arc, Mutex, PoisonError, Weak},
    task::Poll,
    time::Instant,
};

use decant_core::api::work::{Caller, effect_task};
use decant_wire::Address;
use tokio::{sync::Semaphore, task::block_in_place};

use super::{
    Roster, aborts,
    thread::{Call, Notes, Owner, Permits, Watched},
};
use crate::tuning::effects::{SLOW_STEP, STEPS_AT_ONCE};

thread_local! {
    /// It has no destructor, since `exit` would run that before it can be caught.
    static WATCHED: RefCell<Option<ManuallyDrop<Watched>>> = const { RefCell::new(None) };
}

/// The watchdog's hold on the threads of effects.
#[derive(Clone)]
pub(crate) struct EffectWatch {
    roster: Roster,
    rations: Arc<Mutex<Rations>>,
}

#[derive(Default)]
struct Rations {
    by_name: HashMap<String, Arc<Semaphore>>,
    /// An owner's effects of one name take their steps in turn, so they hold up only one thread.
    by_owner: HashMap<(Owner, String), Weak<Semaphore>>,
}

impl Rations {
    fn of(&mut self, owner: &Owner, name: &str) -> [Arc<Semaphore>; 2] {
        if self.by_owner.len() == self.by_owner.capacity() {
            self.by_owner.retain(|_, it| it.strong_count() > 0);
            self.by_owner.reserve(self.by_owner.len());
        }
        let known = self.by_owner.entry((owner.clone(), name.into())).or_default();
        let of_owner = known.upgrade().unwrap_or_else(|| Arc::new(Semaphore::new(1)));
        *known = Arc::downgrade(&of_owner);
        let of_name = self
            .by_name
            .entry(name.into())
            .or_insert_with(|| Arc::new(Semaphore::new(STEPS_AT_ONCE)));
        [of_owner, of_name.clone()]
    }
}

impl EffectWatch {
    pub(crate) fn new(roster: &Roster) -> Self {
        Self { roster: roster.clone(), rations: Arc::default() }
    }

    pub(crate) fn begin_thread(&self) {
        match Watched::new(&self.roster, true) {
            Ok(watched) => {
                // Like a worker, it must not take the cores from the loop.
                watched.notes.thread.lower_priority(5);
                WATCHED.set(Some(ManuallyDrop::new(watched)));
            }
            Err(why) => tracing::warn!(%why, "an effect that aborts on this thread isn't caught"),
        }
    }

    pub(crate) fn end_thread() {
        drop(WATCHED.take().map(ManuallyDrop::into_inner));
    }

    /// The protocol starts no effect while its quarantine or its bar holds, so that of any that hangs is
    /// over. One that runs again after a panic shows nothing of the sort.
    pub(crate) fn note_start(&self, actor: &Address, player: Option<&str>, name: &str) {
        self.roster.hung_effects().remove(&(Owner::of(actor, player), effect_task(name)));
    }

    /// Runs an effect. For each of its steps, the runtime goes on with another thread.
    pub(crate) async fn run<T>(
        &self,
        actor: &Address,
        player: Option<&str>,
        name: &str,
        effect: impl Future<Output = T>,
    ) -> T {
        let owner = Owner::of(actor, player);
        let [of_owner, of_name] =
            self.rations.lock().unwrap_or_else(PoisonError::into_inner).of(&owner, name);
        let (task, mut effect) = (effect_task(name), pin!(effect));
        loop {
            let take = async |ration: &Arc<Semaphore>| {
                ration.clone().acquire_owned().await.expect("it is never closed")
            };
            let mut permits =
                Some(Permits { of_owner: take(&of_owner).await, of_name: take(&of_name).await });
            let step = poll_fn(|cx| {
                // The second poll only says that the effect was woken.
                let Some(permits) = permits.take() else { return Poll::Ready(None) };
                block_in_place(|| {
                    self.step((actor, player), &task, permits, || effect.as_mut().poll(cx))
                })
                .map(Some)
            });
            if let Some(result) = step.await {
                return result;
            }
        }
    }

    fn step<T>(
        &self,
        (actor, player): (&Address, Option<&str>),
        task: &str,
        permits: Permits,
        step: impl FnOnce() -> T,
    ) -> T {
        /// A step may panic.
        struct Leave<'a>(&'a Roster, Instant);

        impl Drop for Leave<'_> {
            fn drop(&mut self) {
                let took = self.1.elapsed();
                note(|notes| {
                    // A siege must leave it the time that it is known to need.
                    let slow = (took > SLOW_STEP).then(|| notes.call().handler()).flatten();
                    if let Some(handler) = slow {
                        self.0.rationing(|it| it.note_late_end(handler, took));
                    }
                    let mut call = notes.call();
                    notes.swap_permits(None);
                    let (actor, was_abandoned) =
                        (call.actor.take(), mem::take(&mut call.is_abandoned));
                    if let Some(actor) = actor.filter(|_| was_abandoned) {
                        let owner = Owner::of(&actor, call.player());
                        self.0.hung_effects().remove(&(owner, call.task.clone()));
                    }
                });
            }
        }

        let enter = |call: &mut Call| {
            call.number += 1;
            call.actor = Some(actor.clone());
            task.clone_into(&mut call.task);
            call.set_caller(Caller::Other.set_off_by(player));
        };
        note(|notes| {
            notes.swap_permits(Some(permits));
            enter(&mut notes.call());
        });
        // Nothing says who has spawned a task. If one aborts, it was most likely the effect before.
        if !aborts::was_caught() {
            enter(&mut self.roster.last_effect());
        }
        let _leave = Leave(&self.roster, Instant::now());
        step()
    }
}

fn note(change: impl FnOnce(&Notes)) {
    WATCHED.with_borrow(|watched| watched.as_ref().map(|it| change(&it.notes)));
}
