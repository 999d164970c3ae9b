# Writing a whole index took the tags twice again

**Found by** a tester, a model; field4-1.

**How it showed.** Nodes of 256 MiB whose tags fitted their budgets reached 340 MiB at each 32nd checkpoint.

**The cause.** That checkpoint encoded every row with its tags into one growing buffer.

**The fix.** The catalog is written in pieces, one with each checkpoint, and the older objects go after the last. Long tags are shared and not copied, also for a backup's index. Many changes make a checkpoint due. A recovery reads eight objects at a time, and leaves out the tags for which its process has no room. [The design](../lasting-memory.md) has the options.

**The test.** `no_object_of_an_index_has_much_of_a_large_catalog` in `scenes/sleepers.rs`, and the tests in `object_layout/records.rs` and `recovery/state.rs`.

**The cost.** No format changes. A recovery needs up to four round trips to the store for an index of 32 objects, where it needed one.
