//! The shards that this node owns, and the turns of their actors.

mod checkpoints;
mod new_actors;
mod shard;
mod turns;
mod upkeep;

use std::collections::{BTreeMap, BTreeSet, VecDeque, btree_map};
use std::sync::Arc;

use self::checkpoints::Checkpoints;
use self::new_actors::NewActors;
pub(crate) use self::shard::{Gate, Queue, Shard};
pub(crate) use self::upkeep::Census;
use self::upkeep::Sweep;
use crate::actor::Actor;
use crate::api::game::Game;
use crate::cluster::records::ShardRecord;
use crate::context::Context;
use crate::ids::{ActorId, Range};
use crate::log::{Log, Record};
use crate::mail::{Envelope, Mail, Outgoing};
use crate::peer::Traffic;
use crate::time::{Instant, Now};

pub(crate) struct Host {
    pub(crate) game: Arc<dyn Game + Send + Sync>,
    name: Arc<str>,
    shards: Shards,
    /// The actors in them that are only a ledger: they have ended, or no handler has run yet.
    remnants: BTreeSet<ActorId>,
    new_actors: NewActors,
    agenda: Agenda,
    checkpoints: Checkpoints,
    sweep: Sweep,
    /// What the last whole sweep found.
    pub(crate) census: Census,
    /// Actors that have left, freed a few at a time.
    departed: Vec<btree_map::IntoValues<ActorId, Box<Actor>>>,
    /// Scratch space for one actor's outputs.
    outputs: Vec<Outgoing>,
}

#[derive(Default)]
struct Shards(BTreeMap<ActorId, Shard>);

/// The actors that need attention. An entry may be stale: it is checked when its time comes.
#[derive(Default)]
struct Agenda {
    ready: VecDeque<ActorId>,
    alarms: BTreeSet<(Instant, ActorId)>,
    /// Those with unacknowledged letters.
    writing: BTreeSet<ActorId>,
    congested: BTreeSet<ActorId>,
}

impl Host {
    pub(crate) fn new(game: Arc<dyn Game + Send + Sync>, name: &str) -> Self {
        Self {
            game,
            name: name.into(),
            shards: Shards::default(),
            remnants: BTreeSet::new(),
            new_actors: NewActors::default(),
            agenda: Agenda::default(),
            checkpoints: Checkpoints::default(),
            sweep: Sweep::default(),
            census: Census::default(),
            departed: Vec::new(),
            outputs: Vec::new(),
        }
    }

    pub(crate) fn shards(&self) -> impl Iterator<Item = &Shard> {
        self.shards.0.values()
    }

    pub(crate) fn shard_mut(&mut self, actor: ActorId) -> Option<&mut Shard> {
        self.shards.of(actor)
    }

    /// How many actors run here, or will again if their move is undone. Remnants are among them.
    pub(crate) fn actor_count(&self) -> u64 {
        self.shards().map(|shard| shard.actors.len() as u64).sum()
    }

    /// How many actors and how many remnants are here, without those that a target already counts.
    pub(crate) fn head_count(&self) -> (u64, u64) {
        let (mut all, mut remnants) = (self.actor_count(), self.remnants.len() as u64);
        for shard in self.shards().filter(|shard| matches!(shard.gate, Gate::Handed)) {
            all -= shard.actors.len() as u64;
            remnants -= self.remnants.range(shard.record.range.ids()).count() as u64;
        }
        (all - remnants, remnants)
    }

    pub(crate) fn has_ready(&self) -> bool {
        !self.agenda.ready.is_empty()
    }

    /// How many messages wait for a turn.
    pub(crate) fn backlog(&self) -> u64 {
        let waiting = self.agenda.ready.iter().chain(&self.agenda.congested);
        let mailbox = |id| {
            self.shards.0.range(..=id).next_back()?.1.actors.get(&id).map(|it| it.mailbox.len())
        };
        let fenced = self.shards().map(|shard| match &shard.gate {
            Gate::Fenced { queue, .. } => queue.envelopes().len(),
            Gate::Open | Gate::Handed => 0,
        });
        waiting.copied().filter_map(mailbox).chain(fenced).sum::<usize>() as u64
    }

