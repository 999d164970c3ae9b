//! A machine, and the event loop of the node that runs on it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use decant_core::Node;
use decant_core::api::config::Identity;
use decant_core::api::disk::{DiskEvent, DiskRequest};
use decant_core::api::errors::{BackupError, DataError, Halt};
use decant_core::api::operator::Notice;
use decant_core::api::tuning::effects::TIME_TO_FINISH;
use decant_core::api::warning::Warning;
use decant_core::driver::{Action, Event, RestartReason};
use decant_core::ids::{ActorId, BuildId, EffectId, NodeId};
use decant_core::time::{Instant, Now, WallTime};

use super::disk::Reads;
use super::hosts::HostThreads;
use super::partitions::Threads;
use super::watch::Watch;
use super::{Disk, Happening, Host, Slowness, Trace, World};
use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::check::{Input, Record, Verdict, check_budget, ensure};
use crate::faults::Fault;
use crate::game::{CHANGED_KIND, Note, Witness};
use crate::lasting::Handicap;
use crate::plan::{SPARE_DOOR, pick};
use crate::state::SPOILED;

/// The wall clock when a run begins.
const EPOCH: Micros = 1_800_000_000 * SECOND;

pub(crate) struct Machine {
    pub(crate) process: Option<Process>,
    pub(crate) disk: Disk,
    pub(crate) backup: Option<Disk>,
    pub(crate) reads: Reads,
    /// Whether the operator switched it off.
    pub(crate) retired: bool,
    /// Whether its node has restarted itself while it was cordoned.
    inherits_cordon: bool,
    pub(crate) wall_offset: i64,
    pub(crate) paused_until: Micros,
    pub(crate) slow_disk_until: Micros,
    /// Until when all disks are slow, and what that adds to each sync.
    pub(crate) slow_syncs: (Micros, Micros),
    pub(crate) no_directory_until: Micros,
    pub(crate) watch_lags_until: Micros,
    pub(crate) max_actors: u64,
    /// In a story, whether its reads fail for every object that exists.
    pub(crate) finds_only_the_missing: bool,
    pub(crate) doors_fail_until: Micros,
    pub(crate) slow_workers_until: Micros,
    pub(crate) no_store_until: Micros,
    /// In a story, until when it can write to the object store and not read it.
    pub(crate) no_gets_until: Micros,
    /// In a story, how much longer its reads of the store take than those of others.
    pub(crate) gets_take: Micros,
    pub(crate) slowness: Slowness,
    pub(crate) handicap: Handicap,
    /// When it was last down or cut from a peer, so that its clients' actors may have missed them.
    pub(crate) unheard_until: Micros,
    /// The share that its node is given, if that is a canary.
    pub(crate) canary_millionths: Option<u32>,
    /// In a story, whether its node lists one door more than the plan.
    pub(crate) lists_spare_door: bool,
    /// The effects that it has started and not dropped, with their actors.
    pub(super) effects: BTreeMap<EffectId, ActorId>,
    /// In a story, how long each effect takes.
    pub(crate) effect_time: Option<Micros>,
    pub(crate) effects_started: u32,
    /// In a story, how long the next job that runs a turn takes.
    pub(crate) next_turn_takes: Option<Micros>,
    /// In a story, how long each call of the game's code takes here, whatever the plan says.
    pub(crate) turn_time: Option<Micros>,
}

pub(crate) struct Process {
    pub(crate) id: NodeId,
    pub(crate) upgraded: bool,
    pub(super) watch: Watch,
    pub(crate) node: Node,
    pub(super) threads: Threads,
    pub(super) hosts: HostThreads,
    /// What its monotonic clock is ahead of the simulation's.
    pub(super) uptime: i64,
    inbox: VecDeque<Event>,
    wake_at: Micros,
    last_pass: Micros,
    /// Its budget of memory, as it must be by what the node has heard.
    pub(super) budget_bytes: u64,
}

/// How a process ends.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Death {
    /// The kernel lives on, and closes its sockets.
    Killed,
    PowerLoss,
}

