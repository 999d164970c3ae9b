//! Faults that outlast the storm. The cluster must get on with its work while they last.
//!
//! Each strikes at most once in a run, and they leave enough nodes that are well for every log.

use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::check::Verdict;
use crate::faults::{Fault, MOST_MACHINES};
use crate::game::{Deed, address};
use crate::plan::pick;
use crate::world::{Death, Happening, Host, World};

/// What lasts at one machine.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Handicap {
    pub(crate) lacks_store: bool,
    pub(crate) loses_large_uploads: bool,
    /// The largest upload that a proxy lets pass.
    pub(crate) upload_limit: Option<usize>,
    pub(crate) lacks_directory: bool,
    /// Added to each sync, and so to each read.
    pub(crate) disk: Micros,
}

impl World {
    /// A `peer` is the other end of a move that has just taken a step.
    pub(crate) fn begin_lasting(
        &mut self,
        fault: Fault,
        host: Host,
        peer: Option<Host>,
    ) -> Verdict {
        // A drain needs the directory, and so does a node that must empty itself. Stories cover one that lacks both.
        let Handicap { lacks_store, lacks_directory, .. } = self.machines[host].handicap;
        let is_spared = match fault {
            Fault::LastingDirectoryCut => lacks_store || !self.staying().contains(&host),
            Fault::LastingStoreCut => lacks_directory,
            _ => false,
        };
        if self.lasting.contains(&fault) || is_spared {
            return Ok(());
        }
        self.lasting.push(fault);
        match fault {
            Fault::LastingCut => {
                let mut others = self.staying();
                others.retain(|other| *other != host);
                let other = peer.or(self.rng.choice(others)).expect("several nodes stay");
                let both = [(host, other), (other, host)];
                let ways = pick(&mut self.rng, &[&both[..1], &both[1..], &both, &both]);
                self.note(|| format!("LASTING cut of {ways:?}"));
                self.cut_for_good(ways);
            }
            Fault::LastingZoneCut => {
                self.note(|| "LASTING cut between the first two zones".into());
                self.part_two_zones(MOST_MACHINES);
            }
            Fault::LastingStoreCut => {
                self.note(|| format!("LASTING n{host} lacks the store"));
                self.machines[host].handicap.lacks_store = true;
            }
            Fault::LastingDirectoryCut => {
                self.note(|| format!("LASTING n{host} lacks the directory"));
                self.machines[host].handicap.lacks_directory = self.node_on(host).is_some();
                self.stir_watch(host);
            }
            Fault::LastingSlowDisks => {
                let (time, are_all) = (pick(&mut self.rng, &[30, 100, 250]), self.rng.bool());
                self.note(|| format!("LASTING {time} ms at n{host}'s disk; at all: {are_all}"));
                for other in (0..self.machines.len()).filter(|other| are_all || *other == host) {
                    self.machines[other].handicap.disk = time * MILLISECOND;
                }
            }
            _ => return self.write_a_long_tail(),
        }
        Ok(())
    }

    /// Cuts the first two zones from each other, with so many machines in all.
    pub(crate) fn part_two_zones(&mut self, machines: usize) {
        let all = (0..machines).flat_map(|from| (0..machines).map(move |to| (from, to)));
        let zones = |(from, to): &(Host, Host)| [from, to].map(|it| self.plan.zone_of(*it));
        let ways = all.filter(|it| matches!(zones(it), [Some(0), Some(1)] | [Some(1), Some(0)]));
        self.cut_for_good(&Vec::from_iter(ways));
    }

    /// Whether this is one of the last two machines of the zone that the other two will need.
    pub(crate) fn joins_the_zones(&self, host: Host) -> bool {
        let is_third = |it: &Host| self.plan.zone_of(*it) == Some(2);
        self.plan.faults.contains(&Fault::LastingZoneCut)
            && is_third(&host)
            && self.staying().into_iter().filter(is_third).count() <= 2
    }

