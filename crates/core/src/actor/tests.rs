//! What the log gets of a state, and how that state comes back.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use decant_wire::{Address, Code, Failure, Message};

use super::image::runtime_state::Sink;
use super::image::state::{Culprit, GameRunner};
use super::turns::turn::{Entry, Input, StateHash, TurnRecord, TurnResult};
use super::{Actor, Setup};
use crate::api::access::SubjectId;
use crate::api::calls::deduplicator_of;
use crate::api::config::Config;
use crate::api::errors::Halt;
use crate::api::game::{Call, Frozen, Game, Instance, LoadError, Output, Repeat, Sender, Turn};
use crate::api::tuning::limits::MAX_STATE_BYTES;
use crate::api::work::{Caller, Worker};
use crate::encoding::{Rope, encode, take_stored};
use crate::ids::{AddressKey, AskId, Generation, TimerId};
use crate::mail::{Mail, Outgoing};
use crate::object_layout::Snapshot;
use crate::time::{Instant, WallTime};

/// Its state is a text. A message's name is added to that, and is the patch. A `<` deletes the letter before
/// it, a `?` is unknown to this build, and a `0` in front is migrated to a `1`.
#[derive(Clone, Default)]
struct Texts(Arc<Mutex<Vec<&'static str>>>);

#[derive(Clone)]
struct Text {
    game: Texts,
    good: Vec<u8>,
    added: Vec<u8>,
}

impl Texts {
    fn note(&self, call: &'static str) {
        self.0.lock().unwrap().push(call);
    }

    fn text(&self, good: &[u8]) -> Box<dyn Instance> {
        Box::new(Text { game: self.clone(), good: good.into(), added: Vec::new() })
    }
}

fn edited(text: &[u8], patch: &[u8]) -> Vec<u8> {
    let mut text = text.to_vec();
    patch.iter().for_each(|&it| if it == b'<' { _ = text.pop() } else { text.push(it) });
    text
}

impl Game for Texts {
    fn create(&self, _: &Address) -> Result<Box<dyn Instance>, Failure> {
        Ok(self.text(b""))
    }

    fn load(&self, _: &Address, state: &[u8]) -> Result<Box<dyn Instance>, LoadError> {
        self.note("load");
        match state {
            _ if state.contains(&b'?') => Err(LoadError::Foreign("?".into())),
            [b'0', rest @ ..] => Ok(self.text(&[b"1", rest].concat())),
            _ => Ok(self.text(state)),
        }
    }

    fn import(&self, _: &Address, state: &[u8]) -> Result<Box<dyn Instance>, LoadError> {
        Ok(self.text(state))
    }

    fn migrates(&self, _: &Address, state: &[u8]) -> bool {
        state[0] == b'0'
    }

    fn fold(&self, state: &[u8], patches: &[&[u8]]) -> Result<Vec<u8>, String> {
        self.note("fold");
        Ok(edited(state, &patches.concat()))
    }
}

impl Instance for Text {
    fn turn(&mut self, call: Call<'_>, turn: &mut Turn<'_>) -> Result<Option<Bytes>, Failure> {
        turn.outputs.extend((call.name() == "end").then_some(Output::End));
        self.added.extend(call.name().bytes());
        assert_ne!(call.name(), "panic");
        Ok(None)
    }

    fn write_patch(&mut self, out: &mut Vec<u8>) -> Result<(), String> {
        out.extend(&self.added);
        Ok(())
    }

    fn write_whole(&mut self, out: &mut Vec<u8>) -> Result<(), String> {
        self.game.note("write_whole");
        out.extend(edited(&self.good, &self.added));
        Ok(())
    }

    fn commit(&mut self) {
        self.good = edited(&self.good, &std::mem::take(&mut self.added));
    }

    fn keep(&mut self) -> Result<(), String> {
        unreachable!("no text is real-time")
    }

    fn undo(&mut self) {
        self.added.clear();
    }

    fn apply(&mut self, patches: &[&[u8]]) -> Result<(), String> {
        self.game.note("apply");
        self.good = edited(&self.good, &patches.concat());
        if patches.concat().contains(&b'?') { Err("?".into()) } else { Ok(()) }
    }

    fn freeze(&self) -> Arc<dyn Frozen> {
        Arc::new(self.clone())
    }
}

impl Frozen for Text {
    fn write_whole(&self, out: &mut Vec<u8>) -> Result<(), String> {
        out.extend(&self.good);
        Ok(())
    }
}

struct Unwatched;

impl Worker for Unwatched {
    fn now(&mut self) -> Instant {
        Instant(0)
    }

    fn enter(&mut self, _: &Address, _: &str) {}

    fn leave(&mut self) {}
}

/// One actor on a node of its own.
struct Node {
    game: Texts,
    setup: Setup,
    actor: Actor,
}

impl Node {
    fn new() -> Self {
        let game = Texts::default();
        let setup = Setup {
            last_salvage: Default::default(),
            game: Arc::new(game.clone()),
            taggings: Default::default(),
            node: "n1".into(),
            key: AddressKey(1),
            shows_panics: false,
            tuning: Config::default().tuning,
            retention: Default::default(),
            sessions_per_player: Default::default(),
            parked_letter_bytes: Default::default(),
            parked_letter_timeout: Default::default(),
            session_timeout: Default::default(),
            sweep_ms: Default::default(),
            sweeps_to_expire: Default::default(),
            keeps_closed_streams: Default::default(),
            sweeps_to_attach: Default::default(),
            quarantined: Default::default(),
            barred: Default::default(),
            members: Default::default(),
            seating: Default::default(),
            crashed: Default::default(),
            recently_dead: Default::default(),
            mail_lag_ms: 0,
            room_to_keep: u64::MAX,
            trust: Default::default(),
            closures: Default::default(),
            newer_nodes: Default::default(),
            pools: Default::default(),
            dead: Default::default(),
            knows_newer_release: Default::default(),
        };
        Self { game, setup, actor: Actor::new("text/1".parse().unwrap()).0 }
    }

    fn restored(snapshot: Snapshot) -> Self {
        let node = Self::new();
        let runner = &mut GameRunner { setup: &node.setup, worker: &mut Unwatched, life: None };
        Self { actor: Actor::restore(runner, &(snapshot, Rope::default())).unwrap(), ..node }
    }

    /// Runs a turn, and returns what the log gets of its state.
    fn add(&mut self, text: &str) -> Result<Bytes, Failure> {
        let (Actor { runtime, state, .. }, mut entries) = (&mut self.actor, Vec::new());
        let runner = &mut GameRunner { setup: &self.setup, worker: &mut Unwatched, life: None };
        let (address, message) =
            (&runtime.address, Message { name: text.into(), body: Bytes::new() });
        let call = Call::Message { from: Sender::Timer(TimerId(1)), message: &message, ask: false };
        let turn = Turn {
            address,
            time: WallTime(0),
            steady_time: WallTime(0),
            version: crate::version::Version::NEWEST,
            node: "n1",
            seats: &*self.setup.seating,
            generation: Generation(1),
            sessions: &super::clients::roster::RosterAt { runtime, group: &[], call },
            backlogged: &[],
            is_last_call: false,
            remembered: self.setup.remembered(),
            room_to_keep: u64::MAX,
            refused_by: &Default::default(),
            missed_firings: 0,
            random: fastrand::Rng::with_seed(0),
            outputs: Vec::new(),
        };
        state.load(runner, address);
        let culprit = Culprit { address, handler: text, caller: Caller::Other };
        let ran = state.run_handler(runner, culprit, call, turn);
        ran.inspect_err(|_| state.undo(runner.worker, culprit))??;
        state.log(runner, (address, &mut runtime.state_hash), &mut entries)?;
        Ok(entries.into())
    }

    /// Follows entries as the target of a move does, and returns the state.
    fn follow(&mut self, entries: &[&Bytes]) -> Result<String, Halt> {
        let runner = &mut GameRunner { setup: &self.setup, worker: &mut Unwatched, life: None };
        let (mut rope, mut text) = (Rope::default(), Vec::new());
        entries.iter().for_each(|&it| rope.push(it.clone()));
        self.actor.follow(runner, &rope)?;
        let Actor { runtime, state, .. } = &mut self.actor;
        state.load(runner, &runtime.address);
        state.halt().cloned().map_or(Ok(()), Err)?;
        state.freeze().unwrap().write_whole(&mut text).unwrap();
        Ok(String::from_utf8(text).unwrap())
    }

    fn snapshot(&mut self) -> Snapshot {
        let draft =
            self.actor.state.draft(&self.actor.runtime.address, self.actor.runtime.life).unwrap();
        let state = draft.write(&self.setup, &mut Unwatched).unwrap();
        Snapshot { runtime: self.actor.encode_runtime_state(), state }
    }

    /// The calls that cost by the state's size, and `apply`, since this was last asked.
    fn calls(&self) -> Vec<&'static str> {
        std::mem::take(&mut self.game.0.lock().unwrap())
    }
}

