# A resume gave another state than was shown

**How it showed.** A tester of the operator's tools read it in the code. For an actor that is halted as not deterministic, the runbook says to look at `decant actor show`, and to accept that with `resume`.
Each of those replayed anew, so a handler that reads a clock gave another state each time.

**The fix.** A halted actor's slot keeps the state that the first look's replay gave. Later looks show that, and a resume logs it. It is forgotten once the actor runs. Keeping the newest instead
would let anybody's look change what an operator is about to accept.

**The test** is `an_actor_whose_replays_all_differ_is_resumed_in_the_state_that_was_shown`, on real nodes.

**What is left.** The state is kept only in that node's memory. After a move or a restart it takes another `show`, as the runbook says.
`known_issue_an_actor_is_resumed_in_the_state_that_was_shown_before_its_node_restarted` shows it.
