//! An actor's streams of letters to and from other actors.
//!
//! A stream has a random id and counts from 1. When it has been idle for a while the sender says
//! goodbye on it, and both sides forget their counters; a later letter starts a new stream.
//!
//! A node that was frozen can hand on a copy of a letter after both have forgotten its stream. So an old copy opens
//! none. Its writer is asked for a new one, and sends that if the letter is still unacknowledged.
//!
//! A salvage can bring a sender back as it was before that goodbye. Its old letters then say from when
//! they are, and a receiver that may have forgotten their stream since then parks them for an operator.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use decant_wire::Address;
use serde::{Deserialize, Serialize};

use super::lost_counters::LostCounters;
use crate::actor::Setup;
use crate::api::tuning::actors::{LETTER_WINDOW_BYTES, SMALL_BACKLOG_BYTES};
use crate::ids::{ActorId, AddressKey, Range, StreamId};
use crate::mail::{Content, Letter, Mail, Originator, Outgoing, Repetition};
use crate::time::WallTime;
use crate::version::{Since, Version};

type OutletId = (ActorId, StreamId);

#[derive(Debug, Default, Serialize, Deserialize)]
pub(in crate::actor) struct Letters {
    inlets: BTreeMap<StreamId, Inlet>,
    outlets: BTreeMap<OutletId, Box<Outlet>>,
    /// When it last forgot a stream, or else had its first turn, before which an actor of its address may have.
    forgot_at: Option<WallTime>,
    pub(in crate::actor) lost: Since<21, LostCounters>,
    /// The weight of all unacknowledged letters.
    pub(in crate::actor) unacked_bytes: usize,
    /// Whether a stream has ended since the last snapshot, which would say its goodbye again.
    #[serde(skip)]
    pub(in crate::actor) ended_a_stream: bool,
    /// The sum of the outlets' doubted bytes, and for how many sweeps there have been any.
    #[serde(skip)]
    doubted: (usize, u32),
    /// The outlets whose backlogs aren't small.
    #[serde(skip)]
    large: BTreeSet<OutletId>,
    /// The latest time that it has heard of.
    #[serde(skip)]
    time: WallTime,
    #[serde(skip)]
    last_turn: WallTime,
    /// The cluster's version, as far as it has heard.
    #[serde(skip)]
    pub(in crate::actor) version: Version,
}

/// How much of an actor's letters a receiver may leave unacknowledged, before it is backlogged.
#[derive(Default)]
pub(crate) struct LetterRoom {
    pub(crate) usual: usize,
    /// The room at the `laggards`, which hold more than their share of the node's pool.
    pub(crate) least: usize,
    pub(crate) laggards: Vec<ActorId>,
}

/// A look at some of a writer's streams.
pub(crate) struct Walk {
    /// The stream to go on with, unless the last look has reached the end.
    pub(crate) next: Option<(ActorId, StreamId)>,
    /// How many more may be looked at.
    pub(crate) steps: usize,
}

/// Who sends, and where its mail goes.
pub(in crate::actor) struct Post<'a> {
    pub(in crate::actor) me: &'a Address,
    pub(in crate::actor) key: AddressKey,
    pub(in crate::actor) time: WallTime,
    pub(in crate::actor) version: Version,
    /// Until then, all its letters have come with its image.
    pub(in crate::actor) is_taken_over: bool,
    pub(in crate::actor) out: &'a mut Vec<Outgoing>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Inlet {
    /// The last letter that ran, and the last that is in the mailbox.
    ran: u64,
    #[serde(skip)]
    queued: u64,
    /// The sweeps' milliseconds since the goodbye. Until they are many, a late copy of a letter may still come.
    closed_ms: Option<u64>,
    /// Whether it began with a letter that may have run before, so that `ran` says nothing of the next.
    may_be_forgotten: bool,
}

