//! Players: clients that play the game at random, and write down what they send and get.

mod client;
mod mirrors;
mod plain;
mod play;
mod shown;

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use decant_client::session::{Event, Link, Options, Session, Timing};
use decant_core::api::access::Buckets;
use decant_core::api::tuning::actors::LAST_FAILURES;
use decant_core::ids::SessionId;
use decant_wire::{Channel, Code, Delivery, DoorFrame, Failure};

use self::client::Client;
use self::plain::Plain;
use self::shown::tells_of_a_rewind;
use crate::agenda::{Micros, SECOND};
use crate::check::{ChannelLog, Heard, Verdict, ensure};
use crate::game::{Deed, Note, Stamp, has_seats};
use crate::plan::Bottleneck;
use crate::world::{BALANCER, FlowId, Happening, Trace, World};

/// The longest that a message may wait when nothing that it needs fails.
const GENTLE_WAIT: Micros = 3 * SECOND;

pub(crate) struct Players {
    all: Vec<Player>,
    /// Every channel that was ever opened.
    pub(crate) logs: Vec<ChannelLog>,
    /// The library's clock at the start. Only differences from it matter.
    origin: Instant,
    /// Whether the next message is one whose handler never returns.
    pub(crate) next_hangs: bool,
    /// How many there were when the run's end took every node's power. Some were still connected.
    pub(crate) before_blackout: usize,
    /// In a story, whether the tokens of new connections cover no actor.
    pub(crate) have_narrow_tokens: bool,
}

struct Player {
    client: Client,
    session: Option<SessionId>,
    links: BTreeMap<Link, FlowId>,
    channels: BTreeMap<Channel, Open>,
    timeout_at: Micros,
    away: bool,
    /// What its device's clocks have left out.
    slept: Micros,
    /// Whether a node has cut one of its connections.
    was_cut: bool,
    /// When it last lost a connection, or was gone or didn't read.
    troubled_at: Micros,
    /// When a message of any of its channels was last acknowledged.
    advanced_at: Micros,
    /// The last such time at which its node didn't read its socket, so that all channels waited.
    held_at: Micros,
    /// The views that it has got, against its rate of deliveries, and until when they have overdrawn that.
    viewed: Buckets,
    over_its_rate_until: Micros,
}

/// A channel that has not been closed.
struct Open {
    log: usize,
    asked_last: bool,
    leaving: bool,
    /// When each unacknowledged message was sent, and whether its actor was known to be awake.
    waiting: VecDeque<(Micros, bool)>,
    /// When one was last acknowledged.
    advanced_at: Micros,
    /// When it last heard of a rewind, or of a failure through a narrow window. No acknowledgement
    /// may overtake either, however many deliveries are before it. Without a quota, no ask overtakes an answer either.
    unblocked_at: Micros,
    delivered_at: Micros,
    /// The answers that a real-time actor may still take back, each with the number of its ask.
    unsettled: Vec<(u64, Stamp)>,
    mirror: Option<mirrors::Mirror>,
}

impl Players {
    pub(crate) fn new() -> Self {
        Self {
            all: Vec::new(),
            logs: Vec::new(),
            origin: Instant::now(),
            next_hangs: false,
            before_blackout: 0,
            have_narrow_tokens: false,
        }
    }

    pub(crate) fn note_cut(&mut self, player: usize) {
        self.all[player].was_cut = true;
    }

    pub(crate) fn was_cut(&self, player: usize) -> bool {
        self.all[player].was_cut
    }

    pub(crate) fn was_troubled_since(&self, player: usize, since: Micros) -> bool {
        self.all[player].away || self.all[player].troubled_at >= since
    }

    pub(crate) fn len(&self) -> usize {
        self.all.len()
    }

    /// The channels that are still open.
    pub(crate) fn open(&self) -> impl Iterator<Item = &ChannelLog> {
        self.all.iter().flat_map(|player| player.channels.values()).map(|open| &self.logs[open.log])
    }
}

impl World {
    /// The clock of this player's library.
    fn instant(&self, player: usize) -> Instant {
        self.players.origin + Duration::from_micros(self.now() - self.players.all[player].slept)
    }

    pub(crate) fn add_player(&mut self, plain: bool) -> usize {
        let player = self.new_player(self.players.len(), plain);
        self.players.all.push(player);
        self.players.len() - 1
    }

