//! What the cluster remembers of game code that has ended a process.
//!
//! The node can't go on, so its driver writes the quarantine, and the player's bar, just before it
//! restarts. That stops one actor and one player. But others may follow, each at the price of a
//! restart. So code that has ended a few nodes is *closed*: no actor of its kind runs it, until an
//! operator lifts those quarantines.
//!
//! An abort in a load, a save or a drop is nobody's if the state came from several turns. So that kind
//! first becomes *wary*: each turn is saved by itself, and the next such abort names a handler and a player.
//! If they go on all the same, the states are bad already, and loads or drops are closed too. An actor that
//! needs a load then waits, and a state that would be dropped is leaked.

use std::collections::{BTreeMap, BTreeSet};

use decant_wire::Address;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::access::Ban;
use super::directory::{ABORT, BAN, Entry, LAST_LIFT, QUARANTINE, Txn};
use super::tuning::operator::ABORTS_TO_CLOSE;
use super::work::{Caller, Quarantine, SAVE, is_state_task};
use crate::time::WallTime;

/// One end of a process.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Abort {
    /// The handler or other task that ran.
    pub task: String,
    /// The player who caused the call, if one did.
    pub player: Option<String>,
    /// When it happened.
    pub at: WallTime,
}

impl Abort {
    /// The write that records it, given what the last try has found. It is `None` if that shows it.
    ///
    /// The write isn't conditional on the node's being alive, since it may be given up already.
    /// It does expect the last lift, so that a try that lands late can't undo a later one.
    pub fn write(&self, actor: &Address, found: &[Entry]) -> Option<Txn> {
        self.write_barring(self.player.as_deref(), actor, found)
    }

    /// The same for an end that may have had another cause. Only a second one bars its player.
    pub fn write_in_doubt(&self, actor: &Address, found: &[Entry]) -> Option<Txn> {
        self.write_barring(None, actor, found)
    }

    fn write_barring(&self, player: Option<&str>, actor: &Address, found: &[Entry]) -> Option<Txn> {
        let entry =
            |key: String| found.iter().find(|it| it.0 == key).cloned().unwrap_or((key, None));
        let [aborts, quarantine] = [ABORT, QUARANTINE].map(|it| entry(format!("{it}{actor}")));
        let mut all: Vec<Self> = read(&aborts).unwrap_or_default();
        if all.contains(self) {
            return None;
        }
        all.push(self.clone());
        let new = Quarantine::new(self.task.clone(), Caller::of(self.player.as_deref(), None));
        let new = read(&quarantine).map(|old: Quarantine| old.and(&new)).unwrap_or(new);
        let mut write = vec![replace(&aborts, &all), replace(&quarantine, &new)];
        let mut expect = vec![entry(LAST_LIFT.into()), aborts, quarantine];
        if let Some(ban) = player.map(|player| entry(format!("{BAN}{player}"))) {
            let old = read::<Ban>(&ban).filter(|it| it.holds_at(self.at));
            if !old.as_ref().is_some_and(|it| it.covers(&self.task)) {
                let handlers = old.into_iter().flat_map(|it| it.handlers);
                write.push(replace(&ban, &Ban::bar(handlers.chain([self.task.clone()]), self.at)));
            }
            expect.push(ban);
        }
        Some(Txn { expect, write })
    }
}

fn read<T: DeserializeOwned>((_, value): &Entry) -> Option<T> {
    serde_json::from_str(value.as_ref()?).ok()
}

fn replace((key, _): &Entry, value: &impl Serialize) -> Entry {
    (key.clone(), Some(serde_json::to_string(value).expect("it is plain data")))
}

/// A task that no actor of a kind runs, or else one that makes the kind wary.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Closure {
    /// The first actor at which it aborted.
    pub(crate) actor: Address,
    pub(crate) task: String,
    /// It holds either for what players set off, or for all else.
    pub(crate) is_for_players: bool,
    /// Whether the task still runs, and only makes the kind wary.
    pub(crate) still_runs: bool,
}

impl Closure {
    /// What these aborts close. That doesn't depend on the time, so all nodes agree.
    pub(crate) fn all(aborts: &BTreeMap<Address, Vec<Abort>>) -> Vec<Self> {
        let mut by_task = BTreeMap::<_, Vec<_>>::new();
        for (actor, all) in aborts {
            for abort in all {
                let cause = abort.player.as_deref().unwrap_or(actor.as_str());
                let task = (actor.kind(), &abort.task, abort.player.is_some());
                by_task.entry(task).or_default().push((abort.at, cause, actor));
            }
        }
        let close = |((_, task, is_for_players), mut all): ((_, &String, _), Vec<_>)| {
            all.sort();
            let begins_a_series = |first: usize, times: usize| {
                let (at, _, _): (WallTime, &str, &Address) = all[first];
                ABORTS_TO_CLOSE.into_iter().any(|(count, within)| {
                    let series = all[first..].iter().take_while(|it| it.0 <= at + within);
                    series.map(|it| it.1).collect::<BTreeSet<_>>().len() >= count * times
                })
            };
            let first_of_series = |times| (0..all.len()).find(|it| begins_a_series(*it, times));
            let actor = all[first_of_series(1)?].2.clone();
            let still_runs = task == SAVE || (is_state_task(task) && first_of_series(2).is_none());
            Some(Self { actor, task: task.clone(), is_for_players, still_runs })
        };
        by_task.into_iter().filter_map(close).collect()
    }

