//! Keeps handlers that hang from using up the node's threads, however they are reached.
//!
//! A hung turn is known only after seconds, and a player could start hundreds meanwhile. So only a
//! few turns of one player, and of one handler, may be overdue at once. Further ones wait.
//!
//! Many accounts could keep a handler's honest users waiting for minutes that way. So a handler
//! that has hung for several players is *under siege*: a call of it is given up once it has taken much
//! longer than any that ended, and one such call bars its player. All handlers under siege share one ration.
//!
//! Each account can still cost a thread. The last threads are kept for *regulars*: players who have
//! made nothing hang, and one of whose messages has run well on this node since its first hang.
//!
//! Letters and timers have wider rations of their own, since many that are slow are no attack. Once
//! their handler has hung, those that a player has set off count as that player's messages do. If it
//! keeps hanging for the rest, it is stopped for the actor that writes to it, and in the end for all of them.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::{Duration, Instant},
};

use decant_core::api::{
    access::SubjectId,
    tuning::operator::HANGS_TO_BAR,
    work::{Admission, Caller},
};
use decant_wire::Address;

use super::thread::{Call, Notes};
use crate::tuning::workers::{
    BAR_ARRIVES_WITHIN, HANGS_TO_STOP_OTHERS, HANGS_TO_STOP_SENDER, MOST_ABANDONED_BY_ANYBODY,
    MOST_ABANDONED_BY_PLAYERS, MOST_OVERDUE_OF_OTHERS, MOST_REGULARS, OVERDUE_BEFORE_A_HANG,
    OVERDUE_PER_PLAYER, PLAYERS_TO_BESIEGE, SIEGE_HASTE, SIEGE_LASTS, SPARE_OVERDUE_PER_HANDLER,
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
    /// The new bars, and when each was decided. A visit that was planned before then knows nothing of it,
    /// and the hung turns have left the player's ration.
    new_bars: HashMap<(Handler, String), Instant>,
    regulars: HashSet<SubjectId>,
    /// The longest call of each handler that was overdue, and ended after all.
    longest: HashMap<Handler, Duration>,
    /// Whether some handler is stopped for a caller that is no player.
    stops_others: bool,
}

struct Hangs {
    last: Instant,
    /// The first few players that it hung for lately.
    players: Vec<String>,
    /// How often it has hung for other callers, and for each actor among them.
    of_others: u32,
    of_senders: HashMap<Address, u32>,
}

impl Hangs {
    fn stops(&self, sender: Option<&Address>) -> bool {
        let of_sender = sender.and_then(|it| self.of_senders.get(it));
        self.of_others >= HANGS_TO_STOP_OTHERS
            || of_sender.is_some_and(|it| *it >= HANGS_TO_STOP_SENDER)
    }

    fn is_siege(&self, now: Instant) -> bool {
        self.players.len() >= PLAYERS_TO_BESIEGE && now < self.last + SIEGE_LASTS
    }
}

impl Rationing {
    /// Whether [`Self::admit`] would admit everything.
    pub(super) fn is_calm(&self) -> bool {
        self.overdue.is_empty()
            && self.new_bars.is_empty()
            && self.abandoned < MOST_ABANDONED_BY_PLAYERS
    }

    /// The same, for callers that are no players.
    pub(super) fn is_calm_for_others(&self) -> bool {
        self.overdue.len() < SPARE_OVERDUE_PER_HANDLER
            && self.abandoned < MOST_ABANDONED_BY_PLAYERS
            && !self.stops_others
    }

    pub(super) fn admit(
        &self,
        handler: &Handler,
        caller: Caller,
        cores: usize,
        now: Instant,
    ) -> Admission {
        let ration = 2 * cores + SPARE_OVERDUE_PER_HANDLER;
        let has_room = match caller {
            _ if self.is_stopped(handler, caller) => return Admission::Never,
            Caller::Player(player) => self.has_room_for_player(handler, player, ration, now),
            Caller::Originator(player, _) if self.has_hung(handler) => {
                self.has_room_for_player(handler, player, ration, now)
            }
            _ => self.has_room_for_other(handler, caller, ration),
        };
        if has_room { Admission::Now } else { Admission::Later }
    }

    pub(super) fn is_stopped(&self, handler: &Handler, caller: Caller) -> bool {
        self.handlers.get(handler).is_some_and(|hangs| {
            self.abandoned >= MOST_ABANDONED_BY_ANYBODY
                || (self.abandoned >= MOST_ABANDONED_BY_PLAYERS && !self.is_regular(caller))
                || (caller.player().is_none() && hangs.stops(caller.sender()))
        })
    }

    fn is_regular(&self, caller: Caller) -> bool {
        let is_known = |player| self.regulars.contains(&SubjectId::of(player));
        caller.player().is_some_and(|it| !self.players.contains_key(it) && is_known(it))
    }

    /// Notes that a player's own message has run to its end.
    pub(super) fn note_good_turn(&mut self, player: SubjectId) {
        if self.regulars.len() < MOST_REGULARS {
            self.regulars.insert(player);
        }
    }

