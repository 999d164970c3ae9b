//! Moving an address and its sockets to another node.

use std::time::Duration;

use super::{ms, secs, us, variable};

variable! {
    Doors:
    /// How often `ANSWER_FOR` is renewed before it would end.
    renewals: u32 = 3, drawn from 3 => 6;
    /// A door that failed to open is tried again after this long.
    reopen_after: Duration = secs(1), drawn from ms(100) => secs(1);
    /// The rest between two batches when no connection was ready.
    empty_pick_interval: Duration = ms(5), drawn from ms(1) => ms(20);
    /// The least rest between two batches, in which both nodes get to their players.
    least_rest: Duration = us(500), drawn from us(0) => ms(5);
    /// The most doors of one node that have sockets to move. They take turns if one keeps the pace. Doors that
    /// only wait don't count, or a drain would last as long as several slow hooks in a row.
    max_departures: usize = 8, drawn from 1 => 8;

    /// Doors are first placed, or evened out, only once no node has come or gone for this long.
    stable_for: Duration = secs(1), drawn from ms(200) => secs(1);
    /// A node that should claim a door and doesn't may be cut off. So once no door has been claimed
    /// for this long, another tries.
    claim_timeout: Duration = ms(700), drawn from ms(200) => secs(1);
    /// Doors are counted this often.
    count_every: Duration = secs(10), drawn from secs(1) => secs(10);
}

/// A node that is frozen or cut off stops answering ARP requests for its doors within this time,
/// and at the latest when its lease ends. So it is silent before another node can take them over.
pub(crate) const ANSWER_FOR: Duration = ms(900);
/// While the source still waits for the network, the announcement is repeated after the first of
/// these times, and then ever more rarely: a provider may start its slow work over at each call.
pub(crate) const ANNOUNCE_AGAIN_AFTER: (Duration, Duration) = (secs(2), secs(120));
/// For so long after a node has lost a door in a failure, the network may yet obey its last announcement.
pub(crate) const CONTESTED_FOR: Duration = secs(600);
/// Meanwhile the owner looks this often whether a connection has come.
pub(crate) const REACHABILITY_CHECK_ROUND: Duration = secs(1);
/// A door is dark after so many such rounds without one.
pub(crate) const DARK_AFTER_ROUNDS: u32 = 4;
/// A drain waits so long for a call of the hook. Then the door leaves, and its target announces it.
pub(crate) const CALL_HOLDS_A_DRAIN_FOR: Duration = secs(10);
/// A player waits for the whole of its batch, on both nodes, so a batch is small. It grows only
/// where round trips are so long that small ones couldn't keep the pace.
pub(crate) const BATCH_SIZES: (usize, usize) = (12, 512);
/// A batch ends with the connection that takes what the gateway exports beyond this. Each retry halves it, and a
/// larger batch has a longer time.
pub(crate) const BATCH_BYTES: usize = 1 << 20;
/// A door takes about this many batches however large they may be, since each leaves the busy sockets out.
pub(crate) const LEAST_BATCHES: usize = 4;
/// A batch times out before its clients would begin to retransmit. If the nodes or recent batches
/// were slow, the timeout grows, since a short one would only freeze the same players again and
/// again.
pub(crate) const BATCH_TIMEOUTS: (Duration, Duration) = (ms(100), secs(10));
/// How many batches count for the timeout.
pub(crate) const RECENT_BATCHES: usize = 3;
/// How many count for the usual hold, and how many times the shortest of those it is at most. It must not follow a
/// queue at the target, since larger batches would only lengthen that.
pub(crate) const REMEMBERED_BATCHES: usize = 24;
pub(crate) const MOST_TIMES_SHORTEST: u32 = 4;
/// How long no packet must have come here, or since a probe failed, before the next probe.
pub(crate) const QUIET_TIME: Duration = ms(250);
/// A target that has said that it is ready counts as such while no more pings than this are unanswered.
pub(crate) const PINGS_WHILE_READY: u32 = 3;
/// A move that has released nothing is undone after this many retries.
pub(crate) const MAX_RETRIES: u32 = 3;
/// Or after this long a silence.
pub(crate) const SILENCE_TIMEOUT: Duration = secs(2);
/// How long diverting a door's packets to the target may take.
pub(crate) const DIVERT_TIMEOUT: Duration = secs(10);
/// A step that takes longer than this is worth telling an operator of.
pub(crate) const SLOW_STEP: Duration = secs(3);
/// Doors are also counted whenever the node's connections have changed by this fraction.
pub(crate) const NOTABLE_CHANGE: f64 = 0.05;
/// For how long a node's status tells that it has restored its routing.
pub(crate) const REPAIR_SHOWN_FOR: Duration = secs(600);
/// A node gives its doors away once it and the holder of the front have not heard each other for so long. One that
/// is frozen has been declared dead by then.
pub(crate) const UNREACHED_AFTER: Duration = ms(3500);
/// How often the holder knocks at each node through the tunnel.
pub(crate) const TUNNEL_ROUND: Duration = secs(1);
/// A node gives its doors away too once a knock, and then so many echoes, have had no answer.
pub(crate) const LOST_ECHOES: u32 = 2;
/// After so many rounds in which no node answers, the holder says so, and then leaves the address to another.
pub(crate) const DEAF_AFTER_ROUNDS: (u32, u32) = (2, 5);
/// How long no packet must have come to a forwarder that has given the front up, before it may go.
pub(crate) const FRONT_QUIET_TIME: Duration = secs(1);
/// The same for a node of a shared front, where only silence shows that the balancer pins no client
/// to it. A client library pings within this time.
pub(crate) const SHARED_QUIET_TIME: Duration = secs(4);
/// About what an idle channel adds to a moving connection.
pub(crate) const BYTES_PER_CHANNEL: usize = 100;
