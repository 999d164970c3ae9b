//! When an actor has a showing, and which of its clients are sent what in it.

use std::collections::BTreeMap;
use std::time::Duration;

use decant_wire::{Code, Failure};

use super::maker::Maker;
use super::{Author, Flow, Views, Watcher};
use crate::actor::clients::session::Session;
use crate::actor::clients::sessions::Sessions;
use crate::actor::image::runtime_state::RuntimeState;
use crate::actor::turns::run::Run;
use crate::actor::{Actor, Setup};
use crate::api::game::{catching, no_such_actor};
use crate::api::tuning::liveness::TICK;
use crate::api::tuning::views::{
    CATCH_UP_BURST, CATCH_UP_RATE, RETRY_STALE_EVERY, SHOWING_BYTES, TIME_FOR_HISTORY,
};
use crate::api::work::{Caller, VIEW};
use crate::ids::{NodeId, SessionId};
use crate::mail::views::{Version, ViewNews};
use crate::mail::{Dispatch, News, Outgoing};
use crate::time::WallTime;

struct Showing<'a> {
    setup: &'a Setup,
    now: WallTime,
    /// If not, it is only for the clients that catch up.
    is_for_all: bool,
    /// Or why no view at all can be made.
    maker: Result<Maker<'a>, Failure>,
    /// Each change goes once to each node. The key is its base and version, and whether it is whole.
    changes: BTreeMap<(NodeId, Version, Version, bool), Dispatch>,
    out: &'a mut Vec<Outgoing>,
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
        self.state.load(run.runner, &self.runtime.address);
        let logged = self.log_migrated_state(run);
        let Some(views) = &mut self.views else { return };
        let (address, setup) = (&self.runtime.address, run.runner.setup);
        let mut author = views.author_of_showing(&self.runtime.author);
        // A bar only keeps a player from its own views. The others are still shown its turns.
        let caller = Some(author.caller()).filter(|it| setup.bar(*it, VIEW).is_none());
        let caller = caller.unwrap_or(Caller::Other);
        let mut may_run = logged.clone().and_then(|()| run.runner.admits(address, VIEW, caller));
        if logged.is_ok()
            && may_run.is_err()
            && caller == Caller::Other
            && let Some(watcher) = views.watcher_to_answer(setup, &self.runtime.sessions)
        {
            author = watcher;
            may_run = run.runner.admits(address, VIEW, author.caller());
        }
        let maker = match (views.kind, may_run, self.state.instance()) {
            (None, ..) => {
                Err(Failure::new(Code::Unknown, format!("a {} has no view", address.kind())))
            }
            _ if !self.runtime.started => Err(no_such_actor()),
            (_, Err(why), _) => Err(why),
            (Some(kind), Ok(true), Some(instance)) => {
                Ok(Maker::new(views, (kind, instance), &mut run.random))
            }
            _ => return views.put_off(run.time + TICK),
        };
        let (now, changes, out) = (run.time, BTreeMap::new(), &mut run.report.outputs);
        let showing = Showing { setup, now, is_for_all, maker, changes, out };
        run.runner.worker.blame(VIEW, author.caller());
        run.runner.worker.enter(address, VIEW);
        // The game's types may panic when they are dropped.
        let shown = catching(|| views.show(showing, &self.runtime.sessions));
        run.runner.worker.leave();
        if shown.is_err() || views.watchers.is_empty() {
            self.retire_views();
        }
    }

    /// `migrate` may give another state each time, so one is logged before a client is shown it, as after a turn.
    fn log_migrated_state(&mut self, run: &mut Run) -> Result<(), Failure> {
        let RuntimeState { address, state_hash, started, .. } = &mut self.runtime;
        match &mut self.unsaved {
            _ if !*started || !self.state.is_unlogged() => {}
            Some(unsaved) => unsaved.save_state_at(run.time),
            None => self.state.log(run.runner, (address, state_hash), &mut run.report.entries)?,
        }
        Ok(())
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

    fn show(&mut self, mut showing: Showing, sessions: &Sessions) {
        // Whoever was first to wait in the last showing goes first now, so that none waits for ever.
        let (mut watchers, mut gone) = (std::mem::take(&mut self.watchers), Vec::new());
        let mut later =
            self.first_in_line.take().map(|it| watchers.split_off(&it)).unwrap_or_default();
        self.catch_up_at = None;
        self.awaits_history_until.get_or_insert(showing.now + TIME_FOR_HISTORY);
        for (&id, watcher) in later.iter_mut().chain(&mut watchers) {
            let session =
                sessions.get(id).filter(|it| it.is_open() && it.binding == watcher.binding);
            gone.extend(session.is_none().then_some(id));
            let Some((session, base)) = session.zip(watcher.flow.version()) else { continue };
            let is_absent =
                session.is_away() || session.is_early() || session.is_revoked(showing.setup);
            let work = showing.work();
            if is_absent || work > SHOWING_BYTES {
                watcher.flow = Flow::CatchingUp(base);
            }
            match self.time_for(watcher, &showing).filter(|_| !is_absent) {
                None => {}
                Some(time) if time > showing.now => {
                    self.catch_up_at = Some(self.catch_up_at.map_or(time, |it| it.min(time)));
                    if self.in_debt_until > showing.now + CATCH_UP_BURST {
                        self.first_in_line.get_or_insert(id);
                    }
                }
                Some(_) => {
                    let pays = !matches!(watcher.flow, Flow::Following(_));
                    showing.serve((id, session), (watcher, base), self.changes);
                    if let Flow::Stale { as_of: None, .. } = watcher.flow {
                        self.catch_up_at.get_or_insert(showing.now + RETRY_STALE_EVERY);
                    }
                    let bytes = (showing.work() - work) as u64 * u64::from(pays);
                    let cost = Duration::from_micros(bytes * 1_000_000 / CATCH_UP_RATE);
                    self.in_debt_until = self.in_debt_until.max(showing.now) + cost;
                }
            }
        }
        watchers.append(&mut later);
        gone.iter().for_each(|id| _ = watchers.remove(id));
        (self.watchers, self.groups) =
            (watchers, showing.maker.map(|it| it.groups).unwrap_or_default());
        showing
            .out
            .extend(showing.changes.into_iter().map(|(key, it)| Outgoing::ToGateway(key.0, it)));
        if showing.is_for_all {
            (self.shown_changes, self.author) = (self.changes, Author::Nobody);
            self.groups.retain(|_, group| group.as_of == self.changes);
        }
    }

    /// From when on this client is to be served, unless it waits for the next showing for all.
    fn time_for(&self, watcher: &Watcher, showing: &Showing) -> Option<WallTime> {
        let out_of_debt = showing.now + self.in_debt_until.since(showing.now + CATCH_UP_BURST);
        match watcher.flow {
            Flow::Paused => None,
            Flow::Following(_) => showing.is_for_all.then_some(showing.now),
            Flow::CatchingUp(base) if watcher.lacks_history_of(base) => {
                self.awaits_history_until.max(Some(out_of_debt))
            }
            Flow::CatchingUp(_) => Some(out_of_debt),
            Flow::Stale { as_of, tried_at, .. } => {
                (as_of < Some(self.changes)).then(|| out_of_debt.max(tried_at + RETRY_STALE_EVERY))
            }
        }
    }
}

