//! Reads a type's options, and refuses whatever could keep a value from coming back equal.
//!
//! It goes on after an error, so that the type still exists and the user sees no further errors.

use proc_macro2::TokenStream;
use quote::ToTokens;
use syn::ext::IdentExt;
use syn::meta::ParseNestedMeta;
use syn::parse::Parser;
use syn::punctuated::Punctuated;
use syn::{Attribute, DeriveInput, Error, Expr, Ident, LitStr, Member, Result, Token};

use crate::names;

pub(crate) struct Parsed {
    /// The type without its `data` attributes and the derives that the macro writes.
    pub(crate) item: DeriveInput,
    pub(crate) is_key: bool,
    pub(crate) retired: Vec<String>,
    /// One for a struct, or one for each variant.
    pub(crate) bodies: Vec<Body>,
}

pub(crate) struct Body {
    /// A variant's name in Rust, and its stored name.
    pub(crate) variant: Option<(Ident, String)>,
    pub(crate) style: Style,
    pub(crate) fields: Vec<Field>,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Style {
    Unit,
    Newtype,
    Tuple,
    Named,
}

pub(crate) struct Field {
    pub(crate) member: Member,
    pub(crate) stored_name: String,
    pub(crate) ty: syn::Type,
    pub(crate) saved: Saved,
}

pub(crate) enum Saved {
    Always,
    /// Unless it has this value, or else its empty one.
    Added(Option<Box<Expr>>),
    /// It is a `Local`.
    Never,
}

/// No other attribute is let through, since `cfg_attr` or another macro could bring in one of serde's.
const HARMLESS: [&str; 13] = [
    "allow",
    "default",
    "deny",
    "deprecated",
    "derive",
    "doc",
    "error",
    "expect",
    "must_use",
    "non_exhaustive",
    "repr",
    "rustfmt",
    "warn",
];
const DERIVED: [&str; 3] = ["Clone", "Serialize", "Deserialize"];
const DERIVED_FOR_KEYS: [&str; 5] = ["PartialEq", "Eq", "PartialOrd", "Ord", "Hash"];

#[derive(Default)]
struct Reader {
    is_key: bool,
    retired: Vec<String>,
    rule: String,
    errors: Vec<Error>,
}

pub(crate) fn parse(options: TokenStream, mut item: DeriveInput) -> (Parsed, Vec<Error>) {
    let mut reader = Reader::default();
    let outcome = syn::meta::parser(|option| reader.type_option(option)).parse2(options);
    reader.errors.extend(outcome.err());
    reader.screen(&mut item.attrs, Reader::type_option);
    item.attrs.iter_mut().for_each(|it| reader.drop_own_derives(it));
    if let Some(lifetime) = item.generics.lifetimes().next() {
        reader.refuse(lifetime, "data can't borrow; keep the value itself, such as a `String`");
    }
    let rule = reader.rule.clone();
    let bodies = match &mut item.data {
        syn::Data::Struct(it) => vec![reader.body(None, &mut it.fields, &rule)],
        syn::Data::Enum(it) => it.variants.iter_mut().map(|it| reader.variant(it)).collect(),
        syn::Data::Union(it) => {
            reader.refuse(it.union_token, "a union can't be data; use an enum");
            Vec::new()
        }
    };
    reader.refuse_repeats(bodies.iter().flat_map(|it| &it.variant).map(|it| (&it.0, &it.1)), &[]);
    let Reader { is_key, retired, errors, .. } = reader;
    (Parsed { item, is_key, retired, bodies }, errors)
}

impl Reader {
    fn refuse(&mut self, place: impl ToTokens, why: &str) {
        self.errors.push(Error::new_spanned(place, why));
    }

