# A join that waited stayed young, and ran `on_join` again

**How it showed.** The second reader of [the fix of late joins](a-late-join-was-admitted-again.md) suspended a client while a `joining` lay in its socket, and killed its door. The client woke, took its join for new,
and `on_join` ran again after `on_leave`. That fix's author saw by reading that a door repeats a join however old it is. A story then showed it: the directory is out, so that nobody is declared dead, and a door is
cut off or paused just after its join was admitted. When it is back, the actor has forgotten the session. That needs no library.

**The cause.** A library dated `joining` by when it read it. And a door took any wait for one in which the actor doesn't run, though it may only have been out of touch. The simulator's judge allowed a second `on_join`.

**The fix.** A join has one age, which its client and its doors hand on. At a door it grows while that is stopped, or has no way to the actor's node and no word from the directory that this is dead. A door sends no copy that
is older than `session_timeout`, and closes the channel as `expired`. `joining` says how much time didn't count, and the client takes that off. So it no longer matters when the frame is read, and the guarantees assume nothing of proxies.

**What failed.** At first any doubt of the link counted. But each resend raises one, so a door with many waiting joins was always in doubt, and closed them while only the object store was out. Three of 2,000
seeds showed that. Now a doubt counts once no way has answered for a second.

**What was given up on paper.** To count all of the wait would need no `joining`, but would close each join whose actor is down for two minutes. To let the actor judge needs a record of what it has forgotten, which
outlasts the actor, and a comparison of two nodes' clocks.

**The tests.** `a joining that was read late does not make a join young` in `resuming.script` was an expected failure. The stories are in `scenes/late_joins.rs`, and the gateway's tests in `late_joins.rs`. The judge now
refuses a second `on_join` of a session in one life of an actor.

**What is left.** A door that is paused for minutes, with a monotonic clock that leaves that out, can't know. The guarantees say so.
And a join that its door leaves unread, for want of room, ages with nobody to say that it waits. The simulator's seed 40103266 showed that, with and without this fix: the join lay 7.6 s in a socket, with a timeout of 4 s, and was
`expired` after a handover. Only the old door could vouch that it has read no copy, and that needs another frame. The judge still refuses such a close, so about one seed in 20,000 fails. It is a known issue
(`known_issue_a_join_that_lies_unread_outlasts_a_change_of_connection`).

**The cost.** `joining` has a new field, and a socket that moves takes its joins' ages along, so the client protocol and the peer protocol change. If the actor's node and the directory are both gone for two minutes,
a join is closed as `expired`, where it used to wait. Each change of connection adds up to 15 s to the age of a join that waits, so eight or more of them close it. Messages take the same path as before.

## Joins are kept until their door releases them

**Found by** a reader of the project's own pages, a model; known-13 and known-47.

**How it showed.** A join expired after two minutes without its actor's node and etcd. And a door whose clocks had left out a pause had its join admitted again.

**Fix.** An actor forgets a closed session that has had no message only once its holder is dead, or has said that it no longer repeats the join. So a join that one connection and one node have carried never expires.
Its client may have gone on elsewhere, though. So each copy says when it was born, by the cluster's clock, and the actor's node drops one that is too old and says so. The door then asks its client `again`,
and the answer gives the join a new birth, no earlier than the other node's time. A jump of the clock therefore costs a round trip, and closes nothing.

**What was turned down.** To forget nothing while etcd is out needs both nodes to agree on when that was, and has no bound. To keep all unconfirmed sessions for good would grow every actor whose listeners close a page.

**Tests.** `a_join_waits_for_a_node_that_is_long_out_of_reach_in_an_outage`, the suspended door of `a_gateway_that_was_long_out_of_touch_does_not_have_its_join_admitted_again`, and two in `gateway/late_joins.rs`.

**What is left.** A join that was repeated on a second connection, or whose socket has moved, still expires in such an outage. The earlier door may have released it.

**Cost.** Two messages between nodes for each session that is closed without a message or a leave, and eight bytes in a join. Such a session stays while its holder is cut off and not declared dead.

## A date that was set back in a sleep

**Found by** the same reader; known-13. A library saw a sleep only by the device's date, so its repeat of a join could seem young.

**Fix.** A `hello` can ask for the cluster's `clock`, which comes before the `welcome`. The libraries count as slept what that has gained on their own clock since the last `welcome`.
JavaScript has no clock that runs on in a sleep, so no fix in the libraries alone would do.

**What failed.** A node that had just started told its unset clock, which reads 1970, and the next repeat of a join then expired. Eight families of seeds showed that. Such a node now tells none.

**Test.** `a sleep that the device's date has hidden shows on the cluster's clock`, in `resuming.script`.

**What is left.** Older libraries go by the date, and so does one that has a `welcome` without a `clock`.

