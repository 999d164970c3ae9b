//! Spreads the directory's changes from node to node, so that in a large cluster only a few watch etcd.
//!
//! In each zone the active nodes form a tree, in the order of their ids. Its roots watch the
//! directory. Every other node *follows* a relay of the level above, and passes each update on to its own
//! followers. An update names the transactions that it covers, so a node sees any gap. A view is thus
//! always a state that the directory really had, and a bad relay can only make it old.
//!
//! Each node hears from its neighbours how far the directory has come, and now and then asks it. One that stays behind that, or meets a gap,
//! shuns its relay and takes another. If that fails too, it watches the directory itself for a while.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use crate::api::directory::{Position, Update};
use crate::api::operator::Standing;
use crate::api::tuning::directory::{
    GATHER_PER_MEMBER, LONGEST_GATHERING, RELAYS_TRIED, TIME_TO_ANSWER,
};
use crate::api::tuning::pace::MOST_STRETCH;
use crate::cluster::view::Member;
use crate::context::Context;
use crate::driver::Action;
use crate::ids::NodeId;
use crate::peer::Traffic;
use crate::peer::relay::RelayMessage;
use crate::time::Instant;

/// A relay that was asked, and has yet to show that it knows as much as this node did.
#[derive(Debug, Clone, Copy)]
struct Candidate {
    node: NodeId,
    count: u64,
    deadline: Instant,
}

/// A count that the directory has reached and the view lacks. The wait is counted in ticks, so that a
/// node that was itself held up blames no relay.
#[derive(Debug, Clone, Copy)]
struct Lag {
    count: u64,
    ticks: u32,
    /// Those of them since the view's last update.
    silent_ticks: u32,
}

#[derive(Debug)]
pub(crate) struct Relays {
    /// Without one, the node watches the directory. It keeps either until a candidate has answered.
    relay: Option<NodeId>,
    candidate: Option<Candidate>,
    /// The relays that have failed it, and until when it avoids them.
    shunned: BTreeMap<NodeId, Instant>,
    lag: Option<Lag>,
    /// The count of the last update that it gave the driver, which comes back as an event.
    passed_on: u64,
    is_review_due: bool,
    /// How long a watch would gather changes, and what the driver was last told.
    gathering: Duration,
    watch: Option<Duration>,
    followers: BTreeSet<NodeId>,
    /// The latest updates without a gap, each with the time when it came.
    recent: VecDeque<(Instant, Update)>,
}

impl Default for Relays {
    fn default() -> Self {
        Self {
            relay: None,
            candidate: None,
            shunned: BTreeMap::new(),
            lag: None,
            passed_on: 0,
            is_review_due: false,
            gathering: Duration::ZERO,
            watch: Some(Duration::ZERO),
            followers: BTreeSet::new(),
            recent: VecDeque::new(),
        }
    }
}

impl Relays {
    /// Passes on an update that the view has taken in.
    pub(crate) fn spread(&mut self, cx: &mut Context, update: Update) {
        for &follower in &self.followers {
            send(cx, follower, RelayMessage::Update(update.clone()));
        }
        self.lag = self.lag.map(|it| Lag { silent_ticks: 0, ..it });
        self.recent.push_back((cx.now.instant, update));
    }

    /// The view was replaced. A follower that lacks some of it finds a gap.
    pub(crate) fn take_snapshot(&mut self, cx: &mut Context) {
        self.recent.clear();
        (self.lag, self.passed_on) = (None, 0);
        self.spread(cx, Update::empty(cx.view.position));
    }

    /// A node that watches looks for a relay at once, since a cluster writes most while it starts.
    pub(crate) fn follow_members(&mut self, cx: &mut Context) {
        self.followers.retain(|node| !cx.view.is_dead(*node));
        match self.relay.is_none() && self.candidate.is_none() {
            true => self.review(cx),
            false => self.is_review_due = true,
        }
    }

