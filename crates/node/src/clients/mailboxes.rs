//! How commands reach a wing, and how its thread learns of them.

use std::sync::Arc;

use decant_core::api::beat::Beat;
use parking_lot::Mutex;

use super::{EdgeCommand, spread::Spread};
use crate::inbox::Queue;

pub(crate) type Commands = Arc<Mailboxes>;

/// What a thread is woken for.
#[derive(Clone, Copy)]
pub(super) enum Call {
    Serve(usize),
    /// The wings are spread over more or fewer threads now.
    Respread,
    Stop,
}

pub(crate) struct Mailboxes {
    /// Commands travel in small lists, each of which is freed once it is carried out. One list for all would
    /// keep the room of its longest burst.
    of_wings: Vec<Mutex<Vec<Vec<EdgeCommand>>>>,
    of_threads: Vec<Queue<Call>>,
    pub(super) spread: Spread,
    pub(super) beat: Mutex<Beat>,
}

impl Mailboxes {
    pub(super) fn new(of_threads: Vec<Queue<Call>>, least_threads: usize, beat: Beat) -> Self {
        Self {
            of_wings: of_threads.iter().map(|_| Mutex::default()).collect(),
            spread: Spread::new(least_threads, of_threads.len()),
            of_threads,
            beat: Mutex::new(beat),
        }
    }

    pub(super) fn wings(&self) -> usize {
        self.of_wings.len()
    }

    pub(crate) fn post_to_all(&self, command: impl Fn() -> EdgeCommand) {
        (0..self.wings()).rev().for_each(|wing| self.post(wing, command()));
    }

    pub(super) fn post(&self, wing: usize, command: EdgeCommand) {
        self.leave(wing, [vec![command]]);
        self.call_attendant(wing);
    }

    /// Adds commands, and calls nobody.
    pub(super) fn leave(&self, wing: usize, bundles: impl IntoIterator<Item = Vec<EdgeCommand>>) {
        self.of_wings[wing].lock().extend(bundles);
    }

    pub(super) fn take(&self, wing: usize) -> Vec<Vec<EdgeCommand>> {
        std::mem::take(&mut *self.of_wings[wing].lock())
    }

    pub(super) fn call_attendant(&self, wing: usize) {
        self.of_threads[self.spread.attendant(wing)].post(Call::Serve(wing));
    }

    pub(super) fn call_own_thread(&self, wing: usize) {
        self.of_threads[wing].post(Call::Serve(wing));
    }

    pub(super) fn call_all(&self, call: Call) {
        self.of_threads.iter().for_each(|queue| queue.post(call));
    }

    pub(super) fn stop(&self) {
        self.call_all(Call::Stop);
    }
}
