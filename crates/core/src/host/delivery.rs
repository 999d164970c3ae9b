//! Gives an actor work, as mail or as an alarm, and wakes or creates it if it has no slot.

use decant_wire::{Address, Binding};

use super::actors::{Need, Slot, State};
use super::shard::Shard;
use super::{Host, Journal};
use crate::actor::{Actor, expired};
use crate::api::aborts::Closure;
use crate::api::calls::DEDUPLICATOR;
use crate::api::errors::DataError;
use crate::api::tuning::actors::oldest_first_letter;
use crate::api::work::Quarantine;
use crate::context::Context;
use crate::encoding::Rope;
use crate::ids::{ActorId, Range};
use crate::log::{Payload, Piece};
use crate::mail::{Envelope, Expiry, Mail, News, Outgoing, Receipt, SessionMail};
use crate::object_layout::Snapshot;
use crate::time::{Instant, WallTime};

impl Host {
    /// Takes mail in, or gives it back if its shard isn't here.
    pub(crate) fn receive(
        &mut self,
        cx: &mut Context,
        log: &mut Journal,
        mut envelope: Envelope,
    ) -> Option<Envelope> {
        if let Mail::Letter { made_at, .. } = &mut envelope.mail {
            // Its receiver will compare this date with its own time, which so is never behind the writer's.
            made_at.iter().for_each(|it| cx.clock.witness(*it));
            made_at.take_if(|it| {
                cx.clock.time().since(*it) > oldest_first_letter(cx.config.session_timeout)
            });
        }
        if let Mail::Join { born, .. } = &mut envelope.mail {
            born.take_if(|it| cx.outlasts_sessions(cx.clock.steady_time().since(*it)));
        }
        let id = envelope.to;
        let Some(shard) = self.shards.of(id) else { return Some(envelope) };
        if shard.may_lack_the_cause_of(&envelope) {
            // If that turn was kept, its actor sends the letter again. Without a history, clients get whole views.
            return None;
        }
        envelope.mail.begin_wait(cx.clock.time());
        if let Mail::EffectDone { effect, .. } = envelope.mail {
            self.effects.note_result(cx, (id, effect));
        }
        if !shard.takes_turns() {
            return shard.queue(cx, envelope);
        }
        let mut envelope = self.confirm_in_place(cx, log, envelope)?;
        if let Mail::Join { session, attempt, born: None, .. } = envelope.mail {
            let receipt = Receipt::of_refusal(session, Binding(0), 0);
            let late = News::Late(attempt, cx.clock.steady_time());
            refuse(cx, log, vec![Outgoing::news(envelope.via, receipt, late)]);
            return None;
        }
        let has_no_living_row =
            || self.storage.catalog().get(id).is_none_or(|it| it.lives() == Some(false));
        if self.actors.get(id).map_or_else(has_no_living_row, |it| it.is_tombstone) {
            self.rates.players.count_call(cx, &*self.setup.game, &mut envelope.mail);
        }
        if self.actors.get(id).is_none() && !self.bring_in(cx, log, &envelope) {
            return None;
        }
        self.waiting_writers.note_arrival(cx, id);
        let slot = self.actors.get_mut(id)?;
        if slot.is_made_by_a_call && matches!(envelope.mail, Mail::Join { .. }) {
            let refusal =
                slot.is_tombstone.then(|| self.rates.players.refusal_to_create(cx, &envelope));
            if let Some(refusal) = refusal.flatten() {
                refuse(cx, log, vec![refusal]);
                return None;
            }
            slot.is_made_by_a_call = false;
        }
        if slot.is_lost() {
            self.refuse_for_lost(cx, log, &envelope);
        } else {
            if !slot.image.is_loaded() {
                self.storage.line_up(&mut self.actors, id, Need::of(&envelope.mail));
            }
            if let Mail::EffectDone { effect, .. } = envelope.mail {
                self.effects.note_delivery(cx, (id, effect));
            }
            self.actors.deliver(cx, envelope);
        }
        None
    }

