//! Reading actors out of a finished backup, without a cluster.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::api::backup::Manifest;
use crate::api::dumps::{Lines, Wanted};
use crate::api::errors::DataError;
use crate::api::objects::ObjectReply;
use crate::encoding::take_stored;
use crate::ids::ActorId;
use crate::log::Record;
use crate::object_layout::{Extent, Image, unseal};
use crate::recovery::check_index;

const MISFIT: DataError = DataError::Inconsistent("an index of the backup doesn't fit its objects");

/// One object of a backup, and where its actors are in it.
pub struct Pack {
    /// One of the keys of its [part](crate::api::backup::Part).
    pub key: String,
    actors: Vec<(ActorId, Extent)>,
}

impl Pack {
    /// The objects that a part's index names, and that may have wanted actors.
    pub fn all_in(
        manifest: &Manifest,
        (key, index): (&str, Bytes),
        wanted: &Wanted,
    ) -> Result<Vec<Self>, DataError> {
        let only = if let Wanted::Actor(it) = wanted {
            Some(manifest.address_key.id_of(it))
        } else {
            None
        };
        let records = check_index(key, Some(ObjectReply::Data(index)))?;
        let (mut rest, mut packs) = (&records[..], BTreeMap::<_, Vec<_>>::new());
        while !rest.is_empty() {
            match take_stored(&mut rest)? {
                Record::Stored(actor, _) if only.is_some_and(|it| it != actor) => {}
                Record::Stored(actor, place) if place.more.is_empty() => {
                    packs.entry(place.first.object).or_default().push((actor, place.first));
                }
                _ => return Err(MISFIT),
            }
        }
        Ok(packs.into_iter().map(|(object, actors)| Self { key: object.key(), actors }).collect())
    }

    /// The wanted actors, given the object's bytes.
    pub fn lines(&self, object: &Bytes, wanted: &Wanted) -> Lines {
        let mut lines = Lines::default();
        for &(actor, extent) in &self.actors {
            let sealed = object.get(extent.offset as usize..extent.end() as usize);
            let bytes = sealed.and_then(|it| unseal(actor, object.slice_ref(it))).ok_or(MISFIT);
            let image =
                bytes.and_then(Image::decode).map(|mut it| it.contents().expect("it is in memory"));
            lines.add(wanted, actor, image);
        }
        lines
    }
}
