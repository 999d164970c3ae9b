//! What goes wrong, and when.

use decant_core::api::disk::{DiskEvent, Room};
use decant_core::api::operator::{Command, Phase};
use decant_core::driver::Event;
use decant_core::ids::NodeId;

use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::check::Verdict;
use crate::plan::pick;
use crate::world::{Death, Disk, Happening, Host, Slowness, World};

/// The most machines that a run grows to.
pub(crate) const MOST_MACHINES: usize = 9;

/// Each crash leads to writes that can be ambushed in turn, so ambushes stop after this many
/// faults.
const MOST_FAULTS: u64 = 300;

/// An actor whose object was damaged is fetched again in each of its node's sweeps.
const LONGEST_SWEEP: Micros = 5 * SECOND;

/// Something that an operator or bad luck does to the cluster.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    /// An actor is moved by name.
    Move,
    /// A node is drained, and switched off once that is safe.
    Drain,
    /// A drain is cancelled.
    CancelDrain,
    /// A machine joins, or one that was switched off comes back.
    Join,
    /// A move is parked at some phase for a while.
    Park,
    /// A process is killed, or its machine loses power.
    Crash,
    /// Every machine loses power.
    Blackout,
    /// A process is frozen.
    Pause,
    /// A link breaks, and is made again.
    BreakLink,
    /// The packets from one machine to some others are lost.
    OneWayCut,
    /// A machine is cut off from its peers, and perhaps from the directory.
    Isolate,
    /// The cluster splits in two.
    Partition,
    /// Nobody reaches the directory.
    DirectoryOutage,
    /// One node doesn't reach the directory.
    DirectoryCut,
    /// The directory loses answers and applies transactions late.
    DirectoryFlaky,
    /// One node's watch falls behind.
    WatchLag,
    /// A disk takes seconds to sync. Now and then all of them do, for several syncs.
    SlowDisk,
    /// A disk refuses writes.
    FailDisk,
    /// A machine restarts with an empty, an old or a damaged disk. Once in a run.
    LoseDisk,
    /// A machine is gone for good, with its disk. It counts as the one lost disk.
    Destroy,
    /// A machine is killed and comes back with a newer game, as do all that start later.
    /// Now and then the next one undoes the release.
    Upgrade,
    /// Several machines restart with empty disks, which is more than the promises assume.
    LoseManyDisks,
    /// The kernel refuses some of the work on doors.
    DoorFailure,
    /// A wall clock jumps, either way. Now and then all of them do.
    ClockJump,
    /// A player loses its connection, vanishes or stops reading.
    PlayerTrouble,
    /// The object store takes seconds to answer.
    StoreSlow,
    /// Nobody reaches the object store.
    StoreOutage,
    /// One node doesn't reach the object store.
    StoreCut,
    /// The object store fails requests, and applies some of them all the same, or late.
    StoreFlaky,
    /// An object is damaged or missing, until the storm ends.
    DamageObject,
    /// Every read of an object fails, until the storm ends.
    UnreadableObject,
    /// A machine restarts, and reaches a copy of the store until the storm ends. One at most does.
    StoreCopy,
    /// A disk is short of room.
    ShortDisk,
    /// A machine's jobs take up to seconds to start and to end.
    SlowWorkers,
    /// A handler never returns.
    Hang,
    /// A node saves every actor, stops, and comes back with a newer game, as do all that start later.
    CleanUpgrade,
    /// A machine's event loop gets little CPU time, for up to half a minute.
    SlowNode,
    /// A machine's links are slow and lose packets, for as long.
    SlowLink,
    /// A backup is taken. It is no fault, and excuses nothing.
    Backup,
    /// The reads of most disks take seconds.
    SlowReads,
    /// The reads of most disks fail for a while.
    FailReads,
    /// A machine restarts, and its disk refuses to read some files until the next restart.
    UnreadDisk,
    /// The packets between two machines are lost, one way or both, until well after the storm.
    LastingCut,
    /// One node doesn't reach the object store, for as long.
    LastingStoreCut,
    /// One node doesn't reach the directory, for as long, or until it stops or is given up.
    LastingDirectoryCut,
    /// One disk is slow, or all are, for as long.
    LastingSlowDisks,
    /// A node dies with megabytes of one actor's turns that only its log has.
    LongTail,
    /// All processes of a zone are killed, or all its machines lose power.
    ZoneCrash,
    /// All processes of a zone are frozen.
    ZonePause,
    /// A zone is cut off from the others, and perhaps from the directory. A firewall may refuse its dials.
    ZoneCut,
    /// A forwarder is told to stop, and another starts. It excuses nothing.
    ReplaceForwarder,
    /// A forwarder dies, is frozen, loses its links or the directory, or has a slow kernel.
    HarmForwarder,
    /// All nodes are told to stop, and each starts again once it has.
    StopAll,
    /// The first two of three zones lose only each other, until well after the storm. At last a node dies meanwhile.
    LastingZoneCut,
}

