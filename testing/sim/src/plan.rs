//! What a seed decides before the run starts.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use decant_core::api::config::Config;
use decant_core::api::door::{DoorId, DoorPool};
use decant_core::api::tuning::{Tuning, credit::Credit, fleet::Fleet};
use decant_core::ids::AddressKey;
use fastrand::Rng;

use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::faults::Fault;
use crate::forwarders;
use crate::game::{GROUPED, RealTime};
use crate::pools::Pools;

/// The shape of one run. Times are in microseconds.
#[derive(Debug, Clone)]
pub struct Plan {
    /// Seeds every later choice.
    pub seed: u64,
    /// How many nodes found the cluster.
    pub nodes: usize,
    /// Over how many zones they are spread, if they have any.
    pub zones: usize,
    /// The machines from this one on are in a further zone.
    pub late_zone_from: usize,
    /// The pools that they are in, and that kinds prefer.
    pub pools: Pools,
    /// The settings of every node.
    pub config: Config,
    /// How many clients play.
    pub players: usize,
    /// How many actors they play with.
    pub actors: u32,
    /// Whether those are in groups.
    pub has_groups: bool,
    /// Which of those are real-time.
    pub real_time: RealTime,
    /// How many seats most actors have, in the older game and in the newer.
    pub seats: [u8; 2],
    /// Whether players watch the views of most actors that they join.
    pub watches: bool,
    /// Whether nodes send the heartbeats that libraries ask for.
    pub sends_heartbeats: bool,
    /// Each process draws how many partitions it has, up to this.
    pub partitions: usize,
    /// Whether hosts get threads of their own, and lose them again.
    pub lends_hosts: bool,
    /// How late a partition, or the thread of the doors, is at times.
    pub thread_lag: Micros,
    /// Whether the nodes hear that their memory is all but used up, for as long as the storm lasts.
    pub is_short_of_memory: bool,
    /// The pool from which each node grants its links credit. Without one, mail needs none.
    pub link_pool_bytes: Option<usize>,
    /// The mean time between a player's bursts of messages.
    pub think: Micros,
    /// The usual delay of a link.
    pub latency: Micros,
    /// The usual time for a sync.
    pub sync: Micros,
    /// The usual time for the directory to answer.
    pub directory_latency: Micros,
    /// How long each call of the game's code takes, if not a random time.
    pub turn_time: Option<Micros>,
    /// How long faults go on.
    pub storm: Micros,
    /// The mean time between two faults.
    pub fault_gap: Micros,
    /// The faults to draw from.
    pub faults: Vec<Fault>,
    /// The chance in 100 that a step of a move, or a write to the directory, brings a fault on
    /// one of its nodes at once.
    pub ambush_percent: u32,
    /// Whether messages between nodes go through their encoding.
    pub encode: bool,
    /// Whether some messages and states are larger than the runtime's windows and pieces.
    pub heavy: bool,
    /// Whether timers, results, answers and letters fail: by a bug, or in one version of the game.
    pub flawed: bool,
    /// Whether some timers are so far off that their actors sleep until then.
    pub long_timers: bool,
    /// Whether the storm begins before the cluster is founded.
    pub early: bool,
    /// Whether a release leaves the game's version as it was.
    pub keeps_version: bool,
    /// Whether the older game has the higher version, as when a release has reverted a commit. Each machine then has a build of its own.
    pub reverts: bool,
    /// Whether it raises the version of rooms. If not, the older game can read all that it writes.
    pub changes_rooms: bool,
    /// In a story, whether the older game lacks rooms altogether.
    pub adds_rooms: bool,
    /// Whether nodes list a spare door, or don't, by the time at which they start.
    pub changes_doors: bool,
    /// If Decant itself is being upgraded, how many of the first nodes run its older build.
    pub old_builds_percent: Option<u8>,
    /// Whether the game has tags, and the operator makes queries.
    pub has_tags: bool,
}