    #[cfg(test)]
    pub(crate) fn add_plain_player_at(&mut self, host: crate::world::Host) -> usize {
        self.add_plain_player_as(format!("p{}", self.players.len()), host)
    }

    #[cfg(test)]
    pub(crate) fn add_plain_player_as(
        &mut self,
        subject: String,
        host: crate::world::Host,
    ) -> usize {
        self.add_plain_player_through(subject, &crate::world::name(host))
    }

    #[cfg(test)]
    pub(crate) fn add_plain_player_through(&mut self, subject: String, url: &str) -> usize {
        let number = self.add_player(true);
        self.players.all[number].client = Client::Plain(Plain::new(subject, url));
        self.drive(number).expect("it has only dialled");
        number
    }

    fn new_player(&mut self, number: usize, plain: bool) -> Player {
        // A restored cluster refuses the sessions that its backup has.
        let is_restored = self.history().restored_from.is_some();
        let token = format!("{}{number}", if is_restored { "q" } else { "p" });
        let session = (!plain).then(|| SessionId::of(&token, "session"));
        let client = if plain {
            Client::Plain(Plain::new(token, BALANCER))
        } else {
            let (name, seed, timing) = ("session".into(), self.rng.u64(..), Timing::default());
            let options = Options { name, token, doors: [BALANCER.into()].into(), seed, timing };
            Client::Library(Box::new(Session::new(
                self.players.origin + Duration::from_micros(self.now()),
                options,
            )))
        };
        let (links, channels) = (BTreeMap::new(), BTreeMap::new());
        let timeout_at = Micros::MAX;
        Player {
            client,
            session,
            links,
            channels,
            timeout_at,
            away: false,
            slept: 0,
            was_cut: false,
            troubled_at: 0,
            advanced_at: 0,
            held_at: 0,
            viewed: Buckets::default(),
            over_its_rate_until: 0,
        }
    }

    /// Its channels are over without a word. While the storm lasts, the player dials anew.
    fn forget_plain_client(&mut self, number: usize) {
        // Its gateway tells their actors only once, and a move may lose that.
        for open in std::mem::take(&mut self.players.all[number].channels).into_values() {
            self.players.logs[open.log].present_at = 0;
        }
        if self.storming {
            self.players.all[number] = self.new_player(number, true);
        }
    }

    /// Whether it has ever joined an actor that has seats. Its node may not know yet that it has left.
    pub(crate) fn may_have_a_seat(&self, player: usize) -> bool {
        let mut logs = self.players.logs.iter().filter(|it| it.player == player);
        self.plan.seats != [0; 2] && logs.any(|it| has_seats(&it.actor))
    }

    pub(crate) fn excuse_absence(&mut self, player: usize) {
        self.players.all[player].troubled_at = self.now();
    }

    pub(crate) fn player_connected(&mut self, player: usize, link: Link) -> Verdict {
        let now = self.instant(player);
        self.players.all[player].client.connected(now, link);
        self.drive(player)
    }

    pub(crate) fn player_hears(&mut self, player: usize, link: Link, frame: DoorFrame) -> Verdict {
        let now = self.instant(player);
        self.players.all[player].client.hear(now, link, frame);
        self.drive(player)
    }

    pub(crate) fn player_lost(&mut self, player: usize, link: Link) -> Verdict {
        let now = self.instant(player);
        if let Some(connection) = self.players.all[player].links.remove(&link) {
            self.write(connection, None);
        }
        self.players.all[player].client.lose(now, link);
        self.drive(player)
    }

    pub(crate) fn player_timeout(&mut self, number: usize) -> Verdict {
        let (time, now) = (self.now(), self.instant(number));
        let player = &mut self.players.all[number];
        if let Some(session) = player.client.library().filter(|_| player.timeout_at <= time) {
            player.timeout_at = Micros::MAX;
            session.handle_timeout(now);
            self.drive(number)?;
        }
        Ok(())
    }

