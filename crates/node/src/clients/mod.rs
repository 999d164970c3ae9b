//! The threads that serve clients' sockets.
//!
//! System calls and TLS for clients are over half of a node's work. Apart from the event loop, they
//! neither wait for a turn nor delay a commit, and a ping is answered however busy the actors are.
//!
//! The connections are divided by their subjects, with about one `wing` for each core. Each wing has a `thread`,
//! but any thread may serve any wing, and while there is little to do the first serves all (`spread`). The loop
//! and a wing trade batches through two queues, each of which keeps its order.

mod calls;
mod held;
mod logins;
mod mailboxes;
mod meters;
mod pulse;
mod reading;
mod spread;
mod thread;
mod translator;
mod wing;

use std::{thread::JoinHandle, time::Instant};

use decant_core::{
    api::{
        beat::Beat,
        client::ClientAction,
        door::{DoorAction, Ownership},
        trust::Trust,
    },
    ids::ConnectionId,
};
use decant_credentials::Keys;
use decant_edge::{Certificate, wing_of};

pub(crate) use self::{
    logins::{Fetched, Logins},
    mailboxes::Commands,
    meters::Meters,
    thread::{ClientThreads, SOCKET_TOKENS},
    translator::Translator,
};
use self::{pulse::Pulse, translator::Admitted};
use crate::tuning::clients::{COMMANDS_PER_BUNDLE, COMMANDS_WORTH_A_THREAD};

pub(crate) enum EdgeCommand {
    Client(ConnectionId, ClientAction),
    Door(Ownership, DoorAction),
    /// The loop had asked for so many of the doors' actions before the commands that follow.
    After(u64),
    /// The first wing passes a connection on.
    Admitted(Box<Admitted>),
    RefuseClients,
    CloseEntrance,
    OpenEntrance,
    HoldLargeMessages(bool),
    /// The door's certificate was replaced.
    Certificate(Certificate),
    /// The cluster's own keys for tokens were read again, with the rest of its credentials.
    TokenKeys(Box<(Option<Keys>, Trust)>),
    ProviderKeys(Fetched),
}

/// The event loop's handle on the threads. Dropping it closes every connection.
pub(crate) struct Clients {
    /// One for each wing.
    outboxes: Vec<Outbox>,
    door_actions: u64,
    commands: Commands,
    pulse: Pulse,
    /// What the threads were last told.
    beat: Beat,
    threads: Vec<JoinHandle<()>>,
}

/// A wing's commands of this pass.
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

impl Clients {
    pub(crate) fn command(&mut self, command: EdgeCommand) {
        match command {
            EdgeCommand::Client(connection, _) => {
                let outbox = &mut self.outboxes[wing_of(connection)];
                if std::mem::replace(&mut outbox.after, self.door_actions) != self.door_actions {
                    outbox.push(EdgeCommand::After(self.door_actions));
                }
                outbox.push(command);
            }
            EdgeCommand::HoldLargeMessages(holds) => {
                let outboxes = self.outboxes.iter_mut();
                outboxes.for_each(|it| it.push(EdgeCommand::HoldLargeMessages(holds)));
            }
            _ => {
                self.door_actions += u64::from(matches!(command, EdgeCommand::Door(..)));
                self.outboxes[0].push(command);
            }
        }
    }

    pub(crate) fn follow(&mut self, beat: Beat) {
        if std::mem::replace(&mut self.beat, beat) != beat {
            *self.commands.beat.lock() = beat;
        }
    }

    /// Ends a pass of the event loop. The first wing gets its commands last, so that a door that freezes a
    /// connection finds all that was sent to it.
    pub(crate) fn flush(&mut self, now: Instant) {
        self.pulse.beat(now);
        for (wing, outbox) in self.outboxes.iter_mut().enumerate().rev() {
            if outbox.count > 0 {
                outbox.bundle();
                self.commands.leave(wing, outbox.bundles.drain(..));
            }
        }
        for (wing, outbox) in self.outboxes.iter_mut().enumerate() {
            match std::mem::take(&mut outbox.count) {
                0 => {}
                1..COMMANDS_WORTH_A_THREAD => self.commands.call_attendant(wing),
                _ => self.commands.call_own_thread(wing),
            }
        }
    }
}

impl Drop for Clients {
    fn drop(&mut self) {
        self.flush(Instant::now());
        self.commands.stop();
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}
