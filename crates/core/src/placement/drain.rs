//! A drain: the node's standing in the directory, and when it is safe to switch off.
//!
//! Once the directory shows the node as `Draining`, other nodes stop choosing it as a target and
//! replace it as a replica. Once it shows `Drained`, any write still in flight that chose it fails.
//! So if a view shows the node as drained and nothing depending on it, that can't change.

use std::collections::BTreeSet;
use std::time::Duration;

use super::headway::{Headway, Reading};
use super::{room, takes_in_a_drain};
use crate::api::directory::{Entry, Txn};
use crate::api::operator::{DrainStatus, Health, Notice, Refusal, Standing};
use crate::api::tuning::drains::WRITERS_LAG;
use crate::api::tuning::liveness::TICK;
use crate::api::tuning::operator::SUBJECTS_NAMED;
use crate::api::tuning::placement::LONGEST_IN_VAIN;
use crate::api::warning::Warning;
use crate::cluster::records::{self, ShardRecord, StandingRecord};
use crate::cluster::view::{Holding, Member};
use crate::cluster::writes::{Verdict, Write};
use crate::context::Context;
use crate::driver::Action;
use crate::health;
use crate::host::Summary;
use crate::load::{Cargo, Deadline};
use crate::time::{Instant, TrueSince};

/// What is still on the node.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Remains {
    pub(crate) actors: u64,
    /// Those of the actors that have ended. They move too, but no count that an operator sees has them.
    pub(crate) tombstones: u64,
    pub(crate) awake: u64,
    pub(crate) connections: u64,
    /// Whether a partition may yet let a client in.
    pub(crate) may_take_clients: bool,
    pub(crate) doors: usize,
    /// Whether it still has a shard, a move, a door or a log of its own, or waits for effects or a load balancer.
    pub(crate) working: bool,
    /// Whether it has doors that are to move.
    pub(crate) moves_sockets: bool,
    /// Whether the other nodes lack room for its clients.
    pub(crate) awaits_room: bool,
}

struct Run {
    began: Instant,
    at_start: Remains,
    /// Since when the node has had no actors and no connections.
    unloaded: TrueSince,
    is_unloaded: bool,
    /// Whether nothing is left, but for clients that have connected and not yet said hello.
    is_bare: bool,
    empty: bool,
    connections_cut: u64,
    subjects_cut: Vec<String>,
    /// When it began to refuse new clients, and to ask its own to hand over.
    refusing_since: Option<Instant>,
    is_late: bool,
    headway: Headway,
    /// Whether a backup needed its log in the last pass.
    awaited_backup: bool,
    /// Since when it has been empty and closed to clients, with the directory showing it as drained.
    safe_at: Option<Instant>,
    /// Whether it began before the node restarted itself.
    is_inherited: bool,
}

/// Whether new clients are accepted. An empty node waits for the last handshakes and goodbyes before
/// it calls itself safe, or a switch-off would cut them short.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Entrance {
    #[default]
    Open,
    Refusing,
    Closing,
    Closed,
}

#[derive(Default)]
pub(crate) struct Drain {
    run: Option<Run>,
    entrance: Entrance,
    /// What the directory should say of this node's health.
    pub(crate) health: Health,
    pub(crate) lacks_the_store: bool,
    pub(crate) knows_old_checkpoint: bool,
    pub(super) invites_clients: bool,
    pub(super) keeps_surplus: Option<u64>,
    /// This node's standing as the directory records it.
    record: Option<StandingRecord>,
    writing: Option<(Write, StandingRecord)>,
}

impl Drain {
    /// Begins the drain, or gives the one that is under way a stricter deadline.
    pub(crate) fn begin(&mut self, cx: &mut Context, at_start: Remains, deadline: Deadline) {
        cx.drain_deadline.get_or_insert(deadline).tighten(deadline);
        if self.run.is_none() {
            cx.peers.end_streak(Cargo::Shard);
            self.run = Some(Run {
                began: cx.now.instant,
                at_start,
                unloaded: TrueSince::default(),
                is_unloaded: false,
                is_bare: false,
                empty: false,
                connections_cut: 0,
                subjects_cut: Vec::new(),
                refusing_since: None,
                is_late: false,
                headway: Headway::new(cx.now.instant),
                awaited_backup: false,
                safe_at: None,
                is_inherited: false,
            });
            cx.notice(Notice::Info("the drain begins".into()));
        }
    }

    pub(crate) fn mark_as_inherited(&mut self) {
        self.run.iter_mut().for_each(|run| run.is_inherited = true);
    }

