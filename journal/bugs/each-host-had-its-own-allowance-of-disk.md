# Each host had its own allowance of disk

**Found by** a tester, a model; limits-2.

**How it showed.** With eight hosts, turns of 12 MB in an outage of the store filled disks of 200 MB, and the cluster stopped.

**The cause.** The limits on large payloads under way, and on what may go into a short disk's reserve, were counted by each host.

**The fix.** Both are shares of the node. A host that has filled a size class lets the others go first until its last piece is committed, or it would keep the class for good. [The design](../lasting-memory.md) has the options.

**The test.** `large_turns_that_begin_together_on_many_hosts_fill_no_disk` in `scenes/storage.rs`.

**The cost.** A node writes as many large turns at once as one with a single host does. A host that writes turns of over 4 MB in a row waits one commit between two. Each size class still has its own allowance, and arriving images have none.
