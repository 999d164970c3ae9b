# A restore copied into a folder that was unmounted

**How it showed.** A tester of the operator's tools read it in the code, and a test then showed it. While the new cluster's folder was unmounted, a restore wrote the backup's objects into the empty mount point, and
reported success. Once the folder was back, those actors' objects were missing.

**The cause.** A restore wrote straight to the backend, past the look for the cluster's marker that surrounds every other write.

**The fix.** It writes as the cluster does, so the copy fails with the reason. **The test** is `a_restore_copies_nothing_into_a_folder_that_is_unmounted`.

**What it costs.** Two looks at the folder for each object. A backup's own folder has no marker, and needs none: its closing lists every object.

**What a tester of this fix read.** A write that an unmount cuts into leaves a file in the mount point. During a second unmount, the restore took that file for an object that it had copied. It now looks
for the marker too (`a_restore_takes_no_stray_file…`, which failed before). Thirty restores on real nodes, with repeated unmounts, had not shown it.
