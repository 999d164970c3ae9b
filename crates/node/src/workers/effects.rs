//! Shows the watchdog which effect a thread runs.

use std::{cell::RefCell, mem::ManuallyDrop};

use decant_wire::Address;

use super::{
    Roster, aborts,
    thread::{Call, Watched},
};

thread_local! {
    /// It has no destructor, since `exit` would run that before it can be caught.
    static WATCHED: RefCell<Option<ManuallyDrop<Watched>>> = const { RefCell::new(None) };
}

/// The watchdog's hold on the threads of effects.
#[derive(Clone)]
pub(crate) struct EffectWatch(pub(crate) Roster);

impl EffectWatch {
    pub(crate) fn begin_thread(&self) {
        match Watched::new(&self.0, true) {
            Ok(watched) => WATCHED.set(Some(ManuallyDrop::new(watched))),
            Err(why) => tracing::warn!(%why, "an effect that aborts on this thread isn't caught"),
        }
    }

    pub(crate) fn end_thread() {
        drop(WATCHED.take().map(ManuallyDrop::into_inner));
    }

    /// Runs one step of an effect.
    pub(crate) fn run<T>(&self, actor: &Address, task: &str, step: impl FnOnce() -> T) -> T {
        /// A step may panic.
        struct Leave;

        impl Drop for Leave {
            fn drop(&mut self) {
                note(|call| call.actor = None);
            }
        }

        let enter = |call: &mut Call| {
            call.number += 1;
            call.actor = Some(actor.clone());
            task.clone_into(&mut call.task);
        };
        note(enter);
        // Nothing says who has spawned a task. If one aborts, it was most likely the effect before.
        if !aborts::was_caught() {
            enter(&mut self.0.last_effect());
        }
        let _leave = Leave;
        step()
    }
}

fn note(change: impl FnOnce(&mut Call)) {
    WATCHED.with_borrow(|watched| watched.as_ref().map(|it| change(&mut it.notes.call())));
}
