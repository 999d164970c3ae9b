//! Writes a type's derives and its implementation of `Data`.

use proc_macro2::TokenStream;
use quote::{ToTokens, format_ident, quote, quote_spanned};
use syn::{Expr, Generics, Ident, ext::IdentExt, parse_quote, spanned::Spanned};

use crate::parse::{Body, Field, Parsed, Saved, Style};

/// `home` is the path of the crate `decant_data`.
pub(crate) fn expand(mut parsed: Parsed, home: &TokenStream) -> TokenStream {
    let helpers = instruct_serde(&mut parsed, home);
    let Parsed { item, is_key, retired, bodies } = &parsed;
    let name = &item.ident;
    let generics = bounded(&item.generics, quote!(#home::Data));
    let (parameters, arguments, bounds) = generics.split_for_impl();
    let serde = quote!(#home::derived::serde).to_string();
    let serde_bounds = bounds.map(|it| &it.predicates);
    let serde_bounds = quote!(#serde_bounds).to_string();
    let name_with_retired = [&[name.unraw().to_string()], &retired[..]].concat().join("/");
    let methods = methods(&parsed, home);
    let key = is_key.then(|| {
        let generics = bounded(&item.generics, quote!(#home::Key));
        let bounds = &generics.where_clause;
        let types = bodies.iter().flat_map(saved).map(|it| &it.ty);
        quote! {
            impl #parameters #home::Key for #name #arguments #bounds {
                fn require_keys() {
                    #(let _ = <#types as #home::Key>::require_keys;)*
                }
            }
            #[derive(::core::cmp::PartialEq, ::core::cmp::Eq, ::core::cmp::PartialOrd, ::core::cmp::Ord)]
            #[derive(::core::hash::Hash)]
        }
    });
    quote! {
        #[automatically_derived]
        #[allow(deprecated, unreachable_patterns, unreachable_code, unused_variables)]
        impl #parameters #home::Data for #name #arguments #bounds { #methods }

        #[allow(non_snake_case)]
        impl #parameters #name #arguments #bounds { #helpers }

        #key
        #[derive(::core::clone::Clone, #home::derived::serde::Serialize, #home::derived::serde::Deserialize)]
        #[serde(crate = #serde, bound = #serde_bounds, rename(deserialize = #name_with_retired))]
        #item
    }
}

fn bounded(generics: &Generics, bound: TokenStream) -> Generics {
    let mut bounded = generics.clone();
    for parameter in generics.type_params().map(|it| &it.ident) {
        bounded.make_where_clause().predicates.push(parse_quote!(#parameter: #bound));
    }
    bounded
}

fn saved(body: &Body) -> impl Iterator<Item = &Field> {
    body.fields.iter().filter(|it| !matches!(it.saved, Saved::Never))
}

/// The function that gives the value of an added field while that is unused.
fn unused_value(body: usize, field: &Field) -> Ident {
    format_ident!(
        "unused_{body}_{}",
        field.member.to_token_stream().to_string().trim_start_matches("r#")
    )
}

/// Gives the type serde's attributes, and returns the functions that those name.
fn instruct_serde(Parsed { item, bodies, .. }: &mut Parsed, home: &TokenStream) -> TokenStream {
    let all: Vec<_> = match &mut item.data {
        syn::Data::Struct(it) => vec![(&mut item.attrs, &mut it.fields)],
        syn::Data::Enum(it) => {
            it.variants.iter_mut().map(|it| (&mut it.attrs, &mut it.fields)).collect()
        }
        syn::Data::Union(_) => Vec::new(),
    };
    let (name, arguments) = (&item.ident, item.generics.split_for_impl().1);
    let arguments = arguments.as_turbofish();
    let mut helpers = TokenStream::new();
    for (index, ((attributes, fields), body)) in all.into_iter().zip(bodies).enumerate() {
        match (&body.variant, body.style) {
            (Some((_, name)), _) => attributes.push(parse_quote!(#[serde(rename = #name)])),
            (None, Style::Newtype) => attributes.push(parse_quote!(#[serde(transparent)])),
            _ => {}
        }
        for (source, field) in fields.iter_mut().zip(&body.fields).filter(|it| it.0.ident.is_some())
        {
            let Field { stored_name, ty, .. } = field;
            source.attrs.push(parse_quote!(#[serde(rename = #stored_name)]));
            match &field.saved {
                Saved::Always => {}
                Saved::Never => {
                    // Only Decant's own `Local` fits this function.
                    let empty = quote!(#home::Local::default).to_string();
                    source.attrs.push(parse_quote!(#[serde(skip, default = #empty)]));
                }
                Saved::Added(value) => {
                    let unused = unused_value(index, field);
                    let write = format_ident!("write_unless_{unused}");
                    let [default, with] =
                        [&unused, &write].map(|it| quote!(#name #arguments::#it).to_string());
                    source
                        .attrs
                        .push(parse_quote!(#[serde(default = #default, serialize_with = #with)]));
                    let value = match value.as_deref() {
                        None => quote_spanned!(ty.span()=> <#ty as #home::Empty>::empty()),
                        Some(Expr::Lit(text)) if matches!(text.lit, syn::Lit::Str(_)) => {
                            quote!(#text.into())
                        }
                        Some(value) => quote!(#value),
                    };
                    helpers.extend(quote! {
                        #[inline]
                        fn #unused() -> #ty { #value }

                        fn #write<__S: #home::derived::serde::Serializer>(value: &#ty, to: __S)
                            -> ::core::result::Result<__S::Ok, __S::Error>
                        {
                            #home::derived::write_added(value, &Self::#unused(), to)
                        }
                    });
                }
            }
        }
    }
    helpers
}

fn methods(Parsed { item, retired, bodies, .. }: &Parsed, home: &TokenStream) -> TokenStream {
    let name = item.ident.unraw().to_string();
    let arms: Vec<_> =
        bodies.iter().enumerate().map(|(index, body)| Arms::new(index, body, home)).collect();
    let each = |arm: &dyn Fn(&Arms) -> TokenStream| arms.iter().map(arm).collect::<TokenStream>();
    let (same, diff, follow) =
        (each(&|it| it.same()), each(&|it| it.diff()), each(&|it| it.follow()));
    let (edit, std_elements) = (each(&|it| it.edit(&name, retired)), each(&|it| it.std_elements()));
    let is_plain_enum = bodies.iter().all(|it| it.variant.is_some() && it.style == Style::Unit);
    let scalars = match &arms[..] {
        [only] if only.body.variant.is_none() => only.scalars(),
        _ if is_plain_enum => quote!(to.scalar(self, other)),
        _ => quote!(to.other(self, other)),
    };
    let mut format = each(&|it| it.format());
    if matches!(item.data, syn::Data::Enum(_)) {
        format = quote!(#home::shape::Format::Enum(::std::vec![#format]));
    }
    let of_struct = bodies
        .first()
        .filter(|it| it.variant.is_none() && matches!(it.style, Style::Named | Style::Unit));
    let of_struct = of_struct.map(|body| {
        let has_local = saved(body).count() < body.fields.len();
        let sizes = saved(body).map(|Field { member, .. }| {
            quote!((#home::Data::std_elements(&self.#member), ::core::stringify!(#member)))
        });
        quote! {
            const HAS_FIELDS: bool = true;
            const HAS_LOCAL: bool = #has_local;

            fn largest_field(&self) -> ::core::option::Option<&'static str> {
                #home::derived::largest(&[#(#sizes),*])
            }
        }
    });
    quote! {
        #of_struct

        const UNWINDS: bool = ::core::cfg!(panic = "unwind");

        fn format(shape: &mut #home::shape::Builder) -> #home::shape::Format {
            shape.define::<Self>(#name, &[#(#retired),*], |shape| #format)
        }

        #[inline]
        fn same(&self, other: &Self) -> bool {
            match (self, other) { #same _ => false }
        }

        fn diff(&self, other: &Self, to: &mut #home::patch::Writer<'_>) -> #home::Result {
            match (self, other) { #diff _ => to.set(self) }
        }

        #[inline]
        fn write_scalars(&self, other: &Self, to: &mut #home::patch::Scalars<'_, '_>) -> #home::Result {
            #scalars
        }

        #[inline]
        fn follow(&mut self, other: &Self) {
            match (self, other) { #follow (this, _) => *this = ::core::clone::Clone::clone(other) }
        }

        fn edit(&mut self, edit: #home::patch::Edit<'_, '_>) -> #home::Result {
            match self { #edit _ => ::core::result::Result::Err(edit.mismatch()) }
        }

        fn std_elements(&self) -> usize {
            match self { #std_elements _ => 0 }
        }
    }
}

/// The arms of each method's `match` for a struct or for one variant.
struct Arms<'a> {
    index: usize,
    body: &'a Body,
    home: &'a TokenStream,
    /// `<Type as Data>` for each saved field. An error in it points at the field's type.
    data: Vec<TokenStream>,
    /// What the saved fields of `self` and of `other` are bound to.
    own: Vec<Ident>,
    others: Vec<Ident>,
    /// The patterns that bind them.
    this: TokenStream,
    both: TokenStream,
}

impl<'a> Arms<'a> {
    fn new(index: usize, body: &'a Body, home: &'a TokenStream) -> Self {
        let data = saved(body).map(|Field { ty, .. }| quote!(<#ty as #home::Data>)).collect();
        let [own, others] = ["own", "other"].map(|side| {
            (0..saved(body).count()).map(|at| format_ident!("{side}_{at}")).collect::<Vec<_>>()
        });
        let [this, other] = [&own, &others].map(|names| {
            let (variant, members) =
                (body.variant.iter().map(|it| &it.0), saved(body).map(|it| &it.member));
            quote!(Self #(::#variant)* { #(#members: #names,)* .. })
        });
        Self { index, body, home, data, own, others, both: quote!((#this, #other)), this }
    }

    fn same(&self) -> TokenStream {
        let Self { data, own, others, both, .. } = self;
        quote!(#both => true #(&& #data::same(#own, #others))*,)
    }

    fn follow(&self) -> TokenStream {
        let Self { data, own, others, both, .. } = self;
        quote!(#both => { #(#data::follow(#own, #others);)* })
    }

    fn std_elements(&self) -> TokenStream {
        let Self { data, own, this, .. } = self;
        quote!(#this => 0 #(+ #data::std_elements(#own))*,)
    }

    /// For each saved field, an option of the function that gives its unused value.
    fn unused(&self) -> impl Iterator<Item = TokenStream> {
        saved(self.body).map(|field| match (&field.saved, unused_value(self.index, field)) {
            (Saved::Added(_), unused) => quote!(::core::option::Option::Some(Self::#unused)),
            _ => quote!(::core::option::Option::None),
        })
    }

    fn format(&self) -> TokenStream {
        let (home, unused) = (self.home, self.unused());
        let (types, names) =
            (saved(self.body).map(|it| &it.ty), saved(self.body).map(|it| &it.stored_name));
        let format = match self.body.style {
            Style::Newtype => quote!({ #(shape.of::<#types>())* }),
            Style::Unit | Style::Tuple => {
                quote!(#home::shape::Format::Tuple(::std::vec![#(shape.of::<#types>()),*]))
            }
            Style::Named => {
                quote!(#home::shape::Format::Struct(::std::vec![#(shape.field::<#types>(#names, #unused)),*]))
            }
        };
        let Some((_, name)) = &self.body.variant else { return format };
        let has_contents = self.body.style != Style::Unit;
        quote!(#home::shape::Variant { name: #name.into(), format: #has_contents.then(|| #format) },)
    }

    fn diff(&self) -> TokenStream {
        let Self { home, data, own, others, both, .. } = self;
        let (types, names) =
            (saved(self.body).map(|it| &it.ty), saved(self.body).map(|it| &it.stored_name));
        let (at, unused, ok) =
            (0..own.len(), self.unused(), quote!(::core::result::Result::Ok(())));
        let diff = match self.body.style {
            Style::Unit => return quote!(#both => #ok,),
            Style::Newtype => quote!({ #(#data::diff(#own, #others, to))* }),
            Style::Tuple => {
                quote!(to.elements(|to| { #(to.edit::<#types>(#at, #own, #others)?;)* #ok }))
            }
            Style::Named => quote!(to.members(|to| {
                #(#home::derived::diff_field::<#types>(to, #names, #own, #others, #unused)?;)* #ok
            })),
        };
        match &self.body.variant {
            Some((_, name)) => quote!(#both => to.members(|to| to.within(#name, |to| #diff)),),
            None => quote!(#both => #diff,),
        }
    }

    /// The whole body of `write_scalars`, for a struct.
    fn scalars(&self) -> TokenStream {
        let (Self { home, own, others, both, .. }, unused) = (self, self.unused());
        let types = saved(self.body).map(|it| &it.ty);
        quote! {
            let #both = (self, other);
            #(#home::derived::field_scalars::<#types>(to, #own, #others, #unused)?;)*
            ::core::result::Result::Ok(())
        }
    }

    fn edit(&self, owner: &str, retired: &[String]) -> TokenStream {
        let Self { home, own, this, .. } = self;
        let (types, names) =
            (saved(self.body).map(|it| &it.ty), saved(self.body).map(|it| &it.stored_name));
        let (at, unused) = (0..own.len(), self.unused());
        let wrong = quote!(::core::result::Result::Err(#home::Error::wrong_base()));
        let apply = match self.body.style {
            Style::Unit if self.body.variant.is_some() => return TokenStream::new(),
            Style::Newtype => quote!({ #(patch.apply::<#types>(#own))* }),
            Style::Tuple => quote!(patch.into_edit()?.elements(|element| match element {
                #(#home::patch::Element::Edit { at: #at, patch } => patch.apply::<#types>(#own),)*
                _ => #wrong,
            })),
            Style::Unit | Style::Named => quote! {
                patch.into_edit()?.fields(#owner, &[#(#names),*], &[#(#retired),*], &mut |at, patch| match at {
                    #(#at => #home::derived::apply_field::<#types>(#own, patch, #unused),)*
                    _ => #wrong,
                })
            },
        };
        match &self.body.variant {
            Some((_, name)) => quote!(#this => edit.variant(#name, &mut |patch| #apply),),
            None => quote!(#this => { let patch = #home::patch::Patch::Edit(edit); #apply }),
        }
    }
}
