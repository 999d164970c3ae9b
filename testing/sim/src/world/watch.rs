//! How each process hears of the directory's changes: by its own watch, or from a relay.

use std::time::Duration;

use decant_core::api::directory::{DirectoryEvent, Refresh, Update};
use decant_core::driver::Event;
use decant_core::ids::NodeId;

use super::{Happening, Host, World};
use crate::agenda::{MILLISECOND, Micros};
use crate::check::{Verdict, ensure};

/// How often a node without a watch learns how far the directory has come.
const PROBE_INTERVAL: Micros = 1200 * MILLISECOND;

/// One process's watch.
#[derive(Default)]
pub(crate) struct Watch {
    /// How many changes it has had; `None` asks for a snapshot.
    cursor: Option<usize>,
    is_off: bool,
    gathering: Micros,
    /// Requests for a fresh view, each with the count that meets it.
    refreshes: Vec<(Refresh, usize)>,
    reachable: bool,
    /// When it next looks for news. It ignores any other time that was planned.
    due: Option<Micros>,
}

impl World {
    fn watch_of(&mut self, host: Host) -> &mut Watch {
        &mut self.machines[host].process.as_mut().expect("it is running").watch
    }

    /// Whether the node on this machine watches the directory itself.
    #[cfg(test)]
    pub(crate) fn watches(&self, host: Host) -> bool {
        self.machines[host].process.as_ref().is_some_and(|it| !it.watch.is_off)
    }

    #[cfg(test)]
    pub(crate) fn changes_seen_by(&self, host: Host) -> usize {
        self.machines[host].process.as_ref().and_then(|it| it.watch.cursor).unwrap_or(0)
    }

    /// Has the watch look for news soon, or the probe if there is no watch.
    pub(crate) fn stir_watch(&mut self, host: Host) {
        let delay = 2 * self.directory_delay();
        let Some(process) = &self.machines[host].process else { return };
        let Watch { is_off, gathering, due, .. } = process.watch;
        if due.is_none() {
            let pause = if is_off { PROBE_INTERVAL } else { gathering };
            let pause = if pause > 0 { self.rng.u64(..pause) } else { 0 };
            self.look_after(host, delay + pause);
        }
    }

    fn look_after(&mut self, host: Host, delay: Micros) {
        let (at, node) = (self.now() + delay, self.node_on(host).expect("it is running"));
        self.watch_of(host).due = Some(at);
        self.agenda.at(at, Happening::Watch(node));
    }

    pub(super) fn set_watch(&mut self, host: Host, gathering: Option<Duration>) {
        let watch = self.watch_of(host);
        let was_off = std::mem::replace(&mut watch.is_off, gathering.is_none());
        watch.gathering = gathering.unwrap_or_default().as_micros() as Micros;
        if was_off {
            watch.due = None;
            self.stir_watch(host);
        }
    }

    pub(super) fn refresh_view(&mut self, host: Host, request: Refresh) {
        let (count, delay) = (self.directory.count(), 2 * self.directory_delay());
        self.watch_of(host).refreshes.push((request, count));
        self.look_after(host, delay);
    }

    /// Whatever the relays have been through, an update must be what the directory really did.
    pub(super) fn take_update(&mut self, host: Host, update: Update) -> Verdict {
        let changes = update.after as usize..update.upto.count as usize;
        let is_true = changes.end <= self.directory.count()
            && self.directory.update(changes.clone()).0 == update;
        ensure!(is_true, Contract, "a relay has sent what never happened: {update:?}");
        let lagging = self.machines[host].watch_lags_until > self.now();
        let watch = self.watch_of(host);
        if !lagging && watch.cursor.is_some_and(|it| changes.contains(&it)) {
            watch.cursor = Some(changes.end);
            let is_awaited = !watch.refreshes.is_empty();
            self.totals.count("updates from relays", 1);
            self.post(host, Event::Directory(DirectoryEvent::Changed(update)));
            if is_awaited {
                self.look_after(host, 1);
            }
        }
        Ok(())
    }

    pub(super) fn watch(&mut self, node: NodeId) {
        let Some(host) = self.host_of(node) else { return };
        let now = self.now();
        if self.watch_of(host).due.take_if(|at| *at <= now).is_none() {
            return;
        }
        let reachable = self.reaches_directory(host);
        let lagging = self.machines[host].watch_lags_until > now;
        let mut news = if reachable && !lagging { self.read_news(host) } else { Vec::new() };
        // It takes a while to notice that the directory is gone.
        let has_changed = self.watch_of(host).reachable != reachable;
        if has_changed && !lagging && (reachable || self.rng.u8(..4) == 0) {
            self.watch_of(host).reachable = reachable;
            news.push(DirectoryEvent::Reachable(reachable));
        }
        if !reachable || lagging {
            self.look_after(host, 100 * MILLISECOND);
        } else if Some(self.directory.count()) != self.watch_of(host).cursor {
            self.stir_watch(host);
        }
        news.into_iter().for_each(|event| self.post(host, Event::Directory(event)));
    }

    fn read_news(&mut self, host: Host) -> Vec<DirectoryEvent> {
        let all = self.directory.count();
        let Watch { cursor, is_off, reachable, .. } = *self.watch_of(host);
        // A watch that was cut may find its place compacted away.
        let compacted = !is_off && !reachable && self.rng.bool();
        let (upto, event) = match cursor.filter(|_| !compacted) {
            Some(cursor) if cursor == all => (all, None),
            Some(cursor) if is_off => (cursor, Some(DirectoryEvent::Reached(all as u64))),
            Some(cursor) => {
                let upto = if self.rng.bool() { all } else { self.rng.usize(cursor + 1..=all) };
                let (update, events) = self.directory.update(cursor..upto);
                self.totals.watch_events += events as u64;
                (upto, Some(DirectoryEvent::Changed(update)))
            }
            None => (all, Some(self.directory.snapshot())),
        };
        let watch = self.watch_of(host);
        watch.cursor = Some(upto);
        let met = watch.refreshes.extract_if(.., |(_, count)| *count <= upto).last();
        event.into_iter().chain(met.map(|it| DirectoryEvent::Refreshed(it.0))).collect()
    }
}