    fn type_option(&mut self, option: ParseNestedMeta) -> Result<()> {
        match name_of(&option.path).as_str() {
            "key" => self.is_key = true,
            "retired" => self.retired.push(retired_name(&option)?),
            "rename_all" => self.rule = rule(&option)?,
            _ => Err(option
                .error("a type takes `key`, `retired = \"field\"` and `rename_all = \"rule\"`"))?,
        }
        Ok(())
    }

    /// Reads the options of the `data` attributes, and keeps only the harmless others.
    fn screen(
        &mut self,
        attributes: &mut Vec<Attribute>,
        mut read: impl FnMut(&mut Self, ParseNestedMeta) -> Result<()>,
    ) {
        attributes.retain(|attribute| {
            match attribute.path().segments[0].ident.to_string().as_str() {
                name if HARMLESS.contains(&name) => return true,
                "data" => {
                    let outcome = attribute.parse_nested_meta(|option| read(self, option));
                    self.errors.extend(outcome.err());
                }
                "cfg" => self.refuse(attribute, "put `#[cfg]` on the whole type, above `#[data]`"),
                "serde" => self.refuse(attribute, &instead_of_serde(attribute)),
                _ => self.refuse(
                    attribute,
                    "`#[data]` doesn't take this attribute, since it might change what is saved; \
                     remove it, or drop `#[data]` and keep the type in an `Opaque`",
                ),
            }
            false
        });
    }