#[derive(Debug, Serialize, Deserialize)]
struct Outlet {
    to: Address,
    acked: u64,
    unacked: VecDeque<(Content, Originator)>,
    unacked_bytes: usize,
    closed: bool,
    idle_sweeps: u32,
    /// Where the numbers jump: after so many of `unacked`, to this one. The letters after a jump
    /// wait until those before it are acknowledged.
    skips: Vec<(usize, u64)>,
    /// How many of `unacked` a salvage has brought back, and the time that it went back to.
    salvaged: (usize, WallTime),
    /// How many of `unacked` are on their way, and their weight.
    #[serde(skip)]
    in_flight: (usize, usize),
    /// Ticks since the receiver last acknowledged anything.
    #[serde(skip)]
    stalled_ticks: u32,
    /// The weight of the letters that came with the image, until the receiver has answered.
    /// Acknowledgements are not logged, so these may have run long ago.
    #[serde(skip)]
    doubted_bytes: usize,
    /// How many letters were written since the image was loaded.
    #[serde(skip)]
    written_since: usize,
    /// When its first letter was written. It is 0 if that was before the image's snapshot.
    #[serde(skip)]
    opened_at: WallTime,
}

impl Letters {
    pub(in crate::actor) fn is_empty(&self) -> bool {
        self.inlets.is_empty() && self.outlets.is_empty()
    }

    pub(in crate::actor) fn len(&self) -> usize {
        self.inlets.len() + self.outlets.len()
    }

    pub(in crate::actor) fn inlet_count(&self) -> usize {
        self.inlets.len()
    }

    pub(in crate::actor) fn has_outlets(&self) -> bool {
        !self.outlets.is_empty()
    }

    /// The least range with all its receivers.
    pub(in crate::actor) fn receivers(&self) -> Option<Range> {
        let (first, last) = self.outlets.first_key_value().zip(self.outlets.last_key_value())?;
        Some(Range { first: first.0.0, last: last.0.0 })
    }

    /// The receivers that have used up their room.
    pub(in crate::actor) fn backlogged(&self, room: &LetterRoom) -> Vec<Address> {
        if self.backlog_bytes() < room.least {
            return Vec::new();
        }
        let room_at = |to| if room.laggards.contains(to) { room.least } else { room.usual };
        let full = self.outlets.iter().filter(|(id, it)| it.backlog_bytes() >= room_at(&id.0));
        full.map(|(_, outlet)| outlet.to.clone()).collect()
    }

    pub(in crate::actor) fn large_backlogs(&self) -> impl Iterator<Item = (ActorId, usize)> {
        self.large.iter().map(|id| (id.0, self.outlets[id].backlog_bytes()))
    }

    pub(in crate::actor) fn backlog_bytes(&self) -> usize {
        self.unacked_bytes - self.doubted.0
    }

    /// Notes that all letters so far came with the image.
    pub(in crate::actor) fn doubt_all(&mut self) {
        for outlet in self.outlets.values_mut() {
            (outlet.doubted_bytes, outlet.written_since) = (outlet.unacked_bytes, 0);
        }
        self.doubted = (self.unacked_bytes, 0);
        self.large =
            self.outlets.iter().filter(|(_, it)| it.is_large()).map(|(id, _)| *id).collect();
    }

    /// A receiver that hasn't answered after `patience` sweeps really is behind.
    pub(in crate::actor) fn age_doubts(&mut self, patience: u32) {
        self.doubted.1 += u32::from(self.doubted.0 > 0);
        if self.doubted.1 > patience {
            self.outlets.values_mut().for_each(|outlet| outlet.doubted_bytes = 0);
            self.doubted = (0, 0);
        }
    }

    pub(in crate::actor) fn time(&self) -> WallTime {
        self.time
    }

    pub(in crate::actor) fn note_time(&mut self, time: WallTime) {
        self.time = self.time.max(time);
    }

