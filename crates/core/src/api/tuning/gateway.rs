//! Clients' channels, tokens and handovers.

use std::time::Duration;

use super::{ms, secs, variable};
use crate::api::access::Rate;

variable! {
    Gateway:
    /// An actor is told this often within the `session_timeout` that an idle session is still here.
    refreshes_per_timeout: u32 = 3, drawn from 3 => 8;
    /// How many other nodes a client is told of.
    doors_named: usize = 4, drawn from 2 => 6;
    /// A client that was asked to hand over, and is still here, is asked again.
    ask_again_after: Duration = secs(3), drawn from secs(1) => secs(3);
    /// A client goes to a seat at most once in this time.
    seat_rest: Duration = secs(10), drawn from ms(200) => secs(10);
    /// Tokens that were issued together expire together, and their reminders must not fill a pass.
    reminders_per_tick: usize = 500, drawn from 1 => 500;
}

/// A round of those refreshes has so many steps, and each owner has one of them. It is a power of two.
pub(crate) const STEPS_PER_REFRESH: u32 = 16;
/// The owner's event loop takes a whole digest at once.
pub(crate) const CHANNELS_PER_DIGEST: usize = 128;
/// How many channels a player's connection may have open.
pub(crate) const PLAYER_CHANNELS: usize = 64;
/// How often `seat_rest` doubles for a client that stays though it is asked.
pub(crate) const MOST_DOUBLINGS_OF_REST: u8 = 6;
/// An actor with more open sessions than this has no seat for another, so a large audience stays spread.
pub const MOST_SEATS: u8 = 200;
/// How many channels a backend's may.
pub(crate) const BACKEND_CHANNELS: usize = 16_384;
/// An actor remembers a closed session for a while, so a player that joined and left at full speed
/// would fill it up. This limit comes to 20 joins a second.
pub(crate) const PLAYER_JOINS: Rate = Rate { amount: 256, per: ms(12_800) };
/// A library takes up to 3 s for its dial, and keeps its old connection for as long again.
pub(crate) const TIME_TO_HAND_OVER: Duration = secs(8);
/// A connection that was probed is closed if nothing comes on it for this long. A library has left it by
/// then or has pinged again.
pub(crate) const LONGEST_DOUBT: Duration = secs(60);
/// A join is asked for again if it may have been on its way for this part of `session_timeout`. An actor
/// remembers a client that is away for half a timeout longer than a repeat may be old, which covers this.
pub(crate) const JOIN_DELAYS_PER_TIMEOUT: u32 = 4;
/// Status counts up to so many subjects whose clients were ahead of their actors, until none has been added for this long.
pub(crate) const MOST_CLIENTS_AHEAD: usize = 10_000;
pub(crate) const CLIENTS_AHEAD_COUNT_FOR: Duration = secs(24 * 3600);
/// How often in a `session_timeout` a client is told that its join still waits for the actor.
pub(crate) const JOIN_REPORTS_PER_TIMEOUT: u32 = 8;
/// Each request brings a new pass, so this only has to cover a dial and the nodes' clocks.
pub(crate) const PASS_LIFE: Duration = secs(120);
/// Allows for a clock that is ahead of that of the token's issuer.
pub(crate) const EXPIRY_LEEWAY: Duration = secs(5);
/// How long a connection on trial has to resume its channels, or to fetch a new token.
pub(crate) const TRIAL: Duration = secs(5);
/// How long before its token expires a client is first reminded, unless that is over half its life.
pub(crate) const FIRST_REMINDER: Duration = secs(60);
/// The pauses between later reminders. They grow with the time since the expiry, within these.
pub(crate) const REMINDER_PAUSES: (Duration, Duration) = (secs(20), secs(600));
/// A player's connection keeps this much of the claims from before renewals. Beyond that, the messages that still wait are void.
pub(crate) const OLDER_BEARER_BYTES: usize = 128 << 10;
/// In so many ticks a partition looks at all its sessions, to tell the control loop which it may forget, and which have a seat elsewhere.
pub(crate) const TICKS_TO_REVIEW_SESSIONS: usize = 32;
/// The list of other doors or nodes that clients are told of is made again after so long, even if no member or door has changed.
pub(crate) const ALTERNATIVES_LAST: Duration = secs(2);
/// After a change it is kept until it is this old for each door. The more doors there are, the less one of them matters.
pub(crate) const ALTERNATIVES_LAG_PER_DOOR: Duration = super::ms(2);
