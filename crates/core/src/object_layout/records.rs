//! The records of an index, as they are gathered.

use bytes::Bytes;
use serde::Serialize;

use super::{Object, ObjectId, Place};
use crate::api::tuning::objects::{COPIED_BYTES, COPIED_TAG_BYTES};
use crate::encoding::{Rope, encode_into};
use crate::ids::ActorId;

/// Long tags are shared with the catalog, and no buffer grows large. So the records take little memory of their own.
#[derive(Debug, Default)]
pub(crate) struct Records {
    earlier: Rope,
    newest: Vec<u8>,
}

impl Records {
    pub(crate) fn len(&self) -> usize {
        self.earlier.len() + self.newest.len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Adds a record, with the place that it names.
    pub(crate) fn add(&mut self, record: &impl Serialize, place: Option<&Place>) {
        encode_into(&mut self.newest, record);
        let tags = place.and_then(|it| it.label.get()).map(|it| &it.tags);
        let Some(tags) = tags.filter(|it| it.len() >= COPIED_TAG_BYTES) else {
            return self.limit_newest();
        };
        // Only a few bytes follow them.
        let start = self.newest.windows(tags.len()).rposition(|it| it == tags);
        let start = start.expect("a record has the tags of its place");
        let rest = self.newest.split_off(start + tags.len());
        self.newest.truncate(start);
        self.all().push(tags.clone());
        self.newest.extend(rest);
    }

    pub(crate) fn append(&mut self, other: Self) {
        if !other.earlier.is_empty() {
            self.all().append(other.earlier);
        }
        self.newest.extend(other.newest);
        self.limit_newest();
    }

    fn limit_newest(&mut self) {
        if self.newest.len() >= COPIED_BYTES {
            self.all();
        }
    }

    fn all(&mut self) -> &mut Rope {
        self.earlier.push(Bytes::copy_from_slice(&self.newest));
        self.newest.clear();
        &mut self.earlier
    }

    /// The object that has them, under a checksum that covers `seal`.
    pub(crate) fn into_object(mut self, id: ObjectId, seal: ActorId) -> Object {
        let mut object = Object::new(id);
        object.seal_copying_under(0, seal, self.all());
        object
    }
}

impl From<Vec<u8>> for Records {
    fn from(newest: Vec<u8>) -> Self {
        Self { earlier: Rope::default(), newest }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::NodeId;
    use crate::object_layout::{Class, Extent, Label, Wake, unseal};
    use crate::version::{Since, Version};

    #[test]
    fn an_index_has_all_its_records_and_copies_no_long_tags() {
        let object = ObjectId { written: 0, writer: NodeId(1), checkpoint: 0, part: 0 };
        let (mut records, mut plain) = (Records::default(), Vec::new());
        let all_tags = [0, 4000, 10, 600, 4000].map(|len| Bytes::from(vec![len as u8; len]));
        for tags in all_tags.iter().cycle().take(500).cloned() {
            let place = Place {
                first: Extent { object, offset: 0, len: 9 },
                more: Vec::new(),
                wake: Wake::Never,
                label: Since::new(Version::NEWEST, Label { class: Class::of("hero"), tags }),
                lives: Since::new(Version::NEWEST, true),
            };
            let mut one = Records::default();
            one.add(&place, Some(&place));
            records.append(one);
            encode_into(&mut plain, &place);
        }
        let parts = records.into_object(object, ActorId(7)).into_parts();
        let is_shared = |part: &&Bytes| all_tags.iter().any(|it| it.as_ptr() == part.as_ptr());
        assert_eq!(parts.iter().filter(is_shared).count(), 300);
        assert_eq!(unseal(ActorId(7), parts.concat().into()), Some(plain.into()));
    }
}
