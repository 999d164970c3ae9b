# A late manifest ruined a backup that had succeeded

**How it showed.** The upload of a manifest took 12 s and its repeats got 503, so `decant backup` failed. It was run again with the same URL, and
exited with 0. Then the first manifest was stored at last. It named objects that the second run had deleted, and the restore refused the backup.

**The cause.** All runs wrote `manifest.json`, and the winner deleted the objects of the others. No upload that was given up can be called back.

**The fix.** Nothing in a backup is deleted any more, so every manifest that was ever sent is sound. Each attempt first stores its manifest under a
name of its own, which begins with the count of those that it found. A restore takes the last of them, so it has the turns that the successful run
promised, whichever `manifest.json` came last.

Two smaller things are mended with it. An error of the backup's store while it was closed counted as a refusal, so `--attempts` didn't apply. And a
manifest that was stored but answered with an error made the command fail. Now the command repeats the closing with the same manifest, which is harmless.

**What was dropped.** Deleting only the objects of older attempts is unsafe, since a node that the command has given up may still be closing one.

**Tests.** `a_manifest_that_is_stored_late_does_not_replace_that_of_a_later_attempt` and `a_backup_can_be_closed_again_and_not_replaced`, in
`testing/e2e/tests/objects/backups.rs`.

**What it costs.** What a failed attempt has written stays until the backup is dropped. If every answer to the last upload is lost, the command
can't know whether the backup is complete, and says so.

**Second reading.** Nobody can learn whether an upload was stored once the store stops answering, so no command can always be right about it. But it needn't call
that a failure, and the promise had been weakened for nothing. `decant backup` now exits 3, as for any order without an answer, and says that the backup may be complete. A refusal
that follows an unanswered closing counts as that too. So "one that fails has no manifest" is true, and is back in promise 14. The test is
`a_backup_does_not_say_that_it_failed_if_its_manifest_may_be_stored`, which failed before. The order of the attempts' manifests I only read, and found no fault.
