# A join was called refused by those who couldn't know

**How it showed.** The authors of two earlier fixes had left these as known issues, and a second reader added the last. Each time a client was told no, and `on_join` ran.

- A join is admitted, its answer is lost, and its repeat meets a narrower token or a limit of the gateway.
- A halt or the limit on new actors refuses a copy that has overtaken an earlier one, which comes once that reason has ended.
- A join is repeated in a handover, just after its token has expired. The pass spares that connection a trial, so the join didn't wait for the renewal.

**The cause.** Only an actor that logs its refusal can answer for all copies of a join. The others answered for all, and had seen one.

**The fix.** A `join` has the flag `repeat`, which the three libraries set on each that they have sent before. A gateway also counts which of its own copies were refused. A refusal that
isn't logged is a no only if there is no other copy. Otherwise the channel is closed with `expired`, as a resume is that can't go on, and a session that the join has opened
expires. A repeat with an expired token always waits for the renewal. A copy that a move's source forwards and also keeps is two copies, so the refusal of the kept one proves nothing.

**What was given up on paper.** To keep the late copy out, such a refusal would have to be logged. An actor whose image is lost has no log to add to. For the limit on new actors it would
take an actor for each refusal, which is what that limit forbids, and any client can claim a repeat. To ask the actor about a repeat that the token doesn't cover would let a client wake actors beyond its rights.

**The tests.** These fail without the fix:

- `a_repeated_join_that_a_good_token_does_not_cover_is_not_said_to_be_refused`, and the same for a limit, in `e2e/tests/access/tokens.rs`.
- `a_join_that_the_limit_on_new_actors_stops_is_not_said_to_be_refused_while_an_earlier_one_is_late`. As a known issue it had asked that the late copy is refused. It now asks that the client isn't told so falsely.
- `a_halted_actor_refuses_a_new_join_and_leaves_a_repeated_one_in_doubt`.
- `a_join_that_is_repeated_with_a_pass_waits_for_its_renewal` and `a_refusal_that_nothing_remembers_is_a_no_only_once_every_copy_has_had_it`, in the gateway.
- `only a join that has been sent before says that it is a repeat`, in the conformance scripts.

The simulator's judge and the audit take a halt's refusal with the new code under the same conditions as with the old. A second reader found that the judge took any join in doubt for that, and it now demands a halt's reason.
The audit can't see a gateway's copies, so it only counts the joins in doubt. That a first join gets `halted` is left to the test of a halted actor above, and to the story of a damaged object.

**The cost.** The client protocol has a new tag. A join that meets a halt or the limit on new actors just after its actor has moved gets `expired`, since its first copy was dropped on the old route. The next one gets `halted` or `limited`.
