# A letter that may have run went back as one that never had

**How it showed.** A tester of the operator's tools suspected it from the code, and three stories confirmed it. After a salvage, a letter that may have run already is parked
until an operator decides. `decant parked return --all`, which the runbook gives for a release that was undone, sent such letters back too, as "parked, and never ran". A
sender that refunds what comes back would so pay twice.

**Cause.** An order without an id took every parked input that is in no line, and these letters are in none.

**Fix.** A `return` without an id leaves them parked. With an id it is the operator's word that this one hasn't run. The other ways back, a timeout and the end of the
receiver, spared them already. A `discard` without an id still drops them, and a `retry` still runs them: both say what they do.

**Tests.** The stories that use `discard_what_may_have_run` now order a `return` first, such as `a_salvage_repeats_no_letter_though_the_store_is_back_at_an_old_copy`.