pub(crate) fn name(host: Host) -> String {
    format!("n{host}")
}

impl World {
    pub(crate) fn add_machine(&mut self) -> Host {
        self.machines.push(Machine {
            process: None,
            disk: Disk::empty(&mut self.rng),
            backup: None,
            reads: Reads::default(),
            retired: false,
            inherits_cordon: false,
            wall_offset: self.rng.i64(-20_000..20_000),
            paused_until: 0,
            slow_disk_until: 0,
            slow_syncs: (0, 0),
            no_directory_until: 0,
            watch_lags_until: 0,
            max_actors: 1_000_000,
            finds_only_the_missing: false,
            doors_fail_until: 0,
            slow_workers_until: 0,
            no_store_until: 0,
            no_gets_until: 0,
            gets_take: 0,
            slowness: Slowness::default(),
            handicap: Handicap::default(),
            unheard_until: 0,
            canary_millionths: None,
            lists_spare_door: false,
            effects: BTreeMap::new(),
            effect_time: None,
            effects_started: 0,
            next_turn_takes: None,
            turn_time: None,
        });
        self.machines.len() - 1
    }

    pub(crate) fn clocks(&self, host: Host, uptime: i64) -> Now {
        let wall = (EPOCH + self.now()).saturating_add_signed(self.machines[host].wall_offset);
        Now { instant: Instant(self.now().saturating_add_signed(uptime)), wall: WallTime(wall) }
    }

    pub(crate) fn start(&mut self, host: Host) {
        self.start_version(host, self.operator.upgraded);
    }

    pub(crate) fn start_version(&mut self, host: Host, upgraded: bool) {
        if self.machines[host].process.is_some() || self.machines[host].retired {
            return;
        }
        // The last digits name the machine, for those who read traces.
        let id = NodeId(self.rng.u64(..) << 8 | host as u64 & 0xff);
        let versions = self.draw_versions(id);
        let (disk, version) = (&self.machines[host].disk, 1 + u32::from(upgraded));
        let rooms = if self.plan.changes_rooms { version } else { 1 };
        let mut config = self.plan.config.clone();
        let is_spare_due = self.plan.changes_doors && (self.now() / (3 * SECOND)).is_multiple_of(2);
        if is_spare_due || self.machines[host].lists_spare_door {
            config.doors.doors.push(SPARE_DOOR);
        }
        let seats = self.plan.seats[usize::from(upgraded)];
        let identity = Identity {
            id,
            name: name(host),
            disk: disk.id,
            zone: self.plan.zone_of(host).map(|zone| format!("z{zone}")),
            peer_address: self
                .plan
                .config
                .front
                .map_or(name(host), |_| format!("10.1.0.{host}:7400")),
            admin_address: name(host),
            client_url: name(host),
            max_actors: self.machines[host].max_actors,
            game_version: if self.plan.keeps_version {
                1
            } else {
                1 + u32::from(upgraded != self.plan.reverts)
            },
            build: BuildId(
                u64::from(version) + if self.plan.reverts { 10 * host as u64 } else { 0 },
            ),
            kinds: [(CHANGED_KIND.into(), rooms), ("match".into(), 1)]
                .into_iter()
                .skip(usize::from(self.plan.adds_rooms && !upgraded))
                .chain(
                    ["/room", "/match"]
                        .map(|it| (it.into(), 1))
                        .into_iter()
                        .filter(|_| self.plan.has_groups),
                )
                .collect(),
            versions,
            created_only_by: Default::default(),
            tag_rules: decant_core::api::tags::rules_of(
                crate::queries::taggings(version).into_iter().filter(|_| self.plan.has_tags),
            ),
            pool: self.plan.pools.of_machine(host).map(Into::into),
            pools: (self.plan.pools.of_games[usize::from(upgraded)].iter())
                .map(|&(kind, pool)| (kind.into(), pool.into()))
                .collect(),
            cores: self.plan.config.workers,
            hosts: config.tuning.hosts.count,
            canary_millionths: self.machines[host].canary_millionths,
            room_for_sleepers: Some(config.room_for_sleepers()),
            takes_doors: !self.plan.config.doors.doors.is_empty(),
            has_seats: seats > 0,
            terms: (&config).into(),
        };
        let (real_time, history) = (self.plan.real_time, self.history.clone());
        let has_tags = self.plan.has_tags;
        let game =
            Arc::new(Witness { node: id, version, rooms, real_time, seats, has_tags, history });
        let uptime = pick(&mut self.rng, &[0, 1000 * SECOND as i64]);
        let now = self.clocks(host, uptime);
        let inventory = disk.inventory();
        self.machines[host].disk.runs = [&inventory.earlier_runs[..], &[id]].concat();
        let mut node = Node::new(config, identity, game, inventory, self.rng.u64(..), now);
        if std::mem::take(&mut self.machines[host].inherits_cordon) {
            node.inherit_cordon();
        }
        let count = self.rng.usize(1..=self.plan.partitions);
        let threads = Threads::new((0..count).map(|_| node.add_partition()));
        let (watch, inbox, wake_at) = (Watch::default(), VecDeque::new(), Micros::MAX);
        let (last_pass, budget_bytes) = (0, self.plan.config.budget_bytes);
        self.machines[host].process = Some(Process {
            id,
            upgraded,
            watch,
            node,
            threads,
            hosts: HostThreads::default(),
            uptime,
            inbox,
            wake_at,
            last_pass,
            budget_bytes,
        });
        self.hosts.insert(id, host);
        self.stop_refusing(host);
        self.note(|| format!("n{host} starts as {id}"));
        if self.machines[host].disk.failing {
            self.report_failed_disk(host);
        }
        self.stir_watch(host);
        self.wake_by(host, self.now());
    }

