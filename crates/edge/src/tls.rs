//! TLS between two buffers, by s2n-tls, which can save and restore a live connection.
//!
//! s2n-tls is given one whole record at a time and its output is never refused, so between calls it
//! holds nothing but keys and counters. Half a record stays in the caller's buffer and moves there.

#![allow(unsafe_code, reason = "s2n-tls does its IO through C callbacks")]

use std::{
    cell::RefCell,
    ffi::{c_int, c_void},
    slice,
    task::Poll,
};

use bytes::{Buf, BytesMut};
use s2n_tls::{
    config::Config,
    connection::Connection,
    enums::{Blinding, SerializationVersion},
    error::Error,
    security,
};

use crate::TlsIdentity;

const HEADER_BYTES: usize = 5;
const MAX_PLAINTEXT_BYTES: usize = 1 << 14;
const MAX_RECORD_BYTES: usize = MAX_PLAINTEXT_BYTES + 2048;
const CONTENT_TYPES: std::ops::RangeInclusive<u8> = 20..=23;

thread_local! {
    /// Where a record is decrypted, so that no connection needs room for a large one.
    static PLAINTEXT: RefCell<Vec<u8>> = RefCell::new(vec![0; MAX_PLAINTEXT_BYTES]);
}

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
pub(crate) struct Acceptor(Config);

impl Acceptor {
    pub(crate) fn new(identity: &TlsIdentity) -> Result<Self, Error> {
        let mut builder = Config::builder();
        builder
            .with_system_certs(false)?
            .set_security_policy(&security::DEFAULT_TLS13)?
            .set_serialization_version(SerializationVersion::V1)?
            .load_pem(&identity.certificate_pem, &identity.key_pem)?;
        builder.build().map(Self)
    }

    pub(crate) fn accept(&self) -> Result<Tls, TlsError> {
        let mut connection = Connection::new_server();
        connection
            .set_config(self.0.clone())?
            // Otherwise one bad record would put the event loop to sleep for 10 s or more.
            .set_blinding(Blinding::SelfService)?
            // Small records, since each write has a buffer of that size made and wiped for it.
            .prefer_low_latency()?
            .set_receive_callback(Some(receive))?
            .set_send_callback(Some(send))?;
        Ok(Tls { connection, established: false })
    }

    pub(crate) fn restore(&self, secrets: &[u8]) -> Result<Tls, TlsError> {
        let Tls { mut connection, .. } = self.accept()?;
        connection.deserialize(secrets)?;
        Ok(Tls { connection, established: true })
    }
}

pub(crate) struct Tls {
    connection: Connection,
    established: bool,
}

impl Tls {
    /// Whether [`save`](Self::save) would lose nothing: no handshake message is half read.
    pub(crate) fn is_at_rest(&mut self) -> bool {
        self.established && self.connection.release_buffers().is_ok()
    }

    /// The keys and counters.
    pub(crate) fn save(self) -> Result<Vec<u8>, TlsError> {
        let mut secrets = vec![0; self.connection.serialization_length()?];
        self.connection.serialize(&mut secrets)?;
        Ok(secrets)
    }

    /// Reads the first record of `input`, and says whether a whole one was there.
    pub(crate) fn open_record(
        &mut self,
        input: &mut BytesMut,
        plaintext: &mut BytesMut,
        output: &mut BytesMut,
    ) -> Result<bool, TlsError> {
        let Some(length) = whole_record(input)? else { return Ok(false) };
        let record = &input[..length];
        if self.established {
            PLAINTEXT.with_borrow_mut(|buffer| {
                match self.with_wire(record, output, |tls| tls.poll_recv(buffer))? {
                    Poll::Ready(Ok(0)) => return Err(TlsError::Ended),
                    Poll::Ready(read) => plaintext.extend_from_slice(&buffer[..read?]),
                    Poll::Pending => {}
                }
                Ok(())
            })?;
        } else if let Poll::Ready(done) =
            self.with_wire(record, output, |tls| tls.poll_negotiate().map_ok(drop))?
        {
            done?;
            self.established = true;
        }
        input.advance(length);
        self.release_buffers();
        Ok(true)
    }

    pub(crate) fn seal(&mut self, plaintext: &[u8], output: &mut BytesMut) -> Result<(), TlsError> {
        match self.with_wire(&[], output, |tls| tls.poll_send(plaintext))? {
            Poll::Ready(sent) => assert_eq!(sent?, plaintext.len(), "output is never refused"),
            Poll::Pending => unreachable!("output is never refused"),
        }
        self.release_buffers();
        Ok(())
    }

    /// Sends TLS's closing alert, if the connection's state still allows it.
    pub(crate) fn end(&mut self, output: &mut BytesMut) {
        let _ = self.with_wire(&[], output, |tls| tls.poll_shutdown_send().map_ok(drop));
    }

    /// Kept, the two buffers would be most of an idle connection's memory. This fails, harmlessly,
    /// while a handshake message is split over records.
    fn release_buffers(&mut self) {
        let _ = self.connection.release_buffers();
    }

    /// Runs one call of s2n-tls, which may read `record` and append to `output`.
    fn with_wire<T>(
        &mut self,
        mut record: &[u8],
        output: &mut BytesMut,
        call: impl FnOnce(&mut Connection) -> T,
    ) -> Result<T, Error> {
        // SAFETY: the callbacks run only inside `call`, while both pointers are valid and unshared.
        // Every call that does IO comes through here, and so sets them afresh.
        unsafe {
            self.connection.set_receive_context((&raw mut record).cast())?;
            self.connection.set_send_context(std::ptr::from_mut(output).cast())?;
        }
        Ok(call(&mut self.connection))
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

unsafe extern "C" fn receive(context: *mut c_void, buffer: *mut u8, room: u32) -> c_int {
    // SAFETY: `context` is the `&[u8]` of `with_wire`, and s2n-tls has `room` bytes at `buffer`.
    unsafe {
        let record = &mut *context.cast::<&[u8]>();
        if record.is_empty() {
            *libc::__errno_location() = libc::EWOULDBLOCK;
            return -1;
        }
        let length = record.len().min(room as usize);
        buffer.copy_from_nonoverlapping(record.as_ptr(), length);
        record.advance(length);
        length as c_int
    }
}

unsafe extern "C" fn send(context: *mut c_void, bytes: *const u8, length: u32) -> c_int {
    // SAFETY: `context` is the `BytesMut` of `with_wire`, and s2n-tls has `length` bytes at
    // `bytes`.
    unsafe {
        let output = &mut *context.cast::<BytesMut>();
        output.extend_from_slice(slice::from_raw_parts(bytes, length as usize));
    }
    length as c_int
}
