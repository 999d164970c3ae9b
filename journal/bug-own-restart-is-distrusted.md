# One lost machine and one stall stopped a node's actors until an operator acted

**How it showed.** A machine was lost, and another node stalled for 3 s, was given up, and restarted itself. Its actors stayed down with "too
few replicas of its log answer; start n6, with an empty disk if it is gone", though two sound disks had the log.

**The cause.** A replica that has restarted may have an older disk, so a seal counted it only once all three had answered.

**The fix.** A node that restarts itself hands a *bookmark* on in its environment: the disk's id, how many frames it had synced, and the ids
of its runs. If the new run finds that disk undamaged and with at least so many frames, it names those runs in each answer to a seal. The
coordinator then trusts it as it would have trusted them. It still takes no more batches for their segments.

**The tests.** The story `one_lost_machine_and_a_stall_of_another_need_no_operator`, and
`a_bookmark_vouches_for_earlier_runs_only_while_the_disk_has_all_their_syncs` in the store. On real processes it is
`one_lost_machine_and_one_stall_need_no_operator`. The model of sealing has the step
`RestartItself`, and the flaw `TrustOwnRestart`. The mutant is `bug-own-restart-is-distrusted`.

**What is left.** After a kill or a loss of power nothing can say how far the disk had got. If one machine doesn't return from that, an
operator must still start a node of its name.

**What it costs.** One more field in the answer to a seal.

**Second reading.** The bookmark was read against a chain of restarts, a damaged or unread disk in between, and syncs that end while it is
written down. Nothing was found. Denser storms than the seeds draw (600 of 12 s, in four mixes) broke no promise, and one mix was of stalls and
isolation among lost, old and failing disks. What is left has the story `known_issue_one_lost_machine_and_a_kill_of_another_need_an_operator`.
