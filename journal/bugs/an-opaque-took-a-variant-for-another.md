# A release could change an `Opaque` unnoticed

**Found by** reading, in [Failing closed](../failing-closed.md), and listed by a tester, a model; known-14. It is mended, at the third attempt: see [Loading every value](../loading-every-value.md).

**How it shows.** After a rollback, `#[serde(other)]` reads a new variant as the catch-all, and the next update stores that. An `f64` is rounded to an `f32` likewise, and a `Value` reads `Some(None)` as `null`.

**The cause.** A load compares where the items of a value are, but not what they are.

**What was tried.** The reader noted each variant's name and each float that it rounded, and the value had to write all of those again. That refused both changes, though not in the fields of a type with `tag`, `untagged` or `flatten`, which serde reads from a buffer of its own.

It was taken out again, since sound stored states have the very same bytes. A game may have retired a variant by `other` or an alias, and an import stores an operator's `0.1` for an `f32`. Their actors would have stopped at an upgrade.
Comparing all values would also stop a type that normalises what it reads. A fix needs to know which build wrote each value, and so a new format.

A client's unknown fields are still dropped and its floats rounded, by choice.

**The tests** are in `data/tests/opaque.rs`.

**A second attempt kept the value, and was taken out too.** A load never changes the stored bytes; only the next `update` does. So that wrote the value before and after its change, and kept the stored bytes of each part
that was the same in both. Maps were paired by their keys, and a list only if it had just grown at its end. The later release then found its variant and its float again, and nothing was refused.

A tester of the fix, a model, showed on real nodes that it lost confirmed writes; again-turns-1. An update that sets a part to what it already reads as can't be told from one that leaves it alone.
So a wipe under the old build brought the dragon back later, and a field that the type writes but doesn't read could no longer be cleared. We had seen the first, and wrongly taken it for the lesser evil.
Rust gives no way to see an assignment, so any fix of this sort has that fault. `an_update_stores_a_part_that_it_sets_to_what_it_was_read_as` guards against another.
