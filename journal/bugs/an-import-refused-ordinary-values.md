# An import refused `0.1`, and ordinary dates

**Found by** the tester of the services, a model; services-16.

**How it showed.** `decant import` and `decant job start` refused `0.1` for an `f32`, and a time as JavaScript writes it. A call takes both. No field was named.

**The cause.** An operator's JSON was read as saved bytes. A job's body even was saved as it came.

**The fix.** The reader has a source for operators, with a client's spellings and no unknown fields, and it names the field at fault. A job keeps its body as the game would write it.

**The test.** `an_operator_may_use_a_clients_spellings_and_no_unknown_field`.

**What it costs.** An export with an `f64` is rounded if it is imported into a build that has an `f32` there. A line of an older `VERSION` still needs exact numbers for the default `migrate`.