    /// Does what the client asks for.
    pub(crate) fn drive(&mut self, number: usize) -> Verdict {
        let now = self.instant(number);
        while let Some(event) = self.players.all[number].client.poll_event() {
            if self.trace >= Trace::Turns {
                self.note(|| format!("p{number} {event:?}"));
            }
            self.on_event(number, event)?;
        }
        while let Some((link, frame)) = self.players.all[number].client.poll_frame(now) {
            if let Some(&connection) = self.players.all[number].links.get(&link) {
                self.write_frame(connection, frame)?;
            }
        }
        let player = &mut self.players.all[number];
        if let Some(deadline) = player.client.library().and_then(|session| session.deadline()) {
            let at =
                (deadline - self.players.origin).as_nanos().div_ceil(1000) as Micros + player.slept;
            if at < player.timeout_at {
                player.timeout_at = at;
                self.agenda.at(at, Happening::PlayerTimeout(number));
            }
        }
        Ok(())
    }

    fn on_event(&mut self, number: usize, event: Event) -> Verdict {
        match event {
            Event::Dial { link, url } => {
                let connection = self.connect(number, link, &url);
                self.players.all[number].links.insert(link, connection);
            }
            Event::Hangup { link } => {
                // A library leaves the connection that sent it to its seat, once it has the next.
                let links = &self.players.all[number].links;
                let takes_seat = links.get(&link).is_some_and(|it| self.is_sent_to_a_seat(*it))
                    && links.keys().any(|it| *it > link);
                if let Some(connection) = self.players.all[number].links.remove(&link) {
                    self.write(connection, None);
                }
                // A library dials beside a connection that its door doesn't read, and drops that spare.
                let mut older = self.players.all[number].links.range(..link);
                let was_spare = older.any(|(_, flow)| self.is_unread(*flow));
                let broke = self.storming && self.plan.keeps_sockets() && !was_spare && !takes_seat;
                ensure!(!broke, Undisturbed, "p{number}'s connection through a door ended");
                if self.players.all[number].session.is_none() {
                    self.forget_plain_client(number);
                }
            }
            Event::Disconnected { silent, .. } => {
                self.excuse_absence(number);
                let lost_its_node = number < self.players.before_blackout;
                let left_a_live_node = silent && self.plan.spares_nodes() && !lost_its_node;
                ensure!(!left_a_live_node, Undisturbed, "p{number} left a node for being slow");
                ensure!(!self.plan.is_gentle(), Undisturbed, "p{number} lost its connection");
            }
            Event::Acked { channel, ack } => self.on_ack(number, channel, ack)?,
            Event::Delivered { channel, delivery, .. } => {
                self.on_delivery(number, channel, delivery)?
            }
            Event::Viewed { channel, whole, body } => {
                self.on_view(number, channel, whole, &body)?
            }
            Event::Stale { channel, why } => self.on_stale(number, channel, &why)?,
            Event::Closed { channel, ack, why } => self.on_close(number, channel, ack, &why)?,
            Event::Failed(why) => ensure!(false, Undisturbed, "p{number}'s session failed: {why}"),
            Event::Connected { .. } | Event::Moved { .. } | Event::Joined { .. } => {}
            Event::Expiring { .. } | Event::Renewed | Event::RenewFailed(_) => {}
        }
        Ok(())
    }

    /// Until then the channel's messages may have waited behind others, or for their player's rate.
    fn queued_until(&self, number: usize, channel: Channel) -> Micros {
        let player = &self.players.all[number];
        let behind_others = match (self.plan.bottleneck(), player.channels.get(&channel)) {
            (Some(Bottleneck::Connection), _) => player.advanced_at,
            (Some(Bottleneck::Channel), Some(open)) => open.advanced_at.max(player.held_at),
            _ => 0,
        };
        behind_others.max(player.over_its_rate_until.min(self.now()))
    }

    fn on_ack(&mut self, number: usize, channel: Channel, ack: u64) -> Verdict {
        let queued_until = self.queued_until(number, channel);
        let is_held = self.players.all[number].links.values().any(|flow| self.is_unread(*flow));
        let (now, player) = (self.now(), &mut self.players.all[number]);
        let Some(open) = player.channels.get_mut(&channel) else { return Ok(()) };
        let log = &mut self.players.logs[open.log];
        ensure!(ack <= log.sent.len() as u64, OnceInOrder, "p{number} got ack {ack} too early");
        for (sent_at, was_awake) in
            open.waiting.drain(..ack.saturating_sub(log.acknowledged) as usize)
        {
            log.present_at = log.present_at.max(sent_at);
            let waited = now - sent_at.max(queued_until).max(open.unblocked_at);
            (open.advanced_at, player.advanced_at) = (now, now);
            player.held_at = if is_held { now } else { player.held_at };
            let is_in_time = waited < GENTLE_WAIT || !self.plan.is_prompt(was_awake);
            ensure!(is_in_time, Undisturbed, "p{number} waited {waited} us for {}", log.actor);
        }
        if ack > log.acknowledged {
            log.acknowledged = ack;
            self.advance_those_behind(number, channel)?;
        }
        self.settle_answers(number, channel, ack)
    }

