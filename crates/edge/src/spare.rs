//! The small buffers that a thread's connections take turns with, since an idle connection keeps none.

use std::{
    cell::{Cell, RefCell},
    mem,
};

use bytes::BytesMut;

/// A thread keeps this many empty buffers, of at most this size each.
const MOST_BUFFERS: usize = 128;
const MOST_BYTES: usize = 1 << 10;

thread_local! {
    static EMPTY: RefCell<Vec<BytesMut>> = const { RefCell::new(Vec::new()) };
    /// The buffer that the last messages were cut from. Its room is free once the owner has dropped them.
    static LAST_READ: Cell<Option<BytesMut>> = const { Cell::new(None) };
}

/// Gives a buffer that has no room the room of a spare one.
pub(crate) fn lend(buffer: &mut BytesMut) -> &mut BytesMut {
    if buffer.capacity() == 0 {
        *buffer = EMPTY.with_borrow_mut(Vec::pop).unwrap_or_default();
    }
    buffer
}

/// The same for the buffer that messages are cut from.
pub(crate) fn lend_for_messages(buffer: &mut BytesMut) {
    if buffer.capacity() == 0 {
        *buffer = LAST_READ.take().and_then(reclaim).unwrap_or_default();
    }
}

/// Takes away the room of a buffer that has been read from, and drops what is left in it.
pub(crate) fn take_back(buffer: &mut BytesMut) {
    if let Some(buffer) = reclaim(mem::take(buffer)) {
        EMPTY.with_borrow_mut(|it| it.extend((it.len() < MOST_BUFFERS).then_some(buffer)));
    }
}

/// The same for the buffer that messages were cut from, which they may still use.
pub(crate) fn take_back_from_messages(buffer: &mut BytesMut) {
    LAST_READ.set(Some(mem::take(buffer)));
}

/// Empties a buffer, and returns it with all the room that it ever had, if that is small and nothing else uses it.
fn reclaim(mut buffer: BytesMut) -> Option<BytesMut> {
    buffer.clear();
    let is_whole = buffer.try_reclaim(buffer.capacity() + 1);
    (is_whole && buffer.capacity() <= MOST_BYTES).then_some(buffer)
}

#[cfg(test)]
mod tests {
    use bytes::Buf;

    use super::*;

    fn used(bytes: usize) -> BytesMut {
        let mut buffer = BytesMut::zeroed(bytes);
        buffer.advance(bytes - 1);
        buffer
    }

    #[test]
    fn a_small_buffer_comes_back_empty_and_a_large_one_is_freed() {
        for (bytes, room) in [(100, 100), (MOST_BYTES + 1, 0)] {
            take_back(&mut used(bytes));
            let mut next = BytesMut::new();
            assert_eq!((lend(&mut next).len(), next.capacity()), (0, room));
        }
    }

    #[test]
    fn no_connection_gets_the_room_of_a_message_that_is_still_in_use() {
        for (is_dropped, room) in [(true, 100), (false, 0)] {
            let (mut buffer, mut next) = (BytesMut::zeroed(100), BytesMut::new());
            let _message = Some(buffer.split_to(90)).filter(|_| !is_dropped);
            take_back_from_messages(&mut buffer);
            lend_for_messages(&mut next);
            assert_eq!((next.len(), next.capacity()), (0, room));
        }
    }
}
