//! A release that changes the type within an `Opaque` doesn't load what it would lose.

use std::collections::{HashMap, HashSet};

use decant_data::{Opaque, Result, codec};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::{Value, json};

fn load<T: Serialize + DeserializeOwned + Send + Sync + 'static>(old: Value) -> Result<Opaque<T>> {
    let mut bytes = Vec::new();
    codec::save(&mut bytes, &Opaque::new(old), usize::MAX).unwrap();
    codec::load(&bytes)
}

#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
struct Purse {
    coins: u32,
}

#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
struct Hero {
    gold: u32,
    purse: Purse,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(tag = "type")]
enum Item {
    Purse(Purse),
}

#[test]
fn a_field_that_was_renamed_or_moved_is_not_replaced_by_its_default() {
    for refusal in [
        load::<Purse>(json!({ "gold": 7 })).unwrap_err(),
        load::<Vec<Purse>>(json!([{ "coins": 1 }, { "gold": 7 }])).unwrap_err(),
        load::<Item>(json!({ "type": "Purse", "gold": 7 })).unwrap_err(),
        load::<Hero>(json!({ "purse": { "coins": 1, "gold": 7 } })).unwrap_err(),
    ] {
        assert!(refusal.to_string().contains("would drop a part of its value"), "{refusal}");
    }
}

#[test]
fn a_value_may_gain_fields_and_be_written_in_another_order() {
    assert_eq!(load::<Hero>(json!({ "purse": { "coins": 7 } })).unwrap().purse.coins, 7);
    let rows = (0..50).map(|it| (it.to_string(), Value::from_iter(0..it)));
    let rows = load::<HashMap<String, HashSet<u8>>>(rows.collect()).unwrap();
    assert_eq!((rows.len(), rows["49"].len()), (50, 49));
}

#[test]
fn an_unreadable_value_names_its_type() {
    let refusal = load::<Purse>(json!({ "coins": "many" })).unwrap_err().to_string();
    assert!(refusal.contains("Purse>` can't read its value: invalid type"), "{refusal}");
}

#[test]
fn a_number_is_not_taken_for_a_variant() {
    #[derive(Debug, Serialize, Deserialize)]
    enum Rank {
        Low,
        High,
    }
    let refusal = load::<Vec<Rank>>(json!(["Low", 1])).unwrap_err();
    assert!(refusal.to_string().contains("would drop a part of its value"), "{refusal}");
    assert!(matches!(load::<Vec<Rank>>(json!(["Low", "High"])).unwrap()[..], [_, Rank::High]));
}
