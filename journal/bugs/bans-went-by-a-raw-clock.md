# Bans went by the raw clock of the node that was asked

**Found by** the tester of the operator's tools, a model; upkeep-2.

**How it showed.** Through a node that was an hour behind, a ban of 30 minutes kept nobody out. One that was ahead listed no bans, and deleted those that were running.

**Cause.** The admin API read the machine's clock, while gateways go by the median.

**Fix.** It takes the corrected time from the node's status, and deletes nothing unless most neighbours have confirmed that.

**Test.** `bans_go_by_the_nodes_corrected_time`.
