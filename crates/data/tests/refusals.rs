//! What couldn't come back equal doesn't compile, and the error says what to write instead.
//!
//! Only words of this crate's own are looked for, since the compiler's change with its version.

use std::{fs, path::Path, process::Command};

const PRELUDE: &str = "#![allow(warnings)] use decant_data::*; use std::collections::*;
    #[derive(Clone, serde::Serialize, serde::Deserialize)] struct Foreign;
    fn main() { shape::Shape::of::<A>(); }";

#[rustfmt::skip]
const CASES: &[(&str, &str)] = &[
    ("#[data] struct A { a: Opaque<Foreign>, b: Local<u8>, c: HashMap<u8, f32> }", ""),
    ("#[data] struct A { a: Vec<Foreign> }", "write `Opaque<Foreign>`"),
    ("#[data] struct A { a: std::cell::Cell<u8> }", "keep the value itself"),
    ("#[data] struct A { a: std::sync::Arc<std::sync::Mutex<u8>> }", "keep the value itself"),
    ("#[data] struct A { a: BinaryHeap<u8> }", "can't be part of a state"),
    ("#[data] struct A { a: std::net::SocketAddr }", "would lose its flow label"),
    ("#[data] struct A { a: std::net::SocketAddrV6 }", "would lose its flow label"),
    ("#[data] struct A { a: [u8; 33] }", "use a `Vec`"),
    ("#[data] struct A<'a> { a: &'a str }", "such as a `String`"),
    ("#[data] #[serde(untagged)] enum A { Small(u8), Large(u64) }", "keep the type in an `Opaque`"),
    ("#[data] struct A { #[serde(skip)] a: u8 }", "in a `Local<T>` field"),
    ("#[data] struct A { #[serde(default)] a: u8 }", "write `#[data(added)]`"),
    ("#[data] struct A { #[serde(alias = \"b\")] a: u8 }", "`#[data(name = "),
    ("#[data] struct A { #[cfg_attr(all(), serde(skip))] a: u8 }", "might change what is saved"),
    ("#[data] struct A { #[cfg(test)] a: u8 }", "on the whole type"),
    ("#[data] struct A; impl Clone for A { fn clone(&self) -> A { A } }", "E0119"),
    ("#[data(key)] struct A; impl Ord for A { fn cmp(&self, _: &A) -> std::cmp::Ordering { todo!() } }", "E0119"),
    ("#[data] #[derive(PartialEq, Eq, Hash)] struct K; #[data] struct A(HashSet<K>);", "write `#[data(key)]`"),
    ("#[data(key)] struct A(std::path::PathBuf);", "can't be a map's key"),
    ("#[data] struct A(Map<Set<u8>, u8>);", "instead of a set or a map a sorted `Vec`"),
    ("#[data(key)] struct A(f32);", "instead of a float use an integer"),
    ("#[data(key)] struct A { #[data(added)] a: u8 }", "every field of a key is always saved"),
    ("#[data] struct B; #[data] struct A { #[data(added)] a: B }", "make the field an `Option`"),
    ("#[data] struct A { #[data(added = u8::default())] a: u8 }", "write a literal"),
    ("#[data] struct A { a: u8, #[data(name = \"a\")] b: u8 }", "is taken or retired"),
    ("#[data(retired = \"a\")] struct A { a: u8 }", "is taken or retired"),
    ("#[data(rename_all = \"lowercase\")] enum A { Ab, AB }", "is taken or retired"),
    ("#[data] enum A { B { a: Local<u8> } }", "a named field of the actor's own struct"),
    ("#[data] struct B { a: Local<u8> } #[data] struct A(Map<u8, B>);", "can only be an actor's own struct"),
    ("#[derive(Clone, Default)] struct Local<T>(T); #[data] struct A { a: Local<u8> }", "E0308"),
];

#[test]
fn each_refusal_says_what_to_write() {
    let (home, folder) =
        (env!("CARGO_MANIFEST_DIR"), Path::new(env!("CARGO_TARGET_TMPDIR")).join("refusals"));
    fs::create_dir_all(folder.join("src")).unwrap();
    let manifest = format!(
        "[workspace]\n[package]\nname = 'refusals'\nedition = '2024'\n[profile.dev]\ndebug = false\n\
         [dependencies]\ndecant-data.path = '{home}'\nserde = '1'\n"
    );
    fs::write(folder.join("Cargo.toml"), manifest).unwrap();
    fs::copy(Path::new(home).join("../../Cargo.lock"), folder.join("Cargo.lock")).unwrap();
    for (code, words) in CASES {
        fs::write(folder.join("src/main.rs"), format!("{PRELUDE}\n{code}")).unwrap();
        let arguments = ["build", "--offline", "--target-dir", "target"];
        let outcome =
            Command::new(env!("CARGO")).args(arguments).current_dir(&folder).output().unwrap();
        let said = String::from_utf8_lossy(&outcome.stderr);
        assert!(
            said.contains(words) && outcome.status.success() == words.is_empty(),
            "{code}\n{said}"
        );
    }
}
