# A restore reset its actor for a minute, and then said "refused"

**Found by** the tester of calls, jobs and imports, a model; services-2.

**How it showed.** `actor restore` of an actor in quarantine, while etcd was away, undid all 20 calls that the restored actor answered.

**Cause.** The failure to lift the quarantine came back as if the import had failed, and the command sent the line again twice a second.

**Fix.** That failure has a refusal of its own, which says that the actor was changed. The command counts the line as imported, names the quarantine and exits 6. So do `reset` and `delete`, whose 5 had said that nothing was done. A repeat [would be harmless](an-import-ran-twice.md) now in any case.

**Test.** `a_restore_without_the_directory_is_done_once_and_names_the_quarantine`.
