# A renewal behind thousands of waiting joins got its node declared dead

**How it showed.** A tester of the client libraries had a backend come back with an expired token and 16,000 joins, and then renew. The node stood still for over 1.5 s, in three runs of three.

**The cause.** [Such joins wait for the renewal](an-admitted-join-was-denied.md). For each of them the gateway then searched the channels from the start, and counted them all again.

**The fix.** A connection keeps their number, and the renewal lists them once.

**The test.** `a_renewal_lets_thousands_of_waiting_joins_go_on_without_stopping_the_node`, in the gateway. It goes by its thread's CPU time, so a busy machine can't fail it.

**The cost.** The layout of a moving connection has changed, within the unreleased version 8.
