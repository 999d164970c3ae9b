//! The fields that binary frames are made of.

use bytes::{Buf, Bytes};

use crate::{Address, Binding, Channel, Code, DecodeError, Failure, Message};

/// A code's number is its place here, so new ones go at the end.
const CODES: [Code; 13] = [
    Code::Malformed,
    Code::TooLarge,
    Code::Unknown,
    Code::Denied,
    Code::Panicked,
    Code::Halted,
    Code::Left,
    Code::Ended,
    Code::TooSlow,
    Code::Expired,
    Code::Superseded,
    Code::Unavailable,
    Code::Limited,
];

/// Appends fields.
pub(super) struct Writer<'a>(pub(super) &'a mut Vec<u8>);

impl Writer<'_> {
    pub(super) fn byte(self, byte: u8) -> Self {
        self.0.push(byte);
        self
    }

    pub(super) fn number(self, number: impl Into<u64>) -> Self {
        let mut rest = number.into();
        while rest >= 0x80 {
            self.0.push(rest as u8 | 0x80);
            rest >>= 7;
        }
        self.byte(rest as u8)
    }

    pub(super) fn bytes(self, bytes: &[u8]) -> Self {
        let writer = self.number(bytes.len() as u64);
        writer.0.extend_from_slice(bytes);
        writer
    }

    pub(super) fn text(self, text: &str) -> Self {
        self.bytes(text.as_bytes())
    }

    pub(super) fn texts(self, texts: &[String]) -> Self {
        texts.iter().fold(self.number(texts.len() as u64), |writer, text| writer.text(text))
    }

    pub(super) fn message(self, message: &Message) -> Self {
        self.text(&message.name).bytes(&message.body)
    }

    pub(super) fn failure(self, why: &Failure) -> Self {
        let number = CODES.iter().position(|code| *code == why.code).expect("every code is listed");
        self.byte(number as u8).text(&why.reason)
    }
}

/// Takes fields off the front of a WebSocket message.
pub(super) struct Reader<'a>(pub(super) &'a mut Bytes);

impl Reader<'_> {
    pub(super) fn byte(&mut self, field: &'static str) -> Result<u8, DecodeError> {
        self.0.try_get_u8().map_err(|_| DecodeError::Truncated(field))
    }

    pub(super) fn flag(&mut self, field: &'static str) -> Result<bool, DecodeError> {
        match self.byte(field)? {
            0 => Ok(false),
            1 => Ok(true),
            _ => Err(DecodeError::Invalid { field, expected: "0 or 1" }),
        }
    }

    pub(super) fn number(&mut self, field: &'static str) -> Result<u64, DecodeError> {
        let mut number = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let byte = self.byte(field)?;
            let bits = u64::from(byte & 0x7f);
            if (bits << shift) >> shift != bits {
                break;
            }
            number |= bits << shift;
            if byte < 0x80 {
                return Ok(number);
            }
        }
        Err(DecodeError::Invalid { field, expected: "a number below 2^64" })
    }

    pub(super) fn small_number(&mut self, field: &'static str) -> Result<u32, DecodeError> {
        u32::try_from(self.number(field)?)
            .map_err(|_| DecodeError::Invalid { field, expected: "a number below 2^32" })
    }

    /// A length that the rest of the input can hold, so that a lie allocates nothing.
    fn length(&mut self, field: &'static str) -> Result<usize, DecodeError> {
        let length = usize::try_from(self.number(field)?).ok();
        length.filter(|length| *length <= self.0.len()).ok_or(DecodeError::Truncated(field))
    }

    pub(super) fn bytes(&mut self, field: &'static str) -> Result<Bytes, DecodeError> {
        let length = self.length(field)?;
        Ok(self.0.split_to(length))
    }

    pub(super) fn text(&mut self, field: &'static str) -> Result<String, DecodeError> {
        let length = self.length(field)?;
        let text = str::from_utf8(&self.0[..length])
            .map_err(|_| DecodeError::Invalid { field, expected: "UTF-8" })?
            .to_owned();
        self.0.advance(length);
        Ok(text)
    }

    pub(super) fn texts(&mut self, field: &'static str) -> Result<Vec<String>, DecodeError> {
        (0..self.length(field)?).map(|_| self.text(field)).collect()
    }

    pub(super) fn channel(&mut self) -> Result<Channel, DecodeError> {
        self.small_number("channel").map(Channel)
    }

    pub(super) fn binding(&mut self) -> Result<Binding, DecodeError> {
        self.number("binding").map(Binding)
    }

    pub(super) fn actor(&mut self) -> Result<Address, DecodeError> {
        Ok(self.text("actor")?.parse()?)
    }

    pub(super) fn message(&mut self) -> Result<Message, DecodeError> {
        Ok(Message { name: self.text("name")?, body: self.bytes("body")? })
    }

    pub(super) fn failure(&mut self) -> Result<Failure, DecodeError> {
        let code = CODES
            .get(usize::from(self.byte("code")?))
            .ok_or(DecodeError::Invalid { field: "code", expected: "a known code" })?;
        Ok(Failure { code: *code, reason: self.text("reason")? })
    }
}
