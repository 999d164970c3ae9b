# One measure of load

**The problem.** Each bad run of the first version had been answered with one more mechanism: a measure of strain, a period of patience for deadlines, a
slowdown by the number of draining nodes, and a budget in the driver. Each had its own constants, and they acted on each other, so nobody could say how fast
a drain would copy.

**The choice.** `load/pressure.rs` measures one thing: how long this node's own work has lately waited, for the loop and for the log. Deadlines on peers
stretch with it. `load/pace.rs` is one token bucket for all bulk work, which starts at a quarter of its top rate, speeds up while the pressure stays level,
and halves when it rises. Nodes that drain onto one disk then share it as TCP flows share a link, without being told of each other. A floor on the rate
keeps a drain inside its deadline. The four old mechanisms are gone, and the constants are in `load/mod.rs`.

We removed them together and did not measure each removal alone.

**What it gives.** In a single run of `half-the-fleet` the drains took 5.4 s, and the main number was 94 ms against a goal of 50. The worst players met three
moves (of their socket, their own actor and their match), while commits on the one shared disk took about 20 ms.

**What it doesn't give.** It can't make room on a machine that has none. One run of `drain-one` on a machine that was busy with other work lost nothing,
but its drain took 90 s, and 35,000 clients reconnected.

**Finding the cause of a bad run.** Each node now records its longest stalls with their cause, and the lab prints those that overlap the worst delays.
That is how we know the part of the disk in these figures.
