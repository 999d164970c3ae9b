//! The threads that share a pass's handshakes, when it has many.
//!
//! A helper touches nothing but the connections that it is lent for one step. So every limit, queue and move
//! is still the table's alone, and a pass with little to do wakes nobody.

use std::{
    mem,
    sync::{Mutex, PoisonError},
};

use decant_core::ids::ConnectionId;

use super::{Slot, index};
use crate::connection::Connection;

/// A thread takes its share in this many parts, so that one that wakes late holds nobody up for long.
const PARTS_PER_SHARE: usize = 4;

/// They are started when they are first needed.
#[derive(Default)]
pub(crate) struct Helpers {
    /// How many threads may work at once, with the table's own.
    pub(crate) threads: usize,
    pool: Option<rayon::ThreadPool>,
}

impl Helpers {
    /// Whether `count` connections are worth a helper, if `share` of them are worth waking a thread.
    pub(super) fn are_worth(&self, count: usize, share: usize) -> bool {
        self.threads > 1 && count >= 2 * share
    }

    /// Does `step` once for each of these connections that is open, in any order.
    pub(super) fn each<T: Send>(
        &mut self,
        slots: &mut [Slot],
        mut ids: Vec<ConnectionId>,
        share: usize,
        step: impl Fn(ConnectionId, &mut Connection) -> T + Sync,
    ) -> Vec<(ConnectionId, T)> {
        // A closed connection's id may be listed beside that of the next one in its slot.
        ids.retain(|id| slots[index(*id)].id == *id);
        ids.sort_unstable_by_key(|id| index(*id));
        ids.dedup();
        let (mut slots, mut next) = (slots.iter_mut(), 0);
        let mut lent = Vec::from_iter(ids.into_iter().filter_map(|id| {
            let slot = slots.nth(index(id) - mem::replace(&mut next, index(id) + 1))?;
            Some((id, slot.connection.as_mut()?, None))
        }));
        let helpers = self.threads.min(lent.len() / share).saturating_sub(1);
        let parts = Mutex::new(lent.chunks_mut(share.div_ceil(PARTS_PER_SHARE)));
        let next_part = || parts.lock().unwrap_or_else(PoisonError::into_inner).next();
        let work = || {
            for (id, connection, outcome) in std::iter::from_fn(next_part).flatten() {
                *outcome = Some(step(*id, connection));
            }
        };
        match self.pool() {
            Some(pool) => pool.in_place_scope(|scope| {
                (0..helpers).for_each(|_| scope.spawn(|_| work()));
                work();
            }),
            None => work(),
        }
        Vec::from_iter(lent.into_iter().filter_map(|(id, _, outcome)| Some((id, outcome?))))
    }

    fn pool(&mut self) -> Option<&rayon::ThreadPool> {
        if self.pool.is_none() {
            let builder = rayon::ThreadPoolBuilder::new().num_threads(self.threads - 1);
            self.pool = builder.thread_name(|number| format!("handshakes-{number}")).build().ok();
        }
        self.pool.as_ref()
    }
}
