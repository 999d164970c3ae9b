//! What clients may have on their way, in each direction, and what actors may hold.

use std::time::Duration;

use super::{ms, secs, variable};

variable! {
    Credit:
    /// What a connection may have on its way in each direction without drawing on a pool, and an
    /// actor of each kind of mail.
    allowance_bytes: usize = 8 << 10;
    /// The cost of the messages that a resuming player, and a backend, may have unacknowledged without credit.
    input_window_bytes: (usize, usize) = (32 << 10, 4 << 20);
    /// How many messages a channel may have on their way to an owner that is far behind.
    least_in_flight: usize = 3, drawn from 1 => 3;
    /// What all of a node's connections share beyond those, for unacknowledged messages.
    input_pool_bytes: usize = 16 << 20;
    /// While this much waits in an actor's mailbox, a player can add only one small message to it.
    /// Gateways are asked again for the rest, and half as much more is set aside for those that have
    /// waited longest.
    mailbox_bytes: usize = 4 << 20;
    /// What all of a node's actors share for the messages and letters that wait for their turns.
    mail_pool_bytes: usize = 16 << 20;
    /// What all of a node's connections share for deliveries that wait to be written.
    output_pool_bytes: usize = 8 << 20;
    /// The most that a player's connection, and a backend's, may have waiting to be written.
    unwritten_bytes: (usize, usize) = (256 << 10, 4 << 20);
    /// What an actor retains for each session outside all limits. It covers what a library has read and
    /// isn't yet due to confirm.
    session_allowance_bytes: usize = 16 << 10;
    /// What a node's actors retain for one player before its messages wait.
    quota_bytes: usize = 8 << 20;
    /// A library confirms its deliveries only once they come to this much, so no message waits for less.
    unconfirmed_bytes: usize = 8 << 10;
    /// What an actor sends again for any attach. It covers what a client misses in a move.
    free_resend_bytes: u32 = 16 << 10;
    /// What it sends again for an attach that a connection has paid for.
    paid_resend_bytes: u32 = 128 << 10;
    /// How many deliveries of broadcasts one player, or one sender of letters, may cause in a second, at one actor.
    fan_out_per_second: u64 = 100_000;
    /// An actor halts before it takes a result or an answer while it has this much parked that has
    /// nowhere to go back to. Nothing else bounds those that were under way, and an image has 4 GiB.
    stranded_bytes: usize = 512 << 20;
    /// While others wait for a pool, a client that holds some and is this far behind the least rate loses it. For output that is a close.
    longest_stall: Duration = secs(5);
}

/// That rate, in bytes a second. Without one, a few clients that read or send a trickle could hold a pool.
pub(crate) const LEAST_RATE: u64 = 32 << 10;
/// An upload that keeps this rate is never closed, though it holds credit that others wait for.
pub(crate) const CRAWLING_RATE: u64 = LEAST_RATE / 4;
/// How often the driver is asked about a connection whose output waits.
pub(crate) const CHECK_READING_EVERY: Duration = ms(500);
/// A connection that sends without credit isn't read while it has more than this unacknowledged.
pub(crate) const MOST_UNGRANTED_BYTES: usize = 2560 << 10;
/// A resuming client that was left unread for this long is closed, if an actor waits for its confirmations.
pub(crate) const LONGEST_DEADLOCK: Duration = secs(15);
/// The frames that have overtaken a pause wait in chunks of at least this size.
pub(crate) const OVERFLOW_CHUNK_BYTES: usize = 2 << 10;
/// Nor while its player's other connections have over one part in this many of the pool of input.
/// The same part of the pool of output stops its larger deliveries.
pub(crate) const SUBJECTS_TO_FILL_POOL: usize = 8;
/// The most that a player's channel may have delivered and unconfirmed. An actor assumes this window until a
/// gateway attaches.
pub(crate) const PLAYER_WINDOW_BYTES: usize = 1 << 20;
/// The same for a backend's.
pub(crate) const BACKEND_WINDOW_BYTES: usize = 4 << 20;
/// A smaller window could fill before a library is due to confirm anything.
pub(crate) const LEAST_WINDOW_BYTES: u32 = 64 << 10;

