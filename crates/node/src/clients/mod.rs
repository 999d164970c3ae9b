//! The threads that serve clients' sockets.
//!
//! System calls and TLS for clients are over half of a node's work. Apart from the event loop, they
//! neither wait for a turn nor delay a commit, and a ping is answered however busy the actors are.
//!
//! The connections are divided by their subjects, with about one `partition` for each core. Each partition has a `thread`,
//! but any thread may serve any partition, and while there is little to do the first serves all (`spread`). The loop
//! and a partition trade batches through two queues, each of which keeps its order. On a busy node the gateway's
//! `assistant` stands between them.

mod assistant;
mod calls;
mod held;
mod logins;
mod mailboxes;
mod meters;
mod outboxes;
mod partition;
mod pulse;
mod reading;
mod spread;
mod thread;
mod translator;

use std::{
    sync::Arc,
    thread::JoinHandle,
    time::{Duration, Instant},
};

use decant_core::{
    Node,
    api::{
        beat::Beat,
        client::ClientAction,
        door::{DoorAction, Ownership},
        trust::Trust,
    },
    ids::ConnectionId,
};
use decant_credentials::Keys;
use decant_edge::Certificate;

use self::{assistant::Line, outboxes::Outboxes, pulse::Pulse, translator::Admitted};
pub(crate) use self::{
    logins::{Fetched, Logins},
    mailboxes::Commands,
    meters::Meters,
    thread::{ClientThreads, SOCKET_TOKENS},
    translator::Translator,
};

pub(crate) enum EdgeCommand {
    Client(ConnectionId, ClientAction),
    Door(Ownership, DoorAction),
    /// The loop has handled all that came of this connection's full read, and has paused it if need be.
    ReadOn(ConnectionId),
    /// The loop had asked for so many of the doors' actions before the commands that follow.
    After(u64),
    /// The first partition passes a connection on.
    Admitted(Box<Admitted>),
    RefuseClients,
    CloseEntrance(Option<Duration>),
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
    outboxes: Outboxes,
    commands: Commands,
    line: Arc<Line>,
    pulse: Pulse,
    /// What the threads were last told.
    beat: Beat,
    threads: Vec<JoinHandle<()>>,
}

impl Clients {
    /// Begins a pass of the event loop, before that looks into its inbox.
    pub(crate) fn begin_pass(&self) {
        if self.are_busy() {
            self.line.prepare();
        }
    }

    /// Whether the loop should leave to other threads all that it can.
    pub(crate) fn are_busy(&self) -> bool {
        self.commands.spread.is_worth_an_assistant()
    }

    pub(crate) fn command(&mut self, command: EdgeCommand) {
        self.outboxes.push(command);
    }

    /// Sends the commands so far, and then lends the node's gateway if the clients are busy.
    pub(crate) fn flush(&mut self, node: &mut Node, now: Instant) {
        if std::mem::replace(&mut self.beat, node.beat()) != self.beat {
            *self.commands.beat.lock() = self.beat;
        }
        self.pulse.beat(now);
        self.outboxes.leave();
        let is_lent = self.are_busy() && node.lend_gateway();
        if !is_lent {
            node.recall_gateway();
        }
        self.line.settle(is_lent);
        self.outboxes.call();
    }
}

impl Drop for Clients {
    fn drop(&mut self) {
        self.outboxes.leave();
        self.outboxes.call();
        self.line.stop();
        self.commands.stop();
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}
