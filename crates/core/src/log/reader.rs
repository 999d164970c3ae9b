//! Reads a log from its replicas.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::api::errors::DataError;
use crate::api::tuning::log::TICKS_TO_GIVE_UP;
use crate::context::Context;
use crate::ids::{Index, NodeId, SegmentId};
use crate::peer::Traffic;
use crate::peer::log::{Page, ToReplica};

/// What one replica has of one segment.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Source {
    pub(crate) replica: NodeId,
    pub(crate) segment: SegmentId,
    /// The last batch to read from it.
    pub(crate) end: Index,
}

/// Reads to the end of the longest replica. A batch has the same bytes wherever it is found, since
/// only one node ever wrote it; so any replica will do for any batch.
pub(crate) struct Reader {
    sources: Vec<Source>,
    /// The next batch to ask for, and how many replicas have failed to give it.
    next: Index,
    failed: usize,
    asked: bool,
    silent_ticks: u32,
    pages: VecDeque<std::vec::IntoIter<Bytes>>,
}

impl Reader {
    pub(crate) fn new(cx: &Context, start: Index, mut sources: Vec<Source>) -> Self {
        sources.sort_by_key(|it| (it.segment, it.replica != cx.me.id));
        Self {
            sources,
            next: start,
            failed: 0,
            asked: false,
            silent_ticks: 0,
            pages: VecDeque::new(),
        }
    }

    fn source(&self) -> Option<Source> {
        self.sources.iter().filter(|it| it.end >= self.next).nth(self.failed).copied()
    }

    pub(crate) fn take_page(&mut self, replica: NodeId, Page { segment, from, mut batches }: Page) {
        let asked = |it: &Source| (it.replica, it.segment) == (replica, segment);
        let Some(source) = self.source().filter(asked).filter(|_| from == self.next) else {
            return;
        };
        batches.truncate((source.end.0 - from.0) as usize + 1);
        self.failed = if batches.is_empty() { self.failed + 1 } else { 0 };
        self.next = Index(from.0 + batches.len() as u64);
        (self.asked, self.silent_ticks) = (false, 0);
        self.pages.push_back(batches.into_iter());
    }

    pub(crate) fn tick(&mut self, cx: &Context) {
        self.silent_ticks += u32::from(self.asked);
        self.asked &= !self.silent_ticks.is_multiple_of(cx.config.tuning.log.ticks_to_ask_again);
        let dead = self.source().is_some_and(|it| cx.view.is_dead(it.replica));
        if dead || self.silent_ticks >= TICKS_TO_GIVE_UP {
            (self.failed, self.silent_ticks, self.asked) = (self.failed + 1, 0, false);
        }
    }

    pub(crate) fn retry_if_all_failed(&mut self) {
        if self.source().is_none() {
            self.failed = 0;
        }
    }

    /// Whether every batch has been taken.
    pub(crate) fn is_done(&self) -> bool {
        self.has_read_all() && self.pages.iter().all(|page| page.len() == 0)
    }

    fn has_read_all(&self) -> bool {
        self.sources.iter().all(|it| it.end < self.next)
    }

    /// The next batch, if it has come.
    pub(crate) fn poll(&mut self, cx: &mut Context) -> Result<Option<Bytes>, DataError> {
        self.pages.retain(|page| page.len() > 0);
        if !self.has_read_all()
            && !self.asked
            && self.pages.len() < cx.config.tuning.log.pages_ahead
        {
            let Source { replica, segment, .. } =
                self.source().ok_or(DataError::UnreadableBatch(self.next))?;
            cx.send(replica, Traffic::ToReplica(ToReplica::Read { segment, from: self.next }));
            self.asked = true;
        }
        Ok(self.pages.front_mut().and_then(Iterator::next))
    }
}
