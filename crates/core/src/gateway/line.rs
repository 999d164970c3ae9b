//! The one line in which all of a node's connections wait for the pool of output.
//!
//! Only its own partition can serve a connection. So a partition passes over those of others, leaves them the room
//! that they wait for, and has their partitions called.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::ids::ConnectionId;

#[derive(Default)]
pub(super) struct Line {
    waiting: Mutex<VecDeque<Waiter>>,
    /// Every event asks this, and mostly needs no lock.
    has_waiters: AtomicBool,
}

struct Waiter {
    id: ConnectionId,
    bytes: usize,
    is_called: bool,
}

impl Line {
    pub(super) fn is_empty(&self) -> bool {
        !self.has_waiters.load(Relaxed)
    }

    pub(super) fn join(&self, id: ConnectionId, bytes: usize) {
        let mut waiting = self.lock();
        waiting.push_back(Waiter { id, bytes, is_called: false });
        self.has_waiters.store(true, Relaxed);
    }

    /// Takes this partition's first connection out, if some of the `free` room is left for that. It names to `call`
    /// those of other partitions that come before, each once.
    pub(super) fn next(
        &self,
        partition: usize,
        mut free: usize,
        mut call: impl FnMut(ConnectionId),
    ) -> Option<ConnectionId> {
        let (mut waiting, mut place) = (self.lock(), 0);
        while let Some(it) = waiting.get_mut(place).filter(|_| free > 0) {
            if it.id.partition() == partition {
                let served = waiting.remove(place);
                self.has_waiters.store(!waiting.is_empty(), Relaxed);
                return served.map(|it| it.id);
            }
            if !std::mem::replace(&mut it.is_called, true) {
                call(it.id);
            }
            (free, place) = (free.saturating_sub(it.bytes), place + 1);
        }
        None
    }

    fn lock(&self) -> MutexGuard<'_, VecDeque<Waiter>> {
        self.waiting.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_partition_gets_only_the_room_that_those_ahead_in_other_partitions_leave() {
        let (line, mut called) = (Line::default(), Vec::new());
        let ids = [1 << ConnectionId::PLACE_BITS, 1, 2].map(ConnectionId);
        ids.iter().for_each(|id| line.join(*id, 100));
        assert_eq!(line.next(0, 100, |id| called.push(id)), None);
        assert_eq!(line.next(0, 101, |id| called.push(id)), Some(ids[1]));
        assert_eq!(called, [ids[0]]);
        assert_eq!(line.next(1, 1, |_| unreachable!()), Some(ids[0]));
        assert_eq!(line.next(0, 1, |_| unreachable!()), Some(ids[2]));
        assert!(line.is_empty());
    }
}
