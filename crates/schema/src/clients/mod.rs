//! Writes the types that a game's clients need, in TypeScript, C# and C++.
//!
//! A generated file has types and a description of them. The client libraries have all the logic.

mod cpp;
mod csharp;
mod names;
mod typescript;

use decant_data::shape::{Builder, Definition, Field, Format, Shape, Variant};

/// All that clients can send to a game's kinds, and get from them.
pub struct Interface {
    kinds: Vec<Kind>,
    /// Each of its definitions has a name of its own, which is an identifier, unless it is an array.
    shape: Shape,
}

/// One kind of actor, as its clients see it.
pub struct Kind {
    /// Such as `room`.
    pub name: &'static str,
    /// The name, the body and the reply of each message.
    pub messages: Vec<(&'static str, Format, Format)>,
    /// The name and the body of each push.
    pub pushes: Vec<(&'static str, Format)>,
    /// Its view, if it has one.
    pub view: Option<Format>,
}

impl Interface {
    /// All formats of the kinds must come from the builder that `describe` is given.
    pub fn new(describe: impl FnOnce(&mut Builder) -> Vec<Kind>) -> Self {
        let mut builder = Builder::default();
        let mut kinds = describe(&mut builder);
        let mut types = builder.into_types();
        for index in 0..types.len() {
            let mut format = types[index].format.clone();
            match format {
                Format::Restricted(..) => simplify(&mut format, &mut types),
                _ => members(&mut format).into_iter().for_each(|it| simplify(it, &mut types)),
            }
            types[index].format = format;
        }
        for Kind { messages, pushes, view, .. } in &mut kinds {
            let messages = messages.iter_mut().flat_map(|(_, body, reply)| [body, reply]);
            let all = messages.chain(pushes.iter_mut().map(|(_, body)| body)).chain(view);
            all.for_each(|format| simplify(format, &mut types));
        }
        names::assign(&mut types);
        Self { kinds, shape: Shape { root: Format::Unit, types } }
    }

    /// The text of a TypeScript module.
    pub fn typescript(&self) -> String {
        typescript::Module(self).to_string()
    }

    /// The text of a C# file, whose namespace is made from this name.
    pub fn csharp(&self, name: &str) -> String {
        csharp::File(self, name).to_string()
    }

    /// The text of a C++ header, whose namespace is made from this name.
    pub fn cpp(&self, name: &str) -> String {
        cpp::Header::new(self, name).to_string()
    }

    fn named_types(&self) -> impl Iterator<Item = (usize, &Definition)> {
        self.shape.types.iter().enumerate().filter(|(_, it)| !it.name.is_empty())
    }

    /// A newtype or an array is just what it wraps, unless it is a newtype that would then have no end.
    fn is_declared(&self, index: usize) -> bool {
        let types = &self.shape.types;
        let is_record = |it: &Definition| {
            !it.name.is_empty()
                && matches!(it.format, Format::Struct(_) | Format::Enum(_) | Format::Tuple(_))
        };
        let (mut open, mut seen) = (vec![types[index].format.clone()], Vec::new());
        while let Some(mut format) = open.pop() {
            match format {
                Format::Named(next) if !is_record(&types[next]) && !seen.contains(&next) => {
                    seen.push(next);
                    open.push(types[next].format.clone());
                }
                _ => open.extend(parts(&mut format).into_iter().map(|it| it.clone())),
            }
        }
        is_record(&types[index]) || (seen.contains(&index) && !types[index].name.is_empty())
    }

    /// Looks through what isn't declared, but for arrays.
    fn unwrapped<'a>(&'a self, format: &'a Format) -> &'a Format {
        let Format::Named(index) = *format else { return format };
        let definition = &self.shape.types[index];
        let is_newtype = !definition.name.is_empty() && !self.is_declared(index);
        if is_newtype { self.unwrapped(&definition.format) } else { format }
    }

    /// Whether nil is one of its values, so that an option of it needs the libraries' `Some`.
    fn is_nullable(&self, format: &Format) -> bool {
        matches!(self.shape.resolve(format), Format::Unit | Format::Opaque | Format::Option(_))
    }

    /// What an ask gives, and what it fails with if the reply is a `Result`.
    fn outcomes<'a>(&'a self, reply: &'a Format) -> (&'a Format, Option<&'a Format>) {
        if let Format::Enum(variants) = self.shape.resolve(reply)
            && let [ok, error] = &variants[..]
            && (ok.name == "Ok" && error.name == "Err")
            && let (Some(ok), Some(error)) = (&ok.format, &error.format)
            && ![ok, error].iter().any(|it| matches!(it, Format::Struct(_)))
        {
            return (ok, Some(error));
        }
        (reply, None)
    }
}

/// Drops restrictions, which only the game checks, and defines what C# needs a class for.
fn simplify(format: &mut Format, types: &mut Vec<Definition>) {
    let mut name = "Tuple".to_owned();
    while let Format::Restricted(restriction, inner) = format {
        name.clone_from(restriction);
        *format = (**inner).clone();
    }
    parts(format).into_iter().for_each(|part| simplify(part, types));
    let needs_class = match format {
        Format::Tuple(items) => !csharp::VALUE_TUPLES.contains(&items.len()),
        _ => matches!(format, Format::Struct(_) | Format::Enum(_)),
    };
    if needs_class {
        let definition = Definition { name, format: format.clone(), retired: Vec::new() };
        let known = types.iter().position(|it| *it == definition);
        *format = Format::Named(known.unwrap_or(types.len()));
        types.extend(known.is_none().then_some(definition));
    }
}

/// The parts of a definition. A variant has a class already, so its fields need none of their own.
fn members(format: &mut Format) -> Vec<&mut Format> {
    let is_enum = matches!(format, Format::Enum(_));
    let members = parts(format).into_iter().flat_map(|part| match part {
        Format::Struct(_) if is_enum => parts(part),
        _ => vec![part],
    });
    members.collect()
}

fn parts(format: &mut Format) -> Vec<&mut Format> {
    match format {
        Format::Option(it) | Format::List(it) | Format::Set(it) | Format::Restricted(_, it) => {
            vec![it]
        }
        Format::Map(key, value) => vec![key, value],
        Format::Tuple(items) => items.iter_mut().collect(),
        Format::Struct(fields) => fields.iter_mut().map(|it| &mut it.format).collect(),
        Format::Enum(variants) => variants.iter_mut().filter_map(|it| it.format.as_mut()).collect(),
        _ => Vec::new(),
    }
}

/// Whether it can be an enum of C# or C++.
fn is_plain(variants: &[Variant]) -> bool {
    variants.iter().all(|it| it.format.is_none())
}

fn contents(variant: &Variant) -> &Format {
    static NONE: Format = Format::Tuple(Vec::new());
    variant.format.as_ref().unwrap_or(&NONE)
}

/// The MessagePack of the value that a field has in a body without it.
fn unused_value(field: &Field) -> Option<&[u8]> {
    const NIL: &[u8] = &[0xc0];
    (!field.required).then(|| field.added.as_deref().unwrap_or(NIL))
}

/// The same as a list of numbers.
fn otherwise(field: &Field) -> Option<String> {
    unused_value(field).map(|bytes| commas(bytes, u8::to_string))
}

fn commas<T>(items: impl IntoIterator<Item = T>, write: impl FnMut(T) -> String) -> String {
    items.into_iter().map(write).collect::<Vec<_>>().join(", ")
}