    pub(crate) fn is_inherited(&self) -> bool {
        self.run.as_ref().is_some_and(|run| run.is_inherited)
    }

    /// The standing that the node must write as it joins, if it may not be active for a moment.
    /// Even a draining node is chosen as a replica if no other will do.
    pub(crate) fn first_standing(&mut self, cx: &Context) -> Option<Entry> {
        let run = self.run.as_mut().filter(|run| run.is_inherited)?;
        run.empty = replicas_kept(cx) == 0;
        let standing = if run.empty { Standing::Drained } else { Standing::Draining };
        self.record = Some(StandingRecord { standing, serial: 1, ..StandingRecord::FIRST });
        Some(records::standing(cx.me.id, self.record))
    }

    pub(crate) fn cancel(&mut self, cx: &mut Context) {
        (self.run, cx.drain_deadline) = (None, None);
        self.review_entrance(cx);
    }

    /// Keeps an eye on the deadline.
    pub(crate) fn tick(&mut self, cx: &mut Context, remains: Remains) {
        let (now, is_directory_out) = (cx.now.instant, !cx.view.reachable);
        let stands_still = cx.peers.in_vain_for(Cargo::Shard) >= LONGEST_IN_VAIN;
        let run = self.run.as_mut().filter(|run| run.safe_at.is_none());
        let Some((run, deadline)) = run.zip(cx.drain_deadline.as_mut()) else { return };
        if is_directory_out || remains.awaits_room {
            deadline.pause(TICK);
        }
        let is_slow = |all: u64, left: u64, since: Instant| {
            deadline.is_out_of_reach((all.saturating_sub(left), left), now.since(since), now)
        };
        let clients_since = run.refusing_since.or(remains.moves_sockets.then_some(run.began));
        let is_late = deadline.time_left(now) == Some(Duration::ZERO)
            || (stands_still && deadline.time_left(now).is_some())
            || is_slow(run.at_start.actors, remains.actors, run.began)
            || clients_since
                .is_some_and(|it| is_slow(run.at_start.connections, remains.connections, it));
        if !std::mem::replace(&mut run.is_late, is_late) && is_late {
            let Remains { actors, connections, .. } = remains;
            cx.warn(Warning::DrainIsLate { actors, connections });
        }
    }

    /// A wait for the load balancer, or for clients that have until the deadline, is no standstill. Nor
    /// is the rest of a node that has emptied itself.
    pub(crate) fn note_headway(&mut self, cx: &Context, remains: Remains, awaits_balancer: bool) {
        let is_emptying = self.is_granted();
        let Some(run) = &mut self.run else { return };
        let Holding { share, owned, lent, .. } = cx.view.holding(cx.me.id);
        let replicas = replicas_kept(cx) - if is_emptying { own_segments(cx) } else { 0 };
        let writers = BTreeSet::from_iter(cx.view.writers_kept_by(&cx.me.name).map(Member::id));
        let reading = Reading {
            is_paced: cx.pace.holds_back(),
            left: [
                share,
                owned as f64,
                lent as f64,
                remains.doors as f64,
                remains.connections as f64,
                replicas as f64,
                writers.into_iter().map(|it| cx.view.holding(it).share).sum(),
            ],
            copied_bytes: cx.pace.copied_bytes(),
            undone: cx.counters.moves_aborted,
        };
        let awaits_clients =
            awaits_balancer || (run.refusing_since.is_some() && remains.connections > 0);
        let is_rested = is_emptying && !remains.moves_sockets;
        let is_meant_to_wait = owned + lent == 0 && (awaits_clients || is_rested);
        run.headway.note(reading, is_meant_to_wait, cx.now.instant);
    }

    /// The end of a wait for a backup is progress, or its standstill would be blamed on something else.
    pub(crate) fn note_backup(&mut self, cx: &Context, needs_log: bool) {
        if let Some(run) = &mut self.run
            && std::mem::replace(&mut run.awaited_backup, needs_log)
            && !needs_log
        {
            run.headway.note_gain(cx.now.instant);
        }
    }

    pub(crate) fn stands_still(&self, cx: &Context) -> bool {
        let run = self.run.as_ref().filter(|run| run.safe_at.is_none());
        run.is_some_and(|run| run.headway.is_lacking(cx.now.instant))
    }

    /// Says whether new clients are to be refused, so that they try another node.
    pub(crate) fn set_refusing(&mut self, cx: &mut Context, is_refusing: bool) {
        if let Some(run) = &mut self.run {
            run.refusing_since = is_refusing.then(|| run.refusing_since.unwrap_or(cx.now.instant));
        }
        self.review_entrance(cx);
    }

