//! A new token, in its place among the messages.
//!
//! A message runs under the token that the application had set when it made the message. A `Renew` never waits
//! for older messages, or one stuck actor would hold up all channels. `Queued` names them to the door instead.

use std::{collections::BTreeSet, time::Instant};

use decant_wire::{Channel, ClientFrame, Failure};

use super::{Event, Link, Session, receive::is_final, tokens::Purpose};

impl Session {
    /// Replaces the token for all later messages, on the open connection and on later ones.
    /// [`Event::Renewed`] or [`Event::RenewFailed`] follows if a connection is open and lasts.
    pub fn set_token(&mut self, token: String) {
        self.forget_spent_tokens();
        let waiting = self.channels.iter().filter(|it| it.ack < it.last_seq());
        match self.tokens.replace(token, waiting.map(|it| (it.channel, it.last_seq())).collect()) {
            Ok(()) => self.send_token(),
            Err(why) => self.events.push_back(Event::RenewFailed(why)),
        }
    }

    pub(super) fn send_token(&mut self) {
        let Some(link) = self.link() else { return };
        // The old door would pass later messages on with the claims of the token before.
        self.overlap_room = 0;
        let before = self.tokens.earlier.last().map(|it| it.last_messages.clone());
        self.renew(link, &before.unwrap_or_default(), self.tokens.newest.clone(), Purpose::New);
    }

    /// Opens every channel on a new connection, each under the token of its oldest message.
    pub(super) fn open_channels(&mut self, link: Link) {
        self.forget_spent_tokens();
        let first = self.tokens.note_switch();
        let mut unopened = BTreeSet::from_iter(self.channels.iter().map(|it| it.channel));
        let (mut shown, mut before) = (first.clone(), Vec::new());
        for earlier in self.tokens.earlier.clone() {
            if earlier.token != shown {
                let purpose =
                    if earlier.token == first { Purpose::Return } else { Purpose::Replay };
                self.renew(link, &before, earlier.token.clone(), purpose);
            }
            (shown, before) = (earlier.token, earlier.last_messages);
            self.open(link, before.iter().filter_map(|(channel, _)| unopened.take(channel)));
        }
        if self.tokens.newest != shown {
            let purpose = if self.tokens.newest == first { Purpose::Return } else { Purpose::New };
            self.renew(link, &before, self.tokens.newest.clone(), purpose);
        }
        self.open(link, unopened);
    }

    pub(super) fn handle_refused_renewal(&mut self, now: Instant, link: Link, why: Failure) {
        match self.tokens.note_refused_renewal(now, is_final(&why)) {
            Purpose::New => self.events.push_back(Event::RenewFailed(why)),
            // That token is good no longer, so its messages run under the one that the connection has.
            Purpose::Replay => {}
            // Later messages must not run under the older token, so the next connection isn't shown that.
            Purpose::Return => {
                self.tokens.earlier.clear();
                self.hang_up(now, link);
            }
        }
    }

    fn open(&mut self, link: Link, channels: impl IntoIterator<Item = Channel>) {
        for channel in channels {
            let frame = self.channels.update(channel, |state| state.open(self.overlap.is_some()));
            self.frames.extend(frame.map(|frame| (link, frame)));
            self.send_watch(link, channel);
        }
    }

    fn renew(&mut self, link: Link, before: &[(Channel, u64)], token: String, purpose: Purpose) {
        for &(channel, upto) in before {
            if self.channels.get(channel).is_some_and(|state| state.last_sent() < upto) {
                self.frames.push_back((link, ClientFrame::Queued { channel, upto }));
            }
        }
        self.tokens.note_renewal(token.clone(), purpose);
        self.frames.push_back((link, ClientFrame::Renew { token }));
    }

    fn forget_spent_tokens(&mut self) {
        let waits =
            |&(channel, last): &_| self.channels.get(channel).is_some_and(|it| it.ack < last);
        self.tokens.earlier.retain_mut(|earlier| {
            earlier.last_messages.retain(waits);
            !earlier.last_messages.is_empty()
        });
    }
}