**Cost.** A new tag and a new frame, so new libraries need new nodes. A join that is in doubt at a change of connection expires if the cluster's clock has jumped ahead by `session_timeout` since the last `welcome`,
or if that `welcome` lay unread for as long.

**Two faults of that fix** were found by its tester, a model; tried-sessions-2 and 3. A date that had first been put ahead counted as a sleep, and hid a real one. Now only what the date has shown since the last new join is taken off.
And a step of the cluster's clock expired joins that were made long after it. A `clock` now also comes before each `again`, so only a step after the join, or in the quarter of `session_timeout` before it, still does that. Both have a case in `resuming.script`.

**Setting the cluster's clock then closed young joins,** as found by a tester of the fix, a model; tried-sessions-3. That is mended unless the clock steps after the join, or within 30 s before it. The tester's case wasn't rerun.

## Clients are told a clock without steps

**The rest of tried-sessions-3.** Sessions age by the monotonic clocks, so a step of the cluster's clock makes no actor forget a join. But the libraries took the step for a sleep.

**Fix.** Each node keeps a *steady time*, which runs by its monotonic clock and follows the latest in its neighbours' pongs. It begins as the cluster's time if no neighbour has one. The frame `clock` now tells that, so no library has changed for it.

**Tests.** `a_young_join_outlasts_a_reconnect_though_the_clusters_clock_is_set_forward`. The simulator's devices can now sleep unnoticed, so the fix of the date has a story and a mutant too.
`known_issue_an_old_librarys_join_is_not_admitted_again_after_a_hidden_sleep` shows what is left. No node can mend that: it has forgotten the session, and the join says that it is young.

**Cost.** Nine bytes in a pong. After a stop of all nodes the steady time begins anew, so a join that is in doubt across that stop also counts the earlier steps.

## A clock that was read late counted twice

**Found by** the tester of callers, a model; callers-2. The `clock` before each `again` caused it.

**How it showed.** A C# game joined, and didn't poll for 65 s. Its node died meanwhile, and its join expired at an age of 130 s.

**The cause.** A library dated each `clock` by when it read it. The cluster's seemed to have lost 65 s, and to gain them at the next `welcome`. A sleep that the date had shown counted twice in the same way.

**Fix.** In all three libraries, a `clock` lowers what is known of the cluster's only by what its wait can't explain. That of a `welcome` has waited since the `hello` at most, and any other may have waited for ever.
What the date has shown is kept until a `clock` has shown it too.

**What was turned down.** Never to lower it. A cluster that has stood still for an hour would then hide an hour of later sleep.

**Tests.** Two cases in `resuming.script`: `a clock that is read late does not make its delay count twice`, and `a cluster's clock that has stood still hides no later sleep`.

## A sleep before a join counted against it

**Found by** the same tester; callers-3. The fix of a date that was put ahead caused it.

**How it showed.** A phone slept for 125 s, and its game joined a room as it woke. The join expired at an age of 0.4 s.

**The cause.** A new join made the libraries forget the sleep that the date had shown, so the next `clock` added it again, behind the join.

**Fix.** They forget it only if the `clock` of a `welcome` shows that the date has gained 10 s more than the cluster, and so was put ahead.

**Test.** `a sleep before a join is no part of its age`, in `resuming.script`. The case of the date that was put ahead is unchanged.

## A date that was put ahead still hid a sleep

**Found by** a tester of that fix, a model; again-clients-3. **It is mended in part.**

**How it showed.** A date was put ahead before a join, and put right in a sleep of about that length within the join's round trip. The repeat seemed young, and `on_join` ran twice.

**The cause.** The libraries took the date's gain for a sleep before the join, which the cluster's clock then seemed to confirm. They believed it even past the `clock` of an `again`, since that might have lain unread for ever.

**Fix.** That `clock` answers the join, so it is newer than the join. In all three libraries, an `again` now drops what the date had gained before its join was sent.
A door says `again` unless its `welcome` or its last `again` is under 30 s old, and both of those clear the date's gain.

**Tests.** Two cases in `resuming.script`: `a date that was put ahead before a join that is asked for again hides no sleep`, and one that guards against counting a true sleep twice.

**What is left.** It still happens if the date is put ahead, and the join is made, within those 30 s. The session is then told exactly what it is told after a true sleep before a join, so no rule about its clocks can serve both.
`known_issue_a_date_that_was_put_ahead_just_before_a_join_hides_no_sleep` shows it. Only more traffic could mend it, and these were turned down on paper:

- To give up the connection whenever the date has gained. A device that wakes with an expired token could then lose a session that it keeps today.
- To have the door say `again` to every join costs each a round trip.
- To let a join ask for `again` would do, but changes that frame in both encodings and three libraries.

**Cost.** None on the wire.
