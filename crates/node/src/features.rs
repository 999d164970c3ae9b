//! Refuses those of Cargo's features and settings with which a node can't keep its promises.
//!
//! Cargo joins the features that all crates of a build ask for, so any dependency of a game can turn one on.

// With the feature a number is a text, and passes through serde as a map. Tokens, bodies and settings would be misread.
const _: () = assert!(
    !std::mem::needs_drop::<serde_json::Number>(),
    "a Decant node can't be built with the feature `arbitrary_precision` of `serde_json`; \
     `cargo tree -e features -i serde_json` shows which crate turns it on"
);

#[cfg(panic = "abort")]
compile_error!(
    "a Decant node can't be built with `panic = \"abort\"`, since it undoes a turn by catching its panic"
);
