//! A plain client follows the same frames as JSON, with the `apply` of the protocol's page.

use std::fs::{self, File};
use std::process::Command;

use decant_schema::{Format, Shape};
use decant_wire::{Channel, DoorFrame, json::DoorWriter};
use serde_json::Value;

use crate::{Sent, frames, in_checkout, run};

/// Each line of its input has a frame, and a whole view that goes to a second mirror. It prints both mirrors.
const CLIENT: &str = r#"
let mirror;
for (const line of require("node:fs").readFileSync(0, "utf8").trim().split("\n")) {
  const [frame, fresh] = JSON.parse(line);
  mirror = frame.whole ? frame.body : apply(mirror, frame.body);
  console.log(JSON.stringify([mirror, fresh.body]));
}
"#;

fn as_json(whole: bool, body: &[u8]) -> String {
    let (body, mut out) = (body.to_vec().into(), Vec::new());
    let frame = DoorFrame::View { channel: Channel(0), version: 1, whole, confirm: false, body };
    DoorWriter::default().write(&frame, &mut out);
    String::from_utf8(out).unwrap()
}

/// A set is an array in any order.
fn sort_sets(value: &mut Value, shape: &Shape, format: &Format) {
    let sort = |(part, format)| sort_sets(part, shape, format);
    match (shape.resolve(format), value) {
        (Format::Option(inner), value) if !value.is_null() && value.get("$some").is_none() => {
            sort((value, inner))
        }
        (Format::Set(_), Value::Array(items)) => items.sort_by_cached_key(Value::to_string),
        (Format::List(item), Value::Array(items)) => {
            items.iter_mut().for_each(|it| sort((it, item)))
        }
        (Format::Tuple(formats), Value::Array(items)) => {
            items.iter_mut().zip(formats).for_each(sort)
        }
        (Format::Map(_, row), Value::Object(rows)) => {
            rows.values_mut().for_each(|it| sort((it, row)))
        }
        (Format::Struct(fields), Value::Object(parts)) => {
            for (name, part) in parts {
                sort((part, &fields.iter().find(|it| it.name == *name).unwrap().format));
            }
        }
        (Format::Enum(variants), Value::Object(parts)) => {
            for (name, part) in parts {
                let variant = variants.iter().find(|it| it.name == *name).unwrap();
                sort((part, variant.format.as_ref().unwrap()));
            }
        }
        _ => {}
    }
}

#[test]
fn a_json_mirror_is_always_what_a_new_watcher_would_get() {
    let page = fs::read_to_string(in_checkout("docs/client-protocol.md")).unwrap();
    let apply = page.split("```").find_map(|it| it.strip_prefix("js\nfunction apply")).unwrap();
    let (frames, input) = (frames(), tempfile::NamedTempFile::new().unwrap());
    let lines = frames.iter().map(|it| {
        let sent = as_json(it.patch.is_none(), it.patch.as_ref().unwrap_or(&it.whole));
        format!("[{sent},{}]\n", as_json(true, &it.whole))
    });
    fs::write(&input, String::from_iter(lines)).unwrap();
    let mut node = Command::new("node");
    node.args(["-e", &format!("function apply{apply}{CLIENT}")]);
    let (output, shape) =
        (run(node.stdin(File::open(&input).unwrap())).unwrap(), Shape::of::<Sent>());
    assert_eq!(output.lines().count(), frames.len());
    for (at, line) in output.lines().enumerate() {
        let mut both: [Value; 2] = serde_json::from_str(line).unwrap();
        both.iter_mut().for_each(|it| sort_sets(it, &shape, &shape.root));
        assert!(both[0] == both[1], "frame {at}:\n{}\n{}", both[0], both[1]);
    }
}
