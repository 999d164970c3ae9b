//! When a client's messages are due. Answers have no say in it: the load is open loop.

use fastrand::Rng;

use crate::workload::{ClientBlock, Pace, exponential};

pub(super) struct Rhythm {
    rate: f64,
    /// On the block's [`Pace`].
    paced_s: f64,
    beat: Option<Beat>,
}

/// The beat of a block that sends in step.
struct Beat {
    period_s: f64,
    /// Messages that the client has earned. With skewed rates that isn't one for each beat.
    credit: f64,
}

impl Rhythm {
    /// Starts this many seconds into the traffic.
    pub(super) fn new(block: &ClientBlock, rate: f64, pace: &Pace, now_s: f64) -> Self {
        let beat = block.in_step.then(|| Beat { period_s: 1.0 / block.rate, credit: 0.0 });
        let paced_s = pace.paced(now_s);
        let last_beat = |beat: &Beat| (paced_s / beat.period_s).floor() * beat.period_s;
        Self { rate, paced_s: beat.as_ref().map_or(paced_s, last_beat), beat }
    }

    /// When the next message is due, in seconds into the traffic.
    pub(super) fn next(&mut self, pace: &Pace, random: &mut Rng) -> Option<f64> {
        /// Keeps rounding from costing a client its beat.
        const SLACK: f64 = 1e-6;
        if self.rate <= 0.0 {
            return None;
        }
        self.paced_s += match &mut self.beat {
            None => exponential(random) / self.rate,
            Some(Beat { period_s, credit }) => {
                let earned_each = self.rate * *period_s;
                let beats = ((1.0 - *credit) / earned_each - SLACK).ceil().max(0.0);
                *credit += beats * earned_each - 1.0;
                beats * *period_s
            }
        };
        Some(pace.real(self.paced_s))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Workload;

    /// The times of one client's messages in the first 1,000 s. Its block's rate is 2.
    fn times(in_step: bool, rate: f64) -> Vec<f64> {
        let workload = Workload::parse(&format!(
            "seed = 1\nwarmup_s = 0\nduration_s = 0\ncluster.nodes = 1
            actors = [{{ name = 'a', kind = 'room', count = 1, state = 0 }}]
            events = [{{ at_s = 500, do = 'surge', clients = 'c', factor = 3, for_s = 500 }}]
            [[clients]]\nname = 'c'\ncount = 1\nplayer_state = 0\njoins = 'a'\nrate = 2
            payload = 0\nin_step = {in_step}"
        ))
        .unwrap();
        let (pace, mut random) = (Pace::of(&workload, "c"), Rng::with_seed(1));
        let mut rhythm = Rhythm::new(&workload.clients[0], rate, &pace, 0.2);
        std::iter::from_fn(|| rhythm.next(&pace, &mut random))
            .take_while(|at| *at <= 1000.0)
            .collect()
    }

    #[test]
    fn a_client_sends_at_its_rate_times_the_surge() {
        for (in_step, rate) in [(false, 2.0), (true, 2.0), (true, 0.7), (true, 5.0)] {
            let ratio = times(in_step, rate).len() as f64 / (rate * 2000.0);
            assert!((0.95..1.05).contains(&ratio), "{in_step} {rate} {ratio}");
        }
        assert!(times(false, 0.0).is_empty());
    }

    #[test]
    fn clients_in_step_send_only_on_the_beat() {
        assert_eq!(times(true, 2.0)[..3], [0.5, 1.0, 1.5]);
        assert_eq!(times(true, 5.0)[..5], [0.5, 0.5, 1.0, 1.0, 1.0]);
    }
}
