//! A client that sends exactly the frames that a test says, and reads only when it is told to.

use std::net::TcpStream;

use anyhow::{Result, bail};
use decant::{Address, Failure, Message};
use decant_wire::{Binding, Channel, ClientFrame, DoorFrame, json, typed};
use tungstenite::{WebSocket, protocol::frame::coding::CloseCode};

use super::{PATIENCE, Stage};

const CHANNEL: Channel = Channel(1);

/// One connection with one channel. It needs a cluster without TLS.
pub(crate) struct Raw(WebSocket<TcpStream>);

impl Raw {
    /// Opens connection number `epoch` of this subject's one session.
    pub(crate) fn connect(stage: &Stage, subject: &str, epoch: u32) -> Result<Self> {
        let doors = stage.door_addresses();
        let door = doors[epoch as usize % doors.len()];
        let stream = TcpStream::connect(door)?;
        stream.set_read_timeout(Some(PATIENCE))?;
        let mut raw = Self(tungstenite::client(format!("ws://{door}/"), stream)?.0);
        let (token, session) =
            (stage.token(subject, &["*"], false), Some(format!("{subject:-<32}")));
        raw.write(&ClientFrame::Hello { token, session, epoch })?;
        match raw.read()? {
            DoorFrame::Welcome { .. } => Ok(raw),
            other => bail!("{other:?} came instead of a welcome"),
        }
    }

    pub(crate) fn join(&mut self, actor: &Address) -> Result<Binding> {
        self.write(&ClientFrame::Join { channel: CHANNEL, actor: actor.clone(), subscribe: true })?;
        match self.read()? {
            DoorFrame::Joined { binding, .. } => Ok(binding),
            other => bail!("{other:?} came instead of a binding"),
        }
    }

    /// Resumes as a client that saw no acknowledgement and no delivery.
    pub(crate) fn resume(&mut self, actor: &Address, binding: Binding) -> Result<()> {
        let actor = actor.clone();
        self.write(&ClientFrame::Resume { channel: CHANNEL, actor, binding, ack: 0, received: 0 })
    }

    pub(crate) fn tell(&mut self, seq: u64, message: &impl Message) -> Result<()> {
        let (seq, message) = (Some(seq), typed::pack(message)?);
        self.write(&ClientFrame::Send { channel: CHANNEL, seq, received: 0, ask: false, message })
    }

    /// Reads until the channel or the connection ends, and returns what came before and the reason.
    pub(crate) fn read_to_end(&mut self) -> Result<(Vec<DoorFrame>, Failure)> {
        let mut frames = Vec::new();
        loop {
            match self.read()? {
                DoorFrame::Closed { why, .. } | DoorFrame::Error { why } => {
                    return Ok((frames, why));
                }
                frame => frames.push(frame),
            }
        }
    }

    pub(crate) fn write_text(&mut self, text: &str) -> Result<()> {
        Ok(self.0.send(text.into())?)
    }

    fn write(&mut self, frame: &ClientFrame) -> Result<()> {
        self.write_text(&json::encode_client(frame))
    }

    /// Reads the WebSocket's own close, which must come next.
    pub(crate) fn read_close(&mut self) -> Result<CloseCode> {
        match self.0.read()? {
            tungstenite::Message::Close(Some(frame)) => Ok(frame.code),
            other => bail!("{other:?} came instead of a close"),
        }
    }

    fn read(&mut self) -> Result<DoorFrame> {
        loop {
            if let tungstenite::Message::Text(text) = self.0.read()? {
                return Ok(json::decode_door(&text)?);
            }
        }
    }
}
