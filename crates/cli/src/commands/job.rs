//! `decant job`: one message to every actor of a kind.

use std::time::Duration;

use chrono::DateTime;
use clap::{Args, Subcommand};
use decant_core::api::jobs::{CancelJob, JOBS, JobStatus, KEY, ListJobs, OrderJob, Progress};
use decant_core::time::WallTime;
use decant_wire::Address;
use serde::Serialize;
use tokio::time::sleep;

use crate::{
    cluster::Access,
    door::Door,
    failure::{Failure, Kind, interruptible},
    output::{Output, count, time},
};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Args)]
pub(crate) struct Job {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    door: Door,
}

#[derive(Subcommand)]
enum Command {
    /// Send a message to every actor of a kind, exactly once, now or on a schedule
    Start(Start),
    /// List the jobs, with the progress of each one's newest run
    List,
    /// Stop a job, and forget it
    Cancel { name: String },
}

#[derive(Args)]
struct Start {
    /// Names the job. The same order under the same name changes nothing
    name: String,
    /// Such as player
    kind: String,
    /// The name of a message that the kind takes from backends
    message: String,
    /// Its body
    #[arg(default_value = "{}", value_name = "JSON", allow_negative_numbers = true)]
    body: String,
    /// Run it in each such period, such as 1d. A day begins at midnight in UTC, unless --from is given
    #[arg(long, value_name = "PERIOD")]
    every: Option<humantime::Duration>,
    /// When the first run is due, such as 2030-01-01T04:00:00Z or 2030-01-01T13:00:00+09:00
    #[arg(long, value_name = "TIME", value_parser = seconds_since_1970)]
    from: Option<u64>,
    /// Return at once. A job with a schedule always does
    #[arg(long)]
    no_wait: bool,
}

impl Job {
    pub(crate) async fn run(self, access: &Access, output: Output) -> Result<(), Failure> {
        let (door, jobs) = (&self.door, &Address::new(JOBS, KEY).expect("it is an address"));
        match self.command {
            Command::List => {
                let all = door.ask(access, jobs, &ListJobs {}).await?;
                let lines = || Vec::from_iter(all.iter().map(line)).join("\n");
                output.result(&all, || {
                    if all.is_empty() { "There are no jobs.".into() } else { lines() }
                });
            }
            Command::Cancel { name } => {
                let last = door.ask(access, jobs, &CancelJob { name: name.clone() }).await?;
                let last =
                    last.ok_or_else(|| Kind::Usage.because(format!("no job is named {name}")))?;
                let last = Cancelled::new(last);
                output.result(&last, || last.describe());
            }
            Command::Start(start) => {
                let (waits, order) = (!start.no_wait, start.into_order()?);
                let started = door.ask(access, jobs, &order).await?;
                let mut job = started.map_err(|why| Kind::Usage.because(why))?;
                if waits && job.next.is_none() {
                    job = interruptible(follow(door, access, jobs, job)).await?;
                }
                output.result(&job, || line(&job));
                if job.progress.failed + job.progress.unreadable > 0 {
                    return Err(Failure { kind: Kind::Failed, error: None });
                }
            }
        }
        Ok(())
    }
}

impl Start {
    fn into_order(self) -> Result<OrderJob, Failure> {
        let Self { name, kind, message, body: json, every, from, .. } = self;
        if every.is_some_and(|period| period.subsec_nanos() > 0) {
            return Err(Kind::Usage.because("--every takes whole seconds"));
        }
        Ok(OrderJob { name, kind, message, json, every_s: every.map(|it| it.as_secs()), from })
    }
}

/// Reads a time of RFC 3339. One without a zone would be a guess.
fn seconds_since_1970(text: &str) -> Result<u64, String> {
    let time = DateTime::parse_from_rfc3339(text).map_err(|why| {
        format!("{why}; give a date, a time and a zone, as in 2030-01-01T04:00:00Z")
    })?;
    time.timestamp().try_into().map_err(|_| "it is before 1970".into())
}

/// Waits until the job's run has ended.
async fn follow(
    door: &Door,
    access: &Access,
    jobs: &Address,
    mut job: JobStatus,
) -> Result<JobStatus, Failure> {
    while !job.progress.is_over() {
        sleep(POLL_INTERVAL).await;
        let all = door.ask(access, jobs, &ListJobs {}).await?;
        let found = all.into_iter().find(|it| it.name == job.name && !it.is_stopping);
        let before =
            std::mem::replace(&mut job, found.ok_or(Kind::Refused.because("it was cancelled"))?);
        if job.progress.done != before.progress.done {
            note!("{} done, of {} so far.", count(job.progress.done), count(job.progress.sent));
        }
    }
    Ok(job)
}