    /// Takes mail in, or gives it back if its shard isn't here.
    pub(crate) fn receive(
        &mut self,
        cx: &mut Context,
        log: &mut Log,
        envelope: Envelope,
    ) -> Option<Envelope> {
        let id = envelope.to;
        let Some(shard) = self.shards.of(id) else { return Some(envelope) };
        match &mut shard.gate {
            Gate::Open => {}
            Gate::Handed => return Some(envelope),
            Gate::Fenced { queue, forward_to } => {
                if let Some(target) = *forward_to {
                    cx.send(target, Traffic::ToActor(envelope.clone()));
                }
                queue.push(envelope);
                return None;
            }
        }
        let known = shard.actors.get(&id).map(Box::as_ref);
        let over_limit = || known.is_none().then(|| self.new_actors.refusal(cx, &envelope))?;
        if let Some(refusal) = Actor::refusal(known, &envelope).or_else(over_limit) {
            // A deposed node doesn't know of newer sessions, and must not call them expired.
            let proof = log.next_batch();
            log.hold(cx, proof, &mut vec![refusal]);
            return None;
        }
        if let Mail::Join { actor: address, .. } | Mail::Letter { to: address, .. } = &envelope.mail
            && !shard.actors.contains_key(&id)
        {
            shard.create(log, id, address.clone());
            self.remnants.insert(id);
        }
        let actor = shard.actors.get_mut(&id).filter(|actor| actor.halted.is_none())?;
        actor.receive(envelope, &mut self.outputs);
        log.hold(cx, actor.books.last_batch, &mut self.outputs);
        if actor.mailbox.len() > 0 || self.agenda.congested.contains(&id) {
            self.agenda.make_ready(id, actor);
        }
        None
    }

    /// Starts to run a shard, and the mail that was queued for it.
    pub(crate) fn open(&mut self, cx: &mut Context, log: &mut Log, mut shard: Shard) {
        cx.routes.learn(shard.record.into());
        shard.changed_at = cx.now.instant;
        for (&id, actor) in shard.actors.iter_mut().filter(|(_, actor)| actor.halted.is_none()) {
            self.remnants.extend(actor.is_remnant().then_some(id));
            actor.ledger.resend(&mut self.outputs);
            log.hold(cx, actor.books.last_batch, &mut self.outputs);
            (actor.books.alarm, actor.books.ready) = (None, false);
            actor.books.clock.reach(actor.ledger.time, cx.now.instant);
            self.agenda.note(cx.now, id, actor);
            if actor.mailbox.len() > 0 {
                self.agenda.make_ready(id, actor);
            }
        }
        let gate = std::mem::replace(&mut shard.gate, Gate::Open);
        self.shards.0.insert(shard.record.range.first, shard);
        if let Gate::Fenced { queue, .. } = gate {
            queue.into_iter().for_each(|envelope| _ = self.receive(cx, log, envelope));
        }
        cx.wake_now();
    }

    /// Goes on with a shard whose move was undone, under `record`.
    pub(crate) fn reopen(&mut self, cx: &mut Context, log: &mut Log, record: ShardRecord) {
        if let Some(shard) = self.shards.0.remove(&record.range.first) {
            self.open(cx, log, Shard { record, copier: None, ..shard });
        }
    }

    /// Forgets a shard that is safe elsewhere.
    pub(crate) fn let_go(&mut self, cx: &mut Context, log: &mut Log, range: Range) {
        if let Some(shard) = self.shards.0.remove(&range.first) {
            cx.counters.actors_moved += shard.actors.len() as u64;
            self.departed.push(shard.actors.into_values());
            self.remnants.retain(|actor| !range.contains(*actor));
            self.agenda.alarms.retain(|(_, actor)| !range.contains(*actor));
            self.checkpoints.cancel(range);
            log.append(&Record::Clear(range));
        }
    }

