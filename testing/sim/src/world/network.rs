//! Links between nodes: each delivers a prefix of what was sent on it, late or never. Only mail
//! may be overtaken.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use decant_core::api::{decode_from_peer, encode_for_peers};
use decant_core::driver::{Event, PeerMessage};
use decant_core::ids::NodeId;
use decant_core::version::Version;

use super::link_credit::LinkCredit;
use super::{Happening, Host, World};
use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::check::Verdict;

const TIME_FOR_A_DETOUR: Micros = 3 * SECOND;

/// One direction of a link.
#[derive(Default)]
struct Pipe {
    /// Whether the sender has been told that the link is up. Until then its messages are dropped.
    open: bool,
    queue: VecDeque<(Micros, Frame)>,
    credit: LinkCredit,
}

#[allow(clippy::large_enum_variant, reason = "nearly all are events")]
enum Frame {
    Event(Event),
    /// A new limit for the mail of the other direction.
    Limit(u64),
}

#[derive(Default)]
pub(crate) struct Network {
    pipes: BTreeMap<(NodeId, NodeId), Pipe>,
    /// Who would link to whom at its first message, and the messages that wait for that link.
    introduced: BTreeSet<(NodeId, NodeId)>,
    waiting: BTreeMap<(NodeId, NodeId), Vec<PeerMessage>>,
    /// Who asked for a link to whom, and who refuses whom.
    wanted: BTreeSet<(NodeId, NodeId)>,
    refused: BTreeSet<(NodeId, NodeId)>,
    /// Until when the packets from one machine to another are lost.
    cuts: BTreeMap<(Host, Host), Micros>,
    /// Those that the end of the storm doesn't heal.
    lasting_cuts: Vec<(Host, Host)>,
    /// The nodes that were killed on a machine that still runs, and refuses dials until it has another.
    killed: BTreeMap<Host, NodeId>,
    /// Until when cuts are made by a firewall that refuses dials, as if their nodes were gone.
    pub(crate) firewall_until: Micros,
    /// In a story, whether no log gets through by a detour.
    pub(crate) drops_detoured_logs: bool,
    /// The same for moves.
    pub(crate) drops_detoured_moves: bool,
    /// In a story, how much longer a message takes from one zone to another.
    pub(crate) between_zones: Micros,
    /// In a story, whether links outlast every cut.
    keeps_links: bool,
    /// In a story, the machine whose mail waits, both ways, and until when.
    late_mail: Option<(Host, Micros)>,
    /// In a story, the direction of a link in which everything waits though no packet is lost, and until when.
    congested: Option<([Host; 2], Micros)>,
    /// In a story, copies of the letters that were sent, with their nodes, as a frozen node might have them.
    pub(crate) frozen_letters: Option<Vec<(NodeId, NodeId, Vec<u8>)>>,
}

impl Network {
    pub(crate) fn heal(&mut self) {
        self.cuts.clear();
        (self.firewall_until, self.drops_detoured_logs, self.drops_detoured_moves) =
            (0, false, false);
    }

    fn cut_until(&self, from: Host, to: Host) -> Micros {
        let for_good = self.lasting_cuts.contains(&(from, to)).then_some(Micros::MAX);
        for_good.or(self.cuts.get(&(from, to)).copied()).unwrap_or(0)
    }
}

impl World {
    pub(crate) fn delay(&mut self) -> Micros {
        let latency = self.plan.latency;
        let spike = if self.rng.u8(..64) == 0 { 10 * latency } else { latency };
        latency / 2 + self.rng.u64(..spike)
    }

    pub(super) fn link(&mut self, from: NodeId, to: NodeId) {
        if self.network.wanted.insert((from, to)) {
            let delay = 3 * self.delay();
            self.agenda.after(delay, Happening::Dial(from, to));
        }
    }

    pub(super) fn introduce(&mut self, from: NodeId, to: NodeId) {
        self.network.introduced.insert((from, to));
    }

    #[cfg(test)]
    pub(crate) fn link_count(&self) -> usize {
        self.network.pipes.len() / 2
    }

    pub(super) fn unlink(&mut self, from: NodeId, to: NodeId) {
        self.network.refused.insert((from, to));
        self.break_link(from, to);
    }

