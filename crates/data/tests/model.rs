//! Every value of a `#[data]` type comes back equal, whole and by patches.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};
use std::net::{IpAddr, SocketAddrV4};
use std::num::{NonZero, Wrapping};
use std::time::{Duration, SystemTime};
use std::{fmt::Debug, sync::Arc};

use bytes::Bytes;
use decant_data::codec::{self, MAX_LEVELS, STACK_BYTES};
use decant_data::shape::Shape;
use decant_data::{Data, Key, Lenient, Local, Opaque, data, patch};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

fn saved<T: Data>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::new();
    codec::save(&mut bytes, value, usize::MAX).unwrap();
    bytes
}

fn written<T: Serialize>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::new();
    codec::write(&mut bytes, value).unwrap();
    bytes
}

fn diff<T: Data>(new: &T, old: &T) -> decant_data::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    patch::diff(&mut bytes, new, old, usize::MAX).map(|()| bytes)
}

/// Goes from each of these different values to each other in every way that an actor can.
#[track_caller]
fn all_come_back_by<T: Data + Debug>(values: &[T], is_equal: fn(&T, &T) -> bool) {
    for (i, old) in values.iter().enumerate() {
        for (j, new) in values.iter().enumerate() {
            let patch = diff(new, old).unwrap();
            assert_eq!((patch.is_empty(), new.same(old)), (i == j, i == j), "{old:?} to {new:?}");
            let (mut applied, mut followed) = (codec::load::<T>(&saved(old)).unwrap(), old.clone());
            patch::apply(&mut applied, &patch).unwrap();
            followed.follow(new);
            for copy in [applied, followed] {
                assert!(is_equal(&copy, new) && copy.same(new), "{old:?} to {new:?} gave {copy:?}");
            }
        }
    }
}

#[track_caller]
fn all_come_back<T: Data + Debug>(values: &[T]) {
    all_come_back_by(values, |a, b| format!("{a:?}") == format!("{b:?}"));
}

#[data]
#[derive(Debug)]
struct Unit;

#[data]
#[derive(Debug)]
struct Newtype<T>(T);

#[data(key)]
#[derive(Debug, Copy)]
struct Cell(u8, i8);

#[data]
#[derive(Debug)]
enum Tree<K: Key, const N: usize> {
    Bare,
    Hollow(),
    Leaf(Option<K>),
    Pair(K, Unit),
    Fork {
        r#type: String,
        #[data(added)]
        children: BTreeMap<K, Tree<K, N>>,
    },
}

#[test]
fn nested_options_and_units_stay_apart() {
    all_come_back(&[None, Some(None), Some(Some(None)), Some(Some(Some(0))), Some(Some(Some(1)))]);
    all_come_back(&[None, Some(())]);
    all_come_back(&[None, Some(Unit)]);
    all_come_back(&[None, Some(Newtype(Box::new(None))), Some(Newtype(Box::new(Some(()))))]);
    all_come_back(&[None, Some(vec![None]), Some(vec![Some(None)]), Some(vec![Some(Some(1))])]);
    let opaque = |it: Option<Option<u8>>| Some(Opaque::new(it));
    all_come_back(&[None, opaque(None), opaque(Some(None)), opaque(Some(Some(200)))]);
}

#[test]
fn floats_compare_by_their_bits() {
    let doubles = [0.0, -0.0, f64::NAN, -f64::NAN, f64::from_bits(!0 >> 1), f64::INFINITY];
    all_come_back_by(&doubles, |a, b| a.to_bits() == b.to_bits());
    all_come_back_by(&[0.1, -0.0, f32::from_bits(0x7f80_0001)], |a, b| a.to_bits() == b.to_bits());
}

