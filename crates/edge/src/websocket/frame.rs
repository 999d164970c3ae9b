//! The frames of RFC 6455, section 5.

use bytes::{Buf, BufMut, BytesMut};

use super::Violation;

const FINAL: u8 = 0x80;
const RESERVED: u8 = 0x70;
const MASKED: u8 = 0x80;
const MAX_CONTROL_BYTES: u64 = 125;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Opcode {
    Continuation = 0,
    Text = 1,
    Binary = 2,
    Close = 8,
    Ping = 9,
    Pong = 10,
}

impl Opcode {
    fn parse(bits: u8) -> Result<Self, Violation> {
        [Self::Continuation, Self::Text, Self::Binary, Self::Close, Self::Ping, Self::Pong]
            .into_iter()
            .find(|opcode| *opcode as u8 == bits)
            .ok_or(Violation::Protocol("unknown opcode"))
    }

    fn is_control(self) -> bool {
        self as u8 >= Self::Close as u8
    }
}

pub(super) struct Frame {
    pub(super) opcode: Opcode,
    pub(super) is_final: bool,
    pub(super) payload: BytesMut,
}

/// Takes a client's frame off `input` once all of it is there. Until then `input` is untouched, so
/// it is the only state. A data frame of more than `room` bytes is refused by its header.
pub(super) fn take(input: &mut BytesMut, room: usize) -> Result<Option<Frame>, Violation> {
    let &[first, second, ref rest @ ..] = &input[..] else { return Ok(None) };
    let (opcode, is_final) = (Opcode::parse(first & 0x0f)?, first & FINAL != 0);
    if first & RESERVED != 0 {
        return Err(Violation::Protocol("no extension was agreed"));
    }
    if second & MASKED == 0 {
        return Err(Violation::Protocol("a client must mask its frames"));
    }
    let Some((length, rest)) = split_length(second, rest) else { return Ok(None) };
    if opcode.is_control() && (!is_final || length > MAX_CONTROL_BYTES) {
        return Err(Violation::Protocol("a control frame must be short and whole"));
    }
    if !opcode.is_control() && length > room as u64 {
        return Err(Violation::TooLarge);
    }
    let Some((&mask, body)) = rest.split_first_chunk::<4>() else { return Ok(None) };
    if (body.len() as u64) < length {
        return Ok(None);
    }
    input.advance(input.len() - body.len());
    let mut payload = input.split_to(length as usize);
    let (words, tail) = payload.as_chunks_mut::<4>();
    for word in words {
        *word = (u32::from_ne_bytes(*word) ^ u32::from_ne_bytes(mask)).to_ne_bytes();
    }
    tail.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
    Ok(Some(Frame { opcode, is_final, payload }))
}

/// How much of the frame at the start of `input` has yet to come, if it is known to end a message.
pub(super) fn missing_bytes(input: &[u8]) -> Option<usize> {
    let &[first, second, ref rest @ ..] = input else { return None };
    let (length, rest) = split_length(second, rest)?;
    let (_mask, body) = rest.split_first_chunk::<4>()?;
    let ends_message = first & FINAL != 0 && !Opcode::parse(first & 0x0f).ok()?.is_control();
    ends_message.then(|| (length as usize).saturating_sub(body.len()))
}

/// A frame's length, from its `second` byte and the `rest`, and what follows that.
fn split_length(second: u8, mut rest: &[u8]) -> Option<(u64, &[u8])> {
    let length = match second & !MASKED {
        126 => rest.try_get_u16().map(u64::from),
        127 => rest.try_get_u64(),
        short => Ok(u64::from(short)),
    };
    Some((length.ok()?, rest))
}

/// Appends one whole frame of the server's.
pub(super) fn put(output: &mut BytesMut, opcode: Opcode, payload: &[u8]) {
    put_fragment(output, opcode, true, payload);
}

pub(super) fn put_fragment(output: &mut BytesMut, opcode: Opcode, is_final: bool, payload: &[u8]) {
    crate::spare::lend(output).reserve(payload.len() + 10);
    output.put_u8(opcode as u8 | if is_final { FINAL } else { 0 });
    match payload.len() {
        short @ ..126 => output.put_u8(short as u8),
        medium @ ..65536 => {
            output.put_u8(126);
            output.put_u16(medium as u16);
        }
        long => {
            output.put_u8(127);
            output.put_u64(long as u64);
        }
    }
    output.put_slice(payload);
}
