//! Which token to show.
//!
//! A new token may be bad while the old one is still good, so that is kept until a door has accepted
//! another. But no message may run under an older token than one before it, so nothing goes back behind the token
//! *in force*: the last that a door has accepted, or has been sent and hasn't answered.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use decant_wire::{Channel, Code, Failure, MAX_TOKEN_BYTES};

/// How long an application has to fetch a token, once a hello with its last one was denied.
const FETCH_TIME: Duration = Duration::from_secs(10);
/// How long after a door couldn't check a renewal it is sent again.
const RETRY_PAUSE: Duration = Duration::from_secs(5);

/// Whether the application may yet bring a token in place of one that was denied.
#[derive(Clone, Copy, Default)]
enum Fetch {
    #[default]
    Unasked,
    Until(Instant),
    Done,
}

/// A token that has been replaced while messages that were made under it were unacknowledged.
#[derive(Clone)]
pub(super) struct Earlier {
    pub(super) token: String,
    /// The last such message of each channel.
    pub(super) last_messages: Vec<(Channel, u64)>,
}

/// What a `Renew` is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    /// The application has a new token, and is told the answer.
    New,
    /// A new connection gets an [`Earlier`] token for that token's messages.
    Replay,
    /// It then goes back to the token of its hello.
    Return,
}

#[derive(Default)]
pub(super) struct Tokens {
    fetch: Fetch,
    /// The one to show next.
    pub(super) newest: String,
    /// The oldest first.
    pub(super) earlier: Vec<Earlier>,
    accepted: Option<String>,
    /// Whether the next hello shows the token in force, because a door couldn't check the newest.
    goes_back: bool,
    /// Whose rights the connection in use has, and whose the one that is being dialled.
    of_current: String,
    of_dial: String,
    /// What the last request for a handover gave, and the token that it stands for.
    pass: Option<(String, String)>,
    /// That of the last hello, unless that had a pass, and those of the renewals that have no answer yet.
    in_hello: Option<String>,
    in_renewals: VecDeque<(String, Purpose)>,
    retry_at: Option<Instant>,
    /// The last that this connection couldn't check. That another has accepted it changes nothing here.
    unchecked: Option<String>,
}

impl Tokens {
    pub(super) fn new(newest: String) -> Self {
        Self { newest, ..Self::default() }
    }

    /// A door may close a connection over a token that is far too long, without saying why.
    pub(super) fn replace(
        &mut self,
        token: String,
        last_messages: Vec<(Channel, u64)>,
    ) -> Result<(), Failure> {
        if token.len() > MAX_TOKEN_BYTES {
            let reason = format!("a token may have at most {MAX_TOKEN_BYTES} bytes");
            return Err(Failure::new(Code::TooLarge, reason));
        }
        self.earlier
            .push(Earlier { token: std::mem::replace(&mut self.newest, token), last_messages });
        if matches!(self.fetch, Fetch::Until(_)) {
            self.fetch = Fetch::Done;
        }
        Ok(())
    }

    pub(super) fn note_pass(&mut self, pass: Option<String>) {
        self.pass = pass.map(|pass| (pass, self.of_current.clone()));
    }

    pub(super) fn for_hello(&mut self, may_show_pass: bool) -> String {
        if let Some((pass, token)) = self.pass.clone().filter(|_| may_show_pass) {
            (self.in_hello, self.of_dial) = (None, token);
            return pass;
        }
        let goes_back = std::mem::take(&mut self.goes_back);
        self.of_dial = self.in_force().filter(|_| goes_back).unwrap_or(&self.newest).clone();
        self.in_hello.insert(self.of_dial.clone()).clone()
    }

    /// The token in force, if the dialled connection has an older one.
    pub(super) fn lacking_at_dial(&self) -> Option<String> {
        self.in_force().filter(|it| **it != self.of_dial && self.newest != self.of_dial).cloned()
    }

    /// The dialled connection has accepted this token. Returns whether it is the first to say so.
    pub(super) fn note_caught_up(&mut self, token: &str) -> bool {
        token.clone_into(&mut self.of_dial);
        let is_first = self.newest == token && self.accepted.as_deref() != Some(token);
        if is_first || self.in_renewals.iter().any(|it| it.0 == token) {
            self.accepted = Some(token.into());
        }
        is_first
    }

