# Keys that had become equal were merged under one version

**How it showed.** A release made a guild's names ignore capitals, and kept the kind's `VERSION`. Its load took "Ann" and "ann" for one key, and one member
was gone without a word. So were the equal elements of a list that became a set, if that type's name didn't end in `Set`.

**The cause.** A cluster admits one shape for each version, so a load under the same version was checked only if the shape had an opaque part. But no shape says which
keys are equal, or what a hand-written `Deserialize` leaves out.

**The fix.** Every load writes the state again, and compares. If the bytes are the same, that is all. A hashed collection comes back in another order, so for a shape with no
opaque part it is also enough that both have the same bytes in any order. Anything else gets the whole comparison, which refuses a list or a map that has become shorter. The
move then aborts, and says to raise the `VERSION`.

**What was dropped.** The stored state could say which program wrote it, and spare that program the check. That is a new format, and a third thing to keep right
through snapshots, exports and backups, in order to save a part of a load.

**The tests** are `keys_that_have_become_equal_are_not_merged_under_one_version` and `a_list_is_not_merged_by_a_set_of_any_name` in the test kit.

**What it costs.** Each load also writes the state once, and holds those bytes for a moment. That is at a wake, a move and a recovery, and never in a turn that succeeds. A
`Deserialize` that drops entries by the clock now halts its actor in any state, and not only in an opaque one. Its turns already failed, whenever a save was read back
with such an entry. Drop those in a handler.

**Second reading.** Read only. A merge takes bytes away, so it can't pass for another order. A state that its own build has read back passes the comparison too, since that also ignores all order. I found no fault.
