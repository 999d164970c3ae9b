//! How the protocol's times must relate to each other for the promises to hold.

use std::time::Duration;

use decant_core::api::tuning::liveness::{PING_INTERVAL, TICK};

use super::{Config, ConfigError};
use crate::tuning::peers::SHORTEST_SESSION_TIMEOUT;
use crate::tuning::settings::{LONGEST_ACK_DELAY, LONGEST_COMMIT_INTERVAL, SHORTEST_LEASE};

impl Config {
    pub(super) fn check_relations(&self) -> Result<(), ConfigError> {
        self.check_lease()?;
        self.check_failure_timeout()?;
        self.check_session_timeout()?;
        let protocol = self.protocol.settings();
        let why = "which is ten times protocol.garbage_interval_ms and \
                   protocol.checkpoint_interval_ms together, or deleted data stays for longer";
        at_least("erase_within_ms", protocol.erase_within, protocol.least_erase_within(), why)
    }

    fn check_lease(&self) -> Result<(), ConfigError> {
        let (protocol, step) = (self.protocol.settings(), self.protocol.step().unwrap_or_default());
        let why = "or a move that loses the directory can't end within 2 s";
        at_most("commit_interval_us", protocol.commit_interval, LONGEST_COMMIT_INTERVAL, why)?;
        at_most("step_us", step, TICK, "or the node misses its pings")?;
        let why = "or senders take their messages for lost";
        at_most("ack_delay_us", self.protocol.ack_delay(), LONGEST_ACK_DELAY, why)?;
        // An idle node asks for a commit after a third of its lease.
        let least = SHORTEST_LEASE.max((protocol.commit_interval + step) * 3);
        let why = "and three times protocol.commit_interval_us and protocol.step_us together, or \
                   it runs out between the commits that renew it";
        at_least("lease_ms", protocol.lease, least, why)
    }

    /// A node's silence counts from its last answer to a ping, which may be a whole interval before
    /// its fault.
    fn check_failure_timeout(&self) -> Result<(), ConfigError> {
        let protocol = self.protocol.settings();
        let require =
            |least, why| at_least("failure_timeout_ms", protocol.failure_timeout, least, why);
        require(
            protocol.lease + PING_INTERVAL,
            "which is protocol.lease_ms and the time between two pings, or a node that was given \
             up could still answer for its doors",
        )?;
        require(PING_INTERVAL * 3, "which is three pings, or healthy nodes are given up")
    }

    fn check_session_timeout(&self) -> Result<(), ConfigError> {
        let protocol = self.protocol.settings();
        let require =
            |least, why| at_least("session_timeout_ms", protocol.session_timeout, least, why);
        require(
            SHORTEST_SESSION_TIMEOUT,
            "or a letter could still be on its way once its receiver has forgotten it, and run twice",
        )?;
        require(
            protocol.failure_timeout,
            "which is protocol.failure_timeout_ms, or sessions expire before their lost node is \
             replaced",
        )
    }
}

fn at_least(key: &str, value: Duration, least: Duration, why: &str) -> Result<(), ConfigError> {
    if value >= least { Ok(()) } else { Err(refusal(key, "at least", least, why)) }
}

fn at_most(key: &str, value: Duration, most: Duration, why: &str) -> Result<(), ConfigError> {
    if value <= most { Ok(()) } else { Err(refusal(key, "at most", most, why)) }
}

fn refusal(key: &str, side: &str, bound: Duration, why: &str) -> ConfigError {
    let bound =
        if key.ends_with("_us") { bound.as_micros() } else { bound.as_micros().div_ceil(1000) };
    ConfigError::key(&format!("protocol.{key}"), format!("it must be {side} {bound}, {why}"))
}
