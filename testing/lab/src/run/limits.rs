//! How long each stage of a run may take before the run is cut short.

use std::time::Duration;

use crate::{clock::seconds, workload::Population};

// These rates are far below those of a healthy cluster. One that is slower is overloaded or stuck.
const ACTORS_PER_S: f64 = 2_000.0;
const BYTES_PER_S: f64 = 5e6;
const LOGINS_PER_S: f64 = 200.0;

pub(crate) struct Limits {
    /// For seeding the actors, and again for checking them.
    pub(crate) for_all_actors: Duration,
    /// For logging the clients in, and again for logging them out.
    pub(crate) for_all_clients: Duration,
}

impl Limits {
    pub(crate) fn new(population: &Population, patience: Duration) -> Self {
        let (actors, clients) = (population.actor_slots().len(), population.client_slots().len());
        let for_bytes = patience + seconds(population.state_bytes() as f64 / BYTES_PER_S);
        Self {
            for_all_actors: for_bytes + seconds(actors as f64 / ACTORS_PER_S),
            for_all_clients: for_bytes + seconds(clients as f64 / LOGINS_PER_S),
        }
    }
}
