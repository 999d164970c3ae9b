# One clock that was behind held back three nodes that once were more

**Found by** a tester of the fixes, a model; mended-store-1.

**How it showed.** Three nodes went on after a stop of five, and one was an hour behind. `cx.now()` lacked the downtime, and lost a further second in each 16.

**The cause.** [The fix for wrong minorities](the-few-that-were-up-set-the-clock.md) at first kept an electorate of five for good, so that two clocks could never take a step. Among three nodes that took all three.
Two clocks ahead of a third look the same whichever are wrong.

**The fix.** The absent count until three nodes have been up without them for 10 s, and then not at all.

**The test.** `one_clock_that_is_behind_holds_up_no_timer_of_three_nodes_that_once_were_more`.

**What it costs.** Two wrong clocks outvote a right one, if no fourth node starts within 10 s of the third.
