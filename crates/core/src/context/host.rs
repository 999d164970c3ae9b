//! How a host's [`Context`] differs from the control loop's.
//!
//! A host may run on any thread. So it knows of its node only what the last [`Briefing`] said, and all that it does
//! waits in its [`Deeds`] until the loop carries that out, in the same order. Only the pace is shared.

use std::mem::take;
use std::ops::Range;
use std::time::Duration;

use super::Context;
use crate::api::beat::Beat;
use crate::api::objects::RequestId;
use crate::api::operator::Counters;
use crate::api::tuning::mail::ITEMS_PER_CHUNK;
use crate::cluster::clock::Clock;
use crate::cluster::routes::Route;
use crate::cluster::view::View;
use crate::cluster::writes::{Promptness, Write, Writes};
use crate::driver::Action;
use crate::ids::{self, HostNumber, NodeId};
use crate::load::{Deadline, Pressure};
use crate::object_layout::ObjectId;
use crate::peer::Traffic;
use crate::requests::StoreHealth;
use crate::time::{Now, WallTime};

/// What only a host's context has.
pub(super) struct Uplink {
    pub(super) conditions: Conditions,
    pub(super) deeds: Deeds,
}

/// All of the node that a host needs and that is cheap to tell with each of its orders.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Conditions {
    pub(super) beat: Beat,
    lacks_a_core: bool,
    is_behind: bool,
    puts_mail_off: bool,
    has_the_time: bool,
    drain_deadline: Option<Deadline>,
    directory: Promptness,
    store: StoreHealth,
    /// These tell whether the view has changed.
    updates: (u64, bool),
}

pub(crate) struct Briefing {
    pub(crate) conditions: Conditions,
    view: Option<Box<View>>,
    times: Option<Box<(Clock, Pressure)>>,
}

#[derive(Default)]
pub(crate) struct Deeds {
    /// The routes that it has found out by itself.
    pub(crate) routes: Vec<Route>,
    pub(super) outputs: Vec<Output>,
    /// The reads of the object store that it waits for from now on.
    pub(crate) reads: Vec<(RequestId, ObjectId, Range<u64>)>,
    time: Option<WallTime>,
    counters: Counters,
    turn_cpu: Duration,
    /// The longest wait of players' work, for all actors and for the modest ones.
    waits: [Duration; 2],
    /// The longest that its orders have waited for its thread.
    lateness: Duration,
    pub(super) had_real_time: bool,
}

#[allow(clippy::large_enum_variant, reason = "the largest are also the most frequent")]
pub(super) enum Output {
    Send(NodeId, Traffic),
    Act(Action),
    Call(Box<dyn FnOnce(&mut Context) + Send>),
}

/// What both sides use.
impl Context {
    /// Does something that needs the paths, the peers or the requests, of which a host has none.
    pub(crate) fn at_node(&mut self, call: impl FnOnce(&mut Self) + Send + 'static) {
        match &mut self.uplink {
            Some(uplink) => uplink.deeds.outputs.push(Output::Call(Box::new(call))),
            None => call(self),
        }
    }

    /// Stops repeating a host's write. What was already sent may still land.
    pub(crate) fn abandon(&mut self, write: Write) {
        self.writes.abandon(write);
        self.at_node(move |cx| cx.writes.abandon(write));
    }

    /// Players' work has waited this long so far. It `is_modest` unless its actor's visits are long.
    pub(crate) fn note_wait(&mut self, wait: Duration, is_modest: bool) {
        let Some(Uplink { deeds, .. }) = self.uplink.as_deref_mut() else {
            return self.overload.note(wait, is_modest, self.facts.now.instant);
        };
        deeds.waits[usize::from(is_modest)] = deeds.waits[usize::from(is_modest)].max(wait);
    }
}

/// The control loop's side.
impl Context {
    pub(crate) fn for_host(&mut self, host: HostNumber) -> Self {
        let seed = self.random.u64(..);
        let mut cx = Self::new(self.config.clone(), self.me.clone(), seed, self.now);
        (cx.host, cx.pace, cx.jobs) = (host, self.pace.clone(), HostNumber::FIRST_ID);
        cx.writes = Writes::of_host(host);
        cx.resend_limiter.other_partitions = self.config.tuning.hosts.count as u32 - 1;
        let (conditions, deeds) = (self.conditions(), Deeds::default());
        Self { uplink: Some(Box::new(Uplink { conditions, deeds })), ..cx }
    }

    pub(crate) fn conditions(&self) -> Conditions {
        let now = self.now.instant;
        Conditions {
            beat: self.beat(),
            lacks_a_core: self.commit_interval.lacks_a_core,
            is_behind: self.overload.is_behind(now),
            puts_mail_off: self.overload.puts_mail_off(now),
            has_the_time: self.clock.is_set(),
            drain_deadline: self.drain_deadline,
            directory: self.writes.promptness(&self.config.tuning, now),
            store: self.store.health(now),
            updates: (self.view.updates, self.view.reachable),
        }
    }

