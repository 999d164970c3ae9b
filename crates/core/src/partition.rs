//! One share of a node's clients, which any thread can serve without waiting for another.

use decant_wire::Address;

use crate::api::client::ClientEvent;
use crate::api::tuning::mail::PREFETCHED_EVENTS;
use crate::context::partition::Context;
use crate::driver::{Action, Event};
use crate::gateway::{self, Gateway};
use crate::ids::ConnectionId;
use crate::peer::partition::{
    Answer, Instruction, Instructions, Question, Report, Reports, Tally, Tick,
};
use crate::pool::Pool;
use crate::time::Now;

/// Asks the game whether an actor is of a real-time kind.
pub(crate) type IsRealTime = Box<dyn Fn(&Address) -> bool + Send>;

/// The gateway of some subjects' connections.
///
/// It is driven like a [`Node`](crate::Node), and takes only the events of its clients and
/// [`Event::Instructions`]. Its last action after each [`advance`](Self::advance) may be an [`Action::Report`].
pub struct Partition {
    cx: Context,
    gateway: Gateway,
    /// The memory of the news that it has yet to handle.
    undelivered: Pool,
    is_real_time: IsRealTime,
    /// The machine's clocks, as they were last handed in.
    read_at: Now,
    /// As the control loop was last told.
    tally: Tally,
    outbox: Reports,
    /// Whether a pass has ended since the outbox last left.
    may_report: bool,
    had_real_time: bool,
}

impl Partition {
    pub(crate) fn new(
        number: usize,
        cx: Context,
        (gateway, undelivered): (Gateway, Pool),
        is_real_time: IsRealTime,
    ) -> Self {
        Self {
            read_at: cx.now,
            cx,
            gateway,
            undelivered,
            is_real_time,
            tally: Tally::default(),
            outbox: Reports { partition: number, ..Reports::default() },
            may_report: false,
            had_real_time: false,
        }
    }

    /// Makes it quicker to [`handle`](Self::handle) these events next, and changes nothing. They should
    /// be no more than [`PREFETCHED_EVENTS`].
    pub fn prefetch(&self, events: &[Event]) {
        if events.len() > 1 {
            self.gateway.prefetch_events(events.iter());
        }
    }

    /// Takes in something that happened.
    pub fn handle(&mut self, now: Now, event: Event) {
        self.read_clocks(now);
        self.cx.wake_now();
        match event {
            Event::Client(id, event) => self.handle_client(id, event),
            Event::Instructions(instructions) => self.obey_all(instructions),
            other => unreachable!("{other:?} is for the control loop"),
        }
    }

    /// Does the work that is due, and ends the pass.
    pub fn advance(&mut self, now: Now) {
        self.read_clocks(now);
        let Self { cx, gateway, .. } = self;
        cx.begin_pass(cx.now);
        gateway.begin_pass(cx);
        gateway.settle_handovers(cx);
        if std::mem::take(&mut self.had_real_time) {
            cx.report(Report::RealTime);
        }
        let tally = gateway.tally(cx);
        if std::mem::replace(&mut self.tally, tally) != tally {
            cx.report(Report::Tally(tally));
        }
        self.may_report = true;
    }

