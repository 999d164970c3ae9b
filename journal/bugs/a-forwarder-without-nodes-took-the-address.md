# A forwarder that had no nodes took the address from a living cluster

**Found by** the tester of the fronts, a model; fronts-4.

**How it showed.** A forwarder was started without its cluster's name, or was left running after a restore. It announced the address, and all players hung.

**The cause.** A directory that listed no node counted as a lease.

**The fix.** [A lease takes nodes that answer](a-holders-lease-counted-nodes-that-were-gone.md), with no exception. A holder whose cluster has no nodes stops without waiting for another.

**The test.** `a_forwarder_that_has_no_nodes_takes_no_address`.

**What it costs.** A forwarder isn't ready until a node runs, and calls its hook only then.
