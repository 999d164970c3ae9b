//! Finds the few actors that take most CPU time, wait longest or are largest.

use crate::api::observed::ActorUse;
use crate::api::tuning::usage::RANKED_ACTORS;

/// One list for each measure, in descending order.
#[derive(Debug, Clone, Default)]
pub(crate) struct Ranking([Vec<ActorUse>; ActorUse::MEASURES.len()]);

impl Ranking {
    /// The size that an actor which took no time must pass to be ranked.
    pub(super) fn least_bytes(&self) -> u64 {
        let [.., by_size] = &self.0;
        by_size.get(RANKED_ACTORS - 1).map_or(0, |it| it.bytes)
    }

    pub(super) fn consider(&mut self, actor: &ActorUse) {
        for (list, measure) in self.0.iter_mut().zip(ActorUse::MEASURES) {
            if measure(actor) > list.get(RANKED_ACTORS - 1).map_or(0, measure) {
                list.truncate(RANKED_ACTORS - 1);
                let rank = list.partition_point(|other| measure(other) >= measure(actor));
                list.insert(rank, actor.clone());
            }
        }
    }

    /// Each actor that is in any of the lists.
    pub(crate) fn actors(&self) -> Vec<ActorUse> {
        let mut all = self.0.concat();
        all.sort_by(|one, other| one.actor.cmp(&other.actor));
        all.dedup();
        all
    }
}

#[test]
fn an_actor_that_leads_by_any_one_measure_is_ranked_once() {
    let mut ranking = Ranking::default();
    for number in 1..=1000 {
        let (actor, wait_us) = (format!("room/{number:04}").parse().unwrap(), 1000 - number);
        ranking.consider(&ActorUse { actor, cpu_us: number, turns: 1, wait_us, bytes: number });
    }
    let ends = RANKED_ACTORS as u64;
    let ranked = ranking.actors().into_iter().map(|it| it.bytes);
    assert!(ranked.eq((1..=ends).chain(1001 - ends..=1000)));
}
