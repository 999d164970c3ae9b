# Going back

**Decision:** any node takes a dead node's shards. An actor whose state it can't read waits there, is named, and moves by itself to a node
that can.

## The problem

One node of four was given a release that changed one kind's state. That was undone as Kubernetes would: SIGTERM, SIGKILL, and the old build.
A quarter of the actors *of every kind* stopped, because a shard mixes all kinds and waited as a whole for a node that could read each. While
the drain that SIGTERM had ordered was refused, the node showed as active, with no problem. `testing/e2e/tests/cluster/releases.rs` repeats this.

## Options

Only the last of these was built.

| option | why not |
| --- | --- |
| Keep the shards waiting, and refuse the old build more firmly | By then the new node is dead. A refusal starts no actor. |
| Shards for each kind | Even of the changed kind, only the actors that the release has saved are unreadable. |
| Halt such an actor as a broken one | Its clients would be closed, and an operator would be invited to reset a sound state. |
| **Decide for each actor, by the version in its saved state** | Chosen. Actors already waited in this way for the version that may replay their turns. |

A live node still gives actors only to one that can read them all, so a drain stops nobody. A dead node can leave thousands of waiting actors side
by side. They go back in ranges, with the actors between them, if there is a node that may be given any actor (`placement/waiting.rs`).

Since all other actors run, `/readyz` no longer fails for this. Going back from a release that every node runs is still refused at the
first node, while the actors run, unless the operator sets `allow_rollback`.

## A blocked drain

Whoever sends a signal sees no progress, and usually kills the node a while later. So a node that was told to stop has a problem for as long as
its drain is refused or blocked. At first that held only for a drain that couldn't begin, and one that began and then stuck left "problems none".
