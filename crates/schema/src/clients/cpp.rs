//! The header for `clients/cpp`. It is C++17.
//!
//! Each type is named with its whole namespace, which none of the game's names can hide.

use std::collections::BTreeSet;
use std::fmt::{self, Display, Formatter};

use decant_data::shape::{Definition, Format, Variant};

use super::names::Scope;
use super::{Interface, Kind, commas, contents, is_plain, parts, unused_value};

/// The keywords of C++23, the macros in lower case that common headers define, and names of the global namespace.
const RESERVED: &str = "alignas alignof and and_eq asm auto bitand bitor bool break case catch char \
    char8_t char16_t char32_t class co_await co_return co_yield compl concept const const_cast \
    consteval constexpr constinit continue decltype default delete do double dynamic_cast else enum \
    explicit export extern false float for friend goto if inline int long mutable namespace new \
    noexcept not not_eq nullptr operator or or_eq private protected public register \
    reinterpret_cast requires return short signed sizeof static static_assert static_cast struct \
    switch template this thread_local throw true try typedef typeid typename typeof union unsigned \
    using virtual void volatile wchar_t while xor xor_eq \
    errno far hyper i386 interface linux near nil pascal small stderr stdin stdout unix \
    decant main std";

/// What `decant::Channel` has that begins like a listener of pushes.
const INHERITED: [&str; 7] =
    ["on_closed", "on_failed", "on_joined", "on_other_push", "on_push", "on_rewound", "on_stale"];

pub(super) struct Header<'a> {
    interface: &'a Interface,
    namespace: String,
    /// For each type, those that it contains at any depth.
    contained: Vec<BTreeSet<usize>>,
    /// Only those of them that would be a part of its own memory.
    embedded: Vec<BTreeSet<usize>>,
}

/// A struct of C++: a declared type, or a variant of one.
struct Record<'a> {
    name: String,
    format: &'a Format,
    form: &'static str,
}

impl Display for Header<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (namespace, types, order) =
            (&self.namespace, &self.interface.shape.types, self.order());
        writeln!(f, "// Written by the game's `--write-types`. Don't edit it.")?;
        writeln!(f, "#pragma once\n\n#include <decant/decant.hpp>\n")?;
        let macros = self.possible_macros();
        for name in &macros {
            writeln!(f, "#pragma push_macro(\"{name}\")\n#undef {name}")?;
        }
        writeln!(f, "namespace {namespace} {{\n")?;
        for operator in ["==", "!=", "<"] {
            writeln!(f, "using ::decant::operators::operator{operator};")?;
        }
        writeln!(f)?;
        for Definition { name, format, .. } in order.iter().map(|it| &types[*it]) {
            match format {
                Format::Enum(all) if is_plain(all) => {
                    let all = variants(name, all);
                    let aliases = all.iter().filter(|it| may_be_macro(&it.0));
                    let aliases = aliases.map(|(it, _)| format!("{it}_ = {it}"));
                    let names = commas(all.iter().map(|it| it.0.clone()).chain(aliases), |it| it);
                    writeln!(f, "enum class {name} {{ {names} }};")?;
                }
                _ => writeln!(f, "struct {name};")?,
            }
            if may_be_macro(name) {
                writeln!(f, "using {name}_ = {name};")?;
            }
        }
        order.iter().try_for_each(|index| self.write_type(*index, f))?;
        writeln!(f, "\n}}  // namespace {namespace}\n\nnamespace decant {{")?;
        order.iter().try_for_each(|index| self.write_shapes(&types[*index], f))?;
        writeln!(f, "\n}}  // namespace decant\n\nnamespace {namespace} {{")?;
        let mut scope = Scope::without(order.iter().map(|it| types[*it].name.as_str()));
        for kind in &self.interface.kinds {
            self.write_kind(kind, &scope.add(&format!("{} actor", kind.name)), f)?;
        }
        writeln!(f, "\n}}  // namespace {namespace}")?;
        macros.iter().try_for_each(|name| writeln!(f, "#pragma pop_macro(\"{name}\")"))
    }
}

