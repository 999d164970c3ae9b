//! A new token, in its place among the messages.
//!
//! A join or a message runs under the token that the application had set when it made it. A `Renew` never waits
//! for older messages, or one stuck actor would hold up all channels. `Queued` names them to the door instead.

use std::{
    cmp::Ordering,
    collections::BTreeSet,
    time::{Duration, Instant},
};

use decant_wire::{Channel, ClientFrame, Code, Failure, MAX_TOKEN_BYTES};

use super::{Event, Link, Session, tokens::Token};

impl Session {
    /// Replaces the token for all later joins and messages, on the open connection and on later ones.
    /// [`Event::Renewed`] or [`Event::RenewFailed`] follows if a connection is open and lasts.
    pub fn set_token(&mut self, token: String) {
        // A door may close a connection over a token that is far too long, without saying why.
        if token.len() > MAX_TOKEN_BYTES {
            let reason = format!("a token may have at most {MAX_TOKEN_BYTES} bytes");
            return self.events.push_back(Event::RenewFailed(Failure::new(Code::TooLarge, reason)));
        }
        let noted = BTreeSet::from_iter(self.tokens.all.iter().flat_map(|it| &it.last_messages));
        let last = self.channels.iter().map(|it| (it.channel, it.last_seq()));
        let last = last.filter(|it| !noted.contains(it)).collect();
        self.tokens.replace(token, last);
        self.forget_spent_tokens();
        self.send_token();
    }

    /// The number of the newest token that wasn't refused. A fetch during which it rises is outdated.
    pub fn token_number(&self) -> u64 {
        self.tokens.newest().number
    }

    /// Whether the session ends unless the application soon sets a token.
    pub fn awaits_token(&self, now: Instant) -> bool {
        self.tokens.is_fetching(now)
    }

    /// The application has stood still for so long, which doesn't count against its time to fetch a token.
    pub fn handle_pause(&mut self, pause: Duration) {
        self.tokens.extend_fetch(pause);
    }

    pub(super) fn send_token(&mut self) {
        let Some(link) = self.link() else { return };
        // The old door would pass later messages on with the claims of the token before.
        self.overlap_room = 0;
        let before = self.tokens.all.iter().nth_back(1).map(|it| it.last_messages.clone());
        self.name_queued(link, before.unwrap_or_default());
        self.renew(link, self.token_number(), self.tokens.newest().text.clone());
    }

    /// Opens every channel on a new connection, each under the token of its oldest message.
    pub(super) fn open_channels(&mut self, link: Link) {
        let own = self.tokens.note_switch();
        self.forget_spent_tokens();
        let mut unopened = BTreeSet::from_iter(self.channels.iter().map(|it| it.channel));
        let mut before = Vec::new();
        for Token { number, text, last_messages } in self.tokens.all.clone() {
            let has_recalled = !before.is_empty();
            self.name_queued(link, std::mem::replace(&mut before, last_messages));
            match number.cmp(&own) {
                Ordering::Less => {
                    self.frames.push_back((link, ClientFrame::Recall { token: text }))
                }
                Ordering::Equal if has_recalled => {
                    self.frames.push_back((link, ClientFrame::Recall { token: String::new() }));
                }
                Ordering::Equal => {}
                Ordering::Greater => self.renew(link, number, text),
            }
            self.open(link, before.iter().filter_map(|(channel, _)| unopened.take(channel)));
        }
        self.open(link, unopened);
    }

    fn open(&mut self, link: Link, channels: impl IntoIterator<Item = Channel>) {
        for channel in channels {
            let frame = self.channels.update(channel, |state| state.open(self.overlap.is_some()));
            self.frames.extend(frame.map(|frame| (link, frame)));
            self.send_watch(link, channel);
        }
    }

    fn name_queued(&mut self, link: Link, last_messages: Vec<(Channel, u64)>) {
        for (channel, upto) in last_messages {
            if self.channels.get(channel).is_some_and(|state| state.last_sent() < upto) {
                self.frames.push_back((link, ClientFrame::Queued { channel, upto }));
            }
        }
    }

    fn renew(&mut self, link: Link, number: u64, token: String) {
        self.tokens.note_renewal(number);
        self.frames.push_back((link, ClientFrame::Renew { token }));
    }

    fn forget_spent_tokens(&mut self) {
        self.tokens.forget_spent(|&(channel, last)| {
            self.channels.get(channel).is_some_and(|it| it.is_joining() || it.ack < last)
        });
    }
}
