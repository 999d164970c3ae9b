# Quick nodes left a stop before a slow one had saved

**Found by** the tester of the core, a model; core-6.

**How it showed.** All nodes got SIGTERM in an outage of the store. Three idle ones exited with 0 after 15 s. The fourth could then commit nothing, and without their disks its actors needed a salvage.

**The cause.** The wait for the others' last checkpoints had a time of its own, whose end led to success.

**The fix.** A node waits until the stop's deadline, and then exits with 1. Only [the view that shows its death](a-stop-left-a-dead-log-behind.md) lets it exit with 0.

**The test.** `quick_nodes_stay_until_a_slow_one_has_saved_or_else_keep_their_disks` fails without the fix.

**The cost.** The slowest node decides when all exit.
