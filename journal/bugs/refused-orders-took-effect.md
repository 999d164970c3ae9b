# Orders that were refused took effect

A tester of the operator's tools found two orders that were answered with 409, which says that nothing has changed.

**Parked inputs.** `decant parked discard` on a halted actor discarded them for good, and said that it was refused. With `--all` it stopped at the first such actor. Any remedy that left its actor stopped
counted as refused. Now a discard or a return counts as done. A `retry` is still refused, since a halted actor tries nothing. The story is
`an_order_that_discards_the_parked_inputs_of_a_halted_actor_is_not_said_to_be_refused`.

**Bans.** While etcd was paused, a ban and an unban were refused, and both were applied when it went on. So could the lift of a quarantine be. The write was sent even in a known outage, no answer
counted as a refusal, and it expected nothing, so it could also undo a later order. All three now go through `Node::store`. That refuses without sending in a known outage, answers 502 if the
directory doesn't answer, and expects the key's present value. The test is `no_ban_is_set_or_lifted_by_an_order_that_was_refused_while_the_directory_stalled`.

**What it costs.** Nothing but the new exit code. A ban that got no answer can still land after its subject has been banned and let back in meanwhile, since the key is then absent again. Its order said
that it may yet be carried out.
