//! Erases the garbage in an object that can't be deleted, because actors that can't be loaded point into it.
//!
//! The object is written again under its own key, with zeros in place of all but those actors' bytes. So
//! every pointer stays right, and an operator can still put the sound object back. Nothing else ever
//! changes an object. No checksum can vouch for a damaged actor's bytes, so they are read twice.

use bytes::Bytes;

use crate::api::objects::{ObjectReply, ObjectRequest, RequestId};
use crate::context::Context;
use crate::stored::{Extent, ObjectId};

pub(super) struct Blanking {
    object: ObjectId,
    len: u64,
    kept: Vec<Extent>,
    step: Step,
}

enum Step {
    Waiting,
    Reading(RequestId),
    /// With the blanked bytes of the first read.
    ReadingAgain(RequestId, Bytes),
    Writing(RequestId),
}

impl Blanking {
    /// For an object that is listed with this length, and of which no node or log needs more than `kept`.
    pub(super) fn new(object: ObjectId, len: u64, kept: Vec<Extent>) -> Self {
        Self { object, len, kept, step: Step::Waiting }
    }

    /// Returns whether it has ended. One that fails is left to the collector's next round.
    pub(super) fn advance(&mut self, cx: &mut Context) -> bool {
        let key = self.object.key();
        let get = ObjectRequest::Get { key: key.clone(), range: None };
        let (Step::Reading(request) | Step::ReadingAgain(request, _) | Step::Writing(request)) =
            self.step
        else {
            self.step = Step::Reading(cx.request(get));
            return false;
        };
        if cx.store.failure(request).is_some() {
            cx.store.abandon(request);
            return true;
        }
        let data = match cx.store.reply(request) {
            None => return false,
            Some(Some(ObjectReply::Data(data))) if data.len() as u64 == self.len => data,
            Some(_) => return true,
        };
        let blanked = self.blank(&data);
        self.step = match &self.step {
            Step::Reading(_) if blanked != data => Step::ReadingAgain(cx.request(get), blanked),
            Step::ReadingAgain(_, first) if *first == blanked => {
                Step::Writing(cx.request(ObjectRequest::Put { key, parts: vec![blanked] }))
            }
            _ => return true,
        };
        false
    }

    fn blank(&self, data: &[u8]) -> Bytes {
        let mut blanked = vec![0; data.len()];
        // The damage may be that the object was cut short.
        let within = |offset: u64| data.len().min(offset as usize);
        for extent in &self.kept {
            let range = within(extent.offset.into())..within(extent.end());
            blanked[range.clone()].copy_from_slice(&data[range]);
        }
        blanked.into()
    }
}
