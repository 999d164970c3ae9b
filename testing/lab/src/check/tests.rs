//! The checker has teeth: the lab's real actors play a round, an error is planted on the way in, on
//! the way out or in an actor, and exactly the right counts must rise.

mod frames;
mod rewinds;

use std::time::Duration;

use decant::{Client, Game};
use decant_testing::{Session, World};

use super::{Check::*, *};
use crate::{
    clock::Time,
    cluster::Cut,
    game::{self, *},
    workload::{Population, Workload},
};

const ROOM: Key = Key::new(Kind::Room, 0, 0);
const LOBBY: Key = Key::new(Kind::Room, 1, 0);
const CLIENT: Key = Key::client(2);
const PLAYS: [u64; 4] = [1, 2, 3, 4];

const WORKLOAD: &str = r#"
    seed = 1
    warmup_s = 0
    duration_s = 0
    cluster.nodes = 1
    actors = [
        { name = "room", kind = "room", count = 1, state = 500000, shape = "structs", timer_ms = 100, reports_to = "lobby" },
        { name = "lobby", kind = "lobby", count = 1, state = 1000 },
    ]
    clients = [
        { name = "c", count = 1, player_state = 100, joins = "room", rate = 1, payload = 64, broadcast = 1 },
    ]
"#;

/// One client sends four plays, each of them a broadcast, while the room's timer runs.
struct Round {
    population: Population,
    world: World,
    via_player: bool,
    /// Sessions with the room and the lobby, by slot.
    sessions: [Session<Room>; 2],
    player: Session<Player>,
    conversation: Conversation,
    findings: Findings,
    answers: Vec<Played>,
    /// The last acknowledged play.
    ack: u64,
}

fn game() -> Game {
    with_test_actors(Game::new(1))
}

fn seeded<const KIND: u8>(
    actor: Key,
    population: &Population,
    world: &mut World,
) -> Session<TestActor<KIND>> {
    let client =
        Client { subject: "c".into(), backend: true, subscribed: true, ..Client::default() };
    let session = world.join_as(&actor.actor(), client).unwrap();
    for seed in game::seeds(&population.state(actor), population.traits(actor)) {
        world.ask(&session, seed).unwrap();
    }
    session
}

impl Round {
    fn new(via_player: bool) -> Self {
        let population = Population::new(Workload::parse(WORKLOAD).unwrap());
        let mut world = World::new(game());
        let sessions = [ROOM, LOBBY].map(|actor| seeded(actor, &population, &mut world));
        let player = seeded(CLIENT, &population, &mut world);
        world.ask(&sessions[0], ReportTo(LOBBY)).unwrap();
        let (mut conversation, mut findings) =
            (Conversation::new(CLIENT, CLIENT, ROOM), Findings::default());
        conversation
            .count(&world.ask(&sessions[0], Enter { client: CLIENT }).unwrap(), &mut findings);
        PLAYS.iter().for_each(|number| conversation.send(Time(0), *number));
        world.advance(Duration::from_secs(1));
        Self {
            population,
            world,
            via_player,
            sessions,
            player,
            conversation,
            findings,
            answers: Vec::new(),
            ack: 4,
        }
    }

    /// The cluster runs these plays, in this order.
    fn runs(mut self, numbers: &[u64]) -> Self {
        for &number in numbers {
            let payload = self.population.message(CLIENT, ROOM, number).0.into();
            let play = Play { from: CLIENT, number, payload, shout: Some(Due { at: None }) };
            if self.via_player {
                self.world.ask(&self.player, Relay { to: ROOM, play }).unwrap();
                self.answers.extend(self.world.received::<Played>(&self.sessions[0]));
            } else {
                self.answers.push(self.world.ask(&self.sessions[0], play).unwrap());
            }
        }
        self
    }

    fn verdict(self) -> Vec<(Check, u64)> {
        self.verdict_after(|_, _| {}, |_| {})
    }

