//! Keeps what a move sends within the size of its actors, however much they write meanwhile.
//!
//! Once too many entries have had to wait for the target, the copy goes on in *rounds*:
//!
//! 1. An actor's new entries are held back, and the host marks its state at the point where they begin.
//! 2. If they come to far outweigh the actor, they are dropped.
//! 3. When the target has followed all that went out, the next round begins. It sends the entries that
//!    were held back, or else a summary of them.
//!
//! So each round has only what changed during the one before. If the rounds stop shrinking, the actors
//! must stop, and their players wait for about one round.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::actor::Mark;
use crate::api::work::JobId;
use crate::encoding::Rope;
use crate::ids::ActorId;

#[derive(Default)]
pub(crate) struct Rounds {
    held: BTreeMap<ActorId, Held>,
    /// The bytes that were held back or dropped during this round, and during the one before.
    bytes: usize,
    last_bytes: Option<usize>,
    has_stalled: bool,
}

struct Held {
    /// The state that the entries build on, and about what a summary would weigh.
    mark: Option<(Mark, usize)>,
    /// Absent once they were dropped.
    entries: Option<Rope>,
    summary: Summary,
}

/// The summary that the round under way has yet to send of an actor.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Summary {
    None,
    /// It ends with the actor's next visit.
    Wanted,
    /// It ends at the mark.
    Writing(JobId),
}

impl Rounds {
    pub(crate) fn holds_any(&self) -> bool {
        !self.held.is_empty()
    }

    pub(super) fn holds(&self, actor: ActorId) -> bool {
        self.held.contains_key(&actor)
    }

    /// Whether the actors wrote nearly as much in a round as in the one before, so that more rounds gain little.
    pub(crate) fn have_stalled(&self) -> bool {
        self.has_stalled
    }

    /// Steps 1 and 2.
    pub(super) fn hold(&mut self, actor: ActorId, new: &[u8], entries_per_summary: usize) {
        let empty = || Held { mark: None, entries: Some(Rope::default()), summary: Summary::None };
        let Held { mark, entries, .. } = self.held.entry(actor).or_insert_with(empty);
        let most = mark.as_ref().map_or(usize::MAX, |(_, bytes)| bytes * entries_per_summary);
        entries.take_if(|it| it.len() + new.len() > most);
        self.bytes += new.len();
        entries.iter_mut().for_each(|it| it.push(Bytes::copy_from_slice(new)));
    }

    pub(crate) fn wants_mark(&self, actor: ActorId) -> bool {
        self.held.get(&actor).is_some_and(|it| it.mark.is_none())
    }

    /// Returns the entries before the mark, which must go out.
    pub(super) fn mark(&mut self, actor: ActorId, mark: (Mark, usize)) -> Rope {
        let held = self.held.get_mut(&actor).expect("it wants a mark");
        held.mark = Some(mark);
        held.entries.replace(Rope::default()).expect("none are dropped without a mark")
    }

    /// Step 3. Returns the actors that need no summary, with their entries and their marks.
    pub(super) fn begin_next(&mut self) -> Vec<(ActorId, Rope, Option<Mark>)> {
        assert!(!self.owe_a_summary(), "a round begins before the last has gone out");
        let bytes = std::mem::take(&mut self.bytes);
        self.has_stalled |= self.last_bytes.replace(bytes).is_some_and(|it| bytes >= it / 4 * 3);
        // Players wait for the last round, so that takes whichever is smaller.
        for Held { mark, entries, .. } in self.held.values_mut().filter(|_| self.has_stalled) {
            entries.take_if(|it| mark.as_ref().is_some_and(|(_, bytes)| it.len() > *bytes));
        }
        let kept = self.held.extract_if(.., |_, held| held.entries.is_some());
        let kept =
            kept.map(|(id, it)| (id, it.entries.unwrap_or_default(), it.mark.map(|it| it.0)));
        let kept = Vec::from_iter(kept);
        self.held.values_mut().for_each(|held| held.summary = Summary::Wanted);
        kept
    }

    pub(crate) fn owe_a_summary(&self) -> bool {
        self.held.values().any(|it| it.summary != Summary::None)
    }

    /// The actors whose next visits are to end a summary.
    pub(crate) fn wanted(&self) -> impl Iterator<Item = ActorId> {
        self.held.iter().filter(|(_, it)| it.summary == Summary::Wanted).map(|(id, _)| *id)
    }

    /// Where the actor's summary begins, if its next visit is to end one.
    pub(crate) fn base_of(&self, actor: ActorId) -> Option<&Mark> {
        let held = self.held.get(&actor).filter(|it| it.summary == Summary::Wanted)?;
        held.mark.as_ref().map(|(mark, _)| mark)
    }

    /// Notes that `job` writes the actor's summary up to a new mark. Returns the old one.
    pub(crate) fn await_summary(
        &mut self,
        (actor, job): (ActorId, JobId),
        mark: (Mark, usize),
    ) -> Option<Mark> {
        let (entries, summary) = (Some(Rope::default()), Summary::Writing(job));
        Some(self.held.insert(actor, Held { mark: Some(mark), entries, summary })?.mark?.0)
    }

    /// Returns whether the round has waited for this job.
    pub(crate) fn end_summary(&mut self, (actor, job): (ActorId, JobId)) -> bool {
        let held = self.held.get_mut(&actor).filter(|it| it.summary == Summary::Writing(job));
        held.map(|it| it.summary = Summary::None).is_some()
    }

    /// Drops what is held of the actor, and returns its mark.
    pub(super) fn forget(&mut self, actor: ActorId) -> Option<Mark> {
        Some(self.held.remove(&actor)?.mark?.0)
    }
}
