//! All of an actor's sessions.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use decant_wire::{Address, Code, Delivery, Failure, Message};
use serde::{Deserialize, Serialize};

use super::feed::Feed;
use super::presence::Attendance;
use super::retention::Meter;
use super::rights::revoked;
use super::session::{Contact, Session};
use super::table::SessionTable;
use crate::actor::Setup;
use crate::actor::image::runtime_state::Sink;
use crate::actor::turns::turn::Input;
use crate::api::game::Client;
use crate::api::tuning::credit::PLAYER_WINDOW_BYTES;
use crate::api::tuning::mail::PREFETCHED_EVENTS;
use crate::cache::prefetch;
use crate::ids::{NodeId, SessionId};
use crate::mail::{Dispatch, News, Outgoing, Receipt, delivery_weight, message_weight};

#[derive(Debug, Default, Serialize, Deserialize)]
pub(in crate::actor) struct Sessions {
    pub(in crate::actor) feed: Feed,
    pub(in crate::actor) all: SessionTable,
    #[serde(skip)]
    pub(in crate::actor) meter: Meter,
    /// The sessions whose [introductions](super::introductions) run before all other turns.
    #[serde(skip)]
    pub(in crate::actor) to_introduce: VecDeque<SessionId>,
    /// Whether none has opened or closed since the node last [counted](super::session_counts) them.
    #[serde(skip)]
    pub(in crate::actor) are_counted: bool,
}

impl Sessions {
    pub(in crate::actor) fn get(&self, id: SessionId) -> Option<&Session> {
        self.all.get(&id)
    }

    pub(in crate::actor) fn with(
        &mut self,
        id: SessionId,
        change: impl FnOnce(&mut Session, &Feed),
    ) {
        if let Some(session) = self.all.get_mut(&id) {
            change(session, &self.feed);
        }
    }

    /// Notes that a client has the deliveries up to `received`. Returns whether that is news.
    pub(in crate::actor) fn hear(&mut self, id: SessionId, received: u64) -> bool {
        let count = self.all.len();
        let Some(session) = self.all.get_mut(&id) else { return false };
        let (own, broadcasts) = session.hear(&self.feed, received);
        // The feed is freed by all together, but one that is far behind has it to itself.
        let is_far_behind =
            broadcasts > 0 && broadcasts + session.unread.bytes(&self.feed) > PLAYER_WINDOW_BYTES;
        self.meter.turnover += own + if is_far_behind { broadcasts } else { broadcasts / count };
        own + broadcasts > 0
    }

    /// Closes a session, and drops what its client hasn't read.
    pub(in crate::actor) fn abandon(
        &mut self,
        id: SessionId,
        why: Failure,
        out: &mut Vec<Outgoing>,
    ) {
        if let Some(session) = self.all.get_mut(&id) {
            let own = session.unread.own_bytes();
            let broadcasts = session.unread.bytes(&self.feed) - own;
            session.abandon(&self.feed, why, out);
            self.are_counted = false;
            self.meter.turnover += own + broadcasts / self.all.len();
        }
    }

    pub(in crate::actor) fn any_open(&self) -> bool {
        self.all.current().values().any(|session| session.is_open())
    }

    /// [Fetches](crate::cache) all that [`any_open`](Self::any_open) usually needs.
    pub(in crate::actor) fn prefetch_first(&self) {
        self.all.current().values().take(1).for_each(|session| prefetch(&**session));
    }

    /// Whether a player has `most` open sessions or more.
    pub(in crate::actor) fn are_crowded_by(&self, subject: &str, most: usize) -> bool {
        self.all.current().len() >= most
            && self.all.of_subject(subject).filter(|it| counts_for_a_player(it)).count() >= most
    }

    pub(in crate::actor) fn deliver(
        &mut self,
        id: SessionId,
        delivery: Delivery,
        out: &mut Vec<Outgoing>,
    ) {
        if let Some(session) = self.all.get_mut(&id).filter(|it| it.is_open()) {
            self.meter.turnover += delivery_weight(&delivery);
            session.deliver(&self.feed, delivery, out);
        }
    }

