//! Keeps players from using up the node's threads with messages that hang.
//!
//! A hung turn is known only after seconds, and a player could start hundreds meanwhile. So only a
//! few turns of one player, and of one handler, may be overdue at once. Further ones wait.
//!
//! Many accounts could keep a handler's honest users waiting for minutes that way. So a handler
//! that has hung for several players is *under siege*: a call of it is given up once it has taken much
//! longer than any that ended, and one such call bars its player.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use decant_core::api::{tuning::operator::HANGS_TO_BAR, work::Admission};

use super::thread::Notes;
use crate::tuning::workers::{
    MOST_ABANDONED_BY_PLAYERS, OVERDUE_PER_PLAYER, PLAYERS_TO_BESIEGE, SIEGE_HASTE, SIEGE_LASTS,
    SPARE_OVERDUE_PER_HANDLER,
};

/// A kind of actor, and the name of one of its handlers.
pub(super) type Handler = (String, String);

#[derive(Default)]
pub(super) struct Rationing {
    /// The threads whose jobs are overdue, and not yet abandoned.
    pub(super) overdue: Vec<Arc<Notes>>,
    pub(super) abandoned: usize,
    /// The handlers that have hung on this node.
    handlers: HashMap<Handler, Hangs>,
    /// How many turns of each player have.
    players: HashMap<String, u32>,
    /// The longest call of each handler that was overdue, and ended after all.
    longest: HashMap<Handler, Duration>,
}

struct Hangs {
    last: Instant,
    /// The first few players that it hung for lately.
    players: Vec<String>,
}

impl Hangs {
    fn is_siege(&self, now: Instant) -> bool {
        self.players.len() >= PLAYERS_TO_BESIEGE && now < self.last + SIEGE_LASTS
    }
}

impl Rationing {
    /// Whether [`Self::admit`] would admit everything.
    pub(super) fn is_calm(&self) -> bool {
        self.overdue.is_empty() && self.abandoned < MOST_ABANDONED_BY_PLAYERS
    }

    pub(super) fn admit(
        &self,
        handler: &Handler,
        player: &str,
        cores: usize,
        now: Instant,
    ) -> Admission {
        if self.abandoned >= MOST_ABANDONED_BY_PLAYERS && self.has_hung(handler) {
            return Admission::Never;
        }
        let (mut of_player, mut of_handler) = (0, 0);
        for call in self.overdue.iter().map(|notes| notes.call()).filter(|it| it.player().is_some())
        {
            of_player += usize::from(call.player() == Some(player));
            of_handler += usize::from(call.is_in(handler));
        }
        let per_player = if self.is_besieged(handler, now) { 1 } else { OVERDUE_PER_PLAYER };
        let has_room = of_player < per_player && of_handler < 2 * cores + SPARE_OVERDUE_PER_HANDLER;
        if has_room { Admission::Now } else { Admission::Later }
    }

    pub(super) fn has_hung(&self, handler: &Handler) -> bool {
        self.handlers.contains_key(handler)
    }

    pub(super) fn note_late_end(&mut self, handler: Handler, took: Duration) {
        let longest = self.longest.entry(handler).or_default();
        *longest = took.max(*longest);
    }

    /// How long a player's call may take, given the usual limit.
    pub(super) fn limit_for(&self, handler: &Handler, usual: Duration, now: Instant) -> Duration {
        if !self.is_besieged(handler, now) {
            return usual;
        }
        let longest = self.longest.get(handler).copied().unwrap_or_default();
        (longest * 2).clamp(usual / SIEGE_HASTE, usual)
    }

    fn is_besieged(&self, handler: &Handler, now: Instant) -> bool {
        self.handlers.get(handler).is_some_and(|hangs| hangs.is_siege(now))
    }

    pub(super) fn has_siege(&self, now: Instant) -> bool {
        self.handlers.values().any(|hangs| hangs.is_siege(now))
    }

    /// Counts a call that was abandoned. Returns whether its player is to be barred.
    pub(super) fn note_hang(
        &mut self,
        handler: Handler,
        player: Option<&str>,
        now: Instant,
    ) -> bool {
        let hangs =
            self.handlers.entry(handler).or_insert(Hangs { last: now, players: Vec::new() });
        let Some(player) = player else { return false };
        let was_siege = hangs.is_siege(now);
        if now >= std::mem::replace(&mut hangs.last, now) + SIEGE_LASTS {
            hangs.players.clear();
        }
        if !was_siege && !hangs.players.iter().any(|it| it == player) {
            hangs.players.push(player.into());
        }
        let count = self.players.entry(player.into()).or_default();
        *count += 1;
        was_siege || *count >= HANGS_TO_BAR
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn handler(name: &str) -> Handler {
        ("room".into(), name.into())
    }

    #[test]
    fn it_takes_three_hangs_to_be_barred_and_one_while_several_players_besiege_the_handler() {
        let (mut rationing, start) = (Rationing::default(), Instant::now());
        let mut hang = |player, now| rationing.note_hang(handler("say"), Some(player), now);
        assert_eq!(["a", "a", "a", "a"].map(|it| hang(it, start)), [false, false, true, true]);
        assert_eq!(["b", "c", "d", "e"].map(|it| hang(it, start)), [false, false, false, true]);
        assert_eq!(["f", "g"].map(|it| hang(it, start + SIEGE_LASTS)), [false, false]);
    }

    #[test]
    fn a_siege_leaves_a_slow_handler_the_time_that_it_is_known_to_need() {
        let (mut rationing, now, ms) =
            (Rationing::default(), Instant::now(), Duration::from_millis);
        let limit = |rationing: &Rationing| rationing.limit_for(&handler("say"), ms(5000), now);
        assert_eq!(limit(&rationing), ms(5000));
        for player in ["a", "b", "c", "d"] {
            rationing.note_hang(handler("say"), Some(player), now);
        }
        assert_eq!(limit(&rationing), ms(200));
        rationing.note_late_end(handler("say"), ms(400));
        assert_eq!(limit(&rationing), ms(800));
    }

    #[test]
    fn players_lose_a_handler_that_has_hung_before_the_node_runs_out_of_threads() {
        let (mut rationing, now) = (Rationing::default(), Instant::now());
        rationing.note_hang(handler("say"), Some("eve"), now);
        let admit = |rationing: &Rationing| {
            ["say", "step"].map(|it| rationing.admit(&handler(it), "ada", 1, now))
        };
        assert_eq!(admit(&rationing), [Admission::Now; 2]);
        rationing.abandoned = MOST_ABANDONED_BY_PLAYERS;
        assert!(!rationing.is_calm());
        assert_eq!(admit(&rationing), [Admission::Never, Admission::Now]);
    }
}
