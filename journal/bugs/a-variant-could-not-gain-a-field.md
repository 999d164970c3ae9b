# An admitted build couldn't read a variant that had gained a field

**Found by** the tester of states and releases, a model; state-10.

**How it showed.** `Duel()` became `Duel { #[data(added)] seconds }`, and a hero that slept in a duel halted.

**The cause.** A unit struct, `Duel()`, `struct Duel()` and an empty array have one shape. The rules let each gain fields, but the reader knew that only of the first.

**The fix.** The reader has one function for named fields and one for none, which structs, variants and arrays share. The rules find a variant's retired fields in one place too.

**The test.** `schema/tests/pairs` failed for these pairs, in both directions.

**What it costs.** Nothing.
