//! A queue whose memory follows its length.
//!
//! One broadcast makes an action for each member of a room, so one pass can make some hundred thousand. A single
//! ring would double as it grows, and keep the room of its longest burst for good.

use std::collections::VecDeque;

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

#[cfg(test)]
mod tests {
    use super::*;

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
