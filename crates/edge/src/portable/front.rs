//! Stands in for a front in a build without Linux's code.

use std::io;

use decant_core::api::front::{FrontAction, FrontEvent};

use crate::FrontConfig;

/// No value of it can exist.
pub enum Front {}

impl Front {
    /// Always fails.
    pub fn start(
        _: FrontConfig,
        _: impl Fn(FrontEvent) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        Err(io::Error::other("this program was built without Linux's code"))
    }

    /// Can't be called.
    pub fn doors(&self) -> crate::DoorConfig {
        match *self {}
    }

    /// Can't be called.
    pub fn act(&self, _: FrontAction) {}
}