    /// The next thing for the driver to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        while let Some(action) = self.cx.poll_action() {
            let Action::Send { to, message } = action else { return Some(action) };
            self.outbox.mail.push((to, message.0));
        }
        let has_news = !self.outbox.mail.is_empty() || !self.cx.reports.is_empty();
        (std::mem::take(&mut self.may_report) && has_news).then(|| {
            let next = self.outbox.mail.successor();
            let mail = std::mem::replace(&mut self.outbox.mail, next);
            let reports = std::mem::take(&mut self.cx.reports);
            Action::Report(Reports { mail, reports, ..self.outbox })
        })
    }

    /// Whether to call [`advance`](Self::advance) again though nothing happens. Its ticks come as instructions.
    pub fn has_work(&self) -> bool {
        self.cx.has_work
    }

    fn read_clocks(&mut self, now: Now) {
        if std::mem::replace(&mut self.read_at, now) != now {
            self.cx.now = self.cx.clock.read(now);
        }
    }

    /// A client that got in before the entrance closed is served, and then asked to hand over.
    fn handle_client(&mut self, id: ConnectionId, event: ClientEvent) {
        if matches!(event, ClientEvent::Opened { .. }) && !self.cx.outlook.takes_clients {
            return gateway::refuse(&mut self.cx, id, gateway::unavailable());
        }
        self.had_real_time |= self.gateway.is_real_time(id, &event, &self.is_real_time);
        self.gateway.handle(&mut self.cx, id, event);
    }

    fn obey_all(&mut self, Instructions { list, mut weight, .. }: Instructions) {
        let mut instructions = list.into_iter();
        while let Some(next) = instructions.as_slice().chunks(PREFETCHED_EVENTS).next() {
            if next.len() > 1 {
                self.gateway.prefetch_dispatches(next.iter().filter_map(|it| match it {
                    Instruction::Dispatch(dispatch) => Some(dispatch),
                    _ => None,
                }));
            }
            instructions.by_ref().take(PREFETCHED_EVENTS).for_each(|it| self.obey(it));
        }
        self.undelivered.draw(&mut weight, 0);
    }

    fn obey(&mut self, instruction: Instruction) {
        let Self { cx, gateway, .. } = self;
        match instruction {
            Instruction::Dispatch(dispatch) => gateway.handle_dispatch(cx, dispatch),
            Instruction::Missed(channels) => gateway.make_up_for(cx, channels),
            Instruction::Reroute(range, change, routes) => {
                routes.into_iter().for_each(|route| cx.routes.copy(route));
                gateway.follow_change(cx, range, change);
            }
            Instruction::Outlook(news) => {
                (cx.outlook, cx.clock) = *news;
                cx.now = cx.clock.read(self.read_at);
            }
            Instruction::Tick(tick) => self.tick(*tick),
            Instruction::Alternatives(alternatives) => cx.alternatives = alternatives,
            Instruction::Trust(trust) => gateway.set_trust(cx, *trust),
            Instruction::Ban(subject, ban) => {
                cx.bans.remove(&subject);
                cx.bans.extend(ban.map(|ban| (subject.clone(), *ban)));
                gateway.enforce_ban(cx, &subject);
            }
            Instruction::Died(nodes) => cx.dead.extend(nodes),
            Instruction::Congested(owner) => gateway.note_congestion(cx, owner),
            Instruction::CallBack(sessions) => gateway.call_back(cx, &sessions),
            Instruction::HasRoom => gateway.serve_line(cx),
            Instruction::Digested(round, others) => gateway.spare_attaches(round, &others),
            Instruction::Question(number, question) => self.answer(number, *question),
            Instruction::Probed(session, spare, answer) => {
                gateway.answer_spare(cx, (session, spare), *answer)
            }
            Instruction::Leave(step) => gateway.leave(cx, step),
            Instruction::Passage(id, step) => gateway.pass(cx, id, step),
            Instruction::MoveEnded(door, target) => gateway.end_move(cx, door, target),
        }
    }

    fn tick(&mut self, tick: Tick) {
        self.gateway.count_stragglers(tick.counts_stragglers);
        self.cx.begin_tick(tick);
        self.gateway.tick(&mut self.cx);
        self.cx.end_tick();
    }

    fn answer(&mut self, number: u64, question: Question) {
        let Self { cx, gateway, .. } = self;
        let answer = match question {
            Question::Reached => Answer::Yes,
            Question::Attached(owner) => return gateway.answer_behind_attaches(cx, owner, number),
            Question::Written(from, probe) if gateway.write_if_here(cx, from, probe) => Answer::Yes,
            Question::Written(..) => Answer::No,
            Question::Connections(filter) => Answer::Connections(gateway.list(&filter)),
        };
        cx.report(Report::Answer(number, answer));
    }
}