impl Fault {
    pub(crate) const ORDERS: &[Self] = &[Self::Move, Self::Drain, Self::CancelDrain, Self::Join];

    /// All that the promises cover.
    pub(crate) const MISHAPS: &[Self] = &[
        Self::Park,
        Self::Crash,
        Self::Blackout,
        Self::Pause,
        Self::BreakLink,
        Self::OneWayCut,
        Self::Isolate,
        Self::Partition,
        Self::DirectoryOutage,
        Self::DirectoryCut,
        Self::DirectoryFlaky,
        Self::WatchLag,
        Self::SlowDisk,
        Self::FailDisk,
        Self::LoseDisk,
        Self::Destroy,
        Self::Upgrade,
        Self::DoorFailure,
        Self::ClockJump,
        Self::PlayerTrouble,
    ];

    /// Those of the object store, the workers and releases, which a plan draws apart from the rest.
    pub(crate) const OF_STATE: &[Self] = &[
        Self::StoreSlow,
        Self::StoreOutage,
        Self::StoreCut,
        Self::StoreFlaky,
        Self::DamageObject,
        Self::SlowWorkers,
        Self::Hang,
        Self::CleanUpgrade,
    ];

    /// Those of an operator's mistakes and of wear, which a plan also draws apart.
    pub(crate) const OF_STORAGE: &[Self] =
        &[Self::UnreadableObject, Self::StoreCopy, Self::ShortDisk];

    /// Those of disks that have lost nothing, which a plan draws apart as well.
    pub(crate) const OF_READS: &[Self] = &[Self::SlowReads, Self::FailReads, Self::UnreadDisk];

    /// Those that excuse waits, and no death. A plan draws them apart too.
    pub(crate) const OF_SLOWNESS: &[Self] = &[Self::SlowNode, Self::SlowLink];

    /// Those in spite of which the cluster must make progress. A plan draws them apart too.
    pub(crate) const LASTING: &[Self] = &[
        Self::LastingCut,
        Self::LastingStoreCut,
        Self::LastingDirectoryCut,
        Self::LastingSlowDisks,
        Self::LongTail,
    ];

    /// The same fault for a whole zone, if there is one.
    pub(crate) fn of_a_zone(self) -> Option<Self> {
        match self {
            Self::Crash => Some(Self::ZoneCrash),
            Self::Pause => Some(Self::ZonePause),
            Self::Partition | Self::Isolate => Some(Self::ZoneCut),
            _ => None,
        }
    }

    /// Whether it excuses waits, and no death.
    pub(crate) fn only_delays(self) -> bool {
        Self::OF_SLOWNESS.contains(&self)
            || matches!(self, Self::LastingCut | Self::LastingDirectoryCut | Self::LastingSlowDisks)
    }