#[test]
fn every_form_of_struct_and_variant_comes_back() {
    let fork = |name: &str, children: &[(Cell, Tree<Cell, 2>)]| Tree::Fork {
        r#type: name.into(),
        children: children.iter().cloned().collect(),
    };
    let (a, b) = (Cell(0, -1), Cell(200, 1));
    all_come_back(&[
        Tree::Bare,
        Tree::Hollow(),
        Tree::Leaf(None),
        Tree::Leaf(Some(a)),
        Tree::Leaf(Some(b)),
        Tree::Pair(a, Unit),
        Tree::Pair(b, Unit),
        fork("oak", &[]),
        fork("elm", &[(a, Tree::Bare)]),
        fork("elm", &[(a, Tree::Leaf(None)), (b, fork("ash", &[]))]),
        fork("elm", &[(b, fork("ash", &[(a, Tree::Bare)]))]),
    ]);
}

#[test]
fn the_types_of_std_come_back() {
    all_come_back(&[0, 1, u128::MAX]);
    all_come_back(&[i128::MIN, -1, 0]);
    all_come_back(&[('a', i64::MIN, usize::MAX), ('\u{10ffff}', 0, usize::MAX)]);
    all_come_back(&[Duration::ZERO, Duration::MAX]);
    all_come_back(&[SystemTime::UNIX_EPOCH, SystemTime::now()]);
    all_come_back(&["1.2.3.4", "::ffff:1.2.3.4"].map(|it| it.parse::<IpAddr>().unwrap()));
    all_come_back(&["1.2.3.4:5", "1.2.3.4:6"].map(|it| it.parse::<SocketAddrV4>().unwrap()));
    all_come_back(&[NonZero::<i16>::MIN, NonZero::<i16>::MAX]);
    all_come_back(&[Bytes::new(), Bytes::from_static(b"\xff\0")]);
    all_come_back(&[Ok(None), Ok(Some(1)), Err(())]);
    all_come_back(&[Reverse(Wrapping(1_u8)), Reverse(Wrapping(2))]);
    all_come_back(&[[[0, 1], [2, 3]], [[0, 1], [2, 4]]].map(Arc::new));
    all_come_back(&[0..1, 0..2]);
}

#[test]
fn all_short_lists_sets_and_maps_become_each_other() {
    let lists = (0..5).flat_map(|len| (0..3_u32.pow(len)).map(move |n| (len, n)));
    let lists: Vec<Vec<_>> =
        lists.map(|(len, n)| (0..len).map(|at| n / 3_u32.pow(at) % 3).collect()).collect();
    all_come_back(&lists);
    all_come_back(&[0, 127, 128, 129, 256, 300].map(|len| vec![7_u8; len]));
    all_come_back(&Vec::from_iter(lists.iter().cloned().map(VecDeque::from)));
    let rows = || {
        lists
            .iter()
            .filter(|it| it.len() == 4)
            .map(|it| it.iter().copied().enumerate().filter(|it| it.1 > 0))
    };
    all_come_back(&Vec::from_iter(rows().map(BTreeMap::from_iter)));
    all_come_back_by(&Vec::from_iter(rows().map(HashMap::<_, _>::from_iter)), PartialEq::eq);
    let keys = || (0..16).map(|bits| (0..4).filter(move |it| bits >> it & 1 == 1));
    all_come_back(&Vec::from_iter(keys().map(BTreeSet::from_iter)));
    all_come_back_by(&Vec::from_iter(keys().map(HashSet::<_>::from_iter)), PartialEq::eq);
}

#[test]
fn a_small_change_to_a_standard_collection_makes_a_small_patch() {
    let old = Vec::from_iter(0..10_000);
    let changes: [fn(&mut Vec<u32>); 5] = [
        |it| it.push(7),
        |it| it.insert(5000, 7),
        |it| _ = it.remove(5000),
        |it| it.swap(1, 9998),
        |it| *it = Vec::from_iter(100..10_002),
    ];
    for change in changes {
        let mut new = old.clone();
        change(&mut new);
        assert!(diff(&new, &old).unwrap().len() < 24);
        all_come_back(&[old.clone(), new]);
    }
}

