//! Pools of nodes: which a plan has, and whether the actors come to run in them.

use decant_core::api::operator::Command;
use decant_wire::Address;
use fastrand::Rng;

use crate::agenda::MILLISECOND;
use crate::check::{Verdict, Violation};
use crate::game::address;
use crate::plan::pick;
use crate::world::{Host, World, name};

type Preferences = &'static [(&'static str, &'static str)];

/// By default there are none.
#[derive(Debug, Clone, Default)]
pub struct Pools {
    /// The pool of each machine. The list repeats.
    pub(crate) of_machines: Vec<Option<&'static str>>,
    /// The kinds that prefer a pool in the older game, and in the newer.
    pub(crate) of_games: [Preferences; 2],
}

impl Pools {
    pub(crate) fn draw(rng: &mut Rng) -> Self {
        let games: [Preferences; 5] = [
            &[],
            &[("match", "big")],
            &[("room", "big")],
            &[("match", "big"), ("room", "small")],
            &[("match", "small"), ("room", "small")],
        ];
        let pools = [None, None, Some("big"), Some("big"), Some("small")];
        Self {
            of_machines: (0..7).map(|_| pick(rng, &pools)).collect(),
            of_games: [pick(rng, &games), pick(rng, &games)],
        }
    }

    /// Whether the plan has any.
    pub fn exist(&self) -> bool {
        !self.of_machines.is_empty()
    }

    pub(crate) fn of_machine(&self, host: Host) -> Option<&'static str> {
        self.of_machines[host.checked_rem(self.of_machines.len())?]
    }
}

impl World {
    /// Wakes every actor, and demands that each comes to run where it belongs.
    pub(crate) fn check_pools(&mut self) -> Verdict {
        let plan = &self.plan;
        let is_hindered = !plan.lasting().is_empty() || !plan.config.rebalance;
        if !plan.pools.exist() || is_hindered {
            return Ok(());
        }
        for actor in self.plan.numbers() {
            let player = self.add_player(false);
            self.join(player, address(actor), false);
            self.drive(player)?;
        }
        self.wait_until("the actors don't come to their pools", Self::misplaced)?;
        self.totals.count("placements in pools checked", 1);
        self.wait_until("the players of the pools can't finish", Self::players_left)?;
        self.wait_until("the pools don't come to rest", Self::unrest)
    }

    /// Names an actor that doesn't run where it belongs, if all are awake.
    pub(crate) fn misplaced(&mut self) -> Result<Option<String>, Violation> {
        let (pools, nodes) = (self.plan.pools.clone(), self.staying());
        let preferences = pools.of_games[usize::from(self.operator.upgraded)];
        let of_node =
            |host| pools.of_machine(host).filter(|it| preferences.iter().any(|kind| kind.1 == *it));
        let is_right = |actor: &Address, node: &str| {
            let pool = preferences.iter().find(|it| it.0 == actor.anchor().kind()).map(|it| it.1);
            let within = |pool| Vec::from_iter(nodes.iter().filter(|it| of_node(**it) == pool));
            let choices = [pool, None].into_iter().map(within).find(|it| !it.is_empty());
            choices.is_none_or(|all| all.iter().any(|it| name(**it) == node))
        };
        self.operator.locations.clear();
        self.order(nodes[0], Command::Where(self.plan.numbers().map(address).collect()));
        self.run_for(MILLISECOND)?;
        let found = std::mem::take(&mut self.operator.locations);
        let wrong = found.iter().find(|it| !is_right(&it.actor, &it.node));
        Ok((found.is_empty() || wrong.is_some()).then(|| format!("{wrong:?} with {pools:?}")))
    }
}
