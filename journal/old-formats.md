# Reading format 8

**The problem.** Stored data must open in every later release, and postcard writes no names. Format 8 had its number only in a disk's frames and a backup's manifest.
Neither says what an actor's bytes are: a sleeper is moved, repacked and backed up unread, a replica copies old batches into new frames, and an image gets new entries after an old snapshot.

| option | finding |
| --- | --- |
| Rewrite everything at the first start | Not built. It reads every sleeper before the cluster serves, and needs a protocol of its own for a crash halfway. |
| A format for each extent, batch and payload | Not built. Extents are joined by compaction and by backups, so each of those would have to convert. |
| Only append variants | Not built. A runtime state is a struct, and the live types would keep every dead field. |
| **A mark on each value** | Chosen. It costs one byte for a record or an entry, and two for a runtime state. Nothing that copies bytes had to change. |

No value of format 8 begins with a mark: its tags end at 17, and its runtime state begins with the length of an address. The three types have no `Deserialize`, so a reader that knows only one format doesn't compile.

**The conversion** decodes a frozen copy of the old type, and encodes that as the new one. `From` impls would have needed the private fields of a dozen modules.
The compiler doesn't check this, so a test converts every variant, and another opens a cluster and a backup that b810d9e1 wrote.

**Layouts are pinned as text.** The earlier hashes didn't say what had changed, and couldn't be merged.

**What the extra bytes uncovered.** They changed the timing of every simulated run. Seed 63 of `no_node_is_given_up_for_being_slow` then showed an old bug: a draining node keeps a draining replica
for 20 s, since it will soon drop its log. A sick node that empties itself never does, and so held that replica's drain up. It now replaces it at once. One known issue that rested on a bare seed stopped showing.
Such tests now only print whether it showed, and still fail on any other violation.