fn log_of<const N: usize>(texts: [&str; N]) -> [Bytes; N] {
    let mut source = Node::new();
    texts.map(|text| source.add(text).unwrap())
}

fn entry(mut entries: &[u8]) -> Entry<'_> {
    take_stored(&mut entries).unwrap()
}

#[test]
fn the_first_turn_logs_the_whole_state_and_a_later_one_only_what_it_changed() {
    let [first, second, reading] = log_of(["a", "b", ""]);
    assert!(matches!(entry(&first), Entry::Whole(b"a")));
    assert!(matches!(entry(&second), Entry::Patch(_, b"b")));
    assert!(reading.is_empty());
}

#[test]
fn a_panic_is_undone_without_a_load() {
    let mut node = Node::new();
    let first = node.add("a").unwrap();
    assert_eq!(node.add("panic").unwrap_err().code, Code::Panicked);
    let second = node.add("b").unwrap();
    assert_eq!(node.calls(), ["write_whole"]);
    assert_eq!(Node::new().follow(&[&first, &second]).unwrap(), "ab");
}

#[test]
fn a_target_loads_once_and_then_applies_each_patch() {
    let ([a, b, c], mut target) = (log_of(["a", "b", "c"]), Node::new());
    let states = [a, b, c].map(|entries| target.follow(&[&entries]).unwrap());
    assert_eq!(states, ["a", "ab", "abc"]);
    assert_eq!(target.calls(), ["load", "apply", "apply"]);
    assert!(matches!(entry(&target.add("d").unwrap()), Entry::Patch(_, b"d")));
}

#[test]
fn a_patch_on_the_wrong_base_halts_its_actor() {
    let ([a, b, c], [other]) = (log_of(["a", "b", "c"]), log_of(["x"]));
    for entries in [&[&a, &c][..], &[&a, &b, &b], &[&other, &b], &[&b]] {
        let mut node = Node::new();
        assert!(matches!(node.follow(entries), Err(Halt::Unreadable(_))));
        assert!(!node.actor.has_all_its_turns());
    }
}

#[test]
fn a_patch_fits_both_a_snapshot_and_the_log_before_that() {
    let mut source = Node::new();
    let [a, b] = ["a", "b"].map(|text| source.add(text).unwrap());
    let (snapshot, c) = (source.snapshot(), source.add("c").unwrap());
    assert_eq!(Node::restored(snapshot).follow(&[&c]).unwrap(), "abc");
    assert_eq!(Node::new().follow(&[&a, &b, &c]).unwrap(), "abc");
}

