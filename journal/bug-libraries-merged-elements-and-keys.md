# C# merged the elements of a set, and TypeScript the keys of a map

**How it showed.** A second reader of [the fix of C#'s values](bug-csharp-changed-values-without-a-word.md) read points `{x, y, z}` as a `HashSet` of `{x, y}`, and got fewer than were sent. That fix's author had read that
TypeScript makes one key of `None` and `Some("null")`. A tester of the clients then read the same in the JSON door, which also shows operators a state. A test showed each.

**The cause.** All left the merging to a constructor, which doesn't say what it drops.

**The fix.** C# refuses a collection that has fewer elements than the body. TypeScript refuses a map that has a key which is no text, if it comes out with fewer entries. A text that the actor writes twice is
still taken, since it is the same key. A door can skip no delivery, so it writes such a map as a list of pairs.

**The tests** are `ElementsAreNotMergedInASet`, `keys that differ are not merged` and `keys_that_differ_are_not_merged_in_json`.

**The cost.** A C# game that read a list with repeats as a set must read it as a list. If players choose the keys of a map that also has `None`, one can have it refused, where it used to overwrite that entry.
A set's elements are counted once more, and so are the keys of a map that aren't texts, or at the door neither all texts nor all integers. Neither was timed.
