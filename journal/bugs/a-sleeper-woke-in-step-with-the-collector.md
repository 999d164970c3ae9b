# A sleeper woke in step with the collector, for ever

**Found by** a sweep of fresh seeds; 881230016 at 94b730d3, as "the object store doesn't level off: uploads go on".

**How it showed.** One node uploaded an index every 5 s, though nothing happened. Nothing was lost or wrong.

**The cause.** That seed has a `garbage_interval` of half its `session_timeout`. So for the last half second of each round the collector says that old checkpoints are left, and actors keep their closed streams.
A sleeping tombstone is woken once it has slept through enough of the other sweeps. If that half second began between its alarm and its visit, the visit threw those sweeps away. It then slept for just two rounds, and met the same moment again.

**The fix.** A tombstone that has slept for its whole time forgets its streams at that visit, whatever has begun since. It would have forgotten them already if it had been awake, since only sweeps count in which no salvage could go far back.

**What was given up on paper.** A wait that varies at random would hide the loss of the count, and not mend it. To credit every shorter sleep too would let a letter make a tombstone forget while a salvage is near.

**The test.** `one_that_has_woken_to_be_forgotten_does_not_begin_its_wait_anew` holds up the fetch until the directory is away, and fails without the fix. At 94b730d3 the seed passes with this change alone.

**The cost.** None.
