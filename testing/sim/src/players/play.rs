//! What players choose to do.

use std::collections::VecDeque;

use decant_wire::{Address, Channel};
use fastrand::Rng;

use super::{Open, plain};
use crate::agenda::{Micros, SECOND};
use crate::check::{ChannelLog, Heard, Verdict};
use crate::game::{Deed, LONG_TIMER_MS, Note, Occasion, Stamp, address};
use crate::plan::Bottleneck;
use crate::plan::{Plan, pick};
use crate::world::{Happening, World};

/// Leaves room for the numbers of one channel's messages.
const CHANNEL_NUMBERS: u64 = 1_000_000;

/// A player doesn't pile up more than this on a channel.
const MOST_WAITING: usize = 200;

/// A deed that is nested this deep writes to no other actor.
const WITHOUT_LETTERS: u8 = 3;

/// More than a piece of the log, or more than a node loads without a thread of its own.
fn large_size(rng: &mut Rng, plan: &Plan) -> u32 {
    let has_fast_moves = plan.config.bulk_bytes_per_second > 1 << 20;
    pick(rng, &[70_000, 300_000, if has_fast_moves { 1_200_000 } else { 70_000 }])
}

/// Makes an input of any sort whose turn fails: always, until it is mended, or in one version.
fn flawed_deed(rng: &mut Rng, plan: &Plan) -> Deed {
    let flaws = [Deed::Panic, Deed::Refuse, Deed::Bug, Deed::OnlyIn(1), Deed::OnlyIn(2)];
    let flaw = rng.choice(flaws).expect("there are flaws").into();
    let other = rng.u32(plan.numbers());
    match rng.u8(..7) {
        0 => Deed::Tell(other, flaw),
        1 => Deed::Ask(other, flaw),
        2 => Deed::Later(Occasion::Result, flaw),
        3 => Deed::Later(Occasion::AnswerOf(other), flaw),
        4 => Deed::Later(Occasion::ReturnFrom(other), flaw),
        5 => Deed::Later(Occasion::Timer { ms: pick(rng, &[1, 400, 1000]), repeats: false }, flaw),
        // Its handler is what cancels a repeating timer, so it must run in the end.
        _ => Deed::Later(Occasion::Timer { ms: 400, repeats: true }, Deed::Bug.into()),
    }
}

/// The handler that hangs, reached by any sort of input.
fn hanging_deed(rng: &mut Rng, plan: &Plan) -> Deed {
    let (hang, other) = (Deed::Hang.into(), rng.u32(plan.numbers()));
    match rng.u8(..8) {
        0 => Deed::Later(Occasion::Result, hang),
        1 => Deed::Later(Occasion::AnswerOf(other), hang),
        2 => Deed::Later(Occasion::Timer { ms: 30, repeats: false }, hang),
        3..5 => Deed::Tell(other, hang),
        _ => Deed::Hang,
    }
}

fn deed(rng: &mut Rng, plan: &Plan, depth: u8) -> Deed {
    let next = |rng: &mut Rng| Box::new(deed(rng, plan, depth + 1));
    match rng.u8(..if depth < WITHOUT_LETTERS { 100 } else { 60 }) {
        0 if plan.heavy => Deed::bulk(),
        1 if plan.heavy && rng.u8(..4) == 0 => Deed::Flood(rng.u32(plan.numbers())),
        2 if plan.heavy => Deed::Resize(large_size(rng, plan)),
        // Several large payloads are then on their way to a log at once.
        3 if plan.heavy && rng.bool() => {
            let mut resize = || {
                Box::new(Deed::Tell(
                    rng.u32(plan.numbers()),
                    Deed::Resize(large_size(rng, plan)).into(),
                ))
            };
            Deed::Both(resize(), resize())
        }
        4..7 if plan.flawed => flawed_deed(rng, plan),
        7..9 if plan.long_timers => {
            Deed::Timer { ms: pick(rng, &[2500, LONG_TIMER_MS]), repeats: false }
        }
        0..25 => Deed::Nothing,
        25..32 => Deed::Push,
        32..42 => Deed::Broadcast,
        42..47 => Deed::Timer { ms: pick(rng, &[1, 30, 400, 1000]), repeats: rng.u8(..3) == 0 },
        47..49 => Deed::CancelTimer,
        49..53 => Deed::Effect,
        53..55 => Deed::Resize(pick(rng, &[0, 0, 500, 20_000])),
        55 => Deed::Both(Deed::Kick.into(), Deed::Broadcast.into()),
        // Then no actor has an excuse for starting empty.
        56 | 57 if plan.is_ruinous() => Deed::Nothing,
        56 => Deed::End,
        57 => Deed::Both(Deed::Effect.into(), Deed::End.into()),
        58 => Deed::Refuse,
        59 => Deed::Panic,
        60..78 => Deed::Tell(rng.u32(plan.numbers()), next(rng)),
        78..92 => Deed::Ask(rng.u32(plan.numbers()), next(rng)),
        _ => {
            let first = Deed::Tell(rng.u32(plan.numbers()), next(rng));
            Deed::Both(Box::new(first), Box::new(Deed::Ask(rng.u32(plan.numbers()), next(rng))))
        }
    }
}

