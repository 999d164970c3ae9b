//! Putting a large delivery together from its pieces.

use std::time::Instant;

use decant_wire::{ClientFrame, DoorFrame, binary};

use super::{Link, Session, sign_of_life::SIGN_OF_LIFE};

/// The pieces that have come on one connection.
pub(super) struct Download {
    link: Link,
    bytes: Vec<u8>,
    ping_at: Instant,
}

impl Session {
    /// Gives the delivery for its last piece, and any other frame as it is. `None` means that the
    /// pieces make no delivery.
    pub(super) fn assemble(
        &mut self,
        now: Instant,
        link: Link,
        frame: DoorFrame,
    ) -> Option<DoorFrame> {
        let read = [self.link(), self.overlap.map(|(old, _)| old)];
        self.downloads.retain(|it| read.contains(&Some(it.link)));
        let (DoorFrame::Piece { last, bytes }, true) = (&frame, read.contains(&Some(link))) else {
            return Some(frame);
        };
        let mut download = match self.downloads.iter().position(|it| it.link == link) {
            Some(index) => self.downloads.swap_remove(index),
            None => Download { link, bytes: Vec::new(), ping_at: now + SIGN_OF_LIFE },
        };
        download.bytes.extend_from_slice(bytes);
        if *last {
            download.bytes.shrink_to_fit();
            let mut whole = download.bytes.into();
            let delivery = binary::decode_door(&mut whole).ok();
            return delivery.filter(|it| {
                matches!(it, DoorFrame::Deliver { .. } | DoorFrame::View { .. }) && whole.is_empty()
            });
        }
        if download.ping_at <= now {
            download.ping_at = now + SIGN_OF_LIFE;
            self.frames.push_back((link, ClientFrame::Ping { heartbeat: 0 }));
        }
        self.downloads.push(download);
        Some(frame)
    }
}
