# C# merged the elements of a set, and TypeScript the keys of a map

**How it showed.** A second reader of [the fix of C#'s values](csharp-changed-values-without-a-word.md) read points `{x, y, z}` as a `HashSet` of `{x, y}`, and got fewer than were sent. That fix's author had read that
TypeScript makes one key of `None` and `Some("null")`. A tester of the clients then read the same in the JSON door, which also shows operators a state. A test showed each.

**The cause.** All left the merging to a constructor, which doesn't say what it drops.

**The fix.** C# refuses a collection that has fewer elements than the body. TypeScript and the door keep both entries: the key that was a text gets its place behind it, as in `null#1`.
A map of texts alone is as it was.

**What the second reader found.** At first TypeScript refused such a map. So one player's word `null`, in a broadcast that also had `None`, ended the process of every subscriber under Node. The door's first fix made a list of
pairs of it, which would have let one player change the shape that all others read.

**The tests** are `ElementsAreNotMergedInASet`, `keys that differ are not merged` and `keys_that_differ_are_not_merged_in_json`.

**The cost.** A C# game that read a list with repeats as a set must read it as a list.
A set's elements are counted once more, and the keys of a map are indexed if they aren't all texts, nor at the door all integers. Neither was timed.