impl<'a> Header<'a> {
    pub(super) fn new(interface: &'a Interface, name: &str) -> Self {
        let types = &interface.shape.types;
        let reach = |through_collections| {
            Vec::from_iter(types.iter().map(|it| named_in(&it.format, types, through_collections)))
        };
        let namespace = identifier(name, char::to_owned);
        Self { interface, namespace, contained: reach(true), embedded: reach(false) }
    }

    /// The declared types, each behind those that it needs complete, and behind all others that don't contain it.
    fn order(&self) -> Vec<usize> {
        let declared = self.interface.named_types().map(|it| it.0);
        let mut order = Vec::from_iter(declared.filter(|it| self.interface.is_declared(*it)));
        // Counting itself, a type reaches more types than any part that doesn't lead back to it.
        let count = |reach: &[BTreeSet<usize>], index: usize| {
            reach[index].len() + usize::from(!reach[index].contains(&index))
        };
        order.sort_by_key(|&it| (count(&self.contained, it), count(&self.embedded, it)));
        order
    }

    /// The names of the types and variants that a header of the game's platform may have taken.
    fn possible_macros(&self) -> BTreeSet<String> {
        let mut names = BTreeSet::new();
        for Definition { name, format, .. } in
            self.order().iter().map(|it| &self.interface.shape.types[*it])
        {
            names.insert(name.clone());
            if let Format::Enum(all) = format {
                names.extend(variants(name, all).into_iter().map(|it| it.0));
            }
        }
        names.retain(|it| may_be_macro(it));
        names
    }

    /// The type for a format. `owner` is the declared type in whose own memory it lies.
    fn translate(&self, format: &Format, owner: Option<usize>) -> String {
        let (inline, apart) = (|it| self.translate(it, owner), |it| self.translate(it, None));
        match self.interface.unwrapped(format) {
            Format::Option(it) => format!("::std::optional<{}>", inline(it)),
            Format::List(it) => format!("::std::vector<{}>", apart(it)),
            Format::Set(it) => format!("::std::set<{}>", apart(it)),
            Format::Map(key, it) => format!("::std::map<{}, {}>", apart(key), apart(it)),
            Format::Tuple(items) => format!("::std::tuple<{}>", commas(items, inline)),
            Format::Named(index) => match &self.interface.shape.types[*index] {
                Definition { name, .. } if !name.is_empty() => {
                    let path = format!("::{}::{name}", self.namespace);
                    let is_endless = owner.is_some_and(|it| self.embedded[*index].contains(&it));
                    if is_endless { format!("::decant::Box<{path}>") } else { path }
                }
                Definition { format: Format::Tuple(items), .. } => {
                    let item = inline(items.first().unwrap_or(&Format::Unit));
                    format!("::std::array<{item}, {}>", items.len())
                }
                other => unreachable!("only an array has no name, and {other:?} is none"),
            },
            Format::Opaque => "::decant::Body".into(),
            Format::Unit => "::decant::Unit".into(),
            Format::Bool => "bool".into(),
            Format::Unsigned(128) => "::decant::U128".into(),
            Format::Signed(128) => "::decant::I128".into(),
            Format::Unsigned(bits) => format!("::std::uint{bits}_t"),
            Format::Signed(bits) => format!("::std::int{bits}_t"),
            Format::Float(32) => "float".into(),
            Format::Float(_) => "double".into(),
            Format::Char | Format::String => "::std::string".into(),
            Format::Bytes => "::decant::Bytes".into(),
            other => unreachable!("{other} has been given a name"),
        }
    }

    fn write_type(&self, index: usize, f: &mut Formatter<'_>) -> fmt::Result {
        let definition @ Definition { name, format, .. } = &self.interface.shape.types[index];
        for Record { name, format, .. } in records(definition) {
            writeln!(f, "\nstruct {name} {{")?;
            for (field, part) in fields(format) {
                // Braces would make the compiler look into a type that is still incomplete.
                let inside = named_in(part, &self.interface.shape.types, true);
                let zero = if inside.contains(&index) { "" } else { "{}" };
                writeln!(f, "    {} {field}{zero};", self.translate(part, Some(index)))?;
            }
            writeln!(f, "}};")?;
        }
        if let Format::Enum(all) = format
            && !is_plain(all)
        {
            let path = |record: Record| format!("::{}::{}", self.namespace, record.name);
            let paths = Vec::from_iter(records(definition).into_iter().map(path));
            writeln!(f, "\nstruct {name} : ::std::variant<{}> {{", paths.join(", "))?;
            writeln!(f, "    using variant::variant;")?;
            for ((alias, _), path) in variants(name, all).into_iter().zip(paths) {
                writeln!(f, "    using {alias} = {path};")?;
                if may_be_macro(&alias) {
                    writeln!(f, "    using {alias}_ = {path};")?;
                }
            }
            writeln!(f, "}};")?;
        }
        Ok(())
    }