/// A door that players know of only if a node names it.
pub(crate) const SPARE_DOOR: DoorId = DoorId(SocketAddrV4::new(Ipv4Addr::new(10, 0, 9, 9), 443));

pub(crate) fn pick<T: Copy>(rng: &mut Rng, options: &[T]) -> T {
    options[rng.usize(..options.len())]
}

impl Plan {
    pub(crate) fn zone_of(&self, host: usize) -> Option<usize> {
        if host >= self.late_zone_from { Some(self.zones) } else { host.checked_rem(self.zones) }
    }

    /// The numbers of its actors.
    pub(crate) fn numbers(&self) -> std::ops::Range<u32> {
        let first = if self.has_groups { GROUPED } else { 0 };
        first..first + self.actors
    }

    /// The plan that this seed stands for.
    pub fn of(seed: u64) -> Self {
        let mut plan = Self::with_usual_tuning(seed);
        let rng = &mut Rng::with_seed(seed ^ 0x7475_6e65);
        if rng.u8(..3) == 0 {
            vary(&mut plan.config.tuning, rng);
        }
        let rng = &mut Rng::with_seed(seed ^ 0x706f_6f6c);
        if rng.u8(..4) == 0 {
            let credit = &mut plan.config.tuning.credit;
            credit.mail_pool_bytes = pick(rng, &[1, 200, 4 << 10]);
            credit.allowance_bytes = credit.allowance_bytes.min(pick(rng, &[0, 150]));
        }
        // Then a move goes on in rounds as soon as one turn waits for its target.
        let rng = &mut Rng::with_seed(seed ^ 0x726f_756e);
        if rng.u8(..4) == 0 {
            let handoff = &mut plan.config.tuning.handoff;
            (handoff.most_behind, handoff.entries_per_summary) = (0, pick(rng, &[0, 0, 1]));
        }
        let rng = &mut Rng::with_seed(seed ^ 0x7265_616c);
        if rng.u8(..3) == 0 {
            plan.real_time = RealTime(rng.u16(..) | 1 << rng.u8(..2));
        }
        let rng = &mut Rng::with_seed(seed ^ 0x6c61_7374);
        if rng.u8(..5) == 0 && !plan.is_ruinous() && plan.config.replicas > 1 {
            plan.add_lasting_faults(rng);
        }
        if plan.faults.contains(&Fault::DamageObject) && Rng::with_seed(seed ^ 0x6572_6173).bool() {
            plan.config.erase_within = plan.config.least_erase_within();
        }
        if plan.zones > 0 && Rng::with_seed(seed ^ 0x7a6f_6e65).bool() {
            plan.faults.extend(Vec::from_iter(plan.faults.iter().filter_map(|it| it.of_a_zone())));
        }
        if plan.zones == 2 && Rng::with_seed(seed ^ 0x6c61_7465).bool() {
            plan.late_zone_from = plan.nodes - 1;
        }
        let rng = &mut Rng::with_seed(seed ^ 0x7265_6c61);
        if rng.u8(..3) == 0 {
            plan.use_relays(pick(rng, &[1, 1, 2]), pick(rng, &[1, 2, 16]));
        }
        if rng.u8(..4) == 0 {
            plan.config.tuning.fleet = Fleet { all_link_up_to: 0, delegates: pick(rng, &[1, 2]) };
        }
        plan.add_front(&mut Rng::with_seed(seed ^ 0x6672_6f6e));
        plan.add_seats(&mut Rng::with_seed(seed ^ 0x7365_6174));
        plan.changes_doors = Rng::with_seed(seed ^ 0x646f_6f72).u8(..3) == 0
            && !(plan.config.doors.doors.is_empty()
                || plan.config.front.is_some()
                || plan.is_gentle());
        let rng = &mut Rng::with_seed(seed ^ 0x7570_6772);
        plan.old_builds_percent = (rng.u8(..3) == 0).then(|| pick(rng, &[0, 0, 30]));
        plan.encode |= plan.old_builds_percent.is_some();
        plan.has_groups = Rng::with_seed(seed ^ 0x6772_6f75).u8(..5) < 2;
        plan.watches = Rng::with_seed(seed ^ 0x7669_6577).u8(..3) == 0;
        plan.sends_heartbeats = Rng::with_seed(seed ^ 0x6265_6174).u8(..4) > 0;
        plan.has_tags = Rng::with_seed(seed ^ 0x7461_6773).u8(..3) == 0;
        let lags = [0, MILLISECOND, 5 * MILLISECOND, 30 * MILLISECOND];
        let lags = if plan.is_prompt(true) { &lags[..2] } else { &lags };
        plan.thread_lag = pick(&mut Rng::with_seed(seed ^ 0x6c65_6e64), lags);
        let is_plain = plan.faults.contains(&Fault::Blackout) && plan.lasting().is_empty();
        if is_plain && Rng::with_seed(seed ^ 0x7374_6f70).bool() {
            plan.faults.push(Fault::StopAll);
        }
        let rng = &mut Rng::with_seed(seed ^ 0x6c69_6e6b);
        if rng.u8(..4) == 0 {
            // The smallest carries a few messages in each round trip, which can be fewer than the players cause.
            let least = if plan.is_gentle() { 512 << 10 } else { 64 << 10 };
            plan.link_pool_bytes = Some(pick(rng, &[least, least, 512 << 10, 32 << 20]));
        }
        let rng = &mut Rng::with_seed(seed ^ 0x7061_7274);
        if rng.u8(..12) == 0 && !plan.is_ruinous() && plan.config.replicas > 1 {
            plan.part_zones(rng);
        }
        let rng = &mut Rng::with_seed(seed ^ 0x6d65_6d6f);
        if !plan.heavy && rng.u8(..3) == 0 {
            // All actors fit into that, and only a few into what a shortage leaves of it.
            plan.config.budget_bytes = 2 << 20;
            plan.config.tuning.memory.parts_of_least_budget = pick(rng, &[64, 256, 256, 512]);
            plan.is_short_of_memory = !plan.is_gentle() && plan.lasting().is_empty();
        }
        let rng = &mut Rng::with_seed(seed ^ 0x686f_7374);
        if rng.u8(..3) == 0 {
            plan.config.tuning.hosts.count = rng.usize(1..=4);
            plan.lends_hosts = rng.u8(..4) > 0;
        }
        let rng = &mut Rng::with_seed(seed ^ 0x6e6f_6465);
        if rng.u8(..4) == 0 {
            plan.pools = Pools::draw(rng);
        }
        // Then a slow node doubles its commit interval.
        let rng = &mut Rng::with_seed(seed ^ 0x6265_6174);
        if rng.u8(..3) == 0 {
            plan.config.tuning.log.few_clients = 0;
            plan.config.commit_doublings = pick(rng, &[2, 6]);
        }
        if plan.is_prompt(true) {
            // A full mailbox passes its size once in a commit and two round trips. One that holds
            // two messages passes fewer than the players send, and no wait could be bounded.
            let mailbox_bytes = &mut plan.config.tuning.credit.mailbox_bytes;
            *mailbox_bytes = (2 << 10).max(*mailbox_bytes);
        }
        plan
    }

