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

**What stays, and why no fix is possible.** A copy that reaches the directory while the cluster doesn't, and that reaches no member, sees a silent cluster, its own disk,
and a new boot. A node sees just that after a loss of power, and must then go on without an operator. A machine's serial number can't tell the two apart, since a disk may
rightly move to another machine. `known_issue_a_clone_is_refused_though_it_can_hear_of_no_member` shows it.

**Tests.** `a_clone_with_the_address_of_a_running_node_is_refused`, `a_clone_of_a_node_that_only_its_peers_can_hear_is_refused` and
`a_clone_is_refused_though_no_member_reaches_the_directory`, in `e2e/tests/node/membership.rs`.

**Cost.** A node whose machine has rebooted waits up to a second before it joins, unless its peers have given it up by then.

**Second reading.** Read only, with a slow directory and repeated calls in mind. An answer whose write is lost isn't repeated, as before, but the holder's
watchers now answer too.
The asking at admin ports was read only too. Only the holder's very run counts as an answer, so a node that has its old port back can't refuse itself. The changed tests make the same cut and demand the same.
