# Letters that came back filled a node

**How it showed.** One account, within its rates, had its own actor pass texts on to a handler that panicked. The node grew by 16 MB a second. The memory
stayed when the player had gone, and moved on with the actor.

**Cause.** A letter that comes back to a sender without `HandleUndelivered` is parked there. It may not be dropped, and it had no limit and counted in no pool.
The same held for timers, effects' results and answers whose turns fail.

**Fix.** The source is stopped, in two steps. Once 2 MiB have come back from one receiver, that receiver is backlogged, so the handler is told and all else goes on.
A player can often name new receivers, and a timer can't be refused. So once an actor has 8 MiB that have nowhere to go back to, a turn that starts a letter, a timer or
an effect is undone, if its sender can be told: a player's message fails as `limited`, and a letter goes back. A node's awake actors share a pool of 32 MiB for this, and each
may have as much as is free, and at least 256 KiB.

**Tests.** The three of `attacks/parking.rs` send up to 30 MB to one receiver, to ever new ones, and into timers. They check that all which was taken is parked.
With the limits taken out, each failed with "30 MB were taken, and nobody was told to stop".

**On the way.** Counting these inputs in the pool of letters was the shorter way. But they stay until an operator acts, so a few accounts would have left all
of a node's actors 8 KB for each receiver, for good.

**Cost.** Two counters in an actor's runtime state. Each such refusal undoes a turn, as a panic does.

**Not covered.** Each awake actor may still have 256 KiB and what was on its way. A failing `on_leave` can't be refused, and is bounded only by the rate of joins.

**Second reading.** Read, and its tests were run twice; no node grew by over 39 MB. The bound counts only what is parked. Timers that aren't due yet and
effects weren't bounded, and one player could stop the others at a shared actor. [Both were mended later](timers-filled-a-node.md).
