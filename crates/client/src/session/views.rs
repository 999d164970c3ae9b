//! Asking for channels' views, and passing on those that fit the mirrors.

use decant_wire::{Channel, ClientFrame, DoorFrame};

use super::{Event, Link, Session};

impl Session {
    /// Asks for the channel's view, which comes whole in an [`Event::Viewed`], and then as patches. Call it
    /// again if a patch doesn't fit the mirror.
    pub fn watch(&mut self, channel: Channel) {
        self.channels.update(channel, |state| state.view = Some(0));
        self.link().into_iter().for_each(|link| self.send_watch(link, channel));
    }

    /// It follows each join and resume of a channel that is watched.
    pub(super) fn send_watch(&mut self, link: Link, channel: Channel) {
        let version = self.channels.get(channel).and_then(|state| state.view);
        self.frames.extend(version.map(|version| (link, ClientFrame::Watch { channel, version })));
    }

    pub(super) fn handle_view(&mut self, link: Link, frame: DoorFrame) {
        let (DoorFrame::View { channel, .. } | DoorFrame::Stale { channel, .. }) = frame else {
            return;
        };
        let Some(known) = self.channels.get(channel).and_then(|state| state.view) else { return };
        if let DoorFrame::Stale { why, .. } = frame {
            self.events.push_back(Event::Stale { channel, why });
        } else if let DoorFrame::View { version, whole, confirm, body, .. } = frame {
            self.frames.extend(confirm.then_some((link, ClientFrame::Seen { channel, version })));
            if whole || known != 0 {
                self.channels.update(channel, |state| state.view = Some(version));
                self.events.push_back(Event::Viewed { channel, whole, body });
            }
        }
    }
}
