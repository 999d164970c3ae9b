# A cluster's own build couldn't restore a backup that was taken beside a canary

**Found by** the tester of upkeep, a model; upkeep-6.

**How it showed.** One canary of version 2 had the very same shapes. No node of version 1 started from the backup, even with `allow_rollback`.

**The cause.** A backup has the highest version of any node, and a restore went by that number alone.

**The fix.** An earlier version is refused only if the backup's shapes have a kind or a `VERSION` that it lacks, and not with `allow_rollback`.

**The test.** `an_earlier_release_restores_a_backup_whose_states_it_reads`.

**What it costs.** An actor that uses a newer inner field waits after such a restore, as after any rollback.
