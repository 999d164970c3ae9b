# A release could change an `Opaque` unnoticed

**Found by** the tester who listed the known issues, a model, in [Failing closed](../failing-closed.md); known-14. It is mended only in part.

**How it showed.** By reading, and then in a unit test. After a rollback, `#[serde(other)]` read a new variant as the catch-all, and the next update stored that. An `f64` was rounded to an `f32` likewise.

**The cause.** A load compares where the items of a value are, but not what they are.

**The fix.** The reader notes each variant's name that it hands over, and each float that it rounds. The value must write all of those again, or it isn't loaded.

**What is left.** Serde reads the fields of a type with `tag`, `untagged` or `flatten` from a buffer of its own, which the reader doesn't see. Nor does it see what a type's own code does.
Comparing all values would find those. But the stored bytes of a type with `skip_deserializing`, or of one that normalises a vector, differ in just that way without any release, and their actors would stop.
A client's unknown fields are still dropped and its floats rounded, by choice.

**The tests.** `a_variant_is_not_taken_for_another_and_a_float_is_not_rounded`, and `known_issue_a_variant_within_a_tagged_one_is_taken_for_another`.

**What it costs.** A stored variant that its type reads under an alias, or turns into another on purpose, now needs `Actor::migrate`.