    /// Whether it leaves all nodes, their links and their clients as they are.
    pub(crate) fn is_gentle(self) -> bool {
        let is_order =
            Self::ORDERS.contains(&self) || matches!(self, Self::Backup | Self::ReplaceForwarder);
        is_order || self.is_of_directory() || self.is_of_store()
    }

    /// Whether it makes the object store slow or unavailable.
    pub(crate) fn is_of_store(self) -> bool {
        use Fault::*;
        matches!(self, StoreSlow | StoreOutage | StoreCut | StoreFlaky | LastingStoreCut)
    }

    pub(crate) fn is_of_directory(self) -> bool {
        use Fault::*;
        matches!(self, DirectoryOutage | DirectoryCut | DirectoryFlaky | WatchLag)
    }
}

impl World {
    pub(crate) fn next_fault(&mut self) -> Verdict {
        if !self.storming {
            return Ok(());
        }
        let gap = self.rng.u64(..self.plan.fault_gap);
        self.agenda.after(gap, Happening::Fault);
        self.survey_routes();
        if self.plan.faults.iter().any(|it| Fault::OF_READS.contains(it)) {
            self.running().into_iter().for_each(|host| self.order(host, Command::Status));
        }
        // Half are orders, so that the rest has moves to disturb.
        let orders = self.rng.bool();
        let faults =
            self.plan.faults.iter().filter(|fault| Fault::ORDERS.contains(fault) == orders);
        let (faults, running): (Vec<_>, _) = (faults.copied().collect(), self.running());
        match (self.rng.choice(faults), self.rng.choice(running)) {
            (Some(fault), Some(host)) => self.inflict(fault, host),
            _ => Ok(()),
        }
    }

    /// Strikes just as a move or a recovery takes a step, which random times seldom do.
    pub(crate) fn ambush(&mut self, host: Host, peer: Option<NodeId>) -> Verdict {
        if !self.storming || self.rng.u32(..100) >= self.plan.ambush_percent {
            return Ok(());
        }
        if self.totals.faults.values().sum::<u64>() > MOST_FAULTS {
            return Ok(());
        }
        let peer = peer.and_then(|peer| self.host_of(peer));
        let victim = peer.filter(|_| self.rng.bool()).unwrap_or(host);
        let faults = self.plan.faults.iter().filter(|fault| !Fault::ORDERS.contains(fault));
        let faults: Vec<_> = faults.copied().collect();
        match self.rng.choice(faults) {
            Some(fault @ Fault::LastingCut) => {
                self.begin_lasting(fault, host, peer.filter(|peer| *peer != host))
            }
            fault => fault.map_or(Ok(()), |fault| self.inflict(fault, victim)),
        }
    }

    /// From a blink to well over the failure timeout.
    fn span(&mut self) -> Micros {
        let longest = pick(&mut self.rng, &[50, 500, 2_000, 2_000, 6_000]) * MILLISECOND;
        self.rng.u64(..longest)
    }

