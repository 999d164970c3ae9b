//! Numbered things that must each arrive once, and in order.

use std::collections::BTreeSet;

use super::{Check, Findings};

/// Starts at the first number that it sees.
#[derive(Debug, Default)]
pub(crate) struct Sequence {
    last: Option<u64>,
    /// Whether these are lost or only late is known at the end.
    skipped: BTreeSet<u64>,
}

impl Sequence {
    pub(crate) fn arrive(
        &mut self,
        number: u64,
        findings: &mut Findings,
        what: impl Fn() -> String,
    ) {
        if self.last.is_none_or(|last| number > last) {
            self.reach(number.saturating_sub(1));
            self.last = Some(number);
        } else if self.skipped.remove(&number) {
            findings.count(Check::Reordered, 1, || format!("{}: {number} came late", what()));
        } else {
            findings.count(Check::Duplicated, 1, || format!("{}: {number} came again", what()));
        }
    }

    /// Those between the last and this one don't exist.
    pub(crate) fn skip_to(&mut self, number: u64) {
        self.last = self.last.map(|last| last.max(number.saturating_sub(1)));
    }

    /// All up to this number should be here by now.
    pub(crate) fn reach(&mut self, number: u64) {
        /// Keeps a garbled number from using up the memory.
        const LONGEST_GAP: usize = 100_000;
        let last = self.last.unwrap_or(number);
        self.skipped.extend((last + 1..=number).take(LONGEST_GAP));
        self.last = Some(last.max(number));
    }

    /// What was skipped will never come.
    pub(crate) fn write_off(&mut self, findings: &mut Findings, what: impl Fn() -> String) {
        if let Some(first) = self.skipped.first() {
            let describe = || format!("{}: {first} never came", what());
            findings.count(Check::Lost, self.skipped.len() as u64, describe);
            self.skipped.clear();
        }
    }
}