    /// `on_wire` meddles with what the client gets, and `at_end` with the actors' summaries.
    fn verdict_after(
        mut self,
        on_wire: impl FnOnce(&mut Vec<Played>, &mut Vec<Shout>),
        at_end: impl FnOnce(&mut [(Key, Summary)]),
    ) -> Vec<(Check, u64)> {
        let (room, mut owners) = (&self.sessions[0], Owners::default());
        let mut shouts = self.world.received::<Shout>(room);
        on_wire(&mut self.answers, &mut shouts);
        for played in &self.answers {
            owners.see(played.stamp);
            self.conversation.answer(played, &mut self.findings);
        }
        shouts.iter().for_each(|shout| self.conversation.hear(shout, &mut self.findings));
        let farewell = self.world.ask(room, Goodbye { client: CLIENT }).unwrap();
        self.conversation.count(&farewell, &mut self.findings);
        self.conversation.close(self.ack, Some(farewell), &mut self.findings);
        self.world.ask(room, Stop { now: true }).unwrap();
        let inspect = Inspect { end: false };
        let mut summaries = [
            (ROOM, self.world.ask(room, inspect.clone()).unwrap()),
            (LOBBY, self.world.ask(&self.sessions[1], inspect.clone()).unwrap()),
            (CLIENT, self.world.ask(&self.player, inspect).unwrap()),
        ];
        at_end(&mut summaries);
        let plays =
            [Plays { from: CLIENT, to: ROOM, count: 4, via: self.via_player.then_some(CLIENT) }];
        self.findings.merge(judge_summaries(&self.population, &plays, &summaries));
        owners.judge(&Crashes::default(), &mut self.findings);
        self.findings.errors.into_iter().filter(|(_, errors)| *errors > 0).collect()
    }
}

fn on_wire(meddle: impl FnOnce(&mut Vec<Played>, &mut Vec<Shout>)) -> Vec<(Check, u64)> {
    Round::new(false).runs(&PLAYS).verdict_after(meddle, |_| {})
}

#[test]
fn a_clean_round_has_no_error_even_across_a_move() {
    for via_player in [false, true] {
        let mut round = Round::new(via_player).runs(&[1, 2]);
        round.world.move_to(game()).unwrap();
        assert_eq!(round.runs(&[3, 4]).verdict(), []);
    }
}

#[test]
fn a_loss_is_caught() {
    assert_eq!(Round::new(false).runs(&[1, 3, 4]).verdict(), [(Lost, 1), (StateErrors, 1)]);
    assert_eq!(Round::new(true).runs(&[1, 3, 4]).verdict(), [(Lost, 1), (StateErrors, 2)]);
    assert_eq!(on_wire(|answers, _| _ = answers.remove(1)), [(Lost, 1)]);
    for nth in [0, 1, 3] {
        assert_eq!(on_wire(|_, shouts| drop(shouts.remove(nth))), [(Lost, 1)]);
    }
}

#[test]
fn a_turn_that_was_answered_and_then_forgotten_is_a_loss() {
    let answered = Round::new(false).runs(&PLAYS).answers;
    let recovered = Round::new(false).runs(&[1, 2, 3]);
    let verdict = recovered.verdict_after(|answers, _| answers.push(answered[3]), |_| {});
    assert_eq!(verdict, [(Lost, 1), (StateErrors, 1)]);
}

#[test]
fn a_play_that_was_never_acknowledged_is_unanswered() {
    let round = Round { ack: 3, ..Round::new(false).runs(&[1, 2, 3]) };
    assert_eq!(round.verdict(), [(Unanswered, 1), (StateErrors, 1)]);
}

#[test]
fn a_duplicate_is_caught_even_if_its_answer_is_hidden() {
    let twice = Round::new(false).runs(&[1, 2, 3, 4, 4]);
    let verdict = twice.verdict_after(|answers, _| answers.truncate(4), |_| {});
    assert_eq!(verdict, [(Duplicated, 1), (StateErrors, 1)]);
    assert_eq!(on_wire(|answers, _| answers.push(answers[1])), [(Duplicated, 1)]);
    assert_eq!(on_wire(|_, shouts| shouts.push(shouts[3].clone())), [(Duplicated, 1)]);
}

#[test]
fn a_swap_is_caught_even_if_the_answers_come_in_order() {
    for via_player in [false, true] {
        let swapped = Round::new(via_player).runs(&[1, 3, 2, 4]);
        assert_eq!(
            swapped.verdict_after(|answers, _| answers.swap(1, 2), |_| {}),
            [(Reordered, 2)]
        );
    }
    assert_eq!(on_wire(|answers, _| answers.swap(1, 2)), [(Reordered, 1)]);
    assert_eq!(on_wire(|_, shouts| shouts.swap(1, 2)), [(Reordered, 1)]);
}

