//! What an actor is as bytes: its `image`, how images are `pack`ed into objects, and the `place` that
//! each then has. Workers handle these too, so nothing here knows of the node.

mod image;
mod label;
mod pack;
mod place;
mod records;

pub(crate) use image::{Image, Parcel, Snapshot};
pub(crate) use label::{Class, Label, Taggings};
pub(crate) use pack::{CHECKSUM_BYTES, Item, Object, Packer, unseal};
pub(crate) use place::{Extent, ObjectId, PREFIX, Place, Sleep, Wake};
pub(crate) use records::Records;