    /// The same, with no number drawn from its range. A story that was written to reach one rare
    /// path starts from this.
    pub fn with_usual_tuning(seed: u64) -> Self {
        let rng = &mut Rng::with_seed(seed ^ 0x706c_616e);
        let mut plan = Self {
            seed,
            nodes: pick(rng, &[3, 4, 4, 5, 5, 6, 7]),
            zones: pick(rng, &[0, 0, 2, 3]),
            late_zone_from: usize::MAX,
            pools: Pools::default(),
            config: config(rng),
            players: rng.usize(2..=6),
            actors: rng.u32(2..=12),
            has_groups: false,
            real_time: RealTime::default(),
            seats: [0; 2],
            watches: false,
            partitions: 4,
            lends_hosts: false,
            thread_lag: 0,
            is_short_of_memory: false,
            sends_heartbeats: false,
            link_pool_bytes: None,
            think: pick(rng, &[40, 100, 100, 300]) * MILLISECOND,
            latency: pick(rng, &[50, 300, 1_000, 4_000]),
            sync: pick(rng, &[100, 1_000, 6_000]),
            directory_latency: pick(rng, &[500, 3_000, 20_000]),
            // Shards merge only after a while.
            storm: if rng.u8(..16) == 0 { 35 } else { rng.u64(4..=12) } * SECOND,
            fault_gap: pick(rng, &[200, 500, 1_000, 2_000]) * MILLISECOND,
            faults: faults(rng),
            ambush_percent: pick(rng, &[0, 1, 3, 10]),
            encode: rng.u8(..8) == 0,
            heavy: rng.u8(..16) == 0,
            flawed: false,
            long_timers: false,
            early: false,
            keeps_version: seed % 2 == 1,
            reverts: false,
            changes_rooms: true,
            adds_rooms: false,
            changes_doors: false,
            old_builds_percent: None,
            has_tags: false,
            turn_time: None,
        };
        if plan.config.retention_bytes < 1 << 20 {
            plan.retain_only(plan.config.retention_bytes);
        } else if seed % 8 == 3 {
            plan.allow_a_player(0);
        }
        plan.early = !plan.is_gentle() && rng.u8(..8) == 0;
        plan.config = with_object_store(plan.config, &mut Rng::with_seed(seed ^ 0x7374_6f72));
        plan.add_faults_of_state(&mut Rng::with_seed(seed ^ 0x7374_6174));
        plan.add_flaws(&mut Rng::with_seed(seed ^ 0x666c_6177));
        let credit = &mut Rng::with_seed(seed ^ 0x6372_6564);
        if credit.u8(..4) == 0 {
            plan.config = with_little_credit(plan.config, credit);
        }
        if !plan.is_ruinous() && rng.u8(..25) == 0 {
            (plan.config.replicas, plan.nodes) = (1, plan.nodes - 2);
            plan.faults.retain(|fault| !matches!(fault, Fault::LoseDisk | Fault::Destroy));
            // That may have made it gentle, and a cluster that isn't up yet can't be.
            plan.early &= !plan.is_gentle();
        }
        let rng = &mut Rng::with_seed(seed ^ 0x7765_6172);
        if !plan.is_gentle() && rng.u8(..3) == 0 {
            plan.faults.extend(Fault::OF_STORAGE.iter().filter(|_| rng.bool()));
        }
        let rng = &mut Rng::with_seed(seed ^ 0x7265_6164);
        if !plan.is_gentle() && rng.u8(..4) == 0 {
            plan.faults.extend(Fault::OF_READS.iter().filter(|_| rng.bool()));
        }
        plan.add_slowness(&mut Rng::with_seed(seed ^ 0x736c_6f77));
        plan
    }