    pub(in crate::actor) fn would_open_a_stream(&self, letter: &Letter) -> bool {
        !self.inlets.contains_key(&letter.stream) && letter.acked.checked_add(1) == Some(letter.seq)
    }

    /// Whether a letter is the next of its stream. One that ran already is acknowledged again.
    pub(in crate::actor) fn admit(&mut self, post: &mut Post, letter: &Letter) -> bool {
        if !self.inlets.contains_key(&letter.stream) {
            if matches!(letter.content, Content::Goodbye) {
                post.acknowledge(letter, letter.seq);
                return false;
            } else if letter.acked.checked_add(1) != Some(letter.seq) {
                return false;
            }
        }
        let inlet = self.inlets.entry(letter.stream).or_default();
        if letter.seq <= inlet.ran {
            post.acknowledge(letter, inlet.ran);
        }
        // The sender is ahead of `ran` only if an operator has accepted the loss of some of this
        // actor's turns.
        let last = inlet.queued.max(inlet.ran).max(letter.acked);
        let is_next = last.checked_add(1) == Some(letter.seq);
        if is_next {
            inlet.queued = letter.seq;
        }
        is_next
    }

    pub(in crate::actor) fn ran(&mut self, post: &mut Post, letter: &Letter) {
        let may_be_uncounted = self.may_be_uncounted(letter);
        let inlet = self.inlets.entry(letter.stream).or_default();
        // The letters after one that is surely new are new too.
        inlet.may_be_forgotten &= letter.salvaged_from.is_some();
        inlet.may_be_forgotten |= may_be_uncounted;
        inlet.ran = letter.seq;
        inlet.closed_ms = matches!(letter.content, Content::Goodbye).then_some(0);
        post.acknowledge(letter, letter.seq);
    }

    pub(in crate::actor) fn note_turn(&mut self, time: WallTime) {
        self.forgot_at.get_or_insert(time);
        self.last_turn = time;
    }

    /// Whether a salvage has brought the letter back, and its stream may have been forgotten since. That
    /// takes a `session_timeout` after the sender's last known turn. Half of it allows for the clocks.
    pub(in crate::actor) fn may_have_run(
        &self,
        letter: &Letter,
        now: WallTime,
        timeout: Duration,
    ) -> bool {
        let Some(since) = letter.salvaged_from else { return false };
        match self.inlets.get(&letter.stream).filter(|inlet| inlet.ran > 0) {
            Some(inlet) => inlet.may_be_forgotten,
            None => self.forgot_at.unwrap_or(now) > since + timeout / 2,
        }
    }

    /// Whether the letter may have run before the actor's counters were [lost](super::lost_counters).
    pub(in crate::actor) fn may_be_uncounted(&self, letter: &Letter) -> bool {
        let is_unsure = |inlet: &Inlet| inlet.ran == 0 || inlet.may_be_forgotten;
        self.lost.get().is_some_and(|it| it.may_have_counted(letter))
            && self.inlets.get(&letter.stream).is_none_or(is_unsure)
    }

    /// Spares the log what only an actor with lost counters needs.
    pub(in crate::actor) fn drop_needless_repetition(&self, letter: &mut Letter) {
        if self.lost.get().is_none() {
            letter.repetition = Since::default();
        }
    }

    pub(in crate::actor) fn note_may_have_run(&mut self, stream: StreamId) {
        self.inlets.entry(stream).and_modify(|inlet| inlet.may_be_forgotten = true);
    }

    /// Marks all letters so far as those of an actor that a salvage has taken back to `time`.
    pub(in crate::actor) fn salvage(&mut self, time: WallTime) {
        for outlet in self.outlets.values_mut().filter(|outlet| !outlet.closed) {
            let (count, earlier) = outlet.salvaged;
            outlet.salvaged = (outlet.unacked.len(), if count > 0 { earlier } else { time });
        }
    }

