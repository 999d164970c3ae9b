# A cloned machine evicted the running node

**How it showed.** A machine was started from a snapshot of a running node, with its configuration unchanged. It took the name without asking,
and the real node exited. When all three machines of a cluster were cloned, the copies recovered every actor from their old disks, and the
acknowledged turns since the snapshot were lost for good.

**Cause.** A node skipped the roll call if its data folder named the run that held the name, and the address for peers was the same. A clone has
both. Besides, a holder that had lost only the directory could not answer a roll call, and lost its name to any newcomer.

**Fix.** A node skips the roll call only if it has the very folder of its last run: the same boot of the kernel, the same device and the same inode.
It holds that folder's lock, so that run has ended. The boot alone would not do, since containers share a kernel.

The holder's watchers now answer a roll call for it, if it answers a ping that they sent after they saw the call. Waiting until the peers give
the holder up was rejected again, since after a loss of power there are no peers. The asker also repeats a call that the directory didn't
confirm, and waits longer for the answer if the directory is slow.

A copy could still be the first to reach a directory that had been out. So the asker also asks for the holder's status, at its admin port and at those of three other members.

That still left copies which reach the directory and the object store, while the cluster has only the store, as after a change of firewalls. So a node without the directory now rewrites a small *sign* in the store each second.
An asker that finds the holder's sign watches it for 4 s, and is refused if it changes. Without a sign it doesn't wait. A tester showed that the first sign
comes one or two seconds after the loss, and that none comes if the holder lacks the store too.

**What stays, and why no fix is possible.** Take two runs. In one, all machines lose power at some moment and start again. In the other they are copied at that moment, the copies start, and the originals reach nothing that the copies reach.
The copies read the same disks, directory and store in both, so they do the same. In the first they must go on, since a cluster comes back from a loss of power by itself. In the second the originals must go on acknowledging,
since messages don't need the directory, and their logs need no store for a long time. So one of those two promises has to go before this loss can. Nor does the hardware tell the runs apart: a disk or a pod may rightly come back
on another machine, and a restored machine can have its old serial number. `excluded_a_clone_that_can_hear_of_no_member_is_refused` shows it.

**Tests.** `a_clone_with_the_address_of_a_running_node_is_refused`, `a_clone_of_a_node_that_only_its_peers_can_hear_is_refused`,
`a_clone_is_refused_though_no_member_reaches_the_directory` and `a_clone_is_refused_though_it_shares_only_the_object_store_with_the_members`, in `e2e/tests/node/membership.rs`.

**Cost.** A node whose machine has rebooted waits up to a second before it joins, unless its peers have given it up by then. It waits up to a second more for a store that hangs, and 4 s more if it had lost the directory
before its power. In an outage of the directory, each node makes two small requests to the store a second.

**Second reading.** Read only, with a slow directory and repeated calls in mind. An answer whose write is lost isn't repeated, as before, but the holder's
watchers now answer too.
The asking at admin ports was read only too. Only the holder's very run counts as an answer, so a node that has its old port back can't refuse itself. The changed tests make the same cut and demand the same.