    fn write_shapes(&self, definition: &Definition, f: &mut Formatter<'_>) -> fmt::Result {
        let begin = |f: &mut Formatter<'_>, name: &str, form: &str| {
            writeln!(f, "\ntemplate <>\nstruct Shape<::{}::{name}> {{", self.namespace)?;
            writeln!(f, "    static constexpr Form form = Form::{form};")
        };
        for Record { name, format, form } in records(definition) {
            begin(f, &name, form)?;
            let fields = fields(format);
            writeln!(f, "    static constexpr std::size_t size = {};", fields.len())?;
            writeln!(f, "    template <class Visit>")?;
            write!(
                f,
                "    static bool fields([[maybe_unused]] Visit&& visit) {{\n        return true"
            )?;
            for (at, (field, _)) in fields.iter().enumerate() {
                let (wire, unused) = match format {
                    Format::Struct(all) => (&*all[at].name, unused_value(&all[at])),
                    _ => ("", None),
                };
                let (wire, unused) = (quoted(wire), quoted(unused.unwrap_or_default()));
                let member = format!("&::{}::{name}::{field}", self.namespace);
                write!(f, "\n            && visit({member}, Literal({wire}), Literal({unused}))")?;
            }
            writeln!(f, ";\n    }}\n}};")?;
        }
        if let Format::Enum(all) = &definition.format {
            begin(f, &definition.name, "Enum")?;
            let (count, names) =
                (all.len(), commas(all, |it| format!("Literal({})", quoted(&it.name))));
            writeln!(
                f,
                "    static constexpr std::array<Literal, {count}> names{{{{{names}}}}};\n}};"
            )?;
        }
        Ok(())
    }

    fn write_kind(&self, kind: &Kind, class: &str, f: &mut Formatter<'_>) -> fmt::Result {
        // As a template, a method costs the compiler time only where it is called.
        const LAZY: &str = "    template <class Literal = ::decant::Literal>\n";
        let literal = |text: &str| format!("Literal({})", quoted(text));
        let mut scope = Scope::without(INHERITED);
        let mut method =
            |verb: &str, name: &str| scope.add_identifier(snake(&format!("{verb} {name}")));
        writeln!(f, "\nclass {class} : public ::decant::Channel {{\npublic:")?;
        for (verb, subscribe) in [("join", false), ("subscribe", true)] {
            let actor = format!(
                "::std::string(::decant::{}).append(key)",
                literal(&format!("{}/", kind.name))
            );
            let arguments = "::decant::Client& client, ::std::string_view key";
            writeln!(f, "    static ::decant::Result<{class}> {verb}({arguments}) {{")?;
            writeln!(f, "        return client.join<{class}>({actor}, {subscribe});\n    }}")?;
        }
        if let Some(view) = kind.view.as_ref().map(|it| self.translate(it, None)) {
            let listener =
                format!("::std::function<void(const {view}& now, const {view}& before)>");
            writeln!(
                f,
                "    template <class View = {view}>\n    void watch({listener} changed = nullptr) {{"
            )?;
            writeln!(f, "        watch_as<View>(::std::move(changed));\n    }}")?;
            writeln!(f, "    const {view}* view() const {{ return view_as<{view}>(); }}")?;
        }
        for (name, body) in &kind.pushes {
            let (on, body) = (method("on", name), self.translate(body, None));
            writeln!(f, "{LAZY}    void {on}(::std::function<void(const {body}&)> listener) {{")?;
            writeln!(
                f,
                "        on_push<{body}>({}, ::std::move(listener));\n    }}",
                literal(name)
            )?;
        }
        for (name, body, reply) in &kind.messages {
            let (tell, ask) = (method("tell", name), method("ask", name));
            let (name, body) = (literal(name), self.translate(body, None));
            writeln!(
                f,
                "{LAZY}    ::decant::Result<::std::uint64_t> {tell}(const {body}& body) {{"
            )?;
            writeln!(f, "        return tell({name}, body);\n    }}")?;
            let (answer, error) = self.interface.outcomes(reply);
            let parts = commas([answer].into_iter().chain(error), |it| self.translate(it, None));
            let result = if error.is_some() { "Outcome" } else { "Result" };
            let done = format!("::std::function<void(::decant::{result}<{parts}>)>");
            writeln!(f, "{LAZY}    void {ask}(const {body}& body, {done} done) {{")?;
            writeln!(f, "        ask<{parts}>({name}, body, ::std::move(done));\n    }}")?;
        }
        writeln!(f, "}};")
    }
}