    /// Notes that the directory has applied this many transactions.
    pub(crate) fn note_reached(&mut self, cx: &Context, count: u64) {
        self.lag.take_if(|it| it.count <= cx.view.position.count);
        self.lag.get_or_insert(Lag { count, ticks: 0, silent_ticks: 0 });
    }

    /// Messages between the two may have been lost, so a follower asks again.
    pub(crate) fn link_up(&mut self, cx: &mut Context, node: NodeId) {
        self.followers.remove(&node);
        if self.is_followed(node) {
            send(cx, node, RelayMessage::Follow(cx.view.position.count));
        }
    }

    /// Goes elsewhere, if `node` is its relay or was about to be.
    pub(crate) fn shun(&mut self, cx: &mut Context, node: NodeId) {
        if self.is_followed(node) && !self.shunned.contains_key(&node) {
            self.shunned.insert(node, cx.after(cx.config.tuning.directory.shun_for));
            cx.counters.relays_shunned += 1;
            self.lag = self.lag.map(|it| Lag { ticks: 0, silent_ticks: 0, ..it });
            self.review(cx);
        }
    }

    pub(crate) fn handle(&mut self, cx: &mut Context, from: NodeId, message: RelayMessage) {
        match message {
            RelayMessage::Follow(count) => {
                self.followers.insert(from);
                let update = self.update_after(count, cx.view.position);
                send(cx, from, RelayMessage::Update(update));
            }
            RelayMessage::DirectoryUpdate(directory_update) => {
                cx.act(Action::Remember(directory_update))
            }
            RelayMessage::Leave => _ = self.followers.remove(&from),
            RelayMessage::Update(_) if !self.is_followed(from) => {
                send(cx, from, RelayMessage::Leave)
            }
            RelayMessage::Update(update) => self.take_update(cx, from, update),
        }
    }

    fn take_update(&mut self, cx: &mut Context, from: NodeId, update: Update) {
        let count = cx.view.position.count.max(self.passed_on);
        if update.upto.era != cx.view.position.era || update.after > count {
            return self.shun(cx, from);
        }
        if self.candidate.take_if(|it| it.node == from && it.count <= update.upto.count).is_some() {
            self.relay = Some(from);
            self.instruct_driver(cx);
        }
        if update.upto.count > count {
            self.passed_on = update.upto.count;
            cx.act(Action::UpdateDirectory(update));
        }
    }

    /// All that it still has of the transactions after the first `count`.
    fn update_after(&self, count: u64, upto: Position) -> Update {
        let newer = self.recent.iter().map(|it| &it.1).filter(|it| it.upto.count > count);
        let after = newer.clone().map(|it| it.after).min().unwrap_or(upto.count);
        Update::merged(after, upto, newer.flat_map(|it| it.entries.iter().cloned()))
    }

    pub(crate) fn tick(&mut self, cx: &mut Context) {
        let (now, tuning) = (cx.now.instant, cx.config.tuning.directory);
        self.recent
            .drain(..self.recent.partition_point(|it| now.since(it.0) > tuning.keep_updates));
        self.is_review_due |= self.shunned.extract_if(.., |_, until| *until <= now).count() > 0;
        if std::mem::take(&mut self.is_review_due) {
            self.review(cx);
        }
        self.lag.take_if(|it| it.count <= cx.view.position.count || self.relay.is_none());
        self.lag =
            self.lag.map(|it| Lag { ticks: it.ticks + 1, silent_ticks: it.silent_ticks + 1, ..it });
        let patience = cx.pressure.stretch_ticks(tuning.ticks_to_catch_up);
        // On full machines every relay is late. If their followers all watched etcd, they would be fuller still.
        let is_behind =
            self.lag.is_some_and(|it| it.silent_ticks.max(it.ticks / MOST_STRETCH) >= patience);
        let relay = self.relay.filter(|it| is_behind && !self.shunned.contains_key(it));
        let candidate = self.candidate.filter(|it| is_behind || cx.is_past(it.deadline));
        if let Some(node) = relay.or(candidate.map(|it| it.node)) {
            self.shun(cx, node);
        }
    }