impl Showing<'_> {
    fn work(&self) -> usize {
        self.maker.as_ref().map_or(0, |it| it.work)
    }

    /// Sends a client what it lacks, if it has the version `base`.
    fn serve(
        &mut self,
        (id, session): (SessionId, &Session),
        (watcher, base): (&mut Watcher, Version),
        as_of: u64,
    ) {
        let (node, receipt) = (session.holder.node, watcher.receipt(id));
        let bar = self.setup.bar(Caller::Player(&session.client.subject), VIEW);
        let maker = match bar.filter(|_| !session.client.backend) {
            Some(ban) => Err(Failure::new(Code::Halted, format!("barred: {}", ban.reason))),
            None => self.maker.as_mut().map_err(|why| why.clone()),
        };
        match maker.and_then(|it| it.next_for((id, &session.client), watcher, base)) {
            Ok(None) => {}
            Ok(Some((made, is_whole, body))) => {
                let version = made.version;
                let news = News::View(ViewNews::Change { base, version, is_whole, body });
                let dispatch = self.changes.entry((node, base, version, is_whole));
                dispatch.or_insert(Dispatch { to: Vec::new(), news }).to.push(receipt);
                made.record.iter().for_each(|record| watcher.trail.push(record));
                watcher.flow = Flow::Following(made);
            }
            Err(mut why) => {
                if why.code == Code::Panicked && !self.setup.shows_panics && !session.client.backend
                {
                    why.reason = "the view panicked".into();
                }
                // None of the game's code has run for an actor that is yet to be created.
                let as_of = (why.code != Code::Halted).then_some(as_of);
                let tried_at = if self.maker.is_ok() || as_of.is_none() {
                    self.now
                } else {
                    WallTime::default()
                };
                let stale = Flow::Stale { version: base, as_of, tried_at };
                if !matches!(std::mem::replace(&mut watcher.flow, stale), Flow::Stale { .. }) {
                    self.out.push(Outgoing::news(node, receipt, News::View(ViewNews::Stale(why))));
                }
            }
        }
    }
}
