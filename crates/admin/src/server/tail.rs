//! Follows one actor's turns, whichever nodes run them.

use std::{
    collections::HashMap,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    sync::{Mutex, PoisonError},
    time::Duration,
};

use decant_core::{
    api::operator::{MemberStatus, Refusal, Standing},
    ids::NodeId,
};
use decant_wire::Address;
use futures_util::{StreamExt, stream};
use tokio::time::Instant;

use super::node::{Answer, Node};
use crate::turns::{TailRequest, WATCH_TIME};
use crate::{ClientError, Tail, TurnLine};

const ANSWER_TIME: Duration = Duration::from_secs(1);
const ASKED_AT_ONCE: usize = 64;

/// For each actor that is followed through this node: when all members were last asked, and who they were.
#[derive(Default)]
pub(super) struct Followed(Mutex<HashMap<Address, (Instant, Vec<NodeId>)>>);

impl Followed {
    /// Whether some member may not be watching the actor for much longer, or not at all.
    fn renew_if_due(&self, actor: &Address, members: &[MemberStatus]) -> bool {
        let mut all = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        all.retain(|_, (asked_at, _)| asked_at.elapsed() < WATCH_TIME / 3);
        let ids = Vec::from_iter(members.iter().map(|it| it.identity.id));
        let is_due = all.get(actor).is_none_or(|(_, asked)| *asked != ids);
        if is_due {
            all.insert(actor.clone(), (Instant::now(), ids));
        }
        is_due
    }
}

impl Node {
    /// Asks only the owner, unless the actor has moved since the cursor or the watches need renewing.
    pub(super) async fn tail(&self, request: TailRequest) -> Answer<Tail> {
        self.metrics.turns.tails.read(&TailRequest { after: None, ..request.clone() })?;
        let owner = self.locate(vec![request.actor.clone()]).await?.pop();
        let owner = owner.ok_or(ClientError::from(Refusal::NotReady))?;
        let mut members = self.cluster().await?.members;
        members.retain(|it| it.standing != Standing::Dead);
        let ids = Vec::from_iter(members.iter().map(|it| it.identity.id));
        let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(ids) as u32;
        let has_stayed = request.after.is_some_and(|it| it.generation >= owner.generation);
        if !self.followed.renew_if_due(&request.actor, &members) && has_stayed {
            members.retain(|it| it.identity.name == owner.node);
        }

        let asking = Vec::from_iter(members.iter().map(|it| self.turns_at(it, &request)));
        let mut answers = stream::iter(asking).buffer_unordered(ASKED_AT_ONCE);
        let (mut turns, mut missing) = (Vec::new(), Vec::new());
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(more) => turns.extend(more),
                Err(name) => missing.push(name),
            }
        }
        missing.sort();
        Ok(Tail::join((owner.node, owner.generation), request.after, turns, missing)
            .among(hash, request.after))
    }

    /// An `Err` has the member's name.
    async fn turns_at(
        &self,
        MemberStatus { identity, .. }: &MemberStatus,
        request: &TailRequest,
    ) -> Result<Vec<TurnLine>, String> {
        let turns = if self.name().await.is_ok_and(|me| me == identity.name) {
            self.metrics.turns.tails.read(request)
        } else {
            let peer = self.peers.at(&identity.admin_address).with_timeout(ANSWER_TIME);
            peer.own_turns(request).await
        };
        turns.map_err(|_| identity.name.clone())
    }
}
