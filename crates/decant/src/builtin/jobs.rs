//! Jobs, each of which sends one message to every actor of a kind.

mod digest;
mod parts;

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use decant_core::api::jobs::{CancelJob, JOBS, JobStatus, ListJobs, OrderJob, Progress};
use decant_core::api::once;
use decant_core::api::tuning::calls::{
    JOB_CANCEL_PATIENCE, JOB_PARTS, JOB_ROLL_CALL, JOB_START_GRACE, MAX_JOB_BODY_BYTES,
    MAX_JOB_NAME_BYTES, MAX_JOBS,
};
use decant_data::shape::Shape;
use decant_data::{codec, data};
use decant_wire::json;

use self::digest::digest;
use self::parts::OpenPart;
use super::part::{Part, Report, RollCall};
use crate::{
    Actor, Asker, Context, Handle, HandleLater, Inbox, Map, Message, Ref, Sender, TimerId, message,
};

/// The actor that keeps a cluster's jobs. Tell it a [`StartJob`].
#[data]
#[derive(Default)]
pub struct Jobs {
    jobs: Map<String, Job>,
    /// How many runs there have been, of all jobs.
    runs: u64,
    /// How many jobs were cancelled, of all names.
    #[data(added)]
    cancelled: u64,
    /// The same for each [`name_hash`]. After a cancel, the same order is a new one.
    #[data(added)]
    cancels: Map<u16, u64>,
    /// The cancelled jobs whose runs have yet to stop, by the ids of those.
    #[data(added)]
    stopping: Map<u64, Job>,
    /// Whether a [`Watch`] is due.
    #[data(added)]
    is_watching: bool,
}

impl Jobs {
    /// The one actor of this kind.
    pub fn all() -> Ref<Self> {
        Self::at(decant_core::api::jobs::KEY)
    }
}

#[data]
struct Job {
    order: StartJob,
    /// Its newest run's id, and how many it has had. Each id follows from the last, so a run that a salvage has
    /// taken back gets the same again.
    run: u64,
    runs: u64,
    began: Option<SystemTime>,
    /// What that run has done, without its open parts.
    progress: Progress,
    /// Those, by their numbers. A run that was begun before version 21 keeps no account of them.
    #[data(added)]
    parts: Option<Map<u32, OpenPart>>,
    #[data(added)]
    cancel: Option<Cancel>,
    next: Option<(SystemTime, TimerId)>,
    /// Whether a run came due while the last one was still sending.
    is_overdue: bool,
}

/// Who waits for a cancelled run's counts, and until when.
#[data]
struct Cancel {
    asker: Asker<CancelJob>,
    until: SystemTime,
}

/// Starts a *job*, which sends one message to every actor of a kind, asleep or awake, exactly once.
///
/// A job outlasts drains and crashes, and gives way to the work that players wait for. It creates no
/// actor. One that is created meanwhile may get the message or not. `decant job list` shows its progress.
///
/// The same order under the same name changes nothing, so it may be repeated. Another order under
/// that name comes back as [undelivered](crate::HandleUndelivered), until the job is cancelled.
///
/// ```
/// # use decant::*;
/// # use std::time::Duration;
/// # #[data] #[derive(Default)] struct Player {}
/// # #[data] struct NewDay {}
/// # message!(NewDay, "new_day");
/// # impl Actor for Player { const KIND: &str = "player"; fn register(_: &mut Inbox<Self>) {} }
/// # impl Handle<NewDay> for Player { fn handle(&mut self, _: NewDay, _: &mut Context<Self>) {} }
/// # fn turn(cx: &mut Context<Player>) {
/// let reset = StartJob::to_each::<Player, _>("daily-reset", &NewDay {});
/// cx.tell(&Jobs::all(), reset.every(Duration::from_secs(24 * 3600)));
/// # }
/// ```
#[data]
#[derive(PartialEq)]
pub struct StartJob {
    name: String,
    kind: String,
    message: String,
    body: Bytes,
    every: Option<Duration>,
    from: Option<SystemTime>,
}
message!(StartJob, "start");