/// A job as its cancel has left it.
#[derive(Serialize)]
struct Cancelled {
    #[serde(flatten)]
    job: JobStatus,
    /// Whether its counts are.
    is_final: bool,
}

impl Cancelled {
    fn new(job: JobStatus) -> Self {
        Self { is_final: job.began.is_none() || job.progress.is_over(), job }
    }

    fn describe(&self) -> String {
        let rest = match (self.is_final, self.job.progress.is_sending()) {
            (true, _) => ".",
            (false, false) => ". The actors that have yet to answer still get the message.",
            (false, true) => {
                ", but more actors than are counted may have the message, or may yet get it. \
                 Some parts of the run have yet to stop."
            }
        };
        format!("{}\nIt is cancelled{rest}", line(&self.job))
    }
}

fn line(job: &JobStatus) -> String {
    let JobStatus { name, kind, message, runs, began, next, progress, is_stopping, .. } = job;
    let at = |seconds: u64| time(WallTime(seconds.saturating_mul(1_000_000)));
    let last = began.map(|it| format!("run {runs} began at {}: {}", at(it), describe(progress)));
    let next = next.map(|it| format!("the next run is at {}", at(it)));
    let next = next.or(is_stopping.then(|| "it is cancelled, and stopping".into()));
    format!(
        "{name}\t{message} to each {kind}\t{}",
        Vec::from_iter(last.into_iter().chain(next)).join("; ")
    )
}

fn describe(progress: &Progress) -> String {
    let Progress { done, had_it, gone, failed, first_failure, unreadable, .. } = progress;
    let others = [
        (progress.waiting(), "yet to answer"),
        (*had_it, "left out, having had it already"),
        (*gone, "gone"),
        (*unreadable, "of any kind unreadable"),
        (*failed, "failed"),
    ];
    let others =
        others.iter().filter(|it| it.0 > 0).map(|(n, what)| format!(", {} {what}", count(*n)));
    let example = first_failure.iter().map(|it| format!(", such as {}", it.replace('\n', " ")));
    let stage = if progress.is_sending() { "under way, " } else { "" };
    format!("{stage}{} done{}", count(*done), String::from_iter(others.chain(example)))
}

#[cfg(test)]
mod tests {
    use clap::Parser;
    use decant_core::api::tuning::calls::JOB_PARTS;

    use super::*;

    #[derive(Parser)]
    struct Line {
        #[command(flatten)]
        start: Start,
    }

    fn first_run(from: &str) -> Option<u64> {
        let line = Line::try_parse_from(["start", "event", "player", "gift", "--from", from]);
        line.ok()?.start.into_order().ok()?.from
    }

    #[test]
    fn a_cancel_gives_a_count_as_final_only_if_no_run_is_under_way() {
        let is_final = |began, parts_sent, sent| {
            let progress = Progress { parts_sent, sent, ..Progress::default() };
            let [name, kind, message] = ["apology", "player", "credit"].map(String::from);
            let (every_s, runs, next, is_stopping) = (None, 1, None, false);
            let job = JobStatus {
                name,
                kind,
                message,
                every_s,
                runs,
                began,
                next,
                progress,
                is_stopping,
            };
            Cancelled::new(job).describe().ends_with("It is cancelled.")
        };
        assert!(is_final(None, 0, 0) && is_final(Some(0), JOB_PARTS, 0));
        assert!(!is_final(Some(0), 0, 0) && !is_final(Some(0), JOB_PARTS, 1));
    }

    #[test]
    fn a_first_run_is_due_in_the_zone_that_is_given() {
        for from in [
            "2030-01-01T04:00:00Z",
            "2030-01-01 04:00:00+00:00",
            "2030-01-01T13:00:00.450088+09:00",
            "2029-12-31T23:30:00-04:30",
        ] {
            assert_eq!(first_run(from), Some(1_893_470_400), "{from}");
        }
    }

    #[test]
    fn a_first_run_that_would_be_a_guess_is_refused() {
        for from in [
            "2030-01-01T04:00:00",
            "30-01-01T04:00:00Z",
            "2030-01-01T04:00:00.0+tomorrow",
            "1969-12-31T23:59:59Z",
        ] {
            assert_eq!(first_run(from), None, "{from}");
        }
    }
}