    /// A node dies, and comes back only once all its actors answer.
    fn lose_a_node(&mut self) -> Verdict {
        self.wait_until("between parted zones, the cluster doesn't come to rest", Self::unrest)?;
        let host = self.rng.choice(self.staying()).expect("several nodes stay");
        let death = pick(&mut self.rng, &[Death::Killed, Death::PowerLoss]);
        self.totals.count("deaths between parted zones", 1);
        self.stop(host, death)?;
        self.ask_all(self.plan.numbers().map(address))?;
        self.wait_until("between parted zones, the actors don't answer", Self::players_left)?;
        self.wait_until("between parted zones, a dead node isn't recovered", Self::unrecovered)?;
        self.start(host);
        Ok(())
    }

    /// No checkpoint covers what a player now writes to one actor, before its node dies.
    fn write_a_long_tail(&mut self) -> Verdict {
        let actor = self.rng.u32(self.plan.numbers());
        let (turns, bytes) = pick(&mut self.rng, &[(150, 5_000), (40, 70_000), (12, 600_000)]);
        self.note(|| format!("LASTING {turns} turns of {bytes} bytes at {}", address(actor)));
        let (player, log) = (self.add_player(false), self.players.logs.len());
        let channel = self.join(player, address(actor), false);
        (0..turns).for_each(|_| self.say(player, channel, Deed::Resize(bytes), false));
        self.say(player, channel, Deed::Resize(0), false);
        self.agenda.after(0, Happening::PollTail { log, until: self.now() + 3 * SECOND });
        self.drive(player)
    }

    pub(crate) fn poll_tail(&mut self, log: usize, until: Micros) -> Verdict {
        let (now, channel) = (self.now(), &self.players.logs[log]);
        if !self.storming {
            return Ok(());
        } else if channel.acknowledged < channel.sent.len() as u64 && now < until {
            self.objects.down_until = self.objects.down_until.max(now + SECOND / 10);
            self.agenda.after(SECOND / 20, Happening::PollTail { log, until });
            return Ok(());
        }
        let owner = self.history().last_owner(&channel.actor);
        let Some(host) = owner.and_then(|node| self.host_of(node)) else { return Ok(()) };
        self.totals.count("deaths with a long tail", 1);
        let span = self.rng.u64(..6 * SECOND);
        self.crash(host, span)
    }

    /// Strikes with those that the storm has yet to draw, while there is some of it left.
    pub(crate) fn begin_all_lasting(&mut self) -> Verdict {
        for fault in self.plan.lasting() {
            let host = self.rng.choice(self.staying()).expect("some node stays");
            self.begin_lasting(fault, host, None)?;
        }
        Ok(())
    }

    /// With slow disks and little credit, a backlog may pass at one message for each commit. So only a
    /// standstill counts.
    fn let_players_finish(&mut self) -> Verdict {
        let done = |world: &Self| world.players.logs.iter().map(|it| it.acknowledged).sum::<u64>();
        while self.players_left()?.is_some() {
            let before = done(self);
            self.wait_until("in a lasting fault, the players can't finish", |world| {
                Ok(world.players_left()?.filter(|_| done(world) == before))
            })?;
            self.run_for(SECOND / 2)?;
        }
        Ok(())
    }

    /// With all else healed, demands that players finish, drains end, the dead are recovered and every
    /// actor answers. Only then do these faults end.
    pub(crate) fn endure(&mut self) -> Verdict {
        if self.lasting.is_empty() {
            return Ok(());
        }
        self.let_players_finish()?;
        self.wait_until("in a lasting fault, a drain doesn't end", |world| {
            // That has the operator repeat an `uncordon` that was refused.
            world.ask_for_statuses()?;
            world.unfinished_drain()
        })?;
        self.wait_until("in a lasting fault, a dead node isn't recovered", Self::unrecovered)?;
        self.ask_all(self.plan.numbers().map(address))?;
        self.wait_until("in a lasting fault, the actors don't answer", Self::players_left)?;
        if self.lasting.contains(&Fault::LastingZoneCut) {
            self.lose_a_node()?;
        }
        self.note(|| "the lasting faults end".into());
        self.totals.count("lasting faults endured", self.lasting.len() as u64);
        self.machines.iter_mut().for_each(|machine| machine.handicap = Handicap::default());
        self.cut_for_good(&[]);
        Ok(())
    }
}
