//! Lets the results of visits wait until the log has room for them.
//!
//! A visit is handed out before anybody knows how much it will write, and thousands can be out at once.
//! So it is here, where the size is known, that a burst is kept from making a batch which no link takes,
//! or from filling the disks. A result that waits is in no image yet, so it holds up no checkpoint.

use std::collections::{BTreeMap, VecDeque};

use super::actors::State;
use super::writes::{Then, size_class};
use super::{Host, Journal};
use crate::actor::{Interim, Report};
use crate::context::Context;
use crate::ids::{ActorId, Range};

/// Results wait only behind those of their own sort.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Sort {
    /// If not, it goes into the reserve of a disk that is short of room, until half of that is gone.
    may_wait_for_the_store: bool,
    size_class: u32,
}

/// A visit's result, or a part of it.
pub(super) enum Part {
    Interim(Interim),
    Report(Box<Report>),
}

impl Part {
    fn bytes(&self) -> usize {
        match self {
            Self::Interim(interim) => interim.entries.len(),
            Self::Report(report) => report.entries.len(),
        }
    }
}

#[derive(Default)]
pub(super) struct Results {
    /// Each actor that waits is in the line of its first part. No line is empty.
    lines: BTreeMap<Sort, VecDeque<ActorId>>,
    /// The parts are never joined, since the log takes large entries more slowly than small ones.
    parts: BTreeMap<ActorId, VecDeque<Part>>,
}

impl Results {
    pub(super) fn any_in(&self, range: Range) -> bool {
        self.parts.range(range.first..=range.last).next().is_some()
    }

    pub(super) fn cancel(&mut self, range: Range) -> impl Send + use<> {
        self.lines.retain(|_, line| {
            line.retain(|id| !range.contains(*id));
            !line.is_empty()
        });
        Vec::from_iter(self.parts.extract_if(range.first..=range.last, |_, _| true))
    }

    fn first_bytes(&self, sort: Sort) -> usize {
        self.parts[&self.lines[&sort][0]][0].bytes()
    }

    /// Takes the first actor out of a line, with its first part.
    fn pop(&mut self, sort: Sort) -> (ActorId, Part) {
        let id = pop_from(&mut self.lines, sort);
        (id, pop_from(&mut self.parts, id))
    }
}

fn pop_from<K: Ord, T>(queues: &mut BTreeMap<K, VecDeque<T>>, key: K) -> T {
    let queue = queues.get_mut(&key).expect("it has a queue");
    let first = queue.pop_front().expect("no queue is empty");
    if queue.is_empty() {
        queues.remove(&key);
    }
    first
}

impl Host {
    pub(super) fn has_waiting_results(&self) -> bool {
        !self.results.lines.is_empty()
    }

    /// Logs a part of a visit's result, now or once there is room. The report finishes the visit.
    pub(super) fn log_part(
        &mut self,
        cx: &mut Context,
        log: &mut Journal,
        id: ActorId,
        part: Part,
    ) {
        let (sort, bytes) = (self.sort_of(id, &part), part.bytes());
        let is_first = !self.results.parts.contains_key(&id);
        if is_first && (bytes == 0 || self.may_skip_the_line(cx, log, sort, bytes)) {
            return self.write_part(cx, log, id, part);
        }
        if is_first {
            self.results.lines.entry(sort).or_default().push_back(id);
        }
        if let Part::Report(_) = part {
            self.actors.enter(id, State::Writing);
        }
        self.actors.get_mut(id).expect("it is in a visit").usage.has_waited_for_the_log = true;
        self.results.parts.entry(id).or_default().push_back(part);
    }

    fn sort_of(&self, id: ActorId, part: &Part) -> Sort {
        // A real-time actor has shown these turns already, and an operator's order expires.
        let has_run_ahead = self.actors.get(id).is_some_and(|slot| slot.unsaved.is_some());
        let was_treated = matches!(part, Part::Report(report) if report.was_treated);
        let may_wait_for_the_store = !has_run_ahead && !was_treated;
        Sort { may_wait_for_the_store, size_class: size_class(part.bytes()) }
    }

    pub(super) fn advance_results(&mut self, cx: &mut Context, log: &mut Journal) {
        let overdrawn = &mut self.actors.shares.overdrawn;
        if overdrawn.own() > 0 && !log.lacks_disk_room() {
            overdrawn.tell(0);
        }
        while let Some(sort) = Vec::from_iter(self.results.lines.keys().copied())
            .into_iter()
            .find(|sort| self.reserve(cx, log, *sort, self.results.first_bytes(*sort)))
        {
            let (id, part) = self.results.pop(sort);
            if let Some(rest) = self.results.parts.get(&id) {
                let sort = self.sort_of(id, &rest[0]);
                self.results.lines.entry(sort).or_default().push_back(id);
            }
            self.write_part(cx, log, id, part);
        }
    }

    fn may_skip_the_line(&mut self, cx: &Context, log: &Journal, sort: Sort, bytes: usize) -> bool {
        !self.results.lines.contains_key(&sort) && self.reserve(cx, log, sort, bytes)
    }

    /// Takes room for so many bytes, if there is some. A disk that is short still has its reserve. A little
    /// of that goes to the turns that had begun, since an actor whose result waits can't move.
    ///
    /// The allowances are the node's, however many hosts it has.
    fn reserve(&mut self, cx: &Context, log: &Journal, sort: Sort, bytes: usize) -> bool {
        let most = cx.config.burst_bytes();
        if !log.is_within(most) || !self.may_begin_write(cx, log, bytes) {
            return false;
        }
        // The disk and each link copy a batch in one piece, so a large one takes many times its size.
        if sort.may_wait_for_the_store && !log.has_room_for_large_visits() {
            return false;
        }
        let overdrawn = &mut self.actors.shares.overdrawn;
        match log.lacks_disk_room() {
            false => {}
            true if log.has_exhausted_a_disk() => return false,
            true if !sort.may_wait_for_the_store => {}
            true if overdrawn.total() < most as u64 / 2 => {
                overdrawn.tell(overdrawn.own() + bytes as u64)
            }
            true => return false,
        }
        true
    }

    fn write_part(&mut self, cx: &mut Context, log: &mut Journal, id: ActorId, part: Part) {
        match part {
            Part::Interim(interim) => self.write_interim(cx, log, id, interim),
            Part::Report(mut report) => {
                let entries = std::mem::take(&mut report.entries);
                self.write_entries(cx, log, id, entries, Then::Report(report));
            }
        }
    }
}