    pub(in crate::actor) fn defer(&mut self, id: SessionId, out: &mut Vec<Outgoing>) {
        if let Some(session) = self.all.get_mut(&id) {
            self.meter.turnover += session.defer(&self.feed, out);
        }
    }

    pub(in crate::actor) fn push_newest(
        &mut self,
        id: SessionId,
        push: (String, Message),
        sink: &mut Sink,
    ) {
        if let Some(session) = self.all.get_mut(&id).filter(|it| it.is_open()) {
            self.meter.turnover += message_weight(&push.1);
            session.push_newest(&self.feed, push, sink.out);
        }
    }

    /// Keeps a broadcast, and sends it once to each node that holds a subscriber. With a key, it
    /// replaces the last one of that name and key, unless a closed session has yet to get that.
    pub(in crate::actor) fn broadcast(
        &mut self,
        key: Option<String>,
        message: Message,
        sink: &mut Sink,
    ) {
        let weight = message_weight(&message);
        self.meter.turnover += weight;
        if let Some(key) = &key {
            let is_needed =
                |at| self.all.current().values().any(|it| it.unread.ends_with_unread(at));
            self.feed.spare_if((&message.name, key), is_needed);
        }
        let is_in_a_round =
            |at| self.all.current().values().any(|it| it.unread.round().contains(&at));
        if !sink.is_live {
            return self.feed.push(key, message, is_in_a_round);
        }
        self.feed.push(key, message.clone(), is_in_a_round);
        let mut by_holder = BTreeMap::<NodeId, Vec<Receipt>>::new();
        for (_, session) in self.all.current_mut().filter(|(_, it)| it.is_listening()) {
            if session.spend(&self.feed, weight, sink.out) {
                by_holder.entry(session.holder.node).or_default().push(session.receipt(&self.feed));
            }
        }
        let news = News::Deliver(Delivery::Push(message));
        for (node, to) in by_holder {
            sink.out.push(Outgoing::ToGateway(node, Dispatch { to, news: news.clone() }));
        }
    }

    pub(in crate::actor) fn close(&mut self, id: SessionId, why: Failure, out: &mut Vec<Outgoing>) {
        self.are_counted = false;
        self.with(id, |it, feed| it.close(feed, why, out));
    }

    pub(in crate::actor) fn close_all(&mut self, why: &Failure, out: &mut Vec<Outgoing>) {
        self.are_counted = false;
        self.all.values_mut().for_each(|session| session.close(&self.feed, why.clone(), out));
    }

    /// Closes every session, and keeps nothing of it but its counters.
    pub(in crate::actor) fn erase_all(&mut self, out: &mut Vec<Outgoing>) {
        self.are_counted = false;
        for session in self.all.values_mut() {
            session.abandon(&self.feed, Failure::new(Code::Ended, "the actor was deleted"), out);
            session.client = Client::default();
        }
    }

    /// Forgets the broadcasts that every session has.
    pub(in crate::actor) fn trim_feed(&mut self) {
        let needed = self.all.current().values().map(|it| it.unread.needs(&self.feed)).min();
        self.feed.trim(needed.unwrap_or(u64::MAX));
    }

    /// Fits what only [rounds](super::newest) need into this `room`, and returns its weight.
    pub(in crate::actor) fn trim_owed(&mut self, room: usize) -> usize {
        let (mut own, mut rounds) = (0, Vec::new());
        for unread in self.all.current_mut().map(|(_, it)| &mut it.unread) {
            if own + unread.owed_bytes() > room {
                unread.end_round();
            }
            own += unread.owed_bytes();
            rounds.extend(Some(unread.round()).filter(|it| !it.is_empty()));
        }
        self.feed.newest.trim_owed(rounds, room - own);
        own + self.feed.newest.owed_bytes()
    }

    /// Asks the holders that may have missed all of a closed session whether they still repeat its join.
    pub(in crate::actor) fn ask_for_releases(
        &self,
        setup: &Setup,
        me: &Address,
        out: &mut Vec<Outgoing>,
    ) {
        for session in self.all.values().filter(|it| it.awaits_release(setup)) {
            session.tell(&self.feed, News::MayForget(setup.key.id_of(me)), out);
        }
    }

