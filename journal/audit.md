# How the audit judges from outside

**The problem.** The lab shares its client's logic and its frames with the runtime, so both could be wrong in the same way.
The [audit](../testing/audit) was written from the documents alone, in another language.

**A full history, not a digest.** A digest at the end says that something went wrong. A ledger that broadcasts every turn
says which message, on which node, at which generation, and shows a turn that two clients were told differently. It costs 3.4
deliveries and about 1 KB of record for each message, which suits thousands of messages a second and not the fleet's rate.

**Episodes, not only storms.** Under random overlapping faults no time bound applies and every broken connection has an
excuse. So most faults are played one episode at a time, each with its bound and its victims, and the nodes that it spares
must keep their ids and connections. That rule found the second bug below; the storms found nothing.

**What it found.**
- A node with a corrupt disk never started again, because it refused a damaged `directory-mark.json`. `kill:corrupt` holds it.
- Of two nodes that are cut from each other, one was given up after 7.5 s and its connections broke, though the guarantees
  said that neither is. Nothing was lost. `cut_pair` had lasted only 4 s; it now lasts 10.

**Wrong guesses.**
- That node was first seen to go 95 ms after its cut healed, and a stale suspicion was blamed. Eight more cuts showed that
  only the time since the cut began matters.
- The first resuming client said `hello` on every raced dial, as the protocol's document then described, and superseded its
  own connection. The document and the libraries had the same fault.
- `sockets:pause_target` let the parked batch go as soon as the target was paused, and counted its 12 broken sockets. But the
  source then rightly released them, which the guarantees don't cover. Now the batch is held until the target is given up.
  No socket of the source may then be reset; only a resuming client may tire of a silence that the test itself imposes.

## Again, once drains shared the cluster

Drains began to wait for each other and to spread their work, and bare acknowledgements to wait for a packet. The audit drained two
nodes at most, and its clients ping, which would hide an acknowledgement that is never sent. So it gained three drains at once, drains
that are held up, a roll, lone messages, and a look at each node's share.

These are all its runs since, each on a virtual machine of 8 cores; the two marked * shared one. None lost, repeated or reordered a
message. A seed fixes the episodes but not the nodes' ids, so it may miss a bug that depends on the ring. Hence two episodes that aim.

| programs | seed | what | acknowledged | faults, drains | verdict |
| --- | --- | --- | --- | --- | --- |
| 69c6d22 | 3743671278 | standard | 595,823 | 28, 14 | passed |
| | 3552357160 | standard | 844,621 | 27, 14 | **failed** (1) |
| | 2128346671 | standard | 582,927 | 22, 16 | passed |
| | 1612951643 | `crowd:calm`, `drain_spread_ms=45000` * | 149,266 | 0, 3 | **failed** (2) |
| | 4018763970 | `crowd:calm`, late acks, no balancing * | 40,819 | 0, 3 | failed, as it must |
| 925f7ee | 1645530887 | `writer_cut`, twice | 245,734 | 4, 4 | **failed** (1) |
| | 1612951643 | `crowd:calm`, `drain_spread_ms=45000` | 160,395 | 0, 3 | passed |
| | 3552357160 | standard | 592,699 | 27, 15 | passed |
| | 1846466338 | standard | 620,851 | 26, 14 | **failed** (3) |
| be92093 | 1645530887 | `writer_cut`, twice | 109,955 | 4, 4 | passed |
| | 3552357160 | standard | 648,410 | 29, 17 | passed |
| | 643837199 | standard | 603,692 | 31, 15 | passed |
| | 4013350974 | `executor_cut`, twice | 70,424 | 4, 0 | **failed** (3), both times |
| e725baa | 1407904117 | `executor_cut`, four times | 118,645 | 8, 0 | passed, in 3.1 s at most |
| | 1846466338 | standard | 645,965 | 28, 16 | passed |
| | 3747897441 | standard | 662,045 | 25, 16 | passed |