    /// A node that is down hears of it when it starts, as it does from the real store.
    pub(crate) fn report_failed_disk(&mut self, host: Host) {
        self.post(host, Event::Disk(DiskEvent::Failed("no space left".into())));
    }

    pub(crate) fn stop(&mut self, host: Host, death: Death) -> Verdict {
        self.collect_counters(host);
        // Whoever starts it again wants it back.
        self.operator.safe.remove(&host);
        if death == Death::PowerLoss {
            self.stop_refusing(host);
        }
        let machine = &mut self.machines[host];
        machine.inherits_cordon = false;
        // Its next run couldn't join, which would be one more machine that is gone.
        machine.handicap.lacks_directory = false;
        if death != Death::Killed {
            machine.disk.runs.clear();
        }
        let Some(process) = machine.process.take() else { return Ok(()) };
        let was_saved = self.operator.saved.remove(&process.id);
        self.operator.has_killed |= !process.upgraded && !was_saved;
        self.operator.left_new_states |= process.upgraded && !(was_saved && machine.retired);
        machine.paused_until = 0;
        self.operator.restarted |= !machine.retired;
        if !machine.retired || !was_saved {
            machine.unheard_until = machine.unheard_until.max(self.agenda.now());
        }
        machine.disk.interrupt(&mut self.rng)?;
        if !was_saved {
            self.history().excuses.note_failure(process.id);
        }
        self.note(|| format!("n{host} stops: {death:?}"));
        self.drop_links(process.id, death == Death::Killed);
        self.drop_connections(host, death);
        Ok(())
    }

    /// Adds a node's counters to the totals. It is the last thing that the node does.
    pub(crate) fn collect_counters(&mut self, host: Host) {
        if let Some(process) = &self.machines[host].process {
            self.totals.add_counters(process.node.counters());
        }
    }

    /// Pauses a machine, and its monotonic clock with it.
    #[cfg(test)]
    pub(crate) fn suspend(&mut self, host: Host, span: Micros) {
        self.machines[host].paused_until = self.now() + span;
        self.machines[host].process.as_mut().expect("it is running").uptime -= span as i64;
    }

