//! Repairs the shard's directory record after a target has renounced the move.
//!
//! The target's claim may have succeeded without its knowledge, or may still succeed. So the record
//! has one of two values, and the repair tries a conditional write from each. Both nodes try, since
//! either may die, and neither starts another move of the range meanwhile.

use super::run_elsewhere_if_due;
use crate::cluster::records::{self, ShardRecord};
use crate::cluster::writes::{Verdict, Write};
use crate::context::Context;
use crate::time::Instant;

pub(super) struct Repair {
    write: Write,
    /// What the record is, if not what the write expects.
    otherwise: Option<ShardRecord>,
    restored: ShardRecord,
    /// When it may next give the write to another node.
    next_try: Instant,
}

impl Repair {
    pub(super) fn new(
        cx: &mut Context,
        before: ShardRecord,
        claim: ShardRecord,
        restored: ShardRecord,
    ) -> Self {
        // In this order, because the record can go from `before` to `claim` but never back.
        let write = cx.submit(records::swap(&[before], &[restored]));
        Self { write, otherwise: Some(claim), restored, next_try: cx.now.instant }
    }

    pub(super) fn is_done(&mut self, cx: &mut Context) -> bool {
        match (cx.writes.verdict(self.write), self.otherwise) {
            // If the other node has died, nobody runs the shard until this is done.
            (None, _) => {
                run_elsewhere_if_due(cx, self.write, &mut self.next_try);
                false
            }
            (Some(Verdict::Lost(found)), Some(claim)) if found.contains(&claim.entry()) => {
                self.write = cx.submit(records::swap(&[claim], &[self.restored]));
                self.otherwise = None;
                false
            }
            (Some(_), _) => true,
        }
    }
}
