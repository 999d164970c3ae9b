//! A real-time actor on n3 answers three plays, and n4 takes over. Errors are planted in that.

use super::*;

const MATCH: Key = Key::new(Kind::Match, 0, 0);

/// What the client gets.
#[derive(Clone, Copy)]
enum Got {
    /// The answer to a play, from a generation and a turn.
    Answer(u64, u64, u64),
    Broadcast(u64, u64, u64),
    Ack(u64),
    Rewound(u64),
}

use Got::*;

const BEFORE: [Got; 5] =
    [Answer(1, 1, 11), Ack(1), Answer(2, 1, 12), Broadcast(7, 1, 13), Answer(3, 1, 14)];
const AFTER: [Got; 4] = [Rewound(1), Broadcast(7, 2, 12), Answer(2, 2, 13), Answer(3, 2, 14)];

fn stamp(actor: Key, generation: u64, turn: u64) -> Stamp {
    Stamp { actor, node: generation as u32 + 2, generation, turn }
}

/// The actor is on n3 from 5 s to 10 s, and on n4 from 15 s. The client hears of that at 16 s.
fn verdict_on(actor: Key, after: &[Got], fault: Option<Excuse>) -> Vec<(Check, u64)> {
    let (mut findings, mut owners) = (Findings::default(), Owners::default());
    let mut conversation = Conversation::new(CLIENT, CLIENT, actor);
    (1..=3).for_each(|seq| conversation.send(Time(0), seq));
    for got in BEFORE.iter().chain(after) {
        match *got {
            Answer(number, generation, turn) => {
                let stamp = stamp(actor, generation, turn);
                let played = Played { to: CLIENT, number, runs: number, stamp, via: None };
                owners.see(stamp);
                conversation.answer(&played, &mut findings);
            }
            Broadcast(number, generation, turn) => {
                let (stamp, checksum) = (stamp(actor, generation, turn), checksum(&[]));
                let payload = Default::default();
                let shout = Shout { number, due: None, by_timer: true, payload, checksum, stamp };
                conversation.hear(&shout, &mut findings);
            }
            Ack(ack) => conversation.acknowledge(ack),
            Rewound(ran) => conversation.rewind(ran, at(16), &mut findings),
        }
    }
    let farewell = Count { runs: 3, broadcasts: 7, stamp: stamp(actor, 2, 20) };
    conversation.count(&farewell, &mut findings);
    let rewinds = conversation.close(3, Some(farewell), &mut findings);
    let crashes = Crashes::of(&[(MATCH, summary())], fault.as_slice());
    owners.judge(&crashes, &mut findings);
    crashes.judge(&rewinds, at(0), &mut findings);
    findings.errors.into_iter().filter(|(_, errors)| *errors > 0).collect()
}

fn summary() -> Summary {
    let home =
        |node, generation, from| Home { node, generation, from: at(from), until: at(from + 5) };
    let (firings, reports_sent, reports) = Default::default();
    let (stamp, homes) = (stamp(MATCH, 2, 21), vec![home(3, 1, 5), home(4, 2, 15)]);
    Summary { stamp, digest: 0, firings, reports_sent, reports, homes }
}

fn after_a_crash(after: &[Got]) -> Vec<(Check, u64)> {
    verdict_on(MATCH, after, Some(fault_at_n3(None)))
}

#[test]
fn a_rewind_is_excused_only_by_a_fault_on_the_actors_node_while_it_was_there() {
    assert_eq!(after_a_crash(&AFTER), []);
    let timed = |from, until| Excuse { from: at(from), until: at(until), ..fault_at_n3(None) };
    for fault in [
        None,
        Some(Excuse { nodes: vec![5], ..fault_at_n3(None) }),
        Some(Excuse { nodes: vec![4], ..timed(15, 18) }),
        Some(fault_at_n3(Some(Cut::Directory))),
        Some(timed(5, 6)),
        Some(timed(16, 17)),
    ] {
        let verdict = verdict_on(MATCH, &AFTER, fault.clone());
        assert_eq!(verdict, [(OwnerErrors, 1), (RewindErrors, 1)], "{fault:?}");
    }
}

#[test]
fn one_crash_excuses_no_later_rewind() {
    let twice = [&AFTER[..], &[Rewound(3), Broadcast(8, 2, 15)]].concat();
    assert_eq!(after_a_crash(&twice), [(RewindErrors, 1)]);
}

#[test]
fn no_fault_lets_another_kind_go_back() {
    let verdict = verdict_on(ROOM, &AFTER, Some(fault_at_n3(None)));
    assert_eq!(verdict, [(Duplicated, 3), (OwnerErrors, 1), (RewindErrors, 1)]);
}

#[test]
fn a_rewind_that_the_client_is_not_told_of_is_caught() {
    assert_eq!(after_a_crash(&AFTER[1..]), [(Duplicated, 3), (RewindErrors, 1)]);
    assert_eq!(after_a_crash(&[Broadcast(8, 2, 14)]), [(RewindErrors, 1)]);
}

#[test]
fn a_rewind_of_what_was_acknowledged_is_a_loss() {
    assert_eq!(after_a_crash(&[Ack(2), Rewound(1), Answer(3, 2, 13)]), [(Lost, 1)]);
    assert_eq!(after_a_crash(&[Rewound(2), Answer(3, 2, 12)]), [(Lost, 1)]);
}

#[test]
fn exactly_the_answers_that_were_taken_back_must_come_again() {
    assert_eq!(after_a_crash(&AFTER[..3]), [(Lost, 1)]);
    let too_many = [Rewound(2), Answer(2, 2, 13), Answer(3, 2, 14)];
    assert_eq!(after_a_crash(&too_many), [(Duplicated, 1)]);
    let swapped = [Rewound(1), Answer(3, 2, 13), Answer(2, 2, 14)];
    assert_eq!(after_a_crash(&swapped), [(Reordered, 1)]);
}

#[test]
fn an_old_owner_that_is_heard_after_the_new_one_is_caught() {
    let woken = [&AFTER[..], &[Broadcast(8, 1, 15)]].concat();
    assert_eq!(after_a_crash(&woken), [(OwnerErrors, 1)]);
}
