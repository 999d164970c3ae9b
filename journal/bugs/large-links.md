# A chain of large links overflowed the stack

**How it showed.** It was found in the second reading of [the read-back of saves](values-that-do-not-come-back.md). A value may nest 2,048 levels
deep, and a turn had 8 MiB of stack. A chain of 2,040 posts of under 1 KB each took about 12 MB to read, in a development build. So a player who could add
links could make a node restart, and a state that only just fitted at its save might not fit at its load.

**The cause.** The limit counted levels, and a level takes several times the size of its type.

**The fix.** The threads that run the game's code have 32 MiB of stack. The read-back measures how much it has used, and fails the turn at half of that. A
load has no such limit, so a build whose levels take more stack still has the other half.

**The test** is `a_chain_of_large_links_is_refused_before_it_overflows_the_stack` in `crates/wire/tests/values.rs`. Without the measure it aborts, even with 32 MiB.

**What it costs.** One comparison for each list or map that is read back. The stack takes no memory until it is used, but a turn that recurses for ever
now touches 32 MiB before it is caught.

**Inside a type with `tag`, `untagged` or `flatten`,** serde reads from a buffer of its own, where nothing can measure. So the writer estimates: below the sixteenth level it adds up
the size in memory of each level's largest struct, and a turn fails at 2 MiB, before anything is read back. That costs an addition for each field and a comparison for each
list or map, and refuses some chains that would just have fitted. `a_chain_of_large_links_in_a_tagged_enum_takes_no_more_stack_than_a_node_has` failed before.

**What is left.** The writer sees only the fields that are written. A link that is large by a skipped field, or by another variant of its own enum, can still overflow there. That costs
a restart and a quarantine, like any overflow, and a saved kind has not acknowledged the turn. A `known_issue_` test beside the others shows it.

**Second reading.** Of the first fix only, and read only, apart from running its tests. Nothing was found. The loop's threads, the workers and the threads of effects all have that stack,
and each list, map and variant with contents passes the measure. The test kit runs on the test's own thread, which is far smaller.

**Second reading.** The writer's estimate was read only. It applies to all types, so a chain of over 2 MiB is refused also where the reader could have measured that it fits. The test keeps its old case and limit.