    fn inflict(&mut self, fault: Fault, host: Host) -> Verdict {
        let span = self.span();
        let (until, all) = (self.now() + span, 0..self.machines.len());
        self.note(|| format!("FAULT {fault:?} on n{host} for {} ms", span / MILLISECOND));
        *self.totals.faults.entry(fault).or_default() += 1;
        match fault {
            Fault::Move => self.move_actor(host),
            Fault::Drain => self.drain(host),
            Fault::CancelDrain => self.cancel_drain(),
            Fault::Join => self.join_machine(),
            Fault::Park => self.park(host, span),
            Fault::Crash => self.crash(host, span)?,
            Fault::Blackout => {
                for host in all {
                    let span = self.span();
                    self.stop(host, Death::PowerLoss)?;
                    self.agenda.after(span, Happening::Start(host));
                }
            }
            Fault::Pause => self.machines[host].paused_until = until,
            Fault::ZoneCrash => {
                let death = pick(&mut self.rng, &[Death::Killed, Death::PowerLoss]);
                for host in self.zone_of(host) {
                    self.agenda.after(span, Happening::Start(host));
                    self.stop(host, death)?;
                }
            }
            Fault::StopAll => {
                let stop = Command::Stop { within_ms: 10_000 };
                self.running().into_iter().for_each(|host| self.order(host, stop.clone()));
            }
            Fault::ZonePause => {
                self.zone_of(host).into_iter().for_each(|it| self.machines[it].paused_until = until)
            }
            Fault::ZoneCut => {
                if self.rng.bool() {
                    self.network.firewall_until = until;
                }
                self.trouble_network(fault, host, span);
            }
            Fault::BreakLink | Fault::OneWayCut | Fault::Isolate | Fault::Partition => {
                self.trouble_network(fault, host, span);
            }
            Fault::DirectoryOutage => {
                all.for_each(|host| self.cut_directory(host, until));
                self.front.machines.iter_mut().for_each(|it| it.no_directory_until = until);
            }
            Fault::DirectoryCut => self.cut_directory(host, until),
            Fault::DirectoryFlaky => self.directory.flaky_until = until,
            Fault::WatchLag => self.machines[host].watch_lags_until = until,
            Fault::DoorFailure => self.machines[host].doors_fail_until = until,
            Fault::SlowDisk => {
                self.machines[host].slow_disk_until = until;
                if span.is_multiple_of(3) {
                    let slow_syncs = (until + 3 * span, span / 2);
                    self.machines.iter_mut().for_each(|it| it.slow_syncs = slow_syncs);
                }
            }
            Fault::FailDisk => {
                if !std::mem::replace(&mut self.machines[host].disk.failing, true) {
                    self.report_failed_disk(host);
                }
            }
            Fault::SlowReads | Fault::FailReads => self.trouble_reads(fault, host, 3 * span)?,
            Fault::UnreadDisk => {
                self.crash(host, span)?;
                let disk = &mut self.machines[host].disk;
                (disk.is_unread, disk.failing) = (true, true);
            }
            Fault::LoseDisk => self.lose_disk(host, span)?,
            Fault::Destroy => self.destroy(host)?,
            Fault::Upgrade if self.operator.upgraded && self.rng.u8(..3) == 0 => {
                self.go_back(span)?
            }
            Fault::Upgrade => {
                self.operator.upgraded = true;
                self.crash(host, span)?;
            }
            Fault::LoseManyDisks => {
                for host in all.filter(|other| (other + host) % 3 != 1) {
                    self.crash(host, span)?;
                    self.machines[host].disk = Disk::empty(&mut self.rng);
                }
            }
            Fault::ClockJump => {
                let offset = self.rng.i64(-5_000_000..5_000_000);
                for host in all.filter(|it| *it == host || offset % 3 == 0) {
                    self.machines[host].wall_offset = offset;
                }
            }
            Fault::PlayerTrouble => {
                let player = self.rng.usize(..self.players.len());
                self.trouble_player(player, span)?;
                self.doubt_player(player / 2, !span.is_multiple_of(3));
            }
            Fault::StoreSlow => self.objects.slow_until = until,
            Fault::StoreOutage => self.objects.down_until = until + span,
            Fault::StoreCut => self.machines[host].no_store_until = until + span,
            Fault::StoreFlaky => self.objects.flaky_until = until,
            Fault::DamageObject => {
                if let Some(key) = self.rng.choice(self.objects.stored.keys()).cloned() {
                    self.objects.damage(&key, &mut self.rng);
                }
            }
            Fault::UnreadableObject => {
                let key = self.rng.choice(self.objects.stored.keys()).cloned();
                self.objects.unreadable.extend(key);
            }
            // A node that needs no other replica can be all the cluster that there is.
            Fault::StoreCopy if self.objects.has_copy() || self.plan.config.replicas == 1 => {}
            Fault::StoreCopy if span.is_multiple_of(2) && self.has_finished_a_checkpoint(host) => {
                self.objects.share_copy(&[host], Default::default());
                self.objects.swapped = vec![host];
                self.totals.count("swaps for a stale store", 1);
            }
            Fault::StoreCopy => {
                self.crash(host, span)?;
                self.objects.copy_for(host);
            }
            Fault::ShortDisk => {
                if let Some(node) = self.node_on(host) {
                    let report = |room| Happening::Post(node, Event::Disk(DiskEvent::Room(room)));
                    self.agenda.after(0, report(Room::Short));
                    self.agenda.after(span + 1, report(Room::Ample));
                }
            }
            Fault::SlowWorkers => self.machines[host].slow_workers_until = until,
            Fault::SlowNode | Fault::SlowLink => self.slow_down(fault, host, 5 * span),
            Fault::Backup => self.begin_backup(span / 2),
            Fault::LastingCut
            | Fault::LastingZoneCut
            | Fault::LastingStoreCut
            | Fault::LastingDirectoryCut
            | Fault::LastingSlowDisks
            | Fault::LongTail => self.begin_lasting(fault, host, None)?,
            Fault::ReplaceForwarder => self.replace_forwarder(span),
            Fault::HarmForwarder => self.harm_forwarder(until),
            Fault::Hang => self.players.next_hangs = true,
            Fault::CleanUpgrade => {
                self.operator.upgraded = true;
                self.stop_cleanly(host);
            }
        }
        Ok(())
    }