    /// Sets a machine's monotonic clock ahead, as a faulty one may be.
    #[cfg(test)]
    pub(crate) fn leap(&mut self, host: Host, span: Micros) {
        self.machines[host].process.as_mut().expect("it is running").uptime += span as i64;
    }

    pub(crate) fn is_paused(&self, host: Host) -> bool {
        self.machines[host].paused_until > self.now()
    }

    /// Hands an event to the machine's node, which takes it on its next pass.
    pub(crate) fn post(&mut self, host: Host, event: Event) {
        if let Event::Client(id, _) = event {
            return self.post_to_partition(host, id.partition(), event);
        }
        let Some(process) = &mut self.machines[host].process else { return };
        process.inbox.push_back(event);
        let soon = self.now() + self.rng.u64(..200);
        self.wake_by(host, soon);
    }

    pub(crate) fn wake_by(&mut self, host: Host, time: Micros) {
        let gap = self.slowness_of(host).pass;
        let machine = &mut self.machines[host];
        let rested = machine.process.as_ref().map_or(0, |process| process.last_pass + gap);
        let time = time.max(machine.paused_until).max(rested);
        if let Some(process) = machine.process.as_mut().filter(|process| time < process.wake_at) {
            process.wake_at = time;
            self.agenda.at(time, Happening::Wake(host));
        }
    }

    /// Tells a node when a shortage of memory begins or ends.
    fn report_memory(&self, process: &mut Process, now: Now) {
        let usual = self.plan.config.budget_bytes;
        let is_short = self.plan.is_short_of_memory && self.storming;
        if is_short != (process.budget_bytes < usual) {
            let least = self.plan.config.least_budget_bytes();
            process.budget_bytes = if is_short { least } else { usual + usual / 2 };
            process.node.handle(now, Event::Resident(if is_short { u64::MAX } else { 0 }));
        }
    }

    /// For how many steps of bulk work a pass has time.
    pub(super) fn draw_steps(&mut self, host: Host) -> u32 {
        let steps = pick(&mut self.rng, &[1, 3, u32::MAX, u32::MAX]);
        if self.slowness_of(host).has_no_time { 0 } else { steps }
    }

    /// One pass of the event loop.
    pub(super) fn wake(&mut self, host: Host) -> Verdict {
        let time = self.now();
        let due = |process: &mut Process| process.wake_at <= time;
        let Some(mut process) = self.machines[host].process.take_if(due) else { return Ok(()) };
        process.wake_at = Micros::MAX;
        if self.is_paused(host) {
            self.machines[host].process = Some(process);
            self.wake_by(host, time);
            return Ok(());
        }
        let since = time - std::mem::replace(&mut process.last_pass, time);
        let (now, slowness) = (self.clocks(host, process.uptime), self.slowness_of(host));
        let reading = if slowness.reads_slowly { slowness.pass.min(since) } else { 0 };
        let began =
            Now { instant: Instant(now.instant.0 - reading), wall: WallTime(now.wall.0 - reading) };
        while let Some(event) = process.inbox.pop_front() {
            self.detail(|| format!("n{host} <- {event:?}"));
            process.node.handle(began, event);
        }
        if slowness.pass > 0 {
            let awaited = std::time::Duration::from_micros(slowness.pass.min(since));
            process.node.handle(began, Event::CoreAwaited(awaited));
        }
        process.hear_hosts(began);
        let mut turns = self.draw_steps(host);
        self.report_memory(&mut process, began);
        // Without a limit only the count can be wrong, and it would stay so.
        let is_audited = process.budget_bytes < u64::MAX || time / SECOND > (time - since) / SECOND;
        let before = is_audited.then(|| process.audit_memory());
        process.node.advance(now, &mut || turns.checked_sub(1).map(|left| turns = left).is_some());
        if let Some(before) = before {
            check_budget(
                (process.budget_bytes, &self.plan.config),
                &before,
                &process.audit_memory(),
            )?;
        }
        let actions = Vec::from_iter(std::iter::from_fn(|| process.node.poll_action()));
        let deadline = process.node.deadline().0.saturating_add_signed(-process.uptime);
        let id = process.id;
        self.machines[host].process = Some(process);
        self.wake_by(host, deadline.max(time + 50));
        self.order_hosts(host);
        self.grant_credit(id);
        self.perform_all(host, id, actions)
    }

