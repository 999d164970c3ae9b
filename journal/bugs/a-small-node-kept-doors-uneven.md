# One small node stopped the large ones from evening out their doors

**How it showed.** A tester, a model, drained and brought back one of three nodes of 16 cores, beside one of 2, in a game with seats. The three stayed at 43, 43 and 36 doors, and their actors followed.

**The cause.** The plan took as the giver the node whose next door would weigh most. That was the small one, which could spare none, and then the plan ended.

**The fix.** The giver is the node whose last door weighs most. With equal nodes the plan is the same as before. The test is `a_small_node_that_can_spare_no_door_keeps_no_large_ones_uneven`.

**The cost.** Each planned move looks at every node once. While releases are mixed, their plans can differ, which costs a move at most.
