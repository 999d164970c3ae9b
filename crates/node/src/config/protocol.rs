//! The `[protocol]` table. The defaults are the protocol's own.

use std::{fmt, time::Duration};

use decant_core::api::config::Config;
use serde::Deserialize;

use crate::tuning::{event_loop::STEPS_PER_INTERVAL, settings::LONGEST_ACK_DELAY};

#[derive(Clone, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Protocol {
    replicas: Option<usize>,
    commit_interval_us: Option<u64>,
    commit_halvings: Option<u8>,
    commit_doublings: Option<u8>,
    read_lead_us: Option<u64>,
    /// Lets a test reach a busy node's threads without the load. It is off by default because each thread
    /// adds wake-ups to every commit. See `journal/cores.md`.
    pub(crate) least_socket_threads: Option<usize>,
    /// Has an idle node sleep until the next multiple of this time, which saves wake-ups. On 200
    /// nodes a message cost 324, 296 and 295 µs with 16, 8 and 4 steps in a commit interval; the
    /// gain against no steps wasn't recorded. It is off by default because it adds delay, and comes
    /// on by itself from an interval of 4 ms. Set it where many nodes are short of CPU time. See
    /// `journal/two-hundred-nodes.md`.
    step_us: Option<u64>,
    ack_delay_us: Option<u64>,
    lease_ms: Option<u64>,
    failure_timeout_ms: Option<u64>,
    session_timeout_ms: Option<u64>,
    retention_bytes: Option<usize>,
    letter_backlog_bytes: Option<usize>,
    parked_letter_bytes: Option<usize>,
    parked_letter_timeout_ms: Option<u64>,
    sleep_after_ms: Option<u64>,
    max_idle_bytes: Option<u64>,
    checkpoint_interval_ms: Option<u64>,
    garbage_interval_ms: Option<u64>,
    erase_within_ms: Option<u64>,
    log_limit_bytes: Option<u64>,
    bulk_bytes_per_second: Option<u64>,
    log_trim_bytes: Option<u64>,
    rebalance: Option<bool>,
    self_emptying: Option<bool>,
    /// Off by default, for the reasons at [`Config::hold_points`].
    hold_points: Option<bool>,
}

impl Protocol {
    pub(crate) fn read_lead(&self) -> Duration {
        self.read_lead_us.map_or(self.settings().commit_interval / 2, Duration::from_micros)
    }

    pub(crate) fn ack_delay(&self) -> Duration {
        let usual = (self.settings().commit_interval * 5 / 2).min(LONGEST_ACK_DELAY);
        self.ack_delay_us.map_or(usual, Duration::from_micros)
    }

    /// On a short commit interval, steps would add more delay than they are worth.
    pub(crate) fn step(&self) -> Option<Duration> {
        let usual = Some(self.settings().commit_interval / STEPS_PER_INTERVAL)
            .filter(|step| step.as_micros() >= 500);
        self.step_us.map(Duration::from_micros).or(usual).filter(|step| !step.is_zero())
    }

    pub(crate) fn settings(&self) -> Config {
        fn set<T>(setting: &mut T, value: Option<T>) {
            if let Some(value) = value {
                *setting = value;
            }
        }
        let mut config = Config::default();
        set(&mut config.replicas, self.replicas);
        set(&mut config.commit_interval, self.commit_interval_us.map(Duration::from_micros));
        set(&mut config.commit_halvings, self.commit_halvings.map(u32::from));
        set(&mut config.commit_doublings, self.commit_doublings.map(u32::from));
        set(&mut config.lease, self.lease_ms.map(Duration::from_millis));
        set(&mut config.failure_timeout, self.failure_timeout_ms.map(Duration::from_millis));
        set(&mut config.session_timeout, self.session_timeout_ms.map(Duration::from_millis));
        set(&mut config.retention_bytes, self.retention_bytes);
        set(&mut config.letter_backlog_bytes, self.letter_backlog_bytes);
        set(&mut config.parked_letter_bytes, self.parked_letter_bytes);
        set(
            &mut config.parked_letter_timeout,
            self.parked_letter_timeout_ms.map(Duration::from_millis),
        );
        set(&mut config.sleep_after, self.sleep_after_ms.map(Duration::from_millis));
        set(&mut config.max_idle_bytes, self.max_idle_bytes);
        set(
            &mut config.checkpoint_interval,
            self.checkpoint_interval_ms.map(Duration::from_millis),
        );
        set(&mut config.garbage_interval, self.garbage_interval_ms.map(Duration::from_millis));
        set(&mut config.erase_within, self.erase_within_ms.map(Duration::from_millis));
        set(&mut config.log_limit_bytes, self.log_limit_bytes);
        set(&mut config.bulk_bytes_per_second, self.bulk_bytes_per_second);
        set(&mut config.log_trim_bytes, self.log_trim_bytes);
        set(&mut config.rebalance, self.rebalance);
        set(&mut config.self_emptying, self.self_emptying);
        set(&mut config.hold_points, self.hold_points);
        config
    }
}

/// Shows the values in effect, including the defaults that the file leaves out.
impl fmt::Debug for Protocol {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        (self.settings(), self.read_lead(), self.step(), self.ack_delay()).fmt(f)
    }
}
