//! Which token to show.
//!
//! A new token may be bad while the old one is still good, so that is kept until a door has accepted
//! another.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use decant_wire::{Code, Failure, MAX_TOKEN_BYTES};

/// How long an application has to fetch a token, once a hello with its last one was denied.
const FETCH_TIME: Duration = Duration::from_secs(10);
/// How long after a door couldn't check a renewal it is sent again.
const RETRY_PAUSE: Duration = Duration::from_secs(5);

/// Whether the application may yet bring a token in place of one that was denied.
#[derive(Clone, Copy)]
enum Fetch {
    Unasked,
    Until(Instant),
    Done,
}

pub(super) struct Tokens {
    fetch: Fetch,
    /// The one to show next.
    newest: String,
    /// Whether the last hello with a token, of a connection that was then used, had another.
    is_new: bool,
    accepted: Option<String>,
    /// Whether the next hello shows that one, because a door couldn't check the newest.
    goes_back: bool,
    /// That of the last hello, unless that had a pass, and those of the renewals that have no answer yet.
    in_hello: Option<String>,
    in_renewals: VecDeque<String>,
    retry_at: Option<Instant>,
    /// The last that this connection couldn't check. That another has accepted it changes nothing here.
    unchecked: Option<String>,
}

impl Tokens {
    pub(super) fn new(newest: String) -> Self {
        let in_renewals = VecDeque::new();
        Self {
            fetch: Fetch::Unasked,
            newest,
            is_new: false,
            accepted: None,
            goes_back: false,
            in_hello: None,
            in_renewals,
            retry_at: None,
            unchecked: None,
        }
    }

    /// A door may close a connection over a token that is far too long, without saying why.
    pub(super) fn replace(&mut self, token: String) -> Result<(), Failure> {
        if token.len() > MAX_TOKEN_BYTES {
            let reason = format!("a token may have at most {MAX_TOKEN_BYTES} bytes");
            return Err(Failure::new(Code::TooLarge, reason));
        }
        (self.newest, self.is_new) = (token, true);
        if matches!(self.fetch, Fetch::Until(_)) {
            self.fetch = Fetch::Done;
        }
        Ok(())
    }

    pub(super) fn for_hello(&mut self, pass: Option<String>) -> String {
        self.in_hello = None;
        pass.unwrap_or_else(|| {
            let goes_back = std::mem::take(&mut self.goes_back);
            let token = self.accepted.as_ref().filter(|_| goes_back).unwrap_or(&self.newest);
            self.in_hello.insert(token.clone()).clone()
        })
    }

    pub(super) fn for_renewal(&mut self) -> Option<String> {
        let token = self.is_new.then(|| self.newest.clone());
        self.in_renewals.extend(token.clone());
        token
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

    /// The door may lack the keys for the newest token, so that takes turns with the accepted one.
    pub(super) fn note_unavailable(&mut self) {
        self.goes_back = self.in_hello.take().is_some_and(|it| Some(it) != self.accepted);
    }

    /// Whether the last hello had a token that no door has accepted yet.
    pub(super) fn is_hello_untried(&self) -> bool {
        self.in_hello != self.accepted
    }

    /// Returns whether another token is worth a try.
    pub(super) fn note_refused_hello(&mut self) -> bool {
        self.in_hello.take().is_some_and(|token| self.give_up(&token))
    }

    pub(super) fn note_renewed(&mut self) {
        (self.fetch, self.unchecked) = (Fetch::Unasked, None);
        self.accepted = self.in_renewals.pop_front().or(self.accepted.take());
    }

    pub(super) fn note_refused_renewal(&mut self, now: Instant, is_final: bool) {
        match self.in_renewals.pop_front() {
            Some(token) if is_final => _ = self.give_up(&token),
            Some(token) => (self.retry_at, self.unchecked) = (Some(now + RETRY_PAUSE), Some(token)),
            None => {}
        }
    }

    /// Returns whether to renew again, since the next `expiring` may be an hour away.
    pub(super) fn take_retry(&mut self, now: Instant) -> bool {
        self.retry_at.take_if(|at| *at <= now).is_some()
            && self.in_renewals.is_empty()
            && self.unchecked.as_ref() == Some(&self.newest)
    }

    /// The connection of the last hello is used from now on. The one that had the renewals is no longer heard.
    pub(super) fn note_switch(&mut self) {
        self.is_new = self.in_hello.take().map_or(self.is_new, |it| it != self.newest);
        self.in_renewals.clear();
        self.unchecked = None;
    }

    /// Returns whether the next token is another.
    fn give_up(&mut self, token: &str) -> bool {
        if let Some(accepted) = self.accepted.as_ref().filter(|_| self.newest == token) {
            self.newest.clone_from(accepted);
        }
        self.newest != token
    }
}
