//! A process's other threads: one for each partition, and one for its doors. Each is late by itself.

use std::collections::VecDeque;

use decant_core::Partition;
use decant_core::api::door::DoorAction::{self, Freeze, Release, Restore, Wake, Yield};
use decant_core::api::door::Ownership;
use decant_core::driver::Event;
use decant_core::ids::NodeId;

use super::{Happening, Host, World};
use crate::agenda::Micros;
use crate::check::Verdict;

pub(super) struct Threads {
    partitions: Vec<(Partition, VecDeque<Event>)>,
    doors: VecDeque<(Ownership, DoorAction)>,
    /// When each partition next runs, and last when the doors do.
    wake_at: Vec<Micros>,
}

impl Threads {
    pub(super) fn new(partitions: impl Iterator<Item = Partition>) -> Self {
        let partitions = Vec::from_iter(partitions.map(|it| (it, VecDeque::new())));
        Self {
            wake_at: vec![Micros::MAX; partitions.len() + 1],
            partitions,
            doors: VecDeque::new(),
        }
    }
}

impl World {
    fn threads(&mut self, host: Host) -> Option<&mut Threads> {
        self.machines[host].process.as_mut().map(|it| &mut it.threads)
    }

    /// The partition of a machine's process for the subjects with this lot.
    pub(super) fn partition_for(&mut self, host: Host, lot: u8) -> usize {
        usize::from(lot) % self.threads(host).map_or(1, |it| it.partitions.len())
    }

    pub(super) fn post_to_partition(&mut self, host: Host, number: usize, event: Event) {
        let Some(threads) = self.threads(host) else { return };
        threads.partitions[number].1.push_back(event);
        self.wake_thread(host, number);
    }

    pub(super) fn post_to_doors(&mut self, host: Host, ownership: Ownership, action: DoorAction) {
        let Some(threads) = self.threads(host) else { return };
        threads.doors.push_back((ownership, action));
        let number = threads.partitions.len();
        self.wake_thread(host, number);
    }

    pub(super) fn lag_of_a_thread(&mut self) -> Micros {
        let longest = if self.rng.u8(..8) == 0 { self.plan.thread_lag } else { 0 };
        self.rng.u64(..=longest.max(100))
    }

    /// Nothing hurries a thread that is late already.
    fn wake_thread(&mut self, host: Host, number: usize) {
        if self.threads(host).is_some_and(|it| it.wake_at[number] == Micros::MAX) {
            let time = self.now() + self.lag_of_a_thread();
            let time = time.max(self.machines[host].paused_until);
            let process = self.machines[host].process.as_mut().expect("it is running");
            process.threads.wake_at[number] = time;
            self.agenda.at(time, Happening::Thread(process.id, number));
        }
    }

    pub(super) fn run_thread(&mut self, node: NodeId, number: usize) -> Verdict {
        let Some(host) = self.host_of(node) else { return Ok(()) };
        let threads = self.threads(host).expect("it is running");
        threads.wake_at[number] = Micros::MAX;
        let is_partition = number < threads.partitions.len();
        if self.is_paused(host) {
            self.wake_thread(host, number);
            return Ok(());
        } else if is_partition {
            return self.serve_partition(host, number);
        }
        // An ambush may end the process between two actions.
        while self.host_of(node).is_some()
            && !self.is_paused(host)
            && let Some((ownership, action)) =
                self.threads(host).and_then(|it| it.doors.pop_front())
        {
            let moves_sockets = matches!(action, Freeze(_) | Restore(_) | Release | Wake | Yield);
            self.work_door(node, ownership, action)?;
            if moves_sockets {
                self.ambush(host, None)?;
            }
        }
        if self.threads(host).is_some_and(|it| !it.doors.is_empty()) {
            self.wake_thread(host, number);
        }
        Ok(())
    }

    /// One pass of a partition, on its own thread or on that of the doors.
    pub(super) fn serve_partition(&mut self, host: Host, number: usize) -> Verdict {
        let Some(process) = &self.machines[host].process else { return Ok(()) };
        let (id, now) = (process.id, self.clocks(host, process.uptime));
        let threads = self.threads(host).expect("it is running");
        for event in std::mem::take(&mut threads.partitions[number].1) {
            self.detail(|| format!("n{host}/{number} <- {event:?}"));
            self.threads(host).expect("it is running").partitions[number].0.handle(now, event);
        }
        let partition = &mut self.threads(host).expect("it is running").partitions[number].0;
        partition.advance(now);
        let actions = Vec::from_iter(std::iter::from_fn(|| partition.poll_action()));
        if partition.has_work() {
            self.wake_thread(host, number);
        }
        self.perform_all(host, id, actions)
    }
}