    pub(super) fn dial(&mut self, from: NodeId, to: NodeId) {
        let Some(here) = self.host_of(from) else { return };
        if self.refuses_dial(here, to) && !self.network.refused.contains(&(from, to)) {
            self.post(here, Event::Refused(to));
            return self.agenda.after(SECOND / 4, Happening::Dial(from, to));
        }
        let Some(there) = self.host_of(to) else { return };
        let Network { pipes, wanted, refused, .. } = &self.network;
        let refused = refused.contains(&(from, to)) || refused.contains(&(to, from));
        if refused || !wanted.contains(&(from, to)) || pipes.contains_key(&(from, to)) {
            return;
        }
        let cut = self.network.cut_until(here, there).max(self.network.cut_until(there, here));
        if cut > self.now() || self.is_paused(here) || self.is_paused(there) {
            // A paused machine's kernel answers the dial, and the messages go on waiting.
            if cut > self.now() {
                self.network.waiting.remove(&(from, to));
            }
            return self.agenda.after(100 * MILLISECOND, Happening::Dial(from, to));
        }
        for (from, to) in [(from, to), (to, from)] {
            self.network.pipes.insert((from, to), Pipe::default());
            self.enqueue(from, to, Frame::Event(Event::LinkUp(from)));
        }
    }

    fn refuses_dial(&self, here: Host, to: NodeId) -> bool {
        let Some(&there) = self.hosts.get(&to) else { return false };
        match self.are_parted(here, there) {
            true => self.network.firewall_until > self.now(),
            false => self.network.killed.get(&there) == Some(&to),
        }
    }

    /// Notes that a machine has started a node, or has lost its power.
    pub(super) fn stop_refusing(&mut self, host: Host) {
        self.network.killed.remove(&host);
    }

    pub(super) fn send(&mut self, from: NodeId, to: NodeId, mut message: PeerMessage) {
        let is_open = self.network.pipes.get(&(from, to)).is_some_and(|pipe| pipe.open);
        if self.network.introduced.remove(&(from, to)) {
            self.network.waiting.extend((!is_open).then(|| ((from, to), Vec::new())));
            self.link(from, to);
        }
        if !is_open {
            return self
                .network
                .waiting
                .get_mut(&(from, to))
                .into_iter()
                .for_each(|it| it.push(message.clone()));
        }
        self.totals.peer_messages += 1;
        self.totals.mail += u64::from(message.is_mail());
        if self.plan.encode {
            let mut bytes = Vec::new();
            let version = encode_for_peers(&mut bytes, Version::OLDEST, &message);
            assert!(version == Version::OLDEST || self.is_upgraded(), "{message:?} is too new");
            message = decode_from_peer(&bytes).expect("a message can be decoded");
        }
        if let Some(copies) = self.network.frozen_letters.as_mut().filter(|_| message.is_letter()) {
            copies.push((
                from,
                to,
                postcard::to_stdvec(&message).expect("a message can be encoded"),
            ));
        }
        let Some(pool_bytes) = self.plan.link_pool_bytes.filter(|_| message.is_mail()) else {
            return self.enqueue(from, to, Frame::Event(Event::Peer { from, message }));
        };
        let (now, pipe) = (self.now(), self.network.pipes.get_mut(&(from, to)));
        let credit = &mut pipe.expect("it is open").credit;
        self.totals.count("mail that waited for credit", u64::from(credit.held_since().is_some()));
        let is_dropped = credit.drops(&message, pool_bytes);
        self.totals.count("clients' mail that a link dropped", u64::from(is_dropped));
        if is_dropped {
            self.post(self.hosts[&from], Event::TurnedAway { link: to, message });
        } else {
            credit.hold(now, message);
        }
        self.spend_credit(from, to);
    }

    pub(super) fn check_room(&mut self, from: NodeId, link: NodeId) {
        let (pipe, empty) = (self.network.pipes.get(&(from, link)), LinkCredit::default());
        let pool_bytes = self.plan.link_pool_bytes.expect("no other link drops mail");
        let room = pipe.map_or(&empty, |it| &it.credit).room(pool_bytes);
        self.post(self.hosts[&from], Event::RoomChecked { link, room });
    }

