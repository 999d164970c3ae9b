# A log of fixed segments, with its membership in the directory

## The problem

The plan was one Raft group for each node, with elections as the fence and configuration changes to hand a copy on. Working
through "a node returns with an old disk" broke it on paper:

- Raft assumes that a disk never goes back. A follower that forgot its vote can help a deposed writer commit.
- The way out, "after a restart, wait until all three copies have answered", needs to know *which* three. If that list is in the
  log, a stale copy names stale keepers. Two keepers that were replaced while they were down, and the writer back with an empty
  disk, are three answers that agree on a log that ends an hour ago. Only one disk failed, and data is lost.

So the list of keepers has to be somewhere that doesn't go back: the directory.

## What we chose

Once it is there, little else needs consensus. Nobody ever continues a dead node's log, so a log has one writer for life, and a
batch has the same bytes wherever it is found. Keepers never change within a segment; plain quorum appends copy each segment
(`replication.md`), and nothing is ever elected.

Replacing a keeper and trimming are one operation: open a segment, checkpoint every actor into it, drop the old ones. There is no
catching up from disk, no snapshot transfer and no joint configuration. A restarted node is a new node, whose old copies
acknowledge nothing and only serve as evidence.

*Superseded: checkpoints now [go to the object store](checkpoints.md), so a new segment copies no state, and the first cost below is gone.*

| cost | why we accept it |
| --- | --- |
| Replacing one keeper writes the node's state three times, not once. | It is paced, and it trims the log as well. |
| A keeper can't be replaced while the directory is down. | The log runs on two of three meanwhile, and the writer keeps the batches that the third lacks in memory. |
| Two readings of a dead log may differ in the uncommitted tail. | No output of that tail was seen, so either is right for each shard. |

## A wrong guess

We first let recovery claim early, as a live move does, naming the dead node as the source to go back to. The last line of the
table makes that unsafe: one executor sees an uncommitted `Hold`, its heir claims, the original source lets go, the heir dies, and
the next executor's reading lacks the shard. The model finds it too (`model.md`). So an heir commits before it claims, and never
renounces.

We also meant to put each segment's first index in the directory. The writer would then have to keep every batch from that index
on until the write is settled, which is for ever in an outage. Now a segment starts wherever the log is when the write is known to
have won, and the reader takes each batch from whichever copy has it.