    /// Forgets sessions that were closed long ago, and asks silent holders for the open ones. Returns the turns of
    /// those that have expired or been revoked.
    ///
    /// One that is `joining` isn't forgotten, or that join would be admitted again.
    pub(in crate::actor) fn sweep(
        &mut self,
        setup: &Setup,
        me: &Address,
        joining: &BTreeSet<SessionId>,
        out: &mut Vec<Outgoing>,
    ) -> Vec<Input> {
        let (patience, mut inputs) = (setup.ms_of(setup.sweeps_to_expire), Vec::new());
        self.all
            .current()
            .values()
            .take(PREFETCHED_EVENTS)
            .for_each(|session| prefetch(&**session));
        self.all.retain(|&id, session| {
            session.silent_ms += setup.ms_of(1);
            let owes = session.unread.answer_bytes() > setup.tuning.credit.session_allowance_bytes;
            session.stalled_ms = if owes { session.stalled_ms + setup.ms_of(1) } else { 0 };
            session.remind_holder(&self.feed, setup.sweeps_to_attach, out);
            let silent = session.silent_ms;
            if !session.is_open() {
                return is_remembered(session, setup) || joining.contains(&id);
            }
            if session.contact == Contact::Attached && silent > patience / 2 {
                session.contact = Contact::Missed;
            }
            let is_overdue = |ms| ms > patience + setup.mail_lag_ms;
            if session.is_revoked(setup) {
                inputs.push(Input::Leave { session: id, why: revoked() });
            } else if matches!(session.attendance, Attendance::Away(ms) if is_overdue(ms)) {
                session.silent_ms = 0;
                inputs.push(Input::Leave { session: id, why: expired() });
            } else if session.contact == Contact::Missed
                && !session.is_away()
                && !session.is_deserted
            {
                let question = News::Missed(setup.key.id_of(me), session.holder.epoch);
                session.tell(&self.feed, question, out);
            }
            true
        });
        if self.all.is_empty() {
            *self = Self::default();
        }
        inputs
    }

    /// Whether time alone ends them all.
    pub(in crate::actor) fn only_wait_to_be_forgotten(&self) -> bool {
        self.all.current().is_empty() && !self.all.values().any(Session::is_unreleased)
    }

    /// Ages those of a tombstone that has slept for so many sweeps.
    pub(in crate::actor) fn age_closed(&mut self, setup: &Setup, sweeps: u32) {
        self.all.retain(|_, session| {
            session.silent_ms += if session.is_open() { 0 } else { setup.ms_of(sweeps) };
            session.is_open() || is_remembered(session, setup)
        });
    }
}

/// Whether a closed session must yet be kept.
fn is_remembered(session: &Session, setup: &Setup) -> bool {
    let patience = setup.ms_of(setup.sweeps_to_expire);
    // Its gateway's last word can be this much older than the end of its connection.
    let more = if session.is_last_news_owed() { patience / 2 } else { 0 };
    session.silent_ms <= patience + more || session.awaits_release(setup)
}

/// Whoever holds an old token must not use up the sessions of a good one.
fn counts_for_a_player(session: &Session) -> bool {
    session.is_open() && !session.rights.has_expired_token && !session.client.backend
}

pub(crate) fn expired() -> Failure {
    Failure::new(Code::Expired, "the session expired; join again")
}

#[cfg(test)]
mod tests {
    use decant_wire::Binding;

    use super::*;
    use crate::actor::clients::session::{Attachment, Holder};
    use crate::ids::AddressKey;
    use crate::mail::{Epoch, Wanted};

