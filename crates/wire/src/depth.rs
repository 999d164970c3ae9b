//! How deeply a MessagePack body nests.
//!
//! Reading a body into a recursive type takes stack for each level, and rmp-serde doesn't count the
//! levels of enums. So the door measures every body, without recursion, before an actor sees it.

use rmp::Marker;

use crate::{DecodeError, MAX_DEPTH};

/// Refuses a body that nests too deeply. Any other fault is left for its handler to report.
pub(crate) fn check(mut body: &[u8]) -> Result<(), DecodeError> {
    if body.len() <= MAX_DEPTH {
        return Ok(());
    }
    // How many values are yet to come in each of the open arrays and maps.
    let (mut left, mut depth) = ([0; MAX_DEPTH], 0);
    while let Some(item) = take_item(&mut body) {
        if depth > 0 {
            left[depth - 1] -= 1;
        }
        if let Item::Container { values } = item {
            *left.get_mut(depth).ok_or(DecodeError::TooDeep)? = values;
            depth += 1;
        }
        while depth > 0 && left[depth - 1] == 0 {
            depth -= 1;
        }
    }
    Ok(())
}

enum Item {
    Scalar,
    /// The head of an array or a map. A map's keys count as values.
    Container {
        values: u64,
    },
}

/// Takes a whole scalar, or the head of a container, unless the body ends first.
fn take_item(body: &mut &[u8]) -> Option<Item> {
    let marker = Marker::from_u8(*body.split_off_first()?);
    let mut length = |bytes: usize| {
        let digits = body.split_off(..bytes)?;
        Some(digits.iter().fold(0, |length, digit| length << 8 | u64::from(*digit)))
    };
    let container = |values| Some(Item::Container { values });
    let payload = match marker {
        Marker::FixArray(count) => return container(count.into()),
        Marker::Array16 => return container(length(2)?),
        Marker::Array32 => return container(length(4)?),
        Marker::FixMap(count) => return container(2 * u64::from(count)),
        Marker::Map16 => return container(2 * length(2)?),
        Marker::Map32 => return container(2 * length(4)?),
        Marker::FixPos(_) | Marker::FixNeg(_) => 0,
        Marker::Null | Marker::True | Marker::False | Marker::Reserved => 0,
        Marker::U8 | Marker::I8 => 1,
        Marker::U16 | Marker::I16 => 2,
        Marker::U32 | Marker::I32 | Marker::F32 => 4,
        Marker::U64 | Marker::I64 | Marker::F64 => 8,
        Marker::FixStr(bytes) => bytes.into(),
        Marker::Str8 | Marker::Bin8 => length(1)?,
        Marker::Str16 | Marker::Bin16 => length(2)?,
        Marker::Str32 | Marker::Bin32 => length(4)?,
        // An extension has one more byte, for its type.
        Marker::FixExt1 => 1 + 1,
        Marker::FixExt2 => 1 + 2,
        Marker::FixExt4 => 1 + 4,
        Marker::FixExt8 => 1 + 8,
        Marker::FixExt16 => 1 + 16,
        Marker::Ext8 => 1 + length(1)?,
        Marker::Ext16 => 1 + length(2)?,
        Marker::Ext32 => 1 + length(4)?,
    };
    body.split_off(..usize::try_from(payload).ok()?).map(|_| Item::Scalar)
}
