# An actor took a client for away because its old node was gone

**How it showed.** Seed 5300034, at 9235025f. An actor could not run, since its node's log was full. Meanwhile its client went to another node, and the old one was
switched off. After a move the actor called `on_away`, and a moment later `on_back`. A recovery did the same.

**The cause.** An image names each session's holder as of the last attach that the actor took in. A new owner looked at once for holders that are dead. But a newer
attach may have waited at the source, been sent to a dead owner, or been dropped while the actor was halted or unreadable. Its gateway sends it again
once it hears of the new owner, or within 4 s, and that came too late.

**The fix.** A dead holder proves nothing until a live one has had time to speak.
- An actor that has just arrived takes nobody for away for 1 s, or longer on a node that is behind. Then its node looks at once, without waiting for a sweep.
- One that has dropped mail because it was stopped takes nobody for away for 5 s, which is longer than a gateway waits to send again.
- A session isn't away while its join is repeated in the mailbox. Seed 7100248 found that: a join from each of a client's nodes waited for a sleeper, and a sweep came between them.
- A move sends every waiting attach and join on, and not only those among an actor's first 64 messages. So the target needn't wait for a gateway whose view lags.

**The tests.** In `sim/src/scenes/restored.rs`: `a_move_of_an_actor_that_is_far_behind_reports_no_client_away_that_has_changed_nodes`,
`a_recovery_reports_no_client_away_that_has_changed_nodes`, `nor_does_an_actor_that_could_not_be_read_at_first` and
`a_client_that_has_changed_nodes_while_its_join_waited_is_not_taken_for_away`. Each failed without its part of the fix.

**What failed on the way.** Sending the attaches on was tried first, by itself, and changed nothing. They follow the fence on the link, and the trace
showed the claim winning half a millisecond before they arrived.

**A gateway that hears of it late.** One whose view lags by over 1 s, or that lacks the directory, was still too late. The fix's author found that, and it was a known issue. A longer wait would
have put off the news of every dead node's clients, so the new owner now asks instead of waiting (`host/newcomers.rs`). It announces the shard's route to every member, and each attaches for its clients
before it answers. A recovered shard is always announced. A moved one is if, after its second, some holder is gone or some actor isn't at hand. Nobody is taken for away until all have answered.
The stories are `nor_one_whose_new_node_hears_of_the_recovery_late`, which was the known issue, and `nor_does_a_move_of_an_actor_that_has_dropped_the_attach`, which shows that a move had the same fault.
Both failed before. This costs two small messages for each member and announced shard.

**What is left.** A member that is alive and gets no mail through for 5 s is waited for no longer (`a_member_that_answers_no_announcement…`). Its clients have then been as silent to the actor as any that is reported.

**What it costs.** The clients of a dead node are reported up to 1 s later to the actors that are recovered from it. Each awake actor takes 8 bytes more.

**Second reading.** Read only, for a true `on_away` that is now late or missing. None is lost: each finding that is put off is made again by the next sweep, and a gateway's own word is never put off.
If the first second swallows a sweep, and the node never saw the holder die, the news takes one sweep more. After a stop it can take 5 s and a sweep.

**What a tester of the announcement read.** A gateway with over 4,096 messages waiting attaches [over several passes](hang-ups-filled-a-node.md), but it answered at once. The answer now waits in the same
queue (`an_announcement_is_answered_behind_all_attaches…`, which fails if it goes first). It was not shown on real nodes.
