# `parked discard` destroyed the letters that it promised to spare

**Found by** the tester of the operator's tools, a model; upkeep-1.

**How it showed.** Twenty sound payments waited behind one whose handler was in quarantine. After a discard without `--id`, all were gone.

**Cause.** The order stood for the whole line. Each letter got one try, which the quarantine refused, and was then discarded.

**Fix.** A discard takes only what has failed when it comes. A standing order to discard that older data has is passed over.

**Test.** `an_order_to_discard_spares_the_letters_behind_that_cannot_run_yet`, a story.

**Cost.** Each discard takes one letter of a line. `parked return` still ends a whole line.
