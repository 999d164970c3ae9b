# An object's passing errors undid a deletion for good

**Found by** the tester of calls, jobs and imports, a model; services-9.

**How it showed.** While one object gave only errors for 10 s, `import --replace` brought back an actor that was deleted for good, and `actor delete` skipped `on_delete`. Both exited with 0.

**Cause.** Every remedy that ends an actor gave such an image up.

**Fix.** Only a reset does. The others wait, unless the image is really missing or damaged.

**Test.** `passing_errors_of_an_object_neither_undo_a_deletion_nor_cut_one_short`.

**Cost.** To restore an actor whose object errs for good, reset it first.

**What failed.** The test first passed without the fix too, since it mended the object after 15 s. It now leaves the errors for the import's whole minute, and fails with "it has come back".
