//! The clients of one generator, and the timetable of all that they do.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
    time::{Duration, Instant},
};

use decant_client::session::{Options, Session, Timing};
use decant_credentials::{Claims, Minter};
use fastrand::Rng;
use mio::event::Event;
use slab::Slab;

use super::{
    away::Away,
    client::{Client, Io, client_of},
    player::Player,
    records::micros,
    rhythm::Rhythm,
    shared::Shared,
    timetable::Timetable,
};
use crate::{
    clock::{self, NEVER, Time, seconds},
    game::{self, Key},
    workload::{Pace, Purpose, exponential},
};

pub(super) struct ClientPool {
    pub(super) shared: Shared,
    pub(super) io: Io,
    pub(super) minter: Minter,
    pub(super) timing: Timing,
    /// For each door, a list that starts with it.
    pub(super) doors: Vec<Arc<[Arc<str>]>>,
    /// For each `[[clients]]` block.
    pub(super) paces: Vec<Pace>,
    /// For each `[[actors]]` block.
    pub(super) away: Vec<Away>,
    /// When the warm-up began.
    pub(super) started_at: Option<Time>,
    pub(super) roster: Roster,
}

#[derive(Default)]
pub(super) struct Roster {
    members: Slab<Member>,
    /// What players do, and apart from that what their libraries do. Many dials can be due at once, and
    /// no player's message may wait behind those of other clients.
    timetables: [Timetable<Appointment>; 2],
    /// The newest client in each slot.
    by_slot: HashMap<u32, usize>,
    by_joined_slot: BTreeSet<(u32, usize)>,
    pub(super) logging_in: usize,
}