    /// The machines in the same zone as this one, which is among them.
    pub(crate) fn zone_of(&self, host: Host) -> Vec<Host> {
        let zone = |it: Host| self.plan.zone_of(it).unwrap_or(it);
        (0..self.machines.len()).filter(|it| zone(*it) == zone(host)).collect()
    }

    /// Logs are seldom read but for a recovery, so this machine crashes.
    fn trouble_reads(&mut self, fault: Fault, host: Host, span: Micros) -> Verdict {
        let until = self.now() + span;
        for machine in &mut self.machines {
            match fault {
                _ if self.rng.u8(..4) == 0 => {}
                Fault::FailReads => machine.reads.fail_until = until,
                _ => machine.reads.slow_down(until, self.rng.u64(..5 * SECOND)),
            }
        }
        self.crash(host, span / 3)
    }

    /// It comes all at once, so it stays short of a silence that would pass for a death.
    fn slow_down(&mut self, fault: Fault, host: Host, span: Micros) {
        let (until, time) = (self.now() + span, pick(&mut self.rng, &[5, 40, 150]) * MILLISECOND);
        let slowness = Slowness { until, ..Slowness::default() };
        self.machines[host].slowness = match fault {
            Fault::SlowNode => Slowness { pass: time, ..slowness },
            _ => Slowness { link: time, resend: pick(&mut self.rng, &[0, 2 * time]), ..slowness },
        };
    }

    pub(crate) fn join_machine(&mut self) {
        let retired = self.machines.iter().position(|machine| machine.retired);
        let room = self.machines.len() < MOST_MACHINES;
        if let Some(host) = retired.or_else(|| room.then(|| self.add_machine())) {
            self.machines[host].retired = false;
            self.start(host);
        }
    }

    fn park(&mut self, host: Host, span: Micros) {
        use Phase::*;
        let phase =
            pick(&mut self.rng, &[Prepared, Fenced, Transferred, Claiming, Claimed, Sockets]);
        self.order(host, Command::Park(phase));
        self.agenda.after(span, Happening::Unpark(host));
    }

    pub(crate) fn crash(&mut self, host: Host, span: Micros) -> Verdict {
        let death = pick(&mut self.rng, &[Death::Killed, Death::PowerLoss]);
        self.agenda.after(span, Happening::Start(host));
        self.stop(host, death)
    }