1. **A drain waited in silence for a node that couldn't reach the directory.** Only a log's writer replaces its keepers, and that is a
   write to the directory. The first fix named the writer after 15 s, and overlooked one that was cut off between its new segment and
   its trim. Now it is named a second after the node is empty. But the drain still waited, also beyond 90 s, so
   `drain_with_cut:directory` was changed: where the drained node keeps the cut one's log, it used to demand "safe" during the cut. Then
   it demanded the name within 2 s, healed the cut, and demanded "safe" within 90 s of the order. `writer_cut` always hits that case.
   A reviewer who wrote none of it rejected the first replacement, which allowed 17 s, and accepted this one. It was as strict as promise
   10, and weaker than a plain "within 90 s". It has since been [undone](#again-once-a-keeper-stood-in-for-the-directory).
2. **A long spread silenced players**: one waited 2.6 s, and four reconnected. The packets of a connection that was never quiet were
   held for the next batch, and so through the rest before it.
3. **A dead node was not recovered while its executor couldn't reach the directory**, since that one never heard of the death. Now the
   next on the ring stands in. `executor_cut` always hits that case.

The first and the third were as old as the code. The earlier runs had been lucky: each needs one episode of several, and then the right
two nodes. The logs also showed moves aborted as "the target doesn't answer" with no fault, because one departure took all of the pace.
That cost only time, so no check failed.

## Again, once a keeper stood in for the directory

A draining keeper now runs the writes of a writer that is cut from the directory. So `drain_with_cut:directory` and `writer_cut` again
demand "safe" while the cut lasts, and the machine goes with its disk before it heals. Nine more `writer_cut` episodes attack that.
`executor_cut` joined the standard run, with two that were missing: `backlog`, a 4 MB ledger fenced for 300 ms under 5,000 messages a
second, and `directory_lost`, the runbook's way back from an empty etcd.

One guard became weaker. `writer_cut:midway` knew that its cut had come before the trim because the drain was held up. Then it only saw that the
keeper still had some copy, which may be of another log. A reviewer who wrote none of it accepted the new episodes as stricter than
the old, but not that guard, which would have passed a cut that was planted after the trim. It now reads the writer's segments from etcd.
A second reader accepted that (3ca9ef7): a miss still fails the run, the 90 s still count from the order, and the guard's pause of 0.2 s
ends before the writer can turn to a keeper.

These are all the runs, each on a virtual machine of 8 cores. Each seed was fresh, unless it had failed before a fix. None lost, repeated or reordered a message.

| programs | seed | what | acknowledged | faults, drains | verdict |
| --- | --- | --- | --- | --- | --- |
| d3e5db3 | 4212302550 | `writer_cut`, nine kinds | 575,638 | 14, 12 | **failed** (4) |
| | 3081748070 | `backlog`, `directory_lost`, `executor_cut`, `drain_with_cut:directory` and `hostile`, twice | 228,741 | 8, 4 | passed |
| | 3993485570 | standard, before `stale_routes` | 1,216,780 | 43, 27 | **failed** (4) |
| | 1302645676 | the same | 1,268,638 | 45, 28 | **failed** (4, 5) |
| | 4012520110 | seven kinds of `writer_cut`, not `cancels`, four times | 1,096,144 | 48, 44 | passed |
| | 346749674 | outages and restarts at each phase, all of `sockets` and `drain_with_cut` | 406,116 | 21, 3 | passed |
| | 1479257487 | `writer_cut:stale_routes`, five times | 175,951 | 5, 10 | **failed** (5), twice |
| 6c58ce8 | 3469429051 | `cancels`, `among_strangers` and `from_successor_too`, three times | 330,081 | 12, 18 | passed |
| | 4212302550 | `writer_cut`, nine kinds | 357,956 | 15, 13 | passed |
| | 3993485570 | standard | 1,037,022 | 46, 31 | passed |
| | 3477898945 | standard | 1,040,951 | 49, 30 | passed |
| db324df | 1479257487 | `writer_cut:stale_routes`, five times | 148,608 | 5, 10 | passed |
| | 996554079 | the same, 20 times | 531,001 | 20, 40 | passed |
| | 1302645676 | standard | 1,006,187 | 48, 32 | passed |
| | 1140142751 | standard | 1,066,270 | 46, 32 | passed |

4. **A cut-off writer never forgot a drain that was cancelled.** Once every spare node had been drained and uncordoned, it held them all
   to be leaving, and saw no gain in replacing the keeper that really drained. That named the writer, and wasn't safe after 90 s. This one
   was seen in the code first, and `writer_cut:cancels` was written to hit it. Now [the keeper chooses](envoy.md). That also ended a
   documented exception, so from 6c58ce8 on `among_strangers` demands "safe", where it had demanded the writer's name.
5. **A cut-off node asked machines that were off where an actor had gone.** It asked one peer after 0.5, 1, 2, 4 and 8 s of silence, never
   learned that a drained one was gone, and picked by the gaps between ids: two that were off had 97% of the draws. A login waited 2.8 s
   where 2 are allowed, and in `writer_cut:stale_routes`, which aims at it, 4 and 8 s. Now it asks peers that have just pinged it, and
   the slowest of 1,620 logins took 0.51 s. The two standard runs at 6c58ce8 had passed with this bug still there.

One drain was in time but slow: 28 s in `crowd:calm` of seed 1140142751, where its two fellows took 3.8. A writer that reached the directory
replaced it only after 26 s. It had been cut from the one spare node in the episode before, and passes a slow keeper over for 30 s.

## Again, after the last fixes

Another reader, who wrote neither the runtime nor the audit, ran these at bda0a2a, each on a virtual machine of 8 cores with a fresh seed.
These are all the runs; the last four have the exact guard. None lost, repeated or reordered a message.

| seed | what | acknowledged | faults, drains | verdict |
| --- | --- | --- | --- | --- |
| 134385301 | standard | 1,186,218 | 43, 30 | passed |
| 851225212 | standard | 1,124,090 | 46, 33 | passed |
| 2344270265 | standard | 1,143,887 | 45, 33 | passed |
| 2303556251 | standard | 1,111,737 | 50, 31 | passed |
| 868749100 | `writer_cut:midway`, 15 times | 348,518 | 15, 15 | passed |
| 1683823434 | `writer_cut:midway`, with its cut planted after the trim | 12,944 | 1, 0 | refused by the guard, as it must be |
| 668282776 | standard | 1,165,295 | 46, 33 | passed |
| 2276626478 | standard with `--no-doors`, since no other run had a handover | 922,968 | 46, 31 | **failed** (6) |

6. **Without doors, a node that is cut off keeps its clients waiting.** It was cut from its peers and the directory, but not from its
   clients, and was given up after 1.5 s. It can't learn that, and still answers pings, so its clients saw no reason to leave. They waited
   7.3 s where 5 are promised, until the cut was healed and the node restarted. With doors another node takes the address and resets them.

## Again, once a cut-off node handed its clients over

A third reader, who wrote none of it, ran these at 986760a, each on a virtual machine of 8 cores. These are all the runs. The first seed
is the one that had failed, and the others were fresh.

| seed | what | acknowledged | faults, drains | verdict |
| --- | --- | --- | --- | --- |
| 2276626478 | standard with `--no-doors` | 941,554 | 46, 31 | **failed** (7) |
| 2287372794 | the same | 868,753 | 47, 30 | passed |
| 920670356 | standard | 1,147,496 | 44, 33 | passed |
| 698514208 | standard | 1,163,085 | 50, 32 | passed |

The sixth finding is fixed: in the two episodes where clients had waited 7.3 s, the worst waits were 1.7 and 1.6 s.

7. **`backlog` got 3,613 answers, and then waited 5 s for another. The probe was wrong.** Its sender slept 2 ms after the last message,
   and if the last answer came within those, the reader waited for one that was never asked for. Now the sender sleeps before it sends.

A fourth reader, who wrote neither probe, checked that with the same programs. These are all the runs, each with `--no-doors`. The old
probe was changed only to say how many it had sent.

| probe | seed | what | acknowledged | faults, drains | verdict |
| --- | --- | --- | --- | --- | --- |
| old | 2986890257 | `backlog`, 30 times | 192,558 | 0, 0 | **failed** (7), five times |
| | 1809356695 | the same | 167,117 | 0, 0 | **failed** (7), three times |
| | 1321378207 | the same | 154,965 | 0, 0 | **failed** (7), twice |
| new | 4243562004 | the same | 116,951 | 0, 0 | passed |
| | 2315665589 | the same | 116,904 | 0, 0 | passed |
| | 1360979418 | the same | 117,160 | 0, 0 | passed |
| | 2588293431 | the same | 117,201 | 0, 0 | passed |
| | 3696309573 | `backlog`, six times, with one answer hidden from it: in turn the last and one midway | 107,526 | 0, 0 | failed all six, as it must |
| | 2276626478 | standard, the seed that had failed | 953,173 | 46, 31 | passed |

The old probe failed 10 times in 90, and each time it had as many answers as it had sent messages. The new one failed none of 120.
It is as strict: the rate, the 500 messages after the move, the time limits and the checks are the same, and it noticed each hidden answer.
The first failure recorded no count, so that it had this cause is inferred: it looked just like these ten, which had 3,491 to 4,072 answers.

## Again, after the core was rewritten

The audit gained both kinds of actor, sleepers, a real S3 server with its faults, releases and a hostile player. It was extended by a reader
who wrote none of the runtime. Actors sleep after 0.5 s and garbage is collected every second, except in the runs marked *slow*, which have
the default intervals and sleep after 3 s. The first five runs shared a machine of 32 cores whose load was between 35 and 350, at a raised priority. Each
of the others had a virtual machine of 8 cores. These are all the runs but two that were stopped within seconds.
None lost, repeated or reordered a message, or woke a sleeper with a wrong state.

| programs | seed | what | acknowledged | faults, drains | verdict |
| --- | --- | --- | --- | --- | --- |
| 33318e6 | 2725673840 | the store | 395,916 | 21, 5 | **failed** (8) |
| | 2101273434 | attacks and releases, without doors | 631,068 | 7, 22 | **failed** (9) |
| | 2732753029 | writers without the directory | 442,339 | | unfinished (10); only its histories were judged |
| abb18f2 | 3812507281 | standard, 55 episodes | 1,824,345 | 75, 59 | passed |
| | 1432481900 | phases and the store, without doors | 498,902 | 36, 6 | **failed** (9) |
| b3f5d8b | 1573316795 | the store, attacks and releases, slow | 530,741 | 28, 10 | **failed** (11) |
| | 532098047 | writers and drains, without doors | 495,238 | 24, 23 | passed |
| | 411994384 | phases and sockets | 558,018 | 23, 0 | **failed** (11) |
| | 4138100153 | storms and overlapping deaths | 538,737 | 55, 3 | **failed** (11, 12) |
| | 3285585201 | kills, cuts and crowds, without doors | 511,808 | 20, 18 | passed |
| 2876f1e | 3004203667 | three kills and 170 s of calm, slow | 558,949 | 3, 0 | **failed** (11) |
| | 2636798954 | the same, not slow | 539,857 | 3, 0 | passed |
| | 1015784945 | `death_in_drain`, 16 times | 361,660 | 16, 16 | passed |
| | 1236852422 | the same | 369,383 | 16, 16 | passed |
| | 700305397 | `death_after_uncordon`, three times | 141,655 | 3, 3 | **failed** (12), each time |
| 7b3ac6a with the fix of b0f6bd1 | 1402547665 | the store and attacks, slow | 436,514 | 26, 7 | passed |
| | 389956039 | releases, the store and attacks, without doors | 454,118 | 13, 26 | passed |
| | 411994384 | phases and sockets | 566,319 | 23, 0 | passed |
| | 4138100153 | storms and overlapping deaths | 535,290 | 55, 3 | passed |
| | 700305397 | `death_after_uncordon`, kills, cuts and crowds | 480,413 | 13, 18 | **failed** (13, 14) |

8. **Sleepers seemed to wait 6 s after the store's return. The checker was wrong:** it counted a sleeper's timer from the sending of the
   letter that set it. Now the letter and the timer are each timed.
9. **One login in each run took 2.2 and 2.3 s, where 2 are allowed.** The machine was starved: in the first, etcd stopped answering for
   seconds with no fault, and in the second nearly all the time passed before the welcome, while other logins took up to 1.8 s. The same episodes passed on a quiet machine.
10. **`writer_cut:midway` could no longer place its cut,** because a trim now takes milliseconds. It pauses the store until then; its guard is unchanged.
11. **The store's size more than doubled during a run.** That check was new, and assumed a constant state. But the unread messages of broken
    connections took the awake state from 11 MB to as much as 50, and nothing is collected while a node is dead. It was replaced by a bound after the last
    fault, which nobody else has reviewed. The store does level off, but high: at the default intervals it peaked at 202 MB for 29 MB awake and 72,000
    sleepers, and then fell. With a fault every 12 s it grew for the whole run, to 418 MB, since a round that meets a dead node is dropped for 20 s.
    [That has been changed](checkpoints.md#garbage-while-a-node-is-dead).
12. **A node that died just after it was uncordoned was given up after 6 s,** and players waited 6.2 s where 5 are promised. [That is fixed](bugs.md):
    `death_after_uncordon` then waited 1.8 s. A node that really was frozen for a second still counts as overloaded for some seconds afterwards.
13. **`decant roll` refused to begin,** as documented, because the audit had killed one node three times in five minutes. The episode now passes `--despite restarting`.
14. **Two resuming clients gave their connections up.** Their sockets had moved in the very millisecond in which their source was killed, before the door's
    address had. The guarantees don't cover that, but the checker excuses only the node that holds the socket. It was left as it is, so it can fail this way again.

## Again, with exports, damaged objects, a salvage and a restore

Another reader, who wrote none of the runtime, added three episodes that spoil objects, a salvage and a restore at the end of a run, and
`--slow-ledgers`, with which moves export states and stop actors early. These are all the runs. Each had 10 cores of a machine of 32, which it shared
with two long fault runs, and the first five also with builds or a second audit. The machine's load was between 30 and 75, and the earlier rounds had 8 cores to themselves.

**No run lost, repeated or reordered a message, or showed a wrong state, two owners or a late drain. But the first five broke the bounds on time.**
The last two had less competition, and kept them. A standard run on a quiet machine is still owed.

| programs | seed | what | acknowledged | faults, drains | longest stall of the clients | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| c35fd38 | 3988627402 | standard, the 58 earlier episodes | 1,788,393 | 81, 59 | 3.9 s | **failed** (15, 16, 17) |
| | 2368621152 | releases, phases and the store; slow ledgers | 782,435 | 20, 28 | 4.9 s | **failed** (15) |
| | 2392878299 | damage and a restore; slow ledgers, early sleep | 143,390 | 6, 2 | 1.1 s | **failed** (15) |
| | 2130214051 | `stale_routes`, moves and drains, three times; slow ledgers, 900 messages a second | 82,168 | 3, 10 | 1.0 s | **failed** (15) |
| | 2880330444 | the store, attacks, releases, damage and a restore; slow ledgers, early sleep, no doors | 946,428 | 42, 29 | 0.8 s | **failed** (15, 18) |
| d10f2e9 | 3988627402 | `pause_many` and `attack:absent`, five times | 274,171 | 25, 0 | 0.6 s | passed |
| | 1810636330 | ten episodes: a release and its rollback, a cut, deaths, the store, strangers and a restore; slow ledgers | 459,321 | 7, 20 | 0.8 s | passed |

The seed 3988627402 had once broken promise 8 in `attack:absent` after `pause_many`. That episode kept its bound in both runs with this seed.
Each restore gave all 72 ledgers a state from their recorded histories, and 97, 128 and 174 letters, timers and effects that were in flight each came once.

15. **Waits went over their bounds**: in 31, 21, 2, 7 and 8 stretches of the first five runs, and the longest took 27 s, in the second. Many were logins. Three of those were traced, and
    each had spent over 2 s before its welcome, while the client's own process stalled again and again. In the third run, delays were over 2 s before any episode began.
    So the shortage of cores is the likely cause, but the other waits were not traced.
16. **Eight logins in `writer_cut:stale_routes` were hung up on,** all at one moment. Other clients logged in at the same node within 1.6 s meanwhile.
    Probably the probe's process was too starved to say `hello` within the 5 s that it has. That is not proved, and it did not happen in four more such episodes.
17. **Five resuming clients lost their connections, as in 14.** Their sockets had moved about 0.1 s before their source was switched off, and their door's address had not.
    The guarantees name this case, so no promise was broken. The checker still reports it.
18. **A slow ledger fell up to 6 s behind.** The one that was traced takes 4 ms for a turn and 30 ms to save. It ran 60 to 80 turns a second while it was behind, through a move too,
    and that was barely more than it was sent. Why it ran no faster was not found out.

The same reader checked the tests that had been changed since the last round. Three had become weaker, and are as strict again:
- The test of a refused drain had come to fill every node equally. A node with few actors, among full ones, has its own test again: it must say within 5 s that there is no room.
- The test of a large backup had dropped its time limit for the restore, as well as for the setup that needed that.
- The mutant `snapshot-during-a-copy` had been widened to remove the guard everywhere. The old one, which removes it in one place, survived all 59 tests of the simulator's library.
  It is back as `own-snapshot-during-a-copy`, with a story that catches it. The story with a quick actor is back too.

## Again, with deadlines, starved nodes, parked inputs and bursts

Another reader added eight episodes, and taught the resuming client to probe a silent connection and to keep to windows. The runs shared a machine of 32 cores
whose load was between 14 and 86. None lost, repeated or reordered a message, or showed a wrong state, two owners or a late drain. Three runs that only logged
a starved node's vitals are left out.

| programs | seed | what | acknowledged | faults, drains | verdict |
| --- | --- | --- | --- | --- | --- |
| 7dfec9c | 3568876216 | standard, 69 episodes | 2,578,705 | 87, 69 | **failed** (19, 23, 24) |
| | 486957250 | deadlines, bursts and parked inputs | 252,972 | 3, 6 | passed |
| | 2158045657 | those, backlogs and attacks, without doors | 326,421 | 6, 8 | **failed** (24) |
| | 1320898213 | starved to two fifths | 214,996 | 4, 1 | **failed** (24) |
| | 351005976 | starved to an eighth | 279,717 | 4, 1 | **failed** (20, 24) |
| with 4d8fe3d | 2245416093 | starved, and backlogs | 292,702 | 4, 1 | **failed** (24) |
| 2993b69 | 2580923899 | starved | 92,688 | 1, 0 | **failed** (21) |
| f4f338f | 2762640825 | 24 episodes, without doors | 715,902 | 31, 19 | passed |
| 33b9729 | 2750620413 | starved, four times | 326,935 | 4, 0 | passed |
| b0f187e | 555251161 | the new episodes, backlogs and a hung turn | 509,115 | 8, 8 | passed |
| | 2250334233 | 18 episodes, with a storm | 398,810 | 21, 5 | passed |
| | 2403752418 | starved, three times; from here on it must empty itself | 251,491 | 3, 0 | **failed** (22) |
| with 22 mended | 915652360 | starved, twice | 172,351 | 2, 0 | passed |
| | 3323173320 | the same | 169,368 | 2, 0 | passed |
| | 1898742105 | the same | 171,393 | 2, 0 | passed |

19. **Letters that had waited for a halted sleeper ran 14 and 23 s after its object was put back,** though it answered others within 2 s. A sender
    that the limit on resends refused waited 4 s for its next chance, and senders that began to wait together fall due together. Now it stays due.
    That episode alone passes with or without the fix, so the evidence is a story in the simulator with a hundred writers.
20. **A starved node was named after 14 to 17 s,** since rounds were counted in ticks and it had few. They now end by the clock, and it takes 4 to 6 s.
21. **A timer fired at least 48 ms early.** The wall clock was read later than the monotonic time that it was paired with, and a stall between the two put
    an actor's clock ahead. That cause was found by reading. Both are now read together.
22. **A starved node didn't empty itself,** since it seemed to have more work than its peers. Resends counted as its mail, its turns were timed by the clock,
    and its rounds were up to half as long again as theirs. With the first two mended it emptied itself within 25 s in 5 tries of 8. Its work is now divided by the round's length.
23. **A node at two fifths of its CPU time was not always named.** It only made larger batches, and committed within 13 ms. So the episode now leaves it an eighth.
24. **The audit itself was wrong,** as in 23. `backlog` sent 5,000 messages a second as one player, who may now send 500, so it is a backend. An empty node that
    is sick is owed no share. And the client once gave up a connection that had spoken again, probably because Python's `wait_for` swallowed a cancellation.

## Again, in full on quiet machines

Another reader ran all 131 episodes, on VMs of 8 cores that did nothing else. No run lost, repeated or reordered a message, or showed a wrong state, two owners
or a late drain.

| programs | seed | what | acknowledged | faults, drains | verdict |
| --- | --- | --- | --- | --- | --- |
| 49c57e5 | 3632237630 | standard, 69 episodes | 2,529,143 | 91, 68 | passed |
| | 3926059389 | the same | 2,639,755 | 90, 69 | **failed** (25) |
| | 321210530 | the other 51, and damaged objects with a bound on the waits afterwards | 1,491,051 | 58, 4 | passed |
| | 521999772 | starved with twice its share of the ledgers, twice | 170,865 | 2, 0 | passed |
| | 77 | starved with a client that listens to all of them, twice | 172,603 | 2, 0 | **failed** (25) |
| with 25 mended | 77 | the same | 170,514 | 2, 0 | passed |
| | 1092194454 | starved, four times | 331,461 | 4, 0 | passed |
| | 2208912313 | ten episodes, with slow ledgers | 317,624 | 4, 8 | **failed** (26) |

25. **A starved node still didn't empty itself,** as in 22, since it really had more mail: it passed 3,000 frames a second to its clients, and its peers about 1,100.
    That excused a loop that was 500 ms late. More ledgers don't bring it about, because a starved node runs few turns. Now mail excuses only a loop that gets
    at least half of the CPU time of its peers' loops, and `starved:busy` aims at the case.
26. **A message waited 6 s after a kill, at a slow ledger that the kill didn't touch.** The episode before had starved a node, and left that ledger a backlog of 13 s, which
    it worked off without a pause. The audit begins an episode once the cluster is whole, and doesn't wait for backlogs. That is not mended. Nor is it known why the ledger ran only 108 turns
    a second, when each takes 4 ms and a save 30.

## After real-time kinds and the last fixes

| seed | what | acknowledged | faults, drains | verdict |
| --- | --- | --- | --- | --- |
| 4142186445 | standard, 77 episodes | 3,237,270 | 97, 73 | passed |
| 2239826915 | all episodes of matches, and faults at three phases of a move | 1,544,490 | 58, 1 | passed |
| 2641697390 | standard | 3,398,897 | 99, 71 | **failed** (27 to 29) |
| 2576814969 | standard, after two more small fixes | 3,570,020 | 97, 71 | passed |

None of them lost, repeated or reordered a message, or showed a wrong state or two owners. No check was changed then. [The next section](#against-the-frozen-list) deals with all three.

27. **Two joins were refused as `halted`,** each naming an object that the episode had spoiled. That is what the guarantees promise, and the checker allows no such close.
28. **A rewind seemed to have no cause.** The match was new, and its client's `join` was answered 2.7 s later, with a rewind, in a storm that switched off a node. It had shown no turn before, so the checker knew no node to blame.
29. **One message waited 5.28 s, where 5 s is promised.** Its client's node was switched off in mid-drain, while another was cut from the directory. The recovery began after 1.7 s. The audit's own client resumed
    only after 5.3 s, and was answered 4 ms later. We don't know which doors it tried meanwhile.

## Against the frozen list

Another reader, who wrote none of the runtime, checked [the list of promises](../testing/audit/promises.md) while the bugs of d22bcac were being mended. All runs had 8 cores
of a busy machine of 32, with their disks in memory, and a release build without link-time optimization. The audit was started by the steps of `make audit`, from a copy of the programs.

**Findings 27 and 28 were the checker's, and both checks are replaced.**

- 27: a close as `halted` is allowed only if its channel was never admitted or acknowledged, the reason names that actor and an object that an episode had spoiled, and the join
  overlaps the time from the spoiling until no actor was stopped. None of that channel's messages may then be in a history. The checker doesn't know whose state the object held.
- 28: the rule is as it was, that a node which ran the match must have been harmed. The checker lacked that node, so a match's first turn now says where it began. `match:newborn` aims at the case.
- Four new tests plant errors around both. In the standard run below the first check allowed 2 refusals, and `match:newborn` had 2 rewinds.

**One more check changed.** A node that is alone in its build now saves its replayed actors. So `release:canary_dies`, which demanded that they wait and are named,
demands that nothing waits over 5 s. The old demands are made in `release:canaries_die`, where two such nodes die at once.

**Seventeen more episodes aim at bugs that random faults had missed, and at G19c.** At d22bcac all of `values:` and `forgery:` failed, and so did `stall_after_safe`, `busy_readers`, `long_turn`, `clone`, `torn_key_file`
and `coordinator_cut_from_store`. `death_in_drain_with_cut` depends on a race, and held there. `backup_without_store` held there in a first form, whose backup failed at once. Its present form and
`handler_exits` were not played at d22bcac.

These are all the audit's runs. Each seed was fresh, except that 3571003760 was kept to find the cause of 30. Those marked * shared their cores with another run.

| programs | seed | what | acknowledged | verdict |
| --- | --- | --- | --- | --- |
| d22bcac | 451489380 | 13 new episodes | 443,292 | **failed**, as it must. The store's size failed too, for the sleeping rooms of `busy_readers`, which now deletes them |
| | 2991506400 | 5 new episodes, and `damage:packs` | 496,815 | **failed**, as it must |
| | 3571003760 | `starved:calm`, `busy` and `drain` * | 337,512 | passed |
| 6a05763 | 3571003760 | `starved:busy` and `drain` * | 248,735 | **failed** (31) |
| ffb963c | 3571003760 | the same * | 410,891 | **failed** (30) |
| 47fa24a | 2614550231 | standard, 94 episodes; the last 17 or so * | 4,575,740 | **failed** (30, 32) |
| | 3571003760 | `starved:calm`, `busy` and `drain` * | 494,264 | **failed** (30) |
| 7e15dbf | 3571003760 | `starved:busy` and `drain` * | 420,427 | **failed** (30) |
| bd572ab | 113198064 | both episodes of canaries, `handler_exits`, `death_in_drain_with_cut` | | unfinished: its records were deleted by mistake. The episodes' own checks held |
| 5cbd266 | 1335301109 | all six of `starved:`, beside a full run of the tests on other cores | 886,947 | passed |
| | 3435428457 | the other new episodes, the canaries and `damage:packs`, likewise | 809,299 | passed |
| 580035ac | 1982660489 | 33 of the older episodes, partly beside that run and a build | 978,581 | passed |
| a50d8a11 | 3046093857 | 14 episodes, old and new | 372,048 | passed |

The second recorder plays seven runs with consecutive seeds: overlapping faults with releases and restores, single faults with and without doors, large states, hangs, a starved node, and a salvage.
The starved node was added for G8d.

| programs | seeds | acknowledged | verdict |
| --- | --- | --- | --- |
| d22bcac | 25504 to 25507 | 157,142 | two **failed**, since the TypeScript library was copied without a dependency, and one of them also by 29. The other two were then stopped |
| 6a05763 | 11987 to 11993 | 427,380 | five passed. 11988 **failed** (29, 33), and so did 11992 (34) |
| bd572ab | 21641 to 21647 | 433,789 | six passed. 21646 **failed** (34) |
| a50d8a11 | 31692 to 31698 | 425,018 | five passed. 31696 **failed** (35), and so did 31697 (34) |

Its short cases for single promises all held at ffb963c, but for two of presence: a player who fell silent before a drain was noticed after 8.4 s, and in a roll not within 14 s.
That was known. At 5cbd266 only presence was played again, and those took 4.5 and 4.6 s. At a50d8a11 all held. Finding 29 was a library that dialled a node without the directory, and has not shown since 6a05763.

30. **A fix made a starved node much worse.** Its status took over a second, its drain wasn't safe after 90 s, and once it was declared dead. At d22bcac that drain took 29 s. Since ffb963c mail took detours
    around a node that was only slow, and each change of way sent all of it again. 7a2d314 mended that, and the drain took 28 s.
31. **One of the audit's clients left a starved node,** as "silent", while two audits shared the cores. That breaks G8d, if the client kept to the protocol's rules. It was not traced, and didn't show again.
32. **A dead node's actors waited 6.7 s, until the store was back, since the next on the ring lacked it.** That bug was known, and e147043 has mended it.
33. **Three asks seemed acknowledged, and never ran. The recorder was wrong.** They were made on a channel whose end the TypeScript library had already reported, and it refused each at once. The recorder took the later `leave`
    for their acknowledgement. It now counts an ask as never sent if it is refused after that report, as it did for tells and for Rust.
34. **Presence is noticed late at a starved node,** after up to 6.2 s and once after 16, where 4 to 5 are promised. The guarantees say that no bound on time holds in overload, but the check was left as it is. It has been [mended](bugs/a-starved-node-noticed-silence-late.md) since.
35. **Two of the recorder's checks failed around hung turns, and both look too narrow.** `on_back` came 5 s late, at an actor that a hung turn held for just that time. And two plain clients whose turns hung
    were closed as rewound, and not failed as `halted`, when a node was killed. Promise 20 asks for that if it was their matches' node, which was not looked up. Neither check was changed, and the run was not repeated.

**Two rows need 200 nodes.** The lab ran `fleet-200.toml` at d22bcac with 1,000,562 actors, but only 5,010 streams and 969 messages a second, and rolled 50 nodes, five at a time. It had no error in 143,983 messages,
and no reconnect. The slowest drain took 10.4 s. Moving 258,103 actors took 3,175 writes to the directory, and no move was refused. An outside reader of etcd saw 283 ms at p99, against 48 ms before, on cores that were nearly full. No fault was played.

```sh
decant-lab run workloads/fleet-200.toml --snapshots folder --change actors.0.count=500 --change actors.1.count=50 --change actors.2.count=995000 \
    --change clients.0.count=4500 --change clients.1.count=500 --change clients.2.count=10 --change clients.2.rate=20 --change probes=20 \
    --change events.0.at_once=5 --change 'events.0.then="restart"'
```

For G8d the lab also ran `starved-balancer.toml` at ffb963c: no error in 1,258,723 messages, no reconnect, and a drain of 34 s.

## Against the frozen list, again

Another reader, who wrote none of the runtime, checked [the list](../testing/audit/promises.md) at 84df7a07. All runs shared 8 cores of a busy machine and its one disk, often three runs at a time.
Each seed was fresh. These are all the runs. None lost, repeated or reordered an acknowledged message, or showed two owners.

| seed | what | acknowledged | verdict |
| --- | --- | --- | --- |
| 3240947466 | standard, 104 episodes | 5,565,225 | **failed** (36, 37) |
| 3123766505 | `starved:calm` and `drain`, twice | 458,927 | passed |
| 1436256212 | the same | 404,167 | **failed** (38) |

The standard run's folder had 15 GB after 66 episodes. So the S3 server was told once to give back the space of deleted objects, which was 10 GB.

The second recorder gained a full and a restored etcd, an outage of 45 s, two nodes that lose only each other, lossy links, stack overflows, wrong clocks, tokens that are renewed all the time, and
`decant actor show` under faults. A machine that it switches off now loses its bookmark. Its checker noticed all 11 errors that were planted in the record of 31688.

| programs | seed | what | acknowledged | verdict |
| --- | --- | --- | --- | --- |
| 84df7a07 | 31687 | overlapping faults, releases and restores | 66,350 | **failed** (40) |
| | 31688 | single faults, with doors and TLS | 69,765 | **failed** (42) |
| | 31689 | troubles of etcd, partial cuts and a starved node | 75,107 | **failed** (39, 40, 42) |
| | 31690 | single faults, without doors | 56,315 | passed |
| | 31691 | large states and bursts | 48,612 | **failed** (42) |
| | 31692 | hangs, crashes and a worn store | 34,866 | passed |
| | 31693 | a salvage under load | 6,427 | passed |
| | 31694 | wrong clocks | 29,617 | passed |
| | 31695 | a full etcd, partial cuts, lossy links and quick moves | 41,341 | passed |
| 27b627d7 | 31696 | overlapping faults, releases and a restore | 42,600 | passed |
| | 31697 | single faults, hangs and aborts, with doors and TLS | 63,077 | passed |
| | 31698 | large states and bursts, without doors | 33,318 | passed |

The recorder's short cases held, and so did all 98 scripts that first showed the bugs of d22bcac. One case and one script failed at first, since they wrote two keys into `token.key` without the line `# end`
that it now needs. They held once they wrote it. Two runs of 70 s cut the power again and again, under load and in drains, and lost none of 66,010 turns. With its logs' syncs left out, the same script failed, as it must.

The lab drained one of four nodes, with 11,850 actors and 5,043 streams, in 9.3 s, and had no error in 1,035,817 messages and no reconnect. Before that, the whole of `drain-one.toml` was tried on
these cores, beside another run. Its drain took 86.7 s, and the run was stopped after 200 s with no verdict. The two rows that need 200 nodes were not checked.

36. **A starved node wasn't safe after 90 s.** It had 0.052 cores and 16,758 actors, which was more than its share. Three doors began to leave after 4 s, and were still there. Ten moves were called off because "the target doesn't answer",
    though only the source was slow, and one shard was fenced for 33 s. The drain ended within 2 s of the limit's end. Four more such drains, in young clusters, took 19 to 29 s. It has been [mended](bugs/a-starved-node-kept-its-doors.md).
37. **A login waited 4.15 s in `crowd:cancel`. The load was too slow.** That episode began 4 s after `restart_all`, while the clients were still dialling. All four processes of the load
    reported stalls for five seconds on end, and their clients connected in bursts, by process and not by node. Now the next episode waits while the load is stalled.
38. **A wild match went back at a starved node "though nothing was done". The check looks too narrow.** The node logged a panic and warned of the rewind, as promise 20 asks. The only such message still open
    was a plain client's, whose channel had been closed 4 s before. That it ran again from the node's queue is inferred. The checker allowed 1 s for that.
    Now it allows longer where no time is promised, and always asks for the warning.
39. **Silence was noticed after 6.0 s while a node was starved,** in one of 273 checks. That is what is left of 34.
40. **`decant actor show` reported a real-time actor's unsaved turns,** which a kill then took back, in four tries of four. 4813f3ce mended it, and at 27b627d7 all 1,312 states that were shown under faults lasted.
41. **An answer reached the next actor at the address of the one that had asked,** 121 times in the nine runs at 84df7a07. The recorder only counted that, and a tester of the operator's tools reported it.
    16c2fea3 mended it. The checker now refuses it, and at 27b627d7 none of 12,043 answers did so.
42. **Three failures were the recorder's own.** It took an ask that the TypeScript library had refused at once for one that was sent, as in 33. It blamed a clean stop for the rewind of the kill before it, which a client that
    had stopped reading heard late. Both records pass with that mended. And it ordered a drain before the nodes had noticed that etcd had room again, and was rightly refused. It now waits for that.

### A second reading of the checks for 37 and 38

The reader wrote neither. **Both old checks were wrong, and both new ones are as strict as the promises.** One had a mistake, which is mended.

- **37.** The old check laid the load's own stall to the cluster. No bound or wait is judged otherwise now. Only an episode that ends with no promise is made longer, by 10 s at most, and
  only while a process of the load misses its own clock, in which no answer of the cluster has a part. The price is that a slow cluster isn't timed during that stall either, when no clock of the load could be trusted.
- **38.** G20a allows a rewind that the node has warned of, and names no time within which a panic must have run. The old check failed such a rewind, and passed one with no warning, which G20a forbids.
  The new one needs both a panic and that match's warning. It allows more than 1 s only for a panic that was never acknowledged, within one stretch that promises no time.
- **The mistake.** The warning got other words in fab5a0cc, just before the check that looked for the old ones. So every rewind after a panic would have failed the audit, unless its node was harmed too. The check's tests
  passed, since they had their own copy of the words. f93d836b mended both. With the new words, a run of three drains (seed 1227898837) passed, and its clients heard of 24 rewinds after panics.

## A repeat at 94233ae

A tester who wrote none of the fixes repeated a part of the check. No run lost, repeated or reordered a message.

| run | seed | verdict |
| --- | --- | --- |
| The audit, 30 episodes at 1,600 messages a second | 2783676728 | passed, with 871,188 acknowledged |
| The recorder, with doors, kills, cuts, outages and a restore | 71004 | passed, with 115,092 turns |
| The recorder, with nodes that were starved or paused again and again | 71001, 71002, 71003 | **failed**, with 644,221 turns in all |
| A node with 0.03 cores drained, and its links were reset six times | 2287923805 | **failed**: not safe in 90 s, twice. Once it was declared dead, and 98 connections broke in all. |

In the recorder's failed runs, `on_away` came late or not at all while a node was starved (G15a). Of 16 absences that it flagged, 15 were of its own raw clients, which had timed out. One is unexplained:
a listener was away for 1.3 s just after its socket had left a paused node. One message counted as acknowledged and never ran, which the tester lays to the recorder: its ask had failed visibly, and the next flush succeeded.

The last run had no control, so we don't know whether the resets matter. We suspect that pings wait behind mail again once the mail that is put off has reached its bound. Mail may also be put off for 7.5 s,
while a new owner waits 5 s for attaches. The causes turned out to be [handshakes that took too long](bugs/a-starved-node-could-not-link-again.md) and [packets that waited in a door's move](bugs/away-while-a-door-moved.md).
The second suspicion was [a bug of its own](bugs/away-behind-late-mail.md).

## Against the frozen list, at 4636cde

Somebody who wrote none of the runtime checked [the list](../testing/audit/promises.md) again, on eight cores of a shared machine, often with several runs at once. Each seed was fresh, and these are all the runs.
None lost, repeated or reordered an acknowledged message, or showed two owners. The recorder gained HAProxy with both files of `deploy/haproxy`. Its checker noticed all 11 errors that were planted in the record of 47561.

| seed | what | acknowledged | verdict |
| --- | --- | --- | --- |
| 2071943365 | the standard audit, 104 episodes | 5,467,348 | passed |
| 47561 | the recorder, behind an HAProxy that ends TLS and is starved, paused and restarted | 35,443 | **failed** (43) |
| 47562 | overlapping faults, releases and restores | 58,215 | passed |
| 47563 | as 47561, with TLS passed through | 37,774 | passed |
| 47564 | single faults, with doors and TLS | 60,841 | **failed** (45) |
| 47565 | troubles of etcd, partial cuts and wrong clocks, mostly untimed | 68,907 | **failed** (45, 47) |
| 47566 | large states and bursts | 43,564 | passed |
| 47567 | hangs, crashes and a worn store | 30,209 | passed |
| 47568 | a salvage under load, with three disks lost | 8,222 | passed |
| 47569 | drains behind an HAProxy with no health checks | 16,728 | **failed** (46) |
| 47571 | single faults, without doors | 44,203 | passed |
| 47572 | a starved node | 18,721 | **failed**: 3 of 30 absences or returns were reported up to 1.5 s late, which is a known issue |
| 47573 | a full etcd, a long outage, partial cuts and quick moves, all timed | 49,441 | passed |
| 47574 | at 3f1e427d: overlapping faults, releases and a restore | 37,379 | passed |
| 47575 | at 3f1e427d: single faults and partial cuts, with doors and TLS | 61,176 | passed |
| 47576 | at 3f1e427d: hangs, crashes and a worn store | 33,287 | passed |

The audit's folder had 15 GB after 64 episodes, so its S3 server was told once to give back the space of deleted objects.

All 98 scripts that first showed the bugs of d22bcac held. One of them again needed the line `# end` in `token.key`. Two runs cut the power again and again, and lost none of 75,014 turns.
With its logs' syncs left out, that script failed, as it must. The recorder's earlier short cases held, and new ones reached rows that had never been checked:

- **A salvage's ranges (G9b).** Three salvages lost 348 acknowledged turns of 68 actors. Each lay in a named range, and after the named time.
- **Old tokens and a provider's keys (G13f, G13g).** All three libraries went through two rolls, with doors and without, with tokens that were too old to resume or whose key was withdrawn. None reconnected. Revoking the key then closed just its own.
- **S3 (G17a).** Three clusters collected garbage under the prefixes `p`, `p/inner` and `p2`, and five backups lay in and beside those and each other. All kept their turns. A fourth cluster under `p` was refused, which the script at first took for a start.
- **Halted actors in a backup (G14c).** They were halted in the restored cluster too. Once resumed they had their turns, and the letters that had waited ran once and in order. But see 44.

Not checked: the two rows that need 200 nodes, and a drain with 5,000 streams.

43. **After one stall of their path, the libraries are slow to leave a node that dies.** HAProxy was paused for 4 s, and 10 s later the client's node was switched off. An ask waited 7.1 to 7.2 s in each library,
    and 2.0 s without the pause. In 47561, after pauses of 15, 6 and 2 s, two clients waited 13.3 s. A library waits twice its slowest pong of the last 30 s before it asks the cluster, however many quick answers came since.
    The guarantees had come to allow that after repeated silences of the node, but not after one, and the frozen list doesn't allow it at all. 3389a99a mended [most of it](bugs/a-stall-slowed-the-next-failover.md).
44. **A backup warned of 10 of a node's 16 halted actors,** and didn't say that there were more. Since a306ff8d it counts them, which was not played here. The first form of that case also had running actors of a `REPLAY` kind that weren't deterministic. The backup replays
    those, so it warned of them, and they were halted after the restore. Such a game breaks an assumption, so the case now leaves them out.
45. **Two failures were the recorder's own.** A client that had stopped reading just before its node died noticed the break 7 s later, in a calm episode. And the C# library had refused an ask at once, on a closed channel,
    so the next flush rightly succeeded; the recorder took that ask for sent, as in 42. Neither complaint remains with that mended.
46. **With no health checks, 31 of 653 logins got `unavailable`,** from a node that was starting after its drain. The documents demand those checks, and with them none of 477 failed. Each drain still ended in about 7 s.
47. **All nodes stood still for 2.6 s, with no fault,** and an answer waited 2.85 s. In the same seconds etcd answered no node, and all shared one disk with other work. That the disk stalled is inferred.

## Against the frozen list, at d6dc2fb

Somebody who wrote none of the runtime checked [the list](../testing/audit/promises.md) again, on eight cores of a shared machine, with up to five runs at once. Each seed was fresh, and these are all the runs under load.
Except by a salvage, none lost, repeated or reordered an acknowledged message, and none showed two owners. In some runs the libraries renewed their tokens every few seconds.

| commit | seed | what | acknowledged | verdict |
| --- | --- | --- | --- | --- |
| d6dc2fb7 | 117726859 | the standard audit, 104 episodes | 5,420,090 | **failed** (48) |
| d6dc2fb7 | 56978 | the recorder: overlapping faults, releases and restores | 81,560 | passed |
| d6dc2fb7 | 56979 | single faults, with doors and TLS | 104,962 | passed |
| d6dc2fb7 | 56980 | single faults, without doors | 93,569 | passed |
| d6dc2fb7 | 56981 | large states and bursts | 65,444 | **failed** (49) |
| d6dc2fb7 | 56982 | hangs, crashes and a worn store | 43,288 | passed |
| d6dc2fb7 | 56983 | a salvage under load | 6,197 | passed |
| d6dc2fb7 | 122079 | behind an HAProxy that ends TLS, and is starved and paused | 34,193 | passed |
| d6dc2fb7 | 114055 | a restored and a full etcd, a long outage, partial cuts, quick moves and crashes | 47,961 | passed |
| d6dc2fb7 | 112036 | drains without doors, with tokens that are too old to resume | 7,599 | passed |
| d6dc2fb7 | 117951 | a salvage, with two disks lost | 7,156 | passed |
| d6dc2fb7 | 104622 | a salvage, with three disks lost | 8,772 | **failed** (51) |
| d6dc2fb7 | 104127 | wrong clocks | 39,350 | **failed** (50, 51) |
| d6dc2fb7 | 114346 | a starved node | 11,782 | passed |
| 9b7249a5 | 122145 | wrong clocks | 39,494 | **failed** (50) |
| 9b7249a5 | 131800 | overlapping faults, releases and a restore | 69,445 | passed |
| 9b7249a5 | 124025 | single faults and partial cuts, with doors and TLS | 70,078 | passed |
| 9b7249a5 | 111357 | single faults, storms and a restored etcd, without doors | 46,470 | passed |
| 9b7249a5 | 106621 | behind an HAProxy that passes TLS through | 37,854 | **failed** (51) |
| 839a5370 | 2187691908 | the audit, 18 episodes | 583,190 | passed |
| 839a5370 | 116175 | the recorder: overlapping faults, releases and a restore | 58,609 | **failed** (51) |
| 839a5370 | 103765 | a salvage | 5,924 | passed |
| d4db379a | 129610 | large states and bursts | 48,207 | **failed** (51) |
| d4db379a | 126124 | wrong clocks | 29,500 | **failed** (50) |

The recorder's checker noticed all 11 errors that were planted in the record of 56982. The audit's S3 server was told once, after 67 episodes, to give back the space of deleted objects.

Of the 98 scripts that first showed the bugs of d22bcac, 97 held at d6dc2fb7. The other stopped with an error, and held with the line `# end` in `token.key`, as before. Two runs cut the power again and again, and lost none of
68,001 turns. With its logs' syncs left out, that script failed, as it must. The recorder's short cases held. In one, a node with 14,001 awake actors and 5,000 plain connections drained in 4.4 s, and each connection went on.
In another, a backup named 30 of 60 halted actors and counted the rest, so 44 is mended.

Four known issues were played on real processes, and showed at the first three commits. A sold lot came back as an open one after a move, since its `untagged` variants looked alike. An actor gave no answer for 15 s, when the target
of its move died in an outage. A timer of 40 s fired within 10 s, when all nodes restarted with their clocks a minute ahead. And a drain without doors closed a plain client. The first three held without their triggers.

48. **A starved node gave no status for 10 s.** With 0.046 cores it began to empty itself after 25.4 s, and the audit, which asks from 25 s on, got no answer. It kept its id and its connections. The same episode passed once at 839a5370, which shows no mend.
49. **An answer waited 2.3 s, where the recorder allows 2.** Its actor saves 2.5 MB after each turn, and ran turns throughout, while other runs filled the cores. The episode's backup and drain had ended. That this was overload is inferred.
50. **Timers fired early by the client's clock, when their actor came to a node whose clock was ahead.** With up to three wrong clocks of five, 6 of 1,414 timers of 3 s were early, by up to 1.7 s. d7f8bdc4 mended the larger part: after it 2 of 1,374 were
    early, by 0.2 s. What is left is a node that is under a second ahead. One move to a node that is 0.9 s ahead fires such a timer after 2.1 s, in 5 of 6 tries at the later commits. With 0 or 2.5 s it is on time.
    At d4db379a 2 of 1,008 were early, by 0.2 s.
51. **Five failures were the recorder's own.** In 104127 its tokens lasted 200 s, so a node whose clock was 30 minutes ahead denied 236 joins. In 104622 it couldn't look up the id of an actor that the salvage had lost altogether, so 4 of 19 lost answers
    weren't compared with the named ranges. In 106621 the TypeScript library refused four asks at once on a channel that the actor had ended, and they never ran; its code for that is `left`, which misleads. In 116175 four asks that had run
    [failed as `ended`](bugs/an-ask-that-ran-got-its-channels-error.md) when the game closed their channels, which is new and right. So did 25 in 129610.

At 3f011b9, with clients that keep joining on old connections, seed 3998122338 passed 21 episodes. Seed 128248914, without doors, failed once with a wait of 5.33 s where 5 s are promised, while a build shared its cores.
It passed when it was run alone, with 3.58 s. That the build was the cause is not proven.

## Against the frozen list, at 2498c29

Somebody who wrote none of the runtime checked [the list](../testing/audit/promises.md) again, on eight cores of a shared machine, with up to five runs at once. The disks were in memory.
Each seed was fresh, and these are all the runs under load. Except by a salvage, none lost, repeated or reordered an acknowledged message, and none showed two owners.

| commit | seed | what | turns | verdict |
| --- | --- | --- | --- | --- |
| 2498c29c | 897894382 | the standard audit, 104 episodes | 7,354,194 | **failed** (52, 53) |
| 2498c29c | 151697 | the recorder: overlapping faults, releases and a restore | 109,576 | passed |
| 2498c29c | 955073 | single faults and partial cuts, with doors and TLS | 100,063 | passed |
| 2498c29c | 497370 | hangs, crashes and a worn store | 58,650 | passed |
| 2498c29c | 955434 | large states and bursts | 77,269 | passed |
| 2498c29c | 203198 | behind an HAProxy that is starved or frozen, also during drains | 65,329 | passed |
| 2498c29c | 653485 | wrong clocks | 60,096 | passed |
| 2498c29c | 648104 | a salvage, with three disks lost | 17,299 | **failed** (56) |
| 2498c29c | 288464 | five of twenty nodes starved; two emptied themselves at once | 39,997 | passed |
| 2498c29c | 204011 | a starved node | 24,274 | passed |
| 2498c29c | 185381 | a restored and a full etcd, a long outage, partial cuts and quick moves | 97,195 | passed |
| 2498c29c | 492056 | drains without doors, with tokens that are too old to resume | 14,868 | passed |
| 8fe953ad | 952831 | overlapping faults, releases, outages of the store and a restore | 74,351 | passed |
| 8fe953ad | 895625 | wrong clocks | 59,946 | passed |
| 8fe953ad | 829811301 | the audit, 24 episodes | 1,188,762 | passed |

The recorder's raw clients now speak `again`, `joining` and `repeat`. Its checker knows the three things of finding 51, and also demands that a message which a library refuses never runs. It noticed all 11 errors that were planted in the record of 151697.

Of the 98 scripts that first showed the bugs of d22bcac, 96 held, one of them with the line `# end` in `token.key`, as before. The other two are findings 54 and 55. One run cut the power 14 times, and lost none of 31,445 turns.
The recorder's short cases held, so 50 is mended. In one, a node with 13,910 awake actors and 5,000 plain connections drained in 4.0 s. The four known issues that were played at d6dc2fb7 all showed again.

The lab ran `fleet-200.toml` three times and `rolling-50.toml` once at 2498c29c, on the whole machine. All four passed, with no reconnect. The first three had waits of 17, 56 and 39 s, and the last of 1.2 s.
One more run, with seed 13524, had 200 nodes and 1,000,000 actors on the eight cores, and 4,500 streams. Five nodes drained, one was killed and lost its disk, the directory was down for 6 s, and one node was paused for as long.
It had no error in 80,484 messages, and its longest wait was 2.3 s. Only clients of the two harmed nodes resumed.

52. **A starved node again gave no status for 10 s,** as in 48. It had 0.041 cores, and its log shows that it had just begun to empty itself.
53. **One of six nodes emptied itself, though all were starved alike.** Each had 0.214 cores. That node's syncs took 52 ms against its neighbours' 2, which on a disk in memory can only be its lack of CPU time.
    It was well again after 30 s, and kept its id and its connections. This showed once. Its [likely cause](bugs/one-of-six-starved-nodes-emptied-itself.md) is mended.
54. **A starved node was declared dead, and 107 clients resumed.** It had gone from full speed to 0.019 cores 2.6 s before, and nothing was lost. Two more runs with that quota passed. At d6dc2fb7 the same case gave the node 0.042 cores.
    We infer that it was silent for 1.5 s before any slow pong had earned it patience. The guarantees allow that, and the frozen list doesn't.
55. **`directory recover` refused an old case, in which all nodes die together with etcd.** That is [the cost of a fix](bugs/a-node-that-died-with-etcd-was-believed.md). The case holds if the command names them with `--without`, and also if the nodes outlive etcd by 5 s.
56. **Four messages seemed to run twice after a salvage. The recorder was wrong.** The salvage had taken back the end of an actor's life, so the game archived that life twice, and both copies begin with the very same turns.
    The checker allowed that for letters only. It now does for messages too, if the turn has the same hash and is older than the loss, and the record then passes.

## Against the frozen list, at 4a73974

After the last fixes, somebody who wrote none of the runtime repeated a part of that check, on eight cores of a shared machine, with up to six runs at once. The cores were nearly full, and the disks were in memory.
The audit and the recorder had fresh seeds. These are all the runs, and none was repeated. Except by a salvage, none lost, repeated or reordered an acknowledged message, and none showed two owners.

| seed | what | turns | verdict |
| --- | --- | --- | --- |
| 88973498 | the audit, 55 episodes | 3,073,853 | passed |
| 331891888 | the audit, `starved:all` | 291,660 | passed |
| 439252 | the recorder: overlapping faults, releases and a restore | 106,373 | passed |
| 117194 | single faults and partial cuts, with doors and TLS | 98,697 | passed |
| 700704 | hangs, crashes and a worn store | 59,980 | **failed** (57) |
| 488286 | large states and bursts | 80,488 | passed |
| 200315 | behind an HAProxy that is starved or paused | 57,833 | passed |
| 651050 | wrong clocks | 59,764 | passed |
| 511654 | a salvage | 16,108 | passed |

Of the 98 scripts that first showed the bugs of d22bcac, 97 held, and the other is finding 58. One had the line `# end` in `token.key`, as before, and that of finding 55 named its nodes with `--without`.
The latter now proves little: a second reader saw that its first `directory recover` succeeds, so that nothing is interrupted. A form that does interrupt it held once, at 2498c29c.
One run cut the power 18 times, and lost none of 33,325 turns. The recorder's two sets of short cases held, with the seeds 239821 and 941786.

No node emptied itself in `starved:all`. Finding 53 had shown in only one run of four, so that doesn't prove its fix. `starved:calm`, which gave findings 48 and 52, was not played.
Nor were the runs with 200 nodes or 5,000 streams, or the four known issues that were played before.

**Large replayed states break promise 8.** In [three runs of `heavy-state.toml`](cost-of-the-fixes.md) at 92e7962b, with 11,500 actors a node and states of up to 48 MB, players waited 6.9 to 8.0 s after a kill.
That breaks G8a. The drains took 6.6 to 12.5 s, well within B10 and G10a. But players waited 3 to 6 s in them, where they had waited 30 ms at d22bcac. No row bounds the delay of every drain.
The 2 s of B15 are for a room of 4 MB, those of B13 for stale routes, and those of G12c for the neighbours of a slow actor. These runs measured none of the three, so the rows only mention them.

57. **An actor heard 3 s late that a client was back, because one of its turns hung.** The run had sent it a message that never ends, and it ran nothing for 5.2 s, until that turn was abandoned.
    `on_back` ran then. The client's five other actors heard of the return at once. An actor runs one turn at a time, so this is no bug of the runtime, but the recorder makes no exception for it, and was not changed.
58. **A starved node was again declared dead, and 107 clients resumed,** as in 54. It had 0.021 cores, and nothing was lost. That case has now failed in two of its last four runs.

## After patches and flow control

Somebody who wrote none of the runtime repeated a part of the check, with fresh seeds, on a shared machine of 32 cores with the disks in memory. *Load* is that machine's load average, so most runs were short of CPU time.
The audit sent 900 messages a second, with 4,000 actors a node, or 12,000 for seed 730147. The recorder's game was ported to `#[data]`, and gained shared collections under a digest. The recorder gained deletions and a front,
and its checker noticed all 11 planted errors. *Early* is a merge of the work on states, effects and deletion from just before 437c128d. Flow control is in ee322432 and later.

These are all the runs. Except by a salvage or with all disks rolled back by 1 s, none lost, repeated or reordered an acknowledged message, and none showed two owners.

| commit | seed | what | turns | load | verdict |
| --- | --- | --- | --- | --- | --- |
| early | 287262 | the audit | | 157 to 168 | **crashed** (59) |
| early | 326143 | the audit, 29 episodes | 631,556 | 57 to 128 | **failed** (60) |
| early | 723451 | the recorder: overlapping faults, bad disks, deletions, a restore | 80,614 | 57 to 104 | **failed** (65) |
| early | 352451 | releases, hangs, aborts, a worn store | 63,630 | 92 to 128 | **failed**: two `on_away` were 1 s late, and ran just as hung turns were abandoned, as in 57 |
| 437c128d | 320311 | the recorder, started before its game was built | | 100 to 128 | **void** |
| 437c128d | 585063 | 40 drains, which repeated 0 of 1,026 effects. At b810d9e1, 50 had repeated 129 of 1,135 | 56,730 | 107 to 166 | passed |
| 437c128d | 270657 | drains and moves, which repeated 0 of 17,445 effects | 51,900 | 118 to 143 | passed |
| 437c128d | 812040 | a front with TLS: drains, kills, forwarders | 67,802 | 103 to 166 | passed |
| 437c128d | 633527 | the audit, 35 episodes | 1,525,933 | 68 to 166 | **failed** (61, 62) |
| ee322432 | 360247 | the recorder: single faults and handovers | 88,995 | 85 to 132 | passed |
| ee322432 | 341804 | large states and bursts | 73,750 | 85 to 132 | passed |
| ee322432 | 988790 | the audit | | 125 to 132 | **crashed** (59) |
| ee322432 | 546903 | the audit, 18 episodes | 404,777 | 63 to 89 | **failed** (61) |
| 5000f282 | 730147 | the audit, 21 episodes | 486,074 | 26 to 86 | passed |
| 5000f282 | 276509 | the audit, which stopped at its 8th episode of 18 | 465,427 | 60 to 86 | **failed** (61, 62, 63) |
| 5000f282 | 132299 | the recorder: overlapping faults, bad disks, deletions, a restore | 106,712 | 60 to 86 | passed |
| 5000f282 | 583847 | wrong clocks | 38,034 | 60 to 86 | **failed** (64) |
| 5000f282 | 675261 | 30 drains, which repeated 0 of 18,095 effects | 77,072 | 19 to 81 | passed |
| 5000f282 | 903823 | a front's forwarders, and deletions | 55,846 | 16 to 76 | passed |
| 5000f282 | 847951 | a salvage | 14,192 | 14 to 36 | passed |
| 5000f282 | 162768 | long faults, with sessions of 3 s | 31,620 | 14 to 47 | passed |
| db7b69d8 | 138813 | the audit, 9 episodes | 182,897 | 30 to 41 | passed |
| db7b69d8 | 214834 | the recorder: overlapping faults and a restore | 72,188 | 30 to 41 | passed |
| 1feb650b | 490565 | overlapping faults and drains | 51,133 | 19 to 40 | passed |
| 1feb650b | 730163 | the audit, 5 episodes | 63,836 | 25 to 40 | passed |
| 1feb650b | 315355 | the audit, 6 episodes that 276509 had not reached, three of them those of finding 62 | 141,890 | 17 to 32 | passed |

Three cases were played early and at 5000f282, at loads of 34 to 104.

- **A hot room** (136164, 920172, 241152). Four players were silent for 30 s under 5,000 broadcasts a second. None was closed, and none had a gap. The first run ended before they had caught up,
  so the others waited longer: it takes up to some 25 s. A drain and the loss of their node left no gap either.
- **Values** (542002, 934247). No value changed later, a 64-bit id came back exact in TypeScript, and all of ten answers of 1 MB arrived.
- **Old disks** (826715, 793247). With two of four disks rolled back, all answers were right. With all four, copies of 3 and 8 s stopped every actor. Copies of 1 s took 80 of 100 counters back, as the guarantees allow.

59. **The audit crashed after its first episode.** It read the count of exports, which went with replay. It is mended.
60. **A roll with no fault ran an effect of 100 ms twice, and its result came after 5.1 s.** The effect had ended as its shard left, and the result was dropped as stray mail. 5000f282 mends that.
    The recorder never showed it, before or after, so its runs don't prove the fix.
61. **A room with 4 MB in a `Vec` no longer keeps up with 5,000 messages a second.** `backlog:saved` waited 4.8, 8.5 and 5.0 s, where 2 s are allowed. With a `List` it was 0.5 s in the first two of those runs.
    Each turn now compares a standard collection whole. That is a known issue, and the episode is unchanged, so a standard run of the audit fails.
62. **Seven waits were over their bounds.** Five were logins, of 2.1 to 4.3 s where 2 s are allowed. Four of those came as the machine's load was highest, in a run whose own clients stalled for up to 3.2 s. The fifth was in `mob:hangs`.
    The verdict doesn't list the other two, but `deadline:missed` took 5.04 s. We take them all for the machine's, and have not shown that.
63. **A canary got more than its share, and the cluster was not settled after 60 s.** In `change:renamed_field` the only newer node had 0.189 of the keys, where its share was 0.167. No move was under way, no problem was named, and all actors answered.
    It had declined one offer twice. We guess that a repeated offer overshot, and that a newer node gives nothing back to older ones. The episode passed in its other run. This is open.
64. **The recorder's C# program printed nothing in a whole run,** not even a status or a timeout, so its 26 joins count as stuck. It didn't crash, and 967 further starts all worked. We can't say whether Mono or the library hung. This is open.
65. **A message seemed acknowledged, and had not run. The recorder was wrong.** TypeScript had refused the `ask` at once, since its actor had just ended, and so `leave` succeeded. The recorder took that for an ack of the refused message.
    We read this from the error's scope and the library's code. Its TypeScript driver now reports such an ask as unsent, as its Rust driver always did.

## After groups of turns, relays and calls

Somebody who wrote none of the runtime repeated a part of the check, with fresh seeds, on a shared machine of 32 cores with the disks in memory. The audit gained `stop:in_order` and the `services:` episodes,
which use calls, jobs, exports, imports and skipping ticks during other episodes. Their checks notice 13 planted errors. The recorder gained zones that are lost or cut off, a live node whose machine refuses dials, and stops in order that meet
a fault. Its releases now differ only in their number, and its own planted errors were not tried again.

These are all the runs, and none was repeated. Except by a salvage, none lost, repeated or reordered an acknowledged message, and none showed two owners. The standard audit was **not** played in full, for lack of time:
the last run has a standard draw of 24 episodes, and 34 of the other 91, none of them with starved nodes or a mob. Only that run had the full load and 12,000 actors a node.

| commit | seed | what | nodes | turns | load | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 0a01534e | 3694658646 | the audit, 5 episodes | 6 | 226,515 | about 65 | passed |
| | 611050 | the recorder: zones, refused dials, overlapping faults, a stop in order, a restore | 6 | 110,347 | about 65 | passed |
| | 3536172356 | the audit, 12 episodes, with relays | 18 | 900,965 | 45 to 151 | **failed** (66) |
| | 80602 | the recorder | 68 | | about 40 | **void**: its own script crashed in the fifth episode, as it set up a network |
| | 254360 | the recorder, with relays and links on demand: zones, single faults, stops in order, a restore | 68 | 75,631 | 36 to 62 | passed |
| | 178262 | the recorder, with TLS: large states, bursts with panics, hangs, aborts, a restore | 5 | 137,788 | 28 to 59 | passed |
| | 136818 | the recorder, without doors: old disks, a lost etcd, long faults, a restore | 6 | 198,375 | about 26 | **failed** (67) |
| | 253587566 | the audit, 17 episodes | 6 | 946,448 | 19 to 26 | passed |
| 266f9517 | 1061909808 | the audit, 58 episodes | 6 | 3,414,933 | 19 to 48 | **failed** (68) |

The `services:` episodes made 10,323 calls and 73 jobs. `backlog:saved` waited 0.33 s in both of its runs, so finding 61 is mended. `change:renamed_field` of finding 63 passed twice, but it had shown that in only one run of two.

66. **A message waited 5.16 s after a death, where 5 s are allowed.** The recovery had begun after 2.1 s. The machine's load was near its highest, and that run's own clients stalled for up to 2.2 s. We take it for the machine's, and have not shown that.
67. **A node didn't exit within 92 s of SIGTERM. The recorder was wrong.** Its release had killed three nodes in mid-drain, and started them again without an `uncordon`. They came back cordoned, as the runbook says,
    so the next had no room, and said so. All other checks of that run held.
68. **Letters ran 13.6 s after their receiver had gone on, where 5 s are allowed.** In `damage:packs` the receiver's node had died while half of the objects were spoiled. Letters from three nodes ran within about 3.5 s of its return.
    Those from the fourth ran after 6.7, 9.8 and 13.6 s, each once and in order. The run's clients never stalled for a second, so we don't blame the machine. We guess at the pace of 160 resends a second,
    which the guarantees allow for if over 640 senders wait, but nobody counted the senders. Now [an actor that goes on calls for its letters](bugs/letters-waited-for-an-actor-that-had-gone-on.md).

## After threads and views

Somebody who wrote none of the runtime repeated the audit and the recorder, with fresh seeds, on a shared machine of 32 cores with the disks in memory. All 202 episodes were played at 30696137, and again at cc82aa47,
divided among runs side by side. 0f80fe01 adds a change to the log's batches and the wings, and had only 12 of them. Nodes had `cores = 4`. The audit sent 900 messages a second, with 3,000 actors a node. Seeds 481781 and 126579 had the full load, and 116391 the full rate.

So light a load needs only one thread for sockets. So *threads* is 4 where `least_socket_threads` was, and *random* where a patched build drew their number about three times a second, which also lends and recalls the gateway.
The recorder gained views with a digest, and groups that change every 50 turns. Its JSON and Rust clients mirrored them, and from seed 64648 on TypeScript and C# did too. That run also had `compress_log`.
Its checker noticed all 13 planted errors, two of them in mirrors.

These are all the runs. Except by a salvage, none lost, repeated or reordered an acknowledged message, and none showed two owners or a wrong mirror. The *stopped* ones were ended to free the machine, and have no verdict.

| commit | seed | what | threads | turns | load | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 30696137 | 658543 | the recorder: kill, drain, moves, pause, kill in drain, term | random | 38,168 | 96 to 135 | passed |
| 30696137 | 710930 | the audit, 17 episodes, with `damage:packs` | default | 555,250 | 95 to 151 | **failed** (69) |
| 30696137 | 837866 | the audit, 17 episodes | random | 471,690 | 96 to 151 | **failed** (69) |
| 30696137 | 470763 | the audit, 17 episodes | default | 478,775 | 95 to 151 | **failed** (69) |
| 30696137 | 270193 | the audit, 17 episodes | random | 608,994 | 95 to 158 | **failed** (69) |
| 30696137 | 344013 | the recorder: storm, phase, twice, release, release deaths, bad return, restart all, etcd lost | random | 91,303 | 95 to 143 | passed |
| 30696137 | 746834 | the audit, 17 episodes | default | 609,076 | 95 to 200 | **failed** (69) |
| 30696137 | 879020 | the audit, 17 episodes | random | 731,336 | 100 to 200 | **failed** (69) |
| 30696137 | 452545 | the audit, 17 episodes | default | 463,732 | 100 to 200 | **failed** (69) |
| 30696137 | 436318 | the recorder: kill, pause, cut, kill in drain, after drain, drain, outage, term, moves | random | 86,183 | 118 to 200 | passed |
| 30696137 | 487695 | the audit, 17 episodes | random | 464,280 | 147 to 200 | **failed** (69) |
| 30696137 | 184178 | the recorder: storm, drain, phase, twice, moves, kill, backup | random | 78,597 | 150 to 181 | passed |
| 30696137 | 611966 | the audit, 17 episodes | default | 451,616 | 146 to 176 | **failed** (69) |
| 30696137 | 133314 | the audit, 17 episodes | random | 642,383 | 146 to 176 | **failed** (69, 70) |
| 30696137 | 39061 | the recorder: old in turn, bad alone, pause all, safe then two, roll | random | 87,185 | 146 to 176 | passed |
| 30696137 | 28412 | the audit, 16 episodes | default | 583,338 | 105 to 176 | passed |
| 30696137 | 520248 | the audit, 16 episodes | random | 764,113 | 96 to 176 | passed |
| 54fb3577 | 84799 | the recorder: kill, pause, cut, kill in drain, kill in drain cut, after drain, drain, cancel, outage, moves, door outage, term | random | 101,140 | 96 to 173 | passed |
| 54fb3577 | 64648 | the recorder: kill, drain, moves, cancel, kill in drain, term, phase | random | 57,423 | 105 to 173 | passed |
| 54fb3577 | 828836 | the audit, 17 episodes, with `damage:packs` | default | 744,460 | 96 to 281 | passed |
| 54fb3577 | 967962 | the audit, 17 episodes | random | 629,768 | 96 to 220 | passed |
| 54fb3577 | 481584 | the audit | default |  | 96 to 207 | stopped |
| 54fb3577 | 481781 | the audit, 6 episodes, with `damage:packs` | default | 721,163 | 96 to 207 | passed |
| 54fb3577 | 19668 | the audit | random |  | 97 to 207 | stopped |
| 54fb3577 | 970128 | the recorder: starved of, shrink, pause all | random | 60,349 | 130 to 207 | passed |
| 54fb3577 | 591311 | the recorder: hang, barred, abort, unreadable, store away | random |  | 202 to 206 | stopped |
| 54fb3577 | 538960 | the recorder: hang, barred, abort, unreadable, store away | random | 69,697 | 165 to 355 | **failed** (71) |
| 39469ce2 | 890706 | the audit, 17 episodes, with `damage:packs` | random | 728,415 | 115 to 422 | **failed** (69) |
| 39469ce2 | 9171 | the recorder: drain, cancel, moves, roll | random | 50,831 | 115 to 358 | **failed** (69) |
| 39469ce2 | 33507 | the audit, 17 episodes | random | 851,825 | 119 to 422 | **failed** (73) |
| 39469ce2 | 683344 | the audit, 17 episodes | random | 696,057 | 119 to 422 | **failed** (69) |
| 39469ce2 | 828087 | the audit, 17 episodes | random | 1,120,140 | 127 to 422 | passed |
| 39469ce2 | 301396 | the audit | random |  | 142 to 422 | stopped |
| 39469ce2 | 791444 | the audit, 17 episodes | random | 727,555 | 142 to 422 | passed |
| 39469ce2 | 842891 | the recorder: long dead, long | random | 60,061 | 351 to 422 | passed |
| 39469ce2 | 48116 | the recorder: storm, phase, twice, release, release deaths, bad return, restart all, etcd lost | random |  | 312 to 362 | stopped |
| 39469ce2 | 424827 | the audit | random |  | 312 to 323 | stopped |
| 39469ce2 | 31310 | the audit | random |  | 312 to 314 | stopped |
| 39469ce2 | 116391 | the audit, 6 episodes | default | 133,767 | 57 to 112 | passed |
| cc82aa47 | 265038 | the recorder: kill, pause, cut, kill in drain, kill in drain cut, after drain, drain, cancel, outage, moves, door outage, term | 4 | 68,858 | 65 to 181 | **failed** (72) |
| cc82aa47 | 531166 | the recorder: drain, cancel, moves, roll | default | 50,402 | 65 to 181 | **failed** (69) |
| cc82aa47 | 594519 | the audit, 34 episodes, with `damage:packs` | default | 1,512,292 | 65 to 234 | **failed** (69) |
| cc82aa47 | 728648 | the audit, 34 episodes | 4 | 1,757,082 | 28 to 234 | **failed** (74) |
| cc82aa47 | 554706 | the audit, 34 episodes | default | 1,553,364 | 28 to 234 | **failed** (75) |
| cc82aa47 | 973137 | the audit, 34 episodes | 4 | 1,220,736 | 72 to 234 | **failed** (73) |
| cc82aa47 | 568567 | the audit, 33 episodes | default | 1,345,463 | 87 to 234 | **failed** (69) |
| cc82aa47 | 508839 | the audit, 33 episodes | 4 | 1,225,109 | 103 to 234 | passed |
| cc82aa47 | 94269 | the recorder: kill, pause, cut, kill in drain, after drain, drain, outage, term, moves | default | 59,333 | 174 to 212 | **failed** (72) |
| cc82aa47 | 864973 | the recorder: storm, phase, twice, release, release deaths, bad return, restart all, etcd lost | 4 | 75,883 | 174 to 212 | passed |
| cc82aa47 | 286298 | the recorder: old in turn, bad alone, pause all, safe then two, roll | default | 81,257 | 180 to 234 | passed |
| cc82aa47 | 451111 | the recorder: storm, drain, phase, twice, moves, kill, backup | 4 | 72,499 | 132 to 234 | **failed** (73) |
| 0f80fe01 | 558657 | the audit | 4 |  | 122 to 122 | stopped |
| 0f80fe01 | 779181 | the recorder: kill, pause, cut, kill in drain, kill in drain cut, after drain, drain, cancel, outage, moves, door outage, term | 4 |  | 122 to 122 | stopped |
| 0f80fe01 | 190264 | the audit, 4 episodes | 4 | 26,224 | 31 to 47 | passed |
| 0f80fe01 | 126579 | the audit, 11 episodes, with `damage:packs` | 4 | 514,414 | 29 to 41 | **failed** (76) |
| 0f80fe01 | 312059 | the recorder: drain, phase, moves, kill | 4 | 63,794 | 18 to 34 | passed |

`damage:packs` kept its bounds in every run, two of them at the full load, so finding 68 has not shown again.

69. **Many waits were over their bounds, mostly while the checker's own clients were starved.** Those that the verdicts list were up to 9.2 s where 2 s are allowed, and up to 8.1 s where 5 s are. We traced some 25, and in nearly all the client's process stalled
    as it dialled. The verdict now says for how long. From seed 28412 on, the audit's clients ran at a higher priority than its nodes, and each run had a scheduling group of its own. Four waits of that sort were then late, by up to 0.3 s.
    In 9171 and 531166 the recorder's silent client came back late by its own record, and was reported so. None of this shows that the bounds hold on a quiet machine.
70. **`damage:both_indexes` saw no problem in the status. The audit was wrong.** A crashed node's recovery had read its index after 0.1 s, before that was spoiled. So `damage:one_index` could pass untested, too.
    Both now freeze the node, spoil the index, and then kill it. A second reader found this, and the priority of 69, as strict as before.
71. **A join was closed as `expired`,** just after its actor's node had died with half of the objects hidden. That fits [a join in doubt](../clients/README.md#joins-in-doubt) at a halted actor, for which the recorder
    makes no exception. Its Rust driver keeps no reason, so that is not proved. The join never ran.
72. **Three messages seemed acknowledged, and had not run. The recorder was wrong,** as in 65, but for C#. The record shows that each was asked after its channel had closed, and failed at once. The driver took the next `Flush` for its ack. It now reports them as unsent.
73. **Busy actors fell far behind on a contended machine.** `backlog` waited 7.9 and 14.4 s where 2 s are allowed, and the recorder's bursts up to 15.3 s, with one late absence. All three had four threads, always or at times,
    and came after 39469ce2, by which such a node leaves all turns to its workers. Those have a lower priority, and the clients had a higher one. At loads under 50, `backlog` took 0.32 to 0.42 s four times with four threads, and the bursts 0.27 s.
    With the default threads it took 0.5 to 1.1 s, at loads of 57 and more. We have not separated the commit from the load. This is open.
74. **A client waited 12.1 s after its node was switched off.** The cluster had just started, and the node was declared dead only after 6.7 s, as one with slow pongs may be. It was back under its name 0.2 s later.
    The client's next probe got `alive`, and it waited 3 s more. The guarantees allow each step in an overload. But a probe names only the node, so a quick restart hides a death from it.
75. **A plain client gave up after 8 s of silence,** in `starved:drain`. Its node had 0.056 cores, and was safe after 47.5 s. The known issues on starved nodes don't name this. This is open.
76. **An effect's result came 5.01 s after a death, on a quiet machine.** In `sockets:kill_source` its actor had moved away just before the node died. The new owner waited [its full 5 s](effects-in-moves.md) for the result,
    although that node was declared dead after 1.6 s. It then ran the effect with the same key, and the result came once. That wait should end with the death. It is now a known issue.

## After credit on links and interims

Somebody who wrote none of the runtime repeated the audit and the recorder, with fresh seeds, on a shared machine of 32 cores with the disks in memory. 198 of the 202 episodes were played at 7644d84b or a1ac281f, and all 202 at 3d5ad915,
divided among runs side by side. 7c0e3da5 adds one fix to [interims](interims.md), and had only the last three runs. Nodes had `cores = 4`, and were built without link-time optimization.
The audit sent 900 messages a second, with 3,000 actors a node, unless its row says *full load*. *Threads* is `least_socket_threads`, and *load* is the machine's at a run's start and end.

The recorder was ported anew from its first version, with views for its JSON and Rust clients. So it lacked what later rounds had added: fronts, zones, deletions, digests of states, and mirrors in TypeScript and C#. Its checker noticed all 12 planted errors.
From seed 922857 on, each run's scheduling group had a higher priority than the machine's other work.

These are all the runs. Except by a salvage, none lost, repeated or reordered an acknowledged message, and none showed two owners, a wrong answer or a wrong mirror. No check was changed, and no seed was run again.

| commit | seed | what | threads | turns | load | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 7644d84b | 616600 | the audit, 11 episodes | default | 720,681 | 122 to 239 | **failed** (69, 73, 75) |
| 7644d84b | 981094 | the recorder: pause, cut, after drain, outage, term, moves, drain, kill, kill in drain | default | 50,151 | 122 to 168 | passed |
| 7644d84b | 292797 | the recorder: release, twice, storm, etcd lost, stop all, phase, release deaths | default | 118,595 | 114 to 208 | passed |
| 7644d84b | 473039 | the audit, 15 episodes | 4 | 959,769 | 114 to 215 | **failed** (69) |
| 7644d84b | 684772 | the audit, 12 episodes | 4 | 707,495 | 114 to 223 | **failed** (69, 77) |
| 7644d84b | 981420 | the audit, 15 episodes | default | 718,714 | 114 to 209 | **failed** (69) |
| 7644d84b | 166860 | the recorder, bursts: storm, drain, moves, kill, phase, twice, backup | 4 | 71,335 | 208 to 263 | passed |
| 7644d84b | 922857 | the audit, 10 episodes, all `backlog` | default | 79,078 | 213 to 271 | **failed** (78) |
| 7644d84b | 246045 | the audit, 10 episodes, all `backlog` | 4 | 77,437 | 230 to 271 | passed |
| 7644d84b | 596667 | the recorder, no doors: kill in drain, drain, after drain, kill, kill in drain cut, pause, outage, cut, term | default | 61,128 | 215 to 263 | passed |
| 7644d84b | 941841 | the audit, 15 episodes | default | 508,203 | 223 to 232 | passed |
| 7644d84b | 649222 | the audit, 15 episodes | default | 554,897 | 209 to 242 | passed |
| 7644d84b | 742098 | the audit, 15 episodes | 4 | 509,570 | 215 to 298 | **failed** (79) |
| 7644d84b | 708390 | the recorder: safe then two, bad alone, pause all, old in turn, roll | default | 64,803 | 215 to 219 | passed |
| 7644d84b | 728027 | the recorder: barred, abort, store away, unreadable, hang, copy | default | 55,111 | 219 to 244 | **failed** (71) |
| 7644d84b | 805946 | the audit, 14 episodes | default | 405,534 | 126 to 232 | passed |
| 7644d84b | 794721 | the audit, 14 episodes | default | 372,177 | 110 to 242 | passed |
| 7644d84b | 237732 | the audit, 14 episodes | 4 | 416,774 | 110 to 298 | passed |
| 7644d84b | 531234 | the recorder: starved of, pause all, shrink | default | 64,098 | 102 to 244 | passed |
| a1ac281f | 311529 | the audit, 14 episodes | default | 280,634 | 120 to 126 | passed |
| a1ac281f | 815246 | the audit, 14 episodes | default | 443,781 | 84 to 110 | passed |
| a1ac281f | 154120 | the recorder: long dead, long | default | 65,848 | 95 to 102 | passed |
| a1ac281f | 828897 | the audit, 14 episodes | default | 381,118 | 67 to 110 | passed |
| a1ac281f | 612658 | the audit, 14 episodes | 4 | 387,310 | 61 to 120 | passed |
| a1ac281f | 38282 | the recorder: salvage, drain | default | 19,718 | 71 to 95 | passed |
| a1ac281f | 940822 | the audit, 14 episodes | 4 | 415,781 | 81 to 84 | passed |
| a1ac281f | 260606 | the recorder, bursts: moves, kill, storm, twice, phase, drain, backup | 4 | 79,468 | 55 to 78 | passed |
| a1ac281f | 284807 | the audit, 13 episodes, no doors, slow ledgers | default | 260,769 | 55 to 81 | **failed** (80) |
| a1ac281f | 426952 | the recorder: hang, unreadable | default | 65,274 | 55 to 79 | **failed** (57, 71) |
| a1ac281f | 213033 | the recorder, no doors: cancel, kill in drain, term, drain, outage, cut, kill | default | 73,554 | 51 to 79 | passed |
| a1ac281f | 465877 | the recorder, bursts: kill, drain, moves, hang | 4 | 120,159 | 55 to 78 | passed |
| 3d5ad915 | 242876 | the audit, 20 episodes | 4 | 448,614 | 61 to 172 | passed |
| 3d5ad915 | 28282 | the recorder: moves, door outage, term, outage, kill in drain cut, drain, kill in drain, cut, after drain, pause, kill | default | 81,142 | 61 to 134 | passed |
| 3d5ad915 | 328188 | the audit, 20 episodes | default | 645,020 | 61 to 163 | **failed** (81) |
| 3d5ad915 | 775164 | the recorder, bursts: kill, hang, moves, drain | 4 | 120,936 | 61 to 138 | passed |
| 3d5ad915 | 811611 | the recorder: restart all, stop all, storm, release, bad return, phase, etcd lost, release deaths | default | 106,751 | 61 to 161 | passed |
| 3d5ad915 | 871978 | the audit, 21 episodes | 4 | 582,437 | 61 to 165 | passed |
| 3d5ad915 | 936157 | the audit, 21 episodes | default | 485,270 | 61 to 171 | passed |
| 3d5ad915 | 839527 | the recorder, bursts: phase, twice, drain, storm, backup, moves, kill | 4 | 78,321 | 134 to 163 | passed |
| 3d5ad915 | 512706 | the recorder, no doors: kill in drain, outage, pause, kill in drain cut, kill, term, after drain, drain, cut | default | 59,729 | 138 to 163 | passed |
| 3d5ad915 | 466441 | the recorder: old in turn, roll, bad alone | default | 68,980 | 161 to 191 | **failed** (82) |
| 3d5ad915 | 45218 | the audit, 20 episodes | default | 722,095 | 97 to 172 | passed |
| 3d5ad915 | 665388 | the audit, 20 episodes | default | 629,770 | 101 to 171 | passed |
| 3d5ad915 | 195370 | the recorder: copy, hang, store away, unreadable, barred, abort | default | 55,004 | 156 to 163 | **failed** (83) |
| 3d5ad915 | 288117 | the audit, 20 episodes | default | 603,865 | 97 to 163 | passed |
| 3d5ad915 | 262349 | the recorder: starved of, shrink, pause all | default | 67,924 | 149 to 163 | passed |
| 3d5ad915 | 76218 | the audit, 20 episodes | 4 | 691,252 | 92 to 165 | passed |
| 3d5ad915 | 142077 | the recorder: long dead, long | default | 58,721 | 104 to 191 | passed |
| 3d5ad915 | 105137 | the recorder: salvage, drain | default | 19,150 | 120 to 156 | passed |
| 3d5ad915 | 967282 | the audit, 13 episodes, no doors | default | 270,659 | 90 to 104 | **failed** (84) |
| 3d5ad915 | 437690 | the audit, 10 episodes, full load | default | 368,584 | 89 to 102 | passed |
| 3d5ad915 | 820107 | the audit, 20 episodes | default | 598,649 | 91 to 100 | passed |
| 3d5ad915 | 134042 | the audit, 20 episodes | default | 597,404 | 78 to 97 | passed |
| 7c0e3da5 | 381048 | the recorder, bursts: kill, drain, hang, moves | 4 | 103,149 | 79 | passed |
| 7c0e3da5 | 39631 | the audit, 8 episodes | 4 | 234,585 | 79 | passed |
| 7c0e3da5 | 800352 | the recorder: outage, restart all, phase, kill in drain, storm, drain | default | 68,804 | 79 | passed |

**The earlier findings.**

- **69** showed only in the first four audits, with waits of up to 21.4 s. In each that the verdicts list, the load itself had stalled for most of the wait. It never showed with the higher priority, at loads of up to 298.
- **71 is no bug.** It showed twice. The drivers now keep the reason, which the second time was that the actor's object is missing, and "an earlier copy of this join may be admitted". That is a join in doubt.
- **73 didn't depend on the threads.** At loads over 200, ten `backlog` episodes took 0.33 to 1.82 s with four threads, and ten beside them 0.38 to 1.57 s with one. Without the priority, one took 2.14 s with one thread. [Cores](cores.md) has the cause.
- **74** didn't show, but for its slow declaration of a death: see 84.
- **75 still shows,** at 0.024 cores, and not at 0.048 or 0.055. The starved node's log says that it held batches of moving sockets for up to 10.3 s, and eight plain clients gave up after 8 s. Two resuming clients reconnected, too.
  One of those heard nothing for 5.6 s around its door's move, while its probes got `alive`. Why that silence outlasted the move by 4 s is unknown.
- **76** didn't show in four `sockets:kill_source`, but is not mended: an awaited effect doesn't know its node, so no death can end its wait.

**New findings.**

77. **`writer_cut:midway` missed its moment,** since the writer had trimmed its log before the cut. The run ended there, with three episodes unplayed. The load had stalled for up to 5.2 s in that run.
78. **The store held 68 MB where 57 were allowed.** This run's ten `backlog` episodes each left a new actor of 4 MB, and the bound counts only awake state. A standard run has two. We take that for the cause, and didn't list the objects.
79. **A drain was safe sooner than documented.** In `writer_cut:from_replica_too` the writer gave up the replica that it couldn't reach, and had a new one 0.3 s before the drain ended. So the drain never named it, which the audit demands.
    [The bounds](../docs/bounds.md#moves-and-drains) now say that it *may* be safe only after the cut. The audit still expects the wait.
80. **A slow ledger was up to 10.1 s behind after a storm.** Its saves take 30 ms, so it worked off the storm's backlog for 25 s, into the bounds of three later episodes. It ran in each of those seconds.
81. **The cluster seemed settled while a well node had no actors.** The audit read the shares 48 ms after that node had become well again, and reads them and `settled` at different moments. That is probably its own race. The node got its first door 1.4 s later.
82. **A drain was refused, and the recorder waited for it. The recorder was wrong.** It ordered a third drain within a second of restarting two drained nodes of five, was told at once that only two would be left, and never asked again.
83. **An absence was reported after 6.2 s, because a turn of its actor hung,** as in 57. That turn was abandoned only after 17.6 s. A third of the recorder's hung turns spin, and the watchdog doesn't count time in which a thread waits for a core. That fits the load of 160, but is not proved.
84. **A client waited 6.4 s for a node that was cut off just after a storm.** The storm had separated that node from four others for 1.6 s, which ended 2.7 s before the cut. It was declared dead only after 5.8 s, as [one with slow pongs may be](../docs/bounds.md#failures).
    The load had not stalled. So one short cut can slow the next failover beyond the 5 s of promise 8, with no overload. This is open.

**A second reading.** The same person compared the shortened guarantees and runbook with those of 06a217cc, and read each test that has changed since.

- No promise was dropped. Promises 5, 16 and 20 read weaker or too strong, and one bound and one known issue were distorted. Those were put right.
- The stories of a zone that is lost during drains had been loosened around a real weakness. Over four seeds, players waited up to 6.1 s for a stalled zone, 3.8 s for one that was cut off, and 2.8 s for one without power. 1b7dcfef mends that, and allows 5, 4 and 3 s in place of 8, 5 and 5.
- The simulator's new excuse for the absence of an expired join (39b3681b) is right for a library's channel. For plain clients it is a little wide, since one such channel excuses all plain clients of its actor. The older excuses do that too.
- The comparison with peers had replaced its generators' worst lag by the median. It has the worst again. The other changed tests are as strict as before, or stricter.

## After the mends of slow failovers

Somebody who wrote none of the runtime played the audit and the recorder with fresh seeds, on 20 cores that builds and simulators shared. The disks were in memory, nodes had `cores = 4` and no link-time optimization,
and the audit sent 900 messages a second to 3,000 actors a node. It played 80 of its episodes at fa785400 and 42 at 50c96a50, drawn at random, and none at full load.
The recorder was ported anew, with digests of states, a front, and views for its JSON and Rust clients. Its checker noticed all 13 planted errors.

Of 34 runs, 17 failed. Five more audits (532709, 894575, 811375, 571527 and 196646) were stopped after 0 to 6 episodes to free cores, and have no verdict. In 894575 a starved node had been named after 13.3 s, where 10 are promised.
Except by a salvage, no run lost, repeated or reordered an acknowledged message, and none showed two owners, a wrong answer or a wrong mirror. No seed was run again.

| commit | seed | what | turns | load | verdict |
| --- | --- | --- | --- | --- | --- |
| fa785400 | 596619 | the recorder: deaths | 15,878 | 94 to 218 | **failed** (85) |
| fa785400 | 990736 | the recorder: storms | 16,186 | 94 to 218 | **failed** (85, 86) |
| fa785400 | 559544 | the recorder: salvage | 18,570 | 131 to 152 | passed |
| fa785400 | 611598 | the recorder: front | 41,537 | 119 to 146 | passed |
| fa785400 | 116219 | the recorder: deaths | 91,525 | 127 to 225 | **failed** (85) |
| fa785400 | 947488 | the recorder: storms | 109,905 | 127 to 190 | **failed** (86) |
| fa785400 | 882465 | the audit, 20 episodes | 822,276 | 127 to 280 | passed |
| fa785400 | 880945 | the recorder: no doors | 140,455 | 137 to 225 | passed |
| fa785400 | 467075 | the recorder: front | 129,762 | 137 to 190 | **failed** (87) |
| fa785400 | 166207 | the audit, 20 episodes | 564,421 | 129 to 131 | passed |
| fa785400 | 767458 | the recorder: bursts | 115,751 | 124 to 137 | passed |
| fa785400 | 598742 | the recorder: hangs | 85,171 | 122 to 137 | **failed** (57, 87) |
| fa785400 | 106203 | the audit, 20 episodes | 502,572 | 117 to 131 | passed |
| fa785400 | 289296 | the recorder: old disks | 126,434 | 109 to 124 | passed |
| fa785400 | 115384 | the recorder: starved of | 120,714 | 109 to 122 | passed |
| fa785400 | 605443 | the recorder: cut twice | 26,641 | 88 to 105 | **failed** (84) |
| fa785400 | 843349 | the recorder: long | 99,172 | 105 to 109 | passed |
| fa785400 | 231664 | the audit, 20 episodes | 713,857 | 117 to 228 | passed |
| fa785400 | 448595 | the audit, `mishap:cut_twice` 3 times | 129,721 | 104 to 181 | **failed** (84) |
| 50c96a50 | 298661 | the recorder: front | 45,715 | 99 to 288 | **failed** (85) |
| 50c96a50 | 154682 | the recorder: deaths | 57,346 | 99 to 281 | **failed** (85) |
| 50c96a50 | 634882 | the audit, `mishap:cut_twice` 5 times | 226,123 | 99 to 223 | passed |
| 50c96a50 | 28355 | the recorder: bursts | 68,591 | 99 to 239 | **failed** (85, 87) |
| 50c96a50 | 488207 | the recorder: storms | 109,576 | 99 to 158 | passed |
| 50c96a50 | 158246 | the audit, 21 episodes | 828,986 | 99 to 187 | **failed** (85, 88) |
| 50c96a50 | 769478 | the recorder: bursts | 132,616 | 161 to 175 | passed |
| 50c96a50 | 361852 | the audit, 21 episodes | 1,220,604 | 99 to 154 | **failed** (85) |
| 50c96a50 | 332806 | the recorder: deaths | 159,369 | 154 to 175 | passed |
| 50c96a50 | 405510 | the recorder: storms | 132,639 | 175 to 251 | passed |
| 50c96a50 | 49561 | the recorder: front | 171,399 | 175 to 295 | **failed** (82) |
| 50c96a50 | 659603 | the audit, 3 episodes and a restore | 123,442 | 188 to 316 | **failed** (85) |
| 50c96a50 | 76398 | the audit, 3 episodes and a restore | 134,827 | 178 to 316 | **failed** (85) |
| 50c96a50 | 818824 | the audit, 3 episodes and a restore | 138,137 | 178 to 316 | **failed** (85) |
| 50c96a50 | 55482 | the recorder: roll | 26,631 | 69 to 140 | passed |

**The earlier findings.** A second person read each changed check, except for the last correction of 82.

- **81 was the audit's race.** A node that has become well since `settled` was read is now judged after the next reading, and all others at once. `check/test_shares.py` shows both.
- **82 was the recorder's mistake.** It now repeats a refused order within the same 90 s, and checks the refusal against the list of members.
  That new check was wrong once, in 49561: it counted a member whose log opened 18 ms after the refusal. It now counts those with a log.
- **83 and 57** showed as two `on_back` that waited behind a hung turn. [The table of absences](../docs/real-time.md) now says so.
- **84 is mended** by 091707aa. Pongs that a cut had held up counted as slow. `mishap:cut_twice` aims at that: before the mend it and the recorder failed 6 tries of 6, with waits of up to 8.8 s, and afterwards it passed 5 of 5.
  No episode has a node whose links lose a fifth of their packets, which the mend may give less patience.

**New findings.**

85. **Time bounds failed while the machine was overloaded.** The audits' waits were up to 7.8 s where 5 are promised, and 5.7 s where 2 are. In all but one the load itself had stalled, though often for under half of the wait.
    Five of the recorder's runs had no raised priority and met round trips of 0.1 to 1 s between nodes. They didn't settle within 100 s, and waits reached 68 s. Clients of the first two were taken for away.
    In 596619 a join also expired, an ask never got its failure, and status counted 30 of 34 parked inputs. We put all this down to the overload, and [traced those three later](#tracing-two-open-findings). From 767458 on, the recorder's clients had a higher priority than its nodes, as the audit's do.
86. **A plain panic put honest handlers in quarantine,** so that 304 and 1,233 later messages failed as `halted`. The thread that names the frames of a first panic holds the standard library's lock on backtraces, on busy cores for 23 s.
    A first panic at another place slept on that lock in its turn, and the watchdog took that for a hang. 03102ea4 mends it, and it didn't show at 50c96a50.
87. **Three more mistakes of the recorder.** It took TypeScript's `leave` for the acknowledgement of asks that the library had refused at the call; such a message must now never run.
    It didn't allow that a plain client of a hung real-time actor is closed when that actor's node dies. And it gave up on Rust's `flush` when that named a tell that had panicked on order.
88. **After one restore, some ledger didn't answer.** For 60 s no round of fresh clients got all 72 answers within 3 s, while status showed no problem and the logs no warning. The audit didn't keep which ledger that was, or what came instead.
    It does now, and three more restores passed at once. So that backup's content is unchecked, and this is [still open](#tracing-two-open-findings).

## Tracing two open findings

Both were traced with programs built like those of 50c96a50. Nothing in the runtime was changed.

**596619 was very likely the recorder's mistake.** Only its printed verdict was kept, so this rests on the times in that and on an imitation.
The recorder gives its clients 70 s to finish. Then it counts the parked inputs, and ends 8 s later if all is quick, whether they have finished or not. In that run 27 tasks had not.

The expired join and the unanswered ask were of the same client. That repeated the join at 222.3 s, over 120 s after its first copy, so it was rightly closed.
The ask had been sent at 108.4 s, and so after that first copy. If it too got through only at 222 s, its failure was due 30 s later, and the record ended at about 244 s.
The count began at about 220 s, and was compared with every input that was sent to be parked, also those that ran afterwards.

To test that, one client was kept away from a cluster with no faults, while it went on sending.

| the client comes back | the recorder waits for it | asks without their failure | parked inputs |
| --- | --- | --- | --- |
| just before the count | no | 3 | as expected |
| just after the count | no | 3 | 136 counted, 138 expected |
| as in the first row | yes | 0 | as expected |

The second run also missed a timer that was due after the end. So these three checks mean nothing in a run whose clients haven't finished. The recorder is unchanged.
Why the client was out of touch for so long is not known. It gives up a dial after 1 s, and round trips between nodes then took up to 1 s.

**The cause of 88 was not found.** The backup was not kept. The audit also counted a failed dial or a refused login as a missing answer, so it is not certain that an actor was silent.

| guess | what speaks against it |
| --- | --- |
| It follows from the seed's episodes. | The seed was played again, to see what came instead, and passed. That doesn't undo its failure, since a seed doesn't fix the ring. |
| The moves that follow a restore strand an actor that is waking. | In 288 restores of 24 backups on six real nodes, all 72 ledgers answered in the first round. The backups were taken under load and beside a drain, some just after a death. These restores checked only that the ledgers went on. The simulator passed 1,291 restores on six nodes, where it usually has as many as a log has replicas. |
| An actor waits for a slow link to a node of the old cluster, which its sessions still name. | Mail for an unknown node is dropped, and only a link that is up can be slow. |
| A node refused logins as overloaded. | Status would have said so until 2 s after the last long wait, and it said nothing. |
| An actor was halted or quarantined, or its object unreadable. | Status names each of those. |
| A node stood still, or its log did. | Each began a segment every 15 s, within 0.3 s of its time, and none was given up. |
| The audit lacked the CPU time for 72 handshakes in 5 s. | A round needs 0.3 to 0.4 s of it. Just afterwards the audit judged a record that needs 11 s in at most 58 s, so it had a fifth of a core. But this isn't ruled out: at a load of 170, one round spent 3.3 s on its dials and under 0.2 s on its answers. |

89. **A second `hostile` episode within two minutes crashed the audit** (seeds 773104 and 773108). It reused a session's name and its channel's number, which the actor rightly refused.
    It now draws the name, and 773108 passed its four episodes.

## After abbreviations and hedged reads

Somebody who wrote none of the runtime played the audit and the recorder with fresh seeds, on 12 cores of a busy machine. The disks were in memory, and nodes had `cores = 4` and no link-time optimization.
Except in one run, the audit sent 900 messages a second to 3,000 actors a node. All 203 of its episodes were played at 72af2051. The last fixes end at ddd0725c.

Of 41 runs, 8 failed. Except by a salvage, none lost, repeated or reordered an acknowledged message, and none showed two owners or a wrong answer. No seed was run again.

The recorder gained what the new code needs. Its checker still noticed all 13 planted errors.

- Its states have a `Blob`, `Bytes` and `chrono` times, whose digest each turn checks. Only 346400 and 636860 lacked them. The port of the last check had no `Blob`, though N5 names one.
- In *slow reads*, one node's reads of the store take 6 to 8 s, or all nodes' take 0.5 to 1.3 s. With one slow node and no other fault, the longest wait was 0.54 s. 79822 judged no waits, by mistake.
- In *crowd*, 1,200 plain TLS clients move with their doors, while 100 others reconnect every few seconds. They dial 40 at a time, so this tests no rush of logins.
- In *starve*, nodes get 12 to 30% of the CPU time that they used. No wait is judged. Raw clients got only 22 `behind` frames in two runs, so those are barely tested.

| commit | seed | what | turns | verdict |
| --- | --- | --- | --- | --- |
| 72af2051 | 293498 | the audit, 21 episodes | 611,634 | passed |
| 72af2051 | 348166 | the audit, 21 episodes | 762,431 | passed |
| 72af2051 | 346400 | the recorder: deaths | 154,819 | passed |
| 72af2051 | 636860 | the recorder: storms | 156,153 | **failed** (91) |
| 72af2051 | 79822 | the recorder: slow reads | 114,723 | passed |
| 72af2051 | 94841 | the recorder: no doors | 138,244 | passed |
| 72af2051 | 650858 | the audit, 20 episodes | 740,479 | passed |
| 72af2051 | 28900 | the audit, 21 episodes | 918,138 | passed |
| 72af2051 | 375832 | the recorder: crowd | 20,839 | **failed** (92) |
| 72af2051 | 828357 | the recorder: front | 131,527 | **failed** (91) |
| 72af2051 | 711534 | the audit, 20 episodes | 572,083 | passed |
| 72af2051 | 258970 | the audit, 20 episodes | 694,015 | passed |
| 72af2051 | 522114 | the recorder: starve | 225,709 | passed |
| 72af2051 | 836161 | the recorder: bursts | 122,336 | passed |
| 72af2051 | 989810 | the audit, 20 episodes | 673,995 | passed |
| 72af2051 | 345756 | the audit, 20 episodes | 572,854 | passed |
| 72af2051 | 342953 | the recorder: hangs | 88,671 | **failed** (91) |
| 72af2051 | 124377 | the recorder: salvage | 18,818 | passed |
| 72af2051 | 314441 | the audit, 7 episodes | 278,834 | **failed** (90) |
| 72af2051 | 254159 | the recorder: old disks | 0 | **failed** (90) |
| 72af2051 | 379918 | the audit, 20 episodes | 562,428 | passed |
| 72af2051 | 60528 | the audit, 13 episodes without doors | 231,880 | passed |
| 72af2051 | 79916 | the recorder: starved of | 127,035 | passed |
| 72af2051 | 407953 | the recorder: crowd | 427,118 | passed |
| 72af2051 | 619932 | the recorder: long | 92,434 | passed |
| 72af2051 | 198984 | the recorder: slow reads | 124,456 | passed |
| 72af2051 | 791877 | the audit, 20 episodes | 545,257 | **failed** (74) |
| 72af2051 | 740124 | the recorder: old disks | 127,315 | passed |
| 72af2051 | 744997 | the recorder: storms | 129,579 | passed |
| 72af2051 | 370954 | the audit, 10 episodes at full load | 374,244 | passed |
| 96d1ee94 | 862537 | the recorder: starve | 205,808 | passed |
| 96d1ee94 | 327121 | the recorder: hangs | 88,513 | **failed** (57) |
| 96d1ee94 | 525744 | the recorder: front | 134,330 | passed |
| 96d1ee94 | 905489 | the audit, 23 episodes | 468,869 | passed |
| ddd0725c | 773670 | the recorder: storms | 123,546 | passed |
| ddd0725c | 142551 | the recorder: deaths | 149,209 | passed |
| ddd0725c | 988662 | the recorder: front | 131,545 | passed |
| ddd0725c | 120230 | the recorder: bursts | 118,102 | passed |
| ddd0725c | 36912 | the audit, 15 episodes | 692,981 | passed |
| ddd0725c | 484429 | the recorder: crowd | 404,951 | passed |
| ddd0725c | 76987 | the audit, 15 episodes | 480,513 | passed |

**The earlier findings.**

- **74 showed again, and is the runtime's.** A node was paused four times for about 2 s, and cut off 1.5 s later. It was given up after 4.9 s, and a client waited 6.2 s where 5 are promised.
  The cores were not full. [The known issues](../docs/known-issues.md#bounds-on-time-assume-cores-of-a-nodes-own) have this limit.
- **57** showed as one `on_back` that waited behind a hung turn, as documented. That turn was abandoned after 8.5 s, not 5. Probably it spun, since the watchdog leaves out a thread's wait for a core.
- **88** did not show.

**New findings.**

90. **Another program used up the machine's threads** for three minutes, at a load of up to 3,200. In 254159 the nodes exited at their start with that error. In 314441 a node logged its start 21 s late, so the episode was given up.
    791877 played that run's 20 episodes instead.
91. **Three more mistakes of the recorder.** A second person read each correction. Two were then tightened as that reader asked.
    - In 636860 it didn't uncordon two drained nodes after their restarts, so a third rightly waited for room. It now does.
    - In 828357 it took C#'s `Flush` for the acknowledgement of an ask that the library had refused on a closed channel. Such an ask must now never run, as in 87.
    - In 342953 a join was closed as `expired` while its actor's node had just died and half of the objects were hidden. That fits a [join in doubt](../clients/README.md#joins-in-doubt), but the reason was not recorded.
      The recorder now allows this only with that reason. It has not happened again.
92. **The first crowd overloaded the recorder.** It began 1,300 handshakes within seconds, stalled for longer than a dial may last, and dialled again for ever. So its raw clients were stuck, late or taken for away,
    and one never came back to hear of a rewind. The libraries, in processes of their own, were still answered. With 40 dials at a time, 407953 moved 14,859 sockets.

A later reading of the restore, the waking of sleepers and their fetches found no cause either. It left one lead, which nothing has tested: a node that is crowded with idle actors pauses its fetches.
