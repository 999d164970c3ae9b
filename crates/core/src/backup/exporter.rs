//! Turning a node's actors into the pages of an export, which `decant export` takes one at a time.

use super::batches::{Batch, Batches};
use crate::api::dumps::{Lines, Page, Wanted};
use crate::api::errors::DataError;
use crate::api::work::{JobId, Lane};
use crate::context::{Budget, Context};
use crate::ids::ActorId;
use crate::jobs::JobResult;
use crate::object_layout::{Image, Parcel};

pub(super) struct Exporter {
    pub(super) batches: Batches,
    /// The actors of the next batch whose objects can't be read. Its page names them.
    pub(super) lost: Vec<(ActorId, DataError)>,
    wanted: Wanted,
    /// How many pages have been begun.
    pages: u64,
    newest: Newest,
}

enum Newest {
    Taken,
    Writing(JobId),
    Ready(Page),
}

impl Exporter {
    pub(super) fn new(batches: Batches, wanted: Wanted) -> Self {
        Self { batches, lost: Vec::new(), wanted, pages: 0, newest: Newest::Taken }
    }

    pub(super) fn advance(&mut self, cx: &mut Context, budget: Budget) {
        self.batches.advance(cx, budget);
        if let Newest::Taken = self.newest
            && let Some((batch, left)) = self.batches.take()
        {
            self.pages += 1;
            let (number, left, wanted) = (self.pages, left.to_vec(), self.wanted.clone());
            let lost = std::mem::take(&mut self.lost);
            self.newest = Newest::Writing(cx.spawn(Lane::Bulk, move |_| {
                let mut lines = lines_of(batch, &wanted);
                lost.into_iter().for_each(|(id, why)| lines.add(&wanted, id, Err(why)));
                JobResult::Page(Box::new(Page { number, lines, left }))
            }));
            cx.wake_now();
        }
    }

    pub(super) fn take_page(&mut self, job: JobId, page: Page) {
        if matches!(self.newest, Newest::Writing(it) if it == job) {
            self.newest = Newest::Ready(page);
        }
    }

    /// The page after those that the command has taken, if it is ready.
    pub(super) fn page_after(&mut self, cx: &mut Context, taken: u64) -> Option<Page> {
        let Newest::Ready(page) = &self.newest else { return None };
        if page.number > taken {
            return Some(page.clone());
        }
        self.newest = Newest::Taken;
        cx.wake_now();
        None
    }
}

fn lines_of(batch: Batch, wanted: &Wanted) -> Lines {
    let mut lines = Lines::default();
    for Parcel { actor, image, entries, .. } in batch.into_values() {
        let mut bytes = image.unwrap_or_default();
        bytes.append(entries);
        let image =
            Image::decode(bytes.joined()).map(|mut it| it.contents().expect("it is in memory"));
        lines.add(wanted, actor, image);
    }
    lines
}
