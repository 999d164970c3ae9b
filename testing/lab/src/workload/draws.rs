//! Randomness that every process of the lab can repeat from the seed, in any order.

use fastrand::Rng;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Keeps draws for different things apart.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Purpose {
    State,
    Traits,
    Lifetime,
    Joins,
    Probes,
    Client,
    Message,
    Event,
    Returns,
    Sample,
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct Draws(pub(crate) u64);

impl Draws {
    /// The numbers for one purpose and one thing, such as a sender and a message's number.
    pub(crate) fn of<const N: usize>(self, purpose: Purpose, thing: [u64; N]) -> Rng {
        let mix = |seed, word: u64| xxh3_64_with_seed(&word.to_le_bytes(), seed);
        Rng::with_seed(thing.into_iter().fold(mix(self.0, purpose as u64), mix))
    }
}

/// A draw from the exponential distribution with mean 1.
pub(crate) fn exponential(random: &mut Rng) -> f64 {
    -(1.0 - random.f64()).ln()
}

/// Zipf's law over some ranks, from 0. With exponent 0 they are all alike.
pub(super) struct Zipf {
    cumulative: Vec<f64>,
}

impl Zipf {
    pub(super) fn new(ranks: u32, exponent: f64) -> Self {
        let sums = (1..=ranks).scan(0.0, |sum, rank| {
            *sum += f64::from(rank).powf(-exponent);
            Some(*sum)
        });
        Self { cumulative: sums.collect() }
    }

    pub(super) fn share(&self, rank: u32) -> f64 {
        let before = rank.checked_sub(1).map_or(0.0, |rank| self.cumulative[rank as usize]);
        (self.cumulative[rank as usize] - before) / self.total()
    }

    /// The rank at a quantile from 0 to 1.
    pub(super) fn rank(&self, quantile: f64) -> u32 {
        let rank = self.cumulative.partition_point(|sum| *sum <= quantile * self.total());
        rank.min(self.cumulative.len() - 1) as u32
    }

    fn total(&self) -> f64 {
        self.cumulative.last().copied().unwrap_or(1.0)
    }
}
