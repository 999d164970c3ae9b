//! A test actor's repeating timer, and the reports that its firings send.

use std::{collections::BTreeMap, time::Duration};

use decant::{Actor, Context, Failure, Handle, HandleAnswer, TimerId, data};

use super::{Key, Mark, TestActor, TimerTraits, actor::tell, messages::*};
use crate::{
    clock::{self, Time},
    workload::Size,
};

#[data]
pub(super) struct Timer {
    traits: TimerTraits,
    /// None once it is stopped.
    id: Option<TimerId>,
    wound_at: Option<Time>,
    pub(super) firings: Firings,
    /// How many reports went to each actor. The last is the one that gets them now.
    pub(super) reports: Vec<(Key, u64)>,
    /// How many of the earlier ones may still have reports on the way.
    unconfirmed: u32,
}

#[data]
#[derive(Default)]
pub(super) struct Reporters {
    pub(super) all: Reports,
    each: BTreeMap<Key, u64>,
}

impl Timer {
    pub(super) fn set(traits: TimerTraits, cx: &mut Context<impl Handle<Wind>>) -> Self {
        let id = Some(cx.after(Duration::from_micros(traits.first_us), Wind));
        Self {
            traits,
            id,
            wound_at: None,
            firings: Firings::default(),
            reports: Vec::new(),
            unconfirmed: 0,
        }
    }

    fn firings_due(&self, cx: &Context<impl Actor>) -> u64 {
        let since_wound = |wound_at| clock::of_wall(cx.now()).since(wound_at).as_micros() as u64;
        self.wound_at.map_or(0, since_wound) / self.traits.period_us
    }

    fn finish_reports(
        &mut self,
        from: Key,
        cx: &mut Context<impl HandleAnswer<LastReport, Then = ()>>,
    ) {
        if let Some((to, 1..)) = self.reports.last() {
            let asked = super::with_actor!(to, |actor| cx.try_ask(&actor, LastReport { from }, ()));
            asked.expect("the receiver keeps up");
            self.unconfirmed += 1;
        }
    }
}

impl<const KIND: u8> Handle<Wind> for TestActor<KIND> {
    fn handle(&mut self, _: Wind, cx: &mut Context<Self>) {
        let Some(timer) = &mut self.timer else { return };
        timer.wound_at = Some(clock::of_wall(cx.now()));
        timer.id = Some(cx.every(Duration::from_micros(timer.traits.period_us), Tick));
    }
}

impl<const KIND: u8> Handle<Tick> for TestActor<KIND> {
    fn handle(&mut self, _: Tick, cx: &mut Context<Self>) {
        let Some(timer) = &mut self.timer else { return };
        timer.firings.count += 1;
        timer.firings.early += u64::from(timer.firings.count > timer.firings_due(cx));
        if let Some((to, number)) = timer.reports.last_mut() {
            *number += 1;
            tell(*to, Report { from: self.traits.key, to: *to, number: *number }, cx);
        }
        let (number, period_us, broadcast) =
            (timer.firings.count, timer.traits.period_us, *timer.traits.broadcast);
        let due = timer.wound_at.map(|at| at + Duration::from_micros(number * period_us));
        let stamp = self.work(Mark::of_firing(number), cx);
        if broadcast != Size::Fixed(0) {
            let mut payload = vec![0; broadcast.draw(cx.random())];
            cx.random().fill(&mut payload);
            self.shout(payload.into(), due, true, stamp, cx);
        }
    }
}

impl<const KIND: u8> Handle<Stop> for TestActor<KIND> {
    fn handle(&mut self, Stop { now }: Stop, cx: &mut Context<Self>) -> bool {
        let Some(timer) = &mut self.timer else { return true };
        let due = timer.firings_due(cx);
        if let Some(id) = timer.id.take_if(|_| now || timer.firings.count >= due) {
            cx.cancel(id);
            timer.firings.due = due;
            timer.finish_reports(self.traits.key, cx);
        }
        timer.id.is_none() && timer.unconfirmed == 0
    }
}

impl<const KIND: u8> Handle<ReportTo> for TestActor<KIND> {
    fn handle(&mut self, ReportTo(to): ReportTo, cx: &mut Context<Self>) -> bool {
        let Some(timer) = &mut self.timer else { return true };
        if timer.reports.last().is_none_or(|(current, _)| *current != to) {
            timer.finish_reports(self.traits.key, cx);
            timer.reports.push((to, 0));
        }
        timer.unconfirmed == 0
    }
}

impl<const KIND: u8> Handle<Report> for TestActor<KIND> {
    fn handle(&mut self, Report { from, to, number }: Report, cx: &mut Context<Self>) {
        self.work(Mark::of_report(from, number), cx);
        let reporters = self.reporters.get_or_insert_default();
        let count = reporters.each.entry(from).or_default();
        *count += 1;
        reporters.all.count += 1;
        reporters.all.out_of_turn += u64::from(*count != number);
        reporters.all.misrouted += u64::from(to != self.traits.key);
    }
}

impl<const KIND: u8> Handle<LastReport> for TestActor<KIND> {
    fn handle(&mut self, LastReport { from }: LastReport, _: &mut Context<Self>) {
        self.reporters.get_or_insert_default().each.remove(&from);
    }
}

impl<const KIND: u8> HandleAnswer<LastReport> for TestActor<KIND> {
    type Then = ();

    fn handle_answer(&mut self, _: Result<(), Failure>, (): (), _: &mut Context<Self>) {
        if let Some(timer) = &mut self.timer {
            timer.unconfirmed -= 1;
        }
    }
}
