//! What all of a node's actors may hold together, of mail that waits for their turns, of letters
//! that they have written, and of work that lingers: parked inputs, and players' timers and effects.
//!
//! Each is a [`Pool`]. A message or a letter that finds no room is dropped here, waits at its sender,
//! and is called back. A letter that has been written can't be dropped, so its handler is told
//! instead that the receiver is backlogged.
//!
//! No turn waits for room, and an acknowledgement needs none. So every mailbox empties by itself, and
//! two full nodes can't block each other.

use std::collections::VecDeque;

use super::Actors;
use super::laggards::{Backlogs, Laggards};
use super::slot::Slot;
use crate::actor::{Backlog, LetterRoom, WaitingLine};
use crate::api::tuning::credit::{
    Credit as Tuning, LETTER_BACKLOGS_PER_NODE, LINGERING_BYTES, LINGERING_POOL_BYTES,
    MAIL_PARTS_TO_NARROW, MAILBOX_INPUTS,
};
use crate::context::Context;
use crate::host::shard::Shards;
use crate::host::{Commons, Journal};
use crate::ids::{ActorId, Range, StreamId};
use crate::mail::{Envelope, Expiry, Mail, Numbered, Origin, Outgoing, SessionMail};
use crate::pool::Pool;

/// A clone is the same pools, for another host.
#[derive(Clone, Default)]
pub(in crate::host) struct Pools {
    mail: Pool,
    letters: Pool,
    lingering: Pool,
}

#[derive(Default)]
pub(super) struct Credit {
    pools: Pools,
    laggards: Laggards,
    /// All mail that waits for this host's turns, with what the allowances cover.
    all_mail: Pool,
    /// The actors that have turned senders away, which each tick looks at.
    listed: VecDeque<ActorId>,
}

/// One actor's use of credit.
#[derive(Default)]
pub(super) struct Account {
    /// What waits for its turns, in its slot and its mailbox together.
    held: [usize; Backlog::ALL.len()],
    drawn: Drawn,
    /// The sessions and streams whose mail counts as postponed.
    postponed: Box<[Origin]>,
    /// Present while the actor is listed.
    lines: Option<Box<[WaitingLine<Call>; Backlog::ALL.len()]>>,
}

/// What an actor has drawn from each pool.
#[derive(Default)]
struct Drawn {
    mail: usize,
    all_mail: usize,
    letters: usize,
    by_receiver: Backlogs,
    lingering: usize,
}

#[derive(Clone)]
enum Call {
    /// The actor's answer to this has a gateway send again.
    Inquiry(Box<Envelope>),
    Writer(ActorId, StreamId),
}

fn mail_pool_bytes(cx: &Context) -> usize {
    cx.config.pool_bytes(cx.config.tuning.credit.mail_pool_bytes)
}

fn letter_pool_bytes(cx: &Context) -> usize {
    cx.config.pool_bytes(cx.config.letter_backlog_bytes.saturating_mul(LETTER_BACKLOGS_PER_NODE))
}

impl crate::host::Host {
    /// Whether so much mail waits for turns that the gateways should [send less](crate::gateway::flight).
    pub(crate) fn holds_much_mail(&self, cx: &Context) -> bool {
        let bytes = self.actors.mail_bytes() + self.actors.shares.mail.elsewhere() as usize;
        bytes >= mail_pool_bytes(cx) / MAIL_PARTS_TO_NARROW
    }
}

impl Credit {
    pub(super) fn sharing(Commons { pools, laggards, .. }: &Commons) -> Self {
        Self { pools: pools.clone(), laggards: laggards.clone(), ..Self::default() }
    }

