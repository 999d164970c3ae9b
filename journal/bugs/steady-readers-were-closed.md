# A node closed clients that read steadily

**How it showed.** Four plain clients each fetched 3 MB at 2 Mbit/s, and two of them were closed as stalled after 8 s. They didn't get the `error` either,
which waited behind their answers.

**The cause.** While the pool of output is empty, a node closes those that hold some of it and don't read. But it took a client for that if *all* its output
wasn't written within 5 s. Nor did it ask whose fault that was, so a slow thread of its own had the same effect.

**The fix.** Twice a second the gateway has the driver check each connection whose output waits. The driver says how many bytes the client's end has
acknowledged since, and whether the output waits for the client at all. A client earns a second for each 32 KiB, and all of any time in which the node was the
obstacle. It is closed only when it is 5 s behind. A least rate is needed, or a few clients that read a trickle could hold the pool for good.

**The test.** `clients_that_read_steadily_are_not_closed_while_their_node_has_no_room_for_more` in `e2e/tests/clients/slow_links.rs`. The test of 300 accounts that
read nothing is unchanged.

**The cost.** Three players' slow downloads of 3 or 4 MB now keep the pool empty until one of them is through, and others' deliveries of over about 1 MB wait meanwhile.
At the least rate that is two minutes, where it was 5 s. A client that reads nothing is closed half a second later than before.

**Second reading.** The fix let one player with three connections hold up every delivery of over 8 KB on its node. That has [its own file](slow-downloads-held-up-others.md).
The count of the reading rate I only read, and found sound.
