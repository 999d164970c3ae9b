//! Forwarders, the machines' tunnels, and a cloud that lets only the address's machine send from it.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};

use decant_core::api::directory::{DirectoryEvent, Outcome};
use decant_core::api::door::DoorId;
use decant_core::api::front::{FrontAction, FrontEvent, Layout, Steering};
use decant_core::driver::{Action, Event, PeerMessage};
use decant_core::ids::NodeId;
use decant_core::time::Instant;
use decant_core::{Forwarder, ForwarderEnding};

use super::{Happening, Host, World};
use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::check::{Verdict, ensure};

const PASS_EVERY: Micros = 5 * MILLISECOND;

/// A forwarder's machine.
pub(crate) struct Machine {
    id: NodeId,
    /// `None` once it is switched off.
    pub(crate) process: Option<Forwarder>,
    pub(crate) ending: Option<ForwarderEnding>,
    /// Whether it was told to stop.
    pub(crate) was_told: bool,
    kernel: Steering,
    /// Events, each with the time at which it comes.
    inbox: Vec<(Micros, Event)>,
    /// How many of the directory's changes it has seen, while it reaches that.
    seen: Option<usize>,
    pub(crate) paused_until: Micros,
    pub(crate) no_directory_until: Micros,
    pub(crate) no_links_until: Micros,
    /// Until when it has lost just these nodes' machines.
    pub(crate) cuts: BTreeMap<Host, Micros>,
    pub(crate) slow_kernel_until: Micros,
    pub(crate) no_tunnel_until: Micros,
    /// Whether a forwarder's own packet for the address has come since it last listened.
    was_knocked_at: bool,
}

impl Machine {
    fn reaches(&self, host: Option<&Host>, now: Micros) -> bool {
        let cut_until = host.and_then(|it| self.cuts.get(it));
        self.no_links_until <= now && cut_until.is_none_or(|until| *until <= now)
    }
}

#[derive(Default)]
pub(crate) struct Front {
    pub(crate) machines: Vec<Machine>,
    kernels: BTreeMap<NodeId, Steering>,
    /// The nodes' steerings that have yet to take effect, and when they will.
    steerings: Vec<(Micros, NodeId, Box<Steering>)>,
    /// The machine that the cloud sends the address to, and when it will send it to which others.
    pub(crate) at: Option<usize>,
    flips: Vec<(Micros, usize)>,
    /// How long after a hook has returned the cloud moves the address, if not before.
    pub(crate) cloud_lag: Micros,
    /// In a story, whether no client sends a packet.
    pub(crate) is_idle: bool,
    /// With a shared front, the machines that the balancer sends packets to.
    pub(crate) targets: Vec<Host>,
    /// In a story, a node's machine that drops the tunnel's packets.
    pub(crate) without_tunnel: Option<Host>,
    /// A node whose kernel takes no new steering.
    pub(crate) stuck_kernel: Option<NodeId>,
    /// Whether it is a violation if any door is out of reach for a moment.
    pub(crate) must_be_whole: bool,
}

impl Front {
    pub(super) fn has(&self, id: NodeId) -> bool {
        self.machines.iter().any(|it| it.id == id)
    }
}

fn address_of(number: usize) -> Ipv4Addr {
    Ipv4Addr::new(10, 2, 0, number as u8)
}

impl World {
    pub(crate) fn start_front(&mut self) {
        if self.plan.config.front.is_some() {
            self.agenda.after(0, Happening::Forward);
        }
    }

    pub(crate) fn add_forwarder(&mut self, layout: Layout) -> usize {
        let (number, id) = (self.front.machines.len(), NodeId(self.rng.u64(..)));
        let (address, versions) =
            (SocketAddrV4::new(address_of(number), 7400), self.draw_versions(id));
        self.front.machines.push(Machine {
            id,
            process: Some(Forwarder::new(
                id,
                format!("f{number}"),
                address,
                layout,
                versions,
                self.rng.u32(..),
            )),
            ending: None,
            was_told: false,
            kernel: Steering::default(),
            inbox: Vec::new(),
            seen: None,
            paused_until: 0,
            no_directory_until: 0,
            no_links_until: 0,
            cuts: BTreeMap::new(),
            slow_kernel_until: 0,
            no_tunnel_until: 0,
            was_knocked_at: false,
        });
        number
    }

    /// The node that a client's packets for this door come to, if its replies get back too.
    pub(super) fn route_through_front(&self, door: DoorId) -> Option<(NodeId, Host)> {
        let shared = self.front.targets.iter().map(|host| self.route_from_node(*host, door));
        shared.reduce(Option::and).unwrap_or_else(|| self.route_from(self.front.at?, door))
    }

