//! What `decant job` asks the actor that keeps a cluster's jobs, and what that answers.

use decant_data::data;
use decant_wire::message;

use super::tuning::calls::JOB_PARTS;

/// That actor's kind.
pub const JOBS: &str = "decant.jobs";
/// Its key.
pub const KEY: &str = "all";

/// The kind of the actors among which a run is divided.
pub const PART: &str = "decant.part";

/// Starts a job, which sends one message to every actor of a kind. It may be repeated.
#[data]
pub struct OrderJob {
    /// Names the job.
    pub name: String,
    /// The kind.
    pub kind: String,
    /// The name of a message that the kind takes from backends.
    pub message: String,
    /// Its body.
    pub json: String,
    /// The seconds between runs, if there is more than one.
    pub every_s: Option<u64>,
    /// When the first run is due, in seconds since 1970. Without it, periods count from 1970.
    pub from: Option<u64>,
}
message!(OrderJob, "order" => Result<JobStatus, String>);

/// Stops a job within about a second, and forgets it. The answer is its last status. That waits some
/// seconds until the run [is over](Progress::is_over), but not while the cluster's version is below 21.
#[data]
pub struct CancelJob {
    /// Its name.
    pub name: String,
}
message!(CancelJob, "cancel" => Option<JobStatus>);

/// Asks for all jobs.
#[data]
pub struct ListJobs {}
message!(ListJobs, "list" => Vec<JobStatus>);

/// A job, with its newest run. Times are seconds since 1970.
#[data]
#[derive(Debug)]
#[allow(missing_docs, reason = "the first four fields are those of the order")]
pub struct JobStatus {
    pub name: String,
    pub kind: String,
    pub message: String,
    pub every_s: Option<u64>,
    /// How many runs have begun.
    pub runs: u64,
    /// When the newest did.
    pub began: Option<u64>,
    /// When the next is due.
    pub next: Option<u64>,
    /// How far the newest is.
    pub progress: Progress,
    /// Whether it is listed only because some parts of that run have yet to stop.
    #[data(added)]
    pub is_stopping: bool,
}

/// How far a run is.
#[data]
#[derive(Debug, Default, PartialEq)]
pub struct Progress {
    /// How many actors it has written to.
    pub sent: u64,
    /// How many of those have handled the message.
    pub done: u64,
    /// How many had ended by then.
    pub gone: u64,
    /// At how many it failed, and changed nothing.
    pub failed: u64,
    /// One of those, and why.
    pub first_failure: Option<String>,
    /// How many actors, of any kind, it has passed over because their images are lost.
    pub unreadable: u64,
    /// How many of its parts have written to all of their actors.
    pub parts_sent: u32,
    /// How many actors it has left out, since they have had it from a try that a salvage or a reset took back.
    #[data(added)]
    pub had_it: u64,
}

impl Progress {
    /// Whether it has yet to write to some actors.
    pub fn is_sending(&self) -> bool {
        self.parts_sent < JOB_PARTS
    }

    /// How many actors have yet to answer, as a halted one does until it is helped.
    pub fn waiting(&self) -> u64 {
        // A salvage may have lost the report of their letters.
        self.sent.saturating_sub(self.done + self.had_it + self.gone + self.failed)
    }

    /// Whether its counts are final.
    pub fn is_over(&self) -> bool {
        !self.is_sending() && self.waiting() == 0
    }

    /// Adds what one part has done.
    pub fn add(&mut self, more: Self) {
        self.sent += more.sent;
        self.done += more.done;
        self.had_it += more.had_it;
        self.gone += more.gone;
        self.failed += more.failed;
        self.first_failure = self.first_failure.take().or(more.first_failure);
        self.unreadable += more.unreadable;
        self.parts_sent += more.parts_sent;
    }
}
