//! Founding a cluster from a backup, whose objects the driver has copied into the store.
//!
//! The founder logs only where each actor is. Balancing then hands those pointers to the others.

use std::time::Duration;

use bytes::{Buf, Bytes};

use crate::api::backup::Manifest;
use crate::api::errors::DataError;
use crate::api::objects::{ObjectRequest, RequestId};
use crate::api::tuning::log::BULK_BATCH_BYTES;
use crate::context::Context;
use crate::encoding::take_stored;
use crate::hosts::{Founding, Hosts};
use crate::log::Record;
use crate::object_layout::{Sleep, Wake};
use crate::recovery::check_index;
use crate::time::WallTime;

/// When a backup says that an actor is due which was awake, and has parked inputs.
pub(super) const WAS_AWAKE: Option<WallTime> = Some(WallTime(0));

#[derive(Debug)]
pub(crate) struct Restore {
    /// The keys of the indexes that are yet to be read.
    indexes: Vec<String>,
    get: Option<RequestId>,
    records: Bytes,
    /// When the next actor that was awake is to wake, counted from now.
    wakes_in: Duration,
}

impl Restore {
    pub(crate) fn new(manifest: &Manifest) -> Self {
        let indexes = manifest.parts.iter().filter_map(|part| part.keys().next()).collect();
        Self { indexes, get: None, records: Bytes::new(), wakes_in: Duration::ZERO }
    }

    /// Returns whether the log has every actor.
    pub(crate) fn advance(
        &mut self,
        cx: &mut Context,
        hosts: &mut Hosts,
    ) -> Result<bool, DataError> {
        if !hosts.has_logged_founding() {
            return Ok(false);
        }
        let (mut rest, mut places) = (&self.records[..], Vec::new());
        while !rest.is_empty() && self.records.len() - rest.len() < BULK_BATCH_BYTES {
            let Record::Stored(actor, mut place) = take_stored(&mut rest)? else {
                return Err(DataError::Inconsistent(
                    "an index of the backup has an unknown record",
                ));
            };
            let parked_while_awake = match place.wake {
                Wake::Now => Some(0),
                Wake::Later(Sleep { due: WAS_AWAKE, parked, .. }) => Some(parked),
                Wake::Later(_) | Wake::Never | Wake::ToForget(_) => None,
            };
            if let Some(parked) = parked_while_awake {
                self.wakes_in += cx.config.tuning.backups.wake_gap;
                let due = Some(cx.clock.time() + self.wakes_in);
                place.wake = Wake::Later(Sleep { due, parked, ..Sleep::default() });
            }
            places.push((actor, place));
        }
        if !places.is_empty() {
            hosts.log_founding(cx, Founding::Restore(places));
        }
        self.records.advance(self.records.len() - rest.len());
        let Some(key) = self.indexes.last().filter(|_| self.records.is_empty()) else {
            return Ok(self.records.is_empty());
        };
        let request = || cx.request(ObjectRequest::Get { key: key.clone(), range: None });
        let get = *self.get.get_or_insert_with(request);
        if let Some(reply) = cx.store.reply(get) {
            (self.records, self.get) = (check_index(key, reply)?, None);
            self.indexes.pop();
            cx.wake_now();
        }
        Ok(false)
    }
}