    /// Takes in mail that this host has had already. If that `is_late`, its turn waits for no beat of the log.
    pub(super) fn receive_own(
        &mut self,
        cx: &mut Context,
        log: &mut Journal,
        envelope: Envelope,
        is_late: bool,
    ) {
        let id = envelope.to;
        _ = self.receive(cx, log, envelope);
        if is_late && let Some(slot) = self.actors.get_mut(id).filter(|it| it.mail.len() > 0) {
            slot.waited_for_cut = cx.now.instant;
        }
    }

    /// Wakes or makes the actor that mail is for. Returns whether it has a slot now.
    fn bring_in(&mut self, cx: &mut Context, log: &mut Journal, envelope: &Envelope) -> bool {
        let id = envelope.to;
        // A sleeper has no open session, unless it was awake when it was stored.
        let is_in_vain = matches!(
            envelope.mail,
            Mail::Session(
                ..,
                SessionMail::Inquire(Expiry::Renewable | Expiry::Final)
                    | SessionMail::Dismiss { is_denied: true, .. }
            )
        ) && !self.storage.was_awake_when_stored(id);
        match &envelope.mail {
            // An actor that waits for one of these neither sleeps nor ends, so this mail is
            // stale.
            Mail::LettersRan { .. } | Mail::LettersWanted { .. } | Mail::EffectDone { .. } => {
                return false;
            }
            Mail::Views(_) => return false,
            _ if !self.takes_into_line(cx, envelope) => return false,
            _ if !is_in_vain && self.storage.wake(&mut self.actors, id) => {}
            // Nothing else bounds the batch of a log that can't commit. Its sender will repeat it.
            Mail::Join { .. } | Mail::Letter { .. } if !log.has_room() && !log.has_lease(cx) => {
                return false;
            }
            Mail::Join { actor: address, .. } | Mail::Letter { to: address, .. } => {
                if let Some(refusal) = self.rates.players.refusal_to_create(cx, envelope) {
                    // A node that has lost the shard doesn't know of newer actors. So the refusal
                    // waits for a commit, which proves that this node still owns it.
                    let proof = log.next_batch();
                    log.hold(cx, proof, &mut vec![refusal]);
                    return false;
                }
                self.create(log, id, Actor::new(address.clone()));
                if let Mail::Letter { letter, .. } = &envelope.mail {
                    let slot = self.actors.get_mut(id).expect("it was just made");
                    slot.is_made_by_a_call =
                        letter.from.kind() == DEDUPLICATOR && address.kind() != DEDUPLICATOR;
                }
            }
            // But it may owe a closed one its last deliveries, which a renewed token can come for.
            Mail::Session(.., SessionMail::Inquire(Expiry::Renewable))
                if self.storage.is_stored(id) =>
            {
                return false;
            }
            Mail::Session(..) => {
                refuse(cx, log, envelope.refusal(0, expired()).into_iter().collect());
                return false;
            }
        }
        true
    }

    pub(super) fn create(
        &mut self,
        log: &mut Journal,
        id: ActorId,
        (actor, snapshot): (Actor, Snapshot),
    ) {
        let image = snapshot.encode(Rope::default()).joined();
        let last_batch = log.append(&Piece::whole(id, Payload::Image, &image));
        let slot = Slot::newborn(actor, snapshot, last_batch);
        self.storage.add_slot(&mut self.actors, id, slot);
        if let Some(copier) = self.shards.of(id).and_then(Shard::copier_mut) {
            copier.follow(id, &[], &self.setup.tuning.handoff);
        }
    }

    pub(super) fn lose(
        &mut self,
        cx: &mut Context,
        log: &mut Journal,
        id: ActorId,
        why: DataError,
    ) {
        self.actors.lose(cx, id, why);
        self.effects.give_up_on(id);
        self.moves.arrival_mut(id).into_iter().for_each(|arrival| arrival.forget(id));
        let mail = self.actors.get_mut(id).expect("it was just lost").mail.take();
        mail.iter().for_each(|envelope| self.refuse_for_lost(cx, log, envelope));
    }

