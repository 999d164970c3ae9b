//! A range of actors that is owned, moved and recovered as one.

use std::collections::BTreeSet;

use super::Journal;
use crate::api::tuning::turns::QUEUE_BYTES;
use crate::callbacks;
use crate::cluster::records::ShardRecord;
use crate::context::Context;
use crate::ids::{ActorId, NodeId, Range};
use crate::log::{ChunkNumber, Copier};
use crate::mail::turned_away::{Callback, TurnedAway};
use crate::mail::{Envelope, Mail, Outgoing};
use crate::peer::Traffic;
use crate::time::Instant;

pub(crate) struct Shard {
    record: ShardRecord,
    gate: Gate,
    /// The batch with the `Hold` record for this shard. None of the shard's outputs leaves before
    /// that is committed.
    hold: ChunkNumber,
    /// The node that has handed it over, with all its turns, committed or not. A recovered shard has none.
    came_from: Option<NodeId>,
    /// When the last of its actors came to this node.
    pub(super) came_at: Instant,
    /// Present while the shard is copied to the target of a move.
    copier: Option<Box<Copier>>,
    /// How many of its moves were called off because its actors had been stopped for too long.
    pub(crate) overlong_pauses: u32,
    /// How many were undone because a live target was late with its claim.
    pub(crate) late_claims: u32,
}

/// What happens to a shard's mail.
pub(super) enum Gate {
    Open,
    /// Slow actors get no more turns, so that the others needn't wait for them behind the fence.
    Closing,
    /// No turn starts. Mail is queued, and after the transfer also sent on to the target.
    Fenced {
        queue: Queue,
        forward_to: Option<NodeId>,
    },
    /// The target runs it, and mail is redirected. The state is kept until the move settles.
    Handed,
}

/// Mail that waits.
#[derive(Default)]
pub(crate) struct Queue {
    envelopes: Vec<Envelope>,
    bytes: usize,
    /// Most queues never fill, and each actor has one.
    turned_away: Option<Box<TurnedAway>>,
}

impl Queue {
    pub(super) fn push(&mut self, envelope: Envelope) {
        if self.has_room_for(&envelope) {
            self.bytes += envelope.weight();
            self.envelopes.push(envelope);
        }
    }

    /// The same behind a fence, where no credit bounds it. The sender of what it drops is [called back](Self::call_back).
    pub(crate) fn hold(&mut self, cx: &Context, envelope: Envelope) {
        if self.has_room_for(&envelope) {
            self.push(envelope);
        } else if let Some(call) = Callback::of(cx.view.address_key(), &envelope) {
            let places = TurnedAway::places(&cx.config, cx.config.tuning.hosts.count);
            self.turned_away.get_or_insert_default().add(call, places);
        }
    }

    fn has_room_for(&self, envelope: &Envelope) -> bool {
        self.bytes < QUEUE_BYTES || !envelope.mail.is_kept_by_its_sender()
    }

    pub(super) fn call_back(&mut self, cx: &mut Context) {
        if let Some(mut line) = self.turned_away.take() {
            callbacks::send(cx, line.pop_within(usize::MAX));
        }
    }

    pub(super) fn len(&self) -> usize {
        self.envelopes.len()
    }

    /// Takes an empty list, unless it has one with room.
    pub(super) fn make_room(&mut self, empty: impl FnOnce() -> Vec<Envelope>) {
        if self.envelopes.capacity() == 0 {
            self.envelopes = empty();
        }
    }

    pub(super) fn envelopes(&self) -> &[Envelope] {
        &self.envelopes
    }

    /// Sends the results of effects on to the shard's owner, since nobody sends those again.
    pub(crate) fn pass_on_results(&self, cx: &mut Context) {
        let results = self.envelopes.iter().filter(|it| matches!(it.mail, Mail::EffectDone { .. }));
        results.for_each(|it| cx.post(it.to, it.mail.clone()));
    }

    /// Tells each sender where the shard is now. Once is enough, since it then resends everything.
    pub(crate) fn redirect(mut self, cx: &mut Context) {
        let mut told = BTreeSet::new();
        self.take().iter().filter(|it| told.insert(it.via)).for_each(|it| cx.redirect(it));
    }

    pub(super) fn take(&mut self) -> Vec<Envelope> {
        self.bytes = 0;
        std::mem::take(&mut self.envelopes)
    }
}

impl Shard {
    pub(super) fn new(record: ShardRecord, hold: ChunkNumber, came_at: Instant) -> Self {
        let (gate, came_from, copier) = (Gate::Open, record.source, None);
        Self { record, gate, hold, came_from, came_at, copier, overlong_pauses: 0, late_claims: 0 }
    }

    pub(crate) fn record(&self) -> ShardRecord {
        self.record
    }

