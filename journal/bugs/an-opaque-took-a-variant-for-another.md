# A release can change an `Opaque` unnoticed

**Found by** reading, in [Failing closed](../failing-closed.md), and listed by a tester, a model; known-14. **It is still open.**

**How it shows.** After a rollback, `#[serde(other)]` reads a new variant as the catch-all, and the next update stores that. An `f64` is rounded to an `f32` likewise, and a `Value` reads `Some(None)` as `null`.

**The cause.** A load compares where the items of a value are, but not what they are.

**What was tried.** The reader noted each variant's name and each float that it rounded, and the value had to write all of those again. That refused both changes, though not in the fields of a type with `tag`, `untagged` or `flatten`, which serde reads from a buffer of its own.

It was taken out again, since sound stored states have the very same bytes. A game may have retired a variant by `other` or an alias, and an import stores an operator's `0.1` for an `f32`. Their actors would have stopped at an upgrade.
Comparing all values would also stop a type that normalises what it reads. A fix needs to know which build wrote each value, and so a new format.

A client's unknown fields are still dropped and its floats rounded, by choice.

**The tests.** The two `known_issue_` tests in `data/tests/opaque.rs`.
