//! What a state must keep even when its `VERSION` rises.

#![allow(dead_code, reason = "only the shapes of these types are used")]

use decant_data::{Data, List, Map, Opaque, data};
use decant_schema::{History, Part, Record, Schema, Shape};

macro_rules! types {
    ($($item:item)*) => {$(
        #[data]
        $item
    )*};
}

const FULL: Option<u32> = Some(100);

types! {
    struct Hale { #[data(added = 100)] health: u32 }
    struct Frail { #[data(added = 50)] health: u32 }
    struct Wide { #[data(added = 100)] health: u64 }
    struct Huge { #[data(added = 100)] health: i128 }
    struct Needed { health: u32 }
    struct Full { #[data(added = FULL)] health: Option<u32> }
    struct Unset { #[data(added)] health: Option<u32> }
    struct Maybe { health: Option<u32> }
    #[data(retired = "health")] struct Retired {}
    struct Bare {}
    struct Unit;
    struct Health(Option<u32>);
    struct Wrapped { health: Health }
    struct Party<Id, T> { id: Id, heroes: T }
    enum Tree<T> { Fork(Vec<Tree<T>>), Leaf(T) }
}

fn state<T: Data>(version: u32) -> (Part, Shape) {
    (Part::State { kind: "hero".into(), version }, Shape::of::<T>())
}

fn refusal(admitted: &[(Part, Shape)], (part, shape): (Part, Shape)) -> String {
    let (mut history, mut schema) = (History::default(), Schema::default());
    history.push(Record { game_version: 1, exact: true, parts: admitted.into() });
    schema.insert(part, shape);
    history.conflicts(&schema, 9).iter().map(ToString::to_string).collect()
}

fn raised<Old: Data, New: Data>() -> String {
    refusal(&[state::<Old>(1)], state::<New>(2))
}

#[test]
fn an_added_field_keeps_its_value_in_every_version() {
    for (said, field) in [
        (raised::<Hale, Frail>(), "health"),
        (raised::<Hale, Unset>(), "health"),
        (raised::<Full, Maybe>(), "health"),
        (raised::<Hale, Wrapped>(), "health"),
        (raised::<Tree<Hale>, Tree<Option<Frail>>>(), "Leaf.health"),
        (raised::<Map<u8, Option<Hale>>, Map<u128, Frail>>(), "[].health"),
        (raised::<Party<u64, [Hale; 2]>, Party<u8, List<Frail>>>(), "heroes[].health"),
        (refusal(&[state::<Hale>(1), state::<Needed>(2)], state::<Frail>(3)), "health"),
        (refusal(&[state::<Frail>(2)], state::<Hale>(1)), "health"),
    ] {
        assert!(said.contains(&format!("`{field}` has another `#[data(added)]`")), "{said:?}");
    }
}

#[test]
fn an_added_field_is_not_lost_in_a_map_or_an_opaque_value() {
    for said in [
        raised::<Hale, Map<String, u32>>(),
        raised::<Party<u8, Hale>, Party<u8, Opaque<Needed>>>(),
        raised::<List<Tree<Hale>>, Opaque<Vec<Tree<Needed>>>>(),
        raised::<Party<u8, Hale>, Map<String, Map<String, u32>>>(),
    ] {
        assert!(said.contains("would lack the added field `health`"), "{said:?}");
    }
    assert_eq!(raised::<Needed, Map<String, u32>>() + &raised::<Tree<u8>, Opaque<u8>>(), "");
}

#[test]
fn an_added_field_that_is_gone_must_be_retired() {
    for said in [raised::<Hale, Bare>(), raised::<Hale, Unit>()] {
        assert!(said.contains("lacks the added field `health`"), "{said:?}");
    }
}

#[test]
fn the_bytes_of_a_wide_integer_are_not_given_another_meaning() {
    let said = raised::<Party<i128, u8>, Party<u128, u8>>();
    assert!(said.contains("`id` was i128, whose bytes would pass for u128"), "{said:?}");
}

#[test]
fn no_later_version_uses_a_retired_name() {
    let admitted = [state::<Needed>(1), state::<Retired>(2), state::<Bare>(3)];
    assert!(refusal(&admitted, state::<Hale>(4)).contains("`health` was retired for good"));
}

#[test]
fn a_new_version_may_change_whatever_cannot_be_misread() {
    for said in [
        raised::<Hale, Wide>(),
        raised::<Hale, Huge>(),
        raised::<Hale, Full>(),
        raised::<Hale, Needed>(),
        raised::<Needed, Frail>(),
        raised::<Unset, Maybe>(),
        raised::<Hale, Retired>(),
        raised::<Tree<Hale>, Tree<String>>(),
        refusal(&[state::<Retired>(2)], state::<Hale>(1)),
    ] {
        assert_eq!(said, "");
    }
}

/// What the default migration to `New` says of this value, in a cluster that has admitted both.
fn misreading<New: Data>(old: impl Data) -> Result<(), String> {
    fn part<T: Data>(_: &T) -> (Part, Shape) {
        state::<T>(1)
    }
    let (mut history, mut schema, mut bytes) = (History::default(), Schema::default(), Vec::new());
    let (own, shape) = state::<New>(2);
    history.push(Record { game_version: 1, exact: true, parts: vec![part(&old), state::<New>(2)] });
    schema.insert(own, shape);
    assert_eq!(history.conflicts(&schema, 2), []);
    schema.risky_states.learn(&history, &schema);
    decant_data::codec::save(&mut bytes, &old, usize::MAX).unwrap();
    schema.risky_states.check("hero", 1, &bytes)
}

#[test]
fn a_change_that_milder_rules_have_admitted_stops_only_the_states_that_it_would_misread() {
    let party = |gold: i128| Party { id: u128::MAX, heroes: Tree::Fork(vec![Tree::Leaf(gold)]) };
    type Unsigned = Party<u128, Tree<Option<u128>>>;
    assert_eq!(misreading::<Unsigned>(party(5)), Ok(()));
    let said = misreading::<Unsigned>(party(-5)).unwrap_err();
    assert!(said.contains("was i128, and would be another as u128"), "{said}");
    assert!(misreading::<Map<i128, u8>>(Map::from_iter([(u128::MAX, 1_u8)])).is_err());
    assert!(misreading::<Option<String>>(Some(7_u128)).is_err());
    assert_eq!(misreading::<Option<String>>(None::<u128>), Ok(()));

    assert_eq!(misreading::<Map<String, u32>>(Hale { health: 99 }), Ok(()));
    assert!(misreading::<Map<String, u32>>(Hale { health: 100 }).unwrap_err().contains("`health`"));
    assert!(misreading::<Opaque<serde_json::Value>>(vec![Hale { health: 100 }]).is_err());
}

#[test]
fn a_migration_that_milder_rules_have_admitted_holds_up_no_later_change() {
    let admitted = [state::<(u128, Hale, Hale)>(1), state::<(String, Bare, Needed)>(2)];
    assert_eq!(refusal(&admitted, state::<(Option<String>, Bare, Needed)>(2)), "");
    assert_eq!(refusal(&admitted, state::<(String, Unit, Wide)>(3)), "");
    assert!(refusal(&admitted, state::<(String, Bare, Frail)>(3)).contains("has another"));
}
