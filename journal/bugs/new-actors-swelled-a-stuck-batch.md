# New actors swelled the batch of a log that could not commit

**How it showed.** A tester of the core read it in the code. No turn starts while 8 MB wait for a commit, but each letter or join for a new address still added an image to the open batch. A
batch of over 64 MB fits no frame. That takes some hundred thousand new actors in one stall, and no run has reached it.

**The fix.** While the log is full and has no lease, mail that would make an actor is dropped, and its sender repeats it. No turn could have run then anyway.

**The test** is `a_log_that_cannot_commit_takes_no_new_actors_once_it_is_full` in `crates/core/src/host/delivery.rs`.

**What it costs.** Such mail waits for its sender's next repeat once the log goes on.