    fn route_from_node(&self, first: Host, door: DoorId) -> Option<(NodeId, Host)> {
        let host = Host::from(
            self.front.kernels.get(&self.node_on(first)?)?.owners.get(&door)?.octets()[3],
        );
        let node = self.node_on(host).filter(|node| self.doors.is_open(door, *node))?;
        let mut senders = self.front.kernels.get(&node)?.senders.iter();
        let is_blocked = self.front.without_tunnel == Some(host) && first != host;
        (senders.any(|it| Host::from(it.octets()[3]) == first) && !is_blocked)
            .then_some((node, host))
    }

    fn route_from(&self, number: usize, door: DoorId) -> Option<(NodeId, Host)> {
        let there = self.front.machines[number].kernel.owners.get(&door)?;
        self.tunnel(number, there).filter(|(node, _)| self.doors.is_open(door, *node))
    }

    /// The node at this address, if the forwarder's packets get there and the replies get back.
    fn tunnel(&self, number: usize, there: &Ipv4Addr) -> Option<(NodeId, Host)> {
        let machine = Some(&self.front.machines[number]).filter(|it| it.process.is_some())?;
        let (here, host) = (address_of(number), Host::from(there.octets()[3]));
        let node = self.node_on(host)?;
        let Steering { senders, exit, second_exit, .. } = self.front.kernels.get(&node)?;
        let is_let_in = senders.contains(&here)
            && machine.kernel.senders.contains(there)
            && self.front.without_tunnel != Some(host);
        let is_linked =
            machine.reaches(Some(&host), self.now()) && machine.no_tunnel_until <= self.now();
        (is_let_in && is_linked && [*exit, *second_exit].contains(&Some(here)))
            .then_some((node, host))
    }

    pub(crate) fn door_out_of_reach(&self) -> Option<DoorId> {
        self.plan
            .config
            .doors
            .doors
            .iter()
            .copied()
            .find(|door| self.route_through_front(*door).is_none())
    }

    pub(super) fn send_to_forwarder(&mut self, from: NodeId, to: NodeId, message: PeerMessage) {
        let now = self.now();
        let machine = self.front.machines.iter_mut().find(|it| it.id == to && it.process.is_some());
        if let Some(machine) = machine.filter(|it| it.reaches(self.hosts.get(&from), now)) {
            machine.inbox.push((now, Event::Peer { from, message }));
        }
    }

    pub(super) fn steer_node(&mut self, node: NodeId, action: FrontAction) {
        if let FrontAction::Listen(span) = action {
            let was_quiet = Some(!self.front.targets.contains(&self.hosts[&node]));
            let event = Event::Front(FrontEvent::Listened { was_quiet });
            return self.agenda.after(span.as_micros() as Micros, Happening::Post(node, event));
        }
        let FrontAction::Steer(steering) = action else { panic!("a node asks for {action:?}") };
        let after = self.front.steerings.last().map_or(0, |it| it.0).max(self.now());
        self.front.steerings.push((after + self.rng.u64(..30 * MILLISECOND), node, steering));
    }

    pub(super) fn forward(&mut self) -> Verdict {
        let now = self.now();
        self.agenda.after(PASS_EVERY, Happening::Forward);
        for (_, node, steering) in Vec::from_iter(
            self.front
                .steerings
                .extract_if(.., |it| it.0 <= now && Some(it.1) != self.front.stuck_kernel),
        ) {
            self.front.kernels.insert(node, *steering.clone());
            self.agenda
                .after(0, Happening::Post(node, Event::Front(FrontEvent::Steered(steering))));
        }
        let flip = self.front.flips.extract_if(.., |it| it.0 <= now).last();
        self.front.at = flip.map(|it| it.1).or(self.front.at);
        (0..self.front.machines.len()).try_for_each(|number| self.pass_of_forwarder(number))?;
        let lost = self.door_out_of_reach().filter(|_| self.front.must_be_whole);
        ensure!(lost.is_none(), Undisturbed, "{lost:?} is out of reach from {:?}", self.front.at);
        Ok(())
    }

    fn pass_of_forwarder(&mut self, number: usize) -> Verdict {
        let (now, machine) = (self.agenda.now(), &mut self.front.machines[number]);
        let Some(process) = machine.process.as_mut().filter(|_| machine.paused_until <= now) else {
            return Ok(());
        };
        let mut events =
            Vec::from_iter(machine.inbox.extract_if(.., |it| it.0 <= now).map(|it| it.1));
        // After a pause, the watch takes a moment to catch up.
        let seen = (machine.no_directory_until <= now).then(|| self.directory.count());
        if seen != machine.seen && now > machine.paused_until + SECOND / 2 {
            let news = seen.map(|_| self.directory.snapshot()).into_iter();
            events.extend(
                news.chain([DirectoryEvent::Reachable(seen.is_some())]).map(Event::Directory),
            );
            machine.seen = seen;
        }
        for event in events {
            if let Event::Front(FrontEvent::Steered(steering)) = &event {
                machine.kernel = *steering.clone();
            }
            process.handle(Instant(now), event);
        }
        process.advance(Instant(now));
        machine.ending = process.ending().cloned();
        let actions = Vec::from_iter(std::iter::from_fn(|| process.poll_action()));
        machine.process.take_if(|_| machine.ending.is_some());
        actions.into_iter().try_for_each(|action| self.act_for_forwarder(number, action))
    }

