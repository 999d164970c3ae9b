//! An actor's sessions by their ids.
//!
//! A closed session is remembered for minutes, so a busy hub has many more of those than open ones. Once nothing
//! is kept for its client, a closed session has *departed*, and only a sweep or a snapshot walks over it.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Index;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::session::Session;
use crate::api::access::SubjectId;
use crate::ids::SessionId;

type Map = BTreeMap<SessionId, Box<Session>>;

/// It is stored as one map.
#[derive(Debug, Default)]
pub(in crate::actor) struct SessionTable {
    /// Every open session is here, and so is each closed one that has deliveries or asks.
    current: Map,
    departed: Map,
    /// The current sessions by their subjects. Only an actor with many sessions needs this.
    by_subject: OnceCell<BTreeSet<(SubjectId, SessionId)>>,
}

fn index_key(id: SessionId, session: &Session) -> (SubjectId, SessionId) {
    (SubjectId::of(&session.client.subject), id)
}

impl SessionTable {
    pub(in crate::actor) fn len(&self) -> usize {
        self.current.len() + self.departed.len()
    }

    pub(in crate::actor) fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub(in crate::actor) fn get(&self, id: &SessionId) -> Option<&Session> {
        self.current.get(id).or_else(|| self.departed.get(id)).map(Box::as_ref)
    }

    pub(in crate::actor) fn get_mut(&mut self, id: &SessionId) -> Option<&mut Session> {
        self.current.get_mut(id).or_else(|| self.departed.get_mut(id)).map(Box::as_mut)
    }

    pub(in crate::actor) fn insert(&mut self, id: SessionId, session: Box<Session>) {
        self.departed.remove(&id);
        self.by_subject.get_mut().map(|index| index.insert(index_key(id, &session)));
        self.current.insert(id, session);
    }

    /// The sessions that have not departed.
    pub(in crate::actor) fn current(&self) -> &Map {
        &self.current
    }

    pub(in crate::actor) fn current_mut(
        &mut self,
    ) -> impl Iterator<Item = (&SessionId, &mut Session)> {
        self.current.iter_mut().map(|(id, it)| (id, &mut **it))
    }

    /// All sessions, with the departed ones.
    pub(in crate::actor) fn iter(&self) -> impl Iterator<Item = (&SessionId, &Session)> {
        self.current.iter().chain(&self.departed).map(|(id, it)| (id, &**it))
    }

    pub(in crate::actor) fn values(&self) -> impl Iterator<Item = &Session> {
        self.iter().map(|(_, it)| it)
    }

    pub(in crate::actor) fn values_mut(&mut self) -> impl Iterator<Item = &mut Session> {
        self.current.values_mut().chain(self.departed.values_mut()).map(Box::as_mut)
    }

    /// The current sessions of a subject.
    pub(in crate::actor) fn of_subject(&self, subject: &str) -> impl Iterator<Item = &Session> {
        let build = || self.current.iter().map(|(id, it)| index_key(*id, it)).collect();
        let hash = SubjectId::of(subject);
        let keys = (hash, SessionId(0))..=(hash, SessionId(u128::MAX));
        let found = self.by_subject.get_or_init(build).range(keys);
        found.filter_map(|(_, id)| self.get(id)).filter(move |it| it.client.subject == subject)
    }

    /// Sets a session apart, if it has departed.
    pub(in crate::actor) fn settle(&mut self, id: SessionId) {
        if self.current.get(&id).is_some_and(|it| it.has_departed())
            && let Some(session) = self.current.remove(&id)
        {
            self.by_subject.get_mut().map(|index| index.remove(&index_key(id, &session)));
            self.departed.insert(id, session);
        }
    }

    /// Keeps only the sessions for which `keep` says so, and sets those apart that have departed.
    pub(in crate::actor) fn retain(
        &mut self,
        mut keep: impl FnMut(&SessionId, &mut Session) -> bool,
    ) {
        self.departed.retain(|id, it| keep(id, it));
        let mut departed = Vec::new();
        self.current.retain(|id, it| {
            let stays = keep(id, it);
            if !stays {
                self.by_subject.get_mut().map(|index| index.remove(&index_key(*id, it)));
            }
            departed.extend((stays && it.has_departed()).then_some(*id));
            stays
        });
        departed.into_iter().for_each(|id| self.settle(id));
    }
}

impl Index<&SessionId> for SessionTable {
    type Output = Session;

    fn index(&self, id: &SessionId) -> &Session {
        self.get(id).expect("the session exists")
    }
}

impl Serialize for SessionTable {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_map(self.iter())
    }
}

impl<'de> Deserialize<'de> for SessionTable {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let mut current = Map::deserialize(from)?;
        let departed = current.extract_if(.., |_, it| it.has_departed()).collect();
        Ok(Self { current, departed, by_subject: OnceCell::new() })
    }
}

#[cfg(test)]
mod tests {
    use decant_wire::{Binding, Code, Delivery, Failure};

    use super::*;
    use crate::actor::clients::{feed::Feed, session::Holder};
    use crate::api::game::Client;
    use crate::ids::NodeId;
    use crate::mail::Epoch;

    #[test]
    fn only_a_closed_session_with_nothing_to_read_departs_and_it_is_still_found_and_stored() {
        let (mut table, feed, out) = (SessionTable::default(), Feed::default(), &mut Vec::new());
        let holder = Holder { node: NodeId(1), epoch: Epoch { connection: 1, hops: 0 } };
        let [open, reading, left] = ["a", "b", "c"].map(|device| {
            let id = SessionId::of("ann", device);
            let who = (Client { subject: "ann".into(), ..Client::default() }, Default::default());
            table.insert(id, Box::new(Session::new(id, who, Binding(1), holder, &feed)));
            let answer = Delivery::Answer { to: 1, body: "unread".into() };
            table.get_mut(&id).unwrap().deliver(&feed, answer, out);
            assert_eq!(table.of_subject("ann").count(), table.len());
            id
        });
        table.get_mut(&reading).unwrap().close(&feed, Failure::new(Code::Ended, ""), out);
        table.get_mut(&left).unwrap().abandon(&feed, Failure::new(Code::Left, ""), out);
        table.retain(|_, _| true);
        let stored = postcard::from_bytes(&postcard::to_stdvec(&table).unwrap()).unwrap();
        for table in [&table, &stored] {
            assert_eq!(BTreeSet::from_iter(table.current().keys()), [&open, &reading].into());
            assert_eq!((table.len(), table.of_subject("ann").count()), (3, 2));
            assert!(table[&left].has_departed());
        }
        table.get_mut(&reading).unwrap().hear(&feed, 1);
        table.settle(reading);
        assert_eq!((table.current().len(), table.of_subject("bob").count()), (1, 0));
    }
}
