//! One part of a job's run, which writes to the actors in one range of ids.

use std::collections::VecDeque;

use bytes::Bytes;
use decant_core::api::jobs::{PART, Progress};
use decant_core::api::listing::{ListKind, Listed};
use decant_core::api::once::{ONCE, ran_before};
use decant_core::api::tuning::calls::{JOB_PARTS, JOB_PATIENCE_REPORTS, JOB_REPORT, JOB_WINDOW};
use decant_data::data;
use decant_wire::typed;

use super::jobs::Jobs;
use crate::{
    Actor, Address, Context, Create, Failure, Handle, HandleAnswer, Inbox, Message, Missed, Sender,
    TimerId, message,
};

#[data]
#[derive(Default)]
pub(crate) struct Part {
    order: Begin,
    /// The actors that are listed, and are yet to be written to.
    queue: VecDeque<Address>,
    listing: Listing,
    /// How many letters have no answer, and how many of those are of this round and fill the window.
    unanswered: u64,
    in_window: u32,
    reports: u32,
    clock: Option<TimerId>,
    /// What has happened since the last report.
    news: Progress,
}

#[data]
#[derive(Default, PartialEq)]
enum Listing {
    #[default]
    Asked,
    /// It goes on from this id.
    From(u128),
    Ended,
}

#[data]
#[derive(Default)]
pub(crate) struct Begin {
    pub(super) job: String,
    pub(super) run: u64,
    pub(super) number: u32,
    pub(super) kind: String,
    pub(super) message: String,
    pub(super) body: Bytes,
}
message!(Begin, "begin");

/// Its answer says whether the run is still wanted.
#[data]
pub(crate) struct Report {
    pub(super) job: String,
    pub(super) run: u64,
    pub(super) since_last: Progress,
    /// Whether the part ends with it.
    #[data(added)]
    pub(super) is_last: bool,
}
message!(Report, "report" => bool);

/// Its answer says whether the part has yet to write to some actors. All its reports so far come before that.
#[data]
pub(crate) struct RollCall {}
message!(RollCall, "roll_call" => bool);

#[data]
struct Tick;
message!(Tick, "tick");

/// Only the letters that were stored before format 12 have this in the place of [`ONCE`].
const ANSWER: &str = "answer";

impl Actor for Part {
    const KIND: &str = PART;
    const CREATE: Create = Create::OnlyBy(&[Begin::NAME]);

    fn register(inbox: &mut Inbox<Self>) {
        inbox.internal::<Begin>().internal::<Listed>().internal::<Tick>().answer::<Report>();
        inbox.internal::<RollCall>();
        inbox.untyped_answer(ONCE, |part, answer, then, cx| {
            let (_, round, actor): (u64, _, _) =
                typed::decode_whole(then).expect("this part wrote it");
            part.take_answer(answer, (round, actor), cx);
            Ok(())
        });
        inbox.untyped_answer(ANSWER, |part, answer, then, cx| {
            part.take_answer(answer, typed::decode_whole(then).expect("this part wrote it"), cx);
            Ok(())
        });
    }
}

impl Part {
    /// How many ids each part has after its first.
    const SPAN: u128 = u128::MAX / JOB_PARTS as u128;

    pub(super) fn of(run: u64, number: u32) -> crate::Ref<Self> {
        Self::at(format!("{run}-{number}"))
    }

    pub(super) fn number_of(sender: Sender) -> Option<u32> {
        let Sender::Actor(part) = sender else { return None };
        part.key().split_once('-')?.1.parse().ok()
    }

    fn first_id(&self) -> u128 {
        u128::from(self.order.number) * (Self::SPAN + 1)
    }

    fn round(&self) -> u32 {
        self.reports / JOB_PATIENCE_REPORTS
    }

