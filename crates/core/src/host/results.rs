//! Lets the results of visits wait until the log has room for them.
//!
//! A visit is handed out before anybody knows how much it will write, and thousands can be out at once.
//! So it is here, where the size is known, that a burst is kept from making a batch which no link takes,
//! or from filling the disks. A result that waits is in no image yet, so it holds up no checkpoint.

use std::collections::{BTreeMap, VecDeque};

use super::Host;
use super::actors::State;
use super::writes::{Then, size_class};
use crate::actor::{Interim, Report};
use crate::api::work::JobId;
use crate::context::Context;
use crate::ids::{ActorId, Range};
use crate::log::Log;

/// Results wait only behind those of their own sort.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Sort {
    /// If not, it goes into the reserve of a disk that is short of room, until half of that is gone.
    may_wait_for_the_store: bool,
    size_class: u32,
}

#[derive(Default)]
pub(super) struct Results {
    /// No line is empty.
    lines: BTreeMap<Sort, VecDeque<(ActorId, Box<Report>)>>,
    /// The first turns of visits that go on, which now wait for the rest.
    interims: BTreeMap<JobId, Interim>,
    /// What was let into the log since a disk has been short of room.
    overdrawn_bytes: usize,
}

impl Results {
    pub(super) fn any_in(&self, range: Range) -> bool {
        self.lines.values().flatten().any(|(id, _)| range.contains(*id))
    }

    pub(super) fn cancel(&mut self, range: Range) -> impl Send + use<> {
        let mut cancelled = Vec::new();
        self.lines.retain(|_, line| {
            let (gone, kept): (VecDeque<_>, _) =
                line.drain(..).partition(|it| range.contains(it.0));
            cancelled.push(gone);
            *line = kept;
            !line.is_empty()
        });
        cancelled
    }

    /// Puts the turns that have waited before the rest of their visit.
    pub(super) fn complete(&mut self, job: JobId, report: &mut Report) {
        if let Some(Interim { entries, outputs }) = self.interims.remove(&job) {
            report.entries.splice(..0, entries);
            report.outputs.splice(..0, outputs);
            report.leaves_early = false;
        }
    }

    pub(super) fn give_up(&mut self, job: JobId) {
        self.interims.remove(&job);
    }
}

impl Host {
    pub(crate) fn has_waiting_results(&self) -> bool {
        !self.results.lines.is_empty()
    }

    /// Returns the first turns of a visit, if they may be logged now.
    pub(super) fn admit_interim(
        &mut self,
        cx: &Context,
        log: &Log,
        job: JobId,
        mut interim: Interim,
    ) -> Option<Interim> {
        let sort = Sort { may_wait_for_the_store: true, size_class: 0 };
        if let Some(earlier) = self.results.interims.get_mut(&job) {
            earlier.entries.append(&mut interim.entries);
            earlier.outputs.append(&mut interim.outputs);
        } else if self.may_skip_the_line(cx, log, sort, interim.entries.len()) {
            return Some(interim);
        } else {
            self.results.interims.insert(job, interim);
        }
        None
    }

    /// Logs a visit's entries and finishes it, now or once there is room.
    pub(super) fn log_report(
        &mut self,
        cx: &mut Context,
        log: &mut Log,
        id: ActorId,
        report: Box<Report>,
    ) {
        let bytes = report.entries.len();
        // A real-time actor has shown these turns already, and an operator's order expires.
        let has_run_ahead = self.actors.get(id).is_some_and(|slot| slot.unsaved.is_some());
        let may_wait_for_the_store = !has_run_ahead && !report.was_treated;
        let sort = Sort { may_wait_for_the_store, size_class: size_class(bytes) };
        if bytes == 0 || self.may_skip_the_line(cx, log, sort, bytes) {
            return self.write_report(cx, log, id, report);
        }
        self.actors.enter(id, State::Writing);
        self.results.lines.entry(sort).or_default().push_back((id, report));
    }

    pub(super) fn advance_results(&mut self, cx: &mut Context, log: &mut Log) {
        for sort in Vec::from_iter(self.results.lines.keys().copied()) {
            while let Some(line) = self.results.lines.get(&sort)
                && self.reserve(cx, log, sort, line[0].1.entries.len())
            {
                let line = self.results.lines.get_mut(&sort).expect("it was just there");
                let (id, report) = line.pop_front().expect("no line is empty");
                if line.is_empty() {
                    self.results.lines.remove(&sort);
                }
                self.write_report(cx, log, id, report);
            }
        }
    }

    fn may_skip_the_line(&mut self, cx: &Context, log: &Log, sort: Sort, bytes: usize) -> bool {
        !self.results.lines.contains_key(&sort) && self.reserve(cx, log, sort, bytes)
    }

    /// Takes room for so many bytes, if there is some. A disk that is short still has its reserve. A little
    /// of that goes to the turns that had begun, since an actor whose result waits can't move.
    fn reserve(&mut self, cx: &Context, log: &Log, sort: Sort, bytes: usize) -> bool {
        let most = cx.config.burst_bytes();
        if log.uncommitted_bytes() >= most || self.writes.bytes_like(bytes) >= most / 2 {
            return false;
        }
        // The disk and each link copy a batch in one piece, so a large one takes many times its size.
        if sort.may_wait_for_the_store && !log.has_room_for_large_visits() {
            return false;
        }
        let overdrawn = &mut self.results.overdrawn_bytes;
        match log.lacks_disk_room(cx) {
            false => *overdrawn = 0,
            true if log.has_exhausted_a_disk() => return false,
            true if !sort.may_wait_for_the_store => {}
            true if *overdrawn < most / 2 => *overdrawn += bytes,
            true => return false,
        }
        true
    }

    fn write_report(
        &mut self,
        cx: &mut Context,
        log: &mut Log,
        id: ActorId,
        mut report: Box<Report>,
    ) {
        let entries = std::mem::take(&mut report.entries);
        self.write_entries(cx, log, id, entries, Then::Report(report));
    }
}