#[test]
fn a_migrated_state_reaches_no_snapshot_before_a_turn_has_logged_it_whole() {
    let ([old, a], mut node) = (log_of(["0", "a"]), Node::new());
    assert_eq!(node.follow(&[&old, &a]).unwrap(), "1a");
    assert_eq!(node.calls(), ["fold", "load"]);
    assert!(matches!(entry(&node.add("").unwrap()), Entry::Whole(b"1a")));

    let mut node = Node::new();
    node.follow(&[&old, &a]).unwrap();
    assert_eq!(node.snapshot().state, "0a");
}

#[test]
fn a_state_of_format_8_is_logged_whole_by_its_next_turn() {
    let mut node = Node::new();
    node.add("a").unwrap();
    node.actor.runtime.state_hash = StateHash::default();
    let entries = Node::restored(node.snapshot()).add("b").unwrap();
    assert!(matches!(entry(&entries), Entry::Whole(b"ab")));
}

#[test]
fn an_actor_waits_for_a_newer_release_only_if_its_last_state_needs_that() {
    let [a, used, unused] = log_of(["a", "?", "<b"]);
    assert_eq!(Node::new().follow(&[&a, &used]), Err(Halt::WaitsForRelease("?".into())));
    assert_eq!(Node::new().follow(&[&a, &used, &unused]).unwrap(), "ab");

    let mut target = Node::new();
    target.follow(&[&a, &used]).unwrap_err();
    assert_eq!(target.follow(&[&unused]).unwrap(), "ab");
}

#[test]
fn a_state_is_measured_only_once_its_patches_have_added_up_to_the_limit() {
    let mut node = Node::new();
    node.add("a").unwrap();
    node.calls();
    node.actor.state.most_bytes = MAX_STATE_BYTES - 1;
    node.add("b").unwrap();
    assert!(node.calls().is_empty());
    assert!(matches!(entry(&node.add("c").unwrap()), Entry::Patch(_, b"c")));
    assert_eq!((node.calls(), node.actor.state.most_bytes), (vec!["write_whole"], 3));
}

#[test]
fn an_actor_of_format_8_that_is_a_day_ahead_sets_no_clock_and_keeps_its_timers_waiting() {
    let ([now, hour], day) =
        ([1_800_000_000, 3600].map(Duration::from_secs), Duration::from_secs(86_400));
    let now = WallTime(0) + now;
    let [mut source, mut target] = [(); 2].map(|()| {
        // An address, and then nothing in any field.
        let runtime = [&b"\x06text/1"[..], &[0; 100]].concat().into();
        let mut node = Node::restored(Snapshot { runtime, state: "a".into() });
        let message = Message { name: "tick".into(), body: Bytes::new() };
        let outputs =
            vec![Output::SetTimer { id: TimerId(1), after: hour, repeat: Repeat::Never, message }];
        let result = Ok(TurnResult { outputs, ..TurnResult::default() });
        let turn = TurnRecord { time: now + day, seed: 0, input: Input::LastTurn, result };
        node.follow(&[&encode(&Entry::Turn(turn))]).unwrap();
        node
    });
    assert!(source.actor.time() <= now);
    let mut entries = Vec::new();
    source.actor.runtime.check_time(now, &mut entries);
    target.follow(&[&entries.into()]).unwrap();
    for Node { actor, .. } in [source, target] {
        assert_eq!((actor.time(), actor.alarm()), (now, Some(now + hour)));
    }
}

/// Applies a turn, and returns the letter that it writes.
fn letter_of(node: &mut Node, input: Input, outputs: Vec<Output>) -> Option<Input> {
    let (result, mut out) =
        (Ok(TurnResult { handled: true, outputs, ..TurnResult::default() }), Vec::new());
    let turn = TurnRecord { time: WallTime(0), seed: 1, input, result };
    node.actor.runtime.apply(turn, &mut Sink::new(node.setup.key, &mut out, true));
    out.into_iter().find_map(|it| match it {
        Outgoing::ToActor(_, Mail::Letter { letter, .. }) => Some(Input::Letter(letter)),
        _ => None,
    })
}

#[test]
fn a_deduplicator_pays_for_a_late_answer_and_one_that_nobody_waits_for_is_emptied() {
    let (deduplicator, to): (_, Address) =
        (deduplicator_of("eve", false, b""), "text/2".parse().unwrap());
    let [mut asker, mut bank] =
        [&deduplicator, &to].map(|it| Node { actor: Actor::new(it.clone()).0, ..Node::new() });
    let [message, then] = ["pay"; 2].map(|name| Message { name: name.into(), body: Bytes::new() });
    let ask = letter_of(&mut asker, Input::LastTurn, vec![Output::Ask { to, message, then }]);
    let deferral = Output::Defer { ask: AskId(7), patience: Duration::ZERO };
    letter_of(&mut bank, ask.unwrap(), vec![deferral]);

    let answer = |ask, body: &'static str| Output::Answer { ask: AskId(ask), body: body.into() };
    let (mut outputs, mut charged) = ([answer(7, "open"), answer(8, "forgotten")], Vec::new());
    bank.actor
        .runtime
        .price_late_answers(&mut outputs, |payer, bytes| charged.push((payer, bytes)));
    assert_eq!(charged, [(SubjectId::of(deduplicator.as_str()), 4)]);
    assert_eq!(outputs, [answer(7, "open"), answer(8, "")]);
}