    /// Forgets which letters were in the mailbox, so that their resends are let in.
    pub(in crate::actor) fn forget_queued(&mut self) {
        self.inlets.retain(|_, inlet| inlet.ran > 0);
        self.inlets.values_mut().for_each(|inlet| inlet.queued = 0);
    }

    pub(in crate::actor) fn write(
        &mut self,
        post: &mut Post,
        to: Address,
        letter: (Content, Originator),
        random: &mut fastrand::Rng,
    ) {
        let receiver = post.key.id_of(&to);
        let id = self.open_stream(receiver).unwrap_or((receiver, StreamId(random.u64(..))));
        let outlet =
            self.outlets.entry(id).or_insert_with(|| Box::new(Outlet::new(to, self.last_turn)));
        outlet.idle_sweeps = 0;
        self.unacked_bytes += outlet.push(post, id, letter);
        self.large.extend(outlet.is_large().then_some(id));
    }

    /// Numbers all letters that are yet to be written from above `number`. The receivers may have
    /// run letters of turns that are lost, and would take new ones with the same numbers for
    /// repeats.
    pub(in crate::actor) fn skip_to(&mut self, number: u64) {
        for outlet in self.outlets.values_mut().filter(|outlet| !outlet.closed) {
            outlet.skips.push((outlet.unacked.len(), number));
            outlet.skip_if_due();
        }
    }

    pub(in crate::actor) fn close(&mut self, post: &mut Post, receiver: ActorId) {
        let Some(id) = self.open_stream(receiver) else { return };
        // All were acknowledged when this was logged, though a restored actor hasn't heard so.
        self.acknowledge(post, id, u64::MAX);
        if let Some(outlet) = self.outlets.get_mut(&id) {
            outlet.closed = true;
            self.unacked_bytes += outlet.push(post, id, (Content::Goodbye, Originator::default()));
        }
    }

    pub(in crate::actor) fn acknowledge(&mut self, post: &mut Post, id: OutletId, upto: u64) {
        let Some(outlet) = self.outlets.get_mut(&id) else { return };
        self.doubted.0 -= std::mem::take(&mut outlet.doubted_bytes);
        while outlet.acked < upto
            && let Some((content, _)) = outlet.unacked.pop_front()
        {
            let ((count, bytes), weight) = (outlet.in_flight, content.weight());
            outlet.in_flight = (count.saturating_sub(1), bytes.saturating_sub(weight));
            (outlet.acked, outlet.stalled_ticks) = (outlet.acked + 1, 0);
            outlet.unacked_bytes -= weight;
            self.unacked_bytes -= weight;
            outlet.salvaged.0 = outlet.salvaged.0.saturating_sub(1);
            outlet.skips.iter_mut().for_each(|(before, _)| *before -= 1);
            outlet.skip_if_due();
        }
        outlet.send(post, id);
        if !outlet.is_large() {
            self.large.remove(&id);
        }
        if outlet.closed && outlet.unacked.is_empty() {
            self.outlets.remove(&id);
            self.ended_a_stream = true;
        }
    }

    /// The last letter of a stream that has run or is in the mailbox.
    pub(in crate::actor) fn taken(&self, stream: StreamId) -> u64 {
        self.inlets.get(&stream).map_or(0, |inlet| inlet.queued.max(inlet.ran))
    }

    /// Tells a writer which of its letters have run, and from where to send again.
    pub(in crate::actor) fn call_back(
        &self,
        post: &mut Post,
        (writer, stream): (ActorId, StreamId),
    ) {
        let by = post.key.id_of(post.me);
        let ran = self.inlets.get(&stream).map(|it| Mail::LettersRan { by, stream, upto: it.ran });
        let wanted = Mail::LettersWanted { by, stream, after: self.taken(stream), at: post.time };
        post.out.extend(ran.into_iter().chain([wanted]).map(|it| Outgoing::ToActor(writer, it)));
    }

