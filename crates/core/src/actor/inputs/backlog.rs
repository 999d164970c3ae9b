//! How much waits in an actor's mailbox, and the calls to those who found no room.

use crate::actor::{Actor, Report, Setup};
use crate::ids::{ActorId, AddressKey, StreamId};
use crate::mail::{News, Numbered, Origin, Outgoing};
use crate::time::{Instant, WallTime};

/// The kinds of mail that wait for an actor's turns. One that is long holds up no other.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Backlog {
    Messages,
    Letters,
    Postponed,
}

impl Backlog {
    pub(crate) const ALL: [Self; 3] = [Self::Messages, Self::Letters, Self::Postponed];
}

impl Actor {
    /// Has gateways send again what found no room, once there is some.
    pub(in crate::actor) fn call_back_the_turned_away(
        &mut self,
        setup: &Setup,
        now: Instant,
        report: &mut Report,
    ) {
        let bytes = setup.tuning.credit.mailbox_bytes;
        let half = bytes / 2;
        if !self.mailbox.line.is_empty() && self.mailbox.from_clients.fill(bytes) <= half {
            let mut line = std::mem::take(&mut self.mailbox.line);
            for id in line.call((half, usize::MAX), now, |it| self.awaited_since(it)) {
                let out = &mut report.outputs;
                self.runtime.sessions.with(id, |it, feed| it.tell(feed, News::Reattach, out));
            }
            self.mailbox.line = line;
        }
    }

    /// If this message has yet to come and still can, when its session was last served. Streams are
    /// all equal in that.
    pub(crate) fn awaited_since(&self, Numbered { origin, seq, .. }: Numbered) -> Option<WallTime> {
        let it = match origin {
            Origin::Session(id) => self.runtime.sessions.get(id)?,
            Origin::Stream(id) => {
                return (self.runtime.letters.taken(id) < seq).then(WallTime::default);
            }
        };
        (it.is_open() && !it.is_away() && it.taken() < seq).then_some(it.ran_at)
    }

    pub(crate) fn call_back_writer(
        &mut self,
        key: AddressKey,
        stream: (ActorId, StreamId),
        out: &mut Vec<Outgoing>,
    ) {
        let (letters, mut post) = self.runtime.post(key, out);
        letters.call_back(&mut post, stream);
    }

    pub(crate) fn backlog_bytes(&self, backlog: Backlog) -> usize {
        match backlog {
            Backlog::Messages => self.mailbox.from_clients.bytes,
            Backlog::Letters => self.mailbox.from_within.bytes,
            Backlog::Postponed => self.mailbox.postponed.values().map(|it| it.bytes).sum(),
        }
    }

    /// In ascending order.
    pub(crate) fn postponed_origins(&self) -> impl Iterator<Item = Origin> {
        self.mailbox.postponed.keys().copied()
    }
}
