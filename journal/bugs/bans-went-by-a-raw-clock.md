# Bans went by the raw clock of the node that was asked

**Found by** the tester of the operator's tools, a model; upkeep-2.

**How it showed.** Through a node that was an hour behind, a ban of 30 minutes kept nobody out. One that was ahead listed no bans, and deleted those that were running.

**Cause.** The admin API read the machine's clock, while gateways go by the median.

**Fix.** It takes the corrected time from the node's status, and deletes nothing unless most neighbours have confirmed that.

**Test.** `bans_go_by_the_nodes_corrected_time`.

## A node that hadn't compared its clock

**Found by** a tester, a model, who only read it and left it as a lead.

**Cause.** Until most neighbours have answered, after a start or a jump, the corrected time is the machine's own. A ban's end was counted from that all the same.

**Fix.** Such a node refuses a ban with an end, as not ready. One without an end needs no clock, and is taken as before.

**Test.** `a_node_that_has_not_compared_its_clock_gives_no_ban_an_end`, with a scripted node.