#[test]
fn the_answer_to_an_ask_that_was_deferred_before_a_salvage_waits_for_an_operator() {
    for (entries, is_parked) in [(super::salvage(), true), (super::interruption(), false)] {
        let (mut asker, to): (_, Address) = (Node::new(), "text/2".parse().unwrap());
        let mut bank = Node::restored(Snapshot { state: "a".into(), ..Actor::new(to.clone()).1 });
        let [message, then] =
            ["pay"; 2].map(|name| Message { name: name.into(), body: Bytes::new() });
        let ask = letter_of(&mut asker, Input::LastTurn, vec![Output::Ask { to, message, then }]);
        letter_of(
            &mut bank,
            ask.unwrap(),
            vec![Output::Defer { ask: AskId(7), patience: Duration::ZERO }],
        );
        bank.follow(&[&entries]).unwrap();

        let answer = letter_of(&mut bank, Input::Timer(TimerId(7)), Vec::new()).unwrap();
        let runtime = &asker.actor.runtime;
        let why = runtime.obstacle(&asker.setup, &answer, Default::default());
        assert_eq!(why.as_ref().is_some_and(super::inputs::parking::may_have_run), is_parked);
        assert!(matches!(runtime.call_for(&answer), Some(Call::Answer { .. })));
    }
}

#[test]
fn a_returned_letter_that_waited_for_room_when_its_actor_was_reset_reaches_no_later_life() {
    let (mut node, bank): (_, Address) = (Node::new(), "bank/1".parse().unwrap());
    letter_of(&mut node, Input::LastTurn, Vec::new());
    let (message, life) =
        (Message { name: "pay".into(), body: Bytes::new() }, node.actor.runtime.life);
    let why = super::inputs::parking::waits_for_room_at(&bank);
    let content = crate::mail::Content::Undelivered { message, why: why.clone(), life };
    let letter = super::inputs::parking::Unrun::Letter { from: bank, content };
    node.actor.runtime.parking.add(letter, Default::default(), why, WallTime(0));
    letter_of(&mut node, Input::Reset, vec![Output::End]);

    let parking = &mut node.actor.runtime.parking;
    parking.note_room_but_at(&[], usize::MAX);
    assert_eq!((parking.len(), parking.next_to_try(Default::default())), (1, None));
}

fn wait_for_room_with(node: &mut Node, timer: &str) {
    letter_of(node, Input::Import, Vec::new());
    let message = Message { name: timer.into(), body: Bytes::from_static(&[0xc0]) };
    let timer = super::inputs::parking::Unrun::Timer { id: TimerId(1), message, firings: 1 };
    let why = super::inputs::parking::waits_for_room_at(&"bank/1".parse().unwrap());
    node.actor.runtime.parking.add(timer, Default::default(), why, WallTime(0));
}

fn delete_for_good(node: Node) -> Box<super::Report> {
    use crate::api::actors::{OrderedRemedy, Remedy};

    let remedy = Some(OrderedRemedy { remedy: Remedy::DeleteForGood, order: None }.into());
    Box::new(super::Visit { remedy, ..visit_of(node) }).run(&mut Unwatched, None)
}

fn visit_of(Node { setup, actor, .. }: Node) -> super::Visit {
    let (instant, time) = (Instant(0), WallTime(0));
    super::Visit {
        setup: Some(setup.into()),
        now: crate::time::Now { instant, wall: time },
        time,
        seed: 1,
        sweeps_slept: 0,
        actor: Some(actor.into()),
        image: None,
        image_bytes: 100,
        followed: Rope::default(),
        unsaved: None,
        may_run_ahead: false,
        fallback_bytes: usize::MAX,
        may_draft: false,
        mail: Vec::new(),
        report: None,
        terms: super::Terms {
            is_group_full: false,
            is_node_full: false,
            steady_time: WallTime(0),
            version: crate::version::Version::NEWEST,
            room_in_the_log: usize::MAX,
            is_log_behind: false,
            was_taken_back: false,
            room_for_letters: super::LetterRoom { usual: 0, least: 0, laggards: Vec::new() },
            room_to_linger: usize::MAX,
            is_outflow_short: false,
            may_answer_upto: usize::MAX,
            players: Default::default(),
        },
        lease: Some((Generation(1), Instant::NEVER)),
        slice: Duration::ZERO,
        interim_bytes: 0,
        inquiry: Default::default(),
        chores: Default::default(),
        remedy: None,
    }
}

fn inputs_of(report: &super::Report) -> Vec<Input> {
    let rest = &mut &report.entries[..];
    let inputs = std::iter::from_fn(|| take_stored(rest).ok()).filter_map(|entry| match entry {
        Entry::Turn(turn) => Some(turn.input),
        _ => None,
    });
    inputs.collect()
}

#[test]
fn what_waits_for_room_runs_before_a_deletion() {
    let mut node = Node::new();
    wait_for_room_with(&mut node, "pay");
    let inputs = inputs_of(&delete_for_good(node));
    let is_right = matches!(inputs[..], [Input::Retry(_), Input::LastTurn, Input::DeleteForGood]);
    assert!(is_right, "{inputs:?}");
}

#[test]
fn an_actor_that_is_deleted_for_good_sleeps_as_a_tombstone() {
    let wake = delete_for_good(Node::new()).actor.unwrap().wake(WallTime(0));
    assert!(matches!(wake, crate::object_layout::Wake::ToForget(sleep) if sleep.due.is_none()));
}

