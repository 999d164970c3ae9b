# A peer's uptime could end a node

*Superseded by [one clock for the cluster](../cluster-clock.md).*

**How it showed.** The fuzzer of peers' messages failed in CI, soon after pongs had begun to carry the cluster's uptime: "overflow when adding durations".

**The cause.** A node took any uptime from a peer, and added to it.

**The fix.** It ignores one of over a hundred years.

**The test.** `no_message_of_a_peer_brings_a_node_down`.
