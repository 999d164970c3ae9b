//! [Fetches](crate::cache) what visits will need.

use crate::actor::clients::session::Session;
use crate::actor::{Actor, Visit};
use crate::api::tuning::mail::PREFETCHED_EVENTS;
use crate::cache::{NODE_LINES, prefetch, prefetch_parts};
use crate::mail::Envelope;

impl Actor {
    /// Fetches what a sweep will read of these actors, a level of pointers at a time.
    pub(crate) fn prefetch_for_sweep<'a>(actors: impl Iterator<Item = &'a Self> + Clone) {
        actors.clone().for_each(prefetch);
        actors.clone().for_each(|it| prefetch_parts(&it.runtime, NODE_LINES));
        for actor in actors {
            actor.runtime.sessions.all.values().take(PREFETCHED_EVENTS).for_each(prefetch);
        }
    }
}

impl Visit {
    /// Goes down their pointers a level at a time, so that all of them together wait for memory once for each level.
    pub(crate) fn prefetch<'a>(visits: impl Iterator<Item = &'a Self> + Clone) {
        let for_each = |fetch: fn(&Self, &Actor)| {
            visits.clone().for_each(|visit| visit.actor.iter().for_each(|it| fetch(visit, it)));
        };
        for_each(|visit, actor| {
            prefetch(visit);
            prefetch(actor);
            prefetch(visit.first_mail());
        });
        for_each(|visit, actor| {
            prefetch_parts(actor, NODE_LINES);
            prefetch_parts(visit.first_mail(), 2);
        });
        for_each(|visit, actor| {
            visit.senders(actor).for_each(prefetch);
            actor.runtime.sessions.prefetch_first();
            if visit.expects_a_turn() {
                actor.state.prefetch();
            }
        });
        for_each(|visit, actor| visit.senders(actor).for_each(|it| prefetch_parts(it, 3)));
        for_each(|visit, actor| visit.senders(actor).for_each(|it| it.unread.prefetch_oldest()));
    }

    fn first_mail(&self) -> &[Envelope] {
        &self.mail[..self.mail.len().min(PREFETCHED_EVENTS)]
    }

    fn senders<'a>(&self, actor: &'a Actor) -> impl Iterator<Item = &'a Session> {
        self.first_mail().iter().filter_map(|it| actor.runtime.sessions.get(it.session()?.0))
    }

    /// A visit without mail is for a sweep, or else for a timer.
    fn expects_a_turn(&self) -> bool {
        match self.first_mail() {
            [] => !self.chores.sweep,
            mail => mail.iter().any(|it| it.numbered().is_some()),
        }
    }
}