    /// Has even a small cluster spread the directory's changes through relays.
    pub(crate) fn use_relays(&mut self, roots: usize, fan_out: usize) {
        let tuning = &mut self.config.tuning.directory;
        (tuning.all_watch_up_to, tuning.roots, tuning.fan_out) = (0, roots, fan_out);
    }

    /// Has each actor retain this much, and no allowance besides.
    pub(crate) fn retain_only(&mut self, bytes: usize) {
        self.config.retention_bytes = bytes;
        self.config.tuning.credit.session_allowance_bytes = 0;
    }

    /// Has a player's messages wait once this much is retained for it.
    pub(crate) fn allow_a_player(&mut self, bytes: usize) {
        self.config.tuning.credit.quota_bytes = bytes;
    }

    fn add_faults_of_state(&mut self, rng: &mut Rng) {
        let (all, is_gentle) = (Fault::OF_STATE.iter().copied(), self.is_gentle());
        match rng.u8(..8) {
            0..3 => {}
            _ if is_gentle => self.faults.extend(all.filter(|it| it.is_of_store() && rng.bool())),
            3 => self.faults.extend(all),
            4 => self.faults.extend([pick(rng, Fault::OF_STATE); 2]),
            5 if !self.early => {
                self.faults.retain(|fault| Fault::ORDERS.contains(fault));
                self.faults.extend((0..2).map(|_| pick(rng, Fault::OF_STATE)));
            }
            _ => self.faults.extend(all.filter(|_| rng.u8(..3) == 0)),
        }
        if rng.u8(..5) == 0 && !self.is_ruinous() {
            self.faults.push(Fault::Backup);
        }
    }