    /// Drops mail for an actor whose image is lost, but learns from it the actor's address, and which
    /// writers to call back.
    fn refuse_for_lost(&mut self, cx: &mut Context, log: &mut Journal, envelope: &Envelope) {
        if let Some(address) = envelope.mail.receiver() {
            self.actors.name_lost(envelope.to, address);
        }
        if matches!(envelope.mail, Mail::Letter { .. }) {
            self.actors.deliver(cx, envelope.clone());
        }
        let slot = self.actors.get_mut(envelope.to).filter(|_| envelope.mail.names_a_holder());
        slot.into_iter().for_each(|slot| slot.note_dropped_mail(cx.now.instant));
        let refusal = self.actors.stopped(envelope.to).and_then(|it| it.refusal(envelope));
        refuse(cx, log, refusal.into_iter().collect());
    }

    pub(super) fn ring_alarms(&mut self, cx: &mut Context) {
        while let Some(id) = self.actors.pop_alarm(cx.clock.time(), self.storage.takes_timers()) {
            let slept = self.actors.agenda.sweeps_slept(id);
            match slept.and_then(|sweeps| self.setup.time_to_forget(sweeps)) {
                Some(left) => self.actors.agenda.snooze(id, cx.clock.time() + left),
                None => self.ring(id),
            }
        }
        let due = self.next_alarm().map_or(Instant::NEVER, |it| cx.clock.when(it));
        if cx.beat().has_real_time {
            cx.wake_at(due);
        } else if due != Instant::NEVER {
            // What the turn does can't leave before the log's next batch anyway.
            let by_the_wall = cx.now.wall + due.since(cx.now.instant);
            cx.wake_at(due + by_the_wall.until_multiple_of(cx.beat().interval));
        }
    }

    pub(super) fn ring_overdue_alarms(&mut self) {
        let running = self.shards.iter().filter(|shard| shard.takes_turns());
        let due = running.flat_map(|it| self.actors.agenda.take_overdue(it.record().range));
        for id in due.collect::<Vec<_>>() {
            let has_parked = self.actors.agenda.parked(Range::only(id)).next().is_some();
            if self.actors.get(id).is_some() || has_parked || self.storage.takes_timers() {
                self.ring(id);
            } else {
                self.actors.agenda.snooze(id, WallTime::default());
            }
        }
    }

    /// Has the actor visited, as soon as its shard runs.
    pub(super) fn ring(&mut self, id: ActorId) {
        if !self.shards.runs(id) {
            self.actors.agenda.put_off(id);
        } else if self.storage.wake(&mut self.actors, id) {
            self.actors.make_ready(id);
            if self.actors.get(id).is_some_and(|slot| !slot.image.is_loaded()) {
                self.storage.line_up(&mut self.actors, id, Need::Timer);
            }
        }
    }

    /// Has the actors in `range` try their parked inputs again.
    pub(super) fn retry_parked(&mut self, range: Range) {
        for (id, _) in self.actors.agenda.parked(range).collect::<Vec<_>>() {
            self.retry_parked_of(id);
        }
    }

    /// Changes an actor's quarantine. What the old one kept from running is tried again.
    pub(crate) fn set_quarantine(&mut self, actor: &Address, quarantine: Option<Quarantine>) {
        if self.setup.quarantined.contains_key(actor) {
            self.retry_parked_of(self.setup.key.id_of(actor));
        }
        self.change_setup(|setup| setup.set_quarantine(actor, quarantine));
    }

    /// Changes what is closed. If anything opens, all that was kept from running is tried again.
    pub(crate) fn set_closures(&mut self, all: Vec<Closure>) {
        if self.setup.closures.iter().any(|it| !all.contains(it)) {
            self.retry_all();
        }
        self.change_setup(|setup| setup.closures = all);
    }

    /// Tries all parked inputs again, and all effects that are held back.
    pub(crate) fn retry_all(&mut self) {
        self.retry_parked(Range::ALL);
        let waits = |slot: &Slot| slot.holds_back_effects || slot.state() == State::Visited;
        let waiting = self.actors.within(Range::ALL).filter(|(_, slot)| waits(slot));
        for id in waiting.map(|(id, _)| id).collect::<Vec<_>>() {
            self.retry_parked_of(id);
        }
    }

