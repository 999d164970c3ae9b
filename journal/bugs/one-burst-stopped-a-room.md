# One client's burst stopped a room for ten seconds

**How it showed.** A second reader of [the fix for timed reading](timed-reading-earned-excuses.md) had a new client make a room broadcast over half of all that it may keep, and
then hardly read. The room stood still for everybody, and again with each new client.

**The cause.** An actor is [held](a-slow-node-filled-an-actor.md) while much waits for a slow node, and all that was excused counted as that. But an excuse outlasts its cause, and a client's
first burst is always excused. No backlog grows in a hold, so the actor asked again only at its sweeps.

**The fix.** A session holds its actor only while a question is open, or the last answer has named the node. A held actor asks four times a second.

**The tests.** The stories `a_client_that_reads_only_during_one_burst_holds_up_no_room` and the one before it. On real nodes, bursts of 40 MB now kept a bystander waiting for 0.3 to 0.7 s.

**The cost.** While a client is itself slow, what once waited for its node counts for its actor's limit of 64 MB. It still doesn't for its own.
