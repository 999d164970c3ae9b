# Actors waited though the build that reads them ran

**Found by** the tester of states and releases, a model; state-9.

**How it showed.** Release 3 reverted release 2's inner field, and 20 heroes halted. They still waited 30 s after a node of release 2 had started, as status had advised.

**The cause.** A waiting actor was sent only to a higher version. A target takes a halted actor without asking whether it can run it, so only that order kept it from going round for ever.

**The fix.** Every other build gets a trial: a move whose offer doesn't excuse the actor. The target loads it, and refuses if it would wait there too. The source remembers that for the actor and the build.
So the protocol stays as it is. It also covers an `Opaque` that has changed under one version.

A higher version still gets the actor without a trial. Its clients wait in silence while such a node runs, and would otherwise never be told.

**The test.** `a_waiting_actor_finds_the_build_that_reads_it_though_its_version_is_no_higher`, in the simulator.

**What it costs.** One failed move for each waiting actor and build. The last node of release 2 can't drain those actors while they are awake, as before.
