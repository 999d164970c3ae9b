//! Erases the garbage in a sound object that can't be deleted, because actors that can't be loaded point into it.
//!
//! The object is written again under its own key, with zeros in place of all but those actors' bytes. So
//! every pointer stays right. Nothing else ever changes an object.
//!
//! An object is left alone unless all that is kept passes its checksum. What reads as damage may be a fault
//! on the way, however often it repeats, and the write would then destroy the only sound copy.

use bytes::Bytes;

use crate::api::objects::{ObjectReply, ObjectRequest, RequestId};
use crate::context::Context;
use crate::ids::ActorId;
use crate::object_layout::{Extent, ObjectId, unseal};

pub(super) struct Blanking {
    object: ObjectId,
    len: u64,
    kept: Vec<(ActorId, Extent)>,
    /// The read, and then the write.
    request: Option<RequestId>,
}

impl Blanking {
    /// For an object that is listed with this length, and of which no node or log needs more than `kept`.
    pub(super) fn new(object: ObjectId, len: u64, kept: Vec<(ActorId, Extent)>) -> Self {
        Self { object, len, kept, request: None }
    }

    /// Returns whether it has ended. One that fails is left to the collector's next round.
    pub(super) fn advance(&mut self, cx: &mut Context) -> bool {
        let key = self.object.key();
        let Some(request) = self.request else {
            self.request = Some(cx.request(ObjectRequest::Get { key, range: None }));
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
        let Some(blanked) = blank(&data, &self.kept).filter(|it| *it != data) else { return true };
        self.request = Some(cx.request(ObjectRequest::Put { key, parts: vec![blanked] }));
        false
    }
}

/// The object with nothing but the `kept` extents, if all of those are sound.
fn blank(object: &Bytes, kept: &[(ActorId, Extent)]) -> Option<Bytes> {
    let mut blanked = vec![0; object.len()];
    for (actor, extent) in kept {
        let range = extent.offset as usize..extent.end() as usize;
        let bytes = object.get(range.clone())?;
        unseal(*actor, object.slice_ref(bytes))?;
        blanked[range].copy_from_slice(bytes);
    }
    Some(blanked.into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::NodeId;
    use crate::object_layout::Object;

    #[test]
    fn only_an_object_whose_kept_bytes_are_sound_is_blanked() {
        let mut object =
            Object::new(ObjectId { written: 0, writer: NodeId(1), checkpoint: 1, part: 1 });
        object.seal(ActorId(1), &Bytes::from("deleted").into());
        let extent = object.seal(ActorId(2), &Bytes::from("living").into());
        let (sound, start) = (object.into_parts().concat(), extent.offset as usize);
        let blank = |read: &[u8]| blank(&Bytes::copy_from_slice(read), &[(ActorId(2), extent)]);

        let expected = Bytes::from([&vec![0; start], &sound[start..]].concat());
        for at in 0..sound.len() {
            let mut wrong = sound.clone();
            wrong[at] ^= 1;
            assert_eq!(
                blank(&wrong),
                (at < start).then(|| expected.clone()),
                "a wrong bit at {at}"
            );
            assert_eq!(blank(&sound[..at]), None, "cut at {at}");
        }
        assert_eq!(blank(&vec![0; sound.len()]), None);
    }
}
