//! The object store.

use std::collections::BTreeMap;

use bytes::Bytes;
use decant_core::api::Event;
use decant_core::api::objects::{ObjectError, ObjectReply, ObjectRequest, RequestId};
use decant_core::ids::NodeId;

use super::{Happening, World};
use crate::agenda::MILLISECOND;
use crate::plan::pick;

#[derive(Default)]
pub(crate) struct Objects {
    stored: BTreeMap<String, Bytes>,
}

impl Objects {
    fn serve(&mut self, request: ObjectRequest) -> Result<ObjectReply, ObjectError> {
        Ok(match request {
            ObjectRequest::Put { key, parts } => {
                self.stored.insert(key, parts.concat().into());
                ObjectReply::Stored
            }
            ObjectRequest::Get { key, range } => {
                let object = self.stored.get(&key).ok_or(ObjectError::Missing)?;
                let within = |offset: u64| object.len().min(offset as usize);
                let range = range.unwrap_or(0..u64::MAX);
                ObjectReply::Data(object.slice(within(range.start)..within(range.end)))
            }
            ObjectRequest::List { prefix } => {
                let listed = self.stored.iter().filter(|(key, _)| key.starts_with(&prefix));
                ObjectReply::Listed(
                    listed.map(|(key, it)| (key.clone(), it.len() as u64)).collect(),
                )
            }
            ObjectRequest::Delete { keys } => {
                keys.iter().for_each(|key| _ = self.stored.remove(key));
                ObjectReply::Deleted
            }
        })
    }
}

impl World {
    pub(super) fn request(&mut self, node: NodeId, id: RequestId, request: ObjectRequest) {
        let longest = pick(&mut self.rng, &[1, 10, 10, 50]) * MILLISECOND;
        let delay = self.rng.u64(..longest);
        self.agenda.after(delay, Happening::Request(node, id, request));
    }

    /// A request is served even if its node has died since.
    pub(super) fn serve_request(&mut self, node: NodeId, id: RequestId, request: ObjectRequest) {
        let reply = self.objects.serve(request);
        let delay = self.rng.u64(..5 * MILLISECOND);
        self.agenda.after(delay, Happening::Post(node, Event::Object(id, reply)));
    }
}
