//! An actor that is reached without a session: by calls, jobs, imports and a tick that skips.

use std::time::Duration;

use decant::{Actor, Context, Handle, Inbox, List, Missed, TimerId, data, message};

use crate::ledger::micros;

#[data]
#[derive(Default)]
pub(crate) struct Account {
    /// The ids of the calls and jobs that have run, in order.
    credits: List<String>,
    /// Only an import sets this.
    origin: String,
    clock: Option<Clock>,
}

#[data]
struct Clock {
    timer: TimerId,
    began: u64,
    firings: u64,
    /// The firings, and those that they stood in for.
    periods: u64,
    /// By how many periods that count has been ahead of the time, at most, and by how many behind.
    ahead: u64,
    behind: u64,
}

const PERIOD_US: u64 = 50_000;
/// One firing in this many panics, and must then count as missed.
const PANIC_EVERY: u64 = 97;

/// The answer is its place among the credits.
#[data]
struct Credit {
    id: String,
}
message!(Credit, "credit" => usize);

#[data]
struct Show {}
message!(Show, "show" => Account);

#[data]
struct Start {}
message!(Start, "start");

#[data]
struct Stop {}
message!(Stop, "stop");

#[data]
struct Beat {}
message!(Beat, "beat");

impl Actor for Account {
    const KIND: &str = "account";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Credit>().public::<Show>().public::<Start>().public::<Stop>();
        inbox.internal::<Beat>();
    }
}

impl Handle<Credit> for Account {
    fn handle(&mut self, Credit { id }: Credit, _: &mut Context<Self>) -> usize {
        self.credits.extend([id]);
        self.credits.len() - 1
    }
}

impl Handle<Show> for Account {
    fn handle(&mut self, _: Show, _: &mut Context<Self>) -> Self {
        self.clone()
    }
}

impl Handle<Start> for Account {
    fn handle(&mut self, _: Start, cx: &mut Context<Self>) {
        let timer = cx.tick(Duration::from_micros(PERIOD_US), Missed::Skip, Beat {});
        let began = micros(cx);
        self.clock = Some(Clock { timer, began, firings: 0, periods: 0, ahead: 0, behind: 0 });
    }
}

impl Handle<Stop> for Account {
    fn handle(&mut self, _: Stop, cx: &mut Context<Self>) {
        cx.cancel(self.clock.as_ref().expect("it was started").timer);
    }
}

impl Handle<Beat> for Account {
    fn handle(&mut self, _: Beat, cx: &mut Context<Self>) {
        let clock = self.clock.as_mut().expect("it was started");
        let elapsed = (micros(cx) - clock.began) / PERIOD_US;
        clock.firings += 1;
        clock.periods += 1 + cx.missed();
        clock.ahead = clock.ahead.max(clock.periods.saturating_sub(elapsed));
        clock.behind = clock.behind.max(elapsed.saturating_sub(clock.periods));
        assert!(!elapsed.is_multiple_of(PANIC_EVERY), "as ordered");
    }
}
