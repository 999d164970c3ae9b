//! What one subject may use of a node, and the reasons for which clients are refused.

use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::trust::KeyName;
use crate::api::tuning::operator::{BAR_LASTS, MOST_LISTED};
use crate::time::{Instant, WallTime};

/// The limits for each of the two kinds of token. Every node applies them by itself.
#[derive(Debug, Clone, Copy)]
pub struct AccessLimits {
    /// For each player.
    pub player: SubjectLimits,
    /// For each of the game's own servers.
    pub backend: SubjectLimits,
    /// How long after its expiry a token can still resume a session whose connection broke.
    pub resume_after_expiry: Duration,
}

/// What one subject may use of one node.
#[derive(Debug, Clone, Copy)]
pub struct SubjectLimits {
    /// Open connections.
    pub connections: usize,
    /// Sessions with actors: its open channels, and those that it dropped and may still resume.
    pub sessions: usize,
    /// What it may send. A faster client is slowed down, and loses nothing.
    pub bytes_per_second: u64,
    /// The same for its messages. A join or a resume counts as several.
    pub messages_per_second: u64,
    /// What it may be sent. Any more waits at its actors, and its own messages wait meanwhile.
    pub delivered_bytes_per_second: u64,
    /// Actors that its joins may create on the node. The whole number may be used at once.
    pub new_actors_per_hour: u64,
}

impl Default for AccessLimits {
    fn default() -> Self {
        Self {
            player: SubjectLimits {
                connections: 16,
                sessions: 128,
                bytes_per_second: 1 << 20,
                messages_per_second: 500,
                delivered_bytes_per_second: 4 << 20,
                new_actors_per_hour: 1000,
            },
            backend: SubjectLimits {
                connections: 4096,
                sessions: 1_000_000,
                bytes_per_second: 256 << 20,
                messages_per_second: 10_000_000,
                delivered_bytes_per_second: 1 << 30,
                new_actors_per_hour: 10_000_000,
            },
            resume_after_expiry: Duration::from_secs(3600),
        }
    }
}

impl AccessLimits {
    /// The limits of a backend, or else of a player.
    pub fn of(&self, backend: bool) -> &SubjectLimits {
        if backend { &self.backend } else { &self.player }
    }
}

/// Why a client was turned away or slowed down. Each is a label of the metric of refusals.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Refused {
    /// The node has all the connections that it can hold.
    NodeFull,
    /// The node is too far behind to take a new login.
    Overloaded,
    /// A connection that had not said hello made room for a newer one.
    Evicted,
    /// It did not say hello in time.
    HelloLate,
    /// It sent too much before its hello.
    HelloTooLarge,
    /// A frame can't be read, or is over a limit.
    BadFrame,
    /// The token is forged, or is meant for someone else.
    BadToken,
    /// The token has expired.
    ExpiredToken,
    /// The token doesn't cover the actor.
    NotCovered,
    /// An operator has banned the subject.
    Banned,
    /// The subject has too many connections.
    Connections,
    /// The subject has too many sessions, or the connection too many channels.
    Sessions,
    /// The subject logs in, or renews its token, too often.
    Logins,
    /// The subject joins too fast.
    Joins,
    /// The subject sends too fast.
    Bytes,
    /// The subject sends too many messages, joins or resumes.
    Messages,
    /// The subject is sent too much.
    DeliveredBytes,
    /// The node's actors retain too much for the subject, or of answers for all.
    KeptBytes,
    /// A client didn't read, or didn't finish a large message, while the node had no room for more.
    Stalled,
    /// The subject has created too many actors.
    NewActors,
    /// The keys of the token's issuer can't be fetched.
    KeysUnavailable,
    /// A connection to the admin port that had shown no token made room for a newer one.
    AdminEvicted,
}

