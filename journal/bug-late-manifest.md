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

**What it costs.** What a failed attempt has written stays until the backup is dropped. If every answer to the last upload is lost, the command still
fails though the backup is complete; nobody can know that, and promise 14 now says so.