    /// Keeps the relay that it has for as long as that is a right one.
    fn review(&mut self, cx: &mut Context) {
        let living = cx.view.totals.living;
        let is_large = living > cx.config.tuning.directory.all_watch_up_to;
        let mut options = match is_large && self.shunned.len() < RELAYS_TRIED {
            true => possible_relays(cx),
            false => Vec::new(),
        };
        options.retain(|it| !self.shunned.contains_key(it));
        if options.is_empty() {
            (self.relay, self.candidate) = (None, None);
        } else if self.relay.is_some_and(|it| options.contains(&it)) {
            self.candidate = None;
        } else if !self.candidate.is_some_and(|it| options.contains(&it.node)) {
            let (node, count) = (options[cx.random.usize(..options.len())], cx.view.position.count);
            let deadline = cx.after(cx.pressure.stretch(TIME_TO_ANSWER, Duration::ZERO));
            self.candidate = Some(Candidate { node, count, deadline });
            self.passed_on = 0;
            send(cx, node, RelayMessage::Follow(count));
        }
        let gathering = GATHER_PER_MEMBER * if is_large { living as u32 } else { 0 };
        self.gathering = gathering.min(LONGEST_GATHERING);
        self.instruct_driver(cx);
    }

    fn instruct_driver(&mut self, cx: &mut Context) {
        let watch = self.relay.is_none().then_some(self.gathering);
        if std::mem::replace(&mut self.watch, watch) != watch {
            cx.act(Action::WatchDirectory(watch));
        }
    }

    fn is_followed(&self, node: NodeId) -> bool {
        self.relay == Some(node) || self.candidate.is_some_and(|it| it.node == node)
    }
}

/// The level above this node's in its zone's tree. A node that is no part of a tree, since it has yet to join, or is
/// sick or leaving, may follow any that is. Nodes with the same view thus never follow each other in a circle.
fn possible_relays(cx: &Context) -> Vec<NodeId> {
    // One without a log counts too, or all would watch while a cluster starts.
    let fit = || cx.view.members().filter(|it| it.standing == Standing::Active && it.is_well());
    let zone = cx.view.members().find(|it| it.identity().zone == cx.me.zone).map(|it| it.zone);
    let mut tree = Vec::from_iter(fit().filter(|it| Some(it.zone) == zone).map(Member::id));
    let Ok(rank) = tree.binary_search(&cx.me.id) else {
        if tree.is_empty() {
            tree.extend(fit().map(Member::id));
        }
        return tree;
    };
    let tuning = cx.config.tuning.directory;
    let (mut above, mut level) = (0..0, 0..tuning.roots);
    while rank >= level.end {
        (above, level) = (level.clone(), level.end..level.end + level.len() * tuning.fan_out);
    }
    tree[above].to_vec()
}

fn send(cx: &mut Context, to: NodeId, message: RelayMessage) {
    cx.send(to, Traffic::Relay(message));
}

#[test]
fn a_late_relay_is_kept_for_longer_than_a_silent_one() {
    use crate::api::config::{Config, Identity};
    use crate::time::{Now, WallTime};

    let ticks_to_shun = |delivers: bool| {
        let now = Now { instant: Instant(0), wall: WallTime(0) };
        let cx = &mut Context::new(Config::default(), Identity::for_test(NodeId(1)), 0, now);
        let mut relays = Relays { relay: Some(NodeId(2)), ..Relays::default() };
        relays.note_reached(cx, 100);
        (1..100).find(|_| {
            if delivers {
                relays.spread(cx, Update::empty(cx.view.position));
            }
            relays.tick(cx);
            !relays.shunned.is_empty()
        })
    };
    assert_eq!([false, true].map(ticks_to_shun), [Some(3), Some(12)]);
}
