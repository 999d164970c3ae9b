//! One clock for all of the lab's processes and for the nodes' turns, which share a machine.

use std::{
    env,
    process::Command,
    sync::{LazyLock, OnceLock},
    time::{Duration, Instant, SystemTime},
};

pub use decant_core::time::WallTime as Time;
use nix::time::{ClockId, clock_gettime};

const BOOT_VARIABLE: &str = "DECANT_LAB_BOOT_US";

/// When the monotonic clock began. Only the lab's first process asks the wall clock, and only once,
/// so that a later step in it neither shows as a delay nor sets the lab's processes apart.
static BOOT: OnceLock<Time> = OnceLock::new();

static ORIGIN: LazyLock<(Instant, Time)> = LazyLock::new(|| {
    let boot = boot();
    (Instant::now(), boot + monotonic())
});

/// A time that never comes.
pub const NEVER: Time = Time(u64::MAX);

fn boot() -> Time {
    *BOOT.get_or_init(|| {
        let inherited = env::var(BOOT_VARIABLE).ok().and_then(|text| text.parse().ok());
        inherited.map_or_else(|| of_wall(SystemTime::now() - monotonic()), Time)
    })
}

/// Makes this another machine's clock, which read `boot` when this one's [`monotonic`] clock began.
pub fn set_boot(boot: Time) -> anyhow::Result<()> {
    BOOT.set(boot).map_err(|_| anyhow::anyhow!("the clock can't be set once it has been read"))
}

/// The time since this machine started.
pub fn monotonic() -> Duration {
    clock_gettime(ClockId::CLOCK_MONOTONIC).expect("Linux has this clock").into()
}

/// Gives a child this process's clock.
pub(crate) fn share_with(child: &mut Command) {
    child.env(BOOT_VARIABLE, boot().0.to_string());
}

/// The time now.
pub fn now() -> Time {
    of(Instant::now())
}

/// An instant of this process, on the shared clock.
pub fn of(instant: Instant) -> Time {
    ORIGIN.1 + instant.saturating_duration_since(ORIGIN.0)
}

/// A reading of the wall clock, in the same units.
pub fn of_wall(time: SystemTime) -> Time {
    Time(0) + time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}

/// This many seconds, clamped to what a duration can hold.
pub fn seconds(seconds: f64) -> Duration {
    Duration::try_from_secs_f64(seconds.max(0.0)).unwrap_or(Duration::MAX)
}

/// Blocks the calling thread until then.
pub fn sleep_until(time: Time) {
    std::thread::sleep(time.since(now()));
}

/// Uses this much of the thread's own CPU time, so that a thread that is kept waiting for a core
/// gets no work done meanwhile. The clock only decides how long a turn takes, not what it does.
pub fn burn(cpu: Duration) {
    let used = || {
        Duration::from(
            clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).expect("Linux has this clock"),
        )
    };
    let until = used() + cpu;
    while used() < until {
        (0..32).for_each(|_| std::hint::spin_loop());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_child_is_given_this_clock() {
        let child = crate::cluster::tethered("printenv").arg(BOOT_VARIABLE).output().unwrap();
        assert_eq!(String::from_utf8_lossy(&child.stdout).trim(), boot().0.to_string());
    }
}
