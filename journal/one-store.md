# One store for each cluster

**Decision:** every key is under the name of its cluster's marker, and a node uses the store only after it and other nodes have read each
other's fresh writes. Until then the store counts as away.

## The problem

An audit on real processes found four faults, which `testing/e2e/tests/operator/storage/` now repeats.

- A backup was restored under the old cluster's prefix. Two old machines booted, and deleted all 1,000 actors of the new cluster.
- A new cluster was started on a store that had lost its marker, and erased it within 15 s.
- A store was moved, and one node kept the old address. `doctor` said "ok", that node's drain said "safe", and 258 of 1,000 actors halted.
- A folder that was unmounted and mounted again made sound actors "missing".

We had taken the [marker](objects.md#the-marker) for proof that a store is the cluster's. It shows only that the store once was.

## Whose objects

| option | why not |
| --- | --- |
| Check the marker before every put, list and delete | It doubles the requests, a check and its request are not one step, and each new kind of request must remember it. |
| Put the cluster's id into each object's id | The protocol would still list the others' objects, and must remember to skip them. |
| **The driver puts every key under `cluster-ID/`** | Chosen. The protocol can't name another cluster's object. |

A backup has the same layout, and a restore copies it under the new cluster's name. A new cluster still refuses a prefix with another's
objects: those would be safe, but their players would find their actors empty. A backup refuses a place with anything else in it, because
it is dropped by deleting that prefix.

## The proof

None of these but the last was built; the others were ruled out on paper.

| option | why not |
| --- | --- |
| The directory names a token in the store, which each new node reads and replaces | A copy that was made since the last change passes. After a stop of all nodes the first one back decides, even if it is the one on the copy. |
| A check before the node joins, which ends it on failure | After a stop of all nodes, a recovery needs every replica to answer, so ending one node stops actors. A node that restarts during an outage can't be checked at all. |
| **A member writes a challenge, and reads its witnesses' receipts** | Chosen. The node keeps serving its disk, and the rule is in core, where the simulator reaches it. |

Holding awake actors needs no store, so that is not what the proof must guard. The harm comes from trimming a log after an upload that nobody
else can read, from deleting, and from calling an object missing. So all requests wait for the proof, in one place (`requests.rs`). The rest of
the protocol sees an outage, which it had to survive anyway. A node waits for the verdict before it opens its log, but only for
`failure_timeout`: a witness may be dead, and only nodes with a log declare others dead.

All nodes ask the same five witnesses, owners of actors first. Neighbours on the ring would spread the load, but many new nodes with one wrong
setting would then vouch for each other. Witnesses that have made their own proof outrank the rest. If there is none, a majority decides.

A node at first deleted its challenge and the receipts right after the verdict. The simulator showed that slower witnesses' receipts then stayed
until the next proof, so it now waits a moment.

## A folder that comes and goes

The driver looked for an object, and then for the marker, and a remount between the two made the object missing. Asking again would only make that rarer. It now
opens the folder once, and looks for both through that handle. A put is confirmed in the same way. The handle also tells the folder's device and inode. If
those change, the node makes its proof again before it believes anything more. A bucket has no such sign, so there the proof every 30 s is all.
