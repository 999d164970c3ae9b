# The thread for huge pages turned unused zeros into memory

**How it showed.** A tester, a model, had 120 rooms each scan a zeroed grid of 16 MiB, of which they wrote little. Each node grew by 15 MiB a second until it was killed. Without huge pages it stayed under 31 MiB.

**The cause.** The thread asked `mincore` which pages are in use. That also counts the shared page of zeros, which a mere read maps. It then collapsed each stretch up to minutes after its look, however near the node was to its limit.

**The fix.** It reads `/proc/self/pagemap`, and counts only pages that are mapped here alone. It looks again just before each collapse. Beyond five eighths of `memory_bytes` it collapses only stretches that are wholly in use, which adds nothing.

**The tests.** `zeros_that_were_only_read_are_not_in_use` and `near_the_limit_only_a_collapse_that_adds_nothing_is_made`.

**The cost.** A look reads 4 KB for each stretch, and not 512 bytes. A process that may not read its own page map, as after a change of its user, keeps its heap in small pages.
