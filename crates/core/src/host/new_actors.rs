//! The limits on the actors that one subject's joins, and a player's calls, may create, and on those of one group.
//!
//! The owner of the actor applies them, since only the owner knows that an address is new. So the first
//! holds for each node, however many gateways the subject goes through.

use std::time::Duration;

use decant_wire::{Code, Failure};

use super::Host;
use super::rates::Players;
use crate::api::access::{Rate, Refused, SubjectId};
use crate::api::calls::DEDUPLICATOR;
use crate::api::game::{Call, Game, Sender};
use crate::api::operator::Notice;
use crate::api::tuning::limits::{MAX_GROUP, MAX_GROUP_WITH_TOMBSTONES};
use crate::context::Context;
use crate::ids::{ActorId, Range};
use crate::mail::{Content, Envelope, Mail, Outgoing};

impl Players {
    /// Counts mail that would create an actor. Returns the answer to its sender if it may not.
    pub(super) fn refusal_to_create(
        &self,
        cx: &mut Context,
        envelope: &Envelope,
    ) -> Option<Outgoing> {
        let Mail::Join { client, .. } = &envelope.mail else { return None };
        match self.try_count(cx, &client.subject, client.backend) {
            true => None,
            false => {
                let amount = cx.config.access.of(client.backend).new_actors_per_hour;
                let reason = format!("a subject may create {amount} actors an hour on one node");
                envelope.refusal(0, Failure::new(Code::Limited, reason))
            }
        }
    }

    /// Counts a player's call that would create its actor. Only a turn can refuse a letter, so it is marked.
    pub(super) fn count_call(&self, cx: &mut Context, game: &dyn Game, mail: &mut Mail) {
        if let Mail::Letter { letter, to, .. } = mail
            && letter.from.kind() == DEDUPLICATOR
            && to.kind() != DEDUPLICATOR
            && let (Content::Ask { message, .. }, Some(player)) =
                (&letter.content, letter.originator.player())
            && game.creates(
                to,
                Call::Message { from: Sender::Actor(&letter.from), message, ask: true },
            )
        {
            letter.may_not_create = !self.try_count(cx, player, false);
        }
    }

    fn try_count(&self, cx: &mut Context, subject: &str, is_backend: bool) -> bool {
        let amount = cx.config.access.of(is_backend).new_actors_per_hour;
        let rate = Rate { amount, per: Duration::from_secs(3600) };
        let subject = SubjectId::of(subject);
        let has_room =
            self.lot_of(cx, subject).new_actors.try_take(subject, 1, rate, cx.now.instant);
        if !has_room {
            cx.notice(Notice::Refused(Refused::NewActors));
        }
        has_room
    }
}

impl Host {
    /// Whether this actor's group has no room for one more. Those that are in a visit may be starting, and count.
    pub(super) fn is_group_full(&self, id: ActorId) -> bool {
        let (actors, group) = (&self.actors, Range::group(id));
        let awake = actors.ids(group).take(MAX_GROUP_WITH_TOMBSTONES).count();
        let stored = self.storage.catalog().count(group);
        if awake + stored <= MAX_GROUP || awake.max(stored) >= MAX_GROUP_WITH_TOMBSTONES {
            return awake + stored > MAX_GROUP;
        }
        let rests = |it: &&ActorId| actors.get(**it).is_some_and(|it| !it.state().is_in_a_visit());
        let ended = actors.tombstones().range(group.ids()).filter(rests).count() as u64;
        self.count_in(group) >= MAX_GROUP as u64 + ended + actors.agenda.sleeping_tombstones(group)
    }
}
