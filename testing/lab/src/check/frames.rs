//! The frames of one connection, as they come off the wire.

use decant_wire::{Channel, Delivery, DoorFrame, binary};

use super::{Check, Findings, Sequence};

/// On one connection, a channel's deliveries must have neither a gap nor a repeat. Only a rewind
/// leaves numbers out. A delivery that comes in pieces counts at its last piece.
#[derive(Default)]
pub(crate) struct Frames {
    deliveries: Vec<(Channel, Sequence)>,
    /// What has come of a delivery whose last piece is still to come.
    pieces: Vec<u8>,
}

impl Frames {
    pub(crate) fn check(&mut self, frame: &DoorFrame, findings: &mut Findings) {
        let interrupts = !self.pieces.is_empty() && !matches!(frame, DoorFrame::Piece { .. });
        let describe = || "a frame came between the pieces of a delivery".to_owned();
        findings.count(Check::Reordered, interrupts.into(), describe);
        match frame {
            DoorFrame::Deliver { channel, seq, delivery, .. } => {
                let what = || "the deliveries on one connection".to_owned();
                let sequence = self.sequence_of(*channel);
                if let Delivery::Rewound { .. } = delivery {
                    sequence.skip_to(*seq);
                }
                sequence.arrive(*seq, findings, what);
                // The session hangs up over a gap, so this connection will never fill it.
                sequence.write_off(findings, what);
            }
            DoorFrame::Piece { last, bytes } => {
                self.pieces.extend_from_slice(bytes);
                if *last {
                    self.check_pieces(findings);
                }
            }
            DoorFrame::Closed { channel, .. } => self.deliveries.retain(|it| it.0 != *channel),
            _ => {}
        }
    }

    fn check_pieces(&mut self, findings: &mut Findings) {
        let mut whole = std::mem::take(&mut self.pieces).into();
        match binary::decode_door(&mut whole) {
            Ok(frame @ DoorFrame::Deliver { .. }) if whole.is_empty() => {
                self.check(&frame, findings)
            }
            _ => findings.count(Check::Lost, 1, || "some pieces made no delivery".to_owned()),
        }
    }

    fn sequence_of(&mut self, channel: Channel) -> &mut Sequence {
        let place = self.deliveries.iter().position(|it| it.0 == channel).unwrap_or_else(|| {
            self.deliveries.push((channel, Sequence::default()));
            self.deliveries.len() - 1
        });
        &mut self.deliveries[place].1
    }
}