    /// A quarter of the plans with doors have them behind forwarders.
    fn add_front(&mut self, rng: &mut Rng) {
        let doors = &mut self.config.doors.doors;
        if doors.is_empty() || rng.u8(..4) > 0 {
            return;
        }
        let layout = forwarders::layout(doors.len() as u16);
        (*doors, self.config.front) = (layout.all_doors().collect(), Some(layout));
        self.faults.push(Fault::ReplaceForwarder);
        if !self.is_gentle() && rng.bool() {
            self.faults.push(Fault::HarmForwarder);
        }
    }

    /// Most of the plans with seats and doors have enough doors for cells, until a few nodes are added.
    fn add_seats(&mut self, rng: &mut Rng) {
        if rng.u8(..4) > 0 {
            return;
        }
        self.seats = pick(rng, &[[200, 200], [200, 200], [2, 2], [0, 200], [1, 0]]);
        self.config.tuning.gateway.seat_rest =
            Duration::from_millis(pick(rng, &[200, 1_000, 10_000]));
        let doors = &mut self.config.doors.doors;
        if !doors.is_empty() && self.config.front.is_none() && rng.u8(..4) > 0 {
            *doors = (0..3 * self.nodes as u8 + rng.u8(..8)).map(door).collect();
        }
    }

    /// With short rounds of checkups, so that nodes empty themselves within a storm.
    fn add_slowness(&mut self, rng: &mut Rng) {
        if rng.u8(..5) == 0 {
            self.faults.extend([pick(rng, Fault::OF_SLOWNESS), pick(rng, Fault::OF_SLOWNESS)]);
            self.config.tuning.health.checkup_every = Duration::from_millis(pick(rng, &[100, 300]));
        }
    }

    /// Half of these plans have little else go wrong, so that less is excused in them.
    fn add_lasting_faults(&mut self, rng: &mut Rng) {
        if rng.bool() {
            let may_crash = rng.bool();
            self.faults.retain(|it| Fault::ORDERS.contains(it));
            self.faults.extend(may_crash.then_some(Fault::Crash));
            self.early = false;
        }
        let (first, second) = (pick(rng, Fault::LASTING), pick(rng, Fault::LASTING));
        self.faults.push(first);
        self.faults.extend((second != first && rng.bool()).then_some(second));
        self.nodes = self.nodes.max(self.fewest_nodes() + 1);
    }

    /// Has two zones lose each other for good, while nodes die. The third has at least two nodes.
    pub fn part_zones(&mut self, rng: &mut Rng) {
        let stays = |it: &Fault| {
            Fault::ORDERS.contains(it)
                || matches!(it, Fault::Park | Fault::BreakLink | Fault::Backup)
        };
        self.faults.retain(stays);
        self.faults.extend([Fault::Crash, Fault::LastingZoneCut]);
        (self.nodes, self.zones, self.late_zone_from) = (rng.usize(6..=9), 3, usize::MAX);
        self.early = false;
    }

    /// Those of its faults in spite of which the cluster must make progress.
    pub fn lasting(&self) -> Vec<Fault> {
        let lasts = |it: &Fault| Fault::LASTING.contains(it) || *it == Fault::LastingZoneCut;
        self.faults.iter().copied().filter(lasts).collect()
    }

