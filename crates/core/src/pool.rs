//! Memory that many share by *dynamic thresholds*, as a switch shares its buffers.
//!
//! Each may hold as much of a pool as is still free. So a lone user gets much, many get a little
//! each, and some is left for the next. That needs no list of who is busy.

/// The bytes that all of a pool's users have drawn. Its size is a matter of tuning, and is passed in.
#[derive(Debug, Default)]
pub(crate) struct Pool(usize);

impl Pool {
    /// Changes what one user has `drawn`.
    pub(crate) fn draw(&mut self, drawn: &mut usize, bytes: usize) {
        self.0 = self.0 + bytes - std::mem::replace(drawn, bytes);
    }

    pub(crate) fn is_drawn_on(&self) -> bool {
        self.0 > 0
    }

    pub(crate) fn free(&self, size: usize) -> usize {
        size.saturating_sub(self.0)
    }

    /// One message may be larger than what is free, and must not wait for ever. So a user that holds
    /// nothing may overdraw the pool, until it holds twice its size.
    pub(crate) fn may_be_overdrawn(&self, size: usize) -> bool {
        self.0 / 2 < size
    }
}
