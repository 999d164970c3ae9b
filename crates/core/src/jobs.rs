//! Jobs for the workers, and all that one can return.

use std::fmt;
use std::time::Duration;

use bytes::Bytes;

use crate::actor::{Inspection, Interim, Relabelled, Report, Visit};
use crate::api::backup::Part;
use crate::api::errors::{DataError, Halt};
use crate::api::operator::Ticket;
use crate::api::work::{JobId, Lane, Worker};
use crate::ids::ActorId;
use crate::object_layout::{Extent, Object, ObjectId, Packer, Place, Records, Snapshot};

/// Something for a worker to do. It owns all that it touches.
pub struct Job {
    /// Names it in its result.
    pub id: JobId,
    /// Which threads should run it.
    pub lane: Lane,
    /// A guess at its cost, by which the driver can decide how many threads to wake.
    pub expected: Duration,
    run: Run,
}

enum Run {
    Visit { visit: Box<Visit>, is_prefetched: bool },
    Other(Closure),
}

type Closure = Box<dyn FnOnce(&mut dyn Worker) -> JobResult + Send>;

/// The result of a [`Job`].
pub struct Done {
    pub(crate) id: JobId,
    pub(crate) result: JobResult,
}

/// The large ones are boxed, because every event is as large as the largest.
pub(crate) enum JobResult {
    Visit(Box<Report>),
    /// Its visit goes on.
    Interim(Interim),
    Snapshot(Box<Written>),
    /// The entry that stands for the turns which a move has dropped, if it could be written.
    Summary(ActorId, Option<Bytes>),
    /// The entries that stand in for the save which this visit holds up.
    Fallback(JobId, Vec<Bytes>),
    Fetch(Errand, Fetched),
    Inspection(Ticket, Box<Result<Inspection, DataError>>),
    /// The image that an import is to put in the place of a lost one.
    Replacement(Ticket, Result<bytes::Bytes, crate::api::operator::Refusal>),
    Labels(Vec<(ActorId, Relabelled)>),
    Checkpoint(Packed),
    /// The long tails of a dead node's log.
    Tails(Packed),
    Folded(Folded),
    Backup(Box<Result<BackupSoFar, DataError>>),
    Page(Box<crate::api::dumps::Page>),
    /// It only freed memory.
    Nothing,
}

/// A large snapshot, which was written while its actor went on.
pub(crate) struct Written {
    pub(crate) actor: ActorId,
    pub(crate) runtime: Bytes,
    /// How many bytes of the actor's entries it covers.
    pub(crate) covered: usize,
    pub(crate) state: Result<Bytes, Halt>,
}

/// What images are fetched for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Errand {
    Waking,
    /// An operator's command.
    Look(Ticket),
    Backup,
    /// The reading of a long log.
    Folding,
    /// New labels for sleepers.
    Labels,
}

/// The snapshots that replace some actors' entries in the reading of a log, as far as any could be made. Each
/// comes with the entry that it can't stand for, if any.
pub(crate) type Folded = Vec<(ActorId, Option<(Snapshot, Option<Bytes>)>)>;

/// Extents whose checksums were checked.
pub(crate) type Fetched = Vec<(Extent, ActorId, Result<Bytes, DataError>)>;

/// A checkpoint's objects, and where in them its actors are.
pub(crate) struct Packed {
    pub(crate) objects: Vec<Object>,
    pub(crate) places: Vec<(ActorId, Place)>,
}

/// What has been packed for a backup. It goes to a worker with each batch, and comes back.
pub(crate) struct BackupSoFar {
    pub(crate) index: ObjectId,
    pub(crate) records: Records,
    pub(crate) packer: Packer,
    pub(crate) part: Part,
}

impl Job {
    pub(crate) fn new(
        id: JobId,
        (lane, expected): (Lane, Duration),
        run: impl FnOnce(&mut dyn Worker) -> JobResult + Send + 'static,
    ) -> Self {
        Self { id, lane, expected, run: Run::Other(Box::new(run)) }
    }

    pub(crate) fn of_visit(
        id: JobId,
        (lane, expected): (Lane, Duration),
        visit: Box<Visit>,
    ) -> Self {
        Self { id, lane, expected, run: Run::Visit { visit, is_prefetched: false } }
    }

    /// Makes it quicker to run these few jobs next on this thread. It runs none of the game's code.
    pub fn prefetch(jobs: &mut [Self]) {
        if matches!(jobs.first(), Some(Self { run: Run::Visit { is_prefetched: false, .. }, .. })) {
            Visit::prefetch(jobs.iter().filter_map(|job| match &job.run {
                Run::Visit { visit, .. } => Some(&**visit),
                Run::Other(_) => None,
            }));
            for job in jobs {
                if let Run::Visit { is_prefetched, .. } = &mut job.run {
                    *is_prefetched = true;
                }
            }
        }
    }

    /// Does the work on this thread.
    pub fn run(self, worker: &mut dyn Worker) -> Done {
        self.run_with(worker, None)
    }

    /// The same, but a long visit gives parts of its result to `hand_in` as it goes. The node must get all
    /// of them, in their order and before the one that is returned.
    pub fn run_with_interims(self, worker: &mut dyn Worker, mut hand_in: impl FnMut(Done)) -> Done {
        let id = self.id;
        self.run_with(worker, Some(&mut |it| hand_in(Done { id, result: JobResult::Interim(it) })))
    }

    fn run_with(mut self, worker: &mut dyn Worker, send: Option<&mut dyn FnMut(Interim)>) -> Done {
        Self::prefetch(std::slice::from_mut(&mut self));
        let result = match self.run {
            Run::Visit { visit, .. } => JobResult::Visit(visit.run(worker, send)),
            Run::Other(run) => run(worker),
        };
        Done { id: self.id, result }
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} in lane {:?}", self.id, self.lane)
    }
}

impl fmt::Debug for Done {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the result of {:?}", self.id)
    }
}