    /// Each tick sends 100 keys, of which three clients read about 5, 10 and 15. Returns how many keys each has had.
    fn keys_that_slow_clients_get(are_pushed: bool, room: usize, ticks: u8) -> Vec<usize> {
        let mut sessions = Sessions::default();
        let by = Holder { node: NodeId(1), epoch: Epoch { connection: 1, hops: 0 } };
        let mut readers = ["ann", "bob", "eve"].map(|subject| {
            let id = SessionId::of(subject, "phone");
            let client = (Client { subscribed: true, ..Client::default() }, Default::default());
            let session = Session::new(id, client, Binding(1), by, &sessions.feed);
            sessions.all.insert(id, Box::new(session));
            (id, 0, BTreeMap::new())
        });
        for tick in 0..ticks {
            for key in 0..100 {
                let body = [vec![key, tick], vec![0; 8000]].concat().into();
                let (message, live) = (Message { name: "unit".into(), body }, &mut Vec::new());
                let sink = &mut Sink::new(AddressKey(0), live, true);
                if are_pushed {
                    for (id, ..) in &readers {
                        sessions.push_newest(*id, (key.to_string(), message.clone()), sink);
                    }
                } else {
                    sessions.broadcast(Some(key.to_string()), message, sink);
                }
            }
            sessions.trim_feed();
            assert!(sessions.trim_owed(room) <= room);
            for (speed, (id, delivered, seen)) in (1..).zip(&mut readers) {
                let (wanted, mut out) = (Wanted::OneOrUpTo(speed * 42_000), Vec::new());
                sessions.hear(*id, *delivered);
                let attachment = Attachment { by, delivered: *delivered, wanted, window: 0 };
                sessions.with(*id, |it, feed| {
                    _ = it.attach(feed, attachment, Default::default(), &mut out)
                });
                for news in out {
                    if let Outgoing::ToGateway(_, Dispatch { to, news }) = news
                        && let News::Deliver(Delivery::Push(Message { body, .. })) = news
                    {
                        assert!(seen.insert(body[0], body[1]) < Some(body[1]), "a key went back");
                        *delivered = to[0].seq;
                        assert_eq!(*delivered, 100 * u64::from(body[1]) + u64::from(body[0]) + 1);
                    }
                }
            }
        }
        readers.iter().map(|(.., seen)| seen.len()).collect()
    }

    #[test]
    fn a_slow_client_gets_every_key_in_the_time_that_it_takes_to_read_each_once() {
        for are_pushed in [false, true] {
            assert_eq!(keys_that_slow_clients_get(are_pushed, 64 << 20, 20), [100; 3]);
        }
    }

    #[test]
    fn it_gets_every_broadcast_key_in_the_end_though_its_rounds_have_no_room() {
        assert_eq!(keys_that_slow_clients_get(false, 600_000, 250), [100; 3]);
    }

    #[test]
    fn a_closed_session_keeps_the_last_broadcast_of_a_key_from_before_its_close() {
        let (mut sessions, id) = (Sessions::default(), SessionId::of("ann", "phone"));
        let client = Client { subscribed: true, ..Client::default() };
        let holder = Holder { node: NodeId(1), epoch: Epoch { connection: 0, hops: 0 } };
        let session =
            Session::new(id, (client, Default::default()), Binding(1), holder, &sessions.feed);
        sessions.all.insert(id, Box::new(session));
        let score = |text: &'static str| Message { name: "score".into(), body: text.into() };
        let broadcast = |sessions: &mut Sessions, text| {
            let out = &mut Vec::new();
            sessions.broadcast(
                Some("a".into()),
                score(text),
                &mut Sink::new(AddressKey(0), out, true),
            );
        };

        ["0:1", "1:1"].into_iter().for_each(|text| broadcast(&mut sessions, text));
        sessions.close_all(&Failure::new(Code::Ended, "over"), &mut Vec::new());
        ["0:0", "1:0"].into_iter().for_each(|text| broadcast(&mut sessions, text));
        let unread = sessions.all[&id].unread.after(&sessions.feed, 0);
        assert_eq!(Vec::from_iter(unread), [(2, Delivery::Push(score("1:1")))]);

        sessions.with(id, |session, feed| session.unread.forget(feed, 2));
        sessions.trim_feed();
        assert_eq!(sessions.feed.bytes_from(0), 0);
    }
}
