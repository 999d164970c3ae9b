# The first node of a zone was given a replica of every log

**Found by** the tester of stress, a model; stress-3.

**How it showed.** Among 48 nodes it got all 49 logs, and called its disk failed. Among 24, its full disk stopped all actors in an outage of the store.

**The cause.** Each writer preferred another zone, and none counted a node's logs.

**The fix.** A node keeps six logs at most. All writers choose at once, so counting what the directory lists would come too late. Each works out from the ring whom all others would choose, nearest first (`log/seating.rs`). Status warns of a zone that is too small.
Writers that drain, or that replace a slow or sick node, are outside that plan, and can add to a node for as long.

**Why not three.** That is the average, so it would leave some logs without a third zone whenever zones differ by one node, as in every drain. With six, a zone needs half of its share. The runbook now sizes disks for six.

**The tests.** `the_first_node_of_a_zone_is_not_given_every_log`, and the unit test of `seating.rs`. Some seeds now have a late, small zone. In the case with 24 nodes the newcomer got 6 logs, and no actor stopped.

**The cost.** While a zone has under a sixth of the nodes, some logs have two replicas in another, whose loss stops their actors.
