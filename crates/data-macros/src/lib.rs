//! The `#[data]` attribute. Use it from `decant`, `decant-client` or `decant-data`.
//!
//! It is an attribute and not a derive, so that it writes the derives itself. A type can then have no
//! `Serialize`, `Deserialize`, `Clone` or key order of its own.
//!
//! The code that it writes must name a crate that its user depends on. So each of those crates
//! exports an entry point of its own under the name `data`.

mod expand;
mod names;
mod parse;

use proc_macro::TokenStream;
use quote::quote;

macro_rules! entry_points {
    ($($name:ident => $($path:ident)::+,)*) => {$(
        #[allow(missing_docs, reason = "the crate that exports it has the documentation")]
        #[proc_macro_attribute]
        pub fn $name(options: TokenStream, item: TokenStream) -> TokenStream {
            let item = syn::parse_macro_input!(item as syn::DeriveInput);
            let (parsed, errors) = parse::parse(options.into(), item);
            let errors = errors.into_iter().map(syn::Error::into_compile_error);
            let code = expand::expand(parsed, &quote!($(::$path)+));
            quote!(#(#errors)* #code).into()
        }
    )*};
}

entry_points! {
    data => decant_data,
    game_data => decant::internals::data,
    client_data => decant_client::decant_data,
}
