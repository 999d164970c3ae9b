//! Checks that core's modules form layers: each may use only modules of lower layers.
//!
//! The check reads the source as tokens, so it sees `use` trees, paths in code and paths in macro
//! calls, and it ignores comments and strings.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use proc_macro2::{TokenStream, TokenTree};

/// From the bottom to the top. Modules of one layer may not use each other.
const LAYERS: &[&[&str]] = &[
    &["time", "encoding"],
    &["ids"],
    &["range_map"],
    &["api"],
    &["mail", "cluster", "requests"],
    &["load"],
    &["context"],
    &["placer", "health", "liveness", "snapshots", "hold_points"],
    &["log", "actor"],
    &["host", "gateway"],
    &["handoff", "doors"],
    &["placement"],
    &["recovery"],
    &["backup"],
    &["node"],
    &["formats"],
];

/// The one exception. Its enum lists every part's messages, and every part sends through it.
const PEER_MESSAGES: &str = "peer";

#[test]
fn every_module_uses_only_lower_layers() {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let mut faults = Vec::new();
    check_folder(&source, &[], &mut faults);
    assert!(faults.is_empty(), "see LAYERS in {}:\n{}", file!(), faults.join("\n"));
}

#[test]
fn the_check_sees_every_way_to_name_a_module() {
    let code = "
        use crate::{a::X, b::{self, Y}};
        use super::{sibling, super::c};
        // crate::comment
        pub(crate) fn f() { vec![crate::d::g(\"crate::string\")]; super::super::e::h(); }
        mod tests { use super::super::sibling; use super::super::super::f; use crate::*; }
    ";
    assert_eq!(Vec::from_iter(modules_used(code, 2)), ["*", "a", "b", "c", "d", "e", "f"]);
}

fn layer_of(module: &str) -> Option<usize> {
    LAYERS.iter().position(|layer| layer.contains(&module))
}

fn check_folder(folder: &Path, parents: &[&str], faults: &mut Vec<String>) {
    for entry in fs::read_dir(folder).unwrap() {
        let file = entry.unwrap().path();
        let name = file.file_stem().unwrap().to_str().unwrap();
        let mut path = parents.to_vec();
        path.extend(Some(name).filter(|name| !matches!(*name, "mod" | "lib")));
        if file.is_dir() {
            check_folder(&file, &path, faults);
        } else if file.extension().is_some_and(|it| it == "rs") && !path.is_empty() {
            check_file(&file, &path, faults);
        }
    }
}

fn check_file(file: &Path, path: &[&str], faults: &mut Vec<String>) {
    let module = path[0];
    if module == PEER_MESSAGES {
        return;
    }
    let Some(own_layer) = layer_of(module) else {
        return faults.push(format!("`{module}` is in no layer"));
    };
    let code = fs::read_to_string(file).unwrap();
    let before_tests = code.split("#[cfg(test)]\nmod tests").next().unwrap();
    if before_tests.contains(".facts_mut(") && module != "node" && !path.contains(&"tests") {
        faults.push(format!("{} changes the facts, which only `node` may", file.display()));
    }
    for used in modules_used(&code, path.len()) {
        let is_lower = layer_of(&used).is_some_and(|layer| layer < own_layer);
        if !is_lower && used != module && used != PEER_MESSAGES {
            faults.push(format!("{} uses `{used}`, which is not below it", file.display()));
        }
    }
}

/// The names at the crate's root that `code` refers to, if it lies `depth` modules below the root.
fn modules_used(code: &str, depth: usize) -> BTreeSet<String> {
    let mut used = BTreeSet::new();
    scan(code.parse().unwrap(), depth, &mut used);
    used
}

fn scan(tokens: TokenStream, depth: usize, used: &mut BTreeSet<String>) {
    let tokens = Vec::from_iter(tokens);
    let is_before = |at: usize, distance, word| at >= distance && is(&tokens[at - distance], word);
    for (at, token) in tokens.iter().enumerate() {
        match token {
            TokenTree::Group(group) => {
                scan(group.stream(), depth + usize::from(is_before(at, 2, "mod")), used);
            }
            _ if is(token, "crate") || (is(token, "super") && !is_before(at, 3, "super")) => {
                follow(&tokens[at..], depth, used);
            }
            _ => {}
        }
    }
}

/// Follows a path, which starts `depth` modules below the root, until it stops going up.
fn follow(path: &[TokenTree], depth: usize, used: &mut BTreeSet<String>) {
    match path {
        [TokenTree::Group(tree), ..] => {
            let branches = Vec::from_iter(tree.stream());
            branches.split(|it| is(it, ",")).for_each(|branch| follow(branch, depth, used));
        }
        [first, colon, _, rest @ ..] if is(colon, ":") && is(first, "crate") => {
            follow(rest, 0, used);
        }
        [first, colon, _, rest @ ..] if is(colon, ":") && is(first, "super") => {
            follow(rest, depth.saturating_sub(1), used);
        }
        [name, ..] if depth == 0 => _ = used.insert(name.to_string()),
        _ => {}
    }
}

fn is(token: &TokenTree, text: &str) -> bool {
    !matches!(token, TokenTree::Group(_)) && token.to_string() == text
}