    /// Whether the actor has room for this mail. If not, its sender is called back later.
    fn admits(&mut self, cx: &Context, slot: &mut Slot, envelope: &Envelope) -> bool {
        let Some(message) = envelope.numbered() else { return true };
        let (tuning, account) = (&cx.config.tuning.credit, &mut slot.account);
        let backlog = account.backlog_of(message) as usize;
        let held = account.held[backlog];
        let line = account.lines.as_ref().map(|lines| &lines[backlog]);
        let is_called = line.is_some_and(|it| it.has_room_for(message));
        // The rest of a resent backlog would take the last room from those who were called for it.
        let is_of_use = !line.is_some_and(|it| it.awaits_one_before(message));
        // What waits for the object store may stay for long, and would keep large mail from the rest.
        let is_next = is_called || (held == 0 && is_of_use && slot.image.is_loaded());
        // Small mail takes several times its weight, and each visit's list is grown anew by doubling.
        let list = slot.mail.envelopes();
        let is_list_short =
            list.len() < MAILBOX_INPUTS / 2 && size_of_val(list) <= tuning.mailbox_bytes;
        let admits = (is_list_short && held + message.weight <= self.room(cx))
            || (is_next && self.pools.mail.may_be_overdrawn(mail_pool_bytes(cx)));
        if admits {
            account.lines.iter_mut().for_each(|it| it[backlog].let_in(message));
            account.held[backlog] += message.weight;
            self.draw_mail(tuning, account);
        } else {
            self.turn_away(cx, account, envelope);
        }
        admits
    }

    fn turn_away(&mut self, cx: &Context, account: &mut Account, envelope: &Envelope) {
        let Some(message) = envelope.numbered() else { return };
        let backlog = account.backlog_of(message) as usize;
        self.listed.extend(account.lines.is_none().then_some(envelope.to));
        let line = &mut account.lines.get_or_insert_default()[backlog];
        line.turn_away(message, Call::to(cx, envelope));
        if matches!(envelope.mail, Mail::Letter { is_probe: true, .. }) {
            line.call_again(message.origin);
        }
    }

    /// How much one actor may hold of each backlog.
    fn room(&self, cx: &Context) -> usize {
        cx.config.tuning.credit.allowance_bytes + self.pools.mail.free(mail_pool_bytes(cx))
    }

    fn draw_mail(&mut self, tuning: &Tuning, account: &mut Account) {
        let beyond = account.held.iter().map(|it| it.saturating_sub(tuning.allowance_bytes));
        self.pools.mail.draw(&mut account.drawn.mail, beyond.sum());
        self.all_mail.draw(&mut account.drawn.all_mail, account.held.iter().sum());
    }

    /// Gives back all that a lost or departed actor has drawn. Those whom it has turned away go on waiting.
    pub(super) fn suspend(&mut self, account: &mut Account) {
        let lines = account.lines.take();
        self.close(account);
        account.lines = lines;
    }

    /// Gives back all that an actor has drawn.
    pub(super) fn close(&mut self, account: &mut Account) {
        self.pools.mail.draw(&mut account.drawn.mail, 0);
        self.all_mail.draw(&mut account.drawn.all_mail, 0);
        self.pools.letters.draw(&mut account.drawn.letters, 0);
        self.laggards.count(&mut account.drawn.by_receiver, Backlogs::default());
        self.pools.lingering.draw(&mut account.drawn.lingering, 0);

        *account = Account::default();
    }

    /// Counts anew what an actor holds, after a visit.
    pub(super) fn count(&mut self, cx: &Context, slot: &mut Slot) {
        let tuning = &cx.config.tuning.credit;
        let (Some(actor), account) = (&slot.actor, &mut slot.account) else { return };
        account.postponed = actor.postponed_origins().collect();
        account.held = Backlog::ALL.map(|it| actor.backlog_bytes(it));
        for message in slot.mail.envelopes().iter().filter_map(Envelope::numbered) {
            account.held[account.backlog_of(message) as usize] += message.weight;
        }
        self.draw_mail(tuning, account);
        let beyond = actor.letter_backlog_bytes().saturating_sub(tuning.allowance_bytes);
        self.pools.letters.draw(&mut account.drawn.letters, beyond);
        self.laggards.share = letter_pool_bytes(cx) / LETTER_BACKLOGS_PER_NODE;
        self.laggards.count(&mut account.drawn.by_receiver, actor.letter_backlogs().collect());
        let lingering = actor.lingering_bytes().saturating_sub(tuning.allowance_bytes);
        self.pools.lingering.draw(&mut account.drawn.lingering, lingering);
    }

