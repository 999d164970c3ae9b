//! Makes a trace of each move. Its ids follow from the move's, so both nodes find the same.

use std::time::Instant;

use decant_core::{api::operator::Notice, ids::MoveId};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_128;

use super::{Observer, spans::OpenSpan};
use crate::tuning::observing::LONGEST_MOVE_SPAN;

pub(crate) struct MoveSpans {
    observer: Observer,
    /// By the move and its side. A node that recovers a shard for itself has both sides.
    open: FxHashMap<(MoveId, Side), (Instant, OpenSpan)>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Side {
    Source,
    Target,
}

impl MoveSpans {
    pub(crate) fn new(observer: &Observer) -> Self {
        Self { observer: observer.clone(), open: FxHashMap::default() }
    }

    pub(crate) fn observe(&mut self, notice: &Notice) {
        let (Some(tracer), &Notice::Move { id, range, step, .. }) =
            (&self.observer.0.tracer, notice)
        else {
            return;
        };
        let side = match step {
            "accepted" | "claiming" | "opened" | "renouncing" => Side::Target,
            _ => Side::Source,
        };
        if matches!(step, "offered" | "accepted") {
            // A target says nothing of a move that its source calls off.
            if self.open.len() == self.open.capacity() {
                self.open.retain(|_, (began, _)| began.elapsed() < LONGEST_MOVE_SPAN);
            }
            let span = open(id, side)
                .with_text("decant.move", &id.to_string())
                .with_text("decant.shard", &format!("{}-{}", range.first, range.last));
            self.open.insert((id, side), (Instant::now(), span));
        }
        self.open.entry((id, side)).and_modify(|(_, span)| span.add_event(step));
        let has_failed = matches!(step, "aborted" | "failed" | "renouncing");
        if (has_failed || matches!(step, "handed" | "ended" | "declined" | "opened"))
            && let Some((began, span)) = self.open.remove(&(id, side))
        {
            tracer.close(span.failed_if(has_failed.then(|| step.into())), began.elapsed());
        }
    }
}

fn open(id: MoveId, side: Side) -> OpenSpan {
    let (trace, root) = (xxh3_128(&id.0.to_be_bytes()) | 1, id.0.max(1));
    match side {
        Side::Source => OpenSpan::new(trace, root, None).named("move".into()),
        Side::Target => OpenSpan::new(trace, fastrand::u64(1..), Some(root.to_be_bytes()))
            .named("arrive".into()),
    }
}