    /// Sends again the letters that follow this one.
    pub(in crate::actor) fn resend_after(&mut self, post: &mut Post, id: OutletId, after: u64) {
        let Some(outlet) = self.outlets.get_mut(&id) else { return };
        let count = after.saturating_sub(outlet.acked).min(outlet.in_flight.0 as u64) as usize;
        outlet.in_flight = (count, outlet.unacked.range(..count).map(|it| it.0.weight()).sum());
        outlet.send(post, id);
    }

    /// Sends again the unacknowledged letters to the receivers that `wanted` picks.
    pub(in crate::actor) fn resend(&mut self, post: &mut Post, wanted: impl Fn(ActorId) -> bool) {
        for (&id, outlet) in self.outlets.iter_mut().filter(|(id, _)| wanted(id.0)) {
            outlet.in_flight = (0, 0);
            outlet.send(post, id);
        }
    }

    /// Repeats the newest letter of each stream that `is_due` picks, given its receiver and its count
    /// of silent ticks. Silence mostly means that the receiver is slow, so the rest go only if it asks.
    pub(in crate::actor) fn probe(
        &mut self,
        post: &mut Post,
        walk: &mut Walk,
        mut is_due: impl FnMut(ActorId, &mut u32) -> bool,
    ) {
        let first = walk.next.take().map_or(Bound::Unbounded, Bound::Included);
        for (&id, outlet) in self.outlets.range_mut((first, Bound::Unbounded)) {
            if walk.steps == 0 {
                walk.next = Some(id);
                return;
            }
            walk.steps -= 1;
            if !outlet.unacked.is_empty() && is_due(id.0, &mut outlet.stalled_ticks) {
                match outlet.in_flight.0 {
                    0 => outlet.send(post, id),
                    _ => outlet.send_newest(post, id, true),
                }
            }
        }
    }

    /// Ages the closed streams by so many sweeps, and forgets them as late as a closed session.
    pub(in crate::actor) fn age_closed(&mut self, setup: &Setup, sweeps: u32, now: WallTime) {
        let known = self.inlets.len();
        self.inlets.retain(|_, inlet| {
            inlet.closed_ms.iter_mut().for_each(|ms| *ms += setup.ms_of(sweeps));
            inlet.closed_ms.is_none_or(|ms| ms <= setup.ms_of(setup.sweeps_to_expire))
        });
        if self.inlets.len() < known {
            self.forgot_at = self.forgot_at.max(Some(now));
        }
    }

    /// Ages the open streams by a sweep.
    pub(in crate::actor) fn sweep(&mut self) {
        if self.is_empty() {
            (self.inlets, self.outlets, self.large) = Default::default();
        }
        self.add_calm_sweeps(1);
    }

    /// The receivers of the open streams that have been idle for at least so many sweeps.
    pub(in crate::actor) fn receivers_idle_for(
        &self,
        sweeps: u32,
    ) -> impl Iterator<Item = ActorId> {
        let idle =
            self.outlets.iter().filter(move |(_, it)| it.idle_sweeps >= sweeps && !it.closed);
        idle.map(|((receiver, _), _)| *receiver)
    }

    /// Whether this stream leads to one of the game's actors, and not to one of Decant's own.
    pub(in crate::actor) fn leads_into_the_game(&self, id: OutletId) -> bool {
        self.outlets.get(&id).is_some_and(|it| !it.to.kind().starts_with(Address::RESERVED))
    }

    /// For how many sweeps nothing would change but the ages of the open streams.
    pub(in crate::actor) fn calm_sweeps(&self, idle_for: u32) -> u32 {
        if self.doubted.0 > 0 || self.inlets.values().any(|it| it.closed_ms.is_some()) {
            return 0;
        }
        let left = self.outlets.values().map(|it| idle_for.saturating_sub(it.idle_sweeps));
        left.min().unwrap_or(u32::MAX)
    }

    pub(in crate::actor) fn add_calm_sweeps(&mut self, sweeps: u32) {
        self.outlets.values_mut().for_each(|outlet| outlet.idle_sweeps += sweeps);
    }

