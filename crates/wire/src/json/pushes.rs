//! Writes a door's frames so that a broadcast or a view becomes JSON once, however many clients get it.

use std::io::Write;

use bytes::Bytes;

use super::{
    encode_body, encode_door,
    unpack::{self, Sort},
    write,
};
use crate::{Channel, Delivery, DoorFrame, Message};

/// Writes what [`encode_door`] does.
#[derive(Default)]
pub struct DoorWriter {
    /// The last push, and how its frame ends.
    last: Option<(Message, String)>,
    /// The last view's body in both encodings.
    last_view: Option<(Bytes, String)>,
}

impl DoorWriter {
    /// Appends a frame.
    pub fn write(&mut self, frame: &DoorFrame, out: &mut Vec<u8>) {
        if let DoorFrame::View { channel: Channel(channel), version, whole, confirm, body } = frame
        {
            self.last_view.take_if(|(last, _)| last != body);
            let (_, body) = self
                .last_view
                .get_or_insert_with(|| (body.clone(), unpack::write(Sort::View, body)));
            return write!(out, r#"{{"type":"view","channel":{channel},"version":{version},"#)
                .and(write!(out, r#""whole":{whole},"confirm":{confirm},"body":{body}}}"#))
                .expect("writing to memory doesn't fail");
        }
        if let DoorFrame::Deliver { channel: Channel(channel), seq, ack, delivery } = frame
            && let Delivery::Answer { to, body } = delivery
        {
            return write!(out, r#"{{"type":"answer","channel":{channel},"seq":{seq},"#)
                .and(write!(out, r#""ack":{ack},"to":{to},"body":{}}}"#, encode_body(body)))
                .expect("writing to memory doesn't fail");
        }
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
        let view = |version, text: &str| {
            let body = encode(text).unwrap();
            DoorFrame::View { channel: Channel(7), version, whole: true, confirm: false, body }
        };
        let frames = [
            view(1, "x"),
            view(2, "x"),
            view(2, "y"),
            push(1, "a", "x"),
            push(2, "a", "x"),
            DoorFrame::Pong,
            DoorFrame::Deliver {
                channel: Channel(7),
                seq: 3,
                ack: 2,
                delivery: Delivery::Answer { to: 1, body: encode("x").unwrap() },
            },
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