    fn has_room_for_player(
        &self,
        handler: &Handler,
        player: &str,
        ration: usize,
        now: Instant,
    ) -> bool {
        if self.new_bars.contains_key(&(handler.clone(), player.into())) {
            return false;
        }
        let is_besieged = self.is_besieged(handler, now);
        // A call holds up a worker until it is overdue. With a ration each, a few handlers whose calls
        // are given up in haste would hold up all workers.
        let besieged = self.handlers.iter().filter(|(_, hangs)| is_besieged && hangs.is_siege(now));
        let sharing: Vec<_> = besieged.map(|(handler, _)| handler).chain([handler]).collect();
        let (mut of_player, mut of_handlers) = (0, 0);
        for call in self.overdue.iter().map(|notes| notes.call()).filter(|it| self.is_a_players(it))
        {
            of_player += usize::from(call.player() == Some(player));
            of_handlers += usize::from(sharing.iter().any(|it| call.is_in(it)));
        }
        of_player < if is_besieged { 1 } else { OVERDUE_PER_PLAYER } && of_handlers < ration
    }

    fn has_room_for_other(&self, handler: &Handler, caller: Caller, ration: usize) -> bool {
        let (mut of_all, mut of_handler, mut of_caller) = (0, 0, 0);
        for call in
            self.overdue.iter().map(|notes| notes.call()).filter(|it| !self.is_a_players(it))
        {
            of_all += 1;
            of_handler += usize::from(call.is_in(handler));
            of_caller +=
                usize::from(call.is_in(handler) && call.caller().sender() == caller.sender());
        }
        let (per_handler, per_caller) = match caller.sender() {
            // A timer has to be parked to wait, so mere overload mustn't bring that about.
            None if !self.has_hung(handler) => (OVERDUE_BEFORE_A_HANG.max(2 * ration), usize::MAX),
            _ => (2 * ration, ration),
        };
        of_handler == 0
            || (of_caller < per_caller
                && of_handler < per_handler
                && of_all < MOST_OVERDUE_OF_OTHERS)
    }