    pub(super) fn perform_all(&mut self, host: Host, id: NodeId, actions: Vec<Action>) -> Verdict {
        for action in actions {
            // An ambush may end the process between two of its actions.
            if self.host_of(id).is_some() {
                self.perform(host, id, action)?;
            }
        }
        Ok(())
    }

    pub(super) fn judge_turns(&mut self, host: Host) -> Verdict {
        let mut history = self.history();
        for id in std::mem::take(&mut history.fresh) {
            if self.trace >= Trace::Turns {
                self.note(|| format!("n{host} runs {id:?} {:?}", history.get(id)));
            }
            if let Record { actor, input: Input::Away(session), .. } = history.get(id) {
                let is_founded = self.may_seem_away(&history, actor, *session);
                ensure!(is_founded, Undisturbed, "{actor} took {session} for away");
            }
        }
        history.violation.take().map_or(Ok(()), Err)
    }

    fn perform(&mut self, host: Host, id: NodeId, action: Action) -> Verdict {
        self.detail(|| format!("n{host} -> {action:?}"));
        match action {
            Action::Send { to, message } if self.front.has(to) => {
                self.send_to_forwarder(id, to, message)
            }
            Action::Front(action) => self.steer_node(id, action),
            Action::Send { message, .. }
                if (self.network.drops_detoured_logs && message.is_detoured_log())
                    || (self.network.drops_detoured_moves && message.is_detoured_move()) => {}
            Action::Send { to, message } => self.send(id, to, message),
            Action::Link { node, .. } => self.link(id, node),
            Action::LinkWhenNeeded { node, .. } => self.introduce(id, node),
            Action::Unlink(node) => self.unlink(id, node),
            Action::Directory(txn_id, txn) => self.submit(id, txn_id, txn)?,
            Action::RefreshDirectory(request) => self.refresh_view(host, request),
            Action::WatchDirectory(gathering) => self.set_watch(host, gathering),
            Action::Remember(_) => {}
            Action::UpdateDirectory(update) => self.take_update(host, update)?,
            Action::Disk(request) => {
                let is_trim = matches!(request, DiskRequest::Trim { .. });
                self.totals.count("trims without the directory", u64::from(is_trim));
                if self.machines[host].disk.submit(request) {
                    self.spin_disk(host, id);
                }
            }
            Action::Object(number, request) => self.request(id, number, request)?,
            Action::Export(export) => self.export(id, export),
            Action::Work(job) => self.queue_job(id, job),
            Action::Client(connection, action) => self.serve(connection, action)?,
            Action::Instruct(number, instructions) => {
                self.post_to_partition(host, number, Event::Instructions(instructions))
            }
            Action::Report(reports) => self.post(host, Event::Reports(reports)),
            // Simulated messages arrive whole.
            Action::HoldLargeMessages(_) => {}
            // Simulated clients have no handshake.
            Action::CloseEntrance(_) => {
                self.refusing.insert(id);
                self.post(host, Event::EntranceClosed);
            }
            Action::RefuseClients => _ = self.refusing.insert(id),
            Action::OpenEntrance => _ = self.refusing.remove(&id),
            Action::ExpectLoss(_) => {}
            Action::CheckRoom(link) => self.check_room(id, link),
            Action::CheckLink(node) => {
                let is_acknowledged =
                    self.host_of(node).is_some_and(|it| !self.are_parted(host, it));
                self.post(host, Event::LinkChecked { node, is_acknowledged });
            }
            Action::Door(ownership, action) => self.post_to_doors(host, ownership, action),
            Action::RunEffect { actor, effect, mut work, .. } => {
                work.body =
                    decant_core::api::tags::AdmittedFind::of(&work).map_or(work.body, |it| it.find);
                self.history().see(Note::read(&work.body).stamp)?;
                let delay = self.rng.u64(..SECOND) >> self.rng.u8(..8);
                let delay = self.machines[host].effect_time.unwrap_or(delay);
                let done = Event::EffectDone { actor, effect, result: work, trace: None };
                self.machines[host].effects.insert(effect, actor);
                self.machines[host].effects_started += 1;
                self.agenda.after(delay, Happening::EffectEnds(id, effect, done));
            }
            // Half of them were between two tries, and so give no result. A story's all run on.
            Action::DropEffects(_) if self.machines[host].effect_time.is_some() => {}
            Action::DropEffects(range) => {
                let goes_on =
                    |it: &EffectId, actor| it.0.is_multiple_of(2) || !range.contains(actor);
                self.machines[host].effects.retain(|it, actor| goes_on(it, *actor));
            }
            Action::Reply(ticket, reply) => self.hear_reply(host, ticket, reply)?,
            Action::Notice(Notice::Commit(_) | Notice::Pause(_) | Notice::EarlyPause(_)) => {}
            Action::Notice(Notice::Answered(_)) => {}
            // A door may be in the middle of an action, where no ambush must strike.
            Action::Notice(notice @ Notice::Refused(_)) => {
                self.note(|| format!("n{host} {notice:?}"))
            }
            Action::Notice(notice) => {
                self.note(|| format!("n{host} {notice:?}"));
                match &notice {
                    Notice::Warning(warning) => self.hear_warning(host, warning)?,
                    Notice::Info(line) if line.starts_with("all nodes stop") => {
                        self.operator.sure_to_stop.insert(id);
                    }
                    _ => {}
                }
                let Notice::Move { step, peer, .. } = notice else {
                    return self.ambush(host, None);
                };
                *self.totals.move_steps.entry(step).or_default() += 1;
                self.last_mover = host;
                if step == "opened" {
                    // Until then the new owner may wait for an effect that the old one has dropped.
                    let restart = self.now() + TIME_TO_FINISH.as_micros() as Micros;
                    self.effects_restart_by = restart;
                }
                self.ambush(host, Some(peer))?;
            }
            Action::Exit => {
                self.operator.saved.insert(id);
                self.stop(host, Death::Killed)?;
                // Nothing may need the disk now. In some random runs the next start finds it all the same.
                if !self.plan.faults.contains(&Fault::StopAll) || self.plan.seed % 4 != 3 {
                    let machine = &mut self.machines[host];
                    (machine.disk, machine.backup) = (Disk::empty(&mut self.rng), None);
                }
                self.totals.count("stops with all nodes", 1);
                if self.plan.faults.contains(&Fault::StopAll) {
                    let pause = self.rng.u64(..2 * SECOND);
                    self.agenda.after(pause, Happening::Start(host));
                }
            }
            Action::Restart { reason } => {
                self.note(|| format!("n{host} restarts itself: {reason}"));
                // A node with no log yet lost a race for its name, which no player can notice.
                let logs = self.machines[host].disk.inventory().segments;
                let worked = logs.iter().any(|(segment, _)| segment.writer == id);
                let lost_race = !worked
                    && matches!(reason, RestartReason::NameTaken | RestartReason::VersionChanged);
                ensure!(
                    lost_race || !self.plan.spares_nodes(),
                    Undisturbed,
                    "n{host} restarted: {reason}"
                );
                let process = self.machines[host].process.as_ref().expect("it is running");
                let is_cordoned = process.node.has_lasting_cordon();
                let safe = self.operator.safe.remove_entry(&host);
                self.stop(host, Death::Killed)?;
                self.operator.safe.extend(safe);
                self.machines[host].inherits_cordon = is_cordoned;
                self.agenda.after(10 * MILLISECOND, Happening::Start(host));
            }
        }
        Ok(())
    }

