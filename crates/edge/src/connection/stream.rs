//! TLS and WebSocket, stacked between the bytes of a socket and whole messages.

use std::mem;

use bytes::{Buf, BytesMut};

use super::{End, Reader};
use crate::{
    origin::Origin,
    spare,
    tls::{Tls, TlsError},
    websocket::{Step, WebSocket},
};

/// A client can read nothing of a TLS record until its end, so on a slow link a long one is a silence.
const RECORD_BYTES: usize = 8 << 10;

#[derive(Default)]
pub(super) struct Stream {
    /// As read from the socket.
    pub(super) input: BytesMut,
    /// Ready for the socket.
    pub(super) output: BytesMut,
    /// How much was taken off its front, and still has memory.
    pub(super) written: usize,
    /// How much of that memory its owner has other room for.
    pub(super) set_aside: usize,
    pub(super) websocket: WebSocket,
    /// `None` without TLS, and until the client's first bytes.
    pub(super) tls: Option<Tls>,
}

impl Stream {
    /// Handles one frame or one record.
    pub(super) fn step(
        &mut self,
        reader: &Reader,
        max_message_bytes: usize,
        origin: &mut Origin,
    ) -> Result<Step, End> {
        let Reader { acceptor, proxies, .. } = reader;
        let step = self.websocket.step(max_message_bytes, |it| origin.read_request(it, proxies));
        if step != Step::Starved || self.input.is_empty() {
            return Ok(step);
        }
        if !origin.read_preamble(&mut self.input, proxies)? || self.input.is_empty() {
            return Ok(Step::Starved);
        }
        let Some(acceptor) = acceptor else {
            self.websocket.input.unsplit(mem::take(&mut self.input));
            return Ok(Step::Progress);
        };
        let tls = match &mut self.tls {
            Some(tls) => tls,
            fresh => fresh.insert(acceptor.accept()?),
        };
        let plaintext = &mut self.websocket.input;
        spare::lend_for_messages(plaintext);
        let opened = tls.open_record(acceptor, &mut self.input, plaintext, &mut self.output)?;
        Ok(if opened { Step::Progress } else { Step::Starved })
    }

    /// Turns all frames that wait into output, in as few records as they fit.
    pub(super) fn seal(&mut self) -> Result<(), TlsError> {
        let mut plaintext = mem::take(&mut self.websocket.output);
        match &mut self.tls {
            _ if plaintext.is_empty() => {}
            Some(tls) => {
                // Growing record by record would leave up to half of the buffer unused.
                spare::lend(&mut self.output).reserve(plaintext.len() + plaintext.len() / 32 + 64);
                plaintext.chunks(RECORD_BYTES).try_for_each(|it| tls.seal(it, &mut self.output))?;
                plaintext.advance(plaintext.len());
                spare::take_back(&mut plaintext);
            }
            None => self.output.unsplit(plaintext),
        }
        Ok(())
    }

    /// Adds WebSocket's close frame and TLS's closing alert to the output.
    pub(super) fn end(&mut self, code: u16) {
        self.websocket.close(code);
        if let (Ok(()), Some(tls)) = (self.seal(), &mut self.tls) {
            tls.end(&mut self.output);
        }
        self.tls = None;
        self.input = BytesMut::new();
    }

    /// Takes bytes off the output, and frees them once they outnumber the rest.
    pub(super) fn drop_written(&mut self, length: usize) {
        self.output.advance(length);
        self.written += length;
        if self.written > self.output.len() {
            let rest = BytesMut::from(&self.output[..]);
            spare::take_back(&mut self.output);
            (self.output, self.written) = (rest, 0);
        }
    }

    pub(super) fn unsent_bytes(&self) -> usize {
        self.output.len() + self.websocket.output.len()
    }

    /// The same with the room around them.
    pub(super) fn output_memory(&self) -> usize {
        self.written + self.output.len() + self.websocket.output.capacity()
    }

    pub(super) fn unparsed_bytes(&self) -> usize {
        self.input.len() + self.websocket.buffered_bytes()
    }

    /// Frees the room around input that waits for the next turn.
    pub(super) fn compact(&mut self) {
        for buffer in [&mut self.input, &mut self.websocket.input] {
            *buffer = BytesMut::from(&buffer[..]);
        }
    }

    /// Gives up the buffers for input that are empty, so that an idle connection has none.
    pub(super) fn shrink_input(&mut self) {
        if self.input.is_empty() {
            spare::take_back(&mut self.input);
        }
        if self.websocket.input.is_empty() {
            spare::take_back_from_messages(&mut self.websocket.input);
        }
    }
}
