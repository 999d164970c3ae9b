//! What a session falls behind because its holder is late, and not because its client is slow.
//!
//! Those *arrears* don't count against its actor's [retention](super::retention). Memory has an end, though. So before
//! they would close a reader, the actor waits, and with it all who cause its pushes.
//!
//! It waits for the node, and never for the client. A holder fetches what a channel lacks in portions, one for each of
//! its round trips. A session is *awaited* only while it confirms a portion in every few of those.
//!
//! All that has waited with the actor would then run at once, and outrun every reader. So it *catches up* for as long
//! again, in which each holder counts as barely late. It gets more time for as long as it gains on its timers. Those
//! also tell its next owner how far behind it is.

use std::time::Duration;

use super::session::Session;
use super::sessions::Sessions;
use crate::actor::turns::run::Run;
use crate::actor::{Actor, Hold, Setup};
use crate::api::tuning::actors::TIME_FOR_LATE_MAIL;
use crate::api::tuning::credit::{LAGS_PER_PORTION, RETENTIONS_FOR_LATE_NODES};
use crate::api::tuning::limits::MAX_RUNTIME_BYTES;
use crate::api::tuning::liveness::TICK;
use crate::api::tuning::mail::{LATE_ECHO, STANDSTILL};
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
    /// How overdue its timers were when it last got time to catch up.
    overdue: Duration,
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

impl Sessions {
    /// Whether so many `bytes` are kept for a client whose living holder has yet to attach to this owner.
    fn owes_an_awaited_holder(&self, bytes: usize, setup: &Setup) -> bool {
        let is_to_come = |it: &Session| {
            it.awaits_holder()
                && it.is_open()
                && !it.is_away()
                && !setup.dead.contains(&it.holder.node)
        };
        self.all.current().values().any(|it| is_to_come(it) && it.unread.bytes(&self.feed) > bytes)
    }
}

impl Actor {
    /// On its first visit here, has it catch up if an earlier owner has left it overdue timers or arrears.
    pub(in crate::actor) fn inherit_wait(&mut self, run: &Run) {
        if std::mem::replace(&mut self.has_inherited_wait, true) || !self.has_sessions() {
            return;
        }
        let (setup, overdue) = (run.runner.setup, self.overdue(run.time));
        if overdue > STANDSTILL
            || self.runtime.sessions.owes_an_awaited_holder(setup.retention.push_bytes, setup)
        {
            let catches_up_until = run.now + overdue.max(TIME_FOR_LATE_MAIL);
            let (look_at, counted_at) = (Some(run.time), run.now);
            self.wait = Some(Box::new(Wait { look_at, counted_at, catches_up_until, overdue }));
        }
    }

    fn overdue(&self, time: WallTime) -> Duration {
        self.runtime.next_due().map_or(Duration::ZERO, |(due, _)| time.since(due))
    }

    /// Gives it more time to catch up if it has gained on its timers. Behind a slow client it gains nothing.
    pub(super) fn prolong_catching_up(&mut self, run: &Run) {
        if self.wait.is_none() || self.catches_up(run.now) {
            return;
        }
        let overdue = self.overdue(run.time);
        let has_gained = |it: &Wait| overdue > LATE_ECHO && overdue + LATE_ECHO < it.overdue;
        if let Some(wait) = self.wait.as_deref_mut().filter(|it| has_gained(it)) {
            (wait.catches_up_until, wait.overdue) = (run.now + overdue.max(STANDSTILL), overdue);
        }
    }

    /// Decides whether it waits until its next look, now that it retains `all` these pushes, and `theirs` for the
    /// sessions that are `awaited`.
    pub(super) fn wait_if_need_be(
        &mut self,
        run: &Run,
        (all, theirs): (usize, usize),
        awaited: Option<Awaited>,
    ) {
        let (setup, catches_up) = (run.runner.setup, self.catches_up(run.now));
        let limits = &setup.retention;
        // The rest is for what piles up while a client changes nodes.
        let most = (limits.push_bytes * RETENTIONS_FOR_LATE_NODES).min(MAX_RUNTIME_BYTES / 2);
        let awaited = if catches_up && self.runtime.sessions.owes_an_awaited_holder(most, setup) {
            Some(Awaited::ForItsHolder)
        } else {
            // The time to catch up is lost on a wait that frees little.
            let is_of_use = |it: &Awaited| *it == Awaited::ForItsHolder || theirs > all / 2;
            let is_full = all > most || limits.holds.contains(&Hold::Arrears);
            awaited.filter(|it| is_full && is_of_use(it))
        };
        if awaited.is_none() && !catches_up {
            self.wait = None;
            return;
        }
        let overdue = self.overdue(run.time);
        let wait = self.wait.get_or_insert_default();
        wait.look_at = awaited.and(Some(run.time + TICK));
        if awaited == Some(Awaited::ForItsHolder) {
            let waited = run.now.since(std::mem::replace(&mut wait.counted_at, run.now)).min(TICK);
            wait.catches_up_until = wait.catches_up_until.max(run.now) + waited * 2;
            wait.overdue = overdue;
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
