# An untagged variant came back as an earlier one that looks the same

**How it showed.** In an enum with `#[serde(untagged)]`, `Sold { price: 5 }` was saved, acknowledged, and loaded as `Offered { price: 5 }`.

**The cause.** A save is read back, and compared by what both values tell serde. These two tell it exactly the same, from the same place in the source.

**The fix.** The comparison also takes each such enum's `mem::discriminant`. That needs a sized type, and serde shows a writer none. A reader is shown the type of each field, element,
key and value, though, and sees when serde buffers one in order to try its variants. So the read-back notes those types, and the writer knows them again by their ids, in the original
and in the copy (`crates/wire/src/typed/variants.rs`). The turn then fails like any other whose value wouldn't come back. The cast is the only `unsafe` code in that crate.

**What was dropped.** A `PartialEq` bound on states and messages would see everything. But it breaks every game, can't be derived for a state with a `BinaryHeap`, and would refuse
every turn of a state that has a NaN, or a cache in a skipped field. Raw bytes can't be compared, since padding and pointers differ. Return addresses can't either, since a compiler may
make one piece of code of both variants.

**The test** is `an_untagged_variant_that_looks_like_an_earlier_one_is_refused` in `crates/wire/tests/values.rs`, with the enum in eight places. It also notices if serde renames its buffer.

**What it costs.** A value with an untagged enum is walked once more in each save. Any other pays a comparison for each of its parts. There is one more dependency, `typeid`. No format changed.

**What is left.** Serde never shows a reader the type inside an `Option`, a `Box` or a newtype, and reads what is inside a tagged, untagged or flattened type from its own buffer. So no
reader or writer can get at an enum that is only there, and a bound on the game's types is the one way left. A `known_issue_` test shows it.
