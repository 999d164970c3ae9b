//! A release that changes the type within an `Opaque` doesn't load what it would lose.

use std::collections::{HashMap, HashSet};

use decant_data::{Data, Lenient, Opaque, Result, codec};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::{Value, json};

fn load<T: Serialize + DeserializeOwned + Send + Sync + 'static>(old: Value) -> Result<Opaque<T>> {
    codec::load(&saved(&Opaque::new(old)))
}

fn saved(value: &impl Data) -> Vec<u8> {
    let mut bytes = Vec::new();
    codec::save(&mut bytes, value, usize::MAX).unwrap();
    bytes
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

/// What `serde_json` writes for a number if it has the feature `arbitrary_precision`.
fn numeral(digits: &str) -> HashMap<&'static str, &str> {
    [("$serde_json::private::Number", digits)].into()
}

fn written(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    codec::write(&mut bytes, value).unwrap();
    bytes
}

#[test]
fn a_number_that_was_stored_as_its_digits_is_a_number_again() {
    let digits = ["7", "-7", "18446744073709551615", "0.10", "0.10000000000000001", "1e300", "-0"];
    let loaded: Opaque<Value> = codec::load(&written(&digits.map(numeral))).unwrap();
    let numbers = json!([7, -7, u64::MAX, 0.1, 0.1, 1e300, -0.0]);
    assert_eq!((&*loaded, written(&loaded)), (&numbers, written(&numbers)));
    for digits in ["18446744073709551617", "0.12345678901234567890123", "1e999", "1e-999"] {
        let refusal = codec::load::<Opaque<Value>>(&written(&numeral(digits))).unwrap_err();
        assert!(refusal.to_string().contains("`arbitrary_precision`"), "{refusal}");
    }
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(tag = "type")]
enum Pet {
    Cat,
    #[serde(other)]
    Unknown,
}

#[test]
fn an_update_stores_a_part_that_it_sets_to_what_it_was_read_as() {
    let mut pet = codec::load::<Lenient<Pet>>(&written(&json!({ "type": "Dragon" }))).unwrap();
    pet.update(|it| *it = Pet::Unknown);
    assert_eq!(written(&pet), written(&Pet::Unknown));
}

#[test]
fn a_later_releases_variant_is_not_taken_for_another() {
    let refusal = load::<Pet>(json!({ "type": "Dragon" })).unwrap_err().to_string();
    assert!(refusal.contains("Pet` would change its value at `type`"), "{refusal}");
    assert!(refusal.contains("make its `Opaque` a `Lenient`"), "{refusal}");
}

#[test]
fn a_number_loads_as_another_type_only_if_that_holds_all_of_it() {
    assert!(load::<f32>(json!(0.1)).is_err(), "an f64 was rounded");
    assert!(load::<f64>(json!((1_u64 << 53) + 1)).is_err(), "an integer was rounded");
    assert_eq!(*load::<Vec<f32>>(json!([0.5, 7, -7])).unwrap(), [0.5, 7.0, -7.0]);
}

#[test]
fn two_sorts_of_nothing_do_not_become_one() {
    let old = saved(&Opaque::new(vec![Some(None::<u8>), None]));
    assert!(codec::load::<Opaque<Value>>(&old).is_err());
}

#[test]
fn a_lenient_value_may_change_but_loses_no_field() {
    let old = saved(&Opaque::new(0.1_f64));
    let loaded = codec::load::<Lenient<f32>>(&old).unwrap();
    assert_eq!((*loaded, saved(&loaded)), (0.1, old));
    let refusal = codec::load::<Lenient<Purse>>(&written(&json!({ "gold": 7 }))).unwrap_err();
    assert!(refusal.to_string().ends_with("would drop a part of its value at `gold`"), "{refusal}");
}

#[test]
fn an_import_rounds_decimals_so_that_they_load_again_and_changes_nothing_else() {
    let imported =
        codec::import_whole::<Opaque<Vec<f32>>>(&written(&json!([0.1, 2, 1e30]))).unwrap();
    assert_eq!(*codec::load::<Opaque<Vec<f32>>>(&saved(&imported)).unwrap(), [0.1, 2.0, 1e30]);
    assert_eq!(*codec::import::<Opaque<f64>>(&written(&0.1)).unwrap(), 0.1);
    let dragon = written(&json!({ "type": "Dragon" }));
    assert!(codec::import::<Opaque<Pet>>(&dragon).is_err());
    assert!(codec::import::<Lenient<Pet>>(&dragon).is_ok());
    assert!(codec::import::<Lenient<Purse>>(&written(&json!({ "cons": 7 }))).is_err());
}

#[test]
fn a_type_that_tidies_what_it_reads_stores_that_and_so_loads_again() {
    #[derive(Serialize, Deserialize)]
    #[serde(from = "String")]
    struct Name(String);
    impl From<String> for Name {
        fn from(typed: String) -> Self {
            Self(typed.to_lowercase())
        }
    }
    let name = saved(&Opaque::new(Name("Ann".into())));
    assert_eq!(codec::load::<Opaque<Name>>(&name).unwrap().to_inner().0, "ann");
}
