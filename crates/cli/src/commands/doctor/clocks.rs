//! Whether the nodes' clocks agree.

use std::time::{Instant, SystemTime};

use decant_admin::{Client, ClientError};

use super::{Area, Examined, Findings};

/// How many times each clock is read. The first read includes connecting, and any may be delayed.
const QUESTIONS: usize = 4;
/// This is far more than NTP's error, so it shows that a clock is not synchronised at all.
const WARN_BEYOND_S: f64 = 0.1;
/// The clock skew that the checks on tokens tolerate.
const FAULT_BEYOND_S: f64 = 5.0;

/// How far a node's clock is ahead of this machine's.
#[derive(Clone, Copy)]
pub(super) struct Offset {
    seconds: f64,
    /// Half of the round trip, since the clock was read at some moment of it.
    doubt: f64,
}

impl Offset {
    pub(super) async fn measure(node: &Client) -> Result<Self, ClientError> {
        let mut best = Self { seconds: 0.0, doubt: f64::INFINITY };
        for _ in 0..QUESTIONS {
            let (ours, asked) = (SystemTime::UNIX_EPOCH.elapsed(), Instant::now());
            let theirs = node.clock().await?.as_secs_f64();
            let doubt = asked.elapsed().as_secs_f64() / 2.0;
            if doubt < best.doubt {
                best = Self {
                    seconds: theirs - ours.unwrap_or_default().as_secs_f64() - doubt,
                    doubt,
                };
            }
        }
        Ok(best)
    }
}

/// Each is compared with the median, so this machine's own clock doesn't matter.
pub(super) fn check(nodes: &[Examined], findings: &mut Findings) {
    let mut offsets: Vec<_> = nodes.iter().map(|node| node.clock).collect();
    offsets.sort_by(|a, b| a.seconds.total_cmp(&b.seconds));
    let Some(median) = offsets.get(offsets.len() / 2) else { return };
    for node in nodes {
        let ahead = node.clock.seconds - median.seconds;
        let at_least = ahead.abs() - node.clock.doubt - median.doubt;
        let way = if ahead > 0.0 { "ahead of" } else { "behind" };
        let what = format!("its clock is {:.1} s {way} the other nodes'", ahead.abs());
        let advice =
            "Run NTP there. Tokens and timers go wrong if most of five neighbours' clocks do.";
        if at_least > FAULT_BEYOND_S {
            findings.fault(Area::Clocks, node.name(), what, advice);
        } else if at_least > WARN_BEYOND_S {
            findings.warn(Area::Clocks, node.name(), what, advice);
        }
    }
}
