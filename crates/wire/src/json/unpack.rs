//! From MessagePack to JSON, for a client that speaks JSON.

use std::collections::BTreeMap;

use decant_data::patch::view;
use rmpv::Value as Packed;
use serde_json::{Value, json};

use super::tagged::{BYTES, FLOAT, FLOATS, SOME, looks_like_nil_key, looks_like_tag, nil_key};
use crate::MAX_DEPTH;
use crate::item::SOME_NIL;

fn nests_deeper(value: &Value, levels: usize) -> bool {
    match value {
        Value::Array(items) => levels == 0 || items.iter().any(|v| nests_deeper(v, levels - 1)),
        Value::Object(fields) => {
            levels == 0 || fields.values().any(|v| nests_deeper(v, levels - 1))
        }
        _ => false,
    }
}

/// A delivery can't be skipped, so a body that JSON can't show arrives as `{"$bytes": [...]}`.
pub(super) fn unpack(body: &[u8]) -> Value {
    let value = parse(body).map(to_json);
    value.filter(|it| !nests_deeper(it, MAX_DEPTH)).unwrap_or_else(|| json!({ BYTES: body }))
}

/// A view or its patch. Its actor has measured it, and a mirror has no use for its bytes, so it may nest more deeply.
pub(super) fn unpack_view(body: &[u8]) -> Value {
    let value = parse(body).map(to_json);
    let mut value = value.unwrap_or_else(|| json!({ BYTES: body }));
    // A client finds a set's element by its JSON, which must not depend on the feature `preserve_order`.
    value.sort_all_objects();
    value
}

fn parse(mut body: &[u8]) -> Option<Packed> {
    // The library counts two levels for each array or map, and three for a string.
    let packed = rmpv::decode::read_value_with_max_depth(&mut body, 2 * MAX_DEPTH + 3);
    packed.ok().filter(|_| body.is_empty())
}

/// A patch has only some of a map's keys, so no key's spelling may depend on the others.
fn spell_keys(fields: &mut [(Packed, Packed)]) {
    let is_taken =
        |text: &&str| looks_like_tag(text.as_bytes()) || looks_like_nil_key(text.as_bytes());
    for (key, _) in fields {
        *key = Packed::from(match (&*key, key.as_str().filter(is_taken)) {
            (_, Some(text)) => format!("${text}"),
            (Packed::Nil, _) => nil_key(0),
            (Packed::Ext(SOME_NIL, somes), _) if somes.len() == 1 => nil_key(somes[0]),
            _ => continue,
        });
    }
}

fn to_json(packed: Packed) -> Value {
    match packed {
        Packed::Nil => Value::Null,
        Packed::Ext(SOME_NIL, somes) if somes.len() == 1 => {
            (0..somes[0]).fold(Value::Null, |inner, _| json!({ SOME: inner }))
        }
        Packed::Ext(view::FLOATS, column) => {
            column.as_chunks().0.iter().map(|it| to_float(f32::from_be_bytes(*it).into())).collect()
        }
        Packed::Boolean(flag) => flag.into(),
        Packed::Integer(n) => n.as_u64().map_or_else(|| n.as_i64().into(), Value::from),
        Packed::F32(number) => to_float(number.into()),
        Packed::F64(number) => to_float(number),
        Packed::String(text) => String::from_utf8_lossy(text.as_bytes()).into(),
        Packed::Binary(bytes) | Packed::Ext(_, bytes) => bytes.into(),
        Packed::Array(items) => items.into_iter().map(to_json).collect(),
        Packed::Map(mut fields) => {
            spell_keys(&mut fields);
            to_object(fields)
        }
    }
}

fn to_float(number: f64) -> Value {
    let is_it = |float: f64| float == number || (float.is_nan() && number.is_nan());
    match FLOATS.iter().find(|(_, float)| is_it(*float)) {
        Some((name, _)) => json!({ FLOAT: name }),
        None => number.into(),
    }
}

/// Keys that differ can be the same as texts, as `1` and `"1"` in an `Opaque` are. Then one that is no text keeps
/// its name, since a player may have chosen the other. That gets its place behind it.
fn to_object(fields: Vec<(Packed, Packed)>) -> Value {
    let keys = || fields.iter().map(|(key, _)| key);
    if keys().all(Packed::is_str) || keys().all(|it| matches!(it, Packed::Integer(_))) {
        return fields.into_iter().map(|(key, value)| (to_key(key), to_json(value))).collect();
    }
    let named = Vec::from_iter(fields.into_iter().map(|(k, v)| (k.is_str(), to_key(k), v)));
    let mut owners = BTreeMap::new();
    for (place, (is_text, name, _)) in named.iter().enumerate() {
        let owner = owners.entry(name.clone()).or_insert((*is_text, place));
        *owner = (*is_text, place).min(*owner);
    }
    let entries = named.into_iter().enumerate().map(|(place, (_, mut name, value))| {
        while owners.get(&name).is_some_and(|(_, owner)| *owner != place) {
            name = format!("{name}#{place}");
        }
        (name, to_json(value))
    });
    entries.collect()
}

fn to_key(key: Packed) -> String {
    match key {
        // Quoting a key inside a key doubles its length, so these are not written as JSON.
        Packed::Array(_) | Packed::Map(_) => key.to_string(),
        _ => match to_json(key) {
            Value::String(text) => text,
            other => other.to_string(),
        },
    }
}
