# An import ran a `migrate` that was closed

**Found by** the tester of the operator's tools, a model, by reading; a lead.

**How it showed.** Only in a unit test. An import of an older version ran `migrate` though that had ended nodes, and was closed for its kind. An abort there was laid to `(load)`, so a few lines could close all loads of the kind.

**The cause.** The import ran the game's code by itself, without the checks and the blame that a load has.

**The fix.** Both use `GameRunner::begin_to_read`. A line that needs no migration is still taken while loads are closed, since that is how an operator replaces the states that are to blame.

**The test.** `an_import_runs_no_migration_that_is_closed_and_blames_one_that_runs`.

**The cost.** Such a line is refused until the quarantines are lifted.