impl World {
    /// Joins, leaves or sends a burst, and does so again later while the storm lasts.
    pub(crate) fn play(&mut self, number: usize) -> Verdict {
        if !self.storming {
            return Ok(());
        }
        let think = self.rng.u64(..2 * self.plan.think);
        self.agenda.after(think, Happening::Play(number));
        self.close_idle_plain_client(number)?;
        let open = self.players.all[number].channels.iter();
        let usable = open.filter(|(_, open)| !open.leaving && open.waiting.len() < MOST_WAITING);
        let usable: Vec<Channel> = usable.map(|(channel, _)| *channel).collect();
        if usable.len() < self.rng.usize(1..=3) && self.players.all[number].channels.len() < 8 {
            let (actor, subscribe) = (address(self.rng.u32(self.plan.numbers())), self.rng.bool());
            let channel = self.join(number, actor, subscribe);
            if self.plan.watches && self.rng.u8(..4) > 0 {
                self.watch_view(number, channel);
            }
        } else if let Some(&channel) = self.rng.choice(&usable) {
            let depth = self.depth_of_deeds(number, channel);
            for _ in 0..pick(&mut self.rng, &[1, 1, 1, 1, 1, 2, 3, 12]) {
                let deed = match std::mem::take(&mut self.players.next_hangs) {
                    true => hanging_deed(&mut self.rng, &self.plan),
                    false => deed(&mut self.rng, &self.plan, depth),
                };
                let ask = self.rng.bool();
                self.say(number, channel, deed, ask);
            }
            if self.rng.u8(..40) == 0 {
                self.leave(number, channel);
            }
        }
        self.drive(number)
    }

    /// A letter has a real-time actor saved at once, so with many of them it would never be ahead.
    fn depth_of_deeds(&mut self, number: usize, channel: Channel) -> u8 {
        let log = &self.players.logs[self.players.all[number].channels[&channel].log];
        let is_real_time = self.plan.real_time.has(&log.actor);
        if is_real_time && self.rng.u8(..4) > 0 { WITHOUT_LETTERS } else { 0 }
    }

    /// A plain client has no timeouts, so its connection is closed for it once it is dead or done.
    fn close_idle_plain_client(&mut self, number: usize) -> Verdict {
        let player = &self.players.all[number];
        let connection = player.links.get(&plain::LINK).filter(|_| player.session.is_none());
        let done = !self.storming && player.channels.is_empty();
        if connection.copied().is_some_and(|id| done || self.is_dead(id)) {
            return self.player_lost(number, plain::LINK);
        }
        Ok(())
    }

    /// Without doors, a drain waits for the clients that can't hand over to leave by themselves.
    pub(crate) fn close_plain_clients(&mut self) -> Verdict {
        for number in 0..self.players.len() {
            if self.players.all[number].session.is_none() {
                self.player_lost(number, plain::LINK)?;
            }
        }
        Ok(())
    }

    pub(crate) fn join(&mut self, number: usize, actor: Address, subscribe: bool) -> Channel {
        let spent_excuses = self.history().excuses.spent(&actor);
        let (player, logs) = (&mut self.players.all[number], &mut self.players.logs);
        let channel = player.client.join(actor.clone(), subscribe);
        let open = Open {
            log: logs.len(),
            asked_last: false,
            leaving: false,
            waiting: VecDeque::new(),
            advanced_at: 0,
            unblocked_at: 0,
            delivered_at: 0,
            unsettled: Vec::new(),
            mirror: None,
        };
        player.channels.insert(channel, open);
        logs.push(ChannelLog {
            actor,
            player: number,
            present_at: self.agenda.now(),
            session: player.session.map(|session| session.with_channel(channel)),
            base: logs.len() as u64 * CHANNEL_NUMBERS,
            sent: Vec::new(),
            heard_before: Vec::new(),
            acknowledged: 0,
            heard: Vec::new(),
            failed: Vec::new(),
            closed: None,
            was_too_slow: false,
            spent_excuses,
        });
        channel
    }

    /// Whether a connection has room for only a message or two, and has one for an actor that may sleep.
    fn is_filled_for_a_sleeper(&self, number: usize) -> bool {
        let mut channels = self.players.all[number].channels.values();
        matches!(self.plan.bottleneck(), Some(Bottleneck::Connection))
            && channels
                .any(|it| !it.waiting.is_empty() && self.players.logs[it.log].acknowledged == 0)
    }

