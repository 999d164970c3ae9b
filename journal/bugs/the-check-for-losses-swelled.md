# The check for lost fields took a gigabyte, and stalled, in sound releases

**How it showed.** A tester of [the fix that brought trials](elements-were-paired-by-guesses.md) found all of this. Adding a field beside a grid of 4 MB took 980 MB, where it had taken 98.
One rename with an alias took 555 MB in a recursive struct, was refused for a set of 60,000, and quarantined an actor whose struct has a large `Default`.

**The cause.** Both values were taken apart before anything was compared, and every renamed element got a trial, even if its shape tells the alias. A trial was charged only for what
it read, so the cheapest frame seemed to be the one that left out all other fields, whose defaults were then built and written for each element.

**The fix.** `crates/schema/src/gains.rs` first reads both values side by side, with no tree. It follows the aliases that the shape knows, pairs entries by their keys, and compares a set by a
hash in any order. It passes a value only if all of it is in the new one, and leaves every other to the trials. A trial is now charged for what it writes, if that is more than it reads, and of two
frames the cheaper is taken.

**The tests** are in `crates/schema/tests/costs.rs`. Four failed before. The tester's grid now takes 102 MB, the recursive struct 30, and the set and the large `Default` load in 0.2 s or less.
`generated.rs` still demands a refusal exactly where something is lost.

**What it costs.** A value that needs trials is read once more before them. One whose trials write much more than they read may now be refused, where it was slow. And it is
paired by position sooner, which can hide a loss in a list that sorts itself.

**What is left,** for lack of time. A value with any other change, or with a reordered set that the shape can't see or that gains a name which it has elsewhere, is still taken apart whole. Five
`known_issue_` tests there show the memory of a deep tagged tree, the limit on trials beside an array and in a flattened map, a renamed key of such a map, and the default of a skipped
field, which no count of bytes sees.

**Superseded.** [The check now passes only what it has shown to be kept](the-check-for-losses-guessed.md), and tries names instead of elements.