    fn drop_own_derives(&self, attribute: &mut Attribute) {
        let paths = attribute.parse_args_with(Punctuated::<syn::Path, Token![,]>::parse_terminated);
        if let (true, Ok(paths)) = (attribute.path().is_ident("derive"), paths) {
            let is_own = |name: &str| {
                DERIVED.contains(&name) || (self.is_key && DERIVED_FOR_KEYS.contains(&name))
            };
            let others = paths.iter().filter(|it| !is_own(&name_of(it)));
            *attribute = syn::parse_quote!(#[derive(#(#others),*)]);
        }
    }

    fn variant(&mut self, variant: &mut syn::Variant) -> Body {
        let mut name = names::variant(&variant.ident.unraw().to_string(), &self.rule);
        let mut fields_rule = String::new();
        self.screen(&mut variant.attrs, |_, option| {
            match name_of(&option.path).as_str() {
                "name" => name = text(&option)?,
                "rename_all" => fields_rule = rule(&option)?,
                _ => Err(option.error(
                    "a variant takes `name = \"stored name\"` and `rename_all = \"rule\"`; a new one needs no mark",
                ))?,
            }
            Ok(())
        });
        self.body(Some((variant.ident.clone(), name)), &mut variant.fields, &fields_rule)
    }

    fn body(
        &mut self,
        variant: Option<(Ident, String)>,
        all: &mut syn::Fields,
        rule: &str,
    ) -> Body {
        let style = match all {
            syn::Fields::Unit => Style::Unit,
            syn::Fields::Named(_) => Style::Named,
            syn::Fields::Unnamed(it) if it.unnamed.len() == 1 => Style::Newtype,
            syn::Fields::Unnamed(_) => Style::Tuple,
        };
        let members: Vec<_> = all.members().collect();
        let fields: Vec<_> =
            all.iter_mut().zip(members).map(|(it, member)| self.field(it, member, rule)).collect();
        for field in &fields {
            match field.saved {
                Saved::Always => {}
                _ if self.is_key => self.refuse(
                    &field.ty,
                    "every field of a key is always saved; to change a key, use `Actor::migrate`",
                ),
                Saved::Never if variant.is_some() || style != Style::Named => {
                    self.refuse(
                        &field.ty,
                        "a `Local` must be a named field of the actor's own struct",
                    );
                }
                _ => {}
            }
        }
        self.refuse_repeats(
            fields.iter().map(|it| (&it.member, &it.stored_name)),
            &self.retired.clone(),
        );
        Body { variant, style, fields }
    }

    fn field(&mut self, field: &mut syn::Field, member: Member, rule: &str) -> Field {
        let mut stored_name = match &member {
            Member::Named(name) => names::field(&name.unraw().to_string(), rule),
            Member::Unnamed(index) => index.index.to_string(),
        };
        let is_local = matches!(&field.ty, syn::Type::Path(it)
            if it.path.segments.last().is_some_and(|it| it.ident == "Local" && !it.arguments.is_empty()));
        let mut saved = if is_local { Saved::Never } else { Saved::Always };
        let takes_options = field.ident.is_some() && !is_local;
        self.screen(&mut field.attrs, |_, option| {
            match name_of(&option.path).as_str() {
                _ if !takes_options => {
                    Err(option.error("only a named field that is saved takes options"))?
                }
                "name" => stored_name = text(&option)?,
                "added" => saved = Saved::Added(added_value(&option)?),
                _ => Err(option
                    .error("a field takes `name = \"stored name\"`, `added` and `added = VALUE`"))?,
            }
            Ok(())
        });
        Field { member, stored_name, ty: field.ty.clone(), saved }
    }

    fn refuse_repeats<'a>(
        &mut self,
        names: impl Iterator<Item = (impl ToTokens, &'a String)>,
        retired: &'a [String],
    ) {
        let mut taken: std::collections::HashSet<_> = retired.iter().collect();
        for (place, name) in names.filter(|it| !taken.insert(it.1)) {
            let why = format!(
                "the stored name {name:?} is taken or retired; give another with `#[data(name = \"...\")]`"
            );
            self.refuse(place, &why);
        }
    }
}

fn name_of(path: &syn::Path) -> String {
    path.segments.last().map(|it| it.ident.to_string()).unwrap_or_default()
}

fn text(option: &ParseNestedMeta) -> Result<String> {
    Ok(option.value()?.parse::<LitStr>()?.value())
}

fn retired_name(option: &ParseNestedMeta) -> Result<String> {
    let name = Some(text(option)?).filter(|it| !it.contains(['/', ',']));
    name.ok_or_else(|| {
        option.error("retire one field at a time: `retired = \"one\", retired = \"two\"`")
    })
}

fn rule(option: &ParseNestedMeta) -> Result<String> {
    let rule = Some(text(option)?).filter(|it| names::RULES.contains(&it.as_str()));
    rule.ok_or_else(|| option.error(format!("the rules are {}", names::RULES.join(", "))))
}

fn added_value(option: &ParseNestedMeta) -> Result<Option<Box<Expr>>> {
    if !option.input.peek(Token![=]) {
        return Ok(None);
    }
    let value: Box<Expr> = option.value()?.parse()?;
    match &*value {
        Expr::Lit(_) | Expr::Path(_) => Ok(Some(value)),
        Expr::Unary(negative) if matches!(*negative.expr, Expr::Lit(_)) => Ok(Some(value)),
        _ => Err(Error::new_spanned(
            value,
            "this value must never change; write a literal, a variant or a constant",
        )),
    }
}

fn instead_of_serde(attribute: &Attribute) -> String {
    let first =
        attribute.meta.require_list().ok().and_then(|it| it.tokens.clone().into_iter().next());
    let advice = match first.map(|it| it.to_string()).unwrap_or_default().as_str() {
        "default" | "skip_serializing_if" => {
            "write `#[data(added)]` or `#[data(added = VALUE)]` on the field"
        }
        "rename" | "alias" => "give the one stored name with `#[data(name = \"...\")]`",
        "rename_all" | "rename_all_fields" => "write `#[data(rename_all = \"...\")]`",
        "skip" | "skip_serializing" | "skip_deserializing" => {
            "keep a cache in a `Local<T>` field of the actor's struct"
        }
        "flatten" => "write the fields out, or nest the struct",
        "transparent" | "deny_unknown_fields" | "bound" => "remove this one",
        _ => "remove this one, or drop `#[data]` and keep the type in an `Opaque`",
    };
    format!("`#[data]` takes no attribute of serde; {advice}")
}