    fn go_on(&mut self, cx: &mut Context<Self>) {
        while self.in_window < JOB_WINDOW
            && let Some(to) = self.queue.pop_front()
        {
            let Begin { message: name, body, .. } = self.order.clone();
            cx.ask_untyped(
                &to,
                decant_wire::Message { name, body },
                (ONCE, &(self.order.run, self.round(), to.clone())),
            )
            .expect("no receiver has another letter of this part's");
            (self.in_window, self.unanswered) = (self.in_window + 1, self.unanswered + 1);
            self.news.sent += 1;
        }
        match self.listing {
            _ if !self.queue.is_empty() => {}
            Listing::Asked => {}
            Listing::From(from) => {
                let (kind, last) =
                    (self.order.kind.clone(), self.first_id().saturating_add(Self::SPAN));
                self.listing = Listing::Asked;
                cx.effect(ListKind { kind, from, last });
            }
            Listing::Ended => self.finish(cx),
        }
    }

    /// Once all is sent, it reports each answer that is still to come.
    fn finish(&mut self, cx: &mut Context<Self>) {
        if let Some(clock) = self.clock.take() {
            cx.cancel(clock);
            self.news.parts_sent += 1;
        }
        let is_last = self.unanswered == 0 && cx.version.gate::<21>().is_some();
        cx.tell(&Jobs::all(), Report { is_last, ..self.report() });
        if self.unanswered == 0 {
            cx.end();
        }
    }

    fn report(&mut self) -> Report {
        let since_last = std::mem::take(&mut self.news);
        Report { job: self.order.job.clone(), run: self.order.run, since_last, is_last: false }
    }

    fn take_answer(
        &mut self,
        answer: Result<&Bytes, &Failure>,
        (round, actor): (u32, Address),
        cx: &mut Context<Self>,
    ) {
        // After a salvage it may be the answer to a letter of a turn that is lost.
        let Some(unanswered) = self.unanswered.checked_sub(1) else { return };
        self.unanswered = unanswered;
        self.in_window = self.in_window.saturating_sub((round == self.round()).into());
        match answer {
            Ok(_) => self.news.done += 1,
            Err(why) if *why == ran_before() => self.news.had_it += 1,
            Err(why) if *why == decant_core::api::game::no_such_actor() => self.news.gone += 1,
            Err(why) => {
                self.news.failed += 1;
                self.news
                    .first_failure
                    .get_or_insert_with(|| format!("{actor}: {:.1000}", why.reason));
            }
        }
        self.go_on(cx);
    }
}

impl Handle<Begin> for Part {
    fn handle(&mut self, order: Begin, cx: &mut Context<Self>) {
        // A salvage can have the same run begun again.
        self.clock.into_iter().for_each(|clock| cx.cancel(clock));
        self.order = order;
        self.listing = Listing::From(self.first_id());
        self.clock = Some(cx.tick(JOB_REPORT, Missed::Skip, Tick));
        self.go_on(cx);
    }
}

impl Handle<Listed> for Part {
    fn handle(&mut self, Listed { actors, unreadable, next }: Listed, cx: &mut Context<Self>) {
        // It was stopped while it waited for them.
        if self.clock.is_none() {
            return;
        }
        self.queue.extend(actors);
        self.listing = next.map_or(Listing::Ended, Listing::From);
        self.news.unreadable += unreadable;
        self.go_on(cx);
    }
}

impl Handle<RollCall> for Part {
    fn handle(&mut self, _: RollCall, _: &mut Context<Self>) -> bool {
        self.clock.is_some()
    }
}

impl Handle<Tick> for Part {
    fn handle(&mut self, _: Tick, cx: &mut Context<Self>) {
        let round = self.round();
        self.reports += 1;
        if self.round() > round {
            self.in_window = 0;
        }
        cx.ask(&Jobs::all(), self.report(), ());
        self.go_on(cx);
    }
}

impl HandleAnswer<Report> for Part {
    type Then = ();

    fn handle_answer(&mut self, is_wanted: Result<bool, Failure>, (): (), cx: &mut Context<Self>) {
        if is_wanted != Ok(false) {
            return;
        }
        if cx.version.gate::<21>().is_none() {
            cx.end();
        } else if self.clock.is_some() {
            // It stays for the answers, so that a cancelled run's counts are true.
            (self.queue, self.listing) = (VecDeque::new(), Listing::Ended);
            self.finish(cx);
        }
    }
}
