//! The server's side of WebSocket, as a plain struct that can move at any byte.

pub mod call;
mod frame;
#[cfg(test)]
mod tests;
mod upgrade;

use std::ops::Range;

use bytes::{Bytes, BytesMut};
use decant_wire::{Code, Failure};
use httparse::Header;
use serde::{Deserialize, Serialize};

use self::frame::{Frame, Opcode};
use self::upgrade::Opening;

/// The two kinds of WebSocket message, and what takes their place in a [`call`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// Valid UTF-8.
    Text,
    /// Any bytes.
    Binary,
    /// A request comes twice: its head, so that its token can be checked, and then all of it. What is
    /// sent is the whole response. The connection ends once its client has acknowledged that.
    Http,
}

/// How a client broke the rules.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Violation {
    Protocol(&'static str),
    BadText,
    TooLarge,
}

/// The outcome of one [`WebSocket::step`].
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Step {
    /// Nothing can be done without more input.
    Starved,
    /// Input was used, and completed no message.
    Progress,
    /// A frame that ends no message.
    Chatter,
    Message(Kind, Bytes),
    /// The WebSocket has ended, and its last bytes are in the output.
    Ended,
    /// The same, because a message is over the limit.
    TooLarge,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Stage {
    #[default]
    Upgrading,
    Open,
    Ended,
    /// The input begins with a call of so many bytes, whose head the owner has.
    Calling(usize),
    /// The owner has all of the call, and has yet to respond.
    Called,
    /// The response is on its way.
    Responded,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct WebSocket {
    /// From the client, and not yet parsed.
    pub(crate) input: BytesMut,
    /// For the client.
    pub(crate) output: BytesMut,
    stage: Stage,
    /// A message whose last fragment has not come.
    unfinished: Option<(Kind, BytesMut)>,
    pub(crate) unanswered_pings: u8,
    /// The last ping's number.
    last_ping: u8,
    /// The output since that ping, as far as its client shows only by pongs that it reads.
    pub(crate) bytes_since_ping: usize,
    /// At least as much as lies between the last answered ping and the next, and the most between any two that followed.
    pub(crate) bytes_before_answer: usize,
    longest_gap: usize,
}

pub(crate) const NORMAL_CLOSURE: u16 = 1000;
const POLICY_VIOLATION: u16 = 1008;
pub(crate) const SERVICE_RESTART: u16 = 1012;

impl WebSocket {
    /// Handles the request, or one frame. `greet` sees the request's headers, and returns lines to
    /// add to the answer.
    pub(crate) fn step(
        &mut self,
        max_message_bytes: usize,
        greet: impl FnOnce(&[Header]) -> String,
    ) -> Step {
        let step = match self.stage {
            Stage::Upgrading => self.upgrade(greet),
            Stage::Open => self.read_frame(max_message_bytes),
            Stage::Ended => Ok(Step::Ended),
            Stage::Calling(bytes) => Ok(self.read_call(bytes, max_message_bytes)),
            Stage::Called | Stage::Responded => {
                self.input.clear();
                Ok(Step::Starved)
            }
        };
        step.unwrap_or_else(|violation| {
            match violation {
                Violation::Protocol(reason) => self.end(1002, reason),
                Violation::BadText => self.end(1007, "text must be UTF-8"),
                Violation::TooLarge => self.end(1009, "the message is over the limit"),
            }
            if violation == Violation::TooLarge { Step::TooLarge } else { Step::Ended }
        })
    }

    pub(crate) fn send(&mut self, kind: Kind, payload: &[u8]) {
        match kind {
            Kind::Text | Kind::Binary => self.send_fragment(kind, payload, 0..payload.len()),
            Kind::Http => self.respond(payload, Stage::Responded),
        }
    }

    /// Sends the next `part` of a message. Only pings may come between its parts.
    pub(crate) fn send_fragment(&mut self, kind: Kind, message: &[u8], part: Range<usize>) {
        let opcode = match (part.start, kind) {
            (0, Kind::Text) => Opcode::Text,
            (0, _) => Opcode::Binary,
            _ => Opcode::Continuation,
        };
        if self.stage == Stage::Open {
            frame::put_fragment(
                &mut self.output,
                opcode,
                part.end == message.len(),
                &message[part],
            );
        }
    }

    /// A client may answer only the last of several pings, so one that follows an unanswered one has its number.
    pub(crate) fn ping(&mut self) {
        if self.stage == Stage::Open {
            self.last_ping = self.last_ping.wrapping_add(1);
            let gap = std::mem::take(&mut self.bytes_since_ping);
            match self.unanswered_pings {
                0 => (self.bytes_before_answer, self.longest_gap) = (gap, 0),
                _ => self.longest_gap = self.longest_gap.max(gap),
            }
            let number: &[u8] = if self.unanswered_pings > 0 { &[self.last_ping] } else { &[] };
            frame::put(&mut self.output, Opcode::Ping, number);
            self.unanswered_pings = self.unanswered_pings.saturating_add(1);
        }
    }

    pub(crate) fn is_call(&self) -> bool {
        matches!(self.stage, Stage::Calling(_) | Stage::Called | Stage::Responded)
    }

    pub(crate) fn has_responded(&self) -> bool {
        self.stage == Stage::Responded
    }

    /// The input that has not become a message yet.
    pub(crate) fn buffered_bytes(&self) -> usize {
        self.input.len() + self.unfinished.as_ref().map_or(0, |(_, bytes)| bytes.len())
    }

    /// How much more input ends the message that has begun, if that is known.
    pub(crate) fn missing_bytes(&self) -> Option<usize> {
        match self.stage {
            Stage::Calling(bytes) => Some(bytes.saturating_sub(self.input.len())),
            _ => frame::missing_bytes(&self.input),
        }
    }

    pub(crate) fn close(&mut self, code: u16) {
        self.end(code, "");
    }

    /// Ends it with a reason for the client, if it is open and so can carry one.
    pub(crate) fn turn_away(&mut self, reason: &str) {
        if self.stage == Stage::Open {
            self.end(POLICY_VIOLATION, reason);
        }
    }

    fn end(&mut self, code: u16, reason: &str) {
        match self.stage {
            Stage::Upgrading => self.output.extend_from_slice(upgrade::REFUSAL),
            Stage::Open => {
                let payload = [&code.to_be_bytes(), reason.as_bytes()].concat();
                frame::put(&mut self.output, Opcode::Close, &payload);
            }
            Stage::Calling(_) | Stage::Called => {
                let reason = "the node has ended this call, which may have run or not";
                let why = Failure::new(Code::Unavailable, reason);
                self.output.extend(call::failure_response("503 Service Unavailable", &why));
            }
            Stage::Responded | Stage::Ended => {}
        }
        self.stage = Stage::Ended;
        self.unfinished = None;
        self.input = BytesMut::new();
    }

    fn upgrade(&mut self, greet: impl FnOnce(&[Header]) -> String) -> Result<Step, Violation> {
        Ok(match upgrade::take(&mut self.input, greet)? {
            None => Step::Starved,
            Some(Opening::Upgrade(answer)) => {
                self.output.extend_from_slice(answer.as_bytes());
                self.stage = Stage::Open;
                Step::Progress
            }
            Some(Opening::Call(head, Ok(body))) => {
                self.output.extend(if body.is_held { call::CONTINUE } else { b"" });
                self.stage = Stage::Calling(head.saturating_add(body.bytes));
                Step::Message(Kind::Http, Bytes::copy_from_slice(&self.input[..head]))
            }
            Some(Opening::Call(_, Err(response))) => {
                self.respond(&response, Stage::Ended);
                Step::Ended
            }
        })
    }

    fn read_call(&mut self, bytes: usize, most_bytes: usize) -> Step {
        if bytes > most_bytes {
            self.respond(&call::too_large(most_bytes), Stage::Ended);
            Step::Ended
        } else if self.input.len() < bytes {
            Step::Starved
        } else {
            self.stage = Stage::Called;
            Step::Message(Kind::Http, self.input.split_to(bytes).freeze())
        }
    }

    fn respond(&mut self, response: &[u8], next: Stage) {
        if !matches!(self.stage, Stage::Responded | Stage::Ended) {
            self.stage = next;
            self.output.extend_from_slice(response);
            self.input = BytesMut::new();
        }
    }

    fn read_frame(&mut self, max_message_bytes: usize) -> Result<Step, Violation> {
        let so_far = self.unfinished.as_ref().map_or(0, |(_, bytes)| bytes.len());
        let room = max_message_bytes.saturating_sub(so_far);
        let Some(Frame { opcode, is_final, payload }) = frame::take(&mut self.input, room)? else {
            return Ok(Step::Starved);
        };
        let (kind, message) = match opcode {
            Opcode::Pong => {
                self.unanswered_pings = match payload[..] {
                    [number] => self.unanswered_pings.min(self.last_ping.wrapping_sub(number)),
                    _ => self.unanswered_pings.saturating_sub(1),
                };
                self.bytes_before_answer = self.longest_gap;
                return Ok(Step::Chatter);
            }
            Opcode::Ping => {
                frame::put(&mut self.output, Opcode::Pong, &payload);
                return Ok(Step::Chatter);
            }
            Opcode::Close => {
                self.end(close_code(&payload)?, "");
                return Ok(Step::Ended);
            }
            Opcode::Text | Opcode::Binary if self.unfinished.is_some() => {
                return Err(Violation::Protocol("the last message is unfinished"));
            }
            Opcode::Text => (Kind::Text, payload),
            Opcode::Binary => (Kind::Binary, payload),
            Opcode::Continuation => {
                let (kind, mut message) =
                    self.unfinished.take().ok_or(Violation::Protocol("nothing to continue"))?;
                message.extend_from_slice(&payload);
                (kind, message)
            }
        };
        if !is_final {
            self.unfinished = Some((kind, message));
            return Ok(Step::Chatter);
        }
        if kind == Kind::Text && str::from_utf8(&message).is_err() {
            return Err(Violation::BadText);
        }
        Ok(Step::Message(kind, message.freeze()))
    }
}

/// The code to echo for a client's close frame.
fn close_code(payload: &[u8]) -> Result<u16, Violation> {
    match payload {
        [] => Ok(NORMAL_CLOSURE),
        [_] => Err(Violation::Protocol("half a close code")),
        [_, _, reason @ ..] if str::from_utf8(reason).is_err() => Err(Violation::BadText),
        [high, low, ..] => match u16::from_be_bytes([*high, *low]) {
            code @ (1000..=1003 | 1007..=1014 | 3000..=4999) => Ok(code),
            _ => Err(Violation::Protocol("reserved close code")),
        },
    }
}
