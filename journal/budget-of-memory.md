# One budget of memory

## The problem

45,000 sleepers of 10 KB each got one message, by a job or by a timer. Three nodes grew from 60 to over 600 MiB, and with a limit of 384 MiB all were
killed again and again. One backend's keyed calls did the same with their kept answers. The only brake counted actors that could already sleep. It missed
an actor whose timer was near, one with an open stream of letters, and everything that was being fetched.

## The design

`host/actors/memory.rs` counts each slot, and `host/persistence/admission.rs` lets no fetch begin and no new actor run without room. The count is
updated where a visit's end already read the image's size. It replaced the pause of the fetcher, the state `Recovering`, and the rule that players wait behind idle actors' uploads.

| choice | why, and what was rejected |
| --- | --- |
| Count saved bytes, and correct the budget by the process's size | A fixed factor is wrong both ways: at three it stops a compact game early, and a game of small maps outgrows it. The size alone can't reserve ahead, and the simulator can't check it. The correction is bounded, so that a leak in a game doesn't stop all waking. |
| A line for each need | In one line, writers come before their receivers. They can't sleep until their letters have run, so they fill the node for good. |
| Page out a writer that still waits | Lines don't suffice if writers are themselves woken by letters. Taking the newest first fails once a line is full. Letting such a writer *sleep* would hide its letters from a salvage, so it stays awake without its image, as after a recovery. |
| A job says goodbye at once | Its goodbye came two minutes later, and woke every actor a second time. |
| Due timers stay on the agenda, and surplus letters at their writers | A slot in line takes 1 KB, which is too much for a million of them. |
| Kept answers get a part of what is free | A fixed share would refuse calls on a node that is half full of players. |

## Wrong guesses

- *An actor that is needed twice in 30 s may stay.* A job straight after an import or a timer made every actor such a regular. They filled the budget, only the sweep
  took them out, and returning players waited up to 4 s. Now one that had to wake becomes a regular only while half of the budget is free.
- *A node's memory in a job is its actors.* With 9 MB of the budget in use, a node had 100 MB. It had 281 threads, most of them reading files of the store for
  the job's lists, each with the allocator's cache. Those threads now have none, and all lists share 48 reads.
- *A full node can refuse every new key.* `decant job start` is such a call, so each deduplicator may always keep 16 KB.
- *The program's own pages don't count.* They are 31 MB, and a container that lacks room for them crawls.
- *100 KB is large enough for a hundredfold.* A sleeper with a timer takes about 350 bytes, with its share of the index. At 50,000 of those a node of 80 MiB had no room left, and its import crawled.
- The first story of waiting writers passed without paging out, because its line was shorter than the number of actors that fit.

## Results

One run each, of builds without LTO, on four cores that compilers kept busy. No control group was used: the sizes are resident memory, with about 30 MiB of the program's own pages.

| case | before | now |
| --- | --- | --- |
| 45,000 sleepers of 10 KB on three nodes of 384 MiB, by a job and by timers | over 600 MiB | 177 and 185 MiB |
| keyed answers of 50 KB on three nodes of 256 MiB | killed after about 4,000 | 158 MiB, and 429 after about 2,000 |

`cells/many_sleepers.py nodes=1 mb=80 kb=300 times=100 due=170 store_mb=15000 kill=0 cores=4` holds 8.4 GB on a node of 80 MiB. Each of the 27,963 actors had its timer and the job's message once.

| phase | seconds | peak, MiB | p99 of awake players, ms | p99 of returning players, ms |
| --- | --- | --- | --- | --- |
| import | 112 | 91 | | |
| quiet | 31 | 70 | 4.1 | 5.8 |
| timers | 143 | 74 | 7.2 | 24.6 |
| job | 142 | 84 | 6.1 | 12.9 |
| export | 131 | 89 | 12.5 | 24.0 |

So two goals are missed. The node passed its 80 MiB in three phases; an import's requests, an export's pages and the store's threads reserve nothing, and are the likely cause. And returning
players' p99 rose over twice its quiet value. Three nodes of 192 MiB with as much sleeping state stayed under 165 MiB. They shared their four cores with other tests, and the job tripled the awake players' p99.

The gain of each change by itself wasn't measured, nor was the cost to an ordinary message.

## A second reading

Somebody who didn't write the change read it and tried to break it. No loss or wrong answer turned up. Each of these finds has a test that failed before its mend.