impl StartJob {
    /// A job of this name that sends `message` to each `A`, once and now.
    ///
    /// # Panics
    ///
    /// If the message [can't be saved](Actor#what-a-state-may-hold).
    #[track_caller]
    pub fn to_each<A: HandleLater<M>, M: Message>(name: impl Into<String>, message: &M) -> Self {
        let mut body = Vec::new();
        if let Err(why) = codec::save(&mut body, message, MAX_JOB_BODY_BYTES) {
            panic!("{:?} can't be a job's message: {why}", M::NAME);
        }
        let (name, kind, message) = (name.into(), A::KIND.into(), M::NAME.into());
        Self { name, kind, message, body: body.into(), every: None, from: None }
    }

    /// Runs it in each period. Those count from 1970, so a day begins at midnight in UTC.
    ///
    /// Runs that are missed, as while the cluster is stopped, are made up by one.
    #[must_use]
    pub fn every(self, period: Duration) -> Self {
        Self { every: Some(period), ..self }
    }

    /// Runs it at this time, and counts its periods from then.
    #[must_use]
    pub fn from(self, time: SystemTime) -> Self {
        Self { from: Some(time), ..self }
    }

    /// The bytes of two bodies may differ, as by the order of a `HashMap`.
    fn is_same(&self, other: &Self, cx: &Context<Jobs>) -> bool {
        *self == Self { body: self.body.clone(), ..other.clone() }
            && cx.game().are_same(&self.kind, &self.message, [&self.body, &other.body])
    }

    /// What the ids of its runs follow from. An order that is repeated since a salvage has lost it must have the same
    /// runs, so this depends on no other job. But a schedule whose `first` run is another has other runs.
    fn seed(
        &self,
        cancels: &Map<u16, u64>,
        first: Option<SystemTime>,
        shape: Option<&Shape>,
    ) -> u64 {
        let (cancels, body) = (cancels.get(&name_hash(&self.name)), digest(&self.body, shape));
        let rest = format!("{:?}", (cancels, body, self.every, first));
        once::id_of(&[self.kind.as_bytes(), self.message.as_bytes(), rest.as_bytes()])
    }

    /// The first time of its schedule that is after `now`.
    fn next_after(&self, now: SystemTime) -> Option<SystemTime> {
        let from = self.from.unwrap_or(UNIX_EPOCH);
        let Ok(since) = now.duration_since(from) else { return Some(from) };
        let period = self.every?;
        let into_period = Duration::from_nanos((since.as_nanos() % period.as_nanos()) as u64);
        now.checked_add(period - into_period)
    }
}

/// It is short, so that the counts of cancels don't grow for ever.
fn name_hash(name: &str) -> u16 {
    once::id_of(&[name.as_bytes()]) as u16
}

#[data]
struct Due(String);
message!(Due, "due");

/// The timer that runs while any run has open parts.
#[data]
struct Watch;
message!(Watch, "watch");

impl Actor for Jobs {
    const KIND: &str = JOBS;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.backend::<OrderJob>().backend::<CancelJob>().backend::<ListJobs>();
        inbox.internal::<StartJob>().internal::<Due>().internal::<Report>().answer::<RollCall>();
        inbox.internal::<Watch>();
    }
}

impl Jobs {
    fn start(&mut self, order: StartJob, cx: &mut Context<Self>) -> Result<(), String> {
        let name = order.name.clone();
        match self.jobs.get(&name) {
            Some(job) if job.order.is_same(&order, cx) => return Ok(()),
            Some(_) => return Err(format!("another job is named {name:?}; cancel it first")),
            None => self.check(&order, cx)?,
        }
        let lateness = order.from.and_then(|from| cx.now().duration_since(from).ok());
        let is_due = order.next_after(cx.now()).is_none()
            || lateness.is_some_and(|it| it <= JOB_START_GRACE);
        let first = if is_due { order.from } else { order.next_after(cx.now()) };
        let gate = cx.version.gate::<21>();
        let shape = gate.and_then(|_| cx.game().shape_of(&order.kind, &order.message));
        let run = order.seed(&self.cancels, first, shape.as_ref());
        let (began, progress, parts, cancel, next) = Default::default();
        let job =
            Job { order, run, runs: 0, began, progress, parts, cancel, next, is_overdue: false };
        self.jobs.insert(name.clone(), job);
        if is_due {
            self.run(&name, cx);
        }
        self.schedule(&name, cx);
        Ok(())
    }

