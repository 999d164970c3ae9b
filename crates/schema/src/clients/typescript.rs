//! The module for `clients/typescript`. It imports only types, so a browser can load it as it is compiled.

use std::fmt::{self, Display, Formatter};

use decant_data::shape::{Format, Variant};

use super::names::{quoted, scalar};
use super::{Interface, Kind, commas, otherwise};

pub(super) struct Module<'a>(pub(super) &'a Interface);

impl Display for Module<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "// Written by the game's `--write-types`. Don't edit it.\n")?;
        writeln!(f, "import type * as decant from \"decant-client\";\n")?;
        for (_, definition) in self.0.named_types() {
            writeln!(f, "export type {} = {};", definition.name, self.type_of(&definition.format))?;
        }
        writeln!(f, "\n/** What each kind takes and sends. */\nexport interface protocols {{")?;
        self.0.kinds.iter().try_for_each(|kind| self.write_protocol(kind, f))?;
        writeln!(f, "}}\n\nconst types: decant.Format[] = [")?;
        for definition in &self.0.shape.types {
            writeln!(f, "  {},", describe(&definition.format))?;
        }
        writeln!(f, "];\n\n/** Each gives an actor to join. */\nexport const actors = {{")?;
        self.0.kinds.iter().try_for_each(|kind| write_kind(self.0, kind, f))?;
        writeln!(f, "}};\n\nfunction refs<P extends decant.Protocol>(kind: decant.Kind) {{")?;
        writeln!(f, "  return (key: string): decant.Ref<P> => ({{ kind, key }});\n}}")
    }
}

impl Module<'_> {
    fn write_protocol(&self, kind: &Kind, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "  {}: {{\n    messages: {{", quoted(kind.name))?;
        for (name, body, reply) in &kind.messages {
            let (body, answer) = (self.type_of(body), self.type_of(self.0.outcomes(reply).0));
            writeln!(f, "      {}: (body: {body}) => {answer};", quoted(name))?;
        }
        writeln!(f, "    }};\n    pushes: {{")?;
        for (name, body) in &kind.pushes {
            writeln!(f, "      {}: {};", quoted(name), self.type_of(body))?;
        }
        let view = kind.view.as_ref().map_or("never".into(), |it| self.type_of(it));
        writeln!(f, "    }};\n    view: {view};\n  }};")
    }

    fn type_of(&self, format: &Format) -> String {
        let of = |part| self.type_of(part);
        match format {
            Format::Opaque => "unknown".into(),
            Format::Unit => "null".into(),
            Format::Bool => "boolean".into(),
            Format::Unsigned(64..) | Format::Signed(64..) => "bigint".into(),
            Format::Unsigned(_) | Format::Signed(_) | Format::Float(_) => "number".into(),
            Format::Char | Format::String => "string".into(),
            Format::Bytes => "Uint8Array".into(),
            Format::Option(it) if self.0.is_nullable(it) => {
                format!("decant.Some<{}> | null", of(it))
            }
            Format::Option(inner) => format!("{} | null", of(inner)),
            Format::List(item) => format!("Array<{}>", of(item)),
            Format::Set(key) => format!("Set<{}>", of(key)),
            Format::Map(key, value) => format!("Map<{}, {}>", of(key), of(value)),
            Format::Tuple(items) if !items.is_empty() => format!("[{}]", commas(items, of)),
            Format::Struct(fields) if !fields.is_empty() => {
                let fields =
                    commas(fields, |it| format!("{}: {}", quoted(&it.name), of(&it.format)));
                format!("{{ {fields} }}")
            }
            Format::Tuple(_) | Format::Struct(_) => "Record<string, never>".into(),
            Format::Enum(variants) if variants.is_empty() => "never".into(),
            Format::Enum(all) => Vec::from_iter(all.iter().map(|it| self.variant(it))).join(" | "),
            Format::Restricted(_, inner) => of(inner),
            Format::Named(index) => match &self.0.shape.types[*index] {
                array if array.name.is_empty() => self.type_of(&array.format),
                named => named.name.clone(),
            },
        }
    }

    fn variant(&self, Variant { name, format }: &Variant) -> String {
        let holding = |contents| format!("{{ {}: {} }}", quoted(name), self.type_of(contents));
        format.as_ref().map_or_else(|| quoted(name), holding)
    }
}

fn write_kind(interface: &Interface, kind: &Kind, f: &mut Formatter<'_>) -> fmt::Result {
    let name = quoted(kind.name);
    // Only in brackets is `__proto__` a key like any other.
    writeln!(
        f,
        "  [{name}]: refs<protocols[{name}]>({{\n    name: {name},\n    types,\n    messages: ["
    )?;
    for (name, body, reply) in &kind.messages {
        let (answer, error) = interface.outcomes(reply);
        let formats = commas([body, answer].into_iter().chain(error), describe);
        writeln!(f, "      [{}, {formats}],", quoted(name))?;
    }
    let pushes =
        commas(&kind.pushes, |(name, body)| format!("[{}, {}]", quoted(name), describe(body)));
    writeln!(f, "    ],\n    pushes: [{pushes}],")?;
    kind.view.iter().try_for_each(|view| writeln!(f, "    view: {},", describe(view)))?;
    writeln!(f, "  }}),")
}

/// A value of the library's type `Format`.
fn describe(format: &Format) -> String {
    let row = |name, rest: [Option<String>; 2]| {
        format!(
            "[{}]",
            commas([quoted(name)].into_iter().chain(rest.into_iter().flatten()), |it| it)
        )
    };
    match format {
        Format::Option(inner) => format!("{{ option: {} }}", describe(inner)),
        Format::List(item) => format!("{{ list: {} }}", describe(item)),
        Format::Set(key) => format!("{{ set: {} }}", describe(key)),
        Format::Map(key, value) => format!("{{ map: [{}, {}] }}", describe(key), describe(value)),
        Format::Tuple(items) if items.is_empty() => quoted("empty"),
        Format::Tuple(items) => format!("{{ tuple: [{}] }}", commas(items, describe)),
        Format::Struct(fields) => {
            let absent = |field| otherwise(field).map(|bytes| format!("[{bytes}]"));
            let rows = commas(fields, |it| row(&it.name, [Some(describe(&it.format)), absent(it)]));
            format!("{{ struct: [{rows}] }}")
        }
        Format::Enum(variants) => {
            let rows =
                commas(variants, |it| row(&it.name, [it.format.as_ref().map(describe), None]));
            format!("{{ enum: [{rows}] }}")
        }
        Format::Restricted(_, inner) => describe(inner),
        Format::Named(index) => index.to_string(),
        _ => quoted(&scalar(format).to_ascii_lowercase()),
    }
}
