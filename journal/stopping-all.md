# Stopping all nodes

**The problem.** After SIGTERM to five nodes, at least three never exited, since no drain could end. Once they were killed, their actors needed the same
disks under the same names. Four of the five brought none of 300 actors back.

| option | verdict |
| --- | --- |
| Exit at the deadline, as a crash would | The next start still needs every disk. |
| Stop all turns, wait until all is quiet, and then upload | Not built. Moves, effects, letters and hung turns each need a rule for when they are quiet. |
| A last index in the store, found by a listing, as a salvage does | Not built. Nothing says that it is the last, so a recovery can't tell it from a loss. |
| **End the log with a checkpoint, and name that in the directory** | Chosen. |

To the protocol the last is a crash just after a checkpoint, which it survives at any moment already. Nothing after the cut is ever sent, so nothing after it is
acknowledged. The checkpoint is committed as any other, so a node that is killed halfway is recovered from its replicas. That is why each node stays until all
have named theirs. It names its own only once its lease has run out, so that the recovery needs no seal.

Nodes learn that all were told from one new key each, `stop/ID`. The standing can't say it: a drain that is refused never shows there, and an operator's drain is no stop.

**What went wrong.** The first version looked for a batch with nothing but the checkpoint's record. A cut also logs the loads, so no node ever stopped.

**What stays.** Nodes that are stopped one after the other drain as long as they can, and the last three wait to be killed. They need their disks again.
So does a node that had died and wasn't yet recovered when the others stopped.

**Tests.** `sim/src/scenes/stops.rs`, the fault `StopAll` in the seeds, and `sigterm_to_all_nodes_stops_them…` on real nodes.
