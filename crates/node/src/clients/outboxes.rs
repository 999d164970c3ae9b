//! Gathers one thread's commands for the partitions, until its pass ends.

use decant_edge::partition_of;

use super::{Commands, EdgeCommand};
use crate::tuning::clients::{COMMANDS_PER_BUNDLE, COMMANDS_WORTH_A_THREAD};

pub(super) struct Outboxes {
    of_partitions: Vec<Outbox>,
    /// Only the loop has any. The commands of its assistant come after the count that the loop told last.
    door_actions: u64,
    commands: Commands,
}

#[derive(Default)]
struct Outbox {
    /// The lists that are full, and the last one.
    bundles: Vec<Vec<EdgeCommand>>,
    pending: Vec<EdgeCommand>,
    count: usize,
    /// The count of the doors' actions that the partition was last told.
    after: u64,
}

impl Outbox {
    fn push(&mut self, command: EdgeCommand) {
        self.pending.push(command);
        self.count += 1;
        if self.pending.len() == COMMANDS_PER_BUNDLE {
            self.bundle();
        }
    }

    #[allow(
        clippy::drain_collect,
        reason = "the copy has no spare room, and the list keeps its own"
    )]
    fn bundle(&mut self) {
        if !self.pending.is_empty() {
            self.bundles.push(self.pending.drain(..).collect());
        }
    }
}

impl Outboxes {
    pub(super) fn new(commands: Commands) -> Self {
        let of_partitions = (0..commands.partitions()).map(|_| Outbox::default()).collect();
        Self { of_partitions, door_actions: 0, commands }
    }

    pub(super) fn push(&mut self, command: EdgeCommand) {
        match command {
            EdgeCommand::Client(connection, _) => {
                let outbox = &mut self.of_partitions[partition_of(connection)];
                if std::mem::replace(&mut outbox.after, self.door_actions) != self.door_actions {
                    outbox.push(EdgeCommand::After(self.door_actions));
                }
                outbox.push(command);
            }
            EdgeCommand::ReadOn(connection) => {
                self.of_partitions[partition_of(connection)].push(command)
            }
            EdgeCommand::HoldLargeMessages(holds) => {
                let outboxes = self.of_partitions.iter_mut();
                outboxes.for_each(|it| it.push(EdgeCommand::HoldLargeMessages(holds)));
            }
            _ => {
                self.door_actions += u64::from(matches!(command, EdgeCommand::Door(..)));
                self.of_partitions[0].push(command);
            }
        }
    }

    /// Puts the commands on their way. The first partition gets its own last, so that a door that freezes a
    /// connection finds all that was sent to it.
    pub(super) fn leave(&mut self) {
        for (partition, outbox) in self.of_partitions.iter_mut().enumerate().rev() {
            if outbox.count > 0 {
                outbox.bundle();
                self.commands.leave(partition, outbox.bundles.drain(..));
            }
        }
    }

    /// Wakes the threads for the commands that it has left.
    pub(super) fn call(&mut self) {
        for (partition, outbox) in self.of_partitions.iter_mut().enumerate() {
            match std::mem::take(&mut outbox.count) {
                0 => {}
                1..COMMANDS_WORTH_A_THREAD => self.commands.call_attendant(partition),
                _ => self.commands.call_own_thread(partition),
            }
        }
    }
}
