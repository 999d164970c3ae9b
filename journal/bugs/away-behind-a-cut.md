# A client was taken for away while its new node was cut from its actor's

*What this entry leaves open is settled by [doubt](../doubt.md).*

**How it showed.** Seeds 402001477, 402024692, 403047990, 500004078 and 500082272, at e0fdf6fe. We traced the first three. In each, a client left its node in a drain, and that node was switched off 0.05 to 0.6 s later.

- In the first two, the attach of the client's new node never reached the actor's. The old node's end showed in the directory within a second, before a detour could be found.
- In the third, the attach went to the target of a move. The shard was then handed back to its source, which doubted nothing, since only an arrival raised a doubt.

**The cause.** After a death, a node asked only the *callers*: those that had said that their mail waits. That word takes the same link as the attach, so a cut hides both. The code also assumed that a drained node
stays on for seconds after its last client has left. So silence was taken for proof.

**The fix.** The view tells a crash from the end of a node that had begun a drain, by its standing's record. A death of which no record is left counts as a drain. An actor that misses a client of such a node
raises a doubt, as it already did for a handover that ended without news. For these doubts, every living member is asked, and is waited for until it answers or dies, up to half of `session_timeout`.
A shard that comes back to its source now raises the same doubt as one that arrives. Our first version did so for each move that was called off too, so repeated offers could have put all absences off.

**What was turned down.** None of these was built.
- To wait 4 s after each death would cover the search for a detour, but not a pause of the third nodes (seed 401005359). It would also delay the news of every crash.
- To ask all members after each death takes messages between all pairs of nodes at each step of a roll. Now they are sent only if a client is really missing.
- To keep the old node on until the actors have heard of the new one would let a cut elsewhere hold a drain up.

**The cost.** The clients of a node that dies in its drain are reported about 1 s later, and up to a minute later while a member is silent and not declared dead. A client that is lost in a handover is reported about 3 s sooner.
Those figures follow from the constants, and were not timed.

**What is left.** After a crash only callers are asked. A client that resumes behind a cut can then be reported, but it did lose its connection. A live holder that gets no mail through by any way still times out.

**The tests** are in `sim/src/scenes/absences.rs`.

**Three more ways, found by a second reading.** A story of six random steps (cuts, late mail, moves, a drain, the owner's crash, the holder without the directory) took a connected client for away in 35 of some 370 seeds.
- A live holder that had not attached within `sweeps_to_attach` of a move was given up unasked. An idle holder behind late mail doesn't call, since none of its mail waits. It now raises the same doubt, which mended 28 of those seeds.
- A member answered the announcement while its attach was on an old route. The announcement now names the actors' routes, which mended the other 7.
- Asking all members had replaced asking the callers. A node without the directory doesn't list those that have joined since, so it now asks both.

## A resume that is later than `session_timeout`

**Found by** a reader of the project's own pages, a model; known-10. A connected client was taken for away, and then expired, while its new node's mail waited.

**Fix.** A node that says that its mail waits is sent an *echo*, which goes both ways as mail (`host/echoes.rs`). A session expires only once it has been away for `session_timeout` and the longest such lag.
And a member that is asked for a missing client is waited for as long as it says that its answer is coming.

**What was turned down.** To send attaches ahead of the mail would let them overtake their channel's messages. To expire nobody while any node calls would never end beside a halted actor, whose senders call for ever.

**What failed.** At first every unanswered echo counted, also those to holders that had died before this node began. Their sessions then expired late, which one seed of `seeds.rs` showed. Only callers count now.

**Tests.** `a_session_outlasts_a_resume_that_is_late_for_over_the_session_timeout` was an expected failure, and `a_client_is_not_away_whose_handover_is_late_for_over_the_session_timeout` is new.

**What is left.** A node from which nothing at all gets through, and which isn't declared dead, can't be told from one that lacks the client. Nor can one whose link drops the same attach for minutes while echoes pass.

**Cost.** Two small messages for each call, at most. Sessions expire later by the lag, and a client that is lost in a drain is reported only once late mail has come.

The test of that is `known_issue_a_client_is_not_away_whose_new_node_is_cut_off_for_over_the_session_timeout`. To wait without an end would keep the seat of each client that is really gone, for as long as any one member is cut off.
