# Promises and checks that were weakened in place of a fix

A reader, a model, compared 9b4b1d2f with 0.1.0, and listed forty promises, checks and pages that had been narrowed or that contradicted each other. This is where each stands.
What is open or left is among the [known issues](../docs/known-issues.md), and each [bug's entry](bugs/README.md) has its argument.

| weakened- | about | state |
| --- | --- | --- |
| 1 | Copies of machines and of the store | [Impossible](copies.md) without an operator's word at each restart. Its tests are expected failures again. |
| 2 | A frozen node's letter runs twice | Restored. |
| 3 | A reader is closed for its node's slowness | Restored up to three times the retention, unless the actor is on that node. |
| 4, 40 | Timers follow a jump of clocks | Restored for running nodes, at the price of late timers after a pause of all machines. Impossible across a stop of all. |
| 5 | A stop rewinds a real-time actor | Restored. |
| 6 | Turns that 0.1.0 left to replay | Restored: such data is refused, unchanged. |
| 7 | A safe node drains again | Restored. |
| 8 | A starved door's packets | Restored. |
| 9, 17 | Pairs of faults, and deaths in an outage | Open, with arguments that a fix would risk two owners. |
| 10 | Messages under a later token | Restored. |
| 11 | Recoveries wait for a node without the store | Restored. |
| 12 | Sessions expire for late mail | Restored, but for a full cut. |
| 13 | Plain clients hold a drain up | Restored for a target that fills up. [Open](bugs/a-doors-target-filled-up.md) if no node has room for a whole door, and for a balancer that pins clients: both could end only by closing them. |
| 14 | Late failovers | Restored after a client's stall, and for a slow node whose machine then falls silent. [Open](bugs/a-slow-node-was-given-up-late.md) if it freezes, or had a lossy path. |
| 15, 35 | Starved nodes, and reconnects under overload | Open. One cause of reconnects is mended. |
| 16 | Disks fill | Restored. |
| 18 | Presence waits for a hung turn | Open. |
| 19 | A drain waits for a replica that was slow | Restored. |
| 20 | What is kept for absent players | Open, and listed again. |
| 21 | Deleted data in a bad object | Open, and wider than at 9b4b1d2f. |
| 22 | The simulator excuses waits | Open: nobody has tried it without them. |
| 23 | It excuses absences and closes | The first is restored. The weights are open. |
| 24 | Four stories' settings | Open. With its 20 s back, the sick node's story still fails, and that wasn't traced. |
| 25 | A test that passed either way | Restored. |
| 26, 27 | The audit's load, and the large benchmarks | The audit has [run at its full load](last-checks.md). `fleet-200` is in the table again, and has passed once and failed once. `rolling-50` wasn't run. |
| 28 | Disks that go back together | Restored wherever a node can tell. Else impossible. |
| 29 | An old directory | Restored for the loss of one node. |
| 30 | The warning about real-time actors | Restored. |
| 31 | An import runs twice | Restored. |
| 32 | A disk lacks a file | Restored. |
| 33 | A client's float is rounded | The protocol says so. |
| 34, 39 | The lists of known issues and of promises | Restored. |
| 36 | A very slow reader is closed while the pool is full | Open. |
| 37 | Bad input harms others | Open, with an argument that one process can't prevent it. |
| 38 | Parked timers end with their actor | [Restored](bugs/failed-timers-ended-with-their-actor.md). |
