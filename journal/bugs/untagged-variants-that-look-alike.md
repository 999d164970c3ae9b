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

**Second reading.** The cast is sound. Equal ids mean types that differ at most in lifetimes, the pointer comes from a reference that outlives the call, and `mem::discriminant` is defined for
every type. `typeid` is needed, since serde gives neither side a `'static` bound, and a type's name isn't unique. The later fix for an option's neighbour was right, but blind to all that
follows a taken item. The reader's position now includes whether it holds one.

That made room for newtypes. A derived newtype reads a list of one element as it reads itself, and then shows that element's type. The read-back goes that way, and the test has two more places,
which failed before. A tester then found that a newtype whose field has `skip` failed every turn, since serde obeys that only in a list. Such a value is now read back the plain way, which
`a_newtype_comes_back_though_its_field_has_skip` shows.

**What is left,** with a `known_issue_` test, is an enum that is only inside an `Option`, a `Box`, or a tagged, untagged or flattened type. I found nothing more to try there:

- No reader is shown its type. The first two call its `Deserialize` themselves, and the others read it from serde's own buffer. A writer gets it only as `?Sized`, which has no discriminant.
- Its bytes can't stand in. Where the tag lies is unspecified, and what lies beside it may be padding, which must not be read.
- Serde's errors do reach the reader from any depth, so spoilt input could show that two variants fail alike. But so do `Email(Email)` and `Phone(Phone)`, which are checked strings and come
  back well. A type would be refused for a guess.
- What remains is a bound on the game's types. `PartialEq` was dropped above, and a trait of our own can't be derived for other crates' types, so it would end at the first of those.

**A second attempt** also failed. It shows that nothing can be learnt through `Serialize` and `Deserialize`, which are all that a game's types promise.

- A writer that asked for the place in the source of each call got that of the `derive`, for both variants. The field's name had one address too.
- In a release build, the `serialize` of an enum with just those two variants is one straight piece of code that never branches on the variant. So no writer can see a difference, whatever it looks at.
- The difference is only in the value's memory, and `mem::discriminant` is the one sound way to read it. It needs the enum as a sized type. A reader is shown `Option<Lot>`, but generic code can't take
  that apart, and a type's name is no type.

Two ways remain, and neither was built, since each would fail the turns of sound games for good.

- A `Debug` bound would show the variants' names. It also shows the skipped fields, which rightly come back as others, and nothing says which name in its text is whose. And it breaks every game.
- Giving a field twice shows how many variants read it. But two variants that hold the same struct do that too. It would refuse the first variant along with the second, and miss `Seller(String)` beside `Buyer(String)`.

**It was wider than it was said to be.** A tester of the core read that the variants needn't have the same types, and that a `transparent` wrapper hides the enum too. Both are so. Worst was
our own `Ref`: in an `Option`, a `Ref<Guild>` came back as a `Ref<Player>` of the same key. It now tells serde its kind, as the name of a newtype, which the read-back compares and the bytes lack. So that
turn fails, wherever the enum is. `a_reference_that_would_come_back_as_one_of_another_kind_is_refused` shows it.

Two empty lists of different types still swap, which has a `known_issue_` test. A writer is shown the type of their elements, and comparing that was considered and not built. A
hand-written `Serialize` may give an empty list in two ways, so it could fail the turns of a sound game. And as part of the digest, it could halt one whose replay is right.
