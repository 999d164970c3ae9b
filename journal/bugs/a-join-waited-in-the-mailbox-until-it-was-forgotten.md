# A copy of a join waited in the mailbox until its actor had forgotten the first

**How it showed.** A tester of the clients' fixes had three joins wait 3 s at a busy actor, so that their door sent more copies. Those landed behind 200 s of a backend's tells. The first copies were refused, or admitted and closed. After the burst `on_join` ran for each again, with no fault.

**The cause.** Sweeps forget a closed session or a refusal after `session_timeout`, and go on while the mailbox is long. A join is compared with those only when its turn comes.

**The fix.** A sweep forgets neither while a join of that session waits in the mailbox.

**The test.** `a_copy_of_a_join_is_not_admitted_again_however_long_it_waits_in_the_mailbox`, in `sim/src/scenes/restored.rs`. Without the fix the refused client gets a session that nobody holds. Its first versions passed, since they looked before the burst had ended.
The judge accepts a refusal only while a story has the game refuse joins.

**What stays.** The same tester saw a session expire whose `joined` was lost, while its repeated join waited behind such a backlog. That client is told so, and joins anew. Sparing it was not tried. Two tries at a story did not show it, so it has no test.

**The cost.** A sweep looks through the mailbox of each actor that has sessions.
