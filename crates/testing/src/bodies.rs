//! Messages' bodies. One that can't be read or written fails the test.

use std::any::type_name;

use bytes::Bytes;
use decant_wire::{Message, typed};
use serde::{Serialize, de::DeserializeOwned};

pub(crate) fn read<T: DeserializeOwned>(body: &[u8]) -> T {
    typed::decode(body).unwrap_or_else(|why| panic!("a {} can't be read: {why}", type_name::<T>()))
}

pub(crate) fn write<T: Serialize>(value: &T) -> Bytes {
    typed::encode(value)
        .unwrap_or_else(|why| panic!("a {} can't be serialized: {why}", type_name::<T>()))
}

pub(crate) fn pack<M: typed::Message>(message: &M) -> Message {
    Message { name: M::NAME.into(), body: write(message) }
}