    pub(super) fn current_has_newest(&self) -> bool {
        self.of_current == self.newest
    }

    pub(super) fn note_renewal(&mut self, token: String, purpose: Purpose) {
        self.in_renewals.push_back((token, purpose));
    }

    /// Whether messages must wait, because the connection may be left with an earlier token.
    pub(super) fn is_replaying(&self) -> bool {
        self.in_renewals.iter().any(|(_, purpose)| *purpose == Purpose::Return)
    }

    /// Returns whether to ask the application for a token, which is once between two acceptances.
    pub(super) fn begin_fetch(&mut self, now: Instant) -> bool {
        let is_due = matches!(self.fetch, Fetch::Unasked);
        if is_due {
            self.fetch = Fetch::Until(now + FETCH_TIME);
        }
        is_due
    }

    pub(super) fn is_fetching(&self, now: Instant) -> bool {
        matches!(self.fetch, Fetch::Until(end) if now < end)
    }

    pub(super) fn note_welcome(&mut self) {
        self.fetch = Fetch::Unasked;
        let is_best = |token: &String| *token == self.newest || self.accepted.is_none();
        self.accepted = self.in_hello.clone().filter(is_best).or(self.accepted.take());
    }

    /// The door may lack the keys for the newest token, so that takes turns with the one in force.
    pub(super) fn note_unavailable(&mut self) {
        self.goes_back = self.in_hello.take().is_some_and(|it| Some(&it) != self.in_force());
    }

    /// Whether the last hello had a token that no door has accepted yet.
    pub(super) fn is_hello_untried(&self) -> bool {
        self.in_hello != self.accepted
    }

    /// Returns whether another token is worth a try.
    pub(super) fn note_refused_hello(&mut self) -> bool {
        self.in_hello.take().is_some_and(|token| self.give_up(&token))
    }

    pub(super) fn note_renewed(&mut self) -> Purpose {
        let Some((token, purpose)) = self.in_renewals.pop_front() else { return Purpose::New };
        if purpose == Purpose::New {
            (self.fetch, self.unchecked) = (Fetch::Unasked, None);
        }
        if !self.is_replaying() {
            self.accepted = Some(token.clone());
        }
        self.of_current = token;
        purpose
    }

    pub(super) fn note_refused_renewal(&mut self, now: Instant, is_final: bool) -> Purpose {
        match self.in_renewals.pop_front() {
            // Its messages would run under the replay before it.
            Some((_, Purpose::Replay)) if self.accepted.as_ref() != Some(&self.of_current) => {
                return Purpose::Return;
            }
            Some((_, purpose)) if purpose != Purpose::New => return purpose,
            Some((token, _)) if is_final => _ = self.give_up(&token),
            Some((token, _)) => {
                (self.retry_at, self.unchecked) = (Some(now + RETRY_PAUSE), Some(token))
            }
            None => {}
        }
        Purpose::New
    }

    /// Returns whether to renew again, since the next `expiring` may be an hour away.
    pub(super) fn take_retry(&mut self, now: Instant) -> bool {
        self.retry_at.take_if(|at| *at <= now).is_some()
            && self.in_renewals.is_empty()
            && self.unchecked.as_ref() == Some(&self.newest)
    }

    /// The connection of the last hello is used from now on. The one that had the renewals is no longer heard.
    /// Returns the token whose rights it has.
    pub(super) fn note_switch(&mut self) -> String {
        (self.in_hello, self.unchecked, self.pass) = (None, None, None);
        self.in_renewals.clear();
        self.of_current = std::mem::take(&mut self.of_dial);
        self.accepted.insert(self.of_current.clone()).clone()
    }

    /// A connection that is lost may have accepted a renewal, so that still counts.
    fn in_force(&self) -> Option<&String> {
        self.in_renewals.back().map(|(token, _)| token).or(self.accepted.as_ref())
    }

    /// Returns whether the next token is another.
    fn give_up(&mut self, token: &str) -> bool {
        if let Some(in_force) = self.in_force().filter(|_| self.newest == token) {
            self.newest = in_force.clone();
        }
        self.newest != token
    }
}