impl Refused {
    /// Every reason, with its label.
    pub const LABELS: [(Self, &str); 22] = [
        (Self::NodeFull, "node_full"),
        (Self::Overloaded, "overloaded"),
        (Self::Evicted, "evicted"),
        (Self::HelloLate, "hello_late"),
        (Self::HelloTooLarge, "hello_too_large"),
        (Self::BadFrame, "bad_frame"),
        (Self::BadToken, "bad_token"),
        (Self::ExpiredToken, "expired_token"),
        (Self::NotCovered, "not_covered"),
        (Self::Banned, "banned"),
        (Self::Connections, "connections"),
        (Self::Sessions, "sessions"),
        (Self::Logins, "logins"),
        (Self::Joins, "joins"),
        (Self::Bytes, "bytes"),
        (Self::Messages, "messages"),
        (Self::DeliveredBytes, "delivered_bytes"),
        (Self::KeptBytes, "kept_bytes"),
        (Self::Stalled, "stalled"),
        (Self::NewActors, "new_actors"),
        (Self::KeysUnavailable, "keys_unavailable"),
        (Self::AdminEvicted, "admin_evicted"),
    ];
}

/// The value of a key under [`BAN`](super::directory::BAN).
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ban {
    /// When it was ordered.
    pub since: WallTime,
    /// When it ends by itself, if it does.
    pub until: Option<WallTime>,
    /// What the subject is told.
    pub reason: String,
    /// If there are any, the subject stays connected, and is only kept from these handlers. Nodes
    /// order such a ban themselves, when a player's messages keep hanging.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub handlers: Vec<String>,
}

impl Ban {
    /// A ban that only keeps a player from these handlers.
    pub(crate) fn bar(handlers: impl IntoIterator<Item = String>, since: WallTime) -> Self {
        let handlers = Vec::from_iter(std::collections::BTreeSet::from_iter(handlers));
        let reason = format!("its turns in {} never ended", handlers.join(", "));
        Self { since, until: Some(since + BAR_LASTS), reason, handlers }
    }

    /// Whether it keeps its subject from this handler, as an operator's does from all.
    pub(crate) fn covers(&self, handler: &str) -> bool {
        self.handlers.is_empty() || self.handlers.iter().any(|it| it == handler)
    }

    /// Whether it has yet to end.
    pub fn holds_at(&self, now: WallTime) -> bool {
        self.until.is_none_or(|until| now < until)
    }
}

/// Some of a node's connections, for an operator.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConnectionList {
    /// The first of those that were asked for, by subject.
    pub connections: Vec<ConnectionInfo>,
    /// How many more there are.
    pub more: usize,
}

/// Which connections an operator wants to see.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ConnectionFilter {
    /// Only this subject's.
    pub subject: Option<String>,
    /// Only those whose token this key signed.
    pub key: Option<KeyName>,
    /// Only those of backends.
    pub backends: bool,
    /// No more than this.
    pub most: Option<usize>,
}

impl ConnectionFilter {
    pub(crate) fn limit(&self) -> usize {
        self.most.unwrap_or(MOST_LISTED).min(MOST_LISTED)
    }
}

/// One client's connection.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConnectionInfo {
    /// The `sub` of its token.
    pub subject: String,
    /// Whether that is a backend's.
    pub backend: bool,
    /// The key that signed it.
    pub key: KeyName,
    /// When it expires, or did.
    pub expires: WallTime,
    /// Whether the client can resume and hand over.
    pub resumes: bool,
    /// How many channels it has open.
    pub channels: usize,
}

/// A hash that stands for a token's subject in tables.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SubjectId(u64);

impl SubjectId {
    /// The same on every node.
    pub fn of(subject: &str) -> Self {
        let hash = blake3::hash(subject.as_bytes());
        Self(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")))
    }

    /// A number by which subjects can be divided evenly.
    pub fn lot(self) -> u8 {
        self.0.to_be_bytes()[0]
    }

    /// Stands for whoever shows the subject's expired tokens, and must not use up its budgets.
    pub fn with_expired_token(self) -> Self {
        Self(!self.0)
    }

    /// The same for those that were let in, whose budgets the ones on trial must not use up either.
    pub(crate) fn past_expiry(self) -> Self {
        Self(self.0 ^ 1)
    }

    /// Stands for the subject at the actors where it has no session.
    pub(crate) fn while_absent(self) -> Self {
        Self(self.0 ^ 2)
    }
}

/// So much of something in each period. A subject that has used none may use all of it at once.
#[derive(Debug, Clone, Copy)]
pub struct Rate {
    /// Above zero.
    pub amount: u64,
    /// The period.
    pub per: Duration,
}

impl Rate {
    /// So much in a second, and two seconds' worth at once.
    pub fn per_second(amount: u64) -> Self {
        Self { amount: amount.saturating_mul(2), per: Duration::from_secs(2) }
    }

