//! The connections to a port that have yet to show a token, and which of them to drop first.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv6Addr};

/// Connections without a token, by the address that they come from.
///
/// When there are too many, the address that has the most loses its oldest. So a flood pushes out
/// only its own connections, and an honest client behind the same address has as long as it takes
/// the flood to replace all of them.
#[derive(Debug)]
pub struct Strangers<Id> {
    /// Each one's source, and its number in the order of arrival.
    places: BTreeMap<Id, (Source, u64)>,
    by_source: BTreeMap<Source, BTreeMap<u64, Id>>,
    ranking: BTreeSet<Rank>,
    arrivals: u64,
}

/// An IPv4 address, or the /64 of an IPv6 address, since one subscriber has all of that.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Source(IpAddr);

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    count: usize,
    oldest: Reverse<u64>,
    source: Source,
}

impl Source {
    /// Where a connection from this address comes from.
    pub fn of(address: IpAddr) -> Self {
        Self(match address.to_canonical() {
            IpAddr::V6(v6) => Ipv6Addr::from_bits(v6.to_bits() >> 64 << 64).into(),
            v4 => v4,
        })
    }

    fn rank<Id>(self, members: &BTreeMap<u64, Id>) -> Option<Rank> {
        let oldest = Reverse(*members.first_key_value()?.0);
        Some(Rank { count: members.len(), oldest, source: self })
    }
}

impl<Id> Default for Strangers<Id> {
    fn default() -> Self {
        let (places, by_source, ranking) = Default::default();
        Self { places, by_source, ranking, arrivals: 0 }
    }
}

impl<Id: Copy + Ord> Strangers<Id> {
    /// How many there are.
    pub fn count(&self) -> usize {
        self.places.len()
    }

    /// How many the address with the most has.
    pub fn most_from_one_address(&self) -> usize {
        self.ranking.last().map_or(0, |rank| rank.count)
    }

    /// Adds a connection, or corrects its address, and counts it as the newest.
    pub fn insert(&mut self, id: Id, address: IpAddr) {
        self.remove(id);
        self.arrivals += 1;
        let (source, arrival) = (Source::of(address), self.arrivals);
        self.places.insert(id, (source, arrival));
        self.change(source, |members| members.insert(arrival, id));
    }

    /// Forgets a connection, if it is here.
    pub fn remove(&mut self, id: Id) {
        if let Some((source, arrival)) = self.places.remove(&id) {
            self.change(source, |members| members.remove(&arrival));
        }
    }

    /// Takes out the oldest connection of the address that has the most.
    pub fn pop(&mut self) -> Option<Id> {
        let Rank { oldest: Reverse(oldest), source, .. } = self.ranking.last()?;
        let id = self.by_source[source][oldest];
        self.remove(id);
        Some(id)
    }

    fn change(
        &mut self,
        source: Source,
        change: impl FnOnce(&mut BTreeMap<u64, Id>) -> Option<Id>,
    ) {
        let members = self.by_source.entry(source).or_default();
        if let Some(before) = source.rank(members) {
            self.ranking.remove(&before);
        }
        change(members);
        match source.rank(members) {
            Some(after) => _ = self.ranking.insert(after),
            None => _ = self.by_source.remove(&source),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_busiest_address_loses_its_oldest_and_a_subnet_is_one_address() {
        let mut strangers = Strangers::default();
        let arrivals = ["192.0.2.1", "2001:db8::1", "2001:db8::2", "192.0.2.2", "2001:db8::3"];
        for (id, address) in arrivals.iter().enumerate() {
            strangers.insert(id, address.parse().unwrap());
        }
        assert_eq!((strangers.count(), strangers.most_from_one_address()), (5, 3));
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| strangers.pop())), [1, 2, 0, 3, 4]);
    }
}
