//! One showing: making the groups' views, and sending each client what it lacks of its own.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use decant_data::patch::view::UNCHANGED;
use decant_wire::{Code, Failure};

use super::history::{Account, Record};
use super::{Flow, Group, Made, Views, Watcher};
use crate::actor::run::Run;
use crate::actor::sessions::Sessions;
use crate::actor::{Actor, Setup};
use crate::api::game::{Client, Instance, catching, no_such_actor};
use crate::api::tuning::liveness::TICK;
use crate::api::tuning::views::{CATCH_UP_BURST, CATCH_UP_RATE, TIME_FOR_HISTORY};
use crate::api::views::{Difference, LoadView, View};
use crate::api::work::{Caller, VIEW};
use crate::ids::SessionId;
use crate::mail::views::{Version, ViewNews};
use crate::mail::{Dispatch, News, Outgoing};
use crate::time::WallTime;

/// JavaScript's numbers are exact up to here.
const VERSIONS: u64 = 1 << 53;

/// What brings a client from one version to another.
#[derive(Clone)]
enum Step {
    Same,
    Patch(Bytes),
    Whole,
}

/// Makes each view and each patch once, however many clients get it.
struct Maker<'a> {
    instance: &'a dyn Instance,
    load: LoadView,
    account: Arc<Account>,
    random: &'a mut fastrand::Rng,
    changes: u64,
    groups: BTreeMap<Vec<u8>, Group>,
    /// The bytes of the last client's group.
    group: Vec<u8>,
    /// By the old version and the new one.
    steps: BTreeMap<(Version, Version), Step>,
    /// How many bytes it has written whole, or read back.
    work: usize,
}

impl Actor {
    /// Has a showing if one is due. `has_ticked` says whether a timer was due in this visit.
    pub(in crate::actor) fn show_views(&mut self, run: &mut Run, has_ticked: bool) {
        let Some(views) = &mut self.views else { return };
        views.changes += u64::from(run.report.turns > 0 || run.report.was_treated);
        let is_for_all = views.take_turn(run.time, has_ticked);
        if !is_for_all && views.catch_up_at.is_none_or(|at| at > run.time) {
            return;
        }
        let (address, setup) = (&self.runtime.address, run.runner.setup);
        self.state.load(run.runner, address);
        let may_run = run.runner.admits(address, VIEW, Caller::Other);
        let maker = match (views.kind, may_run, self.state.instance()) {
            (None, ..) => {
                Err(Failure::new(Code::Unknown, format!("a {} has no view", address.kind())))
            }
            _ if !self.runtime.started => Err(no_such_actor()),
            (_, Err(why), _) => Err(why),
            (Some(kind), Ok(true), Some(instance)) => Ok(Maker {
                instance,
                load: kind.load,
                account: views.account.clone(),
                random: &mut run.random,
                changes: views.changes,
                groups: std::mem::take(&mut views.groups),
                group: Vec::new(),
                steps: BTreeMap::new(),
                work: 0,
            }),
            _ => return views.put_off(run.time + TICK),
        };
        run.runner.worker.enter(address, VIEW);
        let audience = (setup, &self.runtime.sessions);
        // The game's types may panic when they are dropped.
        let shown = catching(|| {
            views.show(maker, audience, (run.time, is_for_all), &mut run.report.outputs);
        });
        run.runner.worker.leave();
        if shown.is_err() || views.watchers.is_empty() {
            self.retire_views();
        }
    }

    /// Has the views dropped under the watchdog. Each gateway's next attach starts its own again.
    pub(in crate::actor) fn retire_views(&mut self) {
        self.views.take().into_iter().for_each(|views| self.state.retire(views));
    }
}

impl Views {
    /// Returns whether all clients are to be shown their views now, and then counts that against the rate.
    ///
    /// A timer's visit may be up to a period early, which the next showing makes up for. So showings fall
    /// into step with a game's ticks, and don't trail them.
    fn take_turn(&mut self, now: WallTime, has_ticked: bool) -> bool {
        let period = self.kind.map_or(TICK, |it| it.period);
        let is_due = self.due <= now || (has_ticked && self.due < now + period);
        let shows = is_due && self.changes > self.shown_changes;
        if shows {
            self.due = self.due.max(now) + period;
        }
        shows
    }