/// A gateway counts a channel's unconfirmed deliveries in runs of this weight.
pub(crate) const RUN_BYTES: usize = LEAST_WINDOW_BYTES as usize / 4;
/// So many of a connection's wants are looked at for each of its events.
pub(crate) const WANTS_PER_LOOK: usize = 8;
/// An ask waits while unconfirmed answers fill one part in this many of its channel's window.
pub(crate) const PARTS_FOR_ANSWERS: usize = 4;
/// While the pool of output is empty, a subject that has none of it may take one part in this many of
/// what is left of the reserve.
pub(crate) const RESERVE_PARTS: usize = 4;
/// The pool for the downloads that are set aside is this many times the pool of output.
pub(crate) const OUTPUT_POOLS_FOR_DOWNLOADS: usize = 8;
/// A download is watched for this long before that, since any socket takes much at first.
pub(crate) const WATCH_DOWNLOAD: Duration = ms(400);
/// Its client may then be behind the least rate by one part in this many of `longest_stall`.
pub(crate) const STALL_PARTS: u32 = 20;
/// A mailbox is also full with this many inputs, since a small one takes several times its weight.
pub(crate) const MAILBOX_INPUTS: usize = 14_000;
/// What a waiting message takes beyond its weight, since it is also mail and in a mailbox, or is kept by its key.
pub(crate) const BOOKKEEPING_BYTES: usize = 512;
/// The pool for the unacknowledged letters of a node's actors is this many times `letter_backlog_bytes`.
pub(crate) const LETTER_BACKLOGS_PER_NODE: usize = 16;
/// What a node's awake actors share for players' timers and effects, and for parked inputs that have
/// nowhere to go back to, and the least and the most that each may have of those.
pub(crate) const LINGERING_POOL_BYTES: usize = 32 << 20;
pub(crate) const LINGERING_BYTES: (usize, usize) = (256 << 10, 8 << 20);
/// What each player may still have of them at an actor that others have filled.
pub(crate) const QUOTA_ALLOWANCE_BYTES: usize = 32 << 10;
/// What one player may have of them at all of a node's awake actors, and over how many quotas at least.
pub(crate) const QUOTAS_PER_NODE_BYTES: usize = 16 << 20;
pub(crate) const QUOTAS_TO_OVERSPEND: usize = 16;
/// What has come back from one receiver may take one part in this many of that.
pub(crate) const RECEIVERS_TO_FILL_PARKING: usize = 4;
/// A node with less memory than this has smaller pools for what waits, in proportion. One with more has no
/// larger ones, since longer queues would only make moves slow.
pub(crate) const MEMORY_FOR_FULL_POOLS: u64 = 1 << 30;
/// One part in this many of a node's memory is the pool for the pushes that its actors retain, and another for
/// their answers. Those take over twice their weight, since they are in an image too.
pub(crate) const MEMORY_PARTS_FOR_RETENTION: u64 = 8;
/// An actor retains up to this many times `retention_bytes` more, of what has piled up while clients' nodes were late.
pub(crate) const RETENTIONS_FOR_LATE_NODES: usize = 2;
/// Beyond that it waits for a late node, but only for a client that confirms `paid_resend_bytes` in this many of that
/// node's round trips. One that reads at once needs two or three.
pub(crate) const LAGS_PER_PORTION: u32 = 8;
/// It waits no longer than this for one such confirmation, however late the node is.
pub(crate) const LONGEST_WAIT_FOR_A_PORTION: std::time::Duration = super::secs(30);
/// One node's actors take as many of a player's messages, bytes and sessions as this many gateways allow.
pub(crate) const GATEWAYS_PER_PLAYER: u64 = 2;
/// A join or a resume counts as this many messages, since it may wake an actor and cause a resend.
pub(crate) const PRICE_OF_OPENING: u64 = 10;
/// A turn with no more deliveries of broadcasts than this is paid for by the limit on messages.
pub(crate) const FREE_FAN_OUT: usize = 100;
/// While more deliveries than this wait for a node's commits, the actors that make many wait too.
pub(crate) const HELD_DELIVERIES: usize = 32 << 10;
/// A visit that makes no more than this doesn't count for that.
pub(crate) const FEW_DELIVERIES: usize = 16;
/// A visit starts no more turns once they have made this many.
pub(crate) const DELIVERIES_PER_VISIT: usize = HELD_DELIVERIES / 4;
/// Once a visit has this many outputs, it sends again as little as it can. Each such delivery travels
/// alone, and takes several times the memory of a broadcast's.
pub(crate) const RESENDS_PER_VISIT: usize = DELIVERIES_PER_VISIT / 2;
/// Once a gateway has sent this many messages again in one pass, its other channels wait for the next.
/// A small one takes many times its size until the driver has encoded it.
pub(crate) const RESENT_PER_PASS: usize = 4096;
/// For this long after an actor had to wait so, the senders of letters pay for their broadcasts.
pub(crate) const SHORTAGE_LASTS: Duration = secs(10);
/// An actor is told what its client has received once that comes to this much.
pub(crate) const REPORT_BYTES: usize = 2 << 10;
/// An owner that is behind has channels narrowed once its mailboxes hold one part in this many of its pool for mail.
/// That is about 3,000 small messages, each of which takes several times its weight.
pub(crate) const MAIL_PARTS_TO_NARROW: usize = 32;
/// No link between nodes is granted more than one part in this many of its receiver's pool for mail.
pub(crate) const LINKS_TO_FILL_POOL: usize = 8;
/// A link's receiver states a new limit once that differs by this much, or by a quarter of a small window.
pub(crate) const LINK_GRANT_BYTES: usize = 128 << 10;
/// A want waits behind that of another partition if that has waited this much longer. Partitions
/// compare that at each tick, so it is several ticks.
pub(crate) const LONGEST_LEAD: Duration = ms(500);
/// The news that waits for all partitions together may take so many pools of output, and what one pass brings.
pub(crate) const OUTPUT_POOLS_FOR_NEWS: usize = 2;