    /// Whether there is an open stream to `receiver`, and all on it is acknowledged.
    pub(in crate::actor) fn can_close(&self, receiver: ActorId) -> bool {
        self.open_stream(receiver).is_some_and(|id| self.outlets[&id].unacked.is_empty())
    }

    fn open_stream(&self, receiver: ActorId) -> Option<OutletId> {
        let mut streams = self.outlets.range((receiver, StreamId(0))..=(receiver, StreamId(!0)));
        streams.find(|(_, outlet)| !outlet.closed).map(|(id, _)| *id)
    }
}

impl Outlet {
    fn new(to: Address, opened_at: WallTime) -> Self {
        Self {
            to,
            acked: 0,
            unacked: VecDeque::with_capacity(1),
            unacked_bytes: 0,
            closed: false,
            idle_sweeps: 0,
            skips: Vec::new(),
            salvaged: Default::default(),
            in_flight: (0, 0),
            stalled_ticks: 0,
            doubted_bytes: 0,
            written_since: 0,
            opened_at,
        }
    }

    fn is_large(&self) -> bool {
        self.unacked_bytes > SMALL_BACKLOG_BYTES
    }

    fn backlog_bytes(&self) -> usize {
        self.unacked_bytes - self.doubted_bytes
    }

    fn skip_if_due(&mut self) {
        for (_, number) in self.skips.extract_if(.., |(before, _)| *before == 0) {
            self.acked = self.acked.max(number);
        }
    }

    /// Adds a letter, and returns its weight.
    fn push(&mut self, post: &mut Post, id: OutletId, letter: (Content, Originator)) -> usize {
        let weight = letter.0.weight();
        self.unacked_bytes += weight;
        self.unacked.push_back(letter);
        self.written_since += 1;
        let sent = post.out.len();
        self.send(post, id);
        if self.in_flight.0 == self.unacked.len()
            && let Some(Outgoing::ToActor(_, Mail::Letter { letter, .. })) =
                post.out[sent..].last_mut()
        {
            letter.repetition = Since::default();
        }
        weight
    }

    /// Sends as many waiting letters as the window takes.
    fn send(&mut self, post: &mut Post, id: OutletId) {
        while self.in_flight.1 < LETTER_WINDOW_BYTES
            && self.skips.first().is_none_or(|(before, _)| self.in_flight.0 < *before)
            && let Some((content, _)) = self.unacked.get(self.in_flight.0)
        {
            self.in_flight = (self.in_flight.0 + 1, self.in_flight.1 + content.weight());
            self.send_newest(post, id, false);
        }
    }

    /// Sends the last of the letters that count as on their way.
    fn send_newest(&self, post: &mut Post, (receiver, stream): OutletId, is_probe: bool) {
        let (acked, seq) = (self.acked, self.acked + self.in_flight.0 as u64);
        let (content, originator) = self.unacked[self.in_flight.0 - 1].clone();
        let (from, (count, time)) = (post.me.clone(), self.salvaged);
        let salvaged_from = (self.in_flight.0 <= count).then_some(time);
        let written_since = if post.is_taken_over { self.written_since } else { 0 };
        let came_with_the_image = self.in_flight.0 + written_since <= self.unacked.len();
        let repetition = Repetition::new(self.opened_at, came_with_the_image);
        let letter = Letter {
            from,
            stream,
            seq,
            acked,
            content,
            originator,
            salvaged_from,
            repetition: Since::new(post.version, repetition),
            may_not_create: false,
        };
        let mail = Mail::Letter { to: self.to.clone(), letter, is_probe, made_at: Some(post.time) };
        post.out.push(Outgoing::ToActor(receiver, mail));
    }
}

impl Post<'_> {
    fn acknowledge(&mut self, letter: &Letter, upto: u64) {
        let mail = Mail::LettersRan { by: self.key.id_of(self.me), stream: letter.stream, upto };
        self.out.push(Outgoing::ToActor(self.key.id_of(&letter.from), mail));
    }
}

