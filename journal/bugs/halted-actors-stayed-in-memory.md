# Halted actors stayed in memory

**Found by** a tester, a model; upgrades-6.

**How it showed.** After the rollback of a kind, its 9,000 sleepers woke for their timers and filled 7/8 of each budget. No other timer or job ran, and the roll forward was refused for want of room.

**The cause.** A halted actor could not leave memory, though the store had its image.

**The fix.** Once halted actors take more than idle ones may, one that nobody waits for leaves memory. It keeps its row and its place among the stopped, so status names it, and mail, an order or its next owner fetches it again. [The design](../lasting-memory.md) has the options.

**The test.** `actors_that_wait_for_a_release_leave_their_room_to_the_others` in `scenes/sleepers.rs`.

**The cost.** Each letter or join for such an actor costs a fetch. One with a client, an open stream of letters, an effect or a parked input stays in memory.
