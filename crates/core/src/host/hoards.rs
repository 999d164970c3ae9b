//! The limit on what all of a node's actors keep for one subject.
//!
//! An actor bounds each of its sessions, but a subject can have hundreds, through any number of
//! gateways. Only their owner sees them all.

use std::collections::BTreeMap;

use super::actors::Actors;
use crate::api::access::Refused;
use crate::api::operator::Notice;
use crate::context::Context;
use crate::ids::ActorId;

/// The last known size of each subject's hoards. They shrink unseen, so these are upper bounds.
#[derive(Default)]
pub(super) struct Hoards(BTreeMap<String, Sizes>);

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
        let hoards = actor.hoards().into_iter().map(|(subject, it)| (subject.to_owned(), it));
        for (subject, hoard) in Vec::from_iter(hoards) {
            let sizes = self.0.entry(subject.clone()).or_default();
            sizes.set(id, hoard.bytes());
            let most = cx.config.access.of(hoard.is_backend).kept_bytes;
            if sizes.total > most {
                sizes.measure(actors, &subject);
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

    /// Forgets the subjects that no actor has named for a whole sweep, in which each names its own.
    pub(super) fn tidy(&mut self, actors: &Actors) {
        self.0.retain(|_, sizes| std::mem::take(&mut sizes.is_fresh));
        for sizes in self.0.values_mut() {
            sizes.each.retain(|id, _| actors.get(*id).is_some());
            sizes.total = sizes.each.values().sum();
        }
    }
}

impl Sizes {
    fn set(&mut self, id: ActorId, bytes: usize) {
        self.total = self.total + bytes - self.each.insert(id, bytes).unwrap_or(0);
        self.is_fresh = true;
    }

    /// Brings the sizes up to date, but for those of actors that are on a worker.
    fn measure(&mut self, actors: &Actors, subject: &str) {
        self.each.retain(|&id, bytes| {
            let Some(slot) = actors.get(id) else { return false };
            if let Some(actor) = &slot.actor {
                *bytes = actor.hoards().get(subject).map_or(0, |it| it.bytes()).min(*bytes);
            }
            *bytes > 0
        });
        self.total = self.each.values().sum();
    }
}
