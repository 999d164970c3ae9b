//! TLS between two buffers, in a form that can be saved and restored.
//!
//! [`s2n`] does each handshake. A connection of TLS 1.3 then keeps only its keys and counters, as
//! [`records`]. It goes back to s2n-tls for anything but data, such as an alert or new keys.

mod records;
mod s2n;
#[cfg(test)]
mod tests;

use bytes::{Buf, BytesMut};
use s2n_tls::{config::Config, error::Error};

use self::{records::Records, s2n::S2n};
use crate::TlsIdentity;

const HEADER_BYTES: usize = 5;
const MAX_PLAINTEXT_BYTES: usize = 1 << 14;
const MAX_RECORD_BYTES: usize = MAX_PLAINTEXT_BYTES + 2048;
const CONTENT_TYPES: std::ops::RangeInclusive<u8> = 20..=23;

#[derive(Debug, thiserror::Error)]
pub(crate) enum TlsError {
    #[error("the client doesn't speak TLS")]
    NotTls,
    #[error("the client ended TLS")]
    Ended,
    #[error(transparent)]
    Library(#[from] Error),
}

/// What all connections share.
#[derive(Clone)]
pub(crate) struct Acceptor(Config);

impl Acceptor {
    pub(crate) fn new(identity: &TlsIdentity) -> Result<Self, Error> {
        s2n::configure(identity).map(Self)
    }

    pub(crate) fn accept(&self) -> Result<Tls, TlsError> {
        Ok(Tls(Layer::S2n(S2n::accept(&self.0)?)))
    }

    pub(crate) fn restore(&self, saved: &[u8]) -> Result<Tls, TlsError> {
        Ok(Tls(match Records::restore(saved) {
            Some(records) => Layer::Records(records),
            None => Layer::S2n(S2n::restore(&self.0, saved)?),
        }))
    }
}

pub(crate) struct Tls(Layer);

enum Layer {
    S2n(S2n),
    Records(Records),
}

#[derive(Clone, Copy)]
pub(crate) enum Way {
    Incoming,
    Outgoing,
}

impl Tls {
    /// Begins to fetch a key into the processor's cache. That takes longer than protecting a small record.
    pub(crate) fn prefetch_key(&self, way: Way) {
        if let Layer::Records(records) = &self.0 {
            records.prefetch_key(way);
        }
    }

    /// Whether [`save`](Self::save) would lose nothing: no handshake message is half read.
    pub(crate) fn is_at_rest(&mut self) -> bool {
        match &mut self.0 {
            Layer::S2n(s2n) => s2n.is_at_rest(),
            Layer::Records(_) => true,
        }
    }

    /// The keys and counters.
    pub(crate) fn save(self) -> Result<Vec<u8>, TlsError> {
        match self.0 {
            Layer::S2n(mut s2n) => Ok(s2n.save()?),
            Layer::Records(mut records) => Ok(records.save().to_vec()),
        }
    }

    /// Reads the first record of `input`, and says whether a whole one was there.
    pub(crate) fn open_record(
        &mut self,
        acceptor: &Acceptor,
        input: &mut BytesMut,
        plaintext: &mut BytesMut,
        output: &mut BytesMut,
    ) -> Result<bool, TlsError> {
        let Some(length) = whole_record(input)? else { return Ok(false) };
        let record = &input[..length];
        if let Layer::Records(records) = &mut self.0
            && !records.open(record, plaintext)
        {
            self.0 = Layer::S2n(S2n::restore(&acceptor.0, records.save())?);
        }
        if let Layer::S2n(s2n) = &mut self.0 {
            let was_established = s2n.established;
            s2n.open(record, plaintext, output)?;
            if !was_established && s2n.is_at_rest() && s2n.speaks_1_3() {
                *self = acceptor.restore(&zeroize::Zeroizing::new(s2n.save()?))?;
            }
        }
        input.advance(length);
        Ok(true)
    }

    pub(crate) fn seal(&mut self, plaintext: &[u8], output: &mut BytesMut) -> Result<(), TlsError> {
        match &mut self.0 {
            Layer::S2n(s2n) => s2n.seal(plaintext, output)?,
            Layer::Records(records) => records.seal(plaintext, output),
        }
        Ok(())
    }

    /// Sends TLS's closing alert, if the connection's state still allows it.
    pub(crate) fn end(&mut self, output: &mut BytesMut) {
        match &mut self.0 {
            Layer::S2n(s2n) => s2n.end(output),
            Layer::Records(records) => records.end(output),
        }
    }
}

/// The length of the record at the front, if all of it is there.
fn whole_record(input: &[u8]) -> Result<Option<usize>, TlsError> {
    let Some(&[content_type, _, _, high, low]) = input.first_chunk() else { return Ok(None) };
    let length = HEADER_BYTES + usize::from(u16::from_be_bytes([high, low]));
    if !CONTENT_TYPES.contains(&content_type) || length > HEADER_BYTES + MAX_RECORD_BYTES {
        return Err(TlsError::NotTls);
    }
    Ok((input.len() >= length).then_some(length))
}
