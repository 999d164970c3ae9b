//! An operator's order to finish an upgrade, by the rules of [`crate::cluster::upgrade`].

use super::Node;
use crate::api::directory::Refresh;
use crate::api::operator::{Refusal, Reply, Ticket};
use crate::api::tuning::operator::ACTOR_COMMAND_TIMEOUT;
use crate::cluster::upgrade;
use crate::cluster::writes::{Verdict, Write};
use crate::context::Context;
use crate::driver::Action;
use crate::time::Instant;

pub(super) struct Finish {
    ticket: Ticket,
    gives_up: Instant,
    step: Step,
}

enum Step {
    /// An old view could name builds that have gone, or lack the new ones.
    Looking(Refresh),
    Raising(Write),
}

impl Node {
    pub(super) fn finish_upgrade(&mut self, ticket: Ticket) {
        let (gives_up, step) =
            (self.cx.after(ACTOR_COMMAND_TIMEOUT), Step::Looking(self.cx.refresh_view()));
        self.finishes.push(Finish { ticket, gives_up, step });
    }

    pub(super) fn tend_finishes(&mut self) {
        let cx = &mut self.cx;
        self.finishes.retain_mut(|finish| {
            let Some(result) = finish.advance(cx) else { return true };
            cx.act(Action::Reply(finish.ticket, result.map(|()| Reply::Done)));
            false
        });
    }
}

impl Finish {
    /// Returns the result once there is one.
    fn advance(&mut self, cx: &mut Context) -> Option<Result<(), Refusal>> {
        let is_late = cx.is_past(self.gives_up);
        match self.step {
            Step::Looking(_) if is_late || !cx.view.reachable => {
                return Some(Err(Refusal::DirectoryUnreachable));
            }
            Step::Looking(request) if cx.view.is_refreshed(request) => {
                let status = upgrade::status(&cx.view);
                let Some(next) = status.next else { return Some(Ok(())) };
                if !status.behind.is_empty() {
                    return Some(Err(Refusal::OlderBuildsRun(status.behind)));
                }
                let txn = upgrade::raise(&cx.view, next);
                self.step = Step::Raising(cx.submit(txn));
            }
            Step::Looking(_) => {}
            Step::Raising(write) => match cx.writes.verdict(write) {
                Some(Verdict::Won) => return Some(Ok(())),
                Some(Verdict::Lost(_)) => self.step = Step::Looking(cx.refresh_view()),
                None if is_late => {
                    cx.writes.abandon(write);
                    let why = "the directory gave no answer, and may yet raise the version";
                    return Some(Err(Refusal::TimedOut(why.into())));
                }
                None => {}
            },
        }
        None
    }
}
