# Rolling upgrades of Decant itself

**The problem.** Every change of the peer protocol needed a stop of all nodes, and the first write of a new build locked the old one out of its disk. A trial as a new user named that as the first reason not to use Decant.

## One version in the directory

As in etcd and Kafka, one number holds new formats back until an operator raises it. Tagged fields were the alternative, and would let an old node ignore a field that mends a bug.

**Raising it takes one write.** The first design had three steps: bar old builds, look at a fresh view, raise. A node that died after the first step would have left a rollback barred. Now each join writes its id to
`last-join` without expecting that key, so joins don't contend, and the raise expects `last-join` and the front's record as they were in the view that it judged. Each join expects the version.

**A stopped cluster may skip releases,** because stored data opens in every later release. The first node then raises the version by the same write.

## Gates are in the values, and not in the encoders

The first design had each encoder leave out the fields above the active version. That had three faults:

- Some fifty calls of the encoder, many on workers and socket threads, would have needed the active version.
- A node whose view is late would drop a field when it passes on or saves what a quicker node has sent. For a stored value that is a silent loss.
- Nothing would stop anybody from sending a new variant early.

Now a `Gate` or a filled `Since` can be had only from a high enough version, or by decoding one. The encoder tries the lowest layout, and tries again if it has met a filled field. So it never drops
anything, and needs no version. A value without new fields costs nothing more when stored, and one byte on a link. A stored value with a new field is encoded twice and has three more bytes. A link remembers the layout that it has needed.

The price is that a gate of the wire stays for one more release. A build sends its oldest layout wherever that will do, so the next build must still read that layout.

## What else stood in the way

| trap | mend |
| --- | --- |
| Conditions compared re-encoded JSON. | Other nodes' records are expected as stored. Those of shards and doors are known before the view has them, so their text is pinned. |
| An unreadable record counted as absent, and its member as dead. | The view keeps the last value, and status names the key. |
| Each frame on disk had the newest format. | It has the build's oldest version. The directory, and not the disk, refuses an old build, with a better message. |
| A moved socket had no version. | It has one, and a pinned layout. |
| The gateway's live struct is what moves. | It stays so. A second struct would repeat some 60 fields, and the pinned layout already fails on any field that is neither skipped nor gated. |
| The admin API refuses unknown keys. | It still does, since a misspelt key must not widen an order. The requests of a roll are pinned, and a status may lack any key. |

**A trial with real changes.** A scratch build of version 20 had a filled `Since` in each piece of the log, in a move's offer, in the gateway's connection and in the socket's image. The test of real nodes
passed between that build and the one of version 19, in 92 s. It also showed that the pinned layout of format 8 must be walked as of the first version.

`hold_version` lets one build play the release before. The test of real nodes uses it while `scripts/build-previous` names no commit.

**The first commit that rolls** is 46763adc, with version 19.

## What a second reader found

| find | how it showed | mend |
| --- | --- | --- |
| A backup failed for good if the upgrade was finished between its cut and its manifest, and blamed the command's release. | On real nodes. A backup just before the finish passed. | The command begins again. |
| An old build could join while a new one copied a newer backup in, and the cluster was then founded from that backup at the old version. | By reading, and then in a story. | The founder compares the backup with the version. |
| A pass and format 8's runtime state were decoded outside any layout, so the first `Since` in a `Grant` or a runtime state would have made them unreadable. The test of format 8 hid that, since it sets the layout itself. | By reading, and then with sample types. | Both are read in their layouts, and the pass is pinned. |
| The grants that wait in a moved connection had the encoding of stored data, though their gates are removed like those of the wire. | By reading. No test can show it before a gate is removed. | They name their version as peers' messages do. |
| The tests of layers and of tuning failed. | | |

**What held,** on real nodes with `hold_version`: without etcd a finish is refused and a backup works; a rebuilt directory keeps its version, before a finish and after it; a build that is too old or too new exits with 2;
a stopped cluster skips releases, and a running one doesn't; the old build restores a backup from the middle of an upgrade, and refuses a later one; and the data of 7d97cce5 opens. In the simulator, 500 fresh seeds finished 183 upgrades and refused 648 finishes.
The test of the roll took about 100 s on four crowded cores.

**Not tried:** an import in an upgrade.

## A rehearsal between two builds

A scratch build of version 20 had a new field in a move's offer, in a socket's image and in an actor's runtime state, and a new entry for each turn, which a worker gated. Real nodes rolled to it from
the build of a named commit, back, and forward again, and finished. After the finish, 49 offers, 50 sockets and 8,176 entries were read in their new forms. The Helm chart did the same roll with `hold_version`.

| find | mend |
| --- | --- |
| `decant roll` uncordoned a node that others listed already, but that refused orders for a moment more. The old release's command rolls back, so a later mend would have come too late. | It repeats that order. |
| The test ran a game that most tests share. A new field in any of its actors would have had the new build refused. | The test has a game of its own. |
| Nothing pinned the bytes of a game's states and patches. | An example of each is pinned. |

Only the real roll checks a link's framing, and the saved state of TLS.

**The cost of the old build.** Decant's own crates and the test games take about 17 minutes of CPU time on a busy machine. Cargo names a workspace's crates by their paths within it, so two trees in one
target folder would take each other's. The script therefore copies the built dependencies, if there are any. `make test` in a fresh clone has none yet, and builds the old release beside all else.
Waiting for them would add the old build's longest chain of crates, some minutes, to the time of the whole run. That was reckoned, and not measured.
