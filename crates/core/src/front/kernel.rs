//! What a machine's kernel was asked to do with the front's packets, and what it does.

use crate::api::front::{FrontAction, Steering};
use crate::driver::Action;

#[derive(Debug, Default)]
pub(super) struct Kernel {
    wanted: Steering,
    pub(super) applied: Steering,
}

impl Kernel {
    /// Returns what the driver must do, if this is news.
    pub(super) fn want(&mut self, steering: Steering) -> Option<Action> {
        (steering != self.wanted).then(|| {
            self.wanted = steering.clone();
            Action::Front(FrontAction::Steer(steering.into()))
        })
    }

    pub(super) fn is_current(&self) -> bool {
        self.applied == self.wanted
    }
}
