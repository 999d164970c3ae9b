//! The events that break things: `kill`, `pause`, `cut`, `directory`, `snapshots` and `restart_all`.

use std::{collections::HashMap, thread};

use anyhow::{Context, Result};
use decant_core::api::operator::Command;

use super::{Director, joined};
use crate::{
    check::{Excuse, MovingDoor},
    clock::{self, Time, seconds},
    cluster::{self, Disk, DiskImage},
    run::{history::MarkKind, operator::Control},
    workload::{Action, DirectoryFault, DiskFate, Event, SnapshotsFault},
};

impl Director<'_> {
    pub(super) fn inflict(&self, index: usize, event: &Event) -> Result<()> {
        if self.options.is_control {
            clock::sleep_until(self.time(event.at_s));
            self.history.lock().first_fault.get_or_insert(clock::now());
            thread::sleep(seconds(event.action.lasts_s().unwrap_or(0.0)));
            return Ok(());
        }
        if let Control::Elsewhere(_) = self.cluster.control() {
            return self.look_on(event);
        }
        match event.action {
            Action::Directory { fault, for_s, .. } => self.break_directory(event, fault, for_s),
            Action::Snapshots { fault, for_s } => self.break_store(fault, for_s),
            Action::RestartAll { for_s } => self.restart_all(for_s),
            _ => self.harm_nodes(index, event),
        }
    }

    /// Other machines inflict a fault on themselves, and fail the run if they can't. It is only noted here.
    fn look_on(&self, event: &Event) -> Result<()> {
        let from = self.time(event.at_s);
        let until = from + seconds(event.action.lasts_s().unwrap_or(0.0));
        let label = match &event.action {
            Action::Directory { .. } => {
                self.history.lock().outages.push((from, until));
                "directory out"
            }
            Action::Snapshots { .. } => "object store out",
            action => verb(action),
        };
        self.count_fault(label, from);
        clock::sleep_until(until);
        self.mark(MarkKind::Fault, label.into(), from);
        Ok(())
    }

    fn harm_nodes(&self, index: usize, event: &Event) -> Result<()> {
        let (count, pick, _) = event.action.picks().context("this event picks nodes")?;
        let hold_point = event.action.hold_point();
        let mut victims = Vec::new();
        while !pick.needs_a_move() && victims.len() < count {
            victims.push(self.pick(index, victims.len(), pick, |node| !victims.contains(node))?);
        }
        let copied = match event.action {
            // Which node a move will lead to is not known yet.
            Action::Kill { disk: DiskFate::Old, .. } if pick.needs_a_move() => {
                self.cluster.running()
            }
            Action::Kill { disk: DiskFate::Old, .. } => victims.clone(),
            _ => Vec::new(),
        };
        let cluster = self.here()?;
        thread::scope(|scope| {
            // On the side, because a large disk mustn't make the fault late.
            let copies = copied.iter().map(|node| (node, scope.spawn(|| cluster.copy_disk(node))));
            let mut copies: HashMap<_, _> = copies.collect();
            let mut recoveries = Vec::new();
            let mut relent_later = |victims: Vec<String>, from| {
                let copies: Vec<_> =
                    victims.iter().flat_map(|node| copies.remove_entry(node)).collect();
                recoveries.push(scope.spawn(move || {
                    let images =
                        copies.into_iter().map(|(node, copy)| (node.clone(), joined(copy)));
                    self.relent(&event.action, &victims, from, images.collect())
                }));
            };
            if let Some(phase) = hold_point.filter(|_| pick.needs_a_move()) {
                for _ in 0..count {
                    self.aim(event, phase, |parked| {
                        let victim = vec![self.end_of(parked, pick)];
                        self.strike(&event.action, &victim).map(|from| relent_later(victim, from))
                    })?;
                }
            } else if let Some(phase) = hold_point {
                self.aim(event, phase, |_| {
                    self.strike(&event.action, &victims).map(|from| relent_later(victims, from))
                })?;
            } else {
                clock::sleep_until(self.time(event.at_s));
                self.strike(&event.action, &victims).map(|from| relent_later(victims, from))?;
            }
            recoveries.into_iter().try_for_each(joined)
        })
    }

    /// Lands a fault on nodes, and returns when that began.
    fn strike(&self, action: &Action, victims: &[String]) -> Result<Time> {
        let doors = self.doors_of(action, victims);
        let from = clock::now();
        match action {
            Action::Pause { .. } => victims.iter().try_for_each(|node| self.here()?.pause(node))?,
            Action::Cut { from, one_way, .. } => {
                victims.iter().try_for_each(|node| self.here()?.cut(node, *from, *one_way))?;
            }
            _ => {
                for node in victims {
                    *self.stage.kills.lock().entry(node.clone()).or_default() += 1;
                }
                self.here()?.kill_together(victims)?;
            }
        }
        let until = match action {
            Action::Pause { for_s, .. } | Action::Cut { for_s, .. } => {
                clock::now() + seconds(*for_s)
            }
            _ => clock::now(),
        };
        let nodes = victims.iter().map(|node| Ok(cluster::number(node)? as u32));
        let cut = if let Action::Cut { from, .. } = action { Some(*from) } else { None };
        let nodes = nodes.collect::<Result<_>>()?;
        let excuse = Excuse { from, until, nodes, doors, cut };
        self.history.lock().excuses.push(excuse);
        self.count_fault(&format!("{} {}", verb(action), victims.join(", ")), from);
        Ok(from)
    }

    /// Waits until the fault is to end, and ends it.
    fn relent(
        &self,
        action: &Action,
        victims: &[String],
        from: Time,
        mut images: HashMap<String, DiskImage>,
    ) -> Result<()> {
        // A door's move may have begun just as the fault landed.
        let doors = self.doors_of(action, victims);
        if let Some(excuse) = self.history.lock().excuses.iter_mut().find(|e| e.from == from) {
            excuse.doors.extend(doors);
        }
        let label = format!("{} {}", verb(action), victims.join(", "));
        let Some(for_s) = action.lasts_s() else {
            self.mark(MarkKind::Fault, label, from);
            return Ok(());
        };
        clock::sleep_until(from + seconds(for_s));
        for node in victims {
            match action {
                Action::Kill { disk, .. } => {
                    let disk = match disk {
                        DiskFate::Kept => Disk::Kept,
                        // A node that started after the copies were made had no disk then.
                        _ => images.remove(node).map_or(Disk::Empty, Disk::Old),
                    };
                    self.here()?.set_disk(node, disk)?;
                    self.revive(node)?;
                }
                Action::Pause { .. } => {
                    self.here()?.resume(node)?;
                    // It slept through the end of the hold. If it is gone by now, so is that.
                    let _ = self.cluster.command(node, Command::Unpark);
                }
                _ => self.here()?.heal(node)?,
            }
        }
        self.mark(MarkKind::Fault, label, from);
        Ok(())
    }

    fn break_directory(&self, event: &Event, fault: DirectoryFault, for_s: f64) -> Result<()> {
        let directory = self.here()?.directory();
        let label = match fault {
            DirectoryFault::Down => "directory down",
            DirectoryFault::Pause => "pause directory",
            DirectoryFault::KillLeader => "kill directory's leader",
        };
        let land = || {
            let from = clock::now();
            match fault {
                DirectoryFault::Down => directory.kill_all(),
                DirectoryFault::Pause => directory.pause_all(),
                DirectoryFault::KillLeader => directory.kill_leader(),
            }?;
            self.count_fault(label, from);
            Ok(from)
        };
        let from = match event.action.hold_point() {
            Some(phase) => self.aim(event, phase, |_| land()),
            None => land(),
        }?;
        let until = from + seconds(for_s);
        thread::scope(|scope| {
            let asking = (fault != DirectoryFault::KillLeader).then(|| {
                self.history.lock().outages.push((from, until));
                scope.spawn(|| self.ask_for_a_move_in_vain(until))
            });
            clock::sleep_until(until);
            if fault == DirectoryFault::Pause {
                directory.resume_all()
            } else {
                directory.start_all()
            }?;
            self.mark(MarkKind::Fault, label.into(), from);
            asking.map_or(Ok(()), joined)
        })
    }

    /// The outage lasts until the store serves again, which after a restart takes some seconds.
    fn break_store(&self, fault: SnapshotsFault, for_s: f64) -> Result<()> {
        let (store, from) = (self.here()?.store(), clock::now());
        let label = match fault {
            SnapshotsFault::Down => store.kill().map(|()| "object store down"),
            SnapshotsFault::Pause => store.pause().map(|()| "pause object store"),
        }?;
        self.count_fault(label, from);
        clock::sleep_until(from + seconds(for_s));
        match fault {
            SnapshotsFault::Down => store.restart(),
            SnapshotsFault::Pause => store.resume(),
        }?;
        self.history.lock().store_outages.push((from, clock::now()));
        self.mark(MarkKind::Fault, label.into(), from);
        Ok(())
    }

    fn restart_all(&self, for_s: f64) -> Result<()> {
        let (nodes, action) = (self.cluster.running(), Action::RestartAll { for_s });
        let from = thread::scope(|scope| {
            scope.spawn(|| self.here()?.directory().kill_all());
            self.strike(&action, &nodes)
        })?;
        self.history.lock().outages.push((from, from + seconds(for_s)));
        clock::sleep_until(from + seconds(for_s));
        self.here()?.directory().start_all()?;
        nodes.iter().try_for_each(|node| self.revive(node))?;
        self.mark(MarkKind::Fault, "restart all".into(), from);
        Ok(())
    }

    pub(super) fn count_fault(&self, label: &str, from: Time) {
        self.say(label);
        self.history.lock().count_fault(from);
    }

    /// The doors that are on their way to or from the nodes that this fault hits.
    fn doors_of(&self, action: &Action, nodes: &[String]) -> Vec<MovingDoor> {
        let doors = self.cluster.overview().map(|overview| overview.doors).unwrap_or_default();
        let moving = doors.into_iter().filter(|door| door.moving_from.is_some());
        let hit = moving.filter(|door| {
            door.owner.iter().chain(&door.moving_from).any(|end| nodes.contains(end))
        });
        let is_killed = |node| matches!(action, Action::Kill { .. }) && nodes.contains(&node);
        hit.map(|door| MovingDoor {
            url: door.url,
            source_was_killed: door.moving_from.is_some_and(is_killed),
        })
        .collect()
    }
}

fn verb(action: &Action) -> &'static str {
    match action {
        Action::Pause { .. } => "pause",
        Action::Cut { .. } => "cut",
        _ => "kill",
    }
}
