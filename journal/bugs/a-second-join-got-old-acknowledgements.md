# A second join under the same number was told that messages had run which never did

**How it showed.** A tester had a plain client join, tell three times, leave, and join again with two tells. It got `ack` 3, and neither tell had run. The protocol forbids using a number twice, but the number is optional, and the door confirmed in place of refusing.

**The cause.** A session's id is made of its name and its channel's number. The actor keeps a closed session for a while, took the join for a late copy, and answered with the old counters.

**The fix.** Nothing is sent before a join is answered. So an answer that acknowledges anything proves that the number is an old one, and the gateway closes the channel as `malformed`, with `ack` 0. That also catches a client that uses its session's name again after a restart.

**The test.** `a_channel_whose_number_is_used_again_acknowledges_nothing_of_the_earlier_one`, in `e2e/tests/clients/calls.rs`, fails without the fix.

**The cost.** None.

**What a tester of this fix read.** A real-time actor's pushes acknowledge nothing, and the first news of any sort bound a join. So a push to the old session let the join pass. A delivery now binds none
(`a_push_does_not_let_a_join_take_an_old_session_for_its_own`, which failed before). If the answer to a join is lost on a link that breaks, the client waits until the join is repeated.
