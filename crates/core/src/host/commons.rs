//! The limits that hold for all of a node's hosts together.
//!
//! A pool of credit is one counter. The debts of players, what is retained for them and the laggards are behind
//! locks. For every other limit each host counts by itself, and tells the others of its [`Share`] once in a pass.

use super::Host;
use super::actors::{Laggards, Pools, Retention};
use super::rates::Players;
use super::writes::SIZE_CLASSES;
use crate::api::work::Lane;
use crate::pool::Pool;

/// Each host has a clone.
#[derive(Clone, Default)]
pub(crate) struct Commons {
    pub(super) pools: Pools,
    pub(super) laggards: Laggards,
    pub(super) retention: Retention,
    pub(super) players: Players,
    pub(super) shares: Shares,
}

#[derive(Clone, Default)]
pub(super) struct Shares {
    /// The bytes that count for the budget of memory, and those of them that are only promised.
    pub(super) memory: Share,
    pub(super) promised: Share,
    /// Those of them that are [lasting](crate::load::Lasting).
    pub(super) rows: Share,
    pub(super) tags: Share,
    /// The actors that wait for room in that budget, and the bytes of those that were let in for background work.
    pub(super) waiting: Share,
    pub(super) incoming: Share,
    /// The requests to the object store for their images.
    pub(super) gets: Share,
    /// The bytes of the idle actors, and of those that wait for a checkpoint to sleep.
    pub(super) idle: Share,
    pub(super) unstored: Share,
    pub(super) awake: Share,
    pub(super) state_bytes: Share,
    pub(super) tombstones: Share,
    /// The bytes of the mail that waits for turns.
    pub(super) mail: Share,
    /// The deliveries that wait for their commits.
    pub(super) deliveries: Share,
    /// For each [size class](super::writes::size_class), the bytes of the visits that are going to the log in pieces.
    pub(super) writes: [Share; SIZE_CLASSES],
    /// What was let into the log since a disk has been short of room.
    pub(super) overdrawn: Share,
    /// For each lane, the nanoseconds of work that its workers have been given.
    pub(super) lanes: [Share; Lane::ALL.len()],
}

/// How much one host uses of something that is limited for its node.
#[derive(Clone, Default)]
pub(super) struct Share {
    all: Pool,
    own: usize,
    /// The same for the number of hosts that use any.
    users: Pool,
    own_users: usize,
}

impl Share {
    pub(super) fn tell(&mut self, own: u64) {
        self.all.draw(&mut self.own, own as usize);
        self.users.draw(&mut self.own_users, usize::from(own > 0));
    }

    pub(super) fn own(&self) -> u64 {
        self.own as u64
    }

    /// What all hosts use.
    pub(super) fn total(&self) -> u64 {
        self.all.drawn() as u64
    }

    /// What the other hosts use.
    pub(super) fn elsewhere(&self) -> u64 {
        (self.all.drawn() - self.own) as u64
    }

    /// This host's part of `limit`, if all that use any had as much.
    pub(super) fn equal_part(&self, limit: u64) -> u64 {
        limit.div_ceil((self.users.drawn() - self.own_users + 1) as u64)
    }

    /// How much this host may use: all that the others leave, or else an equal part. So it never waits for another
    /// host, and one that has taken more gives that up as its own work ends.
    pub(super) fn of(&self, limit: u64) -> u64 {
        limit.saturating_sub(self.elsewhere()).max(self.equal_part(limit))
    }
}

impl Host {
    pub(super) fn tell_of_shares(&mut self) {
        self.storage.tell_of_shares(&mut self.actors);
        let (tombstones, mail) = (self.actors.tombstones().len(), self.actors.mail_bytes());
        let (awake, shares) = (self.awake_count(), &mut self.actors.shares);
        shares.awake.tell(awake);
        shares.state_bytes.tell(self.census.loads.total().bytes);
        shares.tombstones.tell(tombstones as u64);
        shares.mail.tell(mail as u64);
        shares.deliveries.tell(self.outflow.all_held as u64);
        self.scheduler.tell_of_shares(shares);
    }
}

#[test]
fn a_host_may_use_what_the_others_leave_and_always_an_equal_part() {
    let mut first = Share::default();
    let (mut second, third) = (first.clone(), first.clone());
    first.tell(100);
    assert_eq!([&first, &second].map(|it| it.of(100)), [100, 50]);
    second.tell(10);
    assert_eq!([&first, &second, &third].map(|it| it.of(100)), [90, 50, 34]);
    first.tell(0);
    assert_eq!([&first, &second, &third].map(|it| it.of(100)), [90, 100, 90]);
}
