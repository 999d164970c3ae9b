# What lies inside the pause

## The problem

A player feels only the time from the fence until the target opens. A 4 MB room that is held for 300 ms queues 1,500 messages; we wanted less than a frame.
Three things could be in that time: copying the state, syncs, and the claim.

## Copying the state

| design | what is inside the pause |
| --- | --- |
| Stop and copy | Saving, sending and loading every actor of the shard. |
| Copy ahead, then send dirty pages | Whatever was rewritten meanwhile. It needs a diff of serde's output, and loses on a room that rewrites much. Not built. |
| **Copy ahead, then send the turns** | The turns of the last few milliseconds. Turns are deterministic anyway, for recovery. |

*Superseded: only a kind that sets `REPLAY` must be deterministic. For any other, what is sent is [the change to its state](saved-or-replayed.md).*

We ran the first against the last: `hot-room.toml` cut to ten moves, alternately, once on each of 3 VMs of 8 cores. The main number, in ms:

| the 4 MB room rewrites | copy ahead | stop and copy ([patch](attempts/stop-and-copy.patch)) | quiet |
| --- | --- | --- | --- |
| 256 bytes a turn | 14.4, 19.4, 24.5 | 51.7, 64.6, 71.4 | 8 to 11 |
| 32 KB a turn: all of itself 40 times a second | 11.7, 11.3, 13.9 | 34.6, 32.3, 37.8 | 8 to 18 |

How much a room rewrites doesn't matter to a replay. (The first row ran first on fresh VMs, which may be why both are slower in it.)
On a machine that was building at the same time, single runs of copy ahead gave 122 and 189 ms. We first took that for a target that
couldn't catch up, but a second run had pauses of 2 ms: the disk had stalled.

Copying ahead costs the target a replay of each turn, and trusts the handlers. So stop and copy stays, as the fallback: between two
versions of the game, after a replay has differed, and for an actor that runs faster than it can be replayed.

*Superseded: the state is still copied ahead in those cases, and the source then sends [saved states in place of turns](two-stops.md).*

## Syncs

The plan had three in a row: the source commits the fence, the target commits the state, the directory commits the claim.

- The source needn't log the fence. A generation is reserved for it by arithmetic, and recovery claims above that.
- The target needn't wait for its log, if the record names the source until it has. That costs a second write to the directory, to
  settle, and a way to hand the record back.

That leaves the claim, which one owner at a time needs. In the logs of `hot-room.toml`, fence to open takes 1.5 to 2.4 ms, all but 0.2 ms of it etcd's.

Moving to a node that already keeps a copy of the log would save the transfer, but the transfer is no longer in the pause. It would
also leave a drain two targets, and have them read the log from disk. We didn't build it.

## When to fence

At first: once under 64 KB is unacknowledged. But that is 400 turns, and so 400 ms for a room whose turns take a millisecond. Now the
source fences once the oldest unacknowledged chunk is younger than a beat and 3 ms.
