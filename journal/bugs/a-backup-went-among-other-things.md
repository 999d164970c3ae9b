# A backup went into a folder that had other things

**How it showed.** A tester of the operator's tools named a folder that held earlier backups, called `2027-01-04T10:00:00` and so on. It was taken for empty, and whoever drops the new backup would delete those.

**The cause.** The list of a folder's root left out every name that no key could have, to keep out of `lost+found`.

**The fix.** It leaves out only that, and names that begin with a dot or with the crate's own underscore.

**The test** is `no_backup_goes_to_a_folder_with_other_things_whatever_their_names`.
