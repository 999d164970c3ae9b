# An import exited with 0 though it left its actor alone

**Found by** the tester of calls, jobs and imports, a model; services-11.

**How it showed.** Just after a node was killed, a line for an actor that existed was counted as in doubt, and wasn't named.

**Cause.** After any failed try the command couldn't tell its own import from an earlier state.

**Fix.** The actor [knows the order](an-import-ran-twice.md) if that has imported it, so "it exists" always means that it was left alone.

**Test.** `an_import_names_an_actor_that_existed_though_its_node_has_just_died`.
