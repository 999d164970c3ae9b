//! Giving the hosts threads of their own.

use super::Node;
use crate::hosts::{Batch, HostPartition, Orders};
use crate::time::Now;

impl Node {
    /// How many hosts it has. It drives them itself, unless they are lent.
    pub fn host_count(&self) -> usize {
        self.cx.config.tuning.hosts.count
    }

    /// Leaves the host with this number to the driver, unless that has it already.
    pub fn lend_host(&mut self, number: usize) -> Option<Box<HostPartition>> {
        self.hosts.lend(number)
    }

    /// What the lent hosts must be given, by their numbers. The driver asks after an [`advance`](Self::advance),
    /// before it hands in any other event.
    pub fn orders_for_hosts(&mut self) -> Vec<(usize, Orders)> {
        self.hosts.orders_for_lent(&self.cx)
    }

    /// Takes in what a lent host has done.
    pub fn hear_host(&mut self, now: Now, batch: Batch) {
        self.begin_event(now);
        self.hosts.hear_lent(&mut self.cx, &mut self.log, batch);
    }

    /// Has a lent host's next orders be [its last](HostPartition::is_recalled).
    pub fn recall_host(&mut self, number: usize) {
        self.hosts.recall(number);
    }

    /// Drives a recalled host itself again.
    pub fn take_back(&mut self, host: Box<HostPartition>) {
        self.hosts.take_back(host);
        self.cx.wake_now();
    }
}