#[cfg(test)]
mod tests {
    use decant_wire::Message;

    use super::*;

    fn post<'a>(me: &'a Address, out: &'a mut Vec<Outgoing>) -> Post<'a> {
        let (key, time, version) = (AddressKey(0), WallTime(0), Version::NEWEST);
        Post { me, key, time, version, is_taken_over: true, out }
    }

    /// Writes letters with these names, and delivers all mail. Returns the names of those that ran.
    fn exchange(sender: &mut Letters, receiver: &mut Letters, names: &[&str]) -> Vec<String> {
        let (me, out) = (&"room/1".parse().unwrap(), &mut Vec::new());
        let (post, mut ran) = (&mut post(me, out), Vec::new());
        sender.resend(post, |_| true);
        for &name in names {
            let content = Content::Tell(
                Message { name: name.into(), body: Default::default() },
                Default::default(),
            );
            sender.write(
                post,
                me.clone(),
                (content, Originator::default()),
                &mut fastrand::Rng::with_seed(1),
            );
        }
        while !post.out.is_empty() {
            match post.out.remove(0) {
                Outgoing::ToActor(_, Mail::LettersRan { by, stream, upto }) => {
                    sender.acknowledge(post, (by, stream), upto);
                }
                Outgoing::ToActor(_, Mail::Letter { letter, .. })
                    if receiver.admit(post, &letter) =>
                {
                    receiver.ran(post, &letter);
                    let Content::Tell(message, _) = letter.content else { continue };
                    ran.push(message.name);
                }
                _ => {}
            }
        }
        ran
    }

    /// A sender with two letters that nobody has acknowledged.
    fn sender() -> Letters {
        let (me, out, mut sender) =
            (&"room/1".parse().unwrap(), &mut Vec::new(), Letters::default());
        for name in ["a", "b"] {
            let content = Content::Tell(
                Message { name: name.into(), body: Default::default() },
                Default::default(),
            );
            let post = &mut post(me, out);
            sender.write(
                post,
                me.clone(),
                (content, Originator::default()),
                &mut fastrand::Rng::with_seed(1),
            );
        }
        sender
    }

    #[test]
    fn new_letters_of_a_sender_that_went_back_are_not_taken_for_repeats() {
        let receiver = &mut Letters::default();
        assert_eq!(exchange(&mut sender(), receiver, &["lost"]), ["a", "b", "lost"]);
        let mut went_back = sender();
        went_back.skip_to(1000);
        assert_eq!(exchange(&mut went_back, receiver, &["c", "d"]), ["c", "d"]);
        assert_eq!(went_back.unacked_bytes, 0);
    }

    #[test]
    fn a_walk_over_many_streams_goes_on_where_it_has_stopped() {
        let (me, out, mut writer) =
            (&"room/1".parse().unwrap(), &mut Vec::new(), Letters::default());
        let post = &mut post(me, out);
        for number in 0..5 {
            let (to, letter) =
                (format!("hero/{number}"), (Content::Goodbye, Originator::default()));
            writer.write(post, to.parse().unwrap(), letter, &mut fastrand::Rng::with_seed(number));
        }
        let (mut walk, mut seen) = (Walk { next: None, steps: 0 }, BTreeSet::new());
        let counts = [(); 3].map(|()| {
            walk.steps = 2;
            writer.probe(post, &mut walk, |to, _| !seen.insert(to));
            seen.len()
        });
        assert_eq!((counts, walk.next), ([2, 4, 5], None));
    }

    #[test]
    fn they_do_not_overtake_its_old_letters() {
        let mut went_back = sender();
        went_back.skip_to(1000);
        went_back.skip_to(2000);
        assert_eq!(exchange(&mut went_back, &mut Letters::default(), &["c"]), ["a", "b", "c"]);
    }
}
