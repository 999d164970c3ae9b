//! A connection of s2n-tls, which does the handshake, and can be saved and restored.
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
    enums::{Blinding, SerializationVersion, Version},
    error::Error,
    security,
};

use super::{MAX_PLAINTEXT_BYTES, TlsError};
use crate::TlsIdentity;

thread_local! {
    /// Where a record is decrypted, so that no connection needs room for a large one.
    static PLAINTEXT: RefCell<Vec<u8>> = RefCell::new(vec![0; MAX_PLAINTEXT_BYTES]);
}

pub(super) fn configure(identity: &TlsIdentity) -> Result<Config, Error> {
    let mut builder = Config::builder();
    builder
        .with_system_certs(false)?
        .set_security_policy(&security::DEFAULT_TLS13)?
        .set_serialization_version(SerializationVersion::V1)?
        .load_pem(&identity.certificate_pem, &identity.key_pem)?;
    builder.build()
}

pub(super) struct S2n {
    connection: Connection,
    pub(super) established: bool,
}

impl S2n {
    pub(super) fn accept(config: &Config) -> Result<Self, Error> {
        let mut connection = Connection::new_server();
        connection
            .set_config(config.clone())?
            // Otherwise one bad record would put the event loop to sleep for 10 s or more.
            .set_blinding(Blinding::SelfService)?
            // Small records, since each write has a buffer of that size made and wiped for it.
            .prefer_low_latency()?
            .set_receive_callback(Some(receive))?
            .set_send_callback(Some(send))?;
        Ok(Self { connection, established: false })
    }

    pub(super) fn restore(config: &Config, saved: &[u8]) -> Result<Self, Error> {
        let Self { mut connection, .. } = Self::accept(config)?;
        connection.deserialize(saved)?;
        Ok(Self { connection, established: true })
    }

    pub(super) fn speaks_1_3(&self) -> bool {
        self.connection.actual_protocol_version().is_ok_and(|it| it == Version::TLS13)
    }

    /// Whether [`save`](Self::save) would lose nothing: no handshake message is half read.
    pub(super) fn is_at_rest(&mut self) -> bool {
        self.established && self.connection.release_buffers().is_ok()
    }

    /// The keys and counters. The connection can't be used after that.
    pub(super) fn save(&mut self) -> Result<Vec<u8>, Error> {
        let mut saved = vec![0; self.connection.serialization_length()?];
        self.connection.serialize(&mut saved)?;
        Ok(saved)
    }

    pub(super) fn open(
        &mut self,
        record: &[u8],
        plaintext: &mut BytesMut,
        output: &mut BytesMut,
    ) -> Result<(), TlsError> {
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
        self.release_buffers();
        Ok(())
    }

    pub(super) fn seal(&mut self, plaintext: &[u8], output: &mut BytesMut) -> Result<(), TlsError> {
        match self.with_wire(&[], output, |tls| tls.poll_send(plaintext))? {
            Poll::Ready(sent) => assert_eq!(sent?, plaintext.len(), "output is never refused"),
            Poll::Pending => unreachable!("output is never refused"),
        }
        self.release_buffers();
        Ok(())
    }

    /// Sends TLS's closing alert, if the connection's state still allows it.
    pub(super) fn end(&mut self, output: &mut BytesMut) {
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