#[test]
fn only_a_later_copy_of_an_old_letter_is_doubted_by_an_actor_that_was_lost_awake() {
    let (to, second): (Address, _) = ("text/2".parse().unwrap(), Duration::from_secs(1));
    let is_parked = |written_at: WallTime, was_awake, is_a_repeat| {
        let (mut writer, mut out) = (Node::new(), Vec::new());
        writer.actor.runtime.take_over(&writer.setup);
        writer.actor.runtime.time = written_at;
        writer.actor.note_time(written_at, crate::version::Version::NEWEST);
        let message = Message { name: "pay".into(), body: Bytes::new() };
        let tell = vec![Output::Tell { to: to.clone(), message }];
        let mut letter = letter_of(&mut writer, Input::LastTurn, tell).unwrap();
        writer.actor.resend_letters(writer.setup.key, &mut out, crate::ids::Range::ALL);
        if is_a_repeat
            && let Some(Outgoing::ToActor(_, Mail::Letter { letter: copy, .. })) = out.pop()
        {
            letter = Input::Letter(copy);
        }
        let blank = in_place_of_a_lost_one(WallTime(0) + 5 * second, was_awake);
        blank.runtime.obstacle(&writer.setup, &letter, Default::default()).is_some()
    };
    let (old, new) = (WallTime(0) + 4 * second, WallTime(0) + 6 * second);
    assert!(is_parked(old, true, true));
    assert!(
        !is_parked(old, true, false) && !is_parked(old, false, true) && !is_parked(new, true, true)
    );
}

fn in_place_of_a_lost_one(at: WallTime, was_awake: bool) -> Actor {
    use crate::version::{Since, Version};

    let counters = Since::new(Version::NEWEST, super::LostCounters::new(at, was_awake));
    Actor::in_place_of_a_lost_one((crate::ids::ActorId(7), None), counters).unwrap().0
}

#[test]
fn the_tombstone_of_a_lost_image_sleeps_and_outlasts_any_halt_of_its_writers() {
    let (setup, mut actor) = (Node::new().setup, in_place_of_a_lost_one(WallTime(0), false));
    let time = WallTime(0) + Duration::from_secs(1000 * 24 * 3600);
    actor.age(&setup, super::Ageing { time, steady_time: time, is_idle: true }, &mut Vec::new());
    assert!(!actor.is_blank(), "it has forgotten the loss");
    let crate::object_layout::Wake::ToForget(sleep) = actor.wake(time) else { panic!() };
    assert!(actor.is_at_rest() && sleep.due.is_none());
}

#[test]
fn an_export_has_an_actor_that_has_learnt_its_address_since_its_snapshot() {
    use crate::api::dumps::{Lines, Wanted};

    let (mut actor, mut entries) = (in_place_of_a_lost_one(WallTime(0), false), Vec::new());
    let state = [&decant_data::header::header(1, true)[..], &[0xc0]].concat().into();
    let snapshot = Snapshot { runtime: actor.encode_runtime_state(), state };
    actor.learn_its_address([&"room/7".parse().unwrap()].into_iter(), &mut entries);
    let image = (snapshot, Rope::from(Bytes::from(entries)));
    let counts =
        [Wanted::All, Wanted::Kind("room".into()), Wanted::Kind("bank".into())].map(|it| {
            let mut lines = Lines::default();
            lines.add(&it, crate::ids::ActorId(7), Ok(image.clone()));
            lines.actors
        });
    assert_eq!(counts, [1, 1, 0]);
}

#[test]
fn an_export_has_a_timer_that_waits_for_room() {
    let mut node = Node::new();
    wait_for_room_with(&mut node, "pay");
    let state = [&decant_data::header::header(1, true)[..], &[0xc0]].concat().into();
    let snapshot = Snapshot { runtime: node.actor.encode_runtime_state(), state };
    let dump = super::image::dump::dump(&(snapshot, Rope::default())).unwrap().unwrap();
    assert_eq!(dump.timers.len(), 1);
}

#[test]
fn an_export_has_a_repeating_timer_as_overdue_if_a_firing_of_it_waits_for_room() {
    let (mut node, day) = (Node::new(), Duration::from_secs(86_400));
    let message = Message { name: "pay".into(), body: Bytes::from_static(&[0xc0]) };
    let repeat = Repeat::CatchingUp(day);
    let set = |id| Output::SetTimer { id, after: day, repeat, message: message.clone() };
    letter_of(&mut node, Input::Import, vec![set(TimerId(1)), set(TimerId(2))]);
    let firing = super::inputs::parking::Unrun::Timer { id: TimerId(2), message, firings: 1 };
    let why = super::inputs::parking::waits_for_room_at(&"bank/1".parse().unwrap());
    node.actor.runtime.parking.add(firing, Default::default(), why, WallTime(0));

    let state = [&decant_data::header::header(1, true)[..], &[0xc0]].concat().into();
    let snapshot = Snapshot { runtime: node.actor.encode_runtime_state(), state };
    let dump = super::image::dump::dump(&(snapshot, Rope::default())).unwrap().unwrap();
    let timers = Vec::from_iter(dump.timers.iter().map(|it| (it.id.0, it.due_us, it.period_ns)));
    let period = Some(day.as_nanos() as u64);
    assert_eq!(timers, [(2, WallTime(0), period), (1, WallTime(0) + day, period)]);
}

