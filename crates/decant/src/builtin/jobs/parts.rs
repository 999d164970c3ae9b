//! What the jobs' actor knows of a run's parts, and how it finds those that are lost, which never report.

use std::time::SystemTime;

use decant_core::api::game::no_such_actor;
use decant_core::api::jobs::Progress;
use decant_core::api::tuning::calls::{JOB_PART_MISSED_FOR, JOB_PARTS};
use decant_data::data;

use super::{Job, Jobs, StartJob};
use crate::builtin::part::{Begin, Part, RollCall};
use crate::{Context, Failure, HandleAnswer};

const LOST: &str = "some of its parts: they were lost, so their actors may have missed this run";

/// A part that has yet to write to some actors, or to get their answers.
#[data]
pub(super) struct OpenPart {
    progress: Progress,
    /// When it was begun, which is more than once if it was lost.
    begun: SystemTime,
    heard: SystemTime,
    missing_since: Option<SystemTime>,
}

/// Asks a part whether it is still there.
#[data]
pub struct Roll {
    job: String,
    run: u64,
    part: u32,
    /// When that part was begun. In a run that keeps no account of its parts, they are asked in turn instead.
    #[data(added)]
    begun: Option<SystemTime>,
}

impl Job {
    /// How far its newest run is.
    pub(super) fn progress(&self) -> Progress {
        let mut sum = self.progress.clone();
        self.open_parts().for_each(|(_, part)| sum.add(part.progress.clone()));
        sum
    }

    pub(super) fn has_open_parts(&self) -> bool {
        self.open_parts().next().is_some()
    }

    fn open_parts(&self) -> impl Iterator<Item = (&u32, &OpenPart)> {
        self.parts.iter().flat_map(|parts| parts.iter())
    }

    pub(super) fn begin_part(&mut self, number: u32, cx: &mut Context<Jobs>) {
        let StartJob { name: job, kind, message, body, .. } = self.order.clone();
        let begin = Begin { job, run: self.run, number, kind, message, body };
        cx.tell(&Part::of(self.run, number), begin);
        if let Some(parts) = &mut self.parts {
            let (progress, now) = (Progress::default(), cx.now());
            parts
                .insert(number, OpenPart { progress, begun: now, heard: now, missing_since: None });
        }
    }

    /// A part that a salvage has taken back may report again what it has reported before.
    pub(super) fn take_report(
        &mut self,
        number: u32,
        news: Progress,
        is_last: bool,
        now: SystemTime,
    ) {
        let Some(parts) = &mut self.parts else { return self.progress.add(news) };
        let Some(part) = parts.get_mut(&number) else { return };
        part.progress.add(news);
        part.progress.parts_sent = part.progress.parts_sent.min(1);
        (part.heard, part.missing_since) = (now, None);
        if is_last || (part.progress.parts_sent == 1 && part.progress.waiting() == 0) {
            self.close_part(number);
        }
    }

    fn close_part(&mut self, number: u32) {
        let Some(part) = self.parts.as_mut().and_then(|it| it.remove(&number)) else { return };
        let Progress { done, had_it, gone, failed, .. } = part.progress;
        let sent = done + had_it + gone + failed;
        self.progress.add(Progress { sent, parts_sent: 1, ..part.progress });
    }

    pub(super) fn call_the_roll(&self, cx: &mut Context<Jobs>) {
        let roll = |part, begun| Roll { job: self.order.name.clone(), run: self.run, part, begun };
        self.open_parts().for_each(|(number, part)| roll(*number, Some(part.begun)).call(cx));
        if self.parts.is_none() && self.began.is_some() && self.progress.is_sending() {
            roll(0, None).call(cx);
        }
    }

    /// A part that is gone begins again, if the actors that have had its message still know that.
    fn take_answer(&mut self, roll: &Roll, is_there: bool, cx: &mut Context<Jobs>) {
        let (now, began) = (cx.now(), self.began.filter(|_| self.cancel.is_none()));
        let part = self.parts.as_mut().and_then(|it| it.get_mut(&roll.part));
        let Some(part) = part.filter(|it| Some(it.begun) == roll.begun) else { return };
        if is_there {
            (part.heard, part.missing_since) = (now, None);
        } else if began.is_some_and(|began| cx.may_ask_again(began, part.heard)) {
            self.begin_part(roll.part, cx);
        } else if *part.missing_since.get_or_insert(now) + JOB_PART_MISSED_FOR <= now {
            part.progress.failed += 1 + part.progress.waiting();
            self.close_part(roll.part);
            self.progress.first_failure = Some(LOST.into());
        }
    }

    /// In a run that was begun before version 21, the parts are lost if none still sends.
    fn take_answer_in_turn(&mut self, roll: &Roll, sends: bool, cx: &mut Context<Jobs>) {
        if sends || self.parts.is_some() || !self.progress.is_sending() {
            return;
        } else if roll.part + 1 < JOB_PARTS {
            return Roll { part: roll.part + 1, ..roll.clone() }.call(cx);
        }
        self.progress.add(Progress {
            sent: 1,
            failed: 1 + self.progress.waiting(),
            parts_sent: JOB_PARTS - self.progress.parts_sent,
            ..Progress::default()
        });
        self.progress.first_failure = Some(LOST.into());
    }
}

impl Roll {
    fn call(self, cx: &mut Context<Jobs>) {
        // A part that is backlogged is there.
        let _ = cx.try_ask(&Part::of(self.run, self.part), RollCall {}, self);
    }
}

impl HandleAnswer<RollCall> for Jobs {
    type Then = Roll;

    fn handle_answer(&mut self, sends: Result<bool, Failure>, roll: Roll, cx: &mut Context<Self>) {
        let Some(job) = self.job_of(&roll.job, roll.run) else { return };
        let is_there = sends != Err(no_such_actor());
        match roll.begun {
            Some(_) => job.take_answer(&roll, is_there, cx),
            None => job.take_answer_in_turn(&roll, sends.unwrap_or(is_there), cx),
        }
        self.go_on(&roll.job, roll.run, cx);
    }
}
