# A limit on the control group above a container wasn't seen

**How it showed.** A tester, a model, mocked version 1 of control groups with a limit of 512 MiB on the group above a node's. The node took a budget of 37 GB.

**The cause.** The node read only the limits of the groups whose folders it could see. It also ignored `memory.high`, beyond which the kernel throttles a process.

**The fix.** It also reads `hierarchical_memory_limit` in `memory.stat`, and `memory.high`. Version 2 shows a container nothing of the groups above its namespace, so there `memory_bytes` must still be set.

**The test.** `a_limit_above_a_container_counts_and_so_does_one_that_throttles`. The fix costs nothing.
