# The budget of memory miscounted lists both ways

**Found by** a tester of the fixes, a model; mended-turns-10.

**How it showed.** A level of 16,384 cells, each a `Vec` of one piece, failed as `too_large`, though it takes 20 times its size. Nested lists in an `Opaque<Value>` were read, and took 134 times theirs.

**The cause.** Serde asks for a set as it does for a list, so [the budget](a-body-swelled-when-it-was-read.md) took every list for a tree. And a `Value` grows its lists, which begin with four places.

**The fix.** The type's name tells a tree from a `Vec`. Any other list counts as at least four.

**The test.** `data/tests/memory.rs` has both, and would notice if a compiler named the types otherwise.

**What it costs.** Nothing.
