# The simulated operator left the last node cordoned

**How it showed.** The simulator found it: seed 40204832, at 72c6572a and at 2498c29c. A session stayed open with none of its three messages done.

**The cause.** It is the simulator's. Its operator had drained three of four nodes. The disk of the fourth failed, so that node drained too, and then it was declared dead and restarted itself.
It stayed cordoned, as it must, since it may have been called safe to switch off. No node was active, so the dead nodes' actors waited, and `decant status` said that no active node could take them.

The runbook has the operator uncordon a node that comes back so. The simulated one does that when it sees the node's status, but it asked for none while it waited for the players. And the end of the storm
restarts only nodes whose disks still fail, which a simulated disk doesn't after a restart.

**The fix.** While it waits, and only if every running node is cordoned for good, the operator asks those that are meant to stay for their status. No check and no limit has changed.
`docs/configuration.md` now says that this cordon outlasts such a restart too.

**The test.** `players_finish_once_the_node_whose_disk_had_failed_is_uncordoned`, in `sim/tests/seeds.rs`, replays the seed.
