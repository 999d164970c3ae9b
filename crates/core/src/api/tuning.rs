//! The numbers that trade time, memory and CPU against each other, and that are no setting.
//!
//! No promise about answers depends on them, which the simulator shows by drawing others.

use std::time::Duration;

/// The protocol's tuning. [`check`](Self::check) says how its numbers must relate.
#[derive(Debug, Clone, Copy)]
pub struct Tuning {
    /// How often a node compares its times with those of its peers. Sickness is counted in these.
    pub checkup_every: Duration,

    /// What a connection may have on its way in each direction without drawing on a pool.
    pub allowance_bytes: usize,
    /// What all of a node's connections share beyond that, for unacknowledged messages.
    pub input_pool_bytes: usize,
    /// While this much waits in an actor's mailbox, a player can add only one small message to it.
    /// As much again waits while the actor is on a worker. Gateways are asked again for the rest.
    pub mailbox_bytes: usize,
    /// What all of a node's connections share for deliveries that wait to be written.
    pub output_pool_bytes: usize,
    /// What all gateways together may have on its way to one node's actors, and the least that each
    /// gateway's part of that is.
    pub owner_pool_bytes: (usize, usize),
    /// What a message counts as there beyond its bytes, since a long queue makes a move slow.
    pub message_price_bytes: usize,
    /// The most that a player's connection, and a backend's, may have waiting to be written.
    pub unwritten_bytes: (usize, usize),
    /// What an actor sends again for any attach. It covers what a client misses in a move.
    pub free_resend_bytes: u32,
    /// What it sends again for an attach that a connection has paid for.
    pub paid_resend_bytes: u32,
    /// While the pool of output is empty, a client that has read nothing for this long is closed.
    pub longest_stall: Duration,

    /// The deadline of a drain that was given none.
    pub drain_within: Duration,
    /// How many percent of its time a drain plans to take for its data, and for its clients.
    pub planned_percent: (u32, u32),
    /// The most of its time that it waits for a load balancer to notice.
    pub notice_percent: u32,
    /// How many clients change nodes in a second, at the top pace.
    pub clients_per_second: u32,
    /// How many handovers are open at once, of all drains together, unless a deadline needs more.
    pub open_handovers: usize,
    /// How often a node that can't be given doors looks whether it has too few clients.
    pub invite_every: Duration,
    /// It has if it is below this many percent of the mean, by more than this many clients.
    pub too_few_clients: (u64, u64),
    /// How many shards leave a node at once, and how many if its deadline needs more.
    pub departures: (usize, usize),
    /// The least and the most time that stopped actors wait for the directory to answer a claim.
    pub claim_patience: (Duration, Duration),
}

impl Tuning {
    /// What a node runs with.
    pub const DEFAULT: Self = Self {
        checkup_every: Duration::from_secs(1),

        allowance_bytes: 8 << 10,
        input_pool_bytes: 16 << 20,
        mailbox_bytes: 4 << 20,
        output_pool_bytes: 8 << 20,
        owner_pool_bytes: (16 << 20, 1 << 20),
        message_price_bytes: 1 << 10,
        unwritten_bytes: (256 << 10, 4 << 20),
        free_resend_bytes: 16 << 10,
        paid_resend_bytes: 128 << 10,
        longest_stall: Duration::from_secs(5),

        drain_within: Duration::from_secs(90),
        planned_percent: (50, 60),
        notice_percent: 34,
        clients_per_second: 1600,
        open_handovers: 32,
        invite_every: Duration::from_secs(10),
        too_few_clients: (80, 16),
        departures: (2, 6),
        claim_patience: (Duration::from_millis(100), Duration::from_millis(1600)),
    };

    /// Panics unless the numbers fit together.
    pub const fn check(&self) {
        let (player, backend) = self.unwritten_bytes;
        assert!(self.allowance_bytes <= player && player <= backend);
        assert!(2 * backend <= self.output_pool_bytes, "one connection must not empty the pool");
        assert!(self.free_resend_bytes <= self.paid_resend_bytes);
        assert!(self.paid_resend_bytes as usize <= player);

        let (data, clients) = self.planned_percent;
        assert!(data <= clients, "data goes first");
        assert!(self.notice_percent < clients && clients <= 75, "stragglers need time too");
        assert!(1 <= self.departures.0 && self.departures.0 <= self.departures.1);
        let (least, most) = self.claim_patience;
        assert!(least.as_micros() <= most.as_micros() && most.as_millis() < 2000, "promise 6");
    }
}

const _: () = Tuning::DEFAULT.check();