    pub(crate) fn stops(&self, actor: &Address, task: &str, is_players: bool) -> bool {
        self.task == task
            && self.is_for_players == is_players
            && self.is_at(actor)
            && !self.still_runs
    }

    pub(crate) fn is_at(&self, actor: &Address) -> bool {
        self.actor.kind() == actor.kind()
    }

    pub(crate) fn makes_wary(&self) -> bool {
        is_state_task(&self.task)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::api::work::{DROP, LOAD};

    fn abort(task: &str, player: Option<&str>, minutes: u64) -> Abort {
        let at = WallTime(0) + Duration::from_secs(60 * minutes);
        Abort { task: task.into(), player: player.map(Into::into), at }
    }

    fn closes<const N: usize>(aborts: [Abort; N]) -> bool {
        let actor = "room/other".parse().unwrap();
        closures(aborts).iter().any(|it| it.stops(&actor, &it.task, it.is_for_players))
    }

    fn closures<const N: usize>(aborts: [Abort; N]) -> Vec<Closure> {
        let at_a_room = |(key, abort)| (format!("room/{key}").parse().unwrap(), vec![abort]);
        Closure::all(&aborts.into_iter().enumerate().map(at_a_room).collect())
    }

    #[test]
    fn a_drop_that_is_then_traced_to_a_players_turn_stops_nobody_else() {
        let (actor, mut found) = ("room/1".parse().unwrap(), Vec::new());
        for abort in [abort(DROP, None, 0), abort("say", Some("eve"), 1)] {
            found = abort.write(&actor, &found).unwrap().write;
        }
        let quarantine = found.iter().find(|it| it.0.starts_with(QUARANTINE)).and_then(read);
        assert_eq!(quarantine, Some(Quarantine::new("say".into(), Caller::Player("eve"))));
    }

    #[test]
    fn a_second_players_drop_stops_only_the_handler_behind_it() {
        let (actor, mut found) = ("room/1".parse().unwrap(), Vec::new());
        for abort in [abort("say", Some("eve"), 0), abort(DROP, None, 1)] {
            found = abort.write(&actor, &found).unwrap().write;
        }
        let quarantine = |found: &[Entry]| -> Quarantine {
            found.iter().find(|it| it.0.starts_with(QUARANTINE)).and_then(read).unwrap()
        };
        let calls = [
            (DROP, Caller::Other),
            ("say", Caller::Player("eve")),
            ("say", Caller::Player("ann")),
            ("look", Caller::Player("ann")),
        ];
        let stops = |it: Quarantine| calls.map(|(task, caller)| it.stops(task, caller));
        assert_eq!(stops(quarantine(&found)), [true, true, false, false]);
        found = abort("say", Some("mallory"), 2).write(&actor, &found).unwrap().write;
        assert_eq!(stops(quarantine(&found)), [true, true, true, false]);
    }

    #[test]
    fn it_takes_three_causes_in_a_short_time_to_close_a_task() {
        assert!(closes(["a", "b", "c"].map(|player| abort("say", Some(player), 0))));
        assert!(closes([0, 5, 10].map(|minutes| abort("say", None, minutes))));
        assert!(!closes([0, 5, 11].map(|minutes| abort("say", None, minutes))));
        assert!(!closes(["a", "a", "b"].map(|player| abort("say", Some(player), 0))));
        assert!(!closes([Some("a"), Some("b"), None].map(|player| abort("say", player, 0))));
        assert!(!closes([LOAD; 3].map(|task| abort(task, None, 0))));
    }

    #[test]
    fn a_patient_player_closes_a_task_too_and_a_rare_bug_does_not() {
        let every =
            |minutes: u64| [0, 1, 2, 3, 4, 5, 6, 7].map(|it| abort("say", None, it * minutes));
        assert!(closes(every(6)) && !closes(every(6 * 60)));
    }

    #[test]
    fn aborts_in_loads_and_shared_saves_make_their_kind_wary() {
        for task in [LOAD, SAVE] {
            assert!(closures([0; 3].map(|minutes| abort(task, None, minutes)))[0].makes_wary());
        }
    }

    #[test]
    fn aborts_on_states_that_are_bad_already_come_to_an_end() {
        let at_six = |task| closes([0; 6].map(|minutes| abort(task, None, minutes)));
        assert!(at_six(LOAD) && at_six(DROP), "each further actor ends a node");
    }

    #[test]
    fn an_abort_is_written_once_and_leaves_an_operators_ban_as_it_is() {
        let (abort, actor) = (abort("say", Some("eve"), 0), "room/1".parse().unwrap());
        let bars = |txn: &Txn| txn.write.iter().any(|(key, _)| key == "ban/eve");
        let first = abort.write(&actor, &[]).unwrap();
        assert!(bars(&first) && abort.write(&actor, &first.write).is_none());
        let ban = replace(&("ban/eve".into(), None), &Ban::bar([], WallTime(0)));
        assert!(!bars(&abort.write(&actor, &[ban]).unwrap()));
    }
}