    /// How many nodes must stay. One that has lost a peer, the store or the directory for good needs a stand-in.
    pub(crate) fn fewest_nodes(&self) -> usize {
        let needs_one = |it: &&Fault| {
            use Fault::{LastingCut, LastingDirectoryCut, LastingStoreCut, LastingZoneCut};
            matches!(it, LastingCut | LastingZoneCut | LastingStoreCut | LastingDirectoryCut)
        };
        self.config.replicas + self.faults.iter().filter(needs_one).count()
    }

    fn add_flaws(&mut self, rng: &mut Rng) {
        let has_release =
            self.faults.iter().any(|it| matches!(it, Fault::Upgrade | Fault::CleanUpgrade));
        self.flawed = rng.u8(..8) < if has_release { 4 } else { 2 };
        self.long_timers = self.config.sleep_after.as_secs() < 2 && rng.bool();
        self.config.parked_letter_bytes = pick(rng, &[300, 16 << 20, 16 << 20]);
        self.config.parked_letter_timeout = Duration::from_secs(pick(rng, &[2, 3600]));
    }

    /// Whether nothing in the plan excuses a failover or a reconnect.
    pub(crate) fn is_gentle(&self) -> bool {
        self.spares_nodes() && !self.faults.iter().any(|it| it.only_delays())
    }

    /// Whether nothing in it excuses a failover.
    pub(crate) fn spares_nodes(&self) -> bool {
        self.faults.iter().all(|it| it.is_gentle() || it.only_delays())
    }

    /// Whether nothing excuses a long wait either. An actor that `is_awake` needs no object store,
    /// as long as the log has room.
    pub(crate) fn is_prompt(&self, is_awake: bool) -> bool {
        let needs_no_store = is_awake && self.config.log_limit_bytes > 1 << 30;
        self.is_gentle() && (needs_no_store || !self.faults.iter().any(|it| it.is_of_store()))
    }

    /// What carries only a message or two in each round trip, which is less than players send. Then
    /// a message's wait counts from when that last made progress.
    pub(crate) fn bottleneck(&self) -> Option<Bottleneck> {
        let credit = &self.config.tuning.credit;
        let of_connection = (credit.input_pool_bytes == 1).then_some(Bottleneck::Connection);
        let is_narrow = credit.mailbox_bytes.min(credit.mail_pool_bytes) <= 200;
        of_connection.or(is_narrow.then_some(Bottleneck::Channel))
    }

    /// Whether a client gets only a delivery or two in each round trip, which is less than actors make.
    pub(crate) fn delivers_one_at_a_time(&self) -> bool {
        self.config.tuning.credit.unwritten_bytes.1 <= 200
    }

    /// Whether every connection must outlast the run, even that of a client with no library.
    pub(crate) fn keeps_sockets(&self) -> bool {
        self.is_gentle() && !self.config.doors.doors.is_empty()
    }

    /// Whether more may be lost than the promises assume, so that actors may stop for good.
    pub(crate) fn is_ruinous(&self) -> bool {
        self.faults.contains(&Fault::LoseManyDisks)
    }

    /// Whether an actor may halt for this reason. Only a story lowers that limit.
    pub(crate) fn may_fill_parking(&self, reason: &str) -> bool {
        self.config.tuning.credit.stranded_bytes < 1 << 20 && reason.contains("many parked inputs")
    }
}

/// Where a backlog of messages waits.
pub(crate) enum Bottleneck {
    /// In the socket, where one channel's messages are behind another's.
    Connection,
    /// At the gateway, for room in the actor's mailbox or in its node's pool.
    Channel,
}

pub(crate) fn door(number: u8) -> DoorId {
    DoorId(SocketAddrV4::new([10, 0, 0, number].into(), 443))
}

fn config(rng: &mut Rng) -> Config {
    Config {
        commit_interval: Duration::from_micros(pick(rng, &[0, 1_000, 1_000, 5_000])),
        session_timeout: Duration::from_secs(pick(rng, &[4, 15, 120, 120])),
        retention_bytes: pick(rng, &[2 << 10, 64 << 20, 64 << 20]),
        bulk_bytes_per_second: pick(rng, &[256 << 10, 32 << 20]),
        log_trim_bytes: pick(rng, &[4 << 10, 32 << 10, 64 << 20]),
        rebalance: rng.u8(..4) > 0,
        hold_points: true,
        doors: DoorPool {
            doors: (0..pick(rng, &[0, 0, 3, 8])).map(door).collect(),
            ..DoorPool::default()
        },
        ..Config::default()
    }
}

