//! Stands in for TLS in a build without Linux's code, since s2n-tls doesn't build everywhere.
//! Development mode has no TLS, so no value of these types needs to exist.

use bytes::BytesMut;

use crate::TlsIdentity;

#[derive(Debug, thiserror::Error)]
#[error("this node was built without Linux's code, and so without TLS for clients")]
pub(crate) struct TlsError;

#[derive(Clone)]
pub(crate) enum Acceptor {}

impl Acceptor {
    pub(crate) fn new(_: &TlsIdentity) -> Result<Self, TlsError> {
        Err(TlsError)
    }

    pub(crate) fn accept(&self) -> Result<Tls, TlsError> {
        Err(TlsError)
    }
}

pub(crate) enum Tls {}

pub(crate) enum Way {
    Incoming,
    Outgoing,
}

impl Tls {
    pub(crate) fn prefetch_key(&self, _: Way) {
        match *self {}
    }

    pub(crate) fn open_record(
        &mut self,
        _: &Acceptor,
        _: &mut BytesMut,
        _: &mut BytesMut,
        _: &mut BytesMut,
    ) -> Result<bool, TlsError> {
        Err(TlsError)
    }

    pub(crate) fn seal(&mut self, _: &[u8], _: &mut BytesMut) -> Result<(), TlsError> {
        Err(TlsError)
    }

    pub(crate) fn end(&mut self, _: &mut BytesMut) {}
}
