//! What a session falls behind because its holder is late, and not because its client is slow.
//!
//! Those *arrears* don't count against its actor's [retention](super::retention). Memory has an end, though. So before
//! they would close a reader, the actor waits, and with it all who cause its pushes.
//!
//! It waits for the node, and never for the client. A holder fetches what a channel lacks in portions, one for each of
//! its round trips. A session is *awaited* only while it confirms a portion in every few of those.
//!
//! All that has waited with the actor would then run at once, and outrun every reader. So it *catches up* for as long
//! again, in which each holder counts as barely late.

use super::session::Session;
use crate::actor::turns::run::Run;
use crate::actor::{Actor, Hold, Setup, Weights};
use crate::api::tuning::credit::{LAGS_PER_PORTION, RETENTIONS_FOR_LATE_NODES};
use crate::api::tuning::limits::MAX_RUNTIME_BYTES;
use crate::api::tuning::liveness::TICK;
use crate::api::tuning::mail::LATE_ECHO;
use crate::time::{Instant, WallTime};

#[derive(Debug, Default)]
pub(in crate::actor) struct Arrears {
    bytes: usize,
    /// All that was unread at the last look.
    unread: usize,
    /// When a look last found that it had confirmed a portion, or lacked none, and what it has confirmed since.
    kept_up_at: Instant,
    pub(super) confirmed: usize,
    awaited_until: Instant,
}

/// Why an actor would wait for a session.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Awaited {
    AfterAWait,
    ForItsHolder,
}

/// An actor's wait for its sessions' holders, and the time after it.
#[derive(Debug, Default)]
pub(in crate::actor) struct Wait {
    /// While it waits, when it looks at its sessions again.
    look_at: Option<WallTime>,
    counted_at: Instant,
    catches_up_until: Instant,
}

impl Arrears {
    /// They aren't stored. But an earlier owner has left so many `bytes` unread only if they were arrears.
    pub(in crate::actor) fn inherit(&mut self, bytes: usize, setup: &Setup) {
        if bytes > setup.retention.push_bytes {
            *self = Self { bytes, unread: bytes, ..Self::default() };
        }
    }
}

impl Session {
    /// Returns its arrears, given its `unread` pushes, and whether it is awaited.
    pub(super) fn count_arrears(
        &mut self,
        unread: usize,
        setup: &Setup,
        (now, catches_up): (Instant, bool),
    ) -> (usize, Option<Awaited>) {
        let (limits, holder) =
            (&setup.retention, Some(self.holder.node).filter(|_| !self.is_away()));
        let lag = holder.and_then(|it| limits.lags.get(&it)).filter(|_| self.is_attached());
        let portion = (setup.tuning.credit.paid_resend_bytes as usize).min(limits.push_bytes / 2);
        let it = &mut self.arrears;
        if it.confirmed >= portion || it.unread <= portion || it.kept_up_at == Instant::default() {
            (it.kept_up_at, it.confirmed) = (now, 0);
        }
        let due = it.kept_up_at + *lag.unwrap_or(&LATE_ECHO) * LAGS_PER_PORTION;
        // A client that has just left a late node keeps the time that it had there.
        it.awaited_until = if lag.is_some() { due } else { due.max(it.awaited_until) };
        let awaited = match lag {
            _ if now > it.awaited_until => None,
            Some(_) => Some(Awaited::ForItsHolder),
            None => holder.filter(|_| catches_up).and(Some(Awaited::AfterAWait)),
        };
        let is_late =
            awaited.is_some() || holder.is_some_and(|it| limits.late_holders.contains(&it));
        let growth = unread.saturating_sub(std::mem::replace(&mut it.unread, unread));
        it.bytes = unread.min(it.bytes + if is_late { growth } else { 0 });
        (it.bytes, awaited.filter(|_| it.bytes > 0))
    }
}

impl Actor {
    /// Decides whether it waits until its next look, now that it retains `all` this.
    pub(super) fn wait_if_need_be(&mut self, run: &Run, all: Weights, awaited: Option<Awaited>) {
        let limits = &run.runner.setup.retention;
        // The rest is for what piles up while a client changes nodes.
        let most = (limits.push_bytes * RETENTIONS_FOR_LATE_NODES).min(MAX_RUNTIME_BYTES / 2);
        let awaited =
            awaited.filter(|_| all.pushes > most || limits.holds.contains(&Hold::Arrears));
        if awaited.is_none() && !self.catches_up(run.now) {
            self.wait = None;
            return;
        }
        let wait = self.wait.get_or_insert_default();
        wait.look_at = awaited.and(Some(run.time + TICK));
        if awaited == Some(Awaited::ForItsHolder) {
            let waited = run.now.since(std::mem::replace(&mut wait.counted_at, run.now)).min(TICK);
            wait.catches_up_until = wait.catches_up_until.max(run.now) + waited * 2;
        }
    }

    pub(super) fn catches_up(&self, now: Instant) -> bool {
        self.wait.as_ref().is_some_and(|it| now < it.catches_up_until)
    }

    /// While it waits, when it looks at its sessions again.
    pub(in crate::actor) fn end_of_wait(&self) -> Option<WallTime> {
        self.wait.as_ref()?.look_at
    }

    /// Returns whether it has waited until this `time`, and must look again.
    pub(in crate::actor) fn end_wait(&mut self, time: WallTime) -> bool {
        self.wait.as_mut().is_some_and(|it| it.look_at.take_if(|at| *at <= time).is_some())
    }

    /// Whether it runs no turn for now. Presence and the close of a slow client are due whoever waits.
    pub(in crate::actor) fn waits_for_holders(&self) -> bool {
        self.end_of_wait().is_some() && !self.mailbox.sheds() && !self.mailbox.has_news()
    }
}
