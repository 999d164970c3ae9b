//! The threads that serve clients' sockets.
//!
//! System calls and TLS for clients are over half of a node's work. Apart from the event loop, they
//! neither wait for a turn nor delay a commit, and a ping is answered however busy the actors are.
//!
//! The connections are divided by their subjects, with about one `partition` for each core. Each partition has a `thread`,
//! but any thread may serve any partition, and while there is little to do the first serves all (`spread`). The loop
//! and a partition trade batches through two queues, each of which keeps its order.

mod calls;
mod held;
mod logins;
mod mailboxes;
mod meters;
mod partition;
mod pulse;
mod reading;
mod spread;
mod thread;
mod translator;

use std::{
    thread::JoinHandle,
    time::{Duration, Instant},
};

use decant_core::{
    api::{
        beat::Beat,
        door::{DoorAction, Ownership},
        trust::Trust,
    },
    driver::Instructions,
};
use decant_credentials::Keys;
use decant_edge::Certificate;

pub(crate) use self::{
    logins::{Fetched, Logins},
    mailboxes::Commands,
    meters::Meters,
    thread::{ClientThreads, SOCKET_TOKENS},
    translator::Translator,
};
use self::{mailboxes::Call, pulse::Pulse, translator::Admitted};

pub(crate) enum EdgeCommand {
    Instruct(Instructions),
    Door(Ownership, DoorAction),
    /// The first partition passes a connection on.
    Admitted(Box<Admitted>),
    RefuseClients,
    CloseEntrance(Option<Duration>),
    OpenEntrance,
    /// The door's certificate was replaced.
    Certificate(Certificate),
    /// The cluster's own keys for tokens were read again, with the rest of its credentials.
    TokenKeys(Box<(Option<Keys>, Trust)>),
    ProviderKeys(Fetched),
}

/// The event loop's handle on the threads. Dropping it closes every connection.
pub(crate) struct Clients {
    commands: Commands,
    /// For each partition that has got commands in this pass, how many deliveries those have.
    uncalled: Vec<Option<usize>>,
    pulse: Pulse,
    /// What the threads were last told.
    beat: Beat,
    threads: Vec<JoinHandle<()>>,
}

impl Clients {
    /// Whether the loop should leave to other threads all that it can.
    pub(crate) fn are_busy(&self) -> bool {
        self.commands.spread.is_busy()
    }

    pub(crate) fn instruct(&mut self, partition: usize, instructions: Instructions) {
        *self.uncalled[partition].get_or_insert(0) += instructions.deliveries;
        self.commands.leave(partition, EdgeCommand::Instruct(instructions));
    }

    /// For the first partition, which has the listeners and the doors.
    pub(crate) fn command(&mut self, command: EdgeCommand) {
        self.uncalled[0].get_or_insert(0);
        self.commands.leave(0, command);
    }

    /// Ends a pass of the loop, and wakes the threads that have got commands.
    pub(crate) fn flush(&mut self, beat: Beat, now: Instant) {
        if std::mem::replace(&mut self.beat, beat) != beat {
            *self.commands.beat.lock() = beat;
        }
        self.pulse.beat(now);
        for (partition, deliveries) in self.uncalled.iter_mut().enumerate() {
            deliveries.take().into_iter().for_each(|count| self.commands.call(partition, count));
        }
    }
}

impl Drop for Clients {
    fn drop(&mut self) {
        self.flush(self.beat, Instant::now());
        self.commands.call_all(Call::Stop);
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}