    /// Notes that the shard's directory record no longer refers to the node that it came from.
    pub(super) fn settle(&mut self) {
        self.record.source = None;
    }

    /// Whether it is in no move, as its source or as its target.
    pub(super) fn is_idle(&self) -> bool {
        matches!(self.gate, Gate::Open) && self.copier.is_none() && self.record.source.is_none()
    }

    pub(super) fn takes_turns(&self) -> bool {
        matches!(self.gate, Gate::Open | Gate::Closing)
    }

    pub(super) fn gate(&self) -> &Gate {
        &self.gate
    }

    /// The batch that the shard's outputs must wait for.
    pub(super) fn hold(&self) -> ChunkNumber {
        self.hold
    }

    /// Lets outputs leave once the log has committed `chunk`, which has the turns that made them.
    ///
    /// A letter within a group doesn't wait. Its receiver's turn comes later in the same log, and no split can part
    /// the two, so no crash, move or backup keeps that turn without the sender's. `testing/model` checks this.
    pub(super) fn send(
        &self,
        cx: &mut Context,
        log: &mut Journal,
        chunk: ChunkNumber,
        outputs: &mut Vec<Outgoing>,
    ) {
        let generation = self.record.generation;
        let is_early = |output: &mut Outgoing| match output {
            Outgoing::ToActor(to, mail) => self.skips_the_commit(*to, mail),
            _ => false,
        };
        for output in outputs.extract_if(.., is_early) {
            let Outgoing::ToActor(to, mail) = output else { unreachable!("it is mail") };
            let letter = Envelope { to, via: cx.me.id, generation, mail };
            log.early_letters.push((letter, false));
            cx.wake_now();
        }
        log.hold(cx, chunk.max(self.hold), outputs);
    }

    /// Whether this mail goes to its actor before the turns that it stems from are committed.
    fn skips_the_commit(&self, id: ActorId, mail: &Mail) -> bool {
        match mail {
            Mail::Letter { to, letter, .. } => {
                to.is_beside(&letter.from) && self.record.range.group_of(id) == Range::group(id)
            }
            Mail::Views(_) => true,
            Mail::Join { .. }
            | Mail::Session(..)
            | Mail::LettersRan { .. }
            | Mail::LettersWanted { .. }
            | Mail::EffectDone { .. } => false,
        }
    }

    /// Whether the shard may lack the turn that this mail stems from. A move forwards mail that has skipped its
    /// commit, and that can arrive after the move was given up and its source has died.
    pub(super) fn may_lack_the_cause_of(&self, envelope: &Envelope) -> bool {
        let Envelope { to, via, ref mail, .. } = *envelope;
        via != self.record.owner && Some(via) != self.came_from && self.skips_the_commit(to, mail)
    }

    pub(super) fn copier(&self) -> Option<&Copier> {
        self.copier.as_deref()
    }

    pub(super) fn copier_mut(&mut self) -> Option<&mut Copier> {
        self.copier.as_deref_mut()
    }

    /// Takes mail for a shard that is fenced, and gives any other mail back.
    pub(super) fn queue(&mut self, cx: &mut Context, mut envelope: Envelope) -> Option<Envelope> {
        let Gate::Fenced { queue, forward_to } = &mut self.gate else { return Some(envelope) };
        if let Some(target) = *forward_to {
            cx.send(target, Traffic::ToActor(envelope.clone()));
            // If the move is aborted, a refusal of this one says nothing of the one that has left.
            if let Mail::Join { copy, .. } = &mut envelope.mail {
                *copy = 0;
            }
        }
        queue.hold(cx, envelope);
        None
    }

    /// The mail that waits behind the fence.
    pub(super) fn queued(&self) -> &[Envelope] {
        match &self.gate {
            Gate::Fenced { queue, .. } => queue.envelopes(),
            _ => &[],
        }
    }

    /// Starts to copy the shard for a move.
    pub(super) fn begin_copy(&mut self) {
        self.copier = Some(Box::new(Copier::new(self.record.range)));
    }

    /// Lets no more slow visits begin.
    pub(super) fn close(&mut self) {
        assert!(
            self.copier.is_some() && matches!(self.gate, Gate::Open),
            "{:?} is not being copied",
            self.record
        );
        self.gate = Gate::Closing;
    }

    /// Lets no more turns begin, and queues the shard's mail.
    pub(super) fn fence(&mut self) {
        assert!(matches!(self.gate, Gate::Closing), "{:?} is fenced before it closed", self.record);
        self.gate = Gate::Fenced { queue: Queue::default(), forward_to: None };
    }

