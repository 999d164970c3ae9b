# An actor that waited for room hid its whole shard from every query

**Found by** a tester, a model; pressure-5.

**How it showed.** After a kill, 30 actors without tags found no room at their new nodes. A query for another kind took 10 s, and lacked a quarter of its actors.

**The cause.** A host said nothing of a shard while any actor in it had yet to report its label. The row of an awake actor didn't even name its kind.

**The fix.** Such a row now has a label with only the kind, which nodes of version 20 pass over. So an actor is in doubt only for its own kind. Those of the wanted kind are awaited for 5 s after their shard has come. Then the host answers with all others, and says that it may lack some.

**The test.** `an_actor_that_waits_for_room_hides_no_other`.

**The cost.** About 7 bytes for each awake actor in a checkpoint's index. If a shard's actors take over 5 s to load, a query is incomplete sooner than before.
