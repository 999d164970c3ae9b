//! Frames on a link: a length of four bytes, little-endian, and then a version and one postcard value. The length's highest
//! bit says that the value is [abbreviated](Dictionary). Its first bytes never are, so they can be read without the rest.

use std::{io, sync::Arc};

use decant_core::api::{decode_from_peer, encode_for_peers};
use decant_core::version::Version;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::Dictionary;
use crate::tuning::peers::{
    KEEP_BYTES, MAX_FRAME_BYTES, MOST_ABBREVIATED_BYTES, PLAIN_PREFIX_BYTES, READ_BYTES_PER_PASS,
};

const HEADER_BYTES: usize = 4;
const ABBREVIATED: usize = 1 << 31;

/// What a link carries once it is up.
#[derive(Serialize, Deserialize)]
pub(super) enum Frame<M> {
    /// A message that needs no credit.
    Free(M),
    /// Its cost is the memory that it takes at its receiver: the frame's length, and this much more.
    Mail(u32, M),
    Limit(u64),
    /// The fingerprint of its sender's dictionary. This is the first frame.
    Dictionary(u64),
}

/// Frames as bytes, on their way in or out.
#[derive(Default)]
pub(super) struct Frames {
    buffer: Vec<u8>,
    consumed: usize,
    /// The highest that a frame has needed.
    version: Version,
    /// Present once the other end is known to have the same.
    pub(super) dictionary: Option<Arc<Dictionary>>,
}

/// The buffers that no link is using. A node has hundreds of links that each carry little, so a link's own
/// buffer would have left the processor's cache by its next use.
#[derive(Default)]
pub(super) struct SpareBuffers(Vec<Vec<u8>>);

impl SpareBuffers {
    /// Gives the buffer that was last in use to `frames`, unless those have one.
    pub(super) fn lend(&mut self, frames: &mut Frames) {
        if frames.buffer.capacity() == 0 {
            frames.buffer = self.0.pop().unwrap_or_default();
        }
    }

    /// Frees all but so many. Each new connection adds its own.
    pub(super) fn keep(&mut self, most: usize) {
        self.0.truncate(most);
    }

    /// Takes the buffer of `frames`, if it is empty.
    pub(super) fn take_back(&mut self, frames: &mut Frames) {
        if frames.buffer.is_empty() && frames.buffer.capacity() > 0 {
            self.0.push(std::mem::take(&mut frames.buffer));
        }
    }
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

    /// Adds a frame and returns its unabbreviated bytes, or fails and adds nothing.
    pub(super) fn push(&mut self, value: &impl Serialize) -> io::Result<usize> {
        let start = self.buffer.len();
        self.buffer.extend_from_slice(&[0; HEADER_BYTES]);
        self.version = encode_for_peers(&mut self.buffer, self.version, value);
        let length = self.buffer.len() - start - HEADER_BYTES;
        check_length(length, MAX_FRAME_BYTES).inspect_err(|_| self.buffer.truncate(start))?;
        let header = self.abbreviate_last(length).map_or(length, |short| short | ABBREVIATED);
        self.buffer[start..][..HEADER_BYTES].copy_from_slice(&(header as u32).to_le_bytes());
        Ok(HEADER_BYTES + length)
    }

    /// Returns the new length of the last value, if that is shorter.
    fn abbreviate_last(&mut self, length: usize) -> Option<usize> {
        let dictionary = self.dictionary.as_ref().filter(|_| length <= MOST_ABBREVIATED_BYTES)?;
        let start = self.buffer.len() - length.checked_sub(PLAIN_PREFIX_BYTES)?;
        let short = dictionary.abbreviate(&self.buffer[start..])?;
        self.buffer.truncate(start);
        self.buffer.extend_from_slice(&short);
        Some(PLAIN_PREFIX_BYTES + short.len())
    }

    /// Takes the first frame if it is whole, and returns it with its unabbreviated bytes. One over `limit` fails
    /// as soon as its length is known.
    pub(super) fn pop<T: DeserializeOwned>(
        &mut self,
        limit: usize,
    ) -> io::Result<Option<(T, usize)>> {
        let Some((header, rest)) = self.bytes().split_first_chunk::<HEADER_BYTES>() else {
            return Ok(None);
        };
        let header = u32::from_le_bytes(*header) as usize;
        let dictionary = self.dictionary.as_ref().filter(|_| header >= ABBREVIATED);
        let length = if dictionary.is_some() { header - ABBREVIATED } else { header };
        check_length(length, limit)?;
        let Some(body) = rest.get(..length) else {
            // Growing with each read would copy a large frame again and again.
            self.buffer.reserve(length - rest.len() + length.min(READ_BYTES_PER_PASS));
            return Ok(None);
        };
        let expanded = dictionary.map(|dictionary| {
            let parts = body.split_at_checked(PLAIN_PREFIX_BYTES);
            let expanded = parts.and_then(|it| dictionary.expand(it, MOST_ABBREVIATED_BYTES));
            expanded.ok_or_else(|| invalid("a frame can't be expanded"))
        });
        let expanded = expanded.transpose()?;
        let body = expanded.as_deref().unwrap_or(body);
        let value = decode_from_peer(body)
            .map_err(|why| invalid(format!("a frame can't be decoded: {why}")))?;
        let bytes = HEADER_BYTES + body.len();
        self.consume(HEADER_BYTES + length);
        Ok(Some((value, bytes)))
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
