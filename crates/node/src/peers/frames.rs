//! Frames on a link: a length of four bytes, little-endian, and then one postcard value.

use std::io;

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::tuning::peers::{KEEP_BYTES, MAX_FRAME_BYTES, READ_BYTES_PER_PASS};

const HEADER_BYTES: usize = 4;

/// What a link carries once it is up.
#[derive(Serialize, Deserialize)]
pub(super) enum Frame<M> {
    /// A message that needs no credit.
    Free(M),
    /// Its cost is the memory that it takes at its receiver: the frame's length, and this much more.
    Mail(u32, M),
    Limit(u64),
}

/// Frames as bytes, on their way in or out.
#[derive(Default)]
pub(super) struct Frames {
    buffer: Vec<u8>,
    consumed: usize,
}

impl Frames {
    pub(super) fn bytes(&self) -> &[u8] {
        &self.buffer[self.consumed..]
    }

    pub(super) fn extend(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
    }

    pub(super) fn consume(&mut self, count: usize) {
        self.consumed += count;
        if self.consumed == self.buffer.len() {
            self.consumed = 0;
            self.buffer.clear();
            if self.buffer.capacity() > KEEP_BYTES {
                self.buffer = Vec::new();
            }
        } else if self.consumed > KEEP_BYTES.max(self.buffer.len() / 2) {
            self.buffer.drain(..self.consumed);
            self.consumed = 0;
        }
    }

    /// Adds a frame and returns its bytes, or fails and adds nothing.
    pub(super) fn push(&mut self, value: &impl Serialize) -> io::Result<usize> {
        let start = self.buffer.len();
        self.buffer.extend_from_slice(&[0; HEADER_BYTES]);
        decant_core::api::encode_into(&mut self.buffer, value);
        let length = self.buffer.len() - start - HEADER_BYTES;
        let result = check_length(length, MAX_FRAME_BYTES);
        match result {
            Ok(()) => {
                self.buffer[start..][..HEADER_BYTES].copy_from_slice(&(length as u32).to_le_bytes())
            }
            Err(_) => self.buffer.truncate(start),
        }
        result.map(|()| HEADER_BYTES + length)
    }

    /// Takes the first frame, if it is whole. One over `limit` fails as soon as its length is
    /// known.
    pub(super) fn pop<T: DeserializeOwned>(&mut self, limit: usize) -> io::Result<Option<T>> {
        let Some((header, rest)) = self.bytes().split_first_chunk::<HEADER_BYTES>() else {
            return Ok(None);
        };
        let length = u32::from_le_bytes(*header) as usize;
        check_length(length, limit)?;
        let Some(body) = rest.get(..length) else {
            // Growing with each read would copy a large frame again and again.
            self.buffer.reserve(length - rest.len() + length.min(READ_BYTES_PER_PASS));
            return Ok(None);
        };
        let value = postcard::from_bytes(body)
            .map_err(|why| invalid(format!("a frame can't be decoded: {why}")))?;
        self.consume(HEADER_BYTES + length);
        Ok(Some(value))
    }
}

fn check_length(length: usize, limit: usize) -> io::Result<()> {
    if length > limit {
        return Err(invalid(format!("a frame of {length} bytes is over the limit of {limit}")));
    }
    Ok(())
}

/// The other side is at fault, which an operator should hear of, unlike an ordinary break.
pub(super) fn invalid(why: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}
