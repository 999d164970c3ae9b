# Large shapes didn't fit into the directory

**How it showed.** For a game with 1.6 MB of shapes, `decant directory recover` said "request is too large" each time, and the directory
stayed closed. And a node whose state had three arrays of 32 by 32 by 32 numbers neither joined nor exited.

**The cause.** A recovery wrote 100 keys in a transaction, whatever their size. An array's shape repeated its element, so nested arrays
multiplied. One shape is never split, and the node took etcd's refusal of it for an unknown outcome, and tried for ever.

**The fix.** A recovery also ends a transaction at 256 KiB. An array within an array is now a definition of its own, as a struct is, so it
is written once: three such cubes take under 10 KB. A node with a shape of over 1 MiB exits, and names the part.

**The tests.** `recovery_brings_back_megabytes_of_large_values` failed before on etcd, and
`the_shape_of_a_few_large_arrays_is_small_and_shows_their_changes` failed too. `a_shape_that_the_directory_could_never_take_is_refused`
is for the new check.

**What failed on the way.** Nothing. A new format for arrays was considered, but the definitions that shapes had already do the same, and
they made the tracer's own shortcut for arrays needless.

**What it costs.** A type with nested arrays or tuples has its shape recorded once more, in the new spelling, which compares as the same. An
etcd that is set to take smaller requests than its default can still keep a node trying.

**Second reading.** Read only. Nothing was found.