fn with_object_store(config: Config, rng: &mut Rng) -> Config {
    Config {
        fresh_address_key: AddressKey(rng.u128(..)),
        workers: pick(rng, &[1, 2, 8]),
        sleep_after: Duration::from_millis(pick(rng, &[200, 1_000, 30_000])),
        checkpoint_interval: Duration::from_millis(pick(rng, &[50, 500, 4_000])),
        garbage_interval: Duration::from_millis(pick(rng, &[200, 2_000, 20_000])),
        log_limit_bytes: pick(rng, &[64 << 10, 2 << 30, 2 << 30, 2 << 30]),
        letter_backlog_bytes: pick(rng, &[300, 4 << 10, 16 << 20]),
        retention_bytes: config
            .retention_bytes
            .min(pick(rng, &[3 << 10, 64 << 20, 64 << 20, 64 << 20])),
        max_idle_bytes: pick(rng, &[0, 2 << 10, 32 << 20]),
        ..config
    }
}

/// Each number keeps its value, or takes an end of its range, where bugs are likeliest, or any value.
fn vary(tuning: &mut Tuning, rng: &mut Rng) {
    tuning.vary(|least, most| {
        let any = rng.u64(least..=most);
        pick(rng, &[None, Some(least), Some(most), Some(any)])
    });
    tuning.check();
}

/// Credit so scarce that the few small messages of a run have to wait for it.
fn with_little_credit(mut config: Config, rng: &mut Rng) -> Config {
    let (player, paid) = pick(rng, &[(200, 1), (200, 200), (2 << 10, 500)]);
    let (input_pool_bytes, window) =
        pick(rng, &[(1, 1200), (1 << 20, 4 << 10), (1 << 20, 32 << 10)]);
    config.tuning.credit = Credit {
        allowance_bytes: pick(rng, &[0, 150]),
        input_pool_bytes,
        input_window_bytes: (window, window),
        output_pool_bytes: pick(rng, &[2 * player, 1 << 20]),
        mailbox_bytes: player,
        unwritten_bytes: (player, player),
        free_resend_bytes: pick(rng, &[0, paid]),
        paid_resend_bytes: paid,
        // A closed connection would cost a plain client its channels, which the checks don't excuse.
        longest_stall: Duration::from_secs(60),
        ..config.tuning.credit
    };
    config.tuning.check();
    config.access.player.messages_per_second = pick(rng, &[100, 500]);
    config.access.player.delivered_bytes_per_second = pick(rng, &[64 << 10, 4 << 20]);
    config
}

/// A run with a few kinds of fault reaches states that a run with all of them never does.
fn faults(rng: &mut Rng) -> Vec<Fault> {
    let mut faults = vec![Fault::Move];
    faults.extend(Fault::ORDERS.iter().filter(|_| rng.u8(..4) > 0));
    let mishaps = Fault::MISHAPS.iter().copied();
    match rng.u8(..20) {
        0 => {}
        1 | 2 => faults.extend(mishaps.filter(|fault| fault.is_of_directory())),
        3 => faults.extend([Fault::LoseManyDisks, Fault::Crash]),
        4..=6 => faults.extend(mishaps),
        7..=11 => faults.extend((0..3).map(|_| pick(rng, Fault::MISHAPS))),
        // What makes one reading of a dead log differ from the next.
        12 => faults.extend([
            Fault::Crash,
            Fault::Crash,
            Fault::SlowDisk,
            Fault::OneWayCut,
            Fault::LoseDisk,
        ]),
        _ => faults.extend(mishaps.filter(|_| rng.u8(..3) == 0)),
    }
    faults
}