#[test]
fn an_import_runs_no_migration_that_is_closed_and_blames_one_that_runs() {
    use crate::api::work::{LOAD, MIGRATE};

    #[derive(Default)]
    struct Blamed(Vec<String>);
    impl Worker for Blamed {
        fn now(&mut self) -> Instant {
            Instant(0)
        }
        fn enter(&mut self, _: &Address, _: &str) {}
        fn leave(&mut self) {}
        fn blame(&mut self, task: &str, _: Caller) {
            self.0.push(task.into());
        }
    }
    let import = |version: u8, closed: &str| {
        let (mut setup, mut worker) = (Node::new().setup, Blamed::default());
        let (actor, task) = ("text/2".parse().unwrap(), closed.into());
        let closure =
            crate::api::aborts::Closure { actor, task, is_for_players: false, still_runs: false };
        setup.closures = vec![closure];
        let dump = format!(r#"{{"actor": "text/1", "version": {version}, "state": "a"}}"#);
        let dump = serde_json::from_str(&dump).unwrap();
        let import = crate::api::dumps::Import { dump, replace: true, from_backup: false };
        try_import(&setup, &mut worker, import).map(|()| worker.0)
    };
    // A state begins with its version.
    let (old, new) = (b'0', b'1');
    assert_eq!(import(old, MIGRATE), Err(Halt::Closed(MIGRATE).to_string()));
    assert_eq!(import(old, "say"), Ok(vec![MIGRATE.into()]));
    assert_eq!([MIGRATE, LOAD].map(|closed| import(new, closed)), [Ok(vec![]), Ok(vec![])]);
}

fn try_import(
    setup: &Setup,
    worker: &mut dyn Worker,
    import: crate::api::dumps::Import,
) -> Result<(), String> {
    use crate::api::actors::{OrderedRemedy, Remedy};

    let blank = Actor::new(import.dump.actor.clone());
    let ordered = OrderedRemedy { remedy: Remedy::Import(import.into()), order: None };
    let when = (WallTime(0), 0, &Default::default());
    match Actor::image_after_import(blank, (setup, worker), &ordered, when) {
        Err(crate::api::operator::Refusal::BadImport(why)) => Err(why),
        other => other.map(drop).map_err(|why| panic!("{why:?}")),
    }
}

#[test]
fn a_backups_state_gets_none_of_an_imports_leniency() {
    let is_taken = |from_backup| {
        let dump = r#"{"actor": "text/1", "version": 1, "state": "?"}"#;
        let dump = serde_json::from_str(dump).unwrap();
        let import = crate::api::dumps::Import { dump, replace: true, from_backup };
        try_import(&Node::new().setup, &mut Unwatched, import).is_ok()
    };
    assert!(is_taken(false) && !is_taken(true));
}

#[test]
fn a_letter_that_was_parked_at_a_missing_actor_is_tried_once_that_is_created() {
    let mut node = Node::new();
    let message = Message { name: "pay".into(), body: Bytes::new() };
    let content = crate::mail::Content::Tell(message, Default::default());
    let letter = super::inputs::parking::Unrun::Letter { from: "bank/1".parse().unwrap(), content };
    let (parking, why) = (&mut node.actor.runtime.parking, Failure::new(Code::Unknown, ""));
    assert_eq!(parking.next_to_try(Default::default()), None);
    parking.add(letter, Default::default(), why, WallTime(0));
    assert_eq!(parking.next_to_try(Default::default()), None);
    letter_of(&mut node, Input::Import, Vec::new());
    let runtime = &mut node.actor.runtime;
    assert!(runtime.parking.next_to_try(runtime.life).is_some());
}

fn park_a_failed_timer(node: &mut Node) {
    let message = Message { name: "pay".into(), body: Bytes::new() };
    let timer = super::inputs::parking::Unrun::Timer { id: TimerId(1), message, firings: 1 };
    let why = Failure::new(Code::Panicked, "");
    node.actor.runtime.parking.add(timer, Default::default(), why, WallTime(0));
}

#[test]
fn a_timer_that_has_outlived_its_actor_is_apart_from_a_later_one_of_its_number() {
    let mut node = Node::new();
    letter_of(&mut node, Input::Import, Vec::new());
    park_a_failed_timer(&mut node);
    letter_of(&mut node, Input::Timer(TimerId(0)), vec![Output::End]);
    letter_of(&mut node, Input::Import, Vec::new());
    park_a_failed_timer(&mut node);
    assert_eq!(node.actor.parked(), 2);
    letter_of(&mut node, Input::Timer(TimerId(0)), vec![Output::CancelTimer(TimerId(1))]);
    assert_eq!(node.actor.parked(), 1);
}

#[test]
fn a_reset_and_a_deletion_drop_the_parked_timers_of_every_life() {
    for order in [Input::Reset, Input::Delete] {
        let mut node = Node::new();
        park_a_failed_timer(&mut node);
        letter_of(&mut node, Input::Timer(TimerId(0)), vec![Output::End]);
        letter_of(&mut node, Input::Import, Vec::new());
        park_a_failed_timer(&mut node);
        assert_eq!(node.actor.parked(), 2);
        letter_of(&mut node, order, vec![Output::End]);
        assert_eq!(node.actor.parked(), 0);
    }
}

/// What may not be dropped can be bounded only at its source.
#[test]
#[should_panic(expected = "too many parked inputs")]
fn known_issue_a_new_life_sets_timers_however_much_earlier_ones_have_parked() {
    let (mut node, message) = (Node::new(), Message { name: "set".into(), body: Bytes::new() });
    let to = node.actor.address().clone();
    park_a_failed_timer(&mut node);
    letter_of(&mut node, Input::Timer(TimerId(0)), vec![Output::End]);
    let tell = Output::Tell { to, message: message.clone() };
    let letter = letter_of(&mut node, Input::Import, vec![tell]).unwrap();
    let (id, after, repeat) = (TimerId(2), Duration::ZERO, Repeat::Never);
    let (runtime, timer) = (&node.actor.runtime, Output::SetTimer { id, after, repeat, message });
    let call = runtime.call_for(&letter).unwrap();
    runtime.check_quotas((100, &Default::default()), (&letter, call), &[timer]).unwrap();
}

#[test]
fn a_cancelled_timer_does_not_fire_though_it_is_due_or_parked() {
    let (mut node, id) = (Node::new(), TimerId(1));
    let message = Message { name: "pay".into(), body: Bytes::new() };
    let repeat = Repeat::CatchingUp(Duration::from_secs(1));
    letter_of(
        &mut node,
        Input::Import,
        vec![Output::SetTimer { id, after: Duration::ZERO, repeat, message }],
    );
    park_a_failed_timer(&mut node);
    assert_eq!((node.actor.alarm(), node.actor.parked()), (Some(WallTime(0)), 1));
    letter_of(&mut node, Input::Timer(TimerId(0)), vec![Output::CancelTimer(id)]);
    assert_eq!((node.actor.alarm(), node.actor.parked()), (None, 0));
}

#[test]
fn an_actor_that_a_waiting_input_ends_ahead_of_its_deletion_gets_no_turn_after_that() {
    let mut node = Node::new();
    wait_for_room_with(&mut node, "end");
    let inputs = inputs_of(&delete_for_good(node));
    assert!(matches!(inputs[..], [Input::Retry(_), Input::DeleteForGood]), "{inputs:?}");
}

/// A firing in between could come to wait as well, and so would one during each further try.
#[test]
fn the_input_that_ends_an_actor_runs_right_after_its_last_call() {
    let (mut node, effect) = (Node::new(), crate::ids::EffectId(1));
    let named = |name: &str| Message { name: name.into(), body: Bytes::new() };
    let (id, after, repeat) = (TimerId(2), Duration::ZERO, Repeat::Never);
    let firing = Output::SetTimer { id, after, repeat, message: named("tick") };
    letter_of(
        &mut node,
        Input::Import,
        vec![firing, Output::Effect { id: effect, work: named("") }],
    );
    assert_eq!(node.actor.runtime.parking.next_to_try(node.actor.runtime.life), None);
    let to_bank = Output::Tell { to: "bank/1".parse().unwrap(), message: named("") };
    letter_of(&mut node, Input::Import, vec![to_bank]);
    wait_for_room_with(&mut node, "pay");
    let result = Input::EffectDone { effect, result: named("end"), stamp: Default::default() };
    node.actor.mailbox.put_back(result);

    let visit = super::Visit { slice: Duration::from_secs(1), ..visit_of(node) };
    let inputs = inputs_of(&Box::new(visit).run(&mut Unwatched, None));
    assert!(matches!(inputs[..], [Input::Retry(_), Input::EffectDone { .. }]), "{inputs:?}");
}

#[test]
fn a_deletion_that_has_expired_sends_nothing_past_a_backlog() {
    use crate::api::actors::{OrderedRemedy, Remedy};
    use crate::api::orders::{Order, OrderId};

    let (mut node, message) = (Node::new(), Message { name: "pay".into(), body: Bytes::new() });
    letter_of(
        &mut node,
        Input::Import,
        vec![Output::Tell { to: "bank/1".parse().unwrap(), message }],
    );
    assert_eq!(node.actor.runtime.parking.next_to_try(node.actor.runtime.life), None);
    wait_for_room_with(&mut node, "pay");
    let order = Some(Order { id: OrderId(1), until: WallTime(0) });
    let remedy = Some(OrderedRemedy { remedy: Remedy::Delete, order }.into());
    let report = Box::new(super::Visit { remedy, ..visit_of(node) }).run(&mut Unwatched, None);
    assert!(report.refusal.is_some() && inputs_of(&report).is_empty(), "{:?}", inputs_of(&report));
}

/// Its turn's time has an earlier step in it, and a step of two days follows.
#[test]
fn the_mark_of_a_call_is_kept_for_a_day_whatever_steps_the_clock_takes() {
    let Node { mut setup, mut actor, .. } = Node::new();
    setup.keeps_closed_streams = true;
    let at = |hours: u64| WallTime(0) + Duration::from_secs(hours * 3600);
    let then =
        Message { name: crate::api::once::ONCE.into(), body: Bytes::from_static(&[0x91, 7]) };
    let ask = crate::mail::Content::Ask { message: then.clone(), then, life: Default::default() };
    let receipts = &mut actor.runtime.receipts;
    receipts.note_letter(&deduplicator_of("shop", true, b"key"), &ask, at(1100));
    let dropped_at = (1000..).find(|hour| {
        receipts.sweep(&setup, at(hour + if *hour > 1000 { 148 } else { 100 }), at(*hour));
        receipts.is_empty()
    });
    assert_eq!(dropped_at, Some(1024));
}

#[test]
fn a_digest_matches_only_a_session_whose_gateway_has_missed_nothing() {
    use super::clients::session::Holder;
    use crate::ids::{ActorId, NodeId, SessionId};
    use crate::mail::{Attempt, Epoch, IdleChannel};

    let (node, session) = (&mut Node::new(), SessionId::of("ann", "phone"));
    let (gateway, epoch) = (NodeId(2), Epoch { connection: 1, hops: 0 });
    let (holder, attempt) =
        (Holder { node: gateway, epoch }, Attempt { connection: 1, time: WallTime(0) });
    let (client, key) = Default::default();
    let push = Output::Push { session, message: Message { name: "m".into(), body: Bytes::new() } };
    letter_of(node, Input::Join { session, client, key, holder, attempt }, vec![push]);
    let current = IdleChannel {
        actor: ActorId(1),
        session,
        binding: node.actor.runtime.sessions.all[&session].binding,
        epoch,
        ack: 0,
        delivered: 1,
        received: 0,
        window: 1000,
        has_expired_token: false,
        is_watched: false,
        view: None,
    };
    let mut matches = |from, it: IdleChannel| node.actor.attach_in_place(&node.setup, from, &it);
    assert!(matches(gateway, current.clone()));
    assert!(!matches(NodeId(3), current.clone()));
    assert!(!matches(gateway, IdleChannel { delivered: 0, ..current.clone() }));
    assert!(!matches(gateway, IdleChannel { ack: 1, ..current.clone() }));
    assert!(!matches(
        gateway,
        IdleChannel { epoch: Epoch { hops: 1, ..epoch }, ..current.clone() }
    ));
    letter_of(node, Input::Away(session), Vec::new());
    assert!(!node.actor.attach_in_place(&node.setup, gateway, &current));
}

#[test]
fn a_session_ends_with_its_holders_outdated_claims_and_is_asked_for_after_anothers() {
    use super::clients::session::Holder;
    use crate::ids::{ActorId, NodeId, SessionId};
    use crate::mail::*;

    let (session, epoch) = (SessionId::of("ann", "phone"), Epoch { connection: 1, hops: 0 });
    let holder = Holder { node: NodeId(2), epoch };
    for via in [holder.node, NodeId(3)] {
        let (node, attempt) = (&mut Node::new(), Attempt { connection: 1, time: WallTime(0) });
        let (client, key) = Default::default();
        letter_of(node, Input::Join { session, client, key, holder, attempt }, Vec::new());
        let attach = SessionMail::Attach {
            epoch: Epoch { hops: 1, ..epoch },
            delivered: 0,
            received: 0,
            wanted: Wanted::UpTo(0),
            is_in_doubt: false,
            window: 1000,
            bearer: Arc::new(Bearer { mark: node.setup.key.mark_of("admin"), ..Bearer::default() }),
            expiry: Expiry::Final,
            view: None,
        };
        let mail =
            Mail::Session(session, node.actor.runtime.sessions.all[&session].binding, attach);
        let envelope = Envelope { to: ActorId(1), via, generation: Generation(1), mail };
        let report = &mut super::Report::default();
        node.actor.receive(&node.setup, envelope, report);
        let is_asked_for = report.outputs.iter().any(|it| {
            matches!(it, Outgoing::ToGateway(to, Dispatch { news: News::Missed(..), .. }) if *to == holder.node)
        });
        let ends = node.actor.mailbox.has_news_or_leaves();
        assert_eq!((ends, is_asked_for), (via == holder.node, via != holder.node));
    }
}

#[test]
fn after_a_restore_sessions_are_listed_as_the_last_hooks_have_told() {
    use super::clients::roster::RosterAt;
    use super::clients::session::Holder;
    use crate::api::client::Presence;
    use crate::api::game::Roster;
    use crate::ids::{NodeId, SessionId};
    use crate::mail::{Attempt, Epoch};

    let mut node = Node::restored(Snapshot { state: "a".into(), ..Node::new().snapshot() });
    let [ann, bob] = ["ann", "bob"].map(|name| SessionId::of(name, "phone"));
    for session in [ann, bob] {
        let holder = Holder { node: NodeId(2), epoch: Epoch { connection: 1, hops: 0 } };
        let ((client, key), attempt) =
            (Default::default(), Attempt { connection: 1, time: WallTime(0) });
        letter_of(&mut node, Input::Join { session, client, key, holder, attempt }, Vec::new());
    }
    letter_of(&mut node, Input::Away(bob), Vec::new());
    node.follow(&[&super::interruption()]).unwrap();

    let roster = RosterAt { runtime: &node.actor.runtime, group: &[], call: Call::Delete };
    let presence_of = |id| roster.list().iter().find(|it| it.id == id).map(|it| it.presence);
    assert_eq!([ann, bob].map(presence_of), [Some(Presence::Present), Some(Presence::Away)]);
    let inputs = inputs_of(&Box::new(visit_of(node)).run(&mut Unwatched, None));
    assert!(matches!(inputs[..], [Input::Leave { .. }, ..]), "{inputs:?}");
}

#[test]
fn calm_sweeps_that_are_added_late_age_an_actor_as_they_would_have_one_by_one() {
    use super::clients::session::Holder;
    use crate::ids::{NodeId, SessionId};
    use crate::mail::{Attempt, Epoch};

    let joined = || {
        let (mut node, session) = (Node::new(), SessionId::of("ann", "phone"));
        (node.setup.sweep_ms, node.setup.sweeps_to_expire) = (5000, 24);
        node.actor.runtime.take_over(&node.setup);
        let holder = Holder { node: NodeId(2), epoch: Epoch { connection: 1, hops: 0 } };
        let ((client, key), attempt) =
            (Default::default(), Attempt { connection: 1, time: WallTime(0) });
        let message = Message { name: "m".into(), body: Bytes::new() };
        let tell = Output::Tell { to: "text/2".parse().unwrap(), message };
        letter_of(&mut node, Input::Join { session, client, key, holder, attempt }, vec![tell]);
        node
    };
    let sweep = |Node { actor, setup, .. }: &mut Node| {
        let (time, mut out) = (WallTime(0), Vec::new());
        actor.age(setup, super::Ageing { time, steady_time: time, is_idle: false }, &mut out);
        out.len() + actor.waiting()
    };
    let (skipped, swept) = (&mut joined(), &mut joined());
    let calm = skipped.actor.calm_sweeps(&skipped.setup);
    skipped.actor.add_calm_sweeps(calm as u8, skipped.setup.sweep_ms);
    assert_eq!((calm, (0..calm).map(|_| sweep(swept)).sum()), (12, 0));
    assert_eq!(skipped.actor.runtime.encode(), swept.actor.runtime.encode());
    assert_eq!([sweep(skipped), sweep(swept)], [1; 2], "the next one asks for the silent client");
}
