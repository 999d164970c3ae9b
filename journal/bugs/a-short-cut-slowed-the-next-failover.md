# A short cut slowed the next failover, and a restart hid a death from a probe

**How it showed.** [The audit](../audit.md)'s findings 84 and 74. A node was cut off 2.7 s after a partition of 1.6 s, and was declared dead only after 5.8 s. Another was back under its name just after its death,
and its client got `alive` and waited 3 s more.

**The causes.** A watcher is more patient with a node whose pongs have been slow. TCP holds pings through a cut, and their pongs all counted as slow. One of 1 s adds 5 s of patience.
A probe names only a node, and a node that lacked the connection answered as if it had written to it.

**The fixes.** A ping gives no sample if the node's machine was found not to acknowledge packets after it was sent. That is Karn's rule. A watcher looks only once pongs are 0.6 s overdue, so a lossy link still earns
patience by its shorter delays, though less than before. A starved process, whose machine acknowledges, earns as much as it did. A node that lacks a connection, and has never moved a socket, answers `gone`.

**What was turned down.** A quick pong could end the patience. But a starved node is quick between its stalls.

**What is left.** A node that was really slow just before its death is still given up late. That is a [limit](../../docs/known-issues.md#bounds-on-time-assume-cores-of-a-nodes-own).

**The tests** are `a_short_cut_does_not_slow_the_next_failover` in `sim/src/scenes/cuts.rs`, and one in `gateway/probes.rs`.
