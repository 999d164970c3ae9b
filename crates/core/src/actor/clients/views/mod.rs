//! What an actor shows its clients of its state. None of this is logged or stored.
//!
//! At the end of a visit, and at most at its kind's rate, an actor has a [`showing`]: it makes each group's
//! view, and sends each client the patch from the version that this was last sent. Those leave with the
//! visit's other outputs, so for a saved kind they wait for the commit of all that they show.
//!
//! A gateway that misses a patch names the version that it has. The actor reads that back from its
//! [`history`], and sends one patch from there. If it doesn't know the version, it sends the whole view.
//! A move takes the history along ([`moving`]).

mod author;
mod history;
mod maker;
mod moving;
mod showing;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use decant_wire::{Binding, Failure};

pub(in crate::actor) use self::author::Author;
pub(in crate::actor) use self::history::HistoryPool;
use self::history::{Account, Record, Trail};
use crate::actor::{Actor, Setup};
use crate::api::views::{View, ViewKind};
use crate::ids::SessionId;
use crate::mail::views::{Demand, Version, ViewNews, Watching};
use crate::mail::{Epoch, News, Outgoing, Receipt};
use crate::time::WallTime;

/// An actor has this only while a client watches it.
pub(in crate::actor) struct Views {
    /// It is absent if the actor's kind has no view.
    kind: Option<ViewKind>,
    watchers: BTreeMap<SessionId, Watcher>,
    /// The last view that was made for each group, by the group's bytes.
    groups: BTreeMap<Vec<u8>, Group>,
    account: Arc<Account>,
    /// How many visits have run turns, and how many had when all clients were last shown their views.
    changes: u64,
    shown_changes: u64,
    /// Who has caused the turns since then.
    author: Author,
    /// When the next showing is due, if something changes.
    due: WallTime,
    /// When the work for the clients that have joined or caught up will be paid off.
    in_debt_until: WallTime,
    /// When the next of those can be served, if one waits.
    catch_up_at: Option<WallTime>,
    first_in_line: Option<SessionId>,
    /// Until when the last owner's history may yet come. The first showing sets it, unless that has come.
    awaits_history_until: Option<WallTime>,
}

struct Group {
    view: Result<Arc<Made>, Failure>,
    /// The count of changes that it was made at.
    as_of: u64,
}

/// One version of a view.
struct Made {
    version: Version,
    value: Box<dyn View>,
    /// It is absent if the history had no room.
    record: Option<Arc<Record>>,
    whole: OnceLock<Result<Bytes, Failure>>,
}

/// A session whose client has asked for its view.
struct Watcher {
    binding: Binding,
    /// The epoch of the holder that has last spoken of it, and the serial number of what that said.
    epoch: Epoch,
    serial: u64,
    flow: Flow,
    trail: Trail,
}

enum Flow {
    /// Its gateway has no room, or has yet to hear which version the client has.
    Paused,
    /// It has this version, and is owed a change from it without waiting for the kind's rate.
    CatchingUp(Version),
    /// It was last sent this.
    Following(Arc<Made>),
    /// It has this version, and was told that its view can't be made. The last try was at this count of changes,
    /// unless a quarantine or a bar refused it. Those can end without a change.
    Stale { version: Version, as_of: Option<u64>, tried_at: WallTime },
}

impl Flow {
    fn version(&self) -> Option<Version> {
        match self {
            Self::Paused => None,
            Self::CatchingUp(version) | Self::Stale { version, .. } => Some(*version),
            Self::Following(made) => Some(made.version),
        }
    }
}

impl Views {
    /// When it needs a visit.
    pub(in crate::actor) fn alarm(&self) -> Option<WallTime> {
        let due = (self.changes > self.shown_changes).then_some(self.due);
        due.into_iter().chain(self.catch_up_at).min()
    }

    fn catch_up(&mut self, id: SessionId, version: Version) {
        self.watchers.entry(id).and_modify(|it| it.flow = Flow::CatchingUp(version));
        self.catch_up_at = Some(WallTime::default());
    }
}

