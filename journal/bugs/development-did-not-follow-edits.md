# `--dev --data` didn't follow ordinary edits

**Found by** the tester of everyday use, a model; field-7.

**How it showed.** After a new field without `added`, or the removal of an inner one, each kept actor of that kind stopped. After a return to a lower `VERSION`, the node asked for a setting that `--dev` lacks.

**The cause.** Only the check of shapes knew of development mode.

**The fix.** If a state fails to load under `--dev`, its bytes are fitted to the build's shape, by the names of the fields, and loaded as strictly as ever. No reader got more lenient, so a cluster is untouched. `--dev` also allows a rollback.

**A first idea** took missing fields from the actor's `Default`. That has none for the elements of a collection.

**The test.** `an_edited_state_keeps_the_fields_that_it_still_has_at_any_depth`.

**Undoing an edit then halted the actor,** as found by a tester of the fix, a model; tried-starts-5. The store kept the old bytes, with patches for the new shape.
Under `--dev` every load now counts as a migration, so patches are folded first, and the next turn logs the whole state: `development_mode_keeps_an_actor_through_an_edit_and_its_undoing`.
