//! Stands in for the doors in a build without Linux's code. No value of it can exist.

use std::{io, ops::Range, time::Instant};

use decant_core::api::door::{DoorAction, Ownership};
use decant_core::ids::ConnectionId;
use mio::Token;

use crate::{DoorConfig, DoorsUnavailable, Partitions, Whereabouts, connection::Table};

pub(crate) enum Doors {}

impl Doors {
    pub(crate) fn start(
        _: DoorConfig,
        _: &Table,
        _: Range<usize>,
    ) -> Result<Self, DoorsUnavailable> {
        let error = io::Error::other("it was built without Linux's code");
        Err(DoorsUnavailable { what: "move sockets", error })
    }

    pub(crate) fn note(&mut self, _: Token) {}

    pub(crate) fn poll(&mut self, _: &mut Table, _: &mut dyn Partitions) {}

    pub(crate) fn is_leaving(&self, _: &Whereabouts) -> bool {
        false
    }

    pub(crate) fn follow(&mut self, _: Whereabouts, _: ConnectionId) {}

    pub(crate) fn flush(&mut self, _: &mut Table, _: Instant) {}

    pub(crate) fn deadline(&self, _: Instant) -> Option<Instant> {
        None
    }

    pub(crate) fn act(
        &mut self,
        _: Ownership,
        _: DoorAction,
        _: &mut Table,
        _: &mut dyn Partitions,
    ) {
    }
}
