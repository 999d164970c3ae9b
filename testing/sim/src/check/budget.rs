//! A node counts its actors' memory rightly, and fetches none once its budget is used up.

use decant_core::api::config::Config;
use decant_core::api::operator::MemoryAudit;

use super::{Verdict, ensure};

/// Compares a node before and after one pass. Turns and moves may take it beyond its budget, but no fetch may begin then.
/// Awake actors always get the least budget beside the sleepers, but only as far as those keep to their own limit.
pub(crate) fn check_budget(
    (budget, config): (u64, &Config),
    before: &MemoryAudit,
    after: &MemoryAudit,
) -> Verdict {
    let MemoryAudit { counted_bytes, found_bytes, sleeper_bytes, fetching, erasing } = after;
    // That is 5/12 of the memory, of which the configured budget is a third, and 1/48 more for kinds with few tags.
    let limit = (config.budget_bytes / 16).saturating_mul(21);
    let sleepers = before.sleeper_bytes.max(*sleeper_bytes).min(limit);
    let budget = budget.max(config.least_budget_bytes() + sleepers);
    ensure!(
        counted_bytes == found_bytes,
        Contract,
        "a node counts {counted_bytes} bytes of its budget, and has {found_bytes}"
    );
    let is_new = |id| before.fetching.iter().chain(&before.erasing).all(|(other, _)| *other != id);
    let begun = fetching.iter().filter(|(id, _)| is_new(*id)).map(|(_, bytes)| *bytes);
    // The last actor may be larger than the room that was left.
    let Some(largest) = begun.clone().max() else { return Ok(()) };
    let others = begun.sum::<u64>() - largest;
    // Those that may go beyond the budget can have been let in after it.
    let erasing = erasing.iter().filter(|(id, _)| is_new(*id));
    let later = largest + erasing.map(|(_, bytes)| bytes).sum::<u64>();
    let used = (before.found_bytes + others).min(found_bytes.saturating_sub(later));
    ensure!(
        used < budget,
        Contract,
        "a node fetched an actor with {used} of {budget} bytes in use"
    );
    Ok(())
}
