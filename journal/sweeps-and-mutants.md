# Running every mutant, and what fresh seeds found

**The problem.** The 208 mutants had not all been run since before states became data. Each needed a release build of the simulator, which takes seven minutes of CPU time.
And the last sweeps had only 4,000 seeds.

## Making the mutants cheap

| option | a rebuild, in CPU time | a seed |
| --- | --- | --- |
| The release profile | 7 min 15 s (one cold build of the workspace's part) | 0.47 s |
| Incremental, `opt-level = 1`, no LTO | 15 to 18 s | 0.7 s |

The second is now the profile `mutants`, and several copies of the tree share the work. All 208 took 29 minutes on a machine with a load of 100.

We also tried to make the seeds cheaper. mimalloc saved a tenth, which isn't worth a dependency. A fifth of the time is `memmove`, and glibc's other versions of that were slower.

## What the mutants showed

At 06a217cc eight were not caught. None pointed to a bug in the runtime.

| mutants | cause | mend |
| --- | --- | --- |
| Three didn't compile. | One named an old field. Two only add lines, and `patch` had put those in the wrong function by fuzz. | Patches now apply without fuzz. |
| Four survived because the runtime had changed around their stories. | A drain had become quicker than its story's limit, a stalled node's timeout longer than the story's silence, a cut no longer fell between a payload's pieces, and the collector's rounds told a new node the time. | Three stricter stories, and a new one. |
| One survived its hundred seeds. | They no longer met its case, in which every node drains. | A story. |

## What the seeds showed

| commit | seeds | failed |
| --- | --- | --- |
| 06a217cc | about 22,750, from 400001000 | 8 |
| bc32ce5e | about 11,750, from 401000000 | 2 |

None of those lost, repeated or reordered anything.

| seeds | what happened | outcome |
| --- | --- | --- |
| 400001122, 400011730, 400018478, 400019456 | A drain handed its clients over because a door's move had just failed, though their sockets could have moved. | Mended. Our first fix still counted failures from before the drain. |
| 400023188 | A slow node spoke for its idle clients by its count of ticks, so too rarely, and they were taken for away. A story shows that with the default timeout too. | Mended. |
| 400012351, 400015641, 401001220 | A mirror or an ask waited for seconds on a connection with small windows. | [Mended in part](link-credit.md), and a known bug. |
| 400001117 | A join was closed as expired, and its earlier copy admitted. That session had no client, so the actor was right to take it for away. | The checker was wrong. A second reader accepted its new exception, and calls it slightly too wide for plain clients. |
| 401005359 | A client handed over to a node whose mail didn't reach its actor's, while others were paused. The actor took it for away. | A known limit. |

**[Mended later](bugs/an-undone-move-lost-an-effects-result.md).** An effect waited 5 s if the source of its actor's move dies. Ending that wait at the death looked easy. But after two quick moves the effect runs on the first node, so switching
the second off would repeat it.

## The sweep at 7b1434be

At 6faaef59, 212 of 213 mutants were caught. A drain at the usual pace had become quicker again, so its story's limit is now 8 s: the runtime takes 5.7 s, and that mutant 8.8 s or more.

41,250 seeds from 402000000 ran at 6faaef59, and 59,000 from 403000000 at 7b1434be. Those differ only in how frames wait behind a pause. **Ten failed**, none by a loss, a repeat or a reordering. All were traced later.

| seeds | what happened |
| --- | --- |
| 402001477, 402024692, 403047990 | A connected client was taken for away. The first two had lasting cuts between nodes just then. [Mended since](bugs/away-behind-a-cut.md). |
| 402019027, 402037504 | A player waited 3.0 or 4.9 s, about when a node was declared dead. That death [had no part in it](turns-at-the-pools.md#input). |
| 403040037 | A mirror lagged by 3.3 s. [Mended since](turns-at-the-pools.md#output). |
| 402035645 | A player couldn't finish while five of six disks had failed, and a node lacked the directory. [Mended since](bugs/a-detour-only-through-the-listed.md). |
| 403017301, 403027222, 403038962 | The simulated operator panicked, since its list of nodes to ask was empty. It had gone on to its last checks between an order to stop all nodes and that stop. It now waits for the stop, if every node has taken the order (dc16eef7, b9f94fbc). |

## The sweeps from 620000000

These ran at the lowest priority on a busy machine, so they came to 44,000 seeds, and not to 100,000. Four failed, none by a loss, a repeat or a reordering of anything that was acknowledged.

| commit | seeds | failed |
| --- | --- | --- |
| 72af2051 | 14,000, from 620000000 | 1 |
| cbac64e5 | 18,000, from 620014000 | 3 |
| 96d1ee94 | 12,000, from 620032000 | 0 |

| seed | what happened | outcome |
| --- | --- | --- |
| 620003232 | A real-time actor went back after all nodes had stopped in order. | [Mended](bugs/a-pause-used-up-the-wait-for-saves.md). |
| 620016457 | A player waited 4.8 s for room in its node's pool for mail. | [Mended](bugs/a-departed-actor-kept-room-for-mail.md). |
| 620030640 | A node that was safe to switch off opened a log again. | [Not mended](#not-mended). |
| 620031215 | A timer ran after the cluster seemed at rest. | The simulator was wrong. |

A thousand more from 621000000 passed at cbac64e5, and a thousand from 621001000 with all these fixes.

## The sweep from 622000000

At bcc2ff1c, two of 100,000 fresh seeds failed, each by a wait. Neither is mended, and no check was changed. All 224 mutants were caught at 42c89a18.

| seed | what happened |
| --- | --- |
| 622034301 | A player waited 3.06 s. The plan's pool for mail had one byte, and a letter for a new actor held it for 3.8 s. That actor probably waited for an upload, since the plan had room for only 2 KB of idle actors. |
| 622083088 | Recoveries never ended. One node had lost the object store for good, and all the others had restarted. They could not prove to it that they share its store. That is now a stated limit. |

## The sweeps from 800000000

These are the first with groups, seats, pools, tags and several hosts together. They ran at the lowest priority on a machine with a load of 100 to 200, and got about one seed a second. So they came to **7,901 seeds, and not to 100,000.**
Two failed, neither by a loss, a repeat or a reordering. Only one seed in 700 has all five features, so `sweep --features 4` now picks those that have at least four.

| commit | seeds | failed |
| --- | --- | --- |
| 583319b2 | 2,500, from 800000000 | 0 |
| 583319b2 | 737 with pools and lent hosts, from 801000000 | 0 |
| 7066abb2, with the changes of 82cd9652 and 373c6273 | 1,264 with `--features 4`, from 801012000 | 0 |
| 30a39609, a few commits earlier | 300, from 801072000 | 0 |
| 95dc6524 | 2,500, from 802000000 | 1 |
| da3441f3, nearly a39553dd | 600, from 803000000 | 1 |

The seeds that had been left open were replayed at 583319b2. A change moves a seed, so a pass shows no mend. `sweep --like SEED` now gives other seeds one seed's plan.

| seed | outcome |
| --- | --- |
| 802000203 (new), 7304195 | **Fail,** by waits of 3.3 and 3.0 s. With windows of 200 bytes and no quota, an ask waits behind pushes that come one at a time. That is the known issue of tiny pools, which now has a test. |
| 803000353 (new) | **Fails, and is not traced.** All three nodes go on uploading for 90 s, though no turn runs and no shard moves in the last 18 s. They have four lent hosts, real-time actors and parked inputs. It passes at 95dc6524, which may only have moved it. |
| 9200154 | **Fails,** by a wait of 3.0 s. Heavy messages pass a pool of 4 KB more slowly than they are sent. It is the same issue. |
| 91000310, 91000133, 282, 690200223 | Pass, and so do 100 seeds with each one's plan. The first two had failed with altered settings, which were not tried. No cause was found or mended. |
| 7100465, 910152 | Pass. |

**The excuse for seats hid nothing that we could find.** With seats, the simulator had excused any hang-up of a library that had been asked to hand over. Now it excuses only the end of the very connection that was sent to one URL,
by a node that takes clients, for a player that has joined an actor with seats, once a newer connection exists. A hundred seeds with such handovers pass.

Three stories fail with other draws than their own. None was changed.

| story | seeds | cause |
| --- | --- | --- |
| `a_busy_match_that_has_ended…` | 12, 59, and 2 of 500 more | The simulated balancer gives a new player's first three dials to the machine without power. |
| `an_image_does_not_grow…` | 13 and 34, of 200 | One look finds 103 or 106 KB, where 100 are allowed. By reading, a snapshot comes only after the visit that passes the limit. |
| `a_writer_without_the_directory_goes_on_beside…` | 35 | A replica reboots while the recovery of a node that is gone for good still needs it. That is a stated limit of two failures. |

### The mutants

Only 51 of the 312 were run, at 583319b2 and at later commits up to 95dc6524, since each took over a minute to build. Those are 44 of the 60 that are new since 7d97cce5, and 7 that have changed. All are caught now. **Four were not at first, so expect more such among the rest.**

| mutant | cause | mend |
| --- | --- | --- |
| `a-holder-never-says-that-it-lacks-a-client` | The control loop now answers in the story's case, so no test reached the gateway's own answer. | A test of the gateway, and a mutant for each. |
| `mended-objects-ignore-the-budget`, `new-holder-does-not-call` | The stories that they named no longer catch them. | Each names another story, which does. |
| `founding-ignores-the-backups-version` | Its story failed, but named no seed, and the script looked only for that. | The script. |

## Where the simulator was wrong

| seed | what happened | the change |
| --- | --- | --- |
| 510025344 | A player with four mirrors of 100 KB may get 64 KB a second, so no node can serve those within 3 s. | A wait doesn't count while the views that the player has really got overdraw its rate (fa2f8c8f). |
| 500028448 | Mailboxes passed one message at a time, and a channel waited for the credit of its player's other channels. | Their acknowledgements count as its progress, so a standstill still fails (dd33d87b). |
| 500087543 | A connection had room for one message, and that was for an actor that waited for the object store. | The messages behind it count as needing the store too (dd33d87b). |
| 610004538 | A forwarder's kernel was slow twice, and the second fault ended first. An old steering then took effect after a newer one, and a door stayed out of reach. | Steerings take effect in order, as on the real forwarder's one thread. |
| 610036891 | With a quota of nothing, an ask waits until its player has read all answers. Those came one at a time, among pushes, for 5.5 s. | In such plans a wait counts from the last answer on that channel. The wait before each answer is judged too, so a standstill still fails. |
| 620031215 | A node joined just after the others had begun to stop together. They stayed for 15 s more, and the simulator took that for rest. | It waits while any node has begun such a stop. A second reader calls that as strict. |

## Not mended

In seed 610022590, at 50c96a50, a drain stood still for 30 s, which the simulator calls a false alarm. Three nodes stayed, and one of them had been slow for 3 s. So a log went back to the draining node until the slow
one was tried again. A shorter wait beside drains would be one more rule for choosing replicas, and the drain met its deadline. It is a [limit](../docs/known-issues.md#bounds-on-time-assume-cores-of-a-nodes-own). The check is unchanged, so a sweep can still meet it.

In seed 620030640, at cbac64e5, a drain ended while no other node could take a door, so the node kept its doors, which had no connections. A second later another node could. The drained node then
opened an empty log to move a door, and was listed as draining again, while its status still said safe. The check calls that a breach of `NothingLost`, though the node had no actor and no other node's replica.
A mend must decide who moves a drained node's doors, since a move needs its source's lease. It is a [known bug](../README.md#known-issues). The check is unchanged, so a sweep can still meet it.