    /// For a host that was last `told` these conditions, or else is to be told everything. Its view has only the
    /// shards in these `ranges`.
    pub(crate) fn brief(
        &self,
        told: Option<Conditions>,
        ranges: impl Iterator<Item = ids::Range>,
    ) -> Briefing {
        let conditions = self.conditions();
        let view = (told.map(|it| it.updates) != Some(conditions.updates))
            .then(|| self.view.excerpt(self.me.id, ranges).into());
        let times = (told.map(|it| it.has_the_time) != Some(conditions.has_the_time))
            .then(|| (self.clock.clone(), self.pressure.clone()).into());
        Briefing { conditions, view, times }
    }

    /// Does all that a host has done, but for its routes and its reads.
    pub(crate) fn carry_out(&mut self, deeds: Deeds) {
        let now = self.now.instant;
        deeds.time.into_iter().for_each(|time| self.clock.witness(time));
        self.meter.mail += deeds.counters.turns;
        self.meter.turn_cpu += deeds.turn_cpu;
        self.counters.add_those_of_a_host(deeds.counters);
        self.note_wait(deeds.waits[0], false);
        self.note_wait(deeds.waits[1], true);
        self.facts.pressure.note_pass(deeds.lateness);
        self.meter.note_pass(deeds.lateness);
        self.overload.note_mail_put_off(deeds.lateness, now);
        deeds.had_real_time.then(|| self.note_real_time());
        for output in deeds.outputs {
            match output {
                Output::Send(to, traffic) => self.send(to, traffic),
                Output::Act(action) => self.act(action),
                Output::Call(call) => call(self),
            }
        }
    }
}

/// The host's side.
impl Context {
    fn uplink(&mut self) -> &mut Uplink {
        self.uplink.as_mut().expect("it is a host's context")
    }

    pub(crate) fn read_clocks(&mut self, now: Now) {
        self.facts.now = self.clock.read(now);
    }

    pub(crate) fn begin_pass_of_host(&mut self, now: Now) {
        let now = self.clock.begin_pass(now);
        self.begin_pass(now);
    }

    /// Takes in a briefing that has waited so long.
    pub(crate) fn follow(&mut self, now: Now, briefing: Briefing, lateness: Duration) {
        let Briefing { conditions, view, times } = briefing;
        if let Some(times) = times {
            // The loop may have yet to hear of a time that this host has seen.
            let latest = self.clock.latest();
            (self.clock, self.facts.pressure) = *times;
            latest.into_iter().for_each(|time| self.clock.witness(time));
            self.clock.begin_pass(now);
        }
        self.read_clocks(now);
        view.into_iter().for_each(|view| self.facts.view = *view);
        self.commit_interval.lacks_a_core = conditions.lacks_a_core;
        self.drain_deadline = conditions.drain_deadline;
        self.writes.follow(conditions.directory);
        self.store.follow(conditions.store);
        let uplink = self.uplink();
        uplink.conditions = conditions;
        uplink.deeds.lateness = uplink.deeds.lateness.max(lateness);
    }

    /// Takes in routes that the loop knows already.
    pub(crate) fn follow_routes(&mut self, routes: &[Route]) {
        self.gather_routes();
        routes.iter().for_each(|route| self.routes.learn(*route));
        while self.routes.poll_changed().is_some() {}
    }

    fn gather_routes(&mut self) {
        while let Some((range, _)) = self.routes.poll_changed() {
            let routes = Vec::from_iter(self.routes.within(range));
            self.uplink().deeds.routes.extend(routes);
        }
    }

    pub(crate) fn tick_of_host(&mut self) {
        self.waits.tick(&mut self.random);
        self.tick_senders();
    }

    /// Whether any of the node's work has lately waited long, and whether mail has piled up outside the mailboxes.
    pub(crate) fn is_node_behind(&mut self) -> (bool, bool) {
        let conditions = &self.uplink().conditions;
        (conditions.is_behind, conditions.puts_mail_off)
    }

    /// Whether it has done something that can't wait until the next tick.
    pub(crate) fn has_deeds(&mut self) -> bool {
        self.gather_routes();
        let reads = self.store.take_new_borrowed(self.facts.now.instant);
        let Deeds { routes, outputs, reads: all, .. } = &mut self.uplink().deeds;
        all.extend(reads);
        !routes.is_empty() || !outputs.is_empty() || !all.is_empty()
    }

    pub(crate) fn take_deeds(&mut self) -> Deeds {
        self.has_deeds();
        // The next pass likely has as many, unless these are a burst.
        let count = self.uplink().deeds.outputs.len().min(ITEMS_PER_CHUNK);
        let next = Deeds { outputs: Vec::with_capacity(count), ..Deeds::default() };
        Deeds {
            time: self.clock.latest(),
            counters: take(&mut self.counters),
            turn_cpu: take(&mut self.meter.turn_cpu),
            ..std::mem::replace(&mut self.uplink().deeds, next)
        }
    }
}