    /// Sends the mail that there is credit for. Like a real link, this one breaks before its mail is too old.
    fn spend_credit(&mut self, from: NodeId, to: NodeId) {
        let (now, patience) = (self.now(), self.patience_for_credit());
        while let Some(Pipe { credit, .. }) = self.network.pipes.get_mut(&(from, to)) {
            if credit.held_since().is_some_and(|since| since + patience < now) {
                // With a short `session_timeout`, a round trip can take that long. No real link lasts then.
                let hosts = [from, to].map(|it| self.hosts[&it]);
                let lags = hosts.map(|it| self.slowness_of(it)).map(|it| it.link + it.resend);
                if 2 * (lags[0] + lags[1]) > patience {
                    self.note_unheard(hosts, now);
                }
                return self.break_link(from, to);
            }
            let Some(message) = credit.release() else { return };
            self.enqueue(from, to, Frame::Event(Event::Peer { from, message }));
        }
    }

    fn patience_for_credit(&self) -> Micros {
        let eighth = self.plan.config.session_timeout.as_micros() as Micros / 8;
        self.plan.link_pool_bytes.map_or(0, |_| eighth)
    }

    /// Slides the windows of a node's links, after a pass in which it has handled all its events.
    pub(super) fn grant_credit(&mut self, node: NodeId) {
        let Some(pool_bytes) = self.plan.link_pool_bytes else { return };
        let own = self.network.pipes.range((node, NodeId(0))..=(node, NodeId(u64::MAX)));
        let peers = Vec::from_iter(own.filter(|(_, it)| it.open).map(|((_, peer), _)| *peer));
        for &peer in &peers {
            let pipe = self.network.pipes.get_mut(&(peer, node));
            if let Some(limit) = pipe.and_then(|it| it.credit.slide(pool_bytes, peers.len())) {
                self.enqueue(node, peer, Frame::Limit(limit));
            }
        }
    }

    fn enqueue(&mut self, from: NodeId, to: NodeId, frame: Frame) {
        let lag = self.link_lag(self.hosts[&from]) + self.link_lag(self.hosts[&to]);
        let mut arrival = self.now() + self.delay() + lag;
        if self.network.between_zones > 0
            && !self.zone_of(self.hosts[&from]).contains(&self.hosts[&to])
        {
            arrival += self.network.between_zones;
        }
        if let Some((host, until)) = self.network.late_mail
            && is_mail(&frame)
            && [from, to].iter().any(|node| self.hosts[node] == host)
        {
            arrival = arrival.max(until);
        }
        if let Some((hosts, until)) = self.network.congested
            && [from, to].map(|node| self.hosts[&node]) == hosts
        {
            arrival = arrival.max(until);
        }
        let Some(pipe) = self.network.pipes.get_mut(&(from, to)) else { return };
        let overtakes =
            |(at, ahead): &&(Micros, Frame)| *at > arrival && is_mail(ahead) && !is_mail(&frame);
        let place = pipe.queue.len() - pipe.queue.iter().rev().take_while(overtakes).count();
        if place == 0 {
            self.agenda.at(arrival, Happening::Arrive(from, to));
        }
        pipe.queue.insert(place, (arrival, frame));
    }

    pub(super) fn arrive(&mut self, from: NodeId, to: NodeId) -> Verdict {
        let (now, Some(there)) = (self.now(), self.host_of(to)) else { return Ok(()) };
        if self.network.cut_until(self.hosts[&from], there) > now {
            // TCP sends again until it gives up.
            let is_reset = self.network.firewall_until > now;
            // A real link gives up after three eighths of this, which the promises assume.
            let longest =
                self.plan.config.session_timeout.as_micros() as Micros - self.patience_for_credit();
            let front = self.network.pipes.get(&(from, to)).and_then(|pipe| pipe.queue.front());
            let is_overdue = front.is_some_and(|(at, _)| at + longest <= now + SECOND / 10);
            if is_reset || (!self.network.keeps_links && (self.rng.u8(..40) == 0 || is_overdue)) {
                self.break_link(from, to);
            } else {
                self.agenda.after(SECOND / 10, Happening::Arrive(from, to));
            }
            return Ok(());
        }
        while let Some(pipe) = self.network.pipes.get_mut(&(from, to)) {
            match pipe.queue.front() {
                None => break,
                Some(&(at, _)) if at > now => {
                    self.agenda.at(at, Happening::Arrive(from, to));
                    break;
                }
                Some(_) => {}
            }
            let event = match pipe.queue.pop_front().expect("the queue has a front").1 {
                Frame::Event(event) => event,
                Frame::Limit(limit) => {
                    let back = self.network.pipes.entry((to, from));
                    back.and_modify(|it| it.credit.set_limit(limit));
                    self.spend_credit(to, from);
                    continue;
                }
            };
            if let (Event::Peer { message, .. }, Some(_)) = (&event, self.plan.link_pool_bytes)
                && message.is_mail()
            {
                pipe.credit.note_arrival(message)?;
            }
            if let (Event::LinkUp(_), Some(back)) =
                (&event, self.network.pipes.get_mut(&(to, from)))
            {
                back.open = true;
                for message in self.network.waiting.remove(&(to, from)).unwrap_or_default() {
                    self.send(to, from, message);
                }
            }
            self.post(there, event);
        }
        Ok(())
    }

