# One measure of load

*Partly superseded. The slowdown by the number of drains had survived under another name, until [the pacer](deadlines.md) took it in.
The unasked pongs became the main cause of collapse, and [are gone](silence.md). Overload no longer makes clients reconnect.*

**The problem.** Each bad run of the first version had been answered with one more mechanism: a measure of strain, a period of patience for deadlines, a
slowdown by the number of draining nodes, and a budget in the driver. Each had its own constants, and they acted on each other, so nobody could say how fast
a drain would copy.

**The choice.** `load/pressure.rs` measures one thing: how long this node's own work has lately waited, for the loop and for the log. Deadlines on peers
stretch with it. `load/pace.rs` is one token bucket for all bulk work, which starts at a quarter of its top rate, speeds up while the pressure stays level,
and halves when it rises. Nodes that drain onto one disk then share it as TCP flows share a link, without being told of each other. A floor on the rate
keeps a drain inside its deadline. Three of the four old mechanisms went; the slowdown by the number of drains stayed, in `cluster/drains.rs`.

We removed them together and did not measure each removal alone.

**What it gives.** In a single run of `half-the-fleet` the drains took 5.4 s, and the main number was 94 ms against a goal of 50. The worst players met three
moves (of their socket, their own actor and their match), while commits on the one shared disk took about 20 ms.

**What it doesn't give.** It can't make room on a machine that has none. One run of `drain-one` on a machine that was busy with other work lost nothing,
but its drain took 90 s, and 35,000 clients reconnected.

**Finding the cause of a bad run.** Each node now records its longest stalls with their cause, and the lab prints those that overlap the worst delays.
That is how we know the part of the disk in these figures.

## Overload that fed itself

`testing/lab/tests/overload.rs` holds five nodes to one core, and it sometimes failed with reconnects. A profile and the recorded stalls showed three things.

- **Twins of small actors.** About 15% of the core went to replaying turns in twins, which are meant for states that take over 2 ms to save. Saves were timed by the wall
  clock, so one preemption made a room of 20 KB look large for good. They are now timed in CPU time.
- **Pings that waited to be read.** A node answers a ping when it reads it, and one round through its sockets could take longer than the client's 1.5 s. A node that
  is behind now writes to the waiting clients unasked, which costs much less than reading their backlog.
- **A core that is taken away altogether** for over a second, by other programs. Nothing in the node helps then: with the machine's load average at 240, three of four
  runs still had reconnects, as did three of four without the change. So those runs don't show a gain, and the reason for the change is its reasoning and its test.

Sockets that are frozen for a door's move can't be written to. On a starved machine batches were held for up to 1.6 s, and their clients reconnected.