#[test]
fn the_types_of_other_crates_come_back() {
    all_come_back(&[uuid::Uuid::nil(), uuid::Uuid::max()]);
    let instant = chrono::DateTime::from_timestamp(1_700_000_000, 1).unwrap();
    let instants = [
        chrono::DateTime::<chrono::Utc>::MIN_UTC,
        instant,
        chrono::DateTime::<chrono::Utc>::MAX_UTC,
    ];
    all_come_back(
        &instants.map(|it| (it, it.date_naive(), it.time(), it.naive_utc(), it - instant)),
    );
    let instant = time::OffsetDateTime::from_unix_timestamp_nanos(1 << 60).unwrap();
    let elsewhere = instant.to_offset(time::UtcOffset::from_hms(-3, -30, -5).unwrap());
    all_come_back(&[instant, elsewhere]);
    all_come_back(
        &[instant, elsewhere]
            .map(|it| (it.date().with_time(it.time()), it.date(), it.time() - instant.time())),
    );
}

macro_rules! named_as_serde_names {
    ($($rule:literal)*) => {$({
        #[data(rename_all = $rule)]
        enum Ours { #[data(rename_all = $rule)] HTTPMove2D { max_hp_2: u8, _x: u8, r#in: u8 } }
        #[derive(Serialize)]
        #[serde(rename_all = $rule)]
        enum Serdes { #[serde(rename_all = $rule)] HTTPMove2D { max_hp_2: u8, _x: u8, r#in: u8 } }
        assert_eq!(
            saved(&Ours::HTTPMove2D { max_hp_2: 1, _x: 2, r#in: 3 }),
            written(&Serdes::HTTPMove2D { max_hp_2: 1, _x: 2, r#in: 3 }),
            $rule
        );
    })*};
}

#[test]
fn rename_all_gives_the_names_that_serde_stored() {
    named_as_serde_names!("lowercase" "UPPERCASE" "PascalCase" "camelCase" "snake_case");
    named_as_serde_names!("SCREAMING_SNAKE_CASE" "kebab-case" "SCREAMING-KEBAB-CASE");
}

#[data]
#[derive(Debug, PartialEq)]
enum Mode {
    Easy,
    Hard,
}

#[data(retired = "mana")]
#[derive(Debug, PartialEq)]
struct Hero {
    #[data(name = "gold")]
    coins: u64,
    #[data(added = -1)]
    rank: i8,
    #[data(added = "nobody")]
    title: String,
    #[data(added = Mode::Easy)]
    mode: Mode,
    paths: Local<Vec<u8>>,
}

fn hero() -> Hero {
    Hero { coins: 3, rank: -1, title: "nobody".into(), mode: Mode::Easy, paths: Local::default() }
}

#[test]
fn an_unused_field_is_not_stored_but_a_client_gets_it() {
    assert_eq!(saved(&hero()), written(&json!({ "gold": 3 })));
    let whole = json!({ "gold": 3, "rank": -1, "title": "nobody", "mode": "Easy" });
    assert_eq!(codec::read::<Value>(&written(&hero())).unwrap(), whole);
    assert_eq!(serde_json::to_value(hero()).unwrap(), whole);
    all_come_back(&[
        hero(),
        Hero { rank: 0, ..hero() },
        Hero { title: "".into(), mode: Mode::Hard, ..hero() },
    ]);
}

#[test]
fn only_a_retired_field_is_dropped_and_only_a_client_may_send_an_unknown_one() {
    assert_eq!(codec::load(&written(&json!({ "mana": [{ "a": 1 }], "gold": 3 }))), Ok(hero()));
    let unknown = written(&json!({ "gold": 3, "luck": 1 }));
    assert_eq!(
        codec::load::<Hero>(&unknown).unwrap_err().to_string(),
        "this build's `Hero` has no field `luck`"
    );
    assert_eq!(codec::read_leniently(&unknown), Ok(hero()));

    #[data(retired = "mana")]
    struct Outer {
        inner: Unit,
    }
    assert!(codec::load::<Outer>(&written(&json!({ "inner": {}, "mana": 1 }))).is_ok());
    assert!(codec::load::<Outer>(&written(&json!({ "inner": { "mana": 1 } }))).is_err());
}

#[test]
fn a_number_is_never_changed_to_fit_but_for_a_clients_rounding() {
    assert!(codec::read_leniently::<f32>(&written(&((1 << 24) + 1))).is_err());
    assert!(codec::read_leniently::<f64>(&written(&u64::MAX)).is_err());
    assert!(codec::read_leniently::<f32>(&written(&1e300)).is_err());
    assert_eq!(
        codec::read_leniently(&written(&(0, i64::MIN, 0.1))),
        Ok((0_f32, i64::MIN as f32, 0.1_f32))
    );
    assert!(codec::load::<f32>(&written(&0.1)).is_err());
}

#[test]
fn only_a_key_may_be_the_digits_of_an_integer() {
    let read = |it: Value| codec::read_leniently::<BTreeMap<i8, i8>>(&written(&it));
    assert_eq!(read(json!({ "-7": 1, "8": 2 })), Ok([(-7, 1), (8, 2)].into()));
    for wrong in [json!({ "07": 1 }), json!({ "+7": 1 }), json!({ "700": 1 }), json!({ "7": "1" })]
    {
        assert!(read(wrong).is_err());
    }
}

/// It loses a field, and its number grows each time that it is read.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Lossy {
    #[serde(deserialize_with = "one_more")]
    number: u8,
    #[serde(skip)]
    lost: u8,
}

fn one_more<'de, D: serde::Deserializer<'de>>(from: D) -> Result<u8, D::Error> {
    u8::deserialize(from).map(|it| it + 1)
}

#[test]
fn an_opaque_value_goes_on_as_it_was_read_back() {
    let refusal = Opaque::try_new(&Lossy { number: 0, lost: 9 }).unwrap_err();
    assert!(refusal.to_string().contains("would change its value at `number`"), "{refusal}");
    let first = Lenient::new(Lossy { number: 0, lost: 9 });
    assert_eq!(*first, Lossy { number: 1, lost: 0 });
    let mut second = first.clone();
    second.update(|it| (it.number, it.lost) = (it.number + 10, 9));
    assert_eq!((first.number, second.number, second.lost), (1, 12, 0));
    all_come_back(&[vec![Some(first.clone())], vec![Some(second), None, Some(first)]]);
}

#[test]
fn an_opaque_value_keeps_nothing_of_a_clients_that_the_game_cannot_see() {
    #[derive(Serialize, Deserialize)]
    struct Said {
        text: String,
    }
    let sent = written(&json!({ "text": "hi", "admin": true }));
    assert_eq!(
        saved(&codec::read_leniently::<Opaque<Said>>(&sent).unwrap()),
        written(&json!({ "text": "hi" }))
    );
}

#[test]
fn an_opaque_value_is_not_loaded_by_a_release_that_would_drop_a_field() {
    #[derive(Debug, Serialize, Deserialize)]
    #[serde(tag = "type")]
    enum Item {
        Sword {
            #[serde(skip_deserializing)]
            shown: Vec<u8>,
        },
    }
    let newer = written(&json!({ "type": "Sword", "shown": [], "level": 3 }));
    assert!(codec::load::<Opaque<Item>>(&newer).unwrap_err().to_string().contains("would drop"));
    assert!(codec::load::<Opaque<Item>>(&written(&json!({ "type": "Sword" }))).is_ok());
    all_come_back(&[Opaque::new(Item::Sword { shown: vec![1, 2] })]);
}

#[test]
fn an_opaque_value_that_cannot_be_read_back_is_refused_at_once() {
    assert!(Opaque::try_new(&(0..200).fold(json!(0), |it, _| json!([it]))).is_err());
    #[derive(Serialize, Deserialize)]
    struct Unreadable {
        #[serde(rename(serialize = "other"))]
        one: u8,
    }
    assert!(Opaque::try_new(&Unreadable { one: 1 }).is_err());
}

#[data]
struct Chain<T> {
    load: T,
    next: Option<Box<Chain<T>>>,
}

/// Adds links by small patches until one is refused, and loads the last chain that was let through.
fn longest_chain<T: Data + Copy>(load: T) -> usize {
    let grow = move || {
        let mut good = Chain { load, next: None };
        let (mut live, mut follower, mut links) = (good.clone(), good.clone(), 1);
        loop {
            let mut last = &mut live;
            while let Some(ref mut next) = last.next {
                last = next;
            }
            last.next = Some(Box::new(Chain { load, next: None }));
            let Ok(patch) = diff(&live, &good) else { break };
            patch::apply(&mut follower, &patch).unwrap();
            good.follow(&live);
            links += 1;
        }
        assert!(codec::load::<Chain<T>>(&saved(&good.clone())).unwrap().same(&follower));
        links
    };
    std::thread::Builder::new().stack_size(STACK_BYTES).spawn(grow).unwrap().join().unwrap()
}

#[test]
fn small_patches_cannot_build_a_chain_that_cannot_be_loaded() {
    assert_eq!(longest_chain(0_u8), MAX_LEVELS);
    assert!((200..300).contains(&longest_chain([[0_u64; 32]; 32])));
}

#[test]
#[expect(clippy::rc_clone_in_vec_init, reason = "a terabyte fits in memory only by sharing")]
fn clones_that_cost_no_memory_stop_at_the_limit_of_bytes() {
    let huge = vec![Arc::new(vec![Arc::new(vec![0_u8; 1 << 20]); 1 << 10]); 1 << 10];
    let mut out = Vec::new();
    let refusal = patch::diff(&mut out, &huge, &Vec::new(), 1000).unwrap_err();
    assert_eq!((refusal.to_string().as_str(), out.len()), ("it has over 1000 bytes", 1001));
}

#[test]
fn a_shape_is_exact() {
    let mode = json!({ "enum": [{ "name": "Easy" }, { "name": "Hard" }] });
    let fields = json!([
        { "name": "gold", "required": true, "format": { "unsigned": 64 } },
        { "name": "rank", "required": false, "added": [255], "format": { "signed": 8 } },
        { "name": "title", "required": false, "added": b"\xa6nobody", "format": "string" },
        { "name": "mode", "required": false, "added": b"\xa4Easy", "format": { "named": 1 } },
    ]);
    let hero = json!({ "name": "Hero", "format": { "struct": fields }, "retired": ["mana"] });
    assert_eq!(
        serde_json::to_value(Shape::of::<Hero>()).unwrap(),
        json!({ "root": { "named": 0 }, "types": [hero, { "name": "Mode", "format": mode }] })
    );
    assert_eq!(Shape::of::<Chain<Chain<u8>>>().types.len(), 2);
}

#[test]
fn an_operators_date_must_begin_with_its_whole_year() {
    fn check<T: Data>(time: &str) {
        let import = |date: &str| {
            let mut bytes = Vec::new();
            codec::write(&mut bytes, &format!("{date}{time}")).unwrap();
            codec::import::<T>(&bytes).map(drop).map_err(|why| why.to_string())
        };
        for date in ["2013-12-11", "0013-12-11", "-0013-12-11", "+12013-12-11"] {
            assert_eq!(import(date), Ok(()), "{date}{time}");
        }
        for date in ["13-12-11", " 1-2-03"] {
            assert!(import(date).is_err_and(|why| why.contains("whole year")), "{date}{time}");
        }
    }
    check::<chrono::NaiveDate>("");
    check::<chrono::NaiveDateTime>("T04:00:00");
    check::<chrono::DateTime<chrono::Utc>>("T04:00:00.5+09:00");
}

#[test]
fn a_leap_second_is_saved_only_at_the_end_of_a_minute() {
    use chrono::Timelike;
    let at = |second| chrono::DateTime::from_timestamp(second, 0).unwrap();
    let leap = |second| at(second).with_nanosecond(1_500_000_000).unwrap();
    all_come_back(&[at(59), leap(59), at(60)].map(|it| (it, it.time(), it.naive_utc())));

    let rows = |time| BTreeMap::from([(1, vec![at(0), time])]);
    for refusal in [
        diff(&rows(leap(30)), &rows(at(30))).unwrap_err(),
        diff(&BTreeSet::from([leap(30).time()]), &BTreeSet::new()).unwrap_err(),
        codec::save(&mut Vec::new(), &Some(leap(30).naive_utc()), usize::MAX).unwrap_err(),
    ] {
        assert!(refusal.to_string().contains("leap second"), "{refusal}");
    }
}

#[test]
fn a_snapshot_is_read_back_only_if_its_state_is_not_logged() {
    use chrono::Timelike;
    let time = chrono::DateTime::from_timestamp(30, 0).unwrap();
    let mut state = decant_data::Shadowed::new((time, vec![String::from("text"); 1000]));
    state.write_whole(&mut Vec::new(), usize::MAX).unwrap();
    state.commit();
    let counted =
        allocation_counter::measure(|| state.freeze().write_whole(&mut Vec::new()).unwrap());
    assert!(counted.count_total < 100, "{counted:?}");

    state.live.0 = time.with_nanosecond(1_500_000_000).unwrap();
    state.keep(usize::MAX).unwrap();
    for unlogged in [state.freeze(), decant_data::Shadowed::new(state.live).freeze()] {
        let refusal = unlogged.write_whole(&mut Vec::new()).unwrap_err();
        assert!(refusal.to_string().contains("leap second"), "{refusal}");
    }
}

#[test]
fn a_patch_of_bytes_has_only_those_that_changed() {
    let old = Bytes::from(vec![0; 100]);
    for (from, count) in [(0, 1), (15, 2), (7, 64), (90, 10), (98, 1)] {
        let mut new = old.to_vec();
        new[from..][..count].fill(1);
        let new = Bytes::from(new);
        let (patch, mut follower) = (diff(&new, &old).unwrap(), old.clone());
        patch::apply(&mut follower, &patch).unwrap();
        // Two tags, the place, the count, and the head of the new bytes.
        assert_eq!((follower, patch.len()), (new, 6 + count));
    }
}

/// The snapshot of a logged state relies on this.
#[test]
fn no_form_of_patch_lets_a_leap_second_through() {
    use chrono::Timelike;
    use decant_data::{List, Map};
    fn is_refused<T: Data>(of: impl Fn(Vec<chrono::DateTime<chrono::Utc>>) -> T) {
        let time = |nth: i64| chrono::DateTime::from_timestamp(60 * nth + 30, 0).unwrap();
        let leap = time(0).with_nanosecond(1_500_000_000).unwrap();
        for (count, place) in
            [(0, 0..0), (1, 0..1), (99, 0..0), (99, 50..51), (99, 9..60), (99, 99..99)]
        {
            let old = Vec::from_iter((0..count).map(time));
            let mut new = old.clone();
            new.splice(place, [leap]);
            let refusal = diff(&of(new), &of(old)).unwrap_err();
            assert!(refusal.to_string().contains("leap second"), "{refusal}");
        }
    }
    is_refused(|all| all);
    is_refused(List::from_iter);
    is_refused(|all| List::from_iter(all.into_iter().map(|it| (1, Some(it)))));
    is_refused(|all| Map::from_iter((0..).zip(all)));
    is_refused(|all| BTreeMap::from_iter((0..).zip(all)));
}

#[test]
fn bytes_come_back_wherever_two_of_them_change() {
    for length in [1, 15, 16, 17, 33, 255, 256, 275] {
        let old = Bytes::from(vec![0; length]);
        for (first, second) in
            (0..length).flat_map(|first| (first..length).map(move |it| (first, it)))
        {
            let mut new = old.to_vec();
            (new[first], new[second]) = (1, 2);
            let (new, mut follower) = (Bytes::from(new), old.clone());
            patch::apply(&mut follower, &diff(&new, &old).unwrap()).unwrap();
            assert_eq!(follower, new);
        }
    }
}
