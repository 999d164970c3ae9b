# A large folder stopped garbage collection for good

**How it showed.** A `file://` store had 8,000 objects, and each `stat` took 0.5 ms, as on NFS. Status said that listing fails, for ever. Since nothing
was deleted, the folder could only grow. A salvage needs the same listing.

**The cause.** The level that a prefix ends in was listed in one call, under one deadline of 3 s. All of `snapshots/` is one level.

**The fix.** Any folder below the store's own is now streamed, and each step of the stream has the deadline. The library takes about a thousand entries
in a step, which is what `Objects::submit` promises. That also covers a prefix that ends inside a name, as a salvage's does. Only the store's own
folder is still listed in one call. It has a few entries, and `lost+found` must not be entered.

**The test** is `a_folder_is_listed_however_long_all_of_it_takes` in `crates/objects/src/folder.rs`. It lists 4,000 objects at a millisecond each, on
a paused clock, with four sorts of prefix.

**What it costs.** Nothing that was noticed. A file system that takes over 3 ms for each entry still can't be listed.

**Second reading.** Read only. Only the root is still listed within one deadline, and it has few entries. I found no fault.