    /// Goes back to closing, and returns the mail that was queued.
    pub(super) fn lift_fence(&mut self) -> Queue {
        let can_be_lifted = matches!(self.gate, Gate::Fenced { forward_to: None, .. });
        assert!(can_be_lifted, "{:?} is not fenced, or its target has been told", self.record);
        self.change_gate(Gate::Closing)
    }

    /// Ends the copy. All mail that comes from now on is also sent to `target`.
    pub(super) fn forward_to(&mut self, target: NodeId) {
        let Gate::Fenced { forward_to, .. } = &mut self.gate else {
            unreachable!("{:?} is transferred before it is fenced", self.record);
        };
        (*forward_to, self.copier) = (Some(target), None);
    }

    /// Notes that the target runs the shard, and returns the mail that was queued.
    pub(super) fn hand_over(&mut self) -> Queue {
        let is_transferred = matches!(self.gate, Gate::Fenced { forward_to: Some(_), .. });
        assert!(is_transferred, "{:?} is handed over before it is transferred", self.record);
        self.change_gate(Gate::Handed)
    }

    /// Goes on under `record`, and returns the mail that was queued.
    pub(super) fn reopen(&mut self, record: ShardRecord) -> Queue {
        assert!(
            record.generation >= self.record.generation,
            "{record:?} follows {:?}",
            self.record
        );
        (self.record, self.copier) = (record, None);
        self.change_gate(Gate::Open)
    }

    /// Returns the mail that the old gate had queued.
    fn change_gate(&mut self, gate: Gate) -> Queue {
        match std::mem::replace(&mut self.gate, gate) {
            Gate::Fenced { queue, .. } => queue,
            _ => Queue::default(),
        }
    }
}

/// This node's shards, in the order of their ids.
#[derive(Default)]
pub(super) struct Shards(Vec<Shard>);

impl Shards {
    pub(super) fn insert(&mut self, shard: Shard) {
        let range = shard.record.range;
        let place = self.place_of(range.first);
        assert!(
            self.0.get(place).is_none_or(|other| !other.record.range.overlaps(range)),
            "{range:?} overlaps a shard that is here already"
        );
        self.0.insert(place, shard);
    }

    /// Where the first shard is that doesn't end before this actor.
    fn place_of(&self, actor: ActorId) -> usize {
        self.0.partition_point(|shard| shard.record.range.last < actor)
    }

    pub(super) fn remove(&mut self, range: Range) -> Option<Shard> {
        let place = self.place_of(range.first);
        (self.0.get(place)?.record.range.first == range.first).then(|| self.0.remove(place))
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Shard> {
        self.0.iter()
    }

    pub(super) fn overlapping(&self, range: Range) -> impl Iterator<Item = &Shard> {
        let later = self.0[self.place_of(range.first)..].iter();
        later.take_while(move |shard| shard.record.range.overlaps(range))
    }

    pub(super) fn get(&self, actor: ActorId) -> Option<&Shard> {
        self.0.get(self.place_of(actor)).filter(|shard| shard.record.range.contains(actor))
    }

    pub(super) fn of(&mut self, actor: ActorId) -> Option<&mut Shard> {
        let place = self.place_of(actor);
        self.0.get_mut(place).filter(|shard| shard.record.range.contains(actor))
    }

    /// Whether the actor's shard is here and runs turns.
    pub(super) fn runs(&self, actor: ActorId) -> bool {
        self.get(actor).is_some_and(Shard::takes_turns)
    }

    /// Whether a move has stopped only the slow actors of its shard.
    pub(super) fn is_closing(&self, actor: ActorId) -> bool {
        self.get(actor).is_some_and(|shard| matches!(shard.gate, Gate::Closing))
    }

    /// Whether the actor's shard runs turns and is in no move. Only then may the actor leave memory, which
    /// the target of a move would not learn.
    pub(super) fn is_at_home(&self, actor: ActorId) -> bool {
        self.get(actor).is_some_and(|shard| shard.takes_turns() && shard.copier.is_none())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::Generation;
    use crate::mail::views::Carried;

    #[test]
    fn a_history_of_views_is_taken_only_from_the_node_that_has_handed_the_shard_over() {
        let (range, owner, generation) = (Range::ALL, NodeId(1), Generation(3));
        let history = Carried { shape: 0, chains: Vec::new(), watchers: Vec::new() };
        let mail = Mail::Views(history.into());
        let envelope = Envelope { to: ActorId(7), via: NodeId(2), generation, mail };
        let is_taken = [Some(NodeId(2)), Some(NodeId(3)), None].map(|source| {
            let record = ShardRecord { range, owner, generation, source };
            let mut shard = Shard::new(record, ChunkNumber::default(), Instant(0));
            shard.settle();
            !shard.may_lack_the_cause_of(&envelope)
        });
        assert_eq!(is_taken, [true, false, false]);
    }
}
