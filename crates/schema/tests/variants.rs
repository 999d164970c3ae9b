//! An enum lists the retired fields of its variants.

#![allow(dead_code, reason = "only the shapes of these types are used")]

use decant_data::{Data, data};
use decant_schema::{History, Part, Record, Schema, Shape};

#[data]
enum Rich {
    Gift {
        #[data(added)]
        gems: u32,
    },
}

#[data(retired = "gems")]
enum Gemless {
    Gift {},
}

fn refusal<Old: Data, New: Data>() -> String {
    let part = Part::Effect { name: "give".into() };
    let (mut history, mut schema) = (History::default(), Schema::default());
    schema.insert(part.clone(), Shape::of::<New>());
    history.push(Record { game_version: 1, exact: true, parts: vec![(part, Shape::of::<Old>())] });
    history.conflicts(&schema, 2).iter().map(ToString::to_string).collect()
}

#[test]
fn a_variant_may_retire_a_field() {
    assert_eq!(refusal::<Rich, Gemless>(), "");
}

#[test]
fn a_variant_never_uses_a_retired_name_again() {
    assert!(refusal::<Gemless, Rich>().contains("`Gift.gems` was retired for good"));
}