    /// Loses what is on its way, in both directions. The link is made again if it can be.
    pub(crate) fn break_link(&mut self, one: NodeId, other: NodeId) {
        let pause = self.rng.u64(..200 * MILLISECOND);
        for (from, to) in [(one, other), (other, one)] {
            if self.network.pipes.remove(&(from, to)).is_some() {
                self.agenda.after(pause, Happening::Dial(from, to));
            }
        }
    }

    /// Drops a dead node's links. What its kernel had taken may still go out.
    pub(super) fn drop_links(&mut self, node: NodeId, flush: bool) {
        if flush {
            self.network.killed.insert(self.hosts[&node], node);
            let linked = self.network.pipes.keys().filter(|(_, to)| *to == node);
            for (from, to) in Vec::from_iter(linked.copied()) {
                let pause = 10 * MILLISECOND + 3 * self.delay();
                self.agenda.after(pause, Happening::Dial(from, to));
            }
        }
        self.network.pipes.retain(|&(from, to), _| to != node && (flush || from != node));
    }

    /// A cut after which all that was sent arrives.
    #[cfg(test)]
    pub(crate) fn delay_packets(&mut self, from: Host, to: Host, span: Micros) {
        self.network.keeps_links = true;
        self.cut(from, to, span);
    }

    /// Has all that is sent from now on wait, as behind a long message. That begins no detour.
    #[cfg(test)]
    pub(crate) fn congest_link(&mut self, from: Host, to: Host, span: Micros) {
        self.network.congested = Some(([from, to], self.now() + span));
    }

    #[cfg(test)]
    pub(crate) fn thaw_letters(&mut self) {
        for (from, to, bytes) in self.network.frozen_letters.take().unwrap_or_default() {
            self.send(from, to, postcard::from_bytes(&bytes).expect("a message can be decoded"));
        }
    }

    /// Has a node be so far behind that its mail waits, while all else goes on.
    #[cfg(test)]
    pub(crate) fn put_off_mail(&mut self, host: Host, span: Micros) {
        self.network.late_mail = Some((host, self.now() + span));
    }

    /// Whether the packets between two machines are lost, either way.
    pub(super) fn are_parted(&self, one: Host, other: Host) -> bool {
        self.network.cut_until(one, other).max(self.network.cut_until(other, one)) > self.now()
    }

    pub(crate) fn cut(&mut self, from: Host, to: Host, span: Micros) {
        let until = self.network.cut_until(from, to).max(self.now() + span);
        self.network.cuts.insert((from, to), until);
        self.note_unheard([from, to], until);
    }

    /// These replace the last such cuts. They excuse an absence only until a detour is found.
    pub(crate) fn cut_for_good(&mut self, ways: &[(Host, Host)]) {
        self.network.lasting_cuts = ways.to_vec();
        let until = self.now() + TIME_FOR_A_DETOUR;
        // The others are yet to join.
        let machines = self.machines.len();
        for &(from, to) in ways.iter().filter(|(from, to)| *from.max(to) < machines) {
            self.note_unheard([from, to], until);
        }
    }
}

fn is_mail(frame: &Frame) -> bool {
    matches!(frame, Frame::Event(Event::Peer { message, .. }) if message.is_mail())
}