    pub(crate) fn is_refusing(&self) -> bool {
        self.run.as_ref().is_some_and(|run| run.refusing_since.is_some())
    }

    pub(crate) fn note_entrance_closed(&mut self) {
        if self.entrance == Entrance::Closing {
            self.entrance = Entrance::Closed;
        }
    }

    fn review_entrance(&mut self, cx: &mut Context) {
        let is_bare = self.run.as_ref().is_some_and(|run| run.is_bare);
        let (entrance, action) = match (is_bare, self.is_refusing(), self.entrance) {
            (true, _, Entrance::Open | Entrance::Refusing) => {
                // The directory must yet learn that the drain is over. Once that is late, haste helps nobody.
                let left = cx.drain_deadline.and_then(|it| it.time_left(cx.now.instant));
                let within = left.filter(|it| !it.is_zero()).map(|it| it / 2);
                (Entrance::Closing, Action::CloseEntrance(within))
            }
            (true, ..) | (false, true, Entrance::Refusing) | (false, false, Entrance::Open) => {
                return;
            }
            (false, true, _) => (Entrance::Refusing, Action::RefuseClients),
            (false, false, _) => (Entrance::Open, Action::OpenEntrance),
        };
        self.entrance = entrance;
        cx.act(action);
    }

    /// How long ago the drain was requested.
    pub(crate) fn age(&self, cx: &Context) -> Option<Duration> {
        self.run.as_ref().map(|run| cx.now.instant.since(run.began))
    }

    /// Whether the node was found empty, so that nothing new may come to it.
    pub(crate) fn is_over(&self) -> bool {
        self.run.as_ref().is_some_and(|run| run.empty)
    }

    /// Whether the directory lets this node empty itself.
    pub(crate) fn is_granted(&self) -> bool {
        let records = [self.record, self.writing.map(|(_, record)| record).or(self.record)];
        records.iter().all(|it| it.is_some_and(|it| it.health == Health::Emptying))
    }

    /// Whether the drain has left no actor, door or client to be placed.
    pub(super) fn is_unloaded(&self) -> bool {
        self.run.as_ref().is_some_and(|run| run.is_unloaded)
    }

    pub(crate) fn connections_at_start(&self) -> u64 {
        self.run.as_ref().map_or(0, |run| run.at_start.connections)
    }

    pub(crate) fn note_cut(&mut self, subjects: Vec<String>) {
        let Some(run) = &mut self.run else { return };
        run.connections_cut += subjects.len() as u64;
        run.subjects_cut.extend(subjects.into_iter().take(SUBJECTS_NAMED - run.subjects_cut.len()));
    }

    /// Brings the directory in line with this node's standing. Returns whether that just changed.
    pub(super) fn advance(&mut self, cx: &mut Context) -> bool {
        let verdict = self.writing.and_then(|(write, _)| cx.writes.verdict(write));
        if let Some((_, record)) = self.writing.take_if(|_| verdict.is_some())
            && let Some(Verdict::Won) = verdict
        {
            self.record = Some(record);
        }
        let standing = match &self.run {
            None => Standing::Active,
            Some(run) if run.empty => Standing::Drained,
            Some(_) => Standing::Draining,
        };
        if self.writing.is_none() {
            self.write_standing(cx, standing);
        }
        verdict.is_some()
    }

    fn write_standing(&mut self, cx: &mut Context, standing: Standing) {
        // A write that won can seem lost, if another node has swapped the key of emptyings since.
        let known = self.record.into_iter().chain(cx.view.standing_record(cx.me.id));
        self.record = known.max_by_key(|record| record.serial);
        let last = self.record.unwrap_or(StandingRecord::FIRST);
        let asks = self.health == Health::Emptying && last.health != Health::Emptying;
        let is_denied = asks && !health::is_under_the_cap(&cx.view, self.lacks_the_store);
        let health = if is_denied { Health::Sick } else { self.health };
        let Self { knows_old_checkpoint, invites_clients, keeps_surplus, .. } = *self;
        let wanted = StandingRecord {
            standing,
            health,
            knows_old_checkpoint,
            invites_clients,
            keeps_surplus,
            ..last
        };
        if wanted == last {
            return;
        }
        let record = StandingRecord { serial: last.serial + 1, ..wanted };
        let [mut expect, mut write] =
            [self.record, Some(record)].map(|it| vec![records::standing(cx.me.id, it)]);
        if asks && !is_denied {
            expect.push(cx.view.entry(records::EMPTYING));
            write.push(records::entry(records::EMPTYING.into(), &(cx.me.id, record.serial)));
        }
        self.writing = Some((cx.submit(Txn { expect, write }), record));
    }