| find | mend |
| --- | --- |
| An actor whose object was missing or unreadable kept its reservation. Enough of them stopped every timer and job of the node, for as long as the objects stayed so. | Such an actor waives its room. An image that then arrives without room is dropped, and its actor lines up again. |
| The slots of actors that waited for room counted. With 40 joins at a budget of 10 KB they filled it by themselves, and nobody was ever let in again. A recovery with too low a `memory_bytes` would do the same. | An actor counts from when it is let in. |
| Accounts that confirm nothing filled the smallest budget with what was retained for them, and an honest player could not join a new actor. An existing end-to-end test showed it. | What is retained has its own pools, and is left out. |
| A keyed call that failed for good was kept without a look at the budget: 20,000 of them on a node of 32 MiB. | One check for both ways of keeping a key. |

A mend that failed: with reads of 0.2 s, a job's lists time out behind each other, and 8,000 actors got about 25 messages a second. Letting a list stop sharing the 48 reads after 2 s
passed in the simulator, and gained nothing on real processes, since the store's client has only 64 connections for small requests. It would also have had players' reads wait behind lists, so it was dropped.
That limit was there before the budget. A list should rather be refused at once, or return the part that it has.

On real processes, four nodes took an import, a timer at every sleeper, letters to 2,000 sleepers, and a job whose messages write letters, with a kill and a drain in the middle.
That ran with 6,000 actors of 30 KB at 128 MiB, and with 3,000 of 10 KB at 48 MiB and a kill of all nodes. An export then showed each timer, message and letter once. Looks every 8 s saw 114 and 67 MiB at most, so 48 MiB is too little.

These are left:

- Until an unreadable object is told from an outage, its actors fill the way in for background work. On an idle node that took about 22 s for each sixteenth of the budget.
- A move doesn't ask whether its target's budget has room, and `/readyz` ignores the budget.
- The cost to an ordinary cluster was only read, not measured. Without `memory_bytes` or a control group, the budget is a third of the machine, and no line forms.

| check | result |
| --- | --- |
| core's tests | pass, after all mends |
| the simulator's stories | all 783 passed before the last mend, and before the change met ageing in place, wide turns and the rolling upgrade |
| 500 fresh seeds | passed with ageing in place, but before the rest of that |
| end to end: calls, jobs, imports, exports, timers, erasure, backups, lifetimes and placement | 97 passed at that same point, and two failed |
| `the_more_accounts_confirm_nothing_the_less_is_kept_for_each` | failed by the third find above, and passes with its mend |
| `a_recovery_sends_rooms_of_few_slow_turns_to_the_nodes_that_can_carry_them` | failed once at a load of 250 on 32 cores, and passed once after the last mend. It places by measured CPU time, and its cause wasn't traced. |

Of the existing tests, `new_actors_come_no_faster_than_a_slow_store_takes_the_idle_ones` now limits the budget in place of `max_idle_bytes`. Its bound is the same, but its rule is not:
players' new actors no longer wait for a slow store while the budget has room. No story shows that background work still does.

## Imports and exports

An import's batch is in memory before the node could refuse it, and the budget wasn't what was full, so a reservation would have changed nothing. The command now sizes each batch by
what the node says is free of its budget, and an export's batch is a quarter of what it was, since a node holds it four times.

With `times=3` in the case above, and a debug build, the import's peak was 46 MiB in place of 91. It took in only 13 MB a second, where the optimized build had taken 75, so a small node pays with speed.
The job reached 80 MiB, and the export after it 84. That is still 5% too much, and what takes it wasn't traced. The hundredfold run wasn't repeated.

Three later runs of a debug build on a crowded machine reached 78, 79 and 92 MiB, of which 34 are the program's own pages. As the job begins, the node goes from about 30 threads to between 115 and 244,
and its heap grows by 14 to 22 MB. The run with most threads was the largest. Giving a small node's lists 8 reads in place of 48 was tried and taken out: two runs reached 79 and 87 MiB, with 88 and 164 threads.
So those reads aren't the only source of the threads. The store's pool of them is the next thing to look at.

## Before it went in

Core's tests, all 803 stories, the pinned seeds, the node's and the kit's tests passed. Of 300 fresh seeds one failed: in 7304195 a player with tiny pools waits 4.7 s, and 4.0 s without the budget.
The unit tests of the deduplicator had never been compiled with the change, and needed its check in a function of its own.
