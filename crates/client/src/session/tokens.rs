//! The application's tokens in their order, and which to show.
//!
//! A new token may be bad while the old one is still good, so that is kept until a door has accepted
//! another. But no message may run under an older token than one before it, so nothing goes back behind the token
//! *in force*: the last that a door has accepted, or has been sent and hasn't answered.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use decant_wire::Channel;

/// How long an application has to fetch a token, once its last one was denied.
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

#[derive(Clone)]
pub(super) struct Token {
    /// They are numbered from 1, so 0 stands for none.
    pub(super) number: u64,
    pub(super) text: String,
    /// The last message that each channel made under it, or 0 for a join, while that is unconfirmed.
    pub(super) last_messages: Vec<(Channel, u64)>,
}

/// What a hello showed.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Shown {
    #[default]
    Token,
    /// One that has yet to pass a renewal's checks.
    Untried,
    Pass,
}

#[derive(Default)]
pub(super) struct Tokens {
    /// The oldest first, and never none. Those that were refused are gone.
    pub(super) all: Vec<Token>,
    count: u64,
    accepted: u64,
    /// Whose rights the connection in use has, and whose the one that is being dialled.
    of_current: u64,
    pub(super) of_dial: u64,
    in_hello: Shown,
    /// What the last request for a handover gave, and the token that it stands for.
    pass: Option<(String, u64)>,
    /// Whether the next hello shows the token in force, because a door couldn't check the newest.
    goes_back: bool,
    /// Those of the renewals that have no answer yet.
    in_renewals: VecDeque<u64>,
    retry_at: Option<Instant>,
    /// The last that this connection couldn't check. That another has accepted it changes nothing here.
    unchecked: u64,
    fetch: Fetch,
}

impl Tokens {
    pub(super) fn new(text: String) -> Self {
        let all = vec![Token { number: 1, text, last_messages: Vec::new() }];
        Self { all, count: 1, ..Self::default() }
    }

    pub(super) fn newest(&self) -> &Token {
        self.all.last().expect("a session has a token")
    }

    /// `last_messages` were made under the token before.
    pub(super) fn replace(&mut self, text: String, last_messages: Vec<(Channel, u64)>) {
        self.all.last_mut().expect("a session has a token").last_messages.extend(last_messages);
        self.count += 1;
        self.all.push(Token { number: self.count, text, last_messages: Vec::new() });
        if matches!(self.fetch, Fetch::Until(_)) {
            self.fetch = Fetch::Done;
        }
    }

    /// Forgets the messages that no longer wait, and the tokens that nothing can go back to.
    pub(super) fn forget_spent(&mut self, waits: impl Fn(&(Channel, u64)) -> bool) {
        self.all.retain_mut(|token| {
            token.last_messages.retain(&waits);
            token.number >= self.of_current || !token.last_messages.is_empty()
        });
    }

    pub(super) fn note_pass(&mut self, pass: Option<String>) {
        self.pass = pass.map(|pass| (pass, self.of_current));
    }

    pub(super) fn for_hello(&mut self, may_show_pass: bool) -> String {
        if let Some((pass, number)) = self.pass.clone().filter(|_| may_show_pass) {
            (self.in_hello, self.of_dial) = (Shown::Pass, number);
            return pass;
        }
        let goes_back = std::mem::take(&mut self.goes_back);
        let in_force = self.find(self.in_force()).filter(|_| goes_back);
        // A recall is for a token that a door has judged, so one with messages goes first.
        let is_untried = |it: &&Token| self.accepted > 0 && it.number > self.in_force();
        let untried = self.all.iter().filter(is_untried).find(|it| !it.last_messages.is_empty());
        let Token { number, text, .. } = in_force.or(untried).unwrap_or(self.newest()).clone();
        self.of_dial = number;
        self.in_hello =
            if [0, number].contains(&self.accepted) { Shown::Token } else { Shown::Untried };
        text
    }