    /// Splits or merges open shards, as the directory has.
    pub(crate) fn reshape(
        &mut self,
        cx: &mut Context,
        before: &[ShardRecord],
        after: &[ShardRecord],
    ) {
        let mut actors = BTreeMap::new();
        for mut shard in before.iter().filter_map(|old| self.shards.0.remove(&old.range.first)) {
            actors.append(&mut shard.actors);
        }
        for &record in after.iter().rev() {
            let shard =
                Shard { actors: actors.split_off(&record.range.first), ..Shard::new(cx, record) };
            self.shards.0.insert(record.range.first, shard);
            cx.routes.learn(record.into());
        }
    }

    /// Sends again the unacknowledged letters to actors in `range`.
    pub(crate) fn reroute(&mut self, cx: &mut Context, log: &mut Log, range: Range) {
        self.resend_letters(cx, log, |_, receiver, _| range.contains(receiver));
    }

    fn resend_letters(
        &mut self,
        cx: &mut Context,
        log: &mut Log,
        mut wanted: impl FnMut(&mut Context, ActorId, &mut u32) -> bool,
    ) {
        self.agenda.writing.retain(|&id| {
            let Some(actor) = self.shards.running(id) else { return false };
            let ledger = &mut actor.ledger;
            ledger.letters.resend(&ledger.address, &mut self.outputs, |(receiver, outlet)| {
                wanted(cx, receiver, &mut outlet.stalled_ticks)
            });
            log.hold(cx, actor.books.last_batch, &mut self.outputs);
            actor.ledger.letters.unacked_bytes > 0
        });
    }
}

impl Shards {
    fn of(&mut self, actor: ActorId) -> Option<&mut Shard> {
        let (_, shard) = self.0.range_mut(..=actor).next_back()?;
        shard.record.range.contains(actor).then_some(shard)
    }

    /// The actor, if it is here and may run.
    fn running(&mut self, id: ActorId) -> Option<&mut Actor> {
        let shard = self.of(id).filter(|shard| shard.is_open())?;
        shard.actors.get_mut(&id).map(Box::as_mut).filter(|actor| actor.halted.is_none())
    }

    /// The first actor after `cursor`, or the very first, with its shard.
    fn after(&mut self, cursor: Option<ActorId>) -> Option<(ActorId, &mut Shard)> {
        let from = ActorId(cursor.map_or(Some(0), |cursor| cursor.0.checked_add(1))?);
        let start = self.of(from).map_or(from, |shard| shard.record.range.first);
        self.0
            .range_mut(start..)
            .find_map(|(_, shard)| Some((*shard.actors.range(from..).next()?.0, shard)))
    }
}

impl Agenda {
    fn make_ready(&mut self, id: ActorId, actor: &mut Actor) {
        if !std::mem::replace(&mut actor.books.ready, true) {
            self.ready.push_back(id);
        }
    }

    /// Notes the actor's next timer, and whether it has letters under way.
    fn note(&mut self, now: Now, id: ActorId, actor: &mut Actor) {
        let due = actor.ledger.next_timer().map(|(due, _)| due);
        if due != actor.books.alarm.map(|(due, _)| due) {
            let alarm = due.map(|due| (due, actor.books.clock.when(due, now)));
            if let Some((_, old)) = std::mem::replace(&mut actor.books.alarm, alarm) {
                self.alarms.remove(&(old, id));
            }
            self.alarms.extend(alarm.map(|(_, rings)| (rings, id)));
        }
        self.note_letters(id, actor);
    }

    fn note_letters(&mut self, id: ActorId, actor: &Actor) {
        if actor.ledger.letters.unacked_bytes > 0 {
            self.writing.insert(id);
        }
    }
}