    /// An actor may halt only for a reason that the run has given it.
    fn hear_warning(&mut self, host: Host, warning: &Warning) -> Verdict {
        use DataError::{BadCopyToo, BadIndex, DamagedObject, MissingObject};
        // What only a deposed node points to is garbage.
        let is_deposed = self.node_on(host).is_some_and(|id| self.directory.has_given_up(id));
        let may_lack_objects = is_deposed || self.objects.was_damaged;
        if let Warning::MoveAborted { why, .. } = warning {
            self.operator.last_abort = Some(why.clone());
        }
        match warning {
            Warning::Halted { why: why @ Halt::TooManyParked, .. }
                if self.plan.may_fill_parking(&why.to_string()) => {}
            Warning::Halted { actor, why } if why.is_wait() => {
                self.hear_of_waiting_actor(host, actor, why)?;
            }
            Warning::Halted {
                why: Halt::Unreadable(MissingObject(_) | DamagedObject(_)), ..
            }
            | Warning::BackupFailed(BackupError::Data(MissingObject(_) | DamagedObject(_))) => {
                self.totals.count("actors without their object", u64::from(!is_deposed));
                ensure!(may_lack_objects, Garbage, "n{host}: {warning}");
            }
            // Their actors may hear of it before they do. No gentle drain is so short of time.
            Warning::ClientsClosed { why, .. } if why.contains("deadline") => {
                self.has_closed_clients |= !self.plan.is_gentle();
            }
            Warning::Halted { why: Halt::Closed(task), .. } => {
                let is_meant =
                    self.directory.quarantines().any(|it| format!("{it:?}").contains(task));
                ensure!(is_meant, Contained, "n{host}: {warning}");
            }
            Warning::TakenBack { actor, why } => {
                ensure!(why.to_string().contains(SPOILED), Rewinds, "n{host}: {warning}");
                self.history().excuses.note_warning(actor);
            }
            Warning::BackupFailed(BackupError::Data(BadIndex(_) | BadCopyToo(_))) => {
                ensure!(may_lack_objects, Garbage, "n{host}: {warning}");
            }
            _ => {
                let halts =
                    matches!(warning, Warning::Halted { .. } | Warning::CrashWouldHalt { .. });
                ensure!(!halts, Contained, "n{host}: {warning}");
            }
        }
        Ok(())
    }

