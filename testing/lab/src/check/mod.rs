//! The checker. It judges from what clients sent and got, never from the runtime's counters.

mod breaks;
mod conversation;
mod deaths;
mod frames;
mod owners;
mod rewinds;
mod sequence;
mod shown;
mod summaries;

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize};

pub(crate) use self::{
    breaks::{Break, Excuse, FELL_SILENT, Hold, MovingDoor, judge_breaks},
    conversation::Conversation,
    deaths::{Harm, Incarnations},
    frames::Frames,
    owners::Owners,
    rewinds::{Crashes, Rewind},
    sequence::Sequence,
    summaries::{Plays, judge_summaries},
};

/// How many errors of each kind are described. All are counted.
const EXAMPLES: usize = 5;

/// A kind of error. Each is a field of the report's `checks`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "workloads/README.md describes them")]
pub enum Check {
    Lost,
    Duplicated,
    Reordered,
    Misrouted,
    Unanswered,
    StateErrors,
    TimerErrors,
    OwnerErrors,
    RewindErrors,
    Reconnects,
}

impl Check {
    const ALL: [Self; 10] = [
        Self::Lost,
        Self::Duplicated,
        Self::Reordered,
        Self::Misrouted,
        Self::Unanswered,
        Self::StateErrors,
        Self::TimerErrors,
        Self::OwnerErrors,
        Self::RewindErrors,
        Self::Reconnects,
    ];
}

impl fmt::Display for Check {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Findings {
    pub(crate) acknowledged: u64,
    pub(crate) errors: BTreeMap<Check, u64>,
    pub(crate) examples: BTreeMap<Check, Vec<String>>,
}

impl Default for Findings {
    fn default() -> Self {
        let errors = Check::ALL.into_iter().map(|check| (check, 0)).collect();
        Self { acknowledged: 0, errors, examples: BTreeMap::new() }
    }
}

impl Findings {
    pub(crate) fn count(&mut self, check: Check, errors: u64, describe: impl FnOnce() -> String) {
        if errors > 0 {
            *self.errors.entry(check).or_default() += errors;
            let examples = self.examples.entry(check).or_default();
            if examples.len() < EXAMPLES {
                examples.push(describe());
            }
        }
    }

    /// Judges how often something ran, against how often it must and may have.
    fn count_runs(
        &mut self,
        runs: u64,
        least: u64,
        most: u64,
        out_of_turn: u64,
        describe: impl Fn() -> String,
    ) {
        self.count(Check::Lost, least.saturating_sub(runs), &describe);
        self.count(Check::Duplicated, runs.saturating_sub(most), &describe);
        // A loss or a repeat puts all later ones out of turn too, which is no error of their own.
        if runs == most {
            self.count(Check::Reordered, out_of_turn, &describe);
        }
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.acknowledged += other.acknowledged;
        for (check, errors) in other.errors {
            *self.errors.entry(check).or_default() += errors;
        }
        for (check, more) in other.examples {
            let examples = self.examples.entry(check).or_default();
            examples.extend(more);
            examples.truncate(EXAMPLES);
        }
    }
}

#[cfg(test)]
mod tests;
