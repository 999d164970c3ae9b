# A restore that was begun anew restored the first backup

**How it showed.** One node started with Monday's backup. The operator stopped it before any cluster existed, and started all nodes with Tuesday's.
The cluster came up with Monday's states, and no problem.

**The cause.** Once the directory had any manifest, `restore_from` was ignored.

**The fix.** Before a node writes anything of a backup into the directory, it claims the key `restored-from` with the backup's URL and time. A node
whose `restore_from` is another refuses to start, and says how to begin again. The claim is a conditional write, so of two nodes that start at once
with different backups only one goes on, and the bans and shapes of two backups are never mixed. Until the cluster is founded, a node also notices that
another backup has been put at the same URL. After that it never reads the backup, which may have been dropped.

**The test** is `a_restore_is_not_begun_anew_from_another_backup_and_needs_its_own_only_once` in `testing/e2e/tests/operator/backups.rs`. It doesn't
cover two nodes at once, or a backup that is replaced in its place.

**What it costs.** One more key in the directory. If a backup is moved after its restore, `restore_from` must be left as it was, or taken out.

**Second reading.** Read only. Of two nodes that restore different backups at once, both copy objects, under different keys, and only one wins `restored-from` before it writes anything else. I found no fault.
