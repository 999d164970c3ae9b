//! Finds a type's shape by asking its `Deserialize`.
//!
//! A `probe` leads the type down one path, notes what it asks for there, and gives up. So no value
//! has to be built, and a part that can't be traced hides nothing beside it. Made-up values
//! (`sample`) are needed only to get past the first elements of a tuple, and to see which fields
//! may be left out.

mod probe;
mod sample;

use std::cell::Cell;
use std::fmt::Display;
use std::panic::{AssertUnwindSafe, catch_unwind};

use serde::de::{self, DeserializeOwned};

use self::probe::{Asked, Finding, Probe, Step};
use self::sample::Samples;
use crate::{Definition, Field, Format, Shape, Variant};

/// Only a type that contains itself through `transparent` nests this deep without a name.
const DEEPEST_UNNAMED: usize = 12;

/// Why a run of `Deserialize` ended.
#[derive(Debug, thiserror::Error)]
#[error("the type is being traced")]
enum Stop {
    Missing(&'static str),
    Duplicate(&'static str),
    Other,
}

impl de::Error for Stop {
    fn custom<T: Display>(_: T) -> Self {
        Self::Other
    }

    fn missing_field(field: &'static str) -> Self {
        Self::Missing(field)
    }

    fn duplicate_field(field: &'static str) -> Self {
        Self::Duplicate(field)
    }
}

pub(crate) fn shape_of<T: DeserializeOwned>() -> Shape {
    let run = |probe: Probe| _ = T::deserialize(probe);
    let (path, samples, seen, types) = Default::default();
    let mut tracer = Tracer { run, path, samples, seen, types };
    let root = tracer.format(tracer.ask(None), 0);
    Shape { root, types: tracer.types }
}

struct Tracer {
    run: fn(Probe),
    path: Vec<Step>,
    samples: Samples,
    /// What identifies each of `types`.
    seen: Vec<Finding>,
    types: Vec<Definition>,
}

impl Tracer {
    /// What the type at the path asks for, or how it takes a struct with only these fields.
    fn ask(&self, fields: Option<&[&'static str]>) -> Option<Finding> {
        let (found, samples) = (&Cell::new(None), &self.samples);
        samples.until_settled(|| {
            found.set(None);
            let probe = Probe { path: &self.path, fields, samples, found };
            _ = catch_unwind(AssertUnwindSafe(|| (self.run)(probe)));
        });
        found.take()
    }

    fn within<T>(&mut self, step: Step, look: impl FnOnce(&mut Self, Option<Finding>) -> T) -> T {
        self.path.push(step);
        let result = look(self, self.ask(None));
        self.path.pop();
        result
    }

    fn part(&mut self, step: Step, depth: usize) -> Format {
        self.within(step, |tracer, finding| tracer.format(finding, depth + 1))
    }

    fn format(&mut self, finding: Option<Finding>, depth: usize) -> Format {
        let Some(finding) = finding.filter(|_| depth < DEEPEST_UNNAMED) else {
            return Format::Opaque;
        };
        let Some(name) = finding.name else { return self.contents(finding.asked, depth) };
        if let Some(index) = self.seen.iter().position(|it| *it == finding) {
            return Format::Named(index);
        }
        let (index, asked) = (self.types.len(), finding.asked.clone());
        self.seen.push(finding);
        self.types.push(Definition { name: name.into(), format: Format::Opaque });
        self.types[index].format = self.contents(asked, 0);
        Format::Named(index)
    }

    fn contents(&mut self, asked: Asked, depth: usize) -> Format {
        match asked {
            Asked::Leaf(format) => format,
            Asked::Newtype => self.part(Step::Inner, depth),
            Asked::Option => Format::Option(self.part(Step::Inner, depth).into()),
            Asked::List => Format::List(self.part(Step::Element(0), depth).into()),
            Asked::Set => Format::Set(self.part(Step::Element(0), depth).into()),
            Asked::Tuple(length) => Format::Tuple(self.elements(length, depth)),
            Asked::Map => match self.part(Step::Key, depth) {
                // This is how a struct with a flattened field looks.
                Format::Opaque => Format::Opaque,
                key => Format::Map(key.into(), self.part(Step::Value, depth).into()),
            },
            Asked::Struct(names) => Format::Struct(self.fields(names, depth)),
            Asked::Enum(names) => {
                Format::Enum(names.iter().map(|name| self.variant(name, depth)).collect())
            }
            Asked::NoContents | Asked::Missing(_) | Asked::Duplicate(_) | Asked::NothingMore => {
                Format::Opaque
            }
        }
    }

    fn elements(&mut self, length: usize, depth: usize) -> Vec<Format> {
        let element = |index| {
            self.within(Step::Element(index), |tracer, mut finding| {
                // With a name it is traced and written once. An array of arrays would be huge.
                if let Some(Finding { asked: Asked::Tuple(_), name, .. }) = &mut finding {
                    name.get_or_insert("");
                }
                tracer.format(finding, depth + 1)
            })
        };
        (0..length).map(element).collect()
    }

    fn variant(&mut self, name: &'static str, depth: usize) -> Variant {
        let format = self.within(Step::Variant(name), |tracer, finding| {
            let is_bare = finding.as_ref().is_some_and(|it| it.asked == Asked::NoContents);
            (!is_bare).then(|| tracer.format(finding, depth + 1))
        });
        Variant { name: name.into(), format }
    }

    /// `names` has the aliases too.
    fn fields(&mut self, names: &[&'static str], depth: usize) -> Vec<Field> {
        // The complaint about a field that comes twice has its proper name.
        let proper = |name: &&'static str| match self.ask(Some(&[name, name]))?.asked {
            Asked::Duplicate(proper) if names.contains(&proper) => Some(proper),
            _ => None,
        };
        let proper: Vec<_> = names.iter().map(proper).collect();
        let mut required = self.required();
        // Fields for which no value can be made up may be aliases of each other.
        let unsure: Vec<_> = names.iter().zip(&proper).filter(|it| it.1.is_none()).collect();
        if unsure.len() > 1 {
            required.retain(|name| unsure.iter().all(|it| it.0 != name));
        }
        let aliases_of = |name| {
            let all = names.iter().zip(&proper).filter(|it| *it.1 == Some(name) && *it.0 != name);
            all.map(|(alias, _)| alias.to_string()).collect()
        };
        let own = names.iter().zip(&proper).filter(|it| it.1.is_none_or(|name| name == *it.0));
        own.map(|(&name, _)| Field {
            name: name.into(),
            aliases: aliases_of(name),
            required: required.contains(&name),
            format: self.part(Step::Field(name), depth),
        })
        .collect()
    }

    /// Adds each field that the struct misses, until it misses none or no value can be made up.
    fn required(&self) -> Vec<&'static str> {
        let mut given = Vec::new();
        while let Some(Asked::Missing(name)) = self.ask(Some(&given)).map(|it| it.asked)
            && !given.contains(&name)
        {
            given.push(name);
        }
        given
    }
}
