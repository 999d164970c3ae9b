//! Delivers mail to an actor's slot, and wakes or creates the actor if it has none.

use decant_wire::Address;

use super::Host;
use super::shard::Shard;
use super::slot::{Slot, Status};
use crate::actor::{Actor, expired};
use crate::context::Context;
use crate::encoding::Rope;
use crate::ids::ActorId;
use crate::log::{Log, Payload, Piece};
use crate::mail::{Envelope, Mail, Outgoing, SessionMail};
use crate::stored::{Image, Wake};

impl Host {
    /// Takes mail in, or gives it back if its shard isn't here.
    pub(crate) fn receive(
        &mut self,
        cx: &mut Context,
        log: &mut Log,
        envelope: Envelope,
    ) -> Option<Envelope> {
        let id = envelope.to;
        let Some(shard) = self.shards.of(id) else { return Some(envelope) };
        if !shard.takes_turns() {
            return shard.queue(cx, envelope);
        }
        if self.slots.get(id).is_none() && !self.bring_in(cx, log, &envelope) {
            return None;
        }
        let slot = self.slots.get_mut(id)?;
        if slot.status == Status::Lost {
            self.refuse_for_lost(cx, log, &envelope);
        } else {
            if !slot.image.is_loaded() {
                self.fetcher.hurry(id);
            }
            slot.mail.push_within(cx.config.tuning.credit.mailbox_bytes, envelope);
            self.make_ready(id);
        }
        None
    }

    /// Wakes or makes the actor that mail is for. Returns whether it has a slot now.
    fn bring_in(&mut self, cx: &mut Context, log: &mut Log, envelope: &Envelope) -> bool {
        let id = envelope.to;
        // A sleeper has no open session, unless it was awake when it was stored.
        let is_in_vain = matches!(envelope.mail, Mail::Session(.., SessionMail::Inquire))
            && self.catalog.get(id).is_none_or(|place| place.wake != Wake::Now);
        match &envelope.mail {
            // An actor that waits for either of these neither sleeps nor ends, so this mail is
            // stale.
            Mail::LettersRan { .. } | Mail::EffectDone { .. } => return false,
            _ if !is_in_vain && self.wake(id) => {}
            Mail::Join { actor: address, .. } | Mail::Letter { to: address, .. } => {
                if let Some(refusal) = self.new_actors.refusal(cx, envelope) {
                    // A node that has lost the shard doesn't know of newer actors. So the refusal
                    // waits for a commit, which proves that this node still owns it.
                    let proof = log.next_batch();
                    log.hold(cx, proof, &mut vec![refusal]);
                    return false;
                }
                self.create(log, id, address.clone());
            }
            Mail::Session(..) => {
                refuse(cx, log, envelope.refusal(0, expired()).into_iter().collect());
                return false;
            }
        }
        true
    }

    fn create(&mut self, log: &mut Log, id: ActorId, address: Address) {
        let (actor, snapshot) = Actor::new(address);
        let image = snapshot.encode(Rope::default()).joined();
        let last_batch = log.append(&Piece::whole(id, Payload::Image, &image));
        self.add_slot(
            id,
            Slot { actor: Some(Box::new(actor)), last_batch, ..Slot::new(Image::new(snapshot)) },
        );
        self.tombstones.insert(id);
        if let Some(copier) = self.shards.of(id).and_then(Shard::copier_mut) {
            copier.follow(id, &[]);
        }
    }
}

/// Sends refusals once a commit has proved that this node still owns their actor. A deposed node
/// knows nothing of newer sessions, and the objects that it points to may have been deleted.
pub(super) fn refuse(cx: &mut Context, log: &mut Log, mut refusals: Vec<Outgoing>) {
    if !refusals.is_empty() {
        let proof = log.next_batch();
        log.hold(cx, proof, &mut refusals);
    }
}
