# One harness for the tests of real clusters

Tests that start nodes lived in four packages, and two of the product's crates depended on the lab for them. Between them
they had two raw clients, three counting games and three checkers of differing strength. The checker of the `decant`
command's tests, for one, never looked for two owners of an actor, and that of the doors' tests never looked at generations.

Now `testing/harness` has the launcher, one raw client, the ledger and the crowd that checks it. `testing/e2e` has the tests.

**Programs of other packages.** Cargo gives a test only the programs of its own package. A test could look in the target
folder for `decant`, but would then run a stale one after `cargo test -p decant-e2e`. It could run `cargo build` itself, but
another choice of packages enables other features, and rebuilds dependencies. So the command's code is a library, and
`testing/e2e` builds a second program from it. Only the tutorial's test still looks in the target folder, because it is
about the very programs that a reader would run.

**The misbehaving counter** was written against core's untyped trait. It is now an ordinary actor, so the tests of stuck
turns also pass through the library that games use.

**Skipped tests were silent.** They said so with `eprintln!`, which the test runner hides when a test passes. They now write
to the standard error directly.

**What stayed.** The lab's tests need the lab's own program, and test its checker too. The audit shares no code with the
harness, so that one mistake can't blind both.
