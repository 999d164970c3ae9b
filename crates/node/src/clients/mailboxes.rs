//! How commands reach a partition, and how its thread learns of them.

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
    /// The partitions are spread over more or fewer threads now.
    Respread,
    Stop,
}

pub(crate) struct Mailboxes {
    /// Commands travel in small lists, each of which is freed once it is carried out. One list for all would
    /// keep the room of its longest burst.
    of_partitions: Vec<Mutex<Vec<Vec<EdgeCommand>>>>,
    of_threads: Vec<Queue<Call>>,
    pub(super) spread: Spread,
    pub(super) beat: Mutex<Beat>,
}

impl Mailboxes {
    pub(super) fn new(of_threads: Vec<Queue<Call>>, least_threads: usize, beat: Beat) -> Self {
        Self {
            of_partitions: of_threads.iter().map(|_| Mutex::default()).collect(),
            spread: Spread::new(least_threads, of_threads.len()),
            of_threads,
            beat: Mutex::new(beat),
        }
    }

    pub(super) fn partitions(&self) -> usize {
        self.of_partitions.len()
    }

    pub(crate) fn post_to_all(&self, command: impl Fn() -> EdgeCommand) {
        (0..self.partitions()).rev().for_each(|partition| self.post(partition, command()));
    }

    pub(super) fn post(&self, partition: usize, command: EdgeCommand) {
        self.leave(partition, [vec![command]]);
        self.call_attendant(partition);
    }

    /// Adds commands, and calls nobody.
    pub(super) fn leave(
        &self,
        partition: usize,
        bundles: impl IntoIterator<Item = Vec<EdgeCommand>>,
    ) {
        self.of_partitions[partition].lock().extend(bundles);
    }

    pub(super) fn take(&self, partition: usize) -> Vec<Vec<EdgeCommand>> {
        std::mem::take(&mut *self.of_partitions[partition].lock())
    }

    pub(super) fn call_attendant(&self, partition: usize) {
        self.of_threads[self.spread.attendant(partition)].post(Call::Serve(partition));
    }

    pub(super) fn call_own_thread(&self, partition: usize) {
        self.of_threads[partition].post(Call::Serve(partition));
    }

    pub(super) fn call_all(&self, call: Call) {
        self.of_threads.iter().for_each(|queue| queue.post(call));
    }

    pub(super) fn stop(&self) {
        self.call_all(Call::Stop);
    }
}
