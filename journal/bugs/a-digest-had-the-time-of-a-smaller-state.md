# The digest after a replay had the time of a smaller state

**How it showed.** A tester of sessions read it in the code. The watchdog gave the digest the time of a load of the actor's last snapshot, though the replay may have added hundreds of megabytes.
So it had no more time than the check that the same state had passed, and on a slower node it could be quarantined as a load, which halts its actor. That loses nothing, and is unlikely:
walking 48 MB takes 70 ms of the 30 s. It was not seen on real nodes.

**The fix.** A digest always gets the time of the largest load. The load itself reads only the snapshot, so its limit was right.

**The test.** The simulator's game now gives no digest unless the worker was told of a state that large. The story `a_replay_that_outgrows_its_snapshot_has_time_for_its_digest` fails without the fix.

**What it costs.** A digest that does hang holds its thread for three minutes, in place of half a minute.
