# A release can change an `Opaque` unnoticed

**Found by** reading, in [Failing closed](../failing-closed.md), and listed by a tester, a model; known-14. **It is still open.**

**How it shows.** After a rollback, `#[serde(other)]` reads a new variant as the catch-all, and the next update stores that. An `f64` is rounded to an `f32` likewise, and a `Value` reads `Some(None)` as `null`.

**The cause.** A load compares where the items of a value are, but not what they are.

**What was tried.** The reader noted each variant's name and each float that it rounded, and the value had to write all of those again. That refused both changes, though not in the fields of a type with `tag`, `untagged` or `flatten`, which serde reads from a buffer of its own.

It was taken out again, since sound stored states have the very same bytes. A game may have retired a variant by `other` or an alias, and an import stores an operator's `0.1` for an `f32`. Their actors would have stopped at an upgrade.
Comparing all values would also stop a type that normalises what it reads. A fix needs to know which build wrote each value, and so a new format.

A client's unknown fields are still dropped and its floats rounded, by choice.

**The tests.** The two `known_issue_` tests in `data/tests/opaque.rs`.

**A second attempt keeps the value, and refuses nothing.** A load never changed the stored bytes; only the next `update` did. That now writes the value before and after its change, and keeps the stored bytes of each part
that is the same in both (`data/src/untouched.rs`). So the later release finds its variant and its float again, and a retired variant or an imported `0.1` loads as ever. If the kept parts would read as anything but what the game has set,
or lack a field that it has added, the value is written as before.

**What was given up on paper.** Pairing a list's elements by their places would keep a removed one in place of its neighbour, since both read alike. So only a list that is unchanged, or has grown at its end, is kept.

**The tests.** `an_update_keeps_what_it_has_not_touched_though_the_build_reads_that_as_less`, and `an_update_stores_what_it_has_set_though_that_is_written_as_the_old_part_was`.

**What it costs.** An update of such a value takes about twice as long. Setting a part to what the build already reads there changes nothing, as for [the fields that an old build carries](../../docs/states.md#rolling-back).

**What is left.** A handler still sees the catch-all and the rounded float, which the two first tests show. They are lost by `Opaque::new`, and by any other change to their list: `known_issue_a_later_releases_variant_outlasts_a_change_to_its_list`.
