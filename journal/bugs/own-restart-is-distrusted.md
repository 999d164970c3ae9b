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

**After a kill.** A killed process hands nothing on. So the bookmark is also kept in a file in `/dev/shm`, named by the boot and by the data folder's path, device and inode, which the store brings up to
date before it reports a sync. The next run reads and removes it. The tests are `one_lost_machine_and_a_kill_of_another_need_no_operator` in the simulator,
`one_lost_machine_and_one_kill_need_no_operator` on real processes, and `the_copy_of_a_bookmark_has_each_sync…`. The second fails if `/dev/shm` is read-only. To the model such a kill is the step `RestartItself`.

**What is left.** After a loss of power, an operator must still start a node of the missing machine's name. No fix is possible while one disk may go back in time.
Say that the returned disk and the one that never stopped both end at batch 10. Either that is all, or the first went back from 11, which it had committed with the silent one.
The two cases look the same, and in the second, going on would lose an acknowledged turn.

**What it costs.** One more field in the answer to a seal, and a seek and a write to memory for each sync.

**Second reading.** The bookmark was read against a chain of restarts, a damaged or unread disk in between, and syncs that end while it is
written down. Nothing was found. Denser storms than the seeds draw (600 of 12 s, in four mixes) broke no promise, and one mix was of stalls and
isolation among lost, old and failing disks. What is left has the story `known_issue_one_lost_machine_and_a_loss_of_power_of_another_need_an_operator`.

The copy in `/dev/shm` was read against an old or copied folder, containers, another user, and failed syncs. A disk that went back has too few frames, and a failed sync is never counted.
Another user's folder of that name is ignored, which only costs the trust. One hole was found by reading: a disk that went back, and then ran under another path or `/dev/shm` until it had
more frames, was trusted. Now it must end where the copy does (`a_disk_that_has_run_elsewhere_since…`). A machine whose memory goes back with its disk, as from a snapshot of a
running one, is still trusted, as it was before. Each data folder leaves 8 KB, until a node starts after the folder is gone.

That rule had a reader of its own. Each sync is one frame, so a kill leaves at most one more than the copy has, and a disk that is further on only loses the trust. The test harness
now removes the copy when it switches a machine off, which gives its losses of power their old meaning back. Nothing was found in either.

**A tester's lead.** Twice, actors were silent beside a node that had rebooted and one that lacked the directory. Both records show this same case: the dead log's replicas were the rebooted node, a sound one, and the one without the directory, which had been
cut off or paused and so given up. Nobody listens to such a node, and it can't join again.