    fn act_for_forwarder(&mut self, number: usize, action: Action) -> Verdict {
        let (now, machine) = (self.now(), &self.front.machines[number]);
        let (from, has_directory) = (machine.id, machine.no_directory_until <= now);
        match action {
            Action::Send { to, .. } if !machine.reaches(self.hosts.get(&to), now) => {}
            Action::Send { to, message } if self.front.has(to) => {
                self.send_to_forwarder(from, to, message)
            }
            Action::Send { to, message } => {
                self.agenda.after(MILLISECOND, Happening::Post(to, Event::Peer { from, message }))
            }
            Action::Directory(id, txn) => {
                let wins = txn
                    .expect
                    .iter()
                    .all(|(key, value)| self.directory.keys.get(key) == value.as_ref());
                let outcome = match has_directory && self.rng.u8(..4) > 0 {
                    true if wins => Outcome::Won,
                    true => Outcome::Lost(Vec::new()),
                    false => Outcome::Unknown,
                };
                let answer = Event::Directory(DirectoryEvent::Outcome(id, outcome));
                self.front.machines[number]
                    .inbox
                    .push((now + self.rng.u64(..20 * MILLISECOND), answer));
                if has_directory {
                    self.land(None, txn)?;
                }
            }
            Action::Front(action) => {
                let answer = self.work_front(number, action);
                self.front.machines[number]
                    .inbox
                    .extend(answer.map(|(after, it)| (now + after, Event::Front(it))));
            }
            other => self.note(|| format!("f{number} {other:?}")),
        }
        Ok(())
    }

    /// Returns what the driver reports, and how much later.
    fn work_front(&mut self, number: usize, action: FrontAction) -> Option<(Micros, FrontEvent)> {
        Some(match action {
            FrontAction::Steer(steering) => {
                // One thread applies them, so none overtakes another.
                let Machine { inbox, slow_kernel_until, .. } = &self.front.machines[number];
                let pending = inbox.iter().filter_map(|(at, event)| {
                    matches!(event, Event::Front(FrontEvent::Steered(_))).then_some(*at)
                });
                let wait = pending.fold(*slow_kernel_until, Micros::max).saturating_sub(self.now());
                (wait + 10 * MILLISECOND, FrontEvent::Steered(steering))
            }
            FrontAction::Announce(generation) => {
                self.note(|| format!("f{number} announces {generation}"));
                let takes = self.rng.u64(1..SECOND) >> self.rng.u8(..8);
                let flip = self.now() + self.rng.u64(..=takes) + self.front.cloud_lag;
                // As the AWS hook does, it changes nothing if the address is here.
                self.front.flips.extend((self.front.at != Some(number)).then_some((flip, number)));
                (takes, FrontEvent::Announced(generation, Ok(())))
            }
            FrontAction::Probe(ownership) => {
                let reached = self.route_from(number, ownership.door).map(drop);
                (MILLISECOND, FrontEvent::Probed(ownership, reached.ok_or("no answer".into())))
            }
            FrontAction::Knock(at) => {
                let is_public = self.plan.config.front.is_some_and(|it| it.address == at);
                if let Some(holder) = self.front.at.filter(|it| is_public && *it != number) {
                    self.front.machines[holder].was_knocked_at = true;
                }
                let is_echo = self.plan.config.front.is_some_and(|it| it.echo() == at);
                let was_answered = match self.front.machines[number].kernel.echo {
                    Some(there) if is_echo => self.tunnel(number, &there).is_some(),
                    _ => self.route_from(number, DoorId(at)).is_some(),
                };
                (MILLISECOND, FrontEvent::Knocked { at, was_answered })
            }
            FrontAction::Listen(span) => {
                let was_knocked_at =
                    std::mem::take(&mut self.front.machines[number].was_knocked_at);
                let was_quiet =
                    Some(!was_knocked_at && (self.front.is_idle || self.front.at != Some(number)));
                (span.as_micros() as Micros, FrontEvent::Listened { was_quiet })
            }
            // As with BGP, the address then leads nowhere.
            FrontAction::Withdraw(_) => {
                self.front.at.take_if(|at| *at == number);
                return None;
            }
            FrontAction::AnswerArp(_) => return None,
        })
    }
}
