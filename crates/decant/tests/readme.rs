//! The game in the README is one that compiles.

const README: &str = include_str!("../../../README.md");
const EXAMPLE: &str = include_str!("../examples/counter.rs");

#[test]
fn the_readme_quotes_the_counter_example() {
    let code = &EXAMPLE[EXAMPLE.find("use decant").unwrap()..];
    let block = format!("```rust\n{code}```");
    assert!(README.contains(&block), "README.md should have examples/counter.rs:\n{block}");
}