    /// Calls back those for whom the actor has room now. Returns its outputs for that.
    fn call_back(&self, cx: &Context, slot: &mut Slot) -> Vec<Outgoing> {
        let (tuning, mut outputs) = (&cx.config.tuning.credit, Vec::new());
        let Some((actor, lines)) = slot.actor.as_mut().zip(slot.account.lines.as_mut()) else {
            return outputs;
        };
        if actor.halt().is_some() {
            // It would drop what they send.
            return outputs;
        }
        let room = self.room(cx);
        let half = room.min(tuning.mailbox_bytes) / 2;
        for (line, held) in lines.iter_mut().zip(slot.account.held).filter(|it| it.1 <= half) {
            let may_overdraw = self.pools.mail.may_be_overdrawn(mail_pool_bytes(cx));
            let offer = (half.max(1), if may_overdraw { usize::MAX } else { room - held });
            for call in line.call(offer, cx.now.instant, |it| actor.awaited_since(it)) {
                match call {
                    Call::Inquiry(envelope) => slot.mail.push(*envelope),
                    Call::Writer(writer, stream) => {
                        actor.call_back_writer(
                            cx.view.address_key(),
                            (writer, stream),
                            &mut outputs,
                        );
                    }
                }
            }
        }
        outputs
    }
}

impl Account {
    pub(super) fn has_turned_away(&self) -> bool {
        self.lines.is_some()
    }

    fn backlog_of(&self, message: Numbered) -> Backlog {
        match message.origin {
            origin if self.postponed.binary_search(&origin).is_ok() => Backlog::Postponed,
            Origin::Stream(_) => Backlog::Letters,
            Origin::Session(_) => Backlog::Messages,
        }
    }
}

impl Call {
    fn to(cx: &Context, envelope: &Envelope) -> Self {
        match envelope.mail {
            Mail::Letter { ref letter, .. } => {
                Self::Writer(cx.view.id_of(&letter.from), letter.stream)
            }
            Mail::Session(session, binding, _) => {
                let mail = Mail::Session(session, binding, SessionMail::Inquire(Expiry::Final));
                Self::Inquiry(Box::new(Envelope { mail, ..*envelope }))
            }
            _ => unreachable!("only numbered mail is turned away"),
        }
    }
}

impl Actors {
    pub(in crate::host) fn mail_bytes(&self) -> usize {
        self.credit.all_mail.drawn()
    }

    /// Gives an actor mail, if it has room for that, and has it visited.
    pub(in crate::host) fn deliver(&mut self, cx: &Context, envelope: Envelope) {
        let id = envelope.to;
        let Some(slot) = self.by_id.get_mut(&id) else { return };
        let becomes_urgent = !slot.is_urgent && envelope.mail.is_for_a_client();
        if matches!(envelope.mail, Mail::Letter { .. }) && self.stopped.contains_key(&id) {
            // The actor would drop it, and its writer wouldn't hear when that goes on.
            self.credit.turn_away(cx, &mut slot.account, &envelope);
        } else if self.credit.admits(cx, slot, &envelope) {
            slot.mail.make_room(|| self.spare.mail());
            slot.mail.push(envelope);
        }
        if becomes_urgent {
            self.make_urgent(id);
        }
        self.make_ready(id);
    }

    /// Counts anew what an actor holds, which has changed without a visit.
    pub(in crate::host) fn recount(&mut self, cx: &Context, id: ActorId) -> &Slot {
        let slot = self.by_id.get_mut(&id).expect("it is awake");
        self.credit.count(cx, slot);
        slot
    }

    /// Gives back what the actors of a shard have drawn, once its target runs them. Their copies here never
    /// empty their mailboxes, and stay for as long as the directory is late.
    pub(in crate::host) fn return_credit(&mut self, range: Range) {
        for id in Vec::from_iter(self.ids(range)) {
            self.credit.suspend(&mut self.by_id.get_mut(&id).expect("it was just listed").account);
        }
    }