    /// An actor that is with a worker may be parking an input just now, so it isn't asked whether
    /// it has any.
    fn retry_parked_of(&mut self, id: ActorId) {
        if let Some(slot) = self.actors.get_mut(id) {
            slot.chores.retry = true;
            slot.chores.resend |= std::mem::take(&mut slot.holds_back_effects);
        } else if self.actors.agenda.parked(Range::only(id)).next().is_none() {
            return;
        }
        self.ring(id);
    }
}

/// Sends refusals once a commit has proved that this node still owns their actor. A deposed node
/// knows nothing of newer sessions, and the objects that it points to may have been deleted.
fn refuse(cx: &mut Context, log: &mut Journal, mut refusals: Vec<Outgoing>) {
    if !refusals.is_empty() {
        let proof = log.next_batch();
        log.hold(cx, proof, &mut refusals);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use decant_wire::Message;

    use super::*;
    use crate::api::config::{Config, Identity};
    use crate::api::game::NoGame;
    use crate::api::tuning::log::UNCOMMITTED_BYTES;
    use crate::ids::{Generation, Life, NodeId, StreamId};
    use crate::mail::{Content, Letter};
    use crate::time::{Now, WallTime};

    fn gift(to: Address, made_at: WallTime) -> Mail {
        let message = Message { name: "gift".into(), body: Default::default() };
        let letter = Letter {
            from: "hero/ann".parse().unwrap(),
            stream: StreamId(1),
            seq: 1,
            acked: 0,
            content: Content::Tell(message, Life::default()),
            originator: Default::default(),
            salvaged_from: None,
            repetition: Default::default(),
            may_not_create: false,
        };
        Mail::Letter { to, letter, is_probe: false, made_at: Some(made_at) }
    }

    #[test]
    fn a_copy_of_a_letter_grows_old_though_no_pong_brings_its_writers_time() {
        let mut now = Now { instant: Instant(1), wall: WallTime(1) };
        let cx = &mut Context::new(Config::default(), Identity::for_test(NodeId(1)), 0, now);
        let (mut host, log) = (
            Host::new(crate::host::first_setup(cx, Arc::new(NoGame)).into(), Default::default()),
            &mut Journal::default(),
        );
        cx.clock.set(now.wall);
        let timeout = cx.config.session_timeout;
        let mail = gift("hero/bob".parse().unwrap(), now.wall + timeout * 5);
        let copy = Envelope { to: ActorId(1), via: NodeId(2), generation: Generation(1), mail };
        let may_open_a_stream = [(); 2].map(|()| {
            let mail = host.receive(cx, log, copy.clone()).unwrap().mail;
            cx.clock.begin_pass(now);
            now = Now { instant: now.instant + timeout, wall: now.wall + timeout };
            cx.clock.begin_pass(now);
            matches!(mail, Mail::Letter { made_at: Some(_), .. })
        });
        assert_eq!(may_open_a_stream, [true, false]);
    }

    #[test]
    fn a_log_that_cannot_commit_takes_no_new_actors_once_it_is_full() {
        let now = Now { instant: Instant(1), wall: WallTime(0) };
        let cx = &mut Context::new(Config::default(), Identity::for_test(NodeId(1)), 0, now);
        let (mut host, log) = (
            Host::new(crate::host::first_setup(cx, Arc::new(NoGame)).into(), Default::default()),
            &mut Journal::default(),
        );
        let name = "x".repeat(100);
        let is_made = |number: &usize| {
            let to = format!("hero/{name}{number}").parse().unwrap();
            let (id, mail) = (host.setup.key.id_of(&to), gift(to, cx.clock.time()));
            host.bring_in(
                cx,
                log,
                &Envelope { to: id, via: NodeId(2), generation: Generation(1), mail },
            )
        };
        let too_many = UNCOMMITTED_BYTES / name.len();
        let made = (0..too_many).take_while(is_made).count();
        assert!((1000..too_many).contains(&made), "{made} were made");
    }
}
