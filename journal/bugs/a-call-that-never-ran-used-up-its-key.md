# A call that never ran used up its key

**Found by** the tester of calls, jobs and imports, a model; services-8.

**How it showed.** A call was parked, and came back by its timeout, by `parked return` or by a reset. Each repeat got the kept 504 for a day.

**Cause.** The desk took the codes `expired` and `ended` to mean that the call had run.

**Fix.** `has_run`, beside the failures of asks that did run, is the one place that says so. A call that came back unrun gets 503, so that its caller repeats it.

**Test.** `a_call_that_was_parked_and_came_back_keeps_its_key`.
