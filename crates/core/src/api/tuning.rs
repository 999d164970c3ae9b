//! The numbers that trade time, memory and CPU against each other, and that are no setting.
//!
//! No promise about answers depends on them, which the simulator shows by drawing others.

use std::time::Duration;

/// The protocol's tuning. [`check`](Self::check) says how its numbers must relate.
#[derive(Debug, Clone, Copy)]
pub struct Tuning {
    /// What a connection may have on its way in each direction without drawing on a pool.
    pub allowance_bytes: usize,
    /// What all of a node's connections share beyond that, for unacknowledged messages.
    pub input_pool_bytes: usize,
    /// The same for deliveries that wait to be written.
    pub output_pool_bytes: usize,
    /// The most that a player's connection, and a backend's, may have waiting to be written.
    pub unwritten_bytes: (usize, usize),
    /// What an actor sends again for any attach. It covers what a client misses in a move.
    pub free_resend_bytes: u32,
    /// What it sends again for an attach that a connection has paid for.
    pub paid_resend_bytes: u32,
    /// While the pool of output is empty, a client that has read nothing for this long is closed.
    pub longest_stall: Duration,
}

impl Tuning {
    /// What a node runs with.
    pub const DEFAULT: Self = Self {
        allowance_bytes: 8 << 10,
        input_pool_bytes: 16 << 20,
        output_pool_bytes: 16 << 20,
        unwritten_bytes: (256 << 10, 4 << 20),
        free_resend_bytes: 16 << 10,
        paid_resend_bytes: 128 << 10,
        longest_stall: Duration::from_secs(5),
    };

    /// Panics unless the numbers fit together.
    pub const fn check(&self) {
        let (player, backend) = self.unwritten_bytes;
        assert!(self.allowance_bytes <= player && player <= backend);
        assert!(2 * backend <= self.output_pool_bytes, "one connection must not empty the pool");
        assert!(self.free_resend_bytes <= self.paid_resend_bytes);
        assert!(self.paid_resend_bytes as usize <= player);
    }
}

const _: () = Tuning::DEFAULT.check();
