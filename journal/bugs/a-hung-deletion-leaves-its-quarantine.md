# A deletion whose `on_delete` hangs leaves its quarantine

**Found by** the tester of the fixes of desks and deletions, a model; desks-2. **It is open.**

**How it showed.** Of 30 such deletions, which exited with 0, between 2 and 21 left their actors in quarantine. Status named each. Once the game was mended, those actors' next lives were deleted with no `on_delete`.

**The cause** (by reading). The hang puts the last turn in quarantine at its owner at once, and the deletion ends in the next visit. The owner writes that quarantine to the directory later.
The node that took the order looks for a quarantine to lift in its own view of the directory, and may find none yet.

**What was weighed.** None of these was built, since there was no time to test a change to the core.

- To lift after every deletion. Each would then need the directory. And any lift voids all quarantines that are being written, so other handlers would hang again.
- To have the owner withdraw what it has declared. A write that is on its way may still land, so the owner would have to lift it too, and today only an operator's order lifts.
- To have the owner reply once its write is in. The other node's view can still be behind. So the reply must also name the quarantine, in a way that a node of the last release can read. This looks best.

**The test.** The case `a-hung-deletion-leaves-its-quarantine` is an expected failure. It is a race.

**Meanwhile.** `decant quarantine lift ACTOR` ends it. The command's page and the runbook now say so.
