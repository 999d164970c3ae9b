//! The limits on the actors that one subject's joins, and a player's calls, may create, and on those of one group.
//!
//! The owner of the actor applies them, since only the owner knows that an address is new. So the first
//! holds for each node, however many gateways the subject goes through.

use std::time::Duration;

use decant_wire::{Code, Failure};

use super::Host;
use super::actors::{GroupSize, Obstacle};
use super::rates::Players;
use crate::api::access::{Rate, Refused, SubjectId};
use crate::api::calls::DEDUPLICATOR;
use crate::api::game::{Call, Game, Sender};
use crate::api::operator::Notice;
use crate::api::tuning::limits::MAX_GROUP;
use crate::context::Context;
use crate::ids::{self, ActorId, Range};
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
    /// The size of this actor's group, if the actor may start and the group may be near its limit.
    pub(super) fn size_of_group(&mut self, id: ActorId) -> Option<GroupSize> {
        self.actors.get(id).filter(|it| it.lives() != Some(true) && self.shards.runs(id))?;
        if let Some(size) = self.actors.group_sizes.of(id) {
            return Some(size);
        }
        let (actors, group) = (&mut self.actors, Range::group(id));
        let rows = self.storage.catalog().count(group);
        if actors.ids(group).take(MAX_GROUP + 1).count() + rows <= MAX_GROUP {
            return None;
        }
        let mut size = GroupSize::default();
        size.living = rows as i64 - actors.agenda.sleeping_tombstones(group) as i64;
        for (_, slot) in actors.within(group) {
            size.living -= i64::from(slot.is_in_catalog);
            size.add(slot.existence(), 1);
        }
        actors.group_sizes.follow(id, size);
        Some(size)
    }

    /// Lets as many tombstones have their visits as can be told whether their groups are full.
    pub(super) fn unblock_groups(&mut self) {
        let mut left = Some(Range::ALL);
        while let Some(id) = left.and_then(|it| self.actors.blocked_in(Obstacle::Group, it).next())
        {
            let (group, most) =
                (Range::group(id), self.size_of_group(id).map_or(usize::MAX, GroupSize::answers));
            let next = Vec::from_iter(self.actors.blocked_in(Obstacle::Group, group).take(most));
            next.into_iter().for_each(|id| self.actors.make_ready(id));
            left = ids::after(Range::ALL, Some(group.last));
        }
    }
}
