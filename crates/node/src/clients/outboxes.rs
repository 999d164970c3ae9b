//! Gathers one thread's commands for the wings, until its pass ends.

use decant_edge::wing_of;

use super::{Commands, EdgeCommand};
use crate::tuning::clients::{COMMANDS_PER_BUNDLE, COMMANDS_WORTH_A_THREAD};

pub(super) struct Outboxes {
    of_wings: Vec<Outbox>,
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
    /// The count of the doors' actions that the wing was last told.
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
        let of_wings = (0..commands.wings()).map(|_| Outbox::default()).collect();
        Self { of_wings, door_actions: 0, commands }
    }

    pub(super) fn push(&mut self, command: EdgeCommand) {
        match command {
            EdgeCommand::Client(connection, _) => {
                let outbox = &mut self.of_wings[wing_of(connection)];
                if std::mem::replace(&mut outbox.after, self.door_actions) != self.door_actions {
                    outbox.push(EdgeCommand::After(self.door_actions));
                }
                outbox.push(command);
            }
            EdgeCommand::ReadOn(connection) => self.of_wings[wing_of(connection)].push(command),
            EdgeCommand::HoldLargeMessages(holds) => {
                let outboxes = self.of_wings.iter_mut();
                outboxes.for_each(|it| it.push(EdgeCommand::HoldLargeMessages(holds)));
            }
            _ => {
                self.door_actions += u64::from(matches!(command, EdgeCommand::Door(..)));
                self.of_wings[0].push(command);
            }
        }
    }

    /// Puts the commands on their way. The first wing gets its own last, so that a door that freezes a
    /// connection finds all that was sent to it.
    pub(super) fn leave(&mut self) {
        for (wing, outbox) in self.of_wings.iter_mut().enumerate().rev() {
            if outbox.count > 0 {
                outbox.bundle();
                self.commands.leave(wing, outbox.bundles.drain(..));
            }
        }
    }

    /// Wakes the threads for the commands that it has left.
    pub(super) fn call(&mut self) {
        for (wing, outbox) in self.of_wings.iter_mut().enumerate() {
            match std::mem::take(&mut outbox.count) {
                0 => {}
                1..COMMANDS_WORTH_A_THREAD => self.commands.call_attendant(wing),
                _ => self.commands.call_own_thread(wing),
            }
        }
    }
}
