# A node's first backtrace took 40 MB for good

**Found by** a run of all tests.

**How it showed.** `letters_that_come_back_from_ever_new_receivers_fill_no_node` grew a node by 100 MB. Most runs had about 80, and each node on which a handler had panicked grew by over 50.

**The cause.** The standard library resolves all frames of a backtrace, and keeps what it has read. The outermost frames are the C library's. Where its debug symbols are installed, they are unpacked into some 30 MB, though no such frame is logged.

**The fix.** Frames are resolved one by one with the crate `backtrace`, and only as far as they are logged. Its cache is then freed. In two runs the worst node grew by 38 and 43 MB.

**A wrong guess.** That `RUST_BACKTRACE` was behind it. It changed nothing.

**The test** is that one, unchanged. It fails only now and then without the fix, and only on a machine with those symbols.

**The cost.** Seven more crates, and each new place of a panic reads the program's symbols anew. A stripped program now logs an empty backtrace, and still resolves all frames.