    /// Whether a call counts against players' rations.
    fn is_a_players(&self, call: &Call) -> bool {
        let has_hung = || call.handler().is_some_and(|it| self.has_hung(&it));
        call.caller().is_direct() || (call.player().is_some() && has_hung())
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
    pub(super) fn note_hang(&mut self, handler: Handler, caller: Caller, now: Instant) -> bool {
        let (players, of_senders) = Default::default();
        let hangs = self.handlers.entry(handler.clone()).or_insert(Hangs {
            last: now,
            players,
            of_others: 0,
            of_senders,
        });
        let Some(player) = caller.player() else {
            hangs.of_others += 1;
            if let Some(sender) = caller.sender() {
                *hangs.of_senders.entry(sender.clone()).or_default() += 1;
            }
            self.stops_others |= hangs.stops(caller.sender());
            return false;
        };
        let was_siege = hangs.is_siege(now);
        if now >= std::mem::replace(&mut hangs.last, now) + SIEGE_LASTS {
            hangs.players.clear();
        }
        if !was_siege && !hangs.players.iter().any(|it| it == player) {
            hangs.players.push(player.into());
        }
        let count = self.players.entry(player.into()).or_default();
        *count += 1;
        let bars = was_siege || *count >= HANGS_TO_BAR;
        if bars {
            self.new_bars.insert((handler, player.into()), now);
        }
        bars
    }

    /// From now on the protocol alone enforces the bars that have reached all visits, so that it can lift them.
    pub(super) fn forget_old_bars(&mut self, now: Instant) {
        self.new_bars.retain(|_, since| now < *since + BAR_ARRIVES_WITHIN);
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
        let mut hang =
            |player, now| rationing.note_hang(handler("say"), Caller::Player(player), now);
        assert_eq!(["a", "a", "a", "a"].map(|it| hang(it, start)), [false, false, true, true]);
        assert_eq!(["b", "c", "d", "e"].map(|it| hang(it, start)), [false, false, false, true]);
        assert_eq!(["f", "g"].map(|it| hang(it, start + SIEGE_LASTS)), [false, false]);
    }

    #[test]
    fn a_player_starts_no_more_turns_of_a_handler_while_its_bar_is_on_its_way() {
        let (mut rationing, now) = (Rationing::default(), Instant::now());
        for _ in 0..HANGS_TO_BAR {
            rationing.note_hang(handler("say"), Caller::Player("eve"), now);
        }
        let admit = |it: &Rationing| {
            [("say", "eve"), ("step", "eve"), ("say", "ada")]
                .map(|(name, player)| it.admit(&handler(name), Caller::Player(player), 1, now))
        };
        rationing.forget_old_bars(now);
        assert_eq!(admit(&rationing), [Admission::Later, Admission::Now, Admission::Now]);
        assert!(!rationing.is_calm());
        rationing.forget_old_bars(now + BAR_ARRIVES_WITHIN);
        assert_eq!(admit(&rationing), [Admission::Now; 3]);
        assert!(rationing.is_calm());
    }

    #[test]
    fn a_siege_leaves_a_slow_handler_the_time_that_it_is_known_to_need() {
        let (mut rationing, now, ms) =
            (Rationing::default(), Instant::now(), Duration::from_millis);
        let limit = |rationing: &Rationing| rationing.limit_for(&handler("say"), ms(5000), now);
        assert_eq!(limit(&rationing), ms(5000));
        for player in ["a", "b", "c", "d"] {
            rationing.note_hang(handler("say"), Caller::Player(player), now);
        }
        assert_eq!(limit(&rationing), ms(200));
        rationing.note_late_end(handler("say"), ms(400));
        assert_eq!(limit(&rationing), ms(800));
    }

    #[test]
    fn players_lose_a_handler_that_has_hung_before_the_node_runs_out_of_threads() {
        let (mut rationing, now) = (Rationing::default(), Instant::now());
        rationing.note_hang(handler("say"), Caller::Player("eve"), now);
        let admit = |rationing: &Rationing| {
            ["say", "step"].map(|it| rationing.admit(&handler(it), Caller::Player("ada"), 1, now))
        };
        assert_eq!(admit(&rationing), [Admission::Now; 2]);
        rationing.abandoned = MOST_ABANDONED_BY_PLAYERS;
        assert!(!rationing.is_calm());
        assert_eq!(admit(&rationing), [Admission::Never, Admission::Now]);
    }

    /// Makes a call of this handler overdue, for a new player.
    fn add_overdue(rationing: &mut Rationing, name: &str) {
        let player = format!("eve-{}", rationing.overdue.len());
        rationing.overdue.push(Notes::in_a_call("room/1", name, &player));
    }

    #[test]
    fn handlers_under_siege_share_one_ration() {
        let (mut rationing, now) = (Rationing::default(), Instant::now());
        for (name, player) in
            ["say", "kick"].into_iter().flat_map(|it| ["a", "b", "c", "d"].map(|p| (it, p)))
        {
            rationing.note_hang(handler(name), Caller::Player(player), now);
        }
        (0..2 + SPARE_OVERDUE_PER_HANDLER).for_each(|_| add_overdue(&mut rationing, "say"));
        let admit = |name| rationing.admit(&handler(name), Caller::Player("ada"), 1, now);
        assert_eq!(["kick", "step"].map(admit), [Admission::Later, Admission::Now]);
    }

    #[test]
    fn regulars_keep_a_handler_that_thousands_of_accounts_have_hung_while_there_are_threads() {
        let (mut rationing, now) = (Rationing::default(), Instant::now());
        for player in ["ada", "eve-0"] {
            rationing.note_good_turn(SubjectId::of(player));
        }
        for number in 0..MOST_ABANDONED_BY_PLAYERS {
            rationing.note_hang(handler("say"), Caller::Player(&format!("eve-{number}")), now);
            rationing.abandoned += 1;
        }
        let admit =
            |it: &Rationing, player| it.admit(&handler("say"), Caller::Player(player), 1, now);
        assert_eq!(admit(&rationing, "ada"), Admission::Now);
        assert_eq!(["eve-0", "new"].map(|it| admit(&rationing, it)), [Admission::Never; 2]);
        rationing.abandoned = MOST_ABANDONED_BY_ANYBODY;
        assert_eq!(admit(&rationing, "ada"), Admission::Never);
    }

    /// Nothing tells one more attacker from an honest player, and a thread that hangs never comes back.
    #[test]
    #[should_panic(expected = "an honest player has lost the handler")]
    fn known_issue_honest_players_keep_a_handler_that_thousands_of_accounts_have_hung() {
        let (mut rationing, now) = (Rationing::default(), Instant::now());
        for number in 0..MOST_ABANDONED_BY_PLAYERS {
            rationing.note_hang(handler("say"), Caller::Player(&format!("eve-{number}")), now);
            rationing.abandoned += 1;
        }
        let admission = rationing.admit(&handler("say"), Caller::Player("ada"), 1, now);
        assert!(admission != Admission::Never, "an honest player has lost the handler");
    }

    #[test]
    fn honest_letters_keep_a_handler_that_one_players_timers_have_hung() {
        an_honest_letter_follows_hangs_of(Caller::Originator("eve", None));
    }

    /// Such a timer is many steps from any player's message, so nobody can be barred.
    #[test]
    #[should_panic(expected = "an honest letter has lost the handler")]
    fn known_issue_honest_letters_keep_a_handler_that_nobodys_timers_have_hung() {
        an_honest_letter_follows_hangs_of(Caller::Other);
    }

    fn an_honest_letter_follows_hangs_of(caller: Caller) {
        let (mut rationing, now) = (Rationing::default(), Instant::now());
        for _ in 0..HANGS_TO_STOP_OTHERS {
            rationing.note_hang(handler("say"), caller, now);
        }
        let sender = "room/1".parse().unwrap();
        let admission = rationing.admit(&handler("say"), Caller::Actor(&sender), 1, now);
        assert!(admission != Admission::Never, "an honest letter has lost the handler");
    }
}
