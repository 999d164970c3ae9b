//! Tells the protocol how much memory the process takes, which corrects its budget.

use std::time::Duration;

use crate::{
    allocator,
    tuning::resident::{CODE_BYTES, FASTEST_GROWTH, LOOK_GAP, PURGE_EVERY, PURGE_FROM_EIGHTHS},
};

/// Reports the size of the process for ever, and more often the nearer that is to `limit`. It ends where the
/// system doesn't say.
pub(crate) async fn watch(limit: u64, report: impl Fn(u64)) {
    let mut purged_at = tokio::time::Instant::now();
    while let Some(mut bytes) = needed_bytes() {
        // The allocator keeps freed pages for a while, and those would pass for actors.
        if bytes > near(limit) && purged_at.elapsed() >= PURGE_EVERY {
            _ = tokio::task::spawn_blocking(allocator::purge_now).await;
            purged_at = tokio::time::Instant::now();
            bytes = needed_bytes().unwrap_or(bytes);
        }
        report(bytes);
        let gap = Duration::from_secs_f64(limit.saturating_sub(bytes) as f64 / FASTEST_GROWTH);
        tokio::time::sleep(gap.clamp(LOOK_GAP.0, LOOK_GAP.1)).await;
    }
}

/// Whether the process should keep no memory that merely saves it time.
#[cfg(linux)]
pub(crate) fn is_near(limit: u64) -> bool {
    needed_bytes().is_none_or(|bytes| bytes > near(limit))
}

fn near(limit: u64) -> u64 {
    limit / 8 * PURGE_FROM_EIGHTHS
}

/// The resident memory that the process can't do without. Of the files that it has mapped, the system can take
/// back all but the program's own code. See proc_pid_status(5).
fn needed_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let bytes_of = |name| {
        let size = status.lines().find_map(|line| line.strip_prefix(name)?.strip_suffix("kB"))?;
        Some(size.trim().parse::<u64>().ok()? << 10)
    };
    Some(bytes_of("RssAnon:")? + bytes_of("RssFile:")?.min(CODE_BYTES))
}

#[cfg(all(test, target_os = "linux"))]
#[test]
fn memory_that_is_written_to_counts() {
    let block = std::hint::black_box(vec![1_u8; 256 << 20]);
    assert!(needed_bytes().is_some_and(|bytes| bytes >= block.len() as u64));
}