    /// A channel's progress is also that of the player's others which wait for its credit.
    fn advance_those_behind(&mut self, number: usize, channel: Channel) -> Verdict {
        let (now, flows) = (self.now(), self.players.all[number].links.values());
        for other in Vec::from_iter(flows.flat_map(|it| self.waiting_for_credit_of(*it, channel))) {
            self.check_wait_so_far(number, other)?;
            self.players.all[number].channels.entry(other).and_modify(|it| it.advanced_at = now);
        }
        Ok(())
    }

    fn on_delivery(&mut self, number: usize, channel: Channel, delivery: Delivery) -> Verdict {
        let open = self.players.all[number].channels.get(&channel);
        ensure!(open.is_some(), OnceInOrder, "p{number} got a delivery on closed {channel:?}");
        let index = open.expect("just checked").log;
        self.check_pause_in_deliveries(number, channel)?;
        let is_blocking = match delivery {
            Delivery::Failed { .. } => true,
            Delivery::Answer { .. } => self.plan.config.tuning.credit.quota_bytes == 0,
            Delivery::Push(_) | Delivery::Rewound { .. } => false,
        };
        if is_blocking && self.plan.delivers_one_at_a_time() {
            if matches!(delivery, Delivery::Answer { .. }) {
                self.check_wait_so_far(number, channel)?;
            }
            let now = self.now();
            let open = self.players.all[number].channels.get_mut(&channel);
            open.expect("just checked").unblocked_at = now;
        }
        let log = &mut self.players.logs[index];
        let (turn, to) = match delivery {
            Delivery::Answer { to, body } => (Note::read(&body).stamp, Some(to)),
            Delivery::Push(message) => (Note::read(&message.body).stamp, None),
            Delivery::Failed { to, .. } => {
                log.failed.push(log.base + to);
                return Ok(());
            }
            Delivery::Rewound { ran } => {
                ensure!(log.session.is_some(), Rewinds, "a plain client's {log} was left open");
                return self.on_rewind(number, channel, ran);
            }
        };
        log.heard
            .push(to.map_or(Heard::Push(turn), |to| Heard::Answer { to: log.base + to, turn }));
        if !self.plan.real_time.has(&log.actor) {
            return self.history().see(turn);
        }
        // An acknowledgement says nothing of an answer that a later turn gave.
        let to = to.filter(|to| !matches!(log.sent[*to as usize - 1], Deed::AnswerAfter { .. }));
        let acknowledged = log.acknowledged;
        let open = self.players.all[number].channels.get_mut(&channel).expect("just checked");
        open.unsettled.extend(to.map(|to| (to, turn)));
        self.settle_answers(number, channel, acknowledged)
    }

