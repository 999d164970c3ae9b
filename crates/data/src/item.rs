//! MessagePack, taken apart one item at a time.

use rmp::Marker;

/// The extension for a nil inside `Some`, which MessagePack can't tell from `None`. Its one byte
/// says how many `Some` there are.
pub const SOME_NIL: i8 = 127;

/// A whole scalar, or the head of a container.
#[derive(Debug, Clone, Copy)]
#[allow(missing_docs, reason = "these are the terms of MessagePack")]
pub enum Item<'a> {
    Nil,
    /// A nil inside this many `Some`.
    SomeNil(u8),
    Bool(bool),
    Unsigned(u64),
    Signed(i64),
    F32(f32),
    F64(f64),
    /// It may be no UTF-8.
    Text(&'a [u8]),
    Bytes(&'a [u8]),
    /// Any other extension, with its head.
    Extension(&'a [u8]),
    List(u32),
    Map(u32),
    /// The marker that MessagePack never uses.
    Reserved,
}

/// Takes the next item, unless the body ends first.
#[inline(always)]
pub fn take<'a>(body: &mut &'a [u8]) -> Option<Item<'a>> {
    let whole = *body;
    let extension = |body: &mut &'a [u8], length: u32| {
        Some(match (i8::from_be_bytes(fixed(body)?), bytes(body, length)?) {
            (SOME_NIL, &[somes @ 1..=u8::MAX]) => Item::SomeNil(somes),
            _ => Item::Extension(&whole[..whole.len() - body.len()]),
        })
    };
    let length8 = |body: &mut &[u8]| fixed(body).map(u8::from_be_bytes).map(u32::from);
    let length16 = |body: &mut &[u8]| fixed(body).map(u16::from_be_bytes).map(u32::from);
    let length32 = |body: &mut &[u8]| fixed(body).map(u32::from_be_bytes);
    Some(match Marker::from_u8(*body.split_off_first()?) {
        Marker::Null => Item::Nil,
        Marker::True => Item::Bool(true),
        Marker::False => Item::Bool(false),
        Marker::FixPos(number) => Item::Unsigned(number.into()),
        Marker::U8 => Item::Unsigned(u8::from_be_bytes(fixed(body)?).into()),
        Marker::U16 => Item::Unsigned(u16::from_be_bytes(fixed(body)?).into()),
        Marker::U32 => Item::Unsigned(u32::from_be_bytes(fixed(body)?).into()),
        Marker::U64 => Item::Unsigned(u64::from_be_bytes(fixed(body)?)),
        Marker::FixNeg(number) => Item::Signed(number.into()),
        Marker::I8 => Item::Signed(i8::from_be_bytes(fixed(body)?).into()),
        Marker::I16 => Item::Signed(i16::from_be_bytes(fixed(body)?).into()),
        Marker::I32 => Item::Signed(i32::from_be_bytes(fixed(body)?).into()),
        Marker::I64 => Item::Signed(i64::from_be_bytes(fixed(body)?)),
        Marker::F32 => Item::F32(f32::from_be_bytes(fixed(body)?)),
        Marker::F64 => Item::F64(f64::from_be_bytes(fixed(body)?)),
        Marker::FixStr(length) => Item::Text(bytes(body, length.into())?),
        Marker::Str8 => Item::Text(length8(body).and_then(|it| bytes(body, it))?),
        Marker::Str16 => Item::Text(length16(body).and_then(|it| bytes(body, it))?),
        Marker::Str32 => Item::Text(length32(body).and_then(|it| bytes(body, it))?),
        Marker::Bin8 => Item::Bytes(length8(body).and_then(|it| bytes(body, it))?),
        Marker::Bin16 => Item::Bytes(length16(body).and_then(|it| bytes(body, it))?),
        Marker::Bin32 => Item::Bytes(length32(body).and_then(|it| bytes(body, it))?),
        Marker::FixArray(count) => Item::List(count.into()),
        Marker::Array16 => Item::List(length16(body)?),
        Marker::Array32 => Item::List(length32(body)?),
        Marker::FixMap(count) => Item::Map(count.into()),
        Marker::Map16 => Item::Map(length16(body)?),
        Marker::Map32 => Item::Map(length32(body)?),
        Marker::FixExt1 => extension(body, 1)?,
        Marker::FixExt2 => extension(body, 2)?,
        Marker::FixExt4 => extension(body, 4)?,
        Marker::FixExt8 => extension(body, 8)?,
        Marker::FixExt16 => extension(body, 16)?,
        Marker::Ext8 => length8(body).and_then(|it| extension(body, it))?,
        Marker::Ext16 => length16(body).and_then(|it| extension(body, it))?,
        Marker::Ext32 => length32(body).and_then(|it| extension(body, it))?,
        Marker::Reserved => Item::Reserved,
    })
}

/// Takes the bytes of the next value with all that it contains, unless they are no MessagePack.
#[inline(always)]
pub fn take_value<'a>(body: &mut &'a [u8]) -> Option<&'a [u8]> {
    match plain_length(*body.first()?) {
        Some(length) => body.split_off(..length),
        None => take_any_value(body),
    }
}

/// The commonest items are passed over by their marker alone, which halves the time of a fold.
#[inline(always)]
fn plain_length(marker: u8) -> Option<usize> {
    match marker {
        ..=0x7f => Some(1),
        0xa0..=0xbf => Some(1 + usize::from(marker & 0x1f)),
        0xca..=0xd3 => Some(1 + (1 << (marker & 3))),
        _ => None,
    }
}

fn take_any_value<'a>(body: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (whole, mut left) = (*body, 1_u64);
    while left > 0 {
        left -= 1;
        if let Some(length) = plain_length(*body.first()?) {
            *body = body.get(length..)?;
            continue;
        }
        left = left.checked_add(match take(body)? {
            Item::List(count) => count.into(),
            Item::Map(count) => 2 * u64::from(count),
            Item::Reserved => return None,
            _ => 0,
        })?;
    }
    Some(&whole[..whole.len() - body.len()])
}

#[inline]
fn fixed<const N: usize>(body: &mut &[u8]) -> Option<[u8; N]> {
    body.split_off(..N)?.try_into().ok()
}

#[inline]
fn bytes<'a>(body: &mut &'a [u8], length: u32) -> Option<&'a [u8]> {
    body.split_off(..usize::try_from(length).ok()?)
}
