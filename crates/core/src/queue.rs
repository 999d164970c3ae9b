//! A queue and a list whose memory follows their length.
//!
//! One broadcast makes an action for each member of a room, so one pass can make some hundred thousand. A single
//! ring would double as it grows, and keep the room of its longest burst for good.

use std::collections::VecDeque;
use std::vec::Drain;

use crate::api::tuning::mail::ITEMS_PER_CHUNK;

/// It holds its items in chunks, each of which is freed once they have left.
pub(crate) struct Queue<T> {
    /// This is empty only if the whole queue is.
    first: VecDeque<T>,
    later: VecDeque<Vec<T>>,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self { first: VecDeque::new(), later: VecDeque::new() }
    }
}

impl<T> Queue<T> {
    pub(crate) fn push(&mut self, item: T) {
        match self.later.back_mut() {
            None if self.first.len() < ITEMS_PER_CHUNK => self.first.push_back(item),
            Some(last) if last.len() < ITEMS_PER_CHUNK => last.push(item),
            _ => {
                let mut chunk = Vec::with_capacity(ITEMS_PER_CHUNK);
                chunk.push(item);
                self.later.push_back(chunk);
            }
        }
    }

    pub(crate) fn pop(&mut self) -> Option<T> {
        let item = self.first.pop_front()?;
        if self.first.is_empty() {
            match self.later.pop_front() {
                Some(next) => self.first = next.into(),
                // It goes back to the start of its ring, which is in the cache.
                None => self.first.clear(),
            }
        }
        Some(item)
    }
}

/// A list that is filled and then emptied as a whole. A burst's chunks fit into the memory that earlier bursts
/// have freed, where one block of megabytes would take fresh pages at each doubling.
#[derive(Debug)]
pub(crate) struct Chunks<T> {
    full: Vec<Vec<T>>,
    /// This is empty only if the whole list is.
    last: Vec<T>,
}

impl<T> Default for Chunks<T> {
    fn default() -> Self {
        Self { full: Vec::new(), last: Vec::new() }
    }
}

impl<T> Chunks<T> {
    /// An empty list for the next pass, which likely has as many items, unless these are a burst.
    pub(crate) fn successor(&self) -> Self {
        Self { full: Vec::new(), last: Vec::with_capacity(self.len().min(ITEMS_PER_CHUNK)) }
    }

    pub(crate) fn len(&self) -> usize {
        self.full.len() * ITEMS_PER_CHUNK + self.last.len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.last.is_empty()
    }

    pub(crate) fn push(&mut self, item: T) {
        if self.last.len() == ITEMS_PER_CHUNK {
            self.full.push(std::mem::replace(&mut self.last, Vec::with_capacity(ITEMS_PER_CHUNK)));
        }
        self.last.push(item);
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &T> {
        self.full.iter().flatten().chain(&self.last)
    }

    /// Hands out each chunk in turn, and keeps only the room of the last.
    pub(crate) fn empty_into(&mut self, mut take: impl FnMut(Drain<T>)) {
        self.full.drain(..).for_each(|mut chunk| take(chunk.drain(..)));
        take(self.last.drain(..));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_keeps_its_order_and_no_block_of_it_grows_with_a_burst() {
        let mut list = Chunks::default();
        for count in [0, 1, ITEMS_PER_CHUNK, 9 * ITEMS_PER_CHUNK + 1, 2 * ITEMS_PER_CHUNK, 5] {
            (0..count).for_each(|item| list.push(item));
            assert_eq!((list.len(), list.is_empty()), (count, count == 0));
            assert!(list.iter().copied().eq(0..count));
            assert!(
                list.full.iter().chain([&list.last]).all(|it| it.capacity() <= ITEMS_PER_CHUNK)
            );
            let mut taken = Vec::new();
            list.empty_into(|chunk| taken.extend(chunk));
            assert!(taken.into_iter().eq(0..count) && list.is_empty());
        }
    }

    #[test]
    fn items_leave_in_their_order_however_pushes_and_pops_alternate() {
        let (mut queue, mut plain) = (Queue::default(), VecDeque::new());
        let mut rng = fastrand::Rng::with_seed(1);
        for round in 0..200 {
            for item in 0..rng.usize(..3 * ITEMS_PER_CHUNK) {
                queue.push((round, item));
                plain.push_back((round, item));
            }
            for _ in 0..rng.usize(..4 * ITEMS_PER_CHUNK) {
                assert_eq!(queue.pop(), plain.pop_front());
            }
            assert_eq!(queue.first.is_empty(), plain.is_empty());
        }
    }

    #[test]
    fn a_burst_takes_room_only_for_what_is_left_of_it() {
        let mut queue = Queue::default();
        (0..130 * ITEMS_PER_CHUNK).for_each(|item| queue.push(item));
        for chunks in (0..=130).rev() {
            let later: usize = queue.later.iter().map(Vec::capacity).sum();
            assert_eq!(queue.first.capacity() + later, chunks.max(1) * ITEMS_PER_CHUNK);
            (0..ITEMS_PER_CHUNK).for_each(|_| _ = queue.pop());
        }
    }
}