#[test]
fn a_misroute_is_caught() {
    let expected = [(Lost, 1), (Misrouted, 1)];
    assert_eq!(on_wire(|answers, _| answers[1].to = Key(7)), expected);
    assert_eq!(on_wire(|answers, _| answers[1].stamp.actor = LOBBY), expected);
    assert_eq!(on_wire(|_, shouts| shouts[1].stamp.actor = LOBBY), expected);
}

#[test]
fn a_second_owner_and_a_generation_that_did_not_rise_are_caught() {
    let caught = [(OwnerErrors, 1)];
    assert_eq!(on_wire(|answers, _| answers[3].stamp.node += 1), caught);
    assert_eq!(on_wire(|answers, _| answers[0].stamp.generation += 1), caught);
    // The old owner runs a turn after the new one has.
    let moved = |stamp: &mut Stamp| (stamp.node, stamp.generation) = (9, stamp.generation + 2);
    assert_eq!(on_wire(|answers, _| moved(&mut answers[2].stamp)), caught);
    assert_eq!(on_wire(|answers, _| moved(&mut answers[3].stamp)), []);
}

#[test]
fn a_bad_state_is_caught_in_an_idle_actor_too() {
    let mut round = Round::new(false).runs(&PLAYS);
    round
        .world
        .ask(
            &round.player,
            Seed {
                shape: Shape::Bytes,
                collections: game::Collections::Std,
                bytes: vec![0].into(),
                traits: None,
            },
        )
        .unwrap();
    assert_eq!(round.verdict(), [(StateErrors, 1)]);
    let flipped = on_wire(|_, shouts| {
        let mut payload = shouts[0].payload.to_vec();
        payload[5] ^= 1;
        shouts[0].payload = payload.into();
    });
    assert_eq!(flipped, [(StateErrors, 1)]);
}

#[test]
fn a_skipped_and_a_doubled_timer_are_caught() {
    let round = Round::new(false).runs(&PLAYS);
    let skipped = round.verdict_after(|_, _| {}, |summaries| summaries[0].1.firings.due += 1);
    assert_eq!(skipped, [(TimerErrors, 1)]);

    let mut round = Round::new(false).runs(&PLAYS);
    round.world.ask_as_actor(&ROOM.actor::<Room>(), Tick).unwrap();
    assert_eq!(round.verdict(), [(TimerErrors, 1)]);
}

#[test]
fn a_report_between_actors_that_is_repeated_or_lost_is_caught() {
    let mut round = Round::new(false).runs(&PLAYS);
    round
        .world
        .ask_as_actor(&LOBBY.actor::<Room>(), Report { from: ROOM, to: LOBBY, number: 1 })
        .unwrap();
    assert_eq!(round.verdict(), [(Duplicated, 1), (StateErrors, 1)]);

    let round = Round::new(false).runs(&PLAYS);
    let lost = round.verdict_after(|_, _| {}, |summaries| summaries[0].1.reports_sent[0].1 += 1);
    assert_eq!(lost, [(Lost, 1), (StateErrors, 1)]);
}

fn at(seconds: u64) -> Time {
    Time(seconds * 1_000_000)
}

/// A connection that fell silent.
fn silence(door: &str, holders: &[(u64, u32)], last_heard: u64, broke: u64) -> Break {
    Break {
        client: CLIENT,
        door: door.into(),
        holders: holders.iter().map(|(from, node)| (at(*from), *node)).collect(),
        last_heard: at(last_heard),
        at: at(broke),
        stall: Duration::ZERO,
        why: FELL_SILENT.into(),
    }
}

fn fault_at_n3(cut: Option<Cut>) -> Excuse {
    Excuse { from: at(10), until: at(12), nodes: vec![3], doors: moving_door(false), cut }
}

fn moving_door(source_was_killed: bool) -> Vec<MovingDoor> {
    vec![MovingDoor { url: "moving".into(), source_was_killed }]
}

/// The directory is out from 8 s to 50 s.
fn is_counted(broken: Break, excuses: &[Excuse], holds: &[Hold]) -> bool {
    let mut findings = Findings::default();
    judge_breaks(&[broken], excuses, holds, &[(at(8), at(50))], at(0), &mut findings);
    findings.errors[&Reconnects] == 1
}