    fn put_off(&mut self, until: WallTime) {
        (self.due, self.catch_up_at) = (until, self.catch_up_at.map(|_| until));
    }

    fn show(
        &mut self,
        mut maker: Result<Maker, Failure>,
        (setup, sessions): (&Setup, &Sessions),
        (now, is_for_all): (WallTime, bool),
        out: &mut Vec<Outgoing>,
    ) {
        let (mut dispatches, mut gone) = (BTreeMap::new(), Vec::new());
        // Whoever found the actor in debt goes first now, so that none waits for ever.
        let (first, mut later) = (self.first_in_line, BTreeMap::new());
        first.into_iter().for_each(|first| later = self.watchers.split_off(&first));
        (self.first_in_line, self.catch_up_at) = (None, None);
        let history_by = *self.awaits_history_until.get_or_insert(now + TIME_FOR_HISTORY);
        for (&id, watcher) in later.iter_mut().chain(&mut self.watchers) {
            let session =
                sessions.get(id).filter(|it| it.is_open() && it.binding == watcher.binding);
            let Some(session) = session else {
                gone.push(id);
                continue;
            };
            let Some(base) = watcher.flow.version() else { continue };
            let is_catching_up = matches!(watcher.flow, Flow::CatchingUp(_));
            if session.away.is_some() || session.is_revoked(setup) {
                watcher.flow = Flow::CatchingUp(base);
                continue;
            } else if is_catching_up && now < history_by && watcher.lacks_history_of(base) {
                self.catch_up_at.get_or_insert(history_by);
                continue;
            } else if is_catching_up && self.in_debt_until > now + CATCH_UP_BURST {
                self.first_in_line.get_or_insert(id);
                self.catch_up_at = Some(now + self.in_debt_until.since(now + CATCH_UP_BURST));
                continue;
            } else if !is_catching_up && !is_for_all {
                continue;
            }
            let next = maker.as_mut().map_err(|why| why.clone()).and_then(|maker| {
                let next = maker.next_for((id, &session.client), watcher, base);
                let work = std::mem::take(&mut maker.work) as u64 * u64::from(is_catching_up);
                let cost = Duration::from_micros(work * 1_000_000 / CATCH_UP_RATE);
                self.in_debt_until = self.in_debt_until.max(now) + cost;
                next
            });
            let (node, receipt) = (session.holder.node, watcher.receipt(id));
            match next {
                Ok(None) => {}
                Ok(Some((made, is_whole, body))) => {
                    let version = made.version;
                    let news = News::View(ViewNews::Change { base, version, is_whole, body });
                    let dispatch = dispatches.entry((base, version, node, is_whole));
                    dispatch.or_insert(Dispatch { to: Vec::new(), news }).to.push(receipt);
                    made.record.iter().for_each(|record| watcher.trail.push(record));
                    watcher.flow = Flow::Following(made);
                }
                Err(_) if matches!(watcher.flow, Flow::Stale(_)) => {}
                Err(mut why) => {
                    if why.code == Code::Panicked && !setup.shows_panics && !session.client.backend
                    {
                        why.reason = "the view panicked".into();
                    }
                    out.push(Outgoing::news(node, receipt, News::View(ViewNews::Stale(why))));
                    watcher.flow = Flow::Stale(base);
                }
            }
        }
        self.watchers.append(&mut later);
        gone.iter().for_each(|id| _ = self.watchers.remove(id));
        out.extend(
            dispatches.into_iter().map(|(key, dispatch)| Outgoing::ToGateway(key.2, dispatch)),
        );
        self.groups = maker.map(|it| it.groups).unwrap_or_default();
        if is_for_all {
            self.shown_changes = self.changes;
            self.groups.retain(|_, group| group.as_of == self.changes);
        }
    }
}