    pub(crate) fn say(&mut self, number: usize, channel: Channel, deed: Deed, ask: bool) {
        let is_behind_a_sleeper = self.is_filled_for_a_sleeper(number);
        let (now, player) = (self.now(), &mut self.players.all[number]);
        let open = player.channels.get_mut(&channel).expect("the channel is open");
        let log = &mut self.players.logs[open.log];
        open.waiting.push_back((now, log.acknowledged > 0 && !is_behind_a_sleeper));
        log.sent.push(deed.clone());
        log.heard_before.push(log.heard.len());
        let stamp = Stamp::Client(log.base + log.sent.len() as u64);
        player.client.send(channel, Note { stamp, deed }.message(), ask);
    }

    pub(crate) fn leave(&mut self, number: usize, channel: Channel) {
        let player = &mut self.players.all[number];
        let open = player.channels.get_mut(&channel).expect("the channel is open");
        if !std::mem::replace(&mut open.leaving, true) {
            player.client.leave(channel);
        }
    }

    /// Has every player ask a last question on each channel, and leave once it has the answer.
    pub(crate) fn wind_down(&mut self) -> Verdict {
        self.reap_connections();
        for number in 0..self.players.len() {
            self.player_returns(number)?;
            self.close_idle_plain_client(number)?;
            let channels: Vec<_> = self.players.all[number].channels.keys().copied().collect();
            for channel in channels {
                let open = self.players.all[number].channels.get_mut(&channel).expect("it is open");
                let log = &self.players.logs[open.log];
                let last = log.base + log.sent.len() as u64;
                let answer = log.heard.iter().rev().find_map(|it| match *it {
                    Heard::Answer { to, turn } if to == last => Some(turn),
                    _ => None,
                });
                if !open.leaving && !std::mem::replace(&mut open.asked_last, true) {
                    self.say(number, channel, Deed::Nothing, true);
                } else if let Some(answer) = answer
                    && (open.leaving || self.mirrors(number, channel, answer)?)
                {
                    self.leave(number, channel);
                }
            }
            self.drive(number)?;
        }
        Ok(())
    }

    /// Has a new player ask each actor once, so that all its committed turns are seen.
    pub(crate) fn ask_all(&mut self, actors: impl Iterator<Item = Address>) -> Verdict {
        for actor in actors {
            let number = self.add_player(false);
            self.join(number, actor, false);
        }
        self.wind_down()
    }

    /// The player's connections break, or it vanishes without a word, or it stops reading.
    pub(crate) fn trouble_player(&mut self, number: usize, span: Micros) -> Verdict {
        let (now, player) = (self.instant(number), &mut self.players.all[number]);
        let links: Vec<_> = player.links.iter().map(|(link, id)| (*link, *id)).collect();
        let choice = self.rng.u8(..3);
        if player.away || choice == 0 {
            return links.first().map_or(Ok(()), |(link, _)| self.player_lost(number, *link));
        }
        player.away = true;
        match player.client.library() {
            Some(_) if choice == 1 => self.player_vanishes(number),
            session => {
                session.into_iter().for_each(|session| session.set_reading(now, false));
                links.iter().for_each(|(_, id)| self.congest(*id, true));
            }
        }
        self.agenda.after(span.min(6 * SECOND), Happening::PlayerReturns(number));
        Ok(())
    }

    /// The player's node begins or ceases to doubt that it is there.
    pub(crate) fn doubt_player(&mut self, number: usize, is_in_doubt: bool) {
        let links = Vec::from_iter(self.players.all[number].links.values().copied());
        links.into_iter().for_each(|id| self.doubt(id, is_in_doubt));
    }

    /// Its library loses the network without a word, until the player returns.
    pub(crate) fn player_vanishes(&mut self, number: usize) {
        self.excuse_absence(number);
        let (now, player) = (self.instant(number), &mut self.players.all[number]);
        player.away = true;
        player.client.library().into_iter().for_each(|session| session.set_online(now, false));
        std::mem::take(&mut player.links).into_values().for_each(|id| self.abandon(id));
    }

    pub(crate) fn player_returns(&mut self, number: usize) -> Verdict {
        let (now, player) = (self.instant(number), &mut self.players.all[number]);
        if !std::mem::take(&mut player.away) {
            return Ok(());
        }
        if let Some(session) = player.client.library() {
            session.set_reading(now, true);
            session.set_online(now, true);
        }
        let links: Vec<_> = player.links.values().copied().collect();
        links.into_iter().for_each(|id| self.congest(id, false));
        self.excuse_absence(number);
        self.drive(number)
    }
}
