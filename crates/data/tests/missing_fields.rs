//! What becomes of a field that a state's bytes lack, in an import and in development.

use std::collections::BTreeMap;

use decant_data::{codec, data};
use serde_json::{Value, json};

#[data]
#[derive(Debug, PartialEq)]
struct Hero {
    guild: Option<String>,
    pets: BTreeMap<String, Vec<Pet>>,
    #[data(added = 100)]
    mana: u32,
}

#[data]
#[derive(Debug, PartialEq)]
enum Pet {
    Cat { lives: u8, toy: Option<String>, home: (f32, Room) },
}

#[data]
#[derive(Debug, PartialEq)]
struct Room {
    name: String,
    is_warm: bool,
}

fn bytes(value: Value) -> Vec<u8> {
    let mut bytes = Vec::new();
    codec::write(&mut bytes, &value).unwrap();
    bytes
}

#[test]
fn an_imported_state_may_lack_only_added_fields() {
    let import = |value| codec::import_whole::<Hero>(&bytes(value)).map_err(|why| why.to_string());
    assert_eq!(import(json!({ "guild": null, "pets": {} })).map(|it| it.mana), Ok(100));
    assert_eq!(
        import(json!({ "pets": {}, "mana": 100 })),
        Err("missing field `guild` of `Hero`".into())
    );
    let cat = json!({ "Cat": { "lives": 9, "home": [1, { "name": "", "is_warm": true }] } });
    let hero = json!({ "guild": null, "pets": { "a": [cat] } });
    assert_eq!(import(hero), Err("missing field `toy` of `Pet`".into()));
}

#[test]
fn an_edited_state_keeps_the_fields_that_it_still_has_at_any_depth() {
    let cats = json!([
        { "Cat": { "lives": 9, "colour": "red" } },
        { "Cat": { "toy": "ball", "home": [2.5, { "name": "hall", "size": 3 }] } },
    ]);
    let saved = bytes(json!({ "guild": "g", "pets": { "a": cats }, "luck": 1 }));
    let room = |name: &str| Room { name: name.into(), is_warm: false };
    let cats = vec![
        Pet::Cat { lives: 9, toy: None, home: (0.0, room("")) },
        Pet::Cat { lives: 0, toy: Some("ball".into()), home: (2.5, room("hall")) },
    ];
    let hero = Hero { guild: Some("g".into()), pets: [("a".into(), cats)].into(), mana: 100 };
    assert!(codec::load::<Hero>(&saved).is_err());
    assert_eq!(codec::load_edited::<Hero>(&saved).unwrap(), hero);
    assert!(codec::load_edited::<Hero>(&bytes(json!({ "guild": 7 }))).is_err());
}