    /// Notes what is left, and whether that makes the node safe to switch off. It isn't, unless its cordon `is_lasting`.
    pub(crate) fn review(&mut self, cx: &mut Context, remains: Remains, is_lasting: bool) {
        let Some(run) = &mut self.run else { return };
        run.unloaded.note(cx.now.instant, remains.actors == 0 && remains.connections == 0);
        run.is_unloaded = remains.connections == 0 && !cx.view.names(cx.me.id);
        run.is_bare = is_empty(cx, remains);
        // A balancer tries no other node for a client that has connected, so that is served.
        let awaits_hellos = run.refusing_since.is_some() && self.entrance != Entrance::Closed;
        run.empty = run.is_bare && (run.empty || !awaits_hellos);
        run.safe_at.take_if(|_| !run.empty);
        let seen = self
            .record
            .filter(|_| self.writing.is_none())
            .filter(|it| cx.view.standing_record(cx.me.id) == Some(*it));
        if run.empty
            && run.safe_at.is_none()
            && self.entrance == Entrance::Closed
            && !remains.may_take_clients
            && seen.is_some_and(|it| it.standing == Standing::Drained)
        {
            let left = cx.drain_deadline.and_then(|it| it.time_left(cx.now.instant));
            (run.safe_at, run.is_late) = (Some(cx.now.instant), left == Some(Duration::ZERO));
            let outlook = if is_lasting { "safe to switch off" } else { "the node may come back" };
            cx.notice(Notice::Info(format!("the drain is done: {outlook}")));
        }
        self.review_entrance(cx);
    }

    pub(crate) fn status(
        &self,
        cx: &Context,
        remains: Remains,
        notice_left: Duration,
        blocked: Option<String>,
    ) -> Option<DrainStatus> {
        let run = self.run.as_ref()?;
        let needed = if self.is_granted() { 1 } else { cx.config.replicas };
        // A target says so itself if it is full of sleepers.
        let left = Summary { awake: remains.awake, ..Summary::default() };
        let refusal = Self::refusal_unless(cx, left, needed, !self.is_granted());
        let blocked = refusal.map(|refusal| refusal.to_string()).or(blocked);
        Some(DrainStatus {
            safe: run.safe_at.is_some() && is_empty(cx, remains),
            elapsed_ms: run.safe_at.unwrap_or(cx.now.instant).since(run.began).as_millis() as u64,
            actors_at_start: run.at_start.actors.saturating_sub(run.at_start.tombstones),
            actors_left: remains.actors.saturating_sub(remains.tombstones),
            connections_at_start: run.at_start.connections,
            connections_left: remains.connections,
            connections_cut: run.connections_cut,
            subjects_cut: run.subjects_cut.clone(),
            time_left_ms: (cx.drain_deadline)
                .and_then(|it| it.time_left(run.safe_at.unwrap_or(cx.now.instant)))
                .map(|left| left.as_millis() as u64),
            is_late: run.is_late,
            notice_left_ms: notice_left.as_millis() as u64,
            replicas_left: replicas_kept(cx) - if self.is_granted() { own_segments(cx) } else { 0 },
            blocked: blocked.or_else(|| late_writers(cx, run)).filter(|_| run.safe_at.is_none()),
        })
    }

    /// Why a node with these actors can't be drained now.
    pub(crate) fn refusal(cx: &Context, actors: Summary) -> Option<Refusal> {
        Self::refusal_unless(cx, actors, cx.config.replicas, true)
    }

    /// The same, if only so many other nodes are `needed`. Unless it `is_ordered`, the node empties itself.
    pub(crate) fn refusal_unless(
        cx: &Context,
        Summary { awake, lasting, .. }: Summary,
        needed: usize,
        is_ordered: bool,
    ) -> Option<Refusal> {
        if !cx.view.reachable {
            return Some(Refusal::DirectoryUnreachable);
        }
        // Until the view has this run's join, it doesn't show that the last run is dead.
        if cx.view.member(cx.me.id).is_none() {
            return Some(Refusal::NotReady);
        }
        // A node that empties itself returns when it is needed.
        let stays = |it: &&Member| it.takes_actors() || it.health == Health::Emptying;
        let staying = cx.view.members().filter(stays).filter(|it| it.id() != cx.me.id).count();
        let replicas = cx.config.replicas;
        if staying < needed {
            return Some(Refusal::NoRoom(format!(
                "{staying} nodes would be left, and a log needs {replicas}; add a node"
            )));
        }
        // The source of a move can't be the shard's new owner in a recovery, so surviving the death
        // of the target takes one more node.
        let unsettled = |it: &ShardRecord| it.source.is_some() && cx.view.is_dead(it.owner);
        if staying == 1 && cx.view.shards().any(unsettled) {
            return Some(Refusal::NoRoom("it is needed to recover a dead node; try again".into()));
        }
        let takes = takes_in_a_drain(&cx.me, is_ordered);
        // Actors that sleep need a node that can read them, too.
        if !cx.view.active().any(|it| takes(it.identity())) && cx.view.holding(cx.me.id).owned > 0 {
            return Some(Refusal::NoRoom(why_nobody_takes(cx)));
        }
        let sleeper_bytes = lasting.to_hand_over(&cx.config);
        room::lack(cx, (awake, sleeper_bytes), is_ordered, &takes).map(Refusal::NoRoom)
    }
}

