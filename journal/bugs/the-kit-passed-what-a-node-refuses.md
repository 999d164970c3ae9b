# The test kit passed what a node refuses

**Found by** the tester of a studio's plain use, a model; field-5.

**How it showed.** An ask of 2 MB was answered in the kit. A handler with `tokio::spawn` passed in an async test, and panicked at a node.

**The cause.** The kit handed the core finished frames, and ran turns on the test's own thread.

**The fix.** A frame goes through the door's encoding, with its limits on size and depth. Within a runtime, each job runs on a thread of its own.

**The test.** `testing/tests/kit/limits.rs`.

**What it costs.** In an async test a handler no longer sees the test's thread-local values.
