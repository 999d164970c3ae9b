# `decant credentials` didn't sync its files

**How it showed.** After a cut of power, all nine files were there and empty, though the command had exited with 0. If the authority's certificate
had been handed out meanwhile, its key was gone. A node in development mode refused to start with such files.

**The cause.** The files were written and closed, and the kernel had up to half a minute to store them.

**The fix.** `Credentials::write` syncs each file, and then their folder. It also syncs each folder that it had to make on the way, and the one that
those were made in, since a new folder's own entry can be lost too.

**The test** is `credentials_are_synced_with_the_folders_that_lead_to_them` in `crates/cli/tests/credentials.rs`. It runs the command under `strace`,
and looks for an `fsync` of each of those twelve paths. Without `strace` it says that it is skipped.

**What it costs.** About a dozen syncs, whenever credentials are made. A cut of power during the command can still leave a part of the files, which the
next run refuses to replace.

**Second reading.** Read only. Each file is synced, and so is each folder that gets a new entry, also for a relative path. I found no fault.
