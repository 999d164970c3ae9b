# A room that moved while it waited for a slow node closed its healthy readers

**Found by** a tester, a model; f2-3. It came from [the wait for late nodes](../waiting-for-late-nodes.md), and was in no release.

**How it showed.** A room with a broadcasting timer waited for one reader's slow node. It was then moved, drained or recovered. The readers on healthy nodes were closed as `too_slow`.

**The cause.** The time to catch up stayed behind on the old owner. So all missed firings ran at once, even before the holders had attached.

**The fix.** The new owner reads the backlog from the actor itself. If its timers are over a second overdue, or a session comes with more than `retention_bytes`, it catches up.
Meanwhile it waits for a living holder that has yet to attach, if that one's client lacks twice `retention_bytes`. It gets more time for as long as it gains on its timers.

**The test.** `a_room_that_moves_while_it_waits_for_a_late_node_closes_no_reader`.

**The cost.** No format changes. Such an actor may wait up to 4 s for a holder after a move. An actor's first visit on a node looks at its sessions once more.
