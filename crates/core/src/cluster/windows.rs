//! The window for the deliveries that go to a node by a detour.
//!
//! The third node passes mail on at once, so the credit of the first link says nothing of the second. The sender
//! therefore puts *marks* among its deliveries, which the last receiver returns when it has reached them. While too
//! much is unconfirmed, that receiver counts as having a slow link.

use crate::api::tuning::detours::{BYTES_BETWEEN_MARKS, DETOUR_WINDOW_BYTES};

/// It counts all that has ever been sent, so no mark of an earlier way confirms anything of a later one.
#[derive(Debug, Default)]
pub(crate) struct Window {
    sent: u64,
    marked: u64,
    confirmed: u64,
    /// Present while it is shut. Actors that deliver little may keep it full for good, so it opens for
    /// once when this mark is back.
    shut_until: Option<u64>,
}

impl Window {
    /// Returns the mark that must follow these bytes, if one is due.
    pub(crate) fn add(&mut self, bytes: usize) -> Option<u64> {
        self.sent += bytes as u64;
        (self.sent >= self.marked + BYTES_BETWEEN_MARKS).then(|| {
            self.marked = self.sent;
            self.shut_until = self.shut_until.or(self.is_full().then_some(self.marked));
            self.marked
        })
    }

    pub(crate) fn confirm(&mut self, mark: u64) {
        self.confirmed = self.confirmed.max(mark.min(self.sent));
        let is_full = self.is_full();
        self.shut_until.take_if(|until| !is_full || self.confirmed >= *until);
    }

    /// Notes that all that is on its way may be lost, marks included.
    pub(crate) fn reset(&mut self) {
        self.confirm(self.sent);
    }

    pub(crate) fn is_shut(&self) -> bool {
        self.shut_until.is_some()
    }

    fn is_full(&self) -> bool {
        self.sent - self.confirmed > DETOUR_WINDOW_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_that_others_keep_full_opens_once_all_that_had_filled_it_has_arrived() {
        let (mut window, large) = (Window::default(), DETOUR_WINDOW_BYTES as usize + 1);
        let marks = [(); 2].map(|()| window.add(large).unwrap());
        assert!(window.is_shut());
        window.confirm(marks[0]);
        assert!(!window.is_shut());
        window.add(large);
        window.confirm(marks[1]);
        assert!(window.is_shut());
        window.reset();
        assert!(!window.is_shut());
    }
}
