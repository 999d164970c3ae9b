//! Writes a door's frames so that a broadcast becomes JSON once, however many clients get it.

use std::io::Write;

use super::{encode_body, encode_door, write};
use crate::{Channel, Delivery, DoorFrame, Message};

/// Writes what [`encode_door`] does.
#[derive(Default)]
pub struct DoorWriter {
    /// The last push, and how its frame ends.
    last: Option<(Message, String)>,
}

impl DoorWriter {
    /// Appends a frame.
    pub fn write(&mut self, frame: &DoorFrame, out: &mut Vec<u8>) {
        let DoorFrame::Deliver {
            channel: Channel(channel),
            seq,
            ack,
            delivery: Delivery::Push(push),
        } = frame
        else {
            return out.extend_from_slice(encode_door(frame).as_bytes());
        };
        self.last.take_if(|(last, _)| last != push);
        let (_, end) = self.last.get_or_insert_with(|| {
            let (name, body) = (write(&push.name), encode_body(&push.body));
            (push.clone(), format!(r#""name":{name},"body":{body}}}"#))
        });
        write!(out, r#"{{"type":"push","channel":{channel},"seq":{seq},"ack":{ack},{end}"#)
            .expect("writing to memory doesn't fail");
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::typed::encode;

    #[test]
    fn a_push_is_written_as_it_would_be_alone_whatever_came_before() {
        let push = |seq, name: &str, text: &str| {
            let message = Message { name: name.into(), body: encode(&[text]).unwrap() };
            DoorFrame::Deliver {
                channel: Channel(7),
                seq,
                ack: 2,
                delivery: Delivery::Push(message),
            }
        };
        let frames = [
            push(1, "a", "x"),
            push(2, "a", "x"),
            DoorFrame::Pong,
            push(3, "a", "\"y"),
            push(u64::MAX, "\"b", "\"y"),
        ];
        let mut writer = DoorWriter::default();
        for frame in frames {
            let mut out = Vec::new();
            writer.write(&frame, &mut out);
            assert_eq!(String::from_utf8(out).unwrap(), encode_door(&frame));
        }
    }
}