    fn on_close(&mut self, number: usize, channel: Channel, ack: u64, why: &Failure) -> Verdict {
        let Some(open) = self.players.all[number].channels.get(&channel) else { return Ok(()) };
        let (index, config) = (open.log, &self.plan.config);
        let has_small_backlogs = config.retention_bytes < 1 << 20 || config.memory_bytes < 64 << 20;
        // Each reason for a close as too slow says what was left unread.
        let has_lost_failures = why.code == Code::Expired
            && why.reason.contains("unread")
            && why.reason.ends_with("; failures were dropped");
        // Of all that can leave a join in doubt, only a halt names its actor first.
        let is_halt = why.code == Code::Expired
            && why.reason.starts_with(&format!("{}: ", self.players.logs[index].actor))
            && why.reason.ends_with("; an earlier copy of this join may be admitted");
        let why = &Failure { code: if is_halt { Code::Halted } else { why.code }, ..why.clone() };
        let excused = match why.code {
            Code::Left => open.leaving,
            Code::Ended => true,
            // Only a story allows one session, and it counts these itself.
            Code::Limited if why.reason.contains("sessions") => config.access.player.sessions == 1,
            // Only a story gives a node so little that its actors' rows can fill it, and then only new ones are refused.
            Code::Limited => {
                config.room_for_sleepers() < 10_000
                    && why.reason.contains("no memory")
                    && self.history().last_owner(&self.players.logs[index].actor).is_none()
            }
            // The judge checks in the end that so much really was unconfirmed.
            Code::TooSlow => has_small_backlogs,
            Code::Denied if self.history().deed_of_joins == Some(Deed::Refuse) => true,
            Code::Expired if has_lost_failures => {
                let ChannelLog { sent, failed, .. } = &self.players.logs[index];
                let failing = sent.iter().filter(|deed| deed.fails()).count();
                has_small_backlogs && failed.len() >= LAST_FAILURES && failing > failed.len()
            }
            Code::Halted if self.plan.may_fill_parking(&why.reason) => true,
            Code::Halted if self.history().outgrown.contains(&self.players.logs[index].actor) => {
                true
            }
            Code::Halted => self.objects.was_damaged || self.plan.is_ruinous(),
            Code::Expired if tells_of_a_rewind(why) => self.players.all[number].session.is_none(),
            Code::Expired if why.reason.contains("an earlier state") => self.operator.has_salvaged,
            Code::Expired => config.session_timeout.as_secs() < 60 && !self.plan.spares_nodes(),
            _ => false,
        };
        ensure!(excused, Undisturbed, "p{number}'s {channel:?} was closed: {why}");
        if tells_of_a_rewind(why) {
            self.totals.count("plain clients closed by a rewind", 1);
            self.on_rewind(number, channel, ack)?;
        }
        self.on_ack(number, channel, ack)?;
        self.players.all[number].channels.remove(&channel);
        let log = &mut self.players.logs[index];
        (log.closed, log.was_too_slow) =
            (Some(why.code), why.code == Code::TooSlow || has_lost_failures);
        Ok(())
    }
}

/// What only stories do.
#[cfg(test)]
impl World {
    pub(crate) fn stop_reading(&mut self, player: usize, stops: bool) {
        let links: Vec<_> = self.players.all[player].links.values().copied().collect();
        links.into_iter().for_each(|id| self.congest(id, stops));
    }

    /// From now on, a player that has stopped reading still takes a little.
    #[cfg(test)]
    pub(crate) fn trickle(&mut self, player: usize) {
        let links: Vec<_> = self.players.all[player].links.values().copied().collect();
        links.into_iter().for_each(|id| self.let_trickle(id));
    }

    /// Its device sleeps, and its date is set back by as much meanwhile.
    pub(crate) fn sleep_unnoticed(&mut self, player: usize, span: Micros) -> Verdict {
        self.cut_connections(player)?;
        self.run_for(span)?;
        self.players.all[player].slept += span;
        self.player_returns(player)
    }

    pub(crate) fn player_hangs_up(&mut self, player: usize) -> Verdict {
        self.excuse_absence(player);
        let links: Vec<_> = self.players.all[player].links.keys().copied().collect();
        links.into_iter().try_for_each(|link| self.player_lost(player, link))
    }

    pub(crate) fn gateway_of(&self, player: usize) -> Option<crate::world::Host> {
        self.players.all[player].links.values().find_map(|flow| self.host_of_flow(*flow))
    }

    /// The player's nodes see its connections end, and a library makes no other until it returns.
    pub(crate) fn cut_connections(&mut self, player: usize) -> Verdict {
        if self.players.all[player].session.is_none() {
            return self.player_hangs_up(player);
        }
        self.player_vanishes(player);
        self.reap_connections();
        Ok(())
    }

    /// How many messages the player has written to its connections, and has no acknowledgement of.
    pub(crate) fn unacknowledged_at_nodes(&self, player: usize) -> u64 {
        let player = &self.players.all[player];
        let written: u64 = player.links.values().map(|id| self.messages_written(*id)).sum();
        let logs = player.channels.values().map(|open| &self.players.logs[open.log]);
        written.saturating_sub(logs.map(|log| log.acknowledged).sum())
    }
}
