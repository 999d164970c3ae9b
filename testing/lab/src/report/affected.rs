//! Who was affected by each window, and why.

use rayon::prelude::*;

use crate::{
    game::Key,
    load::{Career, Delay, Support, Tie},
    run::history::{Subject, Window},
};

pub(super) struct Affected<'a> {
    windows: &'a [Window],
    /// For each career, the windows that touched it and through what.
    causes: Vec<Vec<(usize, Support)>>,
}

impl<'a> Affected<'a> {
    pub(super) fn new(windows: &'a [Window], careers: &[Career]) -> Self {
        let causes = careers.par_iter().map(|career| {
            let through = |tie: &Tie| {
                let (tie, actor) = (*tie, actor_of(tie, career));
                let touched = windows
                    .iter()
                    .enumerate()
                    .filter(move |(_, window)| touches(window, &tie, actor));
                touched.map(move |(index, _)| (index, tie.to))
            };
            career.ties.iter().flat_map(through).collect()
        });
        Self { windows, causes: causes.collect() }
    }

    /// How many players the event has touched, whether or not they sent anything meanwhile.
    pub(super) fn count(&self, event: usize) -> usize {
        let is_ours = |(window, _): &(usize, _)| self.windows[*window].event == event;
        self.causes.iter().filter(|causes| causes.iter().any(is_ours)).count()
    }

    /// The windows that this delay falls in and whose drain or move touched its player.
    pub(super) fn causes(&self, delay: &Delay) -> impl Iterator<Item = (&'a Window, Support)> {
        let causes = self.causes[delay.career as usize].iter();
        let causes = causes.map(|(index, support)| (&self.windows[*index], *support));
        causes.filter(move |(window, _)| falls_in(delay, window))
    }
}

/// Whether any part of the wait lies in the window.
pub(super) fn falls_in(delay: &Delay, window: &Window) -> bool {
    delay.due <= window.until && window.from <= delay.arrival()
}

/// A player that lives beside an actor is wherever that is.
fn actor_of(tie: &Tie, career: &Career) -> Option<Key> {
    match tie.to {
        Support::Stream => None,
        Support::Player => career.beside.or(Some(career.player)),
        Support::Joined(actor) => Some(actor),
    }
}

fn touches(window: &Window, tie: &Tie, actor: Option<Key>) -> bool {
    if tie.until < window.from || window.done < tie.from {
        return false;
    }
    match (&window.subject, actor) {
        (Subject::Actors(slots), _) => {
            matches!(tie.to, Support::Joined(actor) if slots.contains(&actor.slot()))
        }
        (Subject::Node(_, ranges, key), Some(actor)) if tie.from < window.from => {
            let id = key.id_of(&actor.address());
            ranges.iter().any(|range| range.contains(id))
        }
        // An actor that it came to during the drain may have left already.
        (Subject::Node(node, ..), _) => tie.node == *node,
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use decant_core::ids::{AddressKey, Range};

    use super::*;
    use crate::clock::Time;

    #[test]
    fn a_player_is_affected_only_by_what_was_on_the_node_during_its_drain() {
        let (client, here, elsewhere) = (Key::client(9), Key::client(1), Key::client(2));
        let ranges = [client, here].map(|key| Range::only(AddressKey(7).id_of(&key.address())));
        let (from, done, until) = (Time(100), Time(200), Time(300));
        let subject = Subject::Node(3, ranges.into(), AddressKey(7));
        let windows = [Window {
            phases: None,
            event: 0,
            nth: 0,
            subject,
            from,
            done,
            until,
            took: Duration::ZERO,
            actors_moved: 0,
        }];
        let is_affected = |to, node, (from, until), (due, micros)| {
            let ties = vec![Tie { to, node, from: Time(from), until: Time(until) }];
            let careers = [Career {
                client,
                player: client,
                beside: None,
                probe: true,
                via_player: false,
                ties,
            }];
            let delay = Delay { due: Time(due), micros, career: 0, is_broadcast: false };
            Affected::new(&windows, &careers).causes(&delay).next().is_some()
        };
        let (always, inside) = ((0, 999), (250, 1));

        assert!(is_affected(Support::Stream, 3, (0, 150), inside));
        assert!(!is_affected(Support::Stream, 3, (0, 50), inside), "it left before");
        assert!(!is_affected(Support::Stream, 4, always, inside));
        assert!(is_affected(Support::Player, 4, always, inside), "it came to the node later");
        assert!(is_affected(Support::Joined(here), 3, always, inside));
        assert!(!is_affected(Support::Joined(elsewhere), 3, always, inside), "it left before");
        assert!(is_affected(Support::Joined(here), 3, (150, 999), inside));
        assert!(
            !is_affected(Support::Joined(here), 4, (150, 999), inside),
            "joined after its move"
        );
        assert!(
            is_affected(Support::Player, 3, always, (90, 20)),
            "the wait reaches into the window"
        );
        assert!(!is_affected(Support::Player, 3, always, (301, 20)));
    }
}
