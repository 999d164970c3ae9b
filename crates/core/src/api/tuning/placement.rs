//! Which node gets what, and when it is worth moving.

use std::time::Duration;

use super::{ms, secs, variable};

variable! {
    Placement:
    /// How often a node that can't be given doors looks whether it has too few clients.
    invite_every: Duration = secs(10), drawn from secs(1) => secs(10);
    /// It has if it is below this many percent of the mean, by more than this many clients. It then
    /// invites clients until it is within that many of the mean itself.
    too_few_clients: (u64, u64) = (80, 16);
    /// How many clients it invites in a second.
    invited_per_second: u64 = 400, drawn from 4 => 400;
    /// A drain cuts a shard of fewer actors than this only as small as its targets need.
    few_actors: u64 = 512, drawn from 0 => 8;
    /// How many shards a node gives away at once to even out shares, if none has an actor awake.
    empty_departures: usize = 16, drawn from 2 => 16;
    /// If the node with the lowest id doesn't found the cluster, the nth after it does so after n² times this.
    founder_timeout: Duration = secs(1), drawn from ms(0) => secs(1);
    /// Nodes tend to join in groups, so balancing waits for the last.
    calm: Duration = ms(500), drawn from ms(50) => secs(1);
    /// Shards that have been left alone for this long are merged.
    merge_after: Duration = secs(20), drawn from secs(2) => secs(20);
    /// Many nodes give shards to one new node, which accepts only a few at once. So each
    /// consecutive refusal lengthens the sender's backoff by up to this much, for a limited number
    /// of refusals.
    backoff: Duration = ms(200), drawn from ms(20) => ms(200);
    /// For how many refusals the backoff grows.
    most_backoffs: u32 = 5, drawn from 1 => 5;
    /// A node with this many shards cuts no more groups out for a pool, and is given no more as a pool's node.
    shards_per_node: usize = 1024;
    /// A node asks its peers for their loads no more often than this.
    survey_every: Duration = secs(1), drawn from ms(200) => secs(1);
}

/// Shards and doors wait this many times as long for the last node, if one has joined and has no log yet.
pub(crate) const PATIENCE_WHILE_JOINING: u32 = 4;
/// An average node's share is given away in about this many parts.
pub(crate) const PARTS: f64 = 16.0;
/// In a large cluster, a shard counts as one of few actors with up to this many times as many.
pub(crate) const MOST_TIMES_FEW: u64 = 4;
/// A node with more tiny shards than this sends the light ones to their neighbours, since each makes its drain and its
/// recovery slower.
pub(crate) const MOST_STRAYS: usize = 32;
/// No more groups are cut out for pools while the directory has this many shards.
pub(crate) const MOST_SHARDS: usize = 1 << 15;
/// So many groups are cut out of a shard, or shards merged, in one transaction.
pub(crate) const GROUPS_AT_ONCE: usize = 31;
/// A pool's node gives groups to another until it has no more than this many times as many for each core.
pub(crate) const POOL_TOLERANCE: f64 = 1.1;
/// For how many of the groups that wait for a pool a node seeks room at one look.
pub(crate) const TRIES: usize = 4;
/// A pool's node that is fuller than this gives heavy actors to nodes without a pool too.
pub(crate) const OVERFULL: f64 = 0.9;
/// How many move units a node's share may differ from its fair share. This is above 1, so that
/// moving a unit always improves the balance.
pub(crate) const SHARE_TOLERANCE: f64 = 1.1;
/// A shard is moved without a split if it is at most this many times the wanted size.
pub(crate) const OVERSIZE: f64 = 1.25;
/// Extra tolerance for rounding, which differs between nodes. A share that its owner considers
/// balanced must look balanced to every other node too.
pub(crate) const LENIENCE: f64 = 1.001;
/// A share of less than this is a rounding error, or the shards of single actors.
pub(crate) const NOTHING: f64 = 1e-9;
/// Shards follow doors only if the smallest node is due this many. With fewer, one door would be too much of its share.
pub(crate) const LEAST_CELLS: usize = 3;
/// A canary may stay below its share by this fraction.
pub(crate) const SHORTFALL: f64 = 1.0 / 16.0;
/// How many move units a target may have beyond the emptiest.
pub(crate) const NEAR: f64 = 1.5;
/// A drain fills no node beyond this fraction of its capacity while another has room. The rest is
/// headroom for bursts.
pub(crate) const CROWDED: f64 = 0.7;
/// How much fuller than it last reported a target may turn out, and still be the right one.
pub(crate) const DRIFT: f64 = 0.1;
/// How long the answers to a survey have to come in.
pub(crate) const SURVEY_TIME: Duration = secs(1);
/// A node's load report expires after this long.
pub(crate) const REPORT_LASTS: Duration = secs(3);
/// For how long a node that is only busy is passed over.
pub(crate) const BUSY_FOR: Duration = ms(50);
/// How long the best target is waited for while it keeps refusing.
pub(crate) const LONGEST_WAIT: Duration = secs(1);
/// Refusals count as in a row if each comes this soon after the last node could be asked again.
pub(crate) const STREAK_LASTS: Duration = secs(10);
/// A drain whose offers have all been refused for this long names the nodes.
pub(crate) const IN_VAIN_TO_NAME: Duration = secs(3);
/// After this long it counts as late, and turns to nodes that a shard would crowd.
pub(crate) const LONGEST_IN_VAIN: Duration = secs(10);