    /// How much of an actor's letters one receiver may leave unacknowledged.
    pub(in crate::host) fn room_for_letters(&self, cx: &Context) -> LetterRoom {
        let (Credit { pools: Pools { letters, .. }, laggards, .. }, most) =
            (&self.credit, cx.config.letter_backlog_bytes);
        let (pool, (laggards, excess_bytes)) = (letter_pool_bytes(cx), laggards.all());
        let [least, usual] = [pool, pool.saturating_add(excess_bytes)].map(|pool| {
            (cx.config.tuning.credit.allowance_bytes + letters.free(pool)).max(1).min(most)
        });
        LetterRoom { usual, least, laggards }
    }

    /// How much lingering work an actor may have.
    pub(in crate::host) fn room_to_linger(&self, cx: &Context) -> usize {
        self.credit
            .pools
            .lingering
            .free(cx.config.pool_bytes(LINGERING_POOL_BYTES))
            .clamp(LINGERING_BYTES.0, LINGERING_BYTES.1)
    }

    /// Calls back those who wait for room that other actors have made. A different actor goes first
    /// each time.
    pub(in crate::host) fn renew_credit(
        &mut self,
        cx: &mut Context,
        log: &mut Journal,
        shards: &Shards,
    ) {
        let mut listed = std::mem::take(&mut self.credit.listed);
        listed.retain(|&id| {
            self.call_back(cx, log, shards, id);
            self.look_ahead(shards, id);
            let Some(Slot { account, .. }) = self.get_mut(id) else { return false };
            account.lines.take_if(|lines| lines.iter().all(WaitingLine::is_empty));
            account.has_turned_away()
        });
        listed.rotate_left(listed.len().min(1));
        self.credit.listed = listed;
    }

    /// Calls back those whom this actor has turned away, as far as it has room now.
    pub(in crate::host) fn call_back(
        &mut self,
        cx: &mut Context,
        log: &mut Journal,
        shards: &Shards,
        id: ActorId,
    ) {
        if let Some(slot) = self.by_id.get_mut(&id).filter(|it| it.account.has_turned_away())
            && let Some(shard) = shards.get(id).filter(|shard| shard.takes_turns())
        {
            let mut outputs = self.credit.call_back(cx, slot);
            shard.send(cx, log, slot.last_batch, &mut outputs);
        }
    }
}

#[cfg(test)]
mod tests {
    use decant_wire::{Address, Message};

    use super::*;
    use crate::actor::Actor;
    use crate::api::config::{Config, Identity};
    use crate::ids::{Generation, Life, NodeId};
    use crate::log::ChunkNumber;
    use crate::mail::{Content, Letter};
    use crate::time::{Instant, Now, WallTime};

    /// The first call may have gone to the writer's former owner.
    #[test]
    fn a_writer_that_probes_after_its_call_is_called_again() {
        let mut config = Config::default();
        (config.tuning.credit.allowance_bytes, config.tuning.credit.mail_pool_bytes) = (0, 1);
        let now = Now { instant: Instant(1), wall: WallTime(0) };
        let cx = &Context::new(config, Identity::for_test(NodeId(1)), 0, now);
        let to: Address = "hero/bob".parse().unwrap();
        let (actor, snapshot) = Actor::new(to.clone());
        let (mut credit, slot) =
            (Credit::default(), &mut Slot::newborn(actor, snapshot, ChunkNumber(0)));
        let mut is_called_after = |seq, is_probe| {
            let message = Message { name: "gift".into(), body: Default::default() };
            let letter = Letter {
                from: "hero/ann".parse().unwrap(),
                stream: StreamId(1),
                seq,
                acked: 0,
                content: Content::Tell(message, Life::default()),
                originator: Default::default(),
                salvaged_from: None,
                repetition: Default::default(),
                may_not_create: false,
            };
            let (mail, others) =
                (Mail::Letter { to: to.clone(), letter, is_probe, made_at: None }, &mut 0);
            let envelope =
                Envelope { to: ActorId(1), via: NodeId(2), generation: Generation(1), mail };
            credit.pools.mail.draw(others, 1000);
            assert!(!credit.admits(cx, slot, &envelope));
            credit.pools.mail.draw(others, 0);
            !credit.call_back(cx, slot).is_empty()
        };
        let letters = [(1, false), (2, false), (2, true)];
        assert_eq!(
            letters.map(|(seq, is_probe)| is_called_after(seq, is_probe)),
            [true, false, true]
        );
    }
}
