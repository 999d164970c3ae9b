//! Reads one object of a checkpoint's index, from whichever of its two copies is sound.

use bytes::Bytes;

use crate::api::errors::DataError;
use crate::api::objects::{ObjectReply, ObjectRequest, RequestId};
use crate::api::operator::Notice;
use crate::api::tuning::objects::{OUTAGE_RULED_OUT, STORE_AWAY_AFTER};
use crate::context::Context;
use crate::log::INDEX_SEAL;
use crate::object_layout::{ObjectId, unseal};
use crate::requests::WHOLE;
use crate::time::Instant;

pub(super) struct IndexRead {
    began: Instant,
    /// The copy that is read only if the first can't be, or is long in coming.
    unasked: Option<String>,
    asked: Vec<(String, RequestId)>,
    /// What was wrong with the first copy that could not be used.
    fault: Option<DataError>,
}

impl IndexRead {
    pub(super) fn new(cx: &mut Context, index: ObjectId) -> Self {
        let (began, first) = (cx.now.instant, get(cx, index.key()));
        cx.store.plan_hedge((first.1, index, WHOLE), began);
        Self { began, unasked: index.keys().nth(1), asked: vec![first], fault: None }
    }

    /// Returns the index's records once they have come, or an error if no copy is sound.
    pub(super) fn poll(&mut self, cx: &mut Context) -> Result<Option<Bytes>, DataError> {
        let mut records = None;
        self.asked.retain(|(key, get)| {
            let Some(reply) = cx.store.reply(*get) else { return true };
            match check_index(key, reply) {
                Ok(sound) => records = Some(sound),
                Err(why) => _ = self.fault.get_or_insert(why),
            }
            false
        });
        if records.is_some() {
            self.stop(cx);
            if let Some(why) = self.fault.take() {
                cx.notice(Notice::Info(format!("the other copy of an index was read: {why}")));
            }
            return Ok(records);
        }
        // Some stores answer with an error, again and again, for an object that they have damaged.
        if self.is_failing(cx) || cx.is_past(self.began + STORE_AWAY_AFTER) {
            self.asked.extend(self.unasked.take().map(|key| get(cx, key)));
        }
        match self.fault.take_if(|_| self.asked.is_empty()) {
            Some(why) => Err(DataError::BadCopyToo(Box::new(why))),
            None => Ok(None),
        }
    }

    /// Whether both copies are long overdue, and were asked for in vain. The time counts from the
    /// first request, since a store may take seconds over each failure.
    pub(super) fn is_in_vain(&self, cx: &Context) -> bool {
        let is_refused = self.unasked.is_none() && self.is_failing(cx);
        (is_refused || !cx.store.is_usable()) && cx.is_past(self.began + OUTAGE_RULED_OUT)
    }

    fn is_failing(&self, cx: &Context) -> bool {
        self.asked.iter().all(|(_, get)| cx.store.is_failing(*get))
    }

    pub(super) fn stop(&self, cx: &mut Context) {
        self.asked.iter().for_each(|(_, get)| cx.store.abandon(*get));
    }
}

fn get(cx: &mut Context, key: String) -> (String, RequestId) {
    (key.clone(), cx.request(ObjectRequest::Get { key, range: None }))
}

pub(crate) fn check_index(key: &str, reply: Option<ObjectReply>) -> Result<Bytes, DataError> {
    let records = match reply {
        Some(ObjectReply::Data(bytes)) => unseal(INDEX_SEAL, bytes),
        _ => None,
    };
    records.ok_or_else(|| DataError::BadIndex(key.into()))
}