    /// When a bucket that would have been full at this nanosecond is so, if `amount` is taken.
    fn full_at(self, otherwise: u64, amount: u64) -> u64 {
        let longer = || self.per.as_nanos() * u128::from(amount) / u128::from(self.amount);
        if amount == 0 { otherwise } else { otherwise.saturating_add(longer() as u64) }
    }
}

/// `N` token buckets for each subject. A subject whose buckets are full takes no memory.
#[derive(Debug, Default)]
pub struct Buckets<const N: usize = 1> {
    /// When each bucket will be full again, in nanoseconds of the node's monotonic clock.
    full_at: FxHashMap<SubjectId, [u64; N]>,
    /// The size at which the full ones are next removed.
    tidy_at: usize,
}

impl<const N: usize> Buckets<N> {
    /// Takes an amount from each of the subject's buckets in any case, and returns how long each will be overdrawn.
    pub fn take_each(
        &mut self,
        subject: SubjectId,
        amounts: [(u64, Rate); N],
        now: Instant,
    ) -> [Duration; N] {
        let now = nanos(now);
        if self.full_at.len() >= self.tidy_at {
            self.full_at.retain(|_, all| all.iter().any(|full_at| *full_at > now));
            self.tidy_at = 2 * self.full_at.len() + 128;
            // Most buckets are full again at once, and a small table stays in the processor's cache.
            self.full_at.shrink_to(2 * self.tidy_at);
        }
        let full_at = self.full_at.entry(subject).or_insert([0; N]);
        std::array::from_fn(|nth| {
            let (amount, rate) = amounts[nth];
            full_at[nth] = rate.full_at(full_at[nth].max(now), amount);
            Duration::from_nanos(full_at[nth] - now).saturating_sub(rate.per)
        })
    }
}

impl Buckets {
    /// Takes `amount` in any case, and returns how long the bucket will be overdrawn.
    pub fn take(&mut self, subject: SubjectId, amount: u64, rate: Rate, now: Instant) -> Duration {
        self.take_each(subject, [(amount, rate)], now)[0]
    }

    /// Takes `amount` if the subject's bucket has that much, and says whether it had.
    pub fn try_take(&mut self, subject: SubjectId, amount: u64, rate: Rate, now: Instant) -> bool {
        self.has(subject, amount, rate, now) && self.take(subject, amount, rate, now).is_zero()
    }

    /// Whether more was taken from the subject's bucket than it had.
    pub fn is_overdrawn(&self, subject: SubjectId, rate: Rate, now: Instant) -> bool {
        !self.has(subject, 0, rate, now)
    }

    fn has(&self, subject: SubjectId, amount: u64, rate: Rate, now: Instant) -> bool {
        let ([full_at], now) = (self.full_at.get(&subject).unwrap_or(&[0]), nanos(now));
        Duration::from_nanos(rate.full_at(now.max(*full_at), amount) - now) <= rate.per
    }
}

fn nanos(time: Instant) -> u64 {
    time.since(Instant::default()).as_nanos() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_gives_its_amount_at_once_and_then_refills_evenly() {
        let (ada, eve) = (SubjectId::of("ada"), SubjectId::of("eve"));
        let rate = Rate { amount: 10, per: Duration::from_secs(10) };
        let (mut buckets, start) = (Buckets::default(), Instant(5));
        let mut taken =
            |subject, now| (0..20).filter(|_| buckets.try_take(subject, 1, rate, now)).count();
        assert_eq!(taken(eve, start), 10);
        assert_eq!(taken(ada, start), 10);
        assert_eq!(taken(eve, start + Duration::from_secs(3)), 3);
        let much_later = start + Duration::from_secs(1000);
        assert_eq!(taken(eve, much_later), 10);
        assert_eq!(buckets.take(eve, 4, rate, much_later), Duration::from_secs(4));
    }
}
