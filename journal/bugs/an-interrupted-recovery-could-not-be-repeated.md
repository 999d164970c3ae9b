# An interrupted `directory recover` couldn't be run again

**How it showed.** All nodes and etcd had stopped, and etcd was restored from a backup. The command failed halfway. The runbook says to run it
again, and then it said "no node remembers the directory's keys".

**The cause.** The backup was the only source of the keys, and was recognised by its open lineage from another store. The command's first
write closes the lineage, and each of its writes raises the store's count, which was the only record of how new the backup is.

**The fix.** When a recovery goes on from the backup in the store, the lineage that it closes keeps that backup's count. A later run takes the
store's keys with that count. That is safe, since the first run has only added the values that nodes had seen since, which the next adds
again. The count is dropped when the lineage is opened. It isn't kept if the keys came from a node, since the store then holds a mix.

**The test.** `a_recovery_from_a_backup_can_be_run_again_wherever_it_was_interrupted` in `crates/directory/src/recovery.rs` stops the
store before each of the three writes, twice. It failed before.

**What failed on the way.** Nothing.

**What it costs.** A closed lineage may have one more field. An open one is as it was.

**Second reading.** Read only, also for a backup that is restored under its old token. Nothing was found.
