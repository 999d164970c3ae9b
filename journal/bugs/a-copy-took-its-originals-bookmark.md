# A copy of a data folder took the bookmark of its running original, and was later trusted

**How it showed.** Two containers shared `/dev/shm`, and had their folders at the same path. One started on a copy of the other's volume, and was rightly refused. Much later the original was killed, and the copy
started in its place. A recovery counted its old disk as having every sync, and lost acknowledged turns. A tester of [the fix for kills](own-restart-is-distrusted.md) found that, in 4 runs of 4.

**The cause.** The bookmark's copy in memory was named by the folder's path. So the second node took that of a run which was still syncing, and wrote a new one that vouched for that run.

**The fix.** The name now has the folder's device and inode too. No two running nodes share those, since a node locks its folder. A lock on the bookmark would have left the copy's run without one of its own.

**The test.** `a_copy_of_a_data_folder_at_the_same_path_has_a_memo_of_its_own`.

**What it costs.** A volume that gets another device number when its container is restarted counts as after a loss of power.
