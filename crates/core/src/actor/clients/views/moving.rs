//! Takes the history of views to an actor's next owner, so that a move costs no whole view.
//!
//! It goes behind the shard's waiting mail. If it is lost or very late, clients only get whole views.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::history::{Record, Stretch};
use super::{Flow, Views};
use crate::actor::{Actor, Setup};
use crate::api::tuning::mail::OVERHEAD_BYTES;
use crate::api::tuning::views::CARRIED_BYTES;
use crate::mail::Mail;
use crate::mail::views::{Carried, CarriedWatcher, Version};
use crate::time::WallTime;

/// The chains that are to be carried.
#[derive(Default)]
struct Chains<'a> {
    /// The last record that is needed of each.
    lasts: Vec<&'a Arc<Record>>,
    /// Their indices, by the version of their whole view.
    indices: BTreeMap<Version, usize>,
    /// How many more bytes they may have.
    room: usize,
}

impl<'a> Chains<'a> {
    /// Returns the index of the record's chain, unless there is no room for it.
    fn add(&mut self, record: &'a Arc<Record>) -> Option<u32> {
        let name = record.backwards().last()?.version;
        let known = self.indices.get(&name).map(|index| self.lasts[*index].chain_bytes);
        let more = record.chain_bytes.saturating_sub(known.unwrap_or(0));
        self.room = self.room.checked_sub(more + OVERHEAD_BYTES)?;
        let index = *self.indices.entry(name).or_insert(self.lasts.len());
        match known {
            None => self.lasts.push(record),
            Some(_) if more > 0 => self.lasts[index] = record,
            Some(_) => {}
        }
        Some(index as u32)
    }
}

impl Views {
    fn carry(&self, room: usize) -> Option<Carried> {
        let (mut chains, mut watchers) = (Chains { room, ..Chains::default() }, Vec::new());
        for (&session, watcher) in &self.watchers {
            let stretches = watcher.trail.stretches();
            let trail =
                stretches.map_while(|it| Some((chains.add(&it.last)?, it.first, it.last.place)));
            let (trail, sent) = (Vec::from_iter(trail), watcher.flow.version());
            if !trail.is_empty() {
                let (binding, epoch) = (watcher.binding, watcher.epoch);
                watchers.push(CarriedWatcher { session, binding, epoch, sent, trail });
            }
        }
        let chains = chains.lasts.into_iter().map(|last| {
            let mut chain =
                Vec::from_iter(last.backwards().map(|it| (it.version, it.body.clone())));
            chain.reverse();
            chain
        });
        let shape = self.kind.filter(|_| !watchers.is_empty())?.shape;
        Some(Carried { shape, chains: chains.collect(), watchers })
    }

    /// The records of a chain, as far as there is room.
    fn record_chain(&self, chain: &[(Version, bytes::Bytes)]) -> Vec<Arc<Record>> {
        let records = chain.iter().scan(None, |last, (version, body)| {
            // A slice would keep the whole message that it came in.
            *last = self.account.record(last.take(), (*version, body.to_vec().into()));
            last.clone()
        });
        records.collect()
    }
}

impl Actor {
    /// As much of its history as there is `room` for, which it takes from that. It runs none of the game's code.
    pub(crate) fn carry_views(&self, room: &mut usize) -> Option<Mail> {
        let carried = self.views.as_ref()?.carry(CARRIED_BYTES.min(*room))?;
        *room = room.saturating_sub(carried.weight());
        Some(Mail::Views(carried.into()))
    }

    /// Goes on with the views that the last owner has sent.
    pub(in crate::actor) fn adopt_views(&mut self, setup: &Setup, carried: Carried) {
        let mut chains = None;
        for CarriedWatcher { session, binding, epoch, sent, trail } in carried.watchers {
            let is_new = self.views.as_ref().is_none_or(|it| !it.watchers.contains_key(&session));
            let Some(views) = self.add_watcher(setup, session) else { continue };
            views.awaits_history_until = Some(WallTime::default());
            views.catch_up_at = Some(WallTime::default());
            if views.kind.is_none_or(|it| it.shape != carried.shape) {
                return;
            }
            let record_all =
                || Vec::from_iter(carried.chains.iter().map(|it| views.record_chain(it)));
            let chains = chains.get_or_insert_with(record_all);
            let watcher = views.watchers.get_mut(&session).filter(|it| it.binding == binding);
            let Some(watcher) = watcher else { continue };
            for (chain, first, last) in trail {
                let last = chains.get(chain as usize).and_then(|it| it.get(last as usize)).cloned();
                last.into_iter().for_each(|last| watcher.trail.add_older(Stretch { first, last }));
            }
            // Its gateway may not hear of the move for a while, and its client shouldn't wait for that.
            if let Some(sent) = sent.filter(|_| is_new && watcher.epoch == epoch) {
                debug_assert!(matches!(watcher.flow, Flow::Paused));
                views.catch_up(session, sent);
            }
        }
    }
}
