//! How surges change a block's rate.
//!
//! Clients schedule their messages at the plain rate, on a clock that runs faster during a surge.

use super::{Action, Workload};

/// Converts between seconds since the traffic began, and seconds of that clock.
#[derive(Debug, Clone)]
pub(crate) struct Pace {
    /// The first begins at zero, and the last runs at the plain rate for ever.
    stretches: Vec<Stretch>,
}

#[derive(Debug, Clone, Copy)]
struct Stretch {
    from_s: f64,
    paced_s: f64,
    factor: f64,
}

impl Pace {
    pub(crate) fn of(workload: &Workload, block: &str) -> Self {
        let surges = workload.events.iter().filter_map(|event| match &event.action {
            Action::Surge { clients, factor, for_s } if clients == block => {
                let from_s = workload.warmup_s + event.at_s;
                Some((from_s..from_s + for_s, *factor))
            }
            _ => None,
        });
        let surges: Vec<_> = surges.collect();
        let mut changes: Vec<_> = surges.iter().flat_map(|(s, _)| [s.start, s.end]).collect();
        changes.sort_by(f64::total_cmp);
        let mut pace = Self { stretches: vec![Stretch { from_s: 0.0, paced_s: 0.0, factor: 1.0 }] };
        for from_s in changes {
            let active = surges.iter().filter(|(span, _)| span.contains(&from_s));
            let factor = active.map(|(_, factor)| factor).product();
            pace.stretches.push(Stretch { from_s, paced_s: pace.paced(from_s), factor });
        }
        pace
    }

    /// The highest factor.
    pub(crate) fn peak(&self) -> f64 {
        self.stretches.iter().map(|stretch| stretch.factor).fold(1.0, f64::max)
    }

    pub(crate) fn paced(&self, real_s: f64) -> f64 {
        let stretch = self.last_where(|stretch| stretch.from_s <= real_s);
        stretch.paced_s + (real_s - stretch.from_s) * stretch.factor
    }

    pub(crate) fn real(&self, paced_s: f64) -> f64 {
        // A stretch with factor 0 takes no paced time, so the one after it is found instead.
        let stretch = self.last_where(|stretch| stretch.paced_s <= paced_s);
        stretch.from_s + (paced_s - stretch.paced_s) / stretch.factor
    }

    fn last_where(&self, begun: impl Fn(&Stretch) -> bool) -> Stretch {
        self.stretches[self.stretches.partition_point(begun).saturating_sub(1)]
    }
}
