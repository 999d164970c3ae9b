//! Turning a node's actors into the pages of an export, which `decant export` takes one at a time.

use std::sync::Arc;

use super::batches::{Batch, Batches};
use crate::actor::{Setup, address_in, fold_image};
use crate::api::dumps::{Lines, Page, Wanted};
use crate::api::work::{JobId, Lane, Worker};
use crate::context::{Budget, Context};
use crate::encoding::Rope;
use crate::jobs::JobResult;
use crate::stored::{Image, Parcel};

pub(super) struct Exporter {
    pub(super) batches: Batches,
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
        Self { batches, wanted, pages: 0, newest: Newest::Taken }
    }

    pub(super) fn advance(&mut self, cx: &mut Context, setup: &Arc<Setup>, budget: Budget) {
        self.batches.advance(cx, budget);
        if let Newest::Taken = self.newest
            && let Some((batch, left)) = self.batches.take()
        {
            self.pages += 1;
            let (number, left, setup, wanted) =
                (self.pages, left.to_vec(), setup.clone(), self.wanted.clone());
            self.newest = Newest::Writing(cx.spawn(Lane::Bulk, move |worker| {
                let lines = lines_of(batch, &wanted, &setup, worker);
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

fn lines_of(batch: Batch, wanted: &Wanted, setup: &Setup, worker: &mut dyn Worker) -> Lines {
    let mut lines = Lines::default();
    for Parcel { actor, image, entries, .. } in batch.into_values() {
        let mut bytes = image.unwrap_or_default();
        bytes.append(entries);
        let image = Image::decode(bytes.joined()).map(|mut image| {
            let image = image.contents().expect("it is in memory");
            let is_due = !image.1.is_empty()
                && address_in(&image.0.runtime).is_ok_and(|it| wanted.includes(&it));
            let folded = is_due.then(|| fold_image(setup, worker, &image).ok()).flatten();
            folded.map_or(image, |snapshot| (snapshot, Rope::default()))
        });
        lines.add(wanted, actor, image);
    }
    lines
}