    fn check(&self, order: &StartJob, cx: &Context<Self>) -> Result<(), String> {
        let StartJob { name, kind, message, body, every, .. } = order;
        if name.is_empty() || name.len() > MAX_JOB_NAME_BYTES || name.contains(char::is_control) {
            Err(format!(
                "a job's name has 1 to {MAX_JOB_NAME_BYTES} bytes, and no control character"
            ))
        } else if body.len() > MAX_JOB_BODY_BYTES {
            Err(format!("a job's message may have {MAX_JOB_BODY_BYTES} bytes at most"))
        } else if every.is_some_and(|period| period < Duration::from_secs(1)) {
            Err("a job's period must be at least a second".into())
        } else if self.jobs.len() + self.stopping.len() >= MAX_JOBS {
            Err(format!("there are {MAX_JOBS} jobs already; cancel those that are done"))
        } else if kind.starts_with(crate::Address::RESERVED) {
            Err(format!("{kind} is one of Decant's own kinds"))
        } else {
            // Whoever gives the order must be allowed the message, and a part must be able to send it.
            let senders = [cx.sender(), Sender::Actor(cx.address())];
            let mut checks =
                senders.into_iter().map(|it| cx.game().check(kind, (message, body), it));
            checks.try_for_each(|it| it.map_err(|why| why.reason))
        }
    }

    fn schedule(&mut self, name: &str, cx: &mut Context<Self>) {
        let (job, now) = (self.jobs.get_mut(name).expect("it is there"), cx.now());
        job.next = job.order.next_after(now).map(|time| {
            (time, cx.after(time.duration_since(now).unwrap_or_default(), Due(name.into())))
        });
    }

    /// Begins a run, unless the last one has yet to reach some actors. Then it begins after that.
    fn run(&mut self, name: &str, cx: &mut Context<Self>) {
        let job = self.jobs.get_mut(name).expect("it is there");
        job.is_overdue = job.began.is_some() && job.progress().is_sending();
        if job.is_overdue {
            return job.call_the_roll_unless_watched(cx);
        }
        self.runs += 1;
        let run = once::id_of(&[name.as_bytes(), &job.run.to_le_bytes()]);
        (job.run, job.runs) = (run, job.runs + 1);
        (job.began, job.progress) = (Some(cx.now()), Progress::default());
        job.parts = cx.version.gate::<21>().map(|_| Map::default());
        (0..JOB_PARTS).for_each(|number| job.begin_part(number, cx));
        self.watch(cx);
    }

    fn all_jobs(&self) -> impl Iterator<Item = &Job> {
        self.jobs.values().chain(self.stopping.values())
    }

    fn job_of(&mut self, name: &str, run: u64) -> Option<&mut Job> {
        self.stopping.get_mut(&run).or(self.jobs.get_mut(name).filter(|job| job.run == run))
    }

    fn watch(&mut self, cx: &mut Context<Self>) {
        if !self.is_watching && self.all_jobs().any(Job::has_open_parts) {
            self.is_watching = true;
            cx.after(JOB_ROLL_CALL, Watch);
        }
    }

    /// Does what has waited for this run.
    fn go_on(&mut self, name: &str, run: u64, cx: &mut Context<Self>) {
        let Some(job) = self.job_of(name, run) else { return };
        match job.cancel.clone() {
            // A halted actor could put the last answer off for good.
            Some(Cancel { asker, until }) if !job.has_open_parts() || until <= cx.now() => {
                cx.answer(asker, Some(job.status()));
                if !job.progress().is_sending() {
                    self.stopping.remove(&run);
                }
            }
            None if job.is_overdue && !job.progress().is_sending() => self.run(name, cx),
            _ => {}
        }
    }
}

impl Job {
    /// A run that keeps no account of its parts looks for them only when somebody waits for it.
    fn call_the_roll_unless_watched(&self, cx: &mut Context<Jobs>) {
        if self.parts.is_none() {
            self.call_the_roll(cx);
        }
    }