/// The definitions that a value of this format may have inside it, at any depth.
fn named_in(format: &Format, types: &[Definition], through_collections: bool) -> BTreeSet<usize> {
    let (mut open, mut found) = (vec![format.clone()], BTreeSet::new());
    while let Some(mut format) = open.pop() {
        match format {
            Format::Named(index) if found.insert(index) => open.push(types[index].format.clone()),
            Format::List(_) | Format::Set(_) | Format::Map(..) if !through_collections => {}
            _ => open.extend(parts(&mut format).into_iter().map(|it| it.clone())),
        }
    }
    found
}

/// A variant's struct has an underscore in its name, which no other type has.
fn records(Definition { name, format, .. }: &Definition) -> Vec<Record<'_>> {
    let form = |format: Option<&Format>| match format {
        None => "Constant",
        Some(Format::Struct(_)) => "Struct",
        Some(Format::Tuple(_)) => "Tuple",
        Some(_) => "Newtype",
    };
    match format {
        Format::Enum(all) if is_plain(all) => Vec::new(),
        Format::Enum(all) => {
            Vec::from_iter(variants(name, all).into_iter().map(|(own, it)| Record {
                name: format!("{name}_{own}"),
                format: contents(it),
                form: form(it.format.as_ref()),
            }))
        }
        _ => vec![Record { name: name.clone(), format, form: form(Some(format)) }],
    }
}

/// Such a name, as `EOF` is, also gets an alias with an underscore, by which the game can write it.
fn may_be_macro(name: &str) -> bool {
    !name.contains(char::is_lowercase)
}

fn variants<'a>(class: &str, all: &'a [Variant]) -> Vec<(String, &'a Variant)> {
    // A member can't have the name of its struct, though a value of an enum can.
    let mut scope = Scope::without((!is_plain(all)).then_some(class));
    all.iter().map(|it| (scope.add(&it.name), it)).collect()
}

/// The fields of the struct that holds a value of this format.
fn fields(format: &Format) -> Vec<(String, &Format)> {
    let mut scope = Scope::without([]);
    match format {
        Format::Struct(all) => {
            all.iter().map(|it| (scope.add_identifier(snake(&it.name)), &it.format)).collect()
        }
        Format::Tuple(all) => {
            all.iter().zip(1..).map(|(it, at)| (format!("item{at}"), it)).collect()
        }
        _ => vec![("value".into(), format)],
    }
}

fn snake(name: &str) -> String {
    identifier(name, char::to_ascii_lowercase)
}

/// Its ASCII letters and digits, with an underscore between words, and one behind a reserved word.
fn identifier(name: &str, case: fn(&char) -> char) -> String {
    let words = name.split(|it: char| !it.is_ascii_alphanumeric()).filter(|it| !it.is_empty());
    let joined = String::from_iter(Vec::from_iter(words).join("_").chars().map(|it| case(&it)));
    match RESERVED.split(' ').any(|it| it == joined) {
        true => joined + "_",
        false if joined.starts_with(char::is_alphabetic) => joined,
        false => format!("x{joined}"),
    }
}

/// A string literal. An octal escape ends after three digits, and a question mark could begin a trigraph.
fn quoted(bytes: impl AsRef<[u8]>) -> String {
    let escape = |byte: &u8| match byte {
        b' '..=b'~' if !b"\"\\?".contains(byte) => char::from(*byte).to_string(),
        _ => format!("\\{byte:03o}"),
    };
    format!("\"{}\"", String::from_iter(bytes.as_ref().iter().map(escape)))
}
