//! From MessagePack to JSON, for a client that speaks JSON.

use std::collections::BTreeSet;

use rmpv::Value as Packed;
use serde_json::Value;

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
    let mut rest = body;
    // The library counts two levels for each array or map, and three for a string.
    let packed = rmpv::decode::read_value_with_max_depth(&mut rest, 2 * MAX_DEPTH + 3);
    match packed.ok().filter(|_| rest.is_empty()).map(to_json) {
        Some(value) if !nests_deeper(&value, MAX_DEPTH) => value,
        _ => serde_json::json!({ "$bytes": body }),
    }
}

fn to_json(packed: Packed) -> Value {
    match packed {
        Packed::Nil | Packed::Ext(SOME_NIL, _) => Value::Null,
        Packed::Boolean(flag) => flag.into(),
        Packed::Integer(n) => n.as_u64().map_or_else(|| n.as_i64().into(), Value::from),
        Packed::F32(number) => number.into(),
        Packed::F64(number) => number.into(),
        Packed::String(text) => String::from_utf8_lossy(text.as_bytes()).into(),
        Packed::Binary(bytes) | Packed::Ext(_, bytes) => bytes.into(),
        Packed::Array(items) => items.into_iter().map(to_json).collect(),
        Packed::Map(fields) if would_merge(&fields) => {
            let pairs = fields.into_iter().map(|(k, v)| Value::from_iter([to_json(k), to_json(v)]));
            Value::from_iter([("$entries", Value::from_iter(pairs))])
        }
        Packed::Map(fields) => fields.into_iter().map(|(k, v)| (to_key(k), to_json(v))).collect(),
    }
}

/// Whether keys that differ are the same as texts, as `None` and `Some("null")` are.
fn would_merge(fields: &[(Packed, Packed)]) -> bool {
    let keys = || fields.iter().map(|(key, _)| key);
    let are_alike = keys().all(Packed::is_str) || keys().all(|it| matches!(it, Packed::Integer(_)));
    !are_alike && BTreeSet::from_iter(keys().cloned().map(to_key)).len() < fields.len()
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
