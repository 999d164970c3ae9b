//! The limits on what all of a node's actors keep for one subject, and for all players together.
//!
//! An actor bounds each of its sessions, but a subject can have hundreds, through any number of
//! gateways. Only their owner sees them all. Players also share a [`Pool`], so the more of them
//! fall behind, the less is kept for each.

use std::collections::BTreeMap;

use super::actors::{Actors, Slot};
use crate::api::access::Refused;
use crate::api::operator::Notice;
use crate::api::tuning::credit::HOARDS_PER_NODE;
use crate::context::Context;
use crate::ids::ActorId;
use crate::pool::Pool;

/// The last known sizes of the hoards. They shrink unseen, so these are upper bounds.
#[derive(Default)]
pub(super) struct Hoards {
    by_subject: BTreeMap<String, Sizes>,
    pool: Pool,
    drawn: BTreeMap<ActorId, usize>,
}

#[derive(Default)]
struct Sizes {
    each: BTreeMap<ActorId, usize>,
    total: usize,
    /// Whether one of them has grown since the last sweep.
    is_fresh: bool,
}

impl Hoards {
    /// Looks at an actor after a visit, and ends its sessions whose subjects are over their limit.
    pub(super) fn review(&mut self, cx: &mut Context, actors: &mut Actors, id: ActorId) {
        let actor = actors.get_mut(id).and_then(|slot| slot.actor.as_mut());
        let Some(actor) = actor else { return };
        if !actor.take_growth() {
            return;
        }
        self.pool.draw(self.drawn.entry(id).or_default(), actor.hoarded_bytes());
        // A subject can't be blamed for its gateway, but the node's memory comes first.
        let excused = self.pool.free(pool_bytes(cx)) > pool_bytes(cx) / 8;
        let hoards =
            actor.hoards(excused).into_iter().map(|(subject, it)| (subject.to_owned(), it));
        for (subject, hoard) in Vec::from_iter(hoards) {
            let sizes = self.by_subject.entry(subject.clone()).or_default();
            let is_first = sizes.total == 0 && self.pool.may_be_overdrawn(pool_bytes(cx));
            sizes.set(id, hoard.bytes());
            let mut most = cx.config.access.of(hoard.is_backend).kept_bytes;
            if !hoard.is_backend && !is_first {
                most = most.min(self.pool.free(pool_bytes(cx)));
            }
            if sizes.total > most {
                sizes.measure(actors, &subject, excused);
            }
            if sizes.total > most
                && let Some(actor) = actors.get_mut(id).and_then(|slot| slot.actor.as_mut())
            {
                let reason = format!(
                    "one node kept over {most} bytes of this subject's unread deliveries and open asks"
                );
                actor.shed(&subject, reason);
                sizes.set(id, 0);
                cx.notice(Notice::Refused(Refused::KeptBytes));
            }
        }
    }

    /// Nobody is to be closed for bytes that have been read, so a pool that runs low is counted often.
    pub(super) fn tick(&mut self, cx: &Context, actors: &Actors) {
        if self.runs_low(cx) {
            self.measure_pool(actors);
        }
    }

    /// From then on an actor waits for a slow node sooner.
    pub(super) fn runs_low(&self, cx: &Context) -> bool {
        self.pool.free(pool_bytes(cx)) < pool_bytes(cx) / 2
    }

    fn measure_pool(&mut self, actors: &Actors) {
        self.drawn.retain(|&id, drawn| {
            let in_slot = |slot: &Slot| slot.actor.as_ref().map_or(*drawn, |it| it.hoarded_bytes());
            let bytes = actors.get(id).map_or(0, in_slot);
            self.pool.draw(drawn, bytes);
            bytes > 0
        });
    }

    /// Forgets the subjects that no actor has named for a whole sweep, in which each names its own.
    pub(super) fn tidy(&mut self, actors: &Actors) {
        self.measure_pool(actors);
        self.by_subject.retain(|_, sizes| std::mem::take(&mut sizes.is_fresh));
        for sizes in self.by_subject.values_mut() {
            sizes.each.retain(|id, _| actors.get(*id).is_some());
            sizes.total = sizes.each.values().sum();
        }
    }
}

fn pool_bytes(cx: &Context) -> usize {
    cx.config.access.player.kept_bytes.saturating_mul(HOARDS_PER_NODE)
}

impl Sizes {
    fn set(&mut self, id: ActorId, bytes: usize) {
        self.total = self.total + bytes - self.each.insert(id, bytes).unwrap_or(0);
        self.is_fresh = true;
    }

    /// Brings the sizes up to date, but for those of actors that are on a worker.
    fn measure(&mut self, actors: &Actors, subject: &str, excused: bool) {
        self.each.retain(|&id, bytes| {
            let Some(slot) = actors.get(id) else { return false };
            if let Some(actor) = &slot.actor {
                *bytes = actor.hoards(excused).get(subject).map_or(0, |it| it.bytes()).min(*bytes);
            }
            *bytes > 0
        });
        self.total = self.each.values().sum();
    }
}