    /// The token that the dialled connection must accept in a renewal before it is used.
    pub(super) fn lacking_at_dial(&self) -> Option<&Token> {
        let due = self.find(self.of_dial.max(self.in_force())).or(self.find(self.in_force()));
        due.filter(|it| it.number != self.of_dial || self.predecessor_at_dial().is_some())
    }

    /// The token that this renewal is to be held against, unless it can be the hello's.
    pub(super) fn predecessor_at_dial(&self) -> Option<&Token> {
        let is_untried = self.in_hello == Shown::Untried && self.of_dial != self.accepted;
        self.find(self.accepted).filter(|_| is_untried)
    }

    /// The dialled connection has accepted this token. Returns whether it is the first to say so.
    pub(super) fn note_caught_up(&mut self, number: u64) -> bool {
        let is_first = number == self.newest().number && number != self.accepted;
        (self.in_hello, self.of_dial) = (Shown::Token, number);
        if self.find(number).is_some() {
            self.accept(number);
        }
        is_first
    }

    pub(super) fn current_has_newest(&self) -> bool {
        self.of_current == self.newest().number
    }

    pub(super) fn note_renewal(&mut self, number: u64) {
        self.in_renewals.push_back(number);
    }

    /// Returns whether to ask the application for a token, which is once until the fetch is ended.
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

    pub(super) fn extend_fetch(&mut self, by: Duration) {
        if let Fetch::Until(end) = &mut self.fetch {
            *end += by;
        }
    }

    /// A token has proved good. A welcome doesn't show that, since it may be one on trial.
    pub(super) fn end_fetch(&mut self) {
        self.fetch = Fetch::Unasked;
    }

    /// A pass may have run out. Or the door lacks the keys for the newest token, so that takes turns with the one in force.
    pub(super) fn note_unavailable(&mut self) {
        match self.in_hello {
            Shown::Pass => self.pass = None,
            Shown::Token | Shown::Untried => self.goes_back = self.of_dial != self.in_force(),
        }
    }

    pub(super) fn note_renewed(&mut self) {
        if let Some(number) = self.in_renewals.pop_front() {
            (self.of_current, self.unchecked) = (number, 0);
            self.accept(number);
        }
    }

    pub(super) fn note_refused_renewal(&mut self, now: Instant, is_final: bool) {
        match self.in_renewals.pop_front() {
            Some(number) if is_final => _ = self.give_up(number),
            Some(number) => (self.retry_at, self.unchecked) = (Some(now + RETRY_PAUSE), number),
            None => {}
        }
    }

    /// Returns whether to renew again, since the next `expiring` may be an hour away.
    pub(super) fn take_retry(&mut self, now: Instant) -> bool {
        self.in_renewals.is_empty()
            && self.retry_at.take_if(|at| *at <= now).is_some()
            && self.unchecked == self.newest().number
    }

    /// The connection of the last hello is used from now on. The one that had the renewals is no longer heard.
    /// Returns the token whose rights it has.
    pub(super) fn note_switch(&mut self) -> u64 {
        (self.unchecked, self.pass) = (0, None);
        self.in_renewals.clear();
        (self.accepted, self.of_current) = (self.of_dial, self.of_dial);
        self.of_dial
    }

    /// Drops a refused token unless it is in force, and says whether it did. It doesn't count, so the one before
    /// takes its messages.
    pub(super) fn give_up(&mut self, number: u64) -> bool {
        let may_go = number > self.accepted && !self.in_renewals.contains(&number);
        let place = self.all.iter().position(|it| it.number == number).filter(|_| may_go);
        let Some(place @ 1..) = place else { return false };
        let refused = self.all.remove(place);
        self.all[place - 1].last_messages.extend(refused.last_messages);
        true
    }

    /// A connection that is lost may have accepted a renewal, so that still counts.
    pub(super) fn in_force(&self) -> u64 {
        self.in_renewals.back().map_or(self.accepted, |it| self.accepted.max(*it))
    }

    fn find(&self, number: u64) -> Option<&Token> {
        self.all.iter().find(|it| it.number == number)
    }

    fn accept(&mut self, number: u64) {
        self.accepted = self.accepted.max(number);
        self.end_fetch();
    }
}