    fn status(&self) -> JobStatus {
        let (Self { order, runs, began, next, .. }, progress) = (self.clone(), self.progress());
        let StartJob { name, kind, message, every, .. } = order;
        let seconds =
            |time: SystemTime| time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        let (began, next) = (began.map(seconds), next.map(|it| seconds(it.0)));
        JobStatus {
            name,
            kind,
            message,
            every_s: every.map(|it| it.as_secs()),
            runs,
            began,
            next,
            progress,
            is_stopping: false,
        }
    }
}

impl Handle<StartJob> for Jobs {
    fn handle(&mut self, order: StartJob, cx: &mut Context<Self>) {
        // Its sender may wait for no answer, and a panic sends the letter back.
        self.start(order, cx).unwrap_or_else(|why| panic!("the job can't be started: {why}"));
    }
}

impl Handle<OrderJob> for Jobs {
    fn handle(&mut self, order: OrderJob, cx: &mut Context<Self>) -> Result<JobStatus, String> {
        let OrderJob { name, kind, message, json, every_s, from } = order;
        let body = json::decode_body(json.as_bytes()).map_err(|why| why.to_string())?;
        let body =
            cx.game().respell(&kind, (&message, &body), cx.sender()).map_err(|why| why.reason)?;
        let time =
            |it| UNIX_EPOCH.checked_add(Duration::from_secs(it)).ok_or("there is no such time");
        let (every, from) = (every_s.map(Duration::from_secs), from.map(time).transpose()?);
        self.start(StartJob { name: name.clone(), kind, message, body, every, from }, cx)?;
        Ok(self.jobs[&name].status())
    }
}

impl HandleLater<CancelJob> for Jobs {
    fn handle_later(&mut self, cancel: CancelJob, asker: Asker<CancelJob>, cx: &mut Context<Self>) {
        let name = &cancel.name;
        let Some(mut job) = self.jobs.remove(name) else {
            let stopping = self.stopping.values().find(|it| it.order.name == *name);
            return cx.answer(asker, stopping.map(Job::status));
        };
        self.cancelled += 1;
        self.cancels
            .insert(name_hash(name), self.cancels.get(&name_hash(name)).map_or(1, |it| it + 1));
        job.next.take().into_iter().for_each(|(_, timer)| cx.cancel(timer));
        if job.has_open_parts() {
            job.cancel = Some(Cancel { asker, until: cx.now() + JOB_CANCEL_PATIENCE });
            self.stopping.insert(job.run, job);
        } else {
            cx.answer(asker, Some(job.status()));
        }
    }
}

impl Handle<ListJobs> for Jobs {
    fn handle(&mut self, _: ListJobs, cx: &mut Context<Self>) -> Vec<JobStatus> {
        self.jobs.values().for_each(|job| job.call_the_roll_unless_watched(cx));
        let status = |job: &Job| JobStatus { is_stopping: job.cancel.is_some(), ..job.status() };
        self.all_jobs().map(status).collect()
    }
}

impl Handle<Watch> for Jobs {
    fn handle(&mut self, _: Watch, cx: &mut Context<Self>) {
        for (run, job) in self.stopping.clone().iter() {
            self.go_on(&job.order.name, *run, cx);
        }
        self.all_jobs().filter(|job| job.has_open_parts()).for_each(|job| job.call_the_roll(cx));
        self.is_watching = false;
        self.watch(cx);
    }
}

impl Handle<Due> for Jobs {
    fn handle(&mut self, Due(name): Due, cx: &mut Context<Self>) {
        self.run(&name, cx);
        self.schedule(&name, cx);
    }
}

impl Handle<Report> for Jobs {
    fn handle(&mut self, report: Report, cx: &mut Context<Self>) -> bool {
        let Report { job: name, run, since_last, is_last } = report;
        let Some((job, number)) = self.job_of(&name, run).zip(Part::number_of(cx.sender())) else {
            return false;
        };
        job.take_report(number, since_last, is_last, cx.now());
        let is_wanted = job.cancel.is_none();
        self.go_on(&name, run, cx);
        is_wanted
    }
}