impl Actor {
    /// Makes a paused watcher of this session unless it has one, if it is open.
    fn add_watcher(&mut self, setup: &Setup, id: SessionId) -> Option<&mut Views> {
        let session = self.runtime.sessions.get(id).filter(|it| it.is_open())?;
        let (binding, epoch) = (session.binding, session.holder.epoch);
        let views = self.views.get_or_insert_with(|| {
            Box::new(Views {
                kind: setup.game.view_kind(&self.runtime.address),
                watchers: BTreeMap::new(),
                groups: BTreeMap::new(),
                account: Account::new(&setup.retention.history),
                changes: 0,
                shown_changes: 0,
                author: Author::Unknown,
                due: WallTime::default(),
                in_debt_until: WallTime::default(),
                catch_up_at: None,
                first_in_line: None,
                awaits_history_until: None,
            })
        });
        if views.watchers.get(&id).is_none_or(|it| it.binding != binding) {
            let (flow, trail) = (Flow::Paused, Trail::default());
            views.watchers.insert(id, Watcher { binding, epoch, serial: 0, flow, trail });
        }
        Some(views)
    }

    /// Takes what a gateway says of a view in an attach that has just been answered.
    pub(in crate::actor) fn attach_view(
        &mut self,
        setup: &Setup,
        (id, epoch): (SessionId, Epoch),
        watching: Option<Watching>,
        out: &mut Vec<Outgoing>,
    ) {
        if watching.is_none() && self.views.is_none() {
            return;
        }
        let holder = self.runtime.sessions.get(id).map(|it| it.holder);
        let Some(holder) = holder.filter(|it| it.epoch == epoch) else { return };
        let Some(Watching { serial, written, confirmed, demand }) = watching else {
            // The client has yet to ask for the view on its new connection.
            let watcher = self.views.as_mut().and_then(|it| it.watchers.get_mut(&id));
            let watcher = watcher.filter(|it| it.epoch < epoch);
            return watcher.into_iter().for_each(|it| it.flow = Flow::Paused);
        };
        let Some(views) = self.add_watcher(setup, id) else { return };
        let watcher = views.watchers.get_mut(&id).expect("it was just added");
        if (epoch, serial) < (watcher.epoch, watcher.serial) {
            return;
        }
        let is_same_holder = watcher.epoch == epoch;
        (watcher.epoch, watcher.serial) = (epoch, serial);
        watcher.trail.forget_before(confirmed);
        match (demand, &watcher.flow) {
            (Demand::Pause, _) => watcher.flow = Flow::Paused,
            // The versions after the written one are on their way, unless a link has lost them.
            (Demand::GoOn, Flow::Following(sent)) if is_same_holder => {
                let news = News::View(ViewNews::StillAt(sent.version));
                out.push(Outgoing::news(holder.node, watcher.receipt(id), news));
            }
            _ => views.catch_up(id, written),
        }
    }

    /// Whether this holder has all of the view that was sent to it, and asks for nothing more.
    pub(in crate::actor) fn has_shown(
        &self,
        (id, epoch): (SessionId, Epoch),
        watching: Watching,
    ) -> bool {
        let watcher = self.views.as_ref().and_then(|it| it.watchers.get(&id));
        let flow = watcher.filter(|it| it.epoch == epoch).map(|it| &it.flow);
        watching.demand == Demand::GoOn
            && matches!(flow, Some(Flow::Following(sent)) if sent.version == watching.written)
    }

    /// Takes what a gateway says of a view between attaches.
    pub(in crate::actor) fn hear_of_view(
        &mut self,
        (id, epoch): (SessionId, Epoch),
        watching: Watching,
    ) {
        let watcher = self.views.as_mut().and_then(|it| it.watchers.get_mut(&id));
        let Some(watcher) = watcher.filter(|it| it.epoch == epoch && it.serial < watching.serial)
        else {
            return;
        };
        watcher.serial = watching.serial;
        watcher.trail.forget_before(watching.confirmed);
        if watching.demand == Demand::Pause {
            watcher.flow = Flow::Paused;
        }
    }
}

impl Watcher {
    fn lacks_history_of(&self, version: Version) -> bool {
        version != Version::default() && self.trail.find(version).is_none()
    }

    /// Views are no deliveries, so this acknowledges and numbers nothing.
    fn receipt(&self, session: SessionId) -> Receipt {
        Receipt { session, binding: self.binding, seq: 0, ack: 0, last_failure: 0 }
    }
}
