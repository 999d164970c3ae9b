# A library resumed late if it asked a node that lacked the directory

**How it showed.** A node died with no reset, and a client's spare reached a node that was cut from the directory. The client resumed after 5.2 s, or 7.3 s if it only
listened, where 5 and 6 s are promised.

**The cause.** Such a node answered every probe with `alive`, on the ground that nobody is declared dead without the directory. That holds only if all nodes lack it.
The library then gave the dead connection 3 s more.

**The fix.** Each pong between neighbours already says whether its sender reaches the directory. A node that lacks it now asks a neighbour that has just said so, and
passes a `gone` on. It also says `gone` of a node that it knew to be dead before the cut. Only with no such neighbour does it still say `alive`.
So a client that asks there no longer leaves a node that is merely slow, either.

**The test.** `a_node_without_the_directory_asks_a_neighbour_whether_a_clients_node_is_gone`, in the simulator.

**What is left.** The wait is as before if the dead node joined after the cut, or if none of the three neighbours has the directory.

**The cost.** One more message between nodes for each probe at such a node, and a new layout of those messages.

**Second reading.** I read this and ran its story, and found nothing.