#[test]
fn a_break_is_excused_only_by_a_fault_that_hit_its_socket() {
    let is_reconnect = |door: &str, holders: &[(u64, u32)], last_heard, broke| {
        is_counted(silence(door, holders, last_heard, broke), &[fault_at_n3(None)], &[])
    };
    assert!(!is_reconnect("", &[(1, 3)], 9, 30), "a quiet client notices late");
    assert!(!is_reconnect("moving", &[(1, 4)], 9, 13));
    assert!(is_reconnect("", &[(1, 4)], 9, 13), "another node held it");
    assert!(is_reconnect("", &[(1, 3), (5, 4)], 9, 13), "it had moved away");
    assert!(is_reconnect("", &[(1, 3)], 8, 9), "it broke before");
    assert!(is_reconnect("", &[(1, 3)], 20, 21), "it survived, and broke later");
}

#[test]
fn an_outage_lengthens_a_kill_only_for_the_doors_that_were_leaving_its_victim() {
    let kill = [Excuse { doors: moving_door(true), ..fault_at_n3(None) }];
    let is_reconnect = |broken| is_counted(broken, &kill, &[]);
    let half_moved = silence("moving", &[(1, 3), (9, 4)], 20, 30);
    assert!(!is_reconnect(half_moved.clone()));
    assert!(
        is_counted(half_moved, &[fault_at_n3(None)], &[]),
        "a source that was paused, or whose target died, still gets the packets"
    );
    assert!(is_reconnect(silence("", &[(1, 3), (9, 4)], 20, 30)), "its door had moved");
    assert!(is_reconnect(silence("moving", &[(1, 3), (9, 4)], 60, 61)), "the outage was over");
}

#[test]
fn a_cut_from_the_directory_alone_excuses_nothing() {
    let held = silence("", &[(1, 3)], 9, 11);
    let moving = silence("moving", &[(1, 4)], 9, 11);
    let never_welcomed = silence("", &[], 9, 11);
    for broken in [held, moving, never_welcomed] {
        let is_reconnect = |cut| is_counted(broken.clone(), &[fault_at_n3(Some(cut))], &[]);
        assert!(is_reconnect(Cut::Directory), "{broken:?}");
        assert!(!is_reconnect(Cut::Peers) && !is_reconnect(Cut::All), "{broken:?}");
    }
}

#[test]
fn a_hold_excuses_only_silence_at_its_door_while_it_lasts() {
    let holds = [Hold { from: at(3), until: at(7), door: "parked".into() }];
    let is_reconnect = |broken| is_counted(broken, &[], &holds);
    let frozen = silence("parked", &[(1, 2)], 3, 6);
    assert!(!is_reconnect(frozen.clone()));
    assert!(is_reconnect(silence("other", &[(1, 2)], 3, 6)), "another door of the same node");
    assert!(is_reconnect(silence("other", &[], 3, 6)), "another door, before its welcome");
    assert!(is_reconnect(silence("parked", &[(1, 2)], 1, 2)), "it gave up before the park");
    assert!(is_reconnect(silence("parked", &[(1, 2)], 3, 8)), "it gave up after the unpark");
    for why in ["the other end closed the connection", "the client gave it up"] {
        assert!(is_reconnect(Break { why: why.into(), ..frozen.clone() }), "{why}");
    }
}

#[test]
fn a_death_is_false_unless_that_very_node_was_harmed_at_the_time() {
    let mut nodes = Incarnations::default();
    for (second, id) in [(1, 7), (20, 7), (21, 8), (19, 7), (22, 8)] {
        nodes.see(1, decant_core::ids::NodeId(id), at(second), at(second));
    }
    let count = |node, from, until| {
        nodes.false_deaths(&[Harm { node, from: at(from), until: at(until) }]).len()
    };
    assert_eq!([count(1, 20, 20), count(1, 10, 19)], [0, 0]);
    assert_eq!([count(2, 20, 20), count(1, 5, 10), count(1, 22, 23)], [1, 1, 1]);
}

#[test]
fn a_node_that_has_restarted_itself_before_it_is_first_seen_is_one_false_death() {
    let mut nodes = Incarnations::default();
    for second in [5, 6] {
        nodes.see_restarted(1, at(second));
        nodes.see(1, decant_core::ids::NodeId(7), at(second), at(second));
    }
    assert_eq!(nodes.false_deaths(&[]).len(), 1);
}
