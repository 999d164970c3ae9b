# After a salvage, a call with a key ran twice

**Found by** the tester of the operator's tools, a model; operator-4.

**How it showed.** Up to 43 of 200 calls ran again at actors that had lost nothing, and desks parked answers for an internal error.

**Cause.** Only the desk knew the key, and it went back without the actor that it had called.

**Fix.** The letter has an id, made of the desk, the key and the call. The called actor keeps that id as long as a closed stream, which is as long as a salvage could go back. The order for a salvage writes its time into the directory first, and all ids from before that are kept for a day. A repeat gets 504, and is told that it has run. A desk passes over an answer that it doesn't expect.

**Test.** `neither_a_job_nor_a_call_with_a_key_runs_again_at_an_actor_that_lost_nothing`.

**Cost.** About 18 bytes in the called actor, for two minutes.

**Not chosen.** A salvaged desk could refuse unknown keys. But a desk that began after the last checkpoint is gone altogether, and knows of no salvage. Keeping every id for a day would add megabytes to a busy actor.
