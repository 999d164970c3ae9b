//! How much an actor retains of the deliveries that its clients haven't confirmed.
//!
//! A broadcast counts once, however many sessions lack it. When there is too much, the sessions that are
//! furthest behind are closed as too slow. Nothing else closes a channel with that code.
//!
//! Answers don't count towards `retention_bytes`, since their asks wait while a client is behind. Nor does
//! what may have been confirmed before a move. The room that the actor's node has for it is another limit.
//! Answers that fill it make all asks wait, and close only a client that has stopped confirming them.

use decant_wire::{Code, Failure};

use super::run::Run;
use super::sessions::Sessions;
use super::turn::Input;
use super::{Actor, Setup};
use crate::api::tuning::actors::{BYTES_BETWEEN_LOOKS, DEFERRED_ASK_BYTES, TIME_TO_CONFIRM_MS};
use crate::ids::SessionId;

/// What the sessions retained when they were last measured, which takes a look at each of them.
#[derive(Debug, Default)]
pub(super) struct Retained {
    bytes: usize,
    /// The answers among that.
    pub(super) answer_bytes: usize,
    /// About how much has been added and freed since.
    pub(super) turnover: usize,
}

/// What shares are counted for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Limit {
    Memory,
    Room,
    Retention,
}

/// What is retained for one session.
struct Share {
    session: SessionId,
    unread: usize,
    /// What is retained for it alone, beyond its allowance, and how much of the feed it needs.
    own: usize,
    in_feed: usize,
}

impl Actor {
    /// What it retains beyond its sessions' allowances.
    pub(crate) fn retained_bytes(&self) -> usize {
        self.runtime.sessions.retained.bytes
    }

    /// Ends the sessions that are too slow, before anything else runs.
    pub(super) fn shed_slow_clients(&mut self, run: &Run) {
        // Those that an earlier look has found go first, or each would be queued again for each other.
        if self.mailbox.sheds() {
            return;
        }
        let leaves = self.runtime.sessions.too_slow(run.runner.setup, run.room_to_retain);
        leaves.into_iter().rev().for_each(|leave| self.mailbox.from_within.push_front(leave));
    }
}

impl Sessions {
    pub(super) fn is_due_a_look(&self) -> bool {
        self.retained.turnover > BYTES_BETWEEN_LOOKS + 4 * self.all.len()
    }

    /// Measures what is retained, and returns the leaves that bring it within the actor's limit and the node's `room`.
    fn too_slow(&mut self, setup: &Setup, room: usize) -> Vec<Input> {
        self.trim_feed();
        let all = self.shares(setup, Limit::Memory);
        let feed = all.iter().map(|it| it.in_feed).max().unwrap_or(0);
        let bytes = feed + all.iter().map(|it| it.own).sum::<usize>();
        let allowance = setup.tuning.credit.session_allowance_bytes;
        let answers =
            self.all.values_mut().map(|it| it.unread.answer_bytes().saturating_sub(allowance));
        self.retained = Retained { bytes, answer_bytes: answers.sum(), turnover: 0 };
        if bytes <= setup.retention_bytes.min(room) {
            return Vec::new();
        }
        let mut leaves =
            furthest_behind(self.shares(setup, Limit::Retention), setup.retention_bytes);
        if leaves.is_empty() {
            // A node that has no room at all can't wait for anybody.
            leaves = furthest_behind(
                if room == 0 { all } else { self.shares(setup, Limit::Room) },
                room,
            );
        }
        leaves
    }

    /// The shares of the sessions whose holders have had the time to attach.
    fn shares(&mut self, setup: &Setup, limit: Limit) -> Vec<Share> {
        let known = self.all.iter_mut().filter(|(_, it)| !it.awaits_holder());
        let allowance = setup.tuning.credit.session_allowance_bytes;
        let shares = known.map(|(&session, it)| {
            let mut own = it.unread.own_bytes() + it.deferred as usize * DEFERRED_ASK_BYTES;
            let mut in_feed = self.feed.bytes_from(it.unread.needs(&self.feed));
            if limit == Limit::Room && it.stalled_ms <= TIME_TO_CONFIRM_MS {
                own -= it.unread.answer_bytes();
            } else if limit == Limit::Retention {
                own = own.saturating_sub(
                    it.unread.answer_bytes() + it.doubted_bytes.saturating_sub(in_feed),
                );
                in_feed = in_feed.saturating_sub(it.doubted_bytes);
            }
            Share { session, unread: own + in_feed, own: own.saturating_sub(allowance), in_feed }
        });
        shares.filter(|it| it.unread > allowance).collect()
    }
}

/// The leaves of those for whom `limit` has no room, once all who are less far behind have theirs.
fn furthest_behind(mut shares: Vec<Share>, limit: usize) -> Vec<Input> {
    shares.sort_unstable_by_key(|it| (it.unread, it.session));
    let (mut own, mut feed) = (0, 0);
    shares.retain(|it| {
        (own, feed) = (own + it.own, it.in_feed.max(feed));
        own + feed > limit
    });
    let reason =
        format!("its actor retains {limit} bytes of unread deliveries, and it fell further behind");
    let leave = |it: &Share| Input::Leave {
        session: it.session,
        why: Failure::new(Code::TooSlow, &*reason),
    };
    shares.iter().rev().map(leave).collect()
}
