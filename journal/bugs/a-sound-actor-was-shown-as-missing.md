# `actor show` called a sound actor missing

**Found by** the tester of the object store's garbage, a model; garbage-3.

**How it showed.** A sleeper woke while the read for `show` kept failing, and its old object was collected. The command said that this was missing from the store, for which the runbook leads to a reset.

**Cause.** Only a list checked whether the place that it had read was still the actor's.

**Fix.** If a read fails and any extent of the place has changed, the look begins anew.

**Test.** `a_sleeper_that_wakes_while_it_is_looked_at_is_not_called_missing`, a story.