struct Member {
    client: Client,
    random: Rng,
    /// When it was to log in, until it has.
    login_due: Option<Time>,
    rhythm: Option<Rhythm>,
    /// The earliest `Duty::Session` in the timetable.
    session_due: Time,
    /// When its session next needs that. An answer puts it off, so most such duties come too early.
    deadline: Time,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Appointment {
    key: Key,
    index: u32,
    duty: Duty,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Duty {
    Session,
    Play,
    Probe,
    Stall,
    Read,
    ComeBack,
    LogOut,
}

impl Roster {
    pub(super) fn len(&self) -> usize {
        self.members.len()
    }

    pub(super) fn indices(&self) -> Vec<usize> {
        self.members.iter().map(|(index, _)| index).collect()
    }

    pub(super) fn unanswered(&self) -> usize {
        self.members.iter().map(|(_, member)| member.client.player.unanswered()).sum()
    }

    /// Describes each client that waits for the cluster.
    pub(super) fn waits(&self) -> impl Iterator<Item = String> {
        self.members.iter().filter_map(|(_, member)| member.client.describe_wait())
    }

    pub(super) fn next_due(&self) -> Time {
        self.timetables.iter().map(Timetable::next_due).fold(NEVER, Time::min)
    }

    fn in_slot(&self, slot: u32) -> Option<usize> {
        self.by_slot.get(&slot).copied()
    }

    fn plan_session(&mut self, index: usize) {
        let Member { session_due, deadline, .. } = &mut self.members[index];
        let deadline = *deadline;
        if deadline < *session_due {
            *session_due = deadline;
            self.plan(deadline, index, Duty::Session);
        }
    }

    fn plan(&mut self, due: Time, index: usize, duty: Duty) {
        let (key, index) = (self.members[index].client.player.key, index as u32);
        let may_dial = matches!(duty, Duty::Session | Duty::ComeBack);
        self.timetables[usize::from(may_dial)].add(due, Appointment { key, index, duty });
    }
}

impl ClientPool {
    pub(super) fn log_in(&mut self, key: Key, due: Time) {
        let population = &self.shared.population;
        let own = match population.seat(key).returns_from {
            Some(block) => self.away[block].take(key).map(|slot| population.actor(slot, 0)),
            None => Some(key),
        };
        let Some(own) = own else { return };
        let mut random = self.shared.population.draws.of(Purpose::Client, [key.0]);
        let actors = game::actors_of(&self.shared.population.workload);
        let claims = Claims::new(key.address().key(), actors, Duration::from_secs(7 * 86_400));
        let options = Options {
            name: format!("{:x}", random.u64(..)),
            token: self.minter.mint(&claims),
            doors: self.doors[random.usize(..self.doors.len())].clone(),
            seed: random.u64(..),
            timing: self.timing,
        };
        let mut session = Session::new(Instant::now(), options);
        let player = Player::log_in(key, own, due, &mut session, &mut self.shared);
        let index = self.roster.members.vacant_key();
        self.roster.by_slot.insert(key.slot(), index);
        self.roster.by_joined_slot.insert((player.seat.joins, index));
        self.roster.logging_in += 1;
        let client = Client::new(index, session, player);
        let member = Member {
            client,
            random,
            login_due: Some(due),
            rhythm: None,
            session_due: NEVER,
            deadline: NEVER,
        };
        self.roster.members.insert(member);
        self.with(index, |_, _, _| {});
    }

    /// Does something with a client, if it is still here, and then all that follows from that.
    pub(super) fn with(
        &mut self,
        index: usize,
        act: impl FnOnce(&mut Client, &mut Io, &mut Shared),
    ) {
        let Some(member) = self.roster.members.get_mut(index) else { return };
        act(&mut member.client, &mut self.io, &mut self.shared);
        member.client.pump(&mut self.io, &mut self.shared);
        if member.client.player.has_left() || member.client.has_failed {
            return self.remove(index);
        }
        let can_play = member.client.player.can_play();
        if let Some(due) = member.login_due.take_if(|_| can_play) {
            self.roster.logging_in -= 1;
            if self.shared.is_timed(due) && member.client.player.seat.returns_from.is_none() {
                self.shared.records.logins_us.push(micros(clock::now().since(due)));
            }
        }
        let needs_rhythm = can_play && member.rhythm.is_none();
        let deadline = member.client.session.deadline().map_or(NEVER, clock::of);
        member.deadline = deadline;
        self.roster.plan_session(index);
        if let Some(started_at) = self.started_at.filter(|_| needs_rhythm) {
            self.start_playing(index, started_at);
        }
    }

    pub(super) fn handle_socket(&mut self, event: &Event) {
        let (index, link) = client_of(event.token());
        let is_over = event.is_read_closed() || event.is_error();
        self.with(index, |client, io, shared| {
            if event.is_readable() || is_over {
                client.receive(link, is_over, io, shared);
            }
        });
    }

    /// Does the first thing in each timetable if it is due, and returns whether any was.
    pub(super) fn do_next_duties(&mut self) -> bool {
        let now = clock::now();
        self.do_next_in(0, now) | self.do_next_in(1, now)
    }

    /// Does what players have due, as far as that takes no longer than a handshake.
    pub(super) fn keep_playing(&mut self) {
        const MOST_AT_ONCE: usize = 16;
        let now = clock::now();
        (0..MOST_AT_ONCE).take_while(|_| self.do_next_in(0, now)).count();
    }

    fn do_next_in(&mut self, timetable: usize, now: Time) -> bool {
        let first = self.roster.timetables[timetable].take_due(now);
        let Some((due, Appointment { key, index, duty })) = first else { return false };
        let index = index as usize;
        let is_here = self.roster.members.get(index).is_some_and(|m| m.client.player.key == key);
        let is_over = due >= self.shared.timed_until
            && !matches!(duty, Duty::Session | Duty::Read | Duty::ComeBack);
        if is_here && !is_over {
            self.do_duty(due, index, key, duty);
        }
        true
    }

    /// Has the members of a retired actor go over to the next.
    pub(super) fn retire(&mut self, actor: Key) {
        self.shared.retire(actor);
        let members =
            self.roster.by_joined_slot.range((actor.slot(), 0)..=(actor.slot(), usize::MAX));
        for (_, index) in members.copied().collect::<Vec<_>>() {
            self.with(index, |client, _, shared| client.player.enter(&mut client.session, shared));
        }
    }

    /// Takes the client in a slot offline for a while.
    pub(super) fn vanish(&mut self, slot: u32, until: Time, is_silent: bool) {
        if let Some(index) = self.roster.in_slot(slot) {
            self.roster.plan(until, index, Duty::ComeBack);
            self.with(index, |client, io, shared| client.vanish(is_silent, io, shared));
        }
    }

    pub(super) fn remove(&mut self, index: usize) {
        let Member { client: Client { player, .. }, login_due, .. } =
            self.roster.members.remove(index);
        self.roster.logging_in -= usize::from(login_due.is_some());
        self.roster.by_joined_slot.remove(&(player.seat.joins, index));
        if self.roster.in_slot(player.key.slot()) == Some(index) {
            self.roster.by_slot.remove(&player.key.slot());
        }
        // A player whose client never got its last answer may still have messages on the way.
        let freed = player.seat.returns_from.filter(|_| player.has_left());
        let next = freed.and_then(|block| self.away[block].give_back(player.actor.slot()));
        player.end(&mut self.shared);
        if let Some(client) = next.filter(|_| clock::now() < self.shared.timed_until) {
            self.log_in(client, clock::now());
        }
    }

    fn do_duty(&mut self, due: Time, index: usize, key: Key, duty: Duty) {
        let member = &mut self.roster.members[index];
        let seat = member.client.player.seat;
        let stall_s = self.shared.population.workload.clients[seat.block].stall_s;
        match duty {
            Duty::Session if due == member.session_due => {
                member.session_due = NEVER;
                match member.deadline > due {
                    true => self.roster.plan_session(index),
                    false => self.with(index, Client::handle_timeout),
                }
            }
            Duty::Play | Duty::Probe if member.client.player.can_play() => {
                match duty {
                    Duty::Play => self.plan_play(index),
                    _ => self.roster.plan(due + seconds(1.0 / seat.probe_rate), index, duty),
                }
                self.with(index, |client, _, shared| {
                    client.player.play(due, &mut client.session, shared)
                });
            }
            Duty::Stall => {
                self.roster.plan(due + seconds(stall_s), index, Duty::Read);
                self.roster.plan(due + seconds(4.0 * stall_s), index, Duty::Stall);
                self.with(index, |client, io, shared| client.stall(true, io, shared));
            }
            Duty::Read => self.with(index, |client, io, shared| client.stall(false, io, shared)),
            Duty::ComeBack => self.with(index, |client, _, _| client.come_back()),
            Duty::LogOut => {
                self.with(index, |client, _, _| client.player.log_out(false, &mut client.session));
                self.log_in(key.next(), due);
            }
            Duty::Session | Duty::Play | Duty::Probe => {}
        }
    }

    fn start_playing(&mut self, index: usize, started_at: Time) {
        let now = clock::now().max(started_at);
        let Member { client, random, rhythm, .. } = &mut self.roster.members[index];
        let seat = client.player.seat;
        let block = &self.shared.population.workload.clients[seat.block];
        let now_s = now.since(started_at).as_secs_f64();
        *rhythm = Some(Rhythm::new(block, seat.rate, &self.paces[seat.block], now_s));
        let firsts = [
            (seat.probe_rate > 0.0, random.f64() / seat.probe_rate, Duty::Probe),
            (block.stall_s > 0.0, random.f64() * 4.0 * block.stall_s, Duty::Stall),
            (block.stay_s > 0.0, exponential(random) * block.stay_s, Duty::LogOut),
        ];
        for (_, wait_s, duty) in firsts.into_iter().filter(|(is_wanted, ..)| *is_wanted) {
            self.roster.plan(now + seconds(wait_s), index, duty);
        }
        self.plan_play(index);
    }

    fn plan_play(&mut self, index: usize) {
        let Member { client, random, rhythm, .. } = &mut self.roster.members[index];
        let pace = &self.paces[client.player.seat.block];
        let due_s = rhythm.as_mut().and_then(|rhythm| rhythm.next(pace, random));
        if let (Some(due_s), Some(started_at)) = (due_s, self.started_at) {
            self.roster.plan(started_at + seconds(due_s), index, Duty::Play);
        }
    }
}
