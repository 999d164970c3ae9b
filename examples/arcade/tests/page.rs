//! The page is built without the game's program, so its generated types are kept in the checkout.

#[test]
fn the_page_has_the_types_of_this_build() {
    assert!(
        include_str!("../web/arcade.ts")
            .lines()
            .eq(arcade::game().interface(false).typescript().lines()),
        "run `cargo run -p arcade -- --write-types examples/arcade/web/arcade.ts`"
    );
}
