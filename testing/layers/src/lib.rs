//! Checks that a crate's modules form layers: each may use only modules of lower layers.
//!
//! The check reads the source as tokens, so it sees `use` trees, paths in code and paths in macro
//! calls, and it ignores comments and strings. The crate's root is above all layers, so no module
//! may use what the root defines or re-exports.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use proc_macro2::{TokenStream, TokenTree};

/// One file of a crate, other than its root.
pub struct Source {
    /// Where it is.
    pub file: PathBuf,
    /// The names of the modules that lead to it.
    pub path: Vec<String>,
    /// Its text.
    pub code: String,
}

/// Reads the crate whose manifest is in this folder.
pub fn sources(folder: &str) -> Vec<Source> {
    let mut sources = Vec::new();
    read_folder(&Path::new(folder).join("src"), &[], &mut sources);
    sources
}

/// All that breaks the order of `layers`, which go from the bottom to the top. Modules of one layer
/// may not use each other.
pub fn faults(sources: &[Source], layers: &[&[&str]]) -> Vec<String> {
    let layer_of = |module: &str| layers.iter().position(|layer| layer.contains(&module));
    let mut faults = Vec::new();
    for Source { file, path, code } in sources {
        let Some(own_layer) = layer_of(&path[0]) else {
            faults.push(format!("`{}` is in no layer", path[0]));
            continue;
        };
        for used in modules_used(code, path.len()) {
            if used != path[0] && layer_of(&used).is_none_or(|layer| layer >= own_layer) {
                faults.push(format!("{} uses `{used}`, which is not below it", file.display()));
            }
        }
    }
    faults
}

fn read_folder(folder: &Path, parents: &[String], sources: &mut Vec<Source>) {
    for entry in fs::read_dir(folder).unwrap() {
        let file = entry.unwrap().path();
        let name = file.file_stem().unwrap().to_str().unwrap();
        let mut path = parents.to_vec();
        path.extend(Some(name.to_owned()).filter(|_| !matches!(name, "mod" | "lib")));
        if file.is_dir() {
            read_folder(&file, &path, sources);
        } else if file.extension().is_some_and(|it| it == "rs") && !path.is_empty() {
            sources.push(Source { code: fs::read_to_string(&file).unwrap(), file, path });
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

#[cfg(test)]
mod tests {
    use super::*;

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

    #[test]
    fn a_module_may_use_only_itself_and_what_is_below_it() {
        let faults_of = |module: &str, code: &str| {
            let source =
                Source { file: "x.rs".into(), path: vec![module.into()], code: code.into() };
            faults(&[source], &[&["low"], &["own", "beside"], &["high"]]).len()
        };
        assert_eq!(faults_of("own", "use crate::{low, own};"), 0);
        assert_eq!(faults_of("own", "use crate::{beside, high, Root};"), 3);
        assert_eq!(faults_of("unlisted", ""), 1);
    }
}