impl Maker<'_> {
    /// The client's view, whether it gets that whole, and its body, unless there is nothing to send.
    fn next_for(
        &mut self,
        (id, client): (SessionId, &Client),
        watcher: &Watcher,
        base: Version,
    ) -> Result<Option<(Arc<Made>, bool, Bytes)>, Failure> {
        self.group.clear();
        catching(|| self.instance.group(id, client, &mut self.group)).map_err(panicked)?;
        let new = self.view_of_group()?;
        let step = match &watcher.flow {
            Flow::Following(old) => match self.step(base, &new, |_| diff(&new, &*old.value)) {
                Step::Same => return Ok(None),
                step => step,
            },
            _ if base == new.version => Step::Same,
            _ => match watcher.trail.find(base) {
                Some(old) => self.step(base, &new, |maker| maker.diff_from_record(&new, old)),
                None => Step::Whole,
            },
        };
        let (is_whole, body) = match step {
            Step::Same => (false, Bytes::from_static(UNCHANGED)),
            Step::Patch(patch) => (false, patch),
            Step::Whole => (true, self.whole(&new)?),
        };
        Ok(Some((new, is_whole, body)))
    }

    fn step(&mut self, base: Version, new: &Made, make: impl FnOnce(&mut Self) -> Step) -> Step {
        if base == new.version {
            return Step::Same;
        } else if let Some(known) = self.steps.get(&(base, new.version)) {
            return known.clone();
        }
        let step = make(self);
        self.steps.entry((base, new.version)).or_insert(step).clone()
    }

    fn diff_from_record(&mut self, new: &Made, old: &Arc<Record>) -> Step {
        let mut bodies = Vec::from_iter(old.backwards().map(|it| &it.body[..]));
        bodies.reverse();
        self.work += old.chain_bytes;
        (self.load)(bodies[0], &bodies[1..]).map_or(Step::Whole, |old| diff(new, &*old))
    }

    fn whole(&mut self, made: &Made) -> Result<Bytes, Failure> {
        let write = || match made.value.whole() {
            Ok(whole) => {
                self.work += whole.len();
                Ok(whole.into_boxed_slice().into())
            }
            Err(why) => Err(Failure::new(Code::TooLarge, format!("the view can't be sent: {why}"))),
        };
        made.whole.get_or_init(write).clone()
    }

    fn view_of_group(&mut self) -> Result<Arc<Made>, Failure> {
        let last = match self.groups.get(&self.group) {
            Some(group) if group.as_of == self.changes => return group.view.clone(),
            last => last.and_then(|it| it.view.clone().ok()),
        };
        let view = catching(|| self.make(last)).map_err(panicked).flatten();
        self.groups.insert(self.group.clone(), Group { view: view.clone(), as_of: self.changes });
        view
    }

    /// Makes the group's view, which keeps its version if it is the same as the `last`.
    fn make(&mut self, last: Option<Arc<Made>>) -> Result<Arc<Made>, Failure> {
        let value = self.instance.view(&self.group).ok_or_else(no_such_actor)?;
        let version = Version(self.random.u64(1..VERSIONS));
        let mut made = Made { version, value, record: None, whole: OnceLock::new() };
        let mut link = None;
        if let Some(last) = last {
            match self.step(last.version, &made, |_| diff(&made, &*last.value)) {
                Step::Same => return Ok(last),
                Step::Patch(patch) => {
                    link = last.record.clone().filter(|it| it.may_be_followed()).zip(Some(patch));
                }
                Step::Whole => {}
            }
        }
        if let Some((before, patch)) = link {
            made.record = self.account.record(Some(before), (version, patch));
        } else if self.account.has_room() {
            let whole = self.whole(&made)?;
            made.record = self.account.record(None, (version, whole));
        }
        Ok(Arc::new(made))
    }
}

fn diff(new: &Made, old: &dyn View) -> Step {
    match new.value.difference(old) {
        Difference::None => Step::Same,
        Difference::Patch(patch) => Step::Patch(patch.into_boxed_slice().into()),
        Difference::TooGreat => Step::Whole,
    }
}

fn panicked(message: String) -> Failure {
    Failure::new(Code::Panicked, message)
}
