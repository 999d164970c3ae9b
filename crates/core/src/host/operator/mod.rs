//! An operator's commands about single actors: `looks` at them, and `treatments` that change them.
//!
//! A reply waits until the log's next batch is committed. So it reports only committed state, and a
//! node that has lost an actor can't answer for it.

mod looks;
mod treatments;

use decant_wire::Address;

use self::looks::Look;
use self::treatments::Treatment;
use super::actors::{Obstacle, Slot, State};
use super::{Gate, Host};
use crate::api::operator::{Refusal, Reply, Ticket};
use crate::api::tuning::operator::ACTOR_COMMAND_TIMEOUT;
use crate::api::work::Quarantine;
use crate::context::Context;
use crate::driver::Action;
use crate::host::{HostReport, Journal};
use crate::ids::ActorId;
use crate::log::ChunkNumber;
use crate::time::Instant;

type Outcome = Result<Reply, Refusal>;

/// The commands under way.
#[derive(Default)]
pub(super) struct Commands {
    looks: Vec<Look>,
    treatments: Vec<Treatment>,
    /// Each with the batch that it waits for, and for how long it does.
    replies: Vec<(ChunkNumber, Instant, Ticket, Outcome)>,
}

impl Commands {
    fn reply(&mut self, cx: &mut Context, log: &mut Journal, ticket: Ticket, outcome: Outcome) {
        if matches!(outcome, Err(Refusal::NotOwner(_) | Refusal::TimedOut(_))) || !log.is_open() {
            return cx.act(Action::Reply(ticket, outcome));
        }
        self.replies.push((log.next_batch(), cx.after(ACTOR_COMMAND_TIMEOUT / 3), ticket, outcome));
    }
}

impl Host {
    pub(super) fn advance_commands(&mut self, cx: &mut Context, log: &mut Journal) {
        self.advance_treatments(cx, log);
        self.advance_looks(cx, log);
        let now = cx.now.instant;
        let due = self.commands.replies.extract_if(.., |it| log.has_committed(it.0) || it.1 <= now);
        for (batch, _, ticket, outcome) in due {
            let why = "the node's log doesn't commit; a change may still take effect";
            let late = || Err(Refusal::TimedOut(why.into()));
            cx.act(Action::Reply(ticket, if log.has_committed(batch) { outcome } else { late() }));
        }
    }

    /// Whether the actor's shard runs here. If that is only in doubt, a move will soon decide it.
    fn runs_here(&self, cx: &Context, id: ActorId) -> Result<bool, Refusal> {
        let shard = self.shards.get(id).filter(|shard| !matches!(shard.gate(), Gate::Handed));
        let owner = cx.routes.get(id).map(|route| route.owner).filter(|it| *it != cx.me.id);
        match (shard, owner) {
            (None, Some(owner)) => Err(Refusal::NotOwner(cx.view.name(owner))),
            _ => Ok(self.shards.runs(id)),
        }
    }

    fn has(&self, id: ActorId) -> bool {
        self.actors.get(id).is_some() || self.storage.catalog().contains(id)
    }

    pub(super) fn ended_lives(&self) -> impl Iterator<Item = (&Address, &Quarantine)> {
        self.setup.quarantined.iter().filter(|(actor, it)| self.has_ended(actor, it))
    }

    /// A quarantine that names a player stays until it is lifted, since all nodes count it towards that player's bar.
    pub(crate) fn report_ended_lives(&self, cx: &Context, log: &mut Journal) {
        let ended = self.ended_lives().filter(|(_, it)| it.player().is_none());
        let ended =
            Vec::from_iter(ended.filter_map(|(actor, it)| Some((actor.clone(), it.life()?))));
        if !ended.is_empty() && log.has_lease(cx) {
            log.report_at_commit(HostReport::LivesEnded(ended));
        }
    }

    /// Whether the life that a quarantine names is known here to have ended. That of a sleeper shows when it wakes.
    fn has_ended(&self, actor: &Address, quarantine: &Quarantine) -> bool {
        let Some(life) = quarantine.life() else { return false };
        let id = self.setup.key.id_of(actor);
        let present = self.actors.get(id).and_then(|slot| slot.actor.as_ref());
        self.shards.runs(id) && present.map_or(!self.has(id), |it| it.life() != life)
    }

    /// Why a command about this actor has taken too long.
    fn delay(&self, id: ActorId) -> Refusal {
        let why = match self.actors.get(id).map(Slot::state) {
            _ if !self.shards.is_at_home(id) => Obstacle::Move.to_string(),
            Some(State::Blocked(obstacle)) => obstacle.to_string(),
            Some(_) => "the actor is busy".into(),
            None => Obstacle::Fetching.to_string(),
        };
        Refusal::TimedOut(format!("{why}; see `decant status`, and try again"))
    }
}