fn why_nobody_takes(cx: &Context) -> String {
    let version = cx.me.game_version;
    let others = cx.view.active().map(Member::identity);
    let mut others = others.filter(|it| it.id != cx.me.id && it.canary_share().is_none());
    let why = match others.find_map(|it| it.unreadable_kind(&cx.me)) {
        Some(kind) => format!("the others can't read the state of a {kind} as this node saves it"),
        None => "every other node is a canary".into(),
    };
    format!("{why}; start a node of version {version} or a newer one, without `canary_share`")
}

/// Whether nothing depends on the node or its disk.
fn is_empty(cx: &Context, remains: Remains) -> bool {
    !remains.working
        && remains.connections == 0
        && !cx.view.names(cx.me.id)
        && replicas_kept(cx) == 0
}

fn replicas_kept(cx: &Context) -> u64 {
    cx.view.writers_kept_by(&cx.me.name).count() as u64
}

fn own_segments(cx: &Context) -> u64 {
    cx.view.writers_kept_by(&cx.me.name).filter(|it| it.id() == cx.me.id).count() as u64
}

/// Names the nodes whose logs still have a replica here and so hold up the drain. A dead node is
/// named at once, and a live one only when it is late.
fn late_writers(cx: &Context, run: &Run) -> Option<String> {
    let writers = || cx.view.writers_kept_by(&cx.me.name).filter(|it| it.id() != cx.me.id);
    if let Some(dead) = writers().find(|writer| writer.standing == Standing::Dead) {
        let name = &dead.identity().name;
        return Some(format!("it keeps a replica of the log of {name}, which is being recovered"));
    }
    let names: BTreeSet<_> = writers().map(|writer| writer.identity().name.as_str()).collect();
    let is_late = !names.is_empty() && run.unloaded.has_lasted(WRITERS_LAG, cx.now.instant);
    let names = Vec::from_iter(names).join(" and of ");
    is_late.then(|| {
        format!(
            "it keeps a replica of the log of {names}, and has not been replaced yet; \
             if that lasts, look at their links to the directory and to all other nodes"
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::config::{Config, Identity};
    use crate::ids::NodeId;
    use crate::time::{Now, WallTime};

    #[test]
    fn a_drain_is_not_over_for_a_client_that_says_hello_while_the_entrance_closes() {
        let now = Now { instant: Instant(0), wall: WallTime(0) };
        let cx = &mut Context::new(Config::default(), Identity::for_test(NodeId(1)), 0, now);
        let (mut drain, nothing) = (Drain::default(), Remains::default());
        drain.begin(cx, nothing, Deadline::none(&cx.config.tuning, now.instant));
        drain.set_refusing(cx, true);
        for remains in [nothing, Remains { connections: 1, ..nothing }, nothing] {
            drain.review(cx, remains, true);
            assert!(!drain.is_over());
        }
        drain.note_entrance_closed();
        drain.review(cx, nothing, true);
        assert!(drain.is_over());
    }

    #[test]
    fn the_entrance_closes_before_a_deadline_that_is_near() {
        let now = Now { instant: Instant(0), wall: WallTime(0) };
        let cx = &mut Context::new(Config::default(), Identity::for_test(NodeId(1)), 0, now);
        let (mut drain, nothing) = (Drain::default(), Remains::default());
        drain.begin(cx, nothing, Deadline::firm(Duration::from_millis(400), now.instant));
        drain.review(cx, nothing, true);
        let within = std::iter::from_fn(|| cx.poll_action()).find_map(|it| match it {
            Action::CloseEntrance(within) => within,
            _ => None,
        });
        assert_eq!(within, Some(Duration::from_millis(200)));
    }
}