    fn lose_disk(&mut self, host: Host, span: Micros) -> Verdict {
        if self.operator.disk_lost || self.rng.bool() {
            self.machines[host].backup = Some(self.machines[host].disk.backup());
            return Ok(());
        }
        self.operator.disk_lost = true;
        self.crash(host, span)?;
        let machine = &mut self.machines[host];
        let how = match (self.rng.u8(..4), machine.backup.take()) {
            (0, _) => {
                machine.disk.rot(&mut self.rng);
                "damaged"
            }
            (1, _) | (_, None) => {
                machine.disk = Disk::empty(&mut self.rng);
                "empty"
            }
            (_, Some(backup)) => {
                machine.disk = backup;
                "old"
            }
        };
        self.note(|| format!("n{host}'s disk is {how}"));
        Ok(())
    }

    fn destroy(&mut self, host: Host) -> Verdict {
        if self.operator.disk_lost || self.staying().len() <= self.plan.fewest_nodes() {
            return Ok(());
        }
        (self.operator.disk_lost, self.operator.destroyed) = (true, Some(host));
        self.retire(host)?;
        self.machines[host].disk = Disk::empty(&mut self.rng);
        Ok(())
    }

    pub(crate) fn cut_directory(&mut self, host: Host, until: Micros) {
        self.machines[host].no_directory_until = until;
        self.stir_watch(host);
    }

    fn trouble_network(&mut self, fault: Fault, host: Host, span: Micros) {
        let all = 0..self.machines.len();
        let some: Vec<Host> = all.clone().filter(|_| self.rng.bool()).collect();
        let (near, far): (Vec<Host>, Vec<Host>) = match fault {
            Fault::Partition => all.partition(|host| some.contains(host)),
            Fault::Isolate => all.partition(|other| *other == host),
            Fault::ZoneCut => all.partition(|other| self.zone_of(host).contains(other)),
            _ => (vec![host], some),
        };
        let (outwards, directory_too) = (self.rng.bool(), self.rng.bool());
        for &near in &near {
            for &far in &far {
                match (fault, self.node_on(near), self.node_on(far)) {
                    (Fault::BreakLink, Some(one), Some(other)) => self.break_link(one, other),
                    (Fault::BreakLink, ..) => {}
                    (Fault::OneWayCut, ..) if outwards => self.cut(near, far, span),
                    (Fault::OneWayCut, ..) => self.cut(far, near, span),
                    _ => [(near, far), (far, near)]
                        .into_iter()
                        .for_each(|(a, b)| self.cut(a, b, span)),
                }
            }
            if directory_too && matches!(fault, Fault::Isolate | Fault::Partition | Fault::ZoneCut)
            {
                self.cut_directory(near, self.now() + span);
            }
        }
    }

    /// Ends every fault but the lasting ones. Nodes with a failed disk or the old game are restarted.
    pub(crate) fn heal(&mut self) -> Verdict {
        self.note(|| "HEAL".into());
        self.storming = false;
        self.network.heal();
        self.directory.flaky_until = 0;
        if self.objects.was_damaged {
            self.lingers_until = self.lingers_until.max(self.now() + LONGEST_SWEEP);
        }
        self.objects.heal();
        for host in 0..self.machines.len() {
            let (now, machine) = (self.now(), &mut self.machines[host]);
            machine.unheard_until = machine.unheard_until.min(now);
            (machine.no_directory_until, machine.watch_lags_until) = (0, 0);
            (machine.slow_disk_until, machine.doors_fail_until, machine.wall_offset) = (0, 0, 0);
            (machine.slow_workers_until, machine.no_store_until) = (0, 0);
            (machine.slowness, machine.reads, machine.slow_syncs) = Default::default();
            if machine.disk.failing {
                self.stop(host, Death::Killed)?;
            }
            // The disks of machines that are down are mended too.
            let disk = &mut self.machines[host].disk;
            (disk.failing, disk.is_unread, disk.is_rotten) = (false, false, false);
            self.agenda.after(SECOND / 10, Happening::Start(host));
        }
        self.restart_old_nodes()
    }
}
