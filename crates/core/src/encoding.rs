//! How the protocol's own types become bytes.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::version::Version;

/// A stored value that needs more than the first version's layout begins with this and its version. Any other
/// begins with a number or with its type's mark, and postcard writes no number so.
const VERSION_MARK: [u8; 2] = [0x80, 0];
/// The most that the mark and the version take.
pub(crate) const VERSION_BYTES: usize = VERSION_MARK.len() + 2;

/// Appends a value to `out`, in the earliest layout that holds all of it.
pub fn encode_into(out: &mut Vec<u8>, value: &impl Serialize) {
    append_from(Version::FIRST, out, value, |out, version| {
        if version > Version::FIRST {
            append(out, &(VERSION_MARK, version));
        }
    });
}

/// Appends a value that another node will read, behind the version of its layout, and returns that version.
/// A caller that passes it as `least` the next time saves a second try.
pub fn encode_for_peers(out: &mut Vec<u8>, least: Version, value: &impl Serialize) -> Version {
    append_from(least.max(Version::OLDEST), out, value, |out, version| append(out, &version))
}

/// Reads what [`encode_for_peers`] has written. An unknown layout is an error, and is never misread.
pub fn decode_from_peer<T: DeserializeOwned>(mut bytes: &[u8]) -> Result<T, String> {
    take_from_peer(&mut bytes)
}

/// The same, and takes the value off `bytes`.
pub(crate) fn take_from_peer<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, String> {
    let (version, rest) =
        postcard::take_from_bytes::<Version>(bytes).map_err(|it| it.to_string())?;
    if !Version::OF_PEERS.contains(&version.0) || version < Version::FIRST {
        let own = Version::NEWEST;
        return Err(format!(
            "it is of version {version}, which a build of version {own} can't read"
        ));
    }
    let value;
    (value, *bytes) =
        version.lay_out(|| postcard::take_from_bytes(rest)).0.map_err(|it| it.to_string())?;
    Ok(value)
}

fn append_from(
    mut version: Version,
    out: &mut Vec<u8>,
    value: &impl Serialize,
    name: impl Fn(&mut Vec<u8>, Version),
) -> Version {
    let start = out.len();
    loop {
        name(out, version);
        let ((), needed) = version.lay_out(|| append(out, value));
        if needed == version {
            return version;
        }
        out.truncate(start);
        version = needed;
    }
}

fn append(out: &mut Vec<u8>, value: &impl Serialize) {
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
            _ => {
                // After an exact fit of megabytes, the next field would have them all copied.
                self.0.reserve(bytes.len() + bytes.len() / 64);
                self.0.extend_from_slice(bytes);
            }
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
    let (value, rest) = take_version(bytes)?.lay_out(|| postcard::take_from_bytes(bytes)).0?;
    *bytes = rest;
    Ok(value)
}

/// Takes the version of the first value's layout off `bytes`.
pub(crate) fn take_version(bytes: &mut &[u8]) -> postcard::Result<Version> {
    let Some(rest) = bytes.strip_prefix(&VERSION_MARK) else { return Ok(Version::FIRST) };
    let version;
    (version, *bytes) = postcard::take_from_bytes(rest)?;
    if version <= Version::NEWEST {
        Ok(version)
    } else {
        Err(postcard::Error::DeserializeBadEncoding)
    }
}

/// A record, an entry or a runtime state. Each tells its own format, since an image can mix formats, and
/// is copied without being read. It has no `Deserialize`, so that nothing can read it as one format only.
pub(crate) trait Stored<'a>: Sized {
    /// What it begins with. Format 8 had no marks, and nothing of that format begins so.
    const MARK: &'static [u8];

    /// Reads what follows the mark.
    fn take_marked(bytes: &mut &'a [u8]) -> postcard::Result<Self>;

    fn take_format_8(bytes: &mut &'a [u8]) -> postcard::Result<Self>;
}

/// Implements [`Stored`] and `Serialize` for a type that derives serde's traits with `remote = "Self"`.
macro_rules! stored {
    ($type:ty, mark: $mark:expr, format_8: $old:ty) => {
        #[allow(clippy::extra_unused_lifetimes, reason = "some of the types borrow")]
        impl<'a> serde::Serialize for $type {
            fn serialize<S: serde::Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
                struct Fields<'b, T>(&'b T);
                impl<'a> serde::Serialize for Fields<'_, $type> {
                    fn serialize<S: serde::Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
                        <$type>::serialize(self.0, out)
                    }
                }
                ($mark, Fields(self)).serialize(out)
            }
        }

        impl<'a> $crate::encoding::Stored<'a> for $type {
            const MARK: &'static [u8] = &$mark;

            fn take_marked(bytes: &mut &'a [u8]) -> postcard::Result<Self> {
                let mut decoder = postcard::Deserializer::from_bytes(bytes);
                let value = <$type>::deserialize(&mut decoder)?;
                *bytes = decoder.finalize()?;
                Ok(value)
            }

            fn take_format_8(bytes: &mut &'a [u8]) -> postcard::Result<Self> {
                $crate::encoding::take::<$old>(bytes)?.convert()
            }
        }
    };
}
pub(crate) use stored;

/// Takes the first value off `bytes`, whichever format it has.
pub(crate) fn take_stored<'a, T: Stored<'a>>(bytes: &mut &'a [u8]) -> postcard::Result<T> {
    let version = take_version(bytes)?;
    let (value, _) = version.lay_out(|| {
        let Some(rest) = bytes.strip_prefix(T::MARK) else { return T::take_format_8(bytes) };
        *bytes = rest;
        T::take_marked(bytes)
    });
    value
}

/// Converts a value to a type that decodes what it encodes.
pub(crate) fn recode<T: DeserializeOwned>(old: &impl Serialize) -> postcard::Result<T> {
    recode_with(old, |bytes| take(bytes))
}

pub(crate) fn recode_with<T>(
    old: &impl Serialize,
    take: impl FnOnce(&mut &[u8]) -> postcard::Result<T>,
) -> postcard::Result<T> {
    let rest = &mut &encode(old)[..];
    let new = take(rest)?;
    if rest.is_empty() { Ok(new) } else { Err(postcard::Error::DeserializeBadEncoding) }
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

    /// The last `count` bytes. It touches no earlier part.
    pub(crate) fn last(&self, count: usize) -> Self {
        let (mut last, mut parts) = (Self::default(), self.parts.iter().rev());
        while last.len < count
            && let Some(part) = parts.next()
        {
            let part = part.slice(part.len().saturating_sub(count - last.len)..);
            last.len += part.len();
            last.parts.push_front(part);
        }
        last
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
