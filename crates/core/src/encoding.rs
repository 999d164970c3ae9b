//! How the protocol's own types become bytes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Appends a value to `out`.
pub fn encode_into(out: &mut Vec<u8>, value: &impl Serialize) {
    postcard::serialize_with_flavor(value, Appending(out))
        .expect("plain data can always be encoded");
}

/// Most of what is encoded is single bytes. Through `io::Write` each would be a call of `memmove`.
struct Appending<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appending<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [byte] => self.0.push(byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    let mut out = Vec::new();
    encode_into(&mut out, value);
    out.into_boxed_slice().into()
}

pub(crate) fn encoded_len(value: &impl Serialize) -> usize {
    let size = postcard::ser_flavors::Size::default();
    postcard::serialize_with_flavor(value, size).expect("plain data can always be encoded")
}

/// Takes the first value off `bytes`.
pub(crate) fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> postcard::Result<T> {
    let (value, rest) = postcard::take_from_bytes(bytes)?;
    *bytes = rest;
    Ok(value)
}

/// Bytes in several buffers. Cloning and cutting it copies none of them.
#[derive(Debug, Clone, Default)]
pub(crate) struct Rope {
    parts: std::collections::VecDeque<Bytes>,
    len: usize,
}

impl Rope {
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub(crate) fn parts(&self) -> impl Iterator<Item = &Bytes> {
        self.parts.iter()
    }

    pub(crate) fn push(&mut self, part: Bytes) {
        self.len += part.len();
        self.parts.extend((!part.is_empty()).then_some(part));
    }

    pub(crate) fn append(&mut self, other: Self) {
        other.parts.into_iter().for_each(|part| self.push(part));
    }

    /// Takes up to `count` bytes off the front.
    pub(crate) fn split_to(&mut self, count: usize) -> Self {
        let mut front = Self::default();
        while front.len < count
            && let Some(part) = self.parts.front_mut()
        {
            front.push(part.split_to(part.len().min(count - front.len)));
            if part.is_empty() {
                self.parts.pop_front();
            }
        }
        self.len -= front.len;
        front
    }

    /// The bytes in one buffer. It copies them only if they are in several.
    pub(crate) fn joined(&self) -> Bytes {
        match self.parts.front() {
            Some(only) if self.parts.len() == 1 => only.clone(),
            _ => {
                let mut out = Vec::with_capacity(self.len);
                self.parts().for_each(|part| out.extend_from_slice(part));
                out.into()
            }
        }
    }
}

impl From<Bytes> for Rope {
    fn from(bytes: Bytes) -> Self {
        let mut rope = Self::default();
        rope.push(bytes);
        rope
    }
}