    fn spin_disk(&mut self, host: Host, id: NodeId) {
        let slow = self.machines[host].slow_disk_until.saturating_sub(self.now());
        let delay = self.plan.sync / 2 + self.rng.u64(..self.plan.sync) + self.rng.u64(..=slow);
        let (now, slowness, machine) =
            (self.now(), self.slowness_of(host), &mut self.machines[host]);
        let writing = slowness.kilobyte * machine.disk.queued_bytes() as u64 / 1000;
        let with_all = if machine.slow_syncs.0 > now { machine.slow_syncs.1 } else { 0 };
        let added = slowness.sync + with_all + writing + machine.handicap.disk;
        if slowness.kilobyte > 0 || machine.handicap.disk > 0 || added > crate::agenda::SECOND {
            machine.disk.begin_whole_sync();
        }
        self.agenda.after(delay + added, Happening::Sync(id));
    }

    pub(super) fn sync(&mut self, node: NodeId) -> Verdict {
        let Some(host) = self.host_of(node) else { return Ok(()) };
        for event in self.machines[host].disk.work(&mut self.rng)? {
            let (now, reads) = (self.now(), &mut self.machines[host].reads);
            match event {
                DiskEvent::Page(id, _) if now < reads.fail_until => {
                    self.totals.count("failed reads", 1);
                    self.post(host, Event::Disk(DiskEvent::ReadFailed(id)));
                }
                DiskEvent::Page(..) if now < reads.slow_until => {
                    reads.busy_until = reads.busy_until.max(now) + reads.take;
                    let delay = reads.busy_until.min(reads.slow_until) - now;
                    self.totals.count("slow reads", 1);
                    self.linger(delay, Happening::Post(node, Event::Disk(event)));
                }
                _ => self.post(host, Event::Disk(event)),
            }
        }
        if !self.machines[host].disk.is_idle() {
            self.spin_disk(host, node);
        }
        Ok(())
    }
}
