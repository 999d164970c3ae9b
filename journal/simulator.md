# The simulator

`testing/sim` runs the production core and the production client library in one thread, with simulated links, disks,
directory, object store, workers, doors and clocks. A seed picks the cluster (1 to 9 machines), its settings and a mix of the
kinds of fault and order in `Fault`. After the storm everything heals, and the cluster must come to rest within 90 s.

```sh
make simulate                                                  # 100,000 seeds; each takes about 0.1 s of one core
cargo run --release -p decant-sim -- replay 7 --trace turns    # one seed, told in full
make mutants                                                   # breaks one rule at a time
```

## How it judges

A counter in each actor would miss an actor that forks and counts the same on both sides. So the game's only state is a hash
of its last turn and all before it, and everything that it sends carries that hash. The judge learns each turn from the
handler, and each visible turn from what clients and effects get. It never reads the runtime's state.

- **At every turn:** one node for each generation, rising; the turn descends from all that was seen; no actor starts empty.
- **At the end:** messages, deliveries, letters, answers, timers and effects each happened once, in order, and sessions are freed.
- **Throughout:** no route gets older, no value comes back to the directory, and only one copy of a socket sends.
- **When only orders and the directory's faults are in the mix:** no failover, no reconnect, no wait of 3 s, at most 2 redirects.

Random times seldom hit a move, which lasts milliseconds. So faults also *ambush*: they strike as a move takes a step, a
transaction lands or a batch of sockets changes hands.

## Counts

Seeds 0 to 99,999 were run once each, in three parts (to 29,999, to 39,999, and the rest), with fixes between the parts.
Five failed: two by one bug, two by a bug each, and one because the simulator failed a disk without telling its node. All are
fixed; 3,000 seeds were run after the last fix. The 99,995 that passed had:

| | |
| --- | --- |
| faults | 3,297,628 |
| orders: moves, drains, cancels, joins | 1,996,854 |
| drains that ended in a switch-off | 125,872 |
| shards handed over, and moves aborted | 2,719,537 and 232,004 |
| sockets frozen for a move | 96,243 |
| turns | 208,224,184 |
| messages checked | 267,561,924 |
| simulated time | 26 days |

All 100,000 were run twice more: at e8bb700, where all passed, and after the speed work, where seed 14167 never ended. After its fix
(01b4979) they all passed again, and 10,000 after the next change. [The guarantees](long-runs.md#counts) have the latest run.

In the first design it found eleven bugs, which are in [bugs.md](bugs.md). Two lost a shard and one ran a letter twice. That one showed
in a single seed of the 100,000, so the slice in `make test` is no substitute for the whole.

## Teeth

Each patch in `testing/sim/mutants` removes a rule. These are the first seeds that caught them at d5bc6ad. Seven more patches each put
a bug back, and each was caught by its test. `make lint` checks that all still apply.

| removed | seed | how it showed |
| --- | --- | --- |
| the fence | 9 | an actor ran on a state that lacked a turn already seen |
| the duplicate check, for clients and for letters | 0, 0 | a message ran twice |
| the sync | 4 | a player's last message could never finish |
| the generation check on routes | 0 | a node's route went from generation 9 to 5 |
| the wait for the commit | 4 | as for the fence |
| the lease | 450 | a deposed node ran a turn after its heir |
| the wait before settling | 10 | the cluster never came to rest |
| the distrust of restarted keepers | 125 | as for the fence |
| the wait for the release of sockets | 15 | two copies of a socket were live |

## The object store, workers and versions

The second design brought new ways to go wrong, and the judge learned these rules:

- **No handler runs again** unless its kind chose replay, and then only in the version that first ran it, or where an operator accepted
  another. Saved kinds are not deterministic, and the two versions send different messages.
- **No actor halts,** unless its object was damaged or an old node stopped without saving. After a release, the operator takes either way
  out for actors that wait: accepting the replay, or starting the old version.
- **No live node finds an object missing.** At rest, uploads end and the store holds little more than is needed. After a quarter of the
  harsh runs every node loses power, so that each actor must come back from the logs and the store.
- **While only the store is away,** awake actors answer within 3 s unless the log is full, and a drain ends within 90 s.
- **A backup** founds a second cluster, which must have every turn seen before the backup began, none that was undone, and each letter's cause.

Random faults seldom line up for a race of the collector, so the hard races of a handoff, a recovery and garbage collection are also
told as 29 short stories in `scenes/`. Each ends with the same judge.

Seeds 100,000 to 200,007 passed at 54b1391, and seeds 0 to 100,007 just before its last fix. The former had:

| | |
| --- | --- |
| turns; messages checked | 209,087,489; 267,079,516 |
| sleeps; fetches; compactions | 693,727; 1,107,009; 225,641 |
| objects put; deleted; failed requests | 25,407,947; 15,698,496; 903,128 |
| backfills; drains without the store | 91,860; 2,389 |
| twins' saves; exported states; hung jobs | 712,219; 15,294; 44,773 |
| clean stops; actors that waited for a version | 132,369; 45,109 |
| backups finished; given up in a storm; restored | 16,312; 19,140; 8,188 |

This work found twelve [bugs](bugs.md), ten in runs and two by reading. All 42 mutants were caught at 54b1391. Three older ones had
stopped breaking their rule, because a second check had come to guard it: the fence, the lease and the repeated redirect. They now remove both.

**Where the simulator itself was wrong.** Each of these made sound runs fail, and was changed:

- A worker's speed was drawn anew for each job, so a replay could take 3,000 times as long as its turns had. After a panic that held a
  player up for 3 s, in 4 of 160,000 seeds. In runs that excuse no wait, a replay now takes as long as its turn did. The others are as before.
- The judge began before the simulator's own delays were over: a request that takes 6 s to fail, or the sweep that fetches a restored
  object. It now waits for those, and for one resend.
- Objects were counted while absent sessions still aged, which causes an upload in each sweep. They are now counted only in runs whose sessions expire.

It doesn't cover a `load` or `save` that hangs, salvage, or rolling a release back. In the seeds any actor may halt while some object is
damaged; only a story checks that the others go on.

## Failed disks, reviewed

e4cd6ca changed the simulator's faults and one of its checks. Someone who didn't write it found it stricter than before:

- A disk may now fail while its node is down, which used to be skipped. The node hears of it at its start, as from the real store.
- A restart in a gentle run used to be excused for any node without a log. Now the reason must also be a lost race for its name.
  `bug-unanswered-join.patch`, which shows as that very restart, is still caught.
- The healing now mends the disks of machines that are down. Before, no disk was failing after it either, and no running node's disk
  is mended behind its back. Without that line 3 of 10,000 seeds fail (147, 6154, 8730), each only because a node whose disk is still
  broken stays drained: it is safe to switch off and says why, as it should. So the line hides nothing.

The case is rare, since a restart mends a disk: 33 starts on a failed disk in 10,000 seeds. With the failure kept through restarts
until the healing there were 7,620, and all 10,000 seeds passed. That variant was run once, and is not in the tree.

## Faults that last

Every fault used to end with the storm, so a cluster that got on only once it was healed passed. A fifth of the seeds now draw one or two faults that outlast it
(`lasting.rs`): a cut between two nodes, one way or both; one node without the store; one slow disk, or all; and a death with up to 7 MB of one actor's turns that only
the log has. All else heals, and then the players must finish, each drain must end, each dead node must be recovered, and every actor must answer. Only then do they end.
Half of these seeds have no other fault but orders and perhaps crashes. Without crashes or a long tail, they excuse no failover and no reconnect.

`sweep --lasting` runs only such seeds. Of the first 1,110, eleven failed:

| seeds | cause |
| --- | --- |
| 8 | [A node without the store couldn't empty itself](bugs/one-place-for-two-sick-nodes.md), since one with a slow disk had, or too few were well. |
| 1 | [Restarted nodes wait for the last proven one](bugs/the-only-witness.md). That was mended later. |
| 2 | The judge. With disks of 250 ms and credit for one message, a backlog passed steadily and took over 90 s. It now demands an acknowledgement in every 90 s, until all have come. |

A cut or a node without the store always has a spare node beside it, since a drain may wait if a log reaches no substitute replica.

## Absences

One harsh fault used to excuse every later `on_away`. Now something must have befallen that very client, or a machine that has had one of its sockets, and the excuse is
spent once the actor has acknowledged a later message of that channel (`world/absences.rs`). Slow nodes, disks, the store and the deaths of other nodes excuse nothing.
That found a false report after a recovery, in seed 402, one [after a discarded visit](bugs/attach-in-a-discarded-visit.md), and one
[after a cancelled drain](bugs/cancelled-handover-looked-like-a-drop.md). A plain client doesn't know its session, so the excuse of any plain client of that actor counts for it.

## Second reading of those changes

Someone who wrote none of them read the lasting faults, the judge of absences, the alarms for standstills and the changed stories, and asked of each whether it is as strict as before.

| change | finding |
| --- | --- |
| The judge demands an acknowledgement in every 90 s of a lasting fault, and not all within 90 s. | No channel can hide behind the others, since the storm is over and they run out of messages. The old limit still holds once the faults have ended. |
| The operator repeats a refused `uncordon` in a lasting fault. | It does so in every other wait too. No limit changed. |
| A rewind that closes a plain client's channel excuses its absence. | It is needed, and wide: all plain clients of that actor are excused from then on. Before the absences were judged one by one, the crash excused every client of every actor. |
| An absence is excused by any machine that has had one of the client's sockets. | So the crash of a client's *old* node excuses a false report. Only a node that was switched off as safe doesn't. The stories of that bug therefore count the reports themselves. |
| Three stories were freed of their draws. | Two have lower limits than before, and the third has the same judge. `backlog` still counts every letter. |
| A view that lags is named. | Read only. One that stays 30 s behind is named for 20 s of every 30. |
| The model of sealing forgets what no later step reads. | Each cleared field is read only while the writer runs, or only together with `restarted`, and neither comes back. The promise reads two fields, which are kept and can't change once the run is over. |
| The story of a stretched pause reads the deadline from the reason. | It would have taken the 10 s of an earlier step, which need no stretch. It now demands 6 to 9 s. |
| The test of a restore damages each copy of the manifest. | It has its old case and one more. |

The seeds draw long tails, slow disks, lasting cuts, one node without the store, failed and slow reads, and a stall after "safe".
They lacked one node that loses the directory for good, and now draw that too, until the node stops or is given up. In 1,109 seeds with lasting faults, that and the new draws found
[a writer that kept dead replicas](bugs/a-writer-without-the-directory-kept-dead-replicas.md), [a recovery that waited for one node](bugs/a-recovery-waited-for-the-last-of-a-build.md), and
[a claim that won unheard](bugs/a-recovered-shard-was-claimed-unheard.md). None failed once those were mended.

### Of that reader's own changes, and of two stories of clients

A third person read these, and wrote none of them.

| change | was the test wrong? | is it as strict now? |
| --- | --- | --- |
| The lasting cuts from the store and from the directory never strike one node. | No. It showed a fault of the system, which is open: `known_issue_the_actors_of_a_node_without_the_store_or_the_directory_go_on`, and a line in the README. | Only that pair is left out, and only where both last. Draw it again once that story passes. |
| The operator cancels no drain of a node without the store. | Yes. The runbook has `uncordon` forbid a node to empty itself, so the run gave an order and then demanded its opposite. | No check changed. Another drain is cancelled in its place, and `an_operator_can_keep_a_sick_node_or_drain_it_for_good` has the order itself. |
| An `uncordon` voids an earlier "safe". | Yes. A node that was told to stay may take shards again. | Nearly: a refused one voided it too. Now only one that was carried out does. |
| An alarm that names a backup isn't false. | Yes. The drain does wait, and rightly. The simulated operator takes 14 s to give up a backup that a node has left, where `decant backup` tries again at once. | It wasn't. A node that held its log for a backup long over would have passed, and since only a run's first alarm is kept, so would any later one. Now that alarm is excused only during a backup and for a second after, and hides no other. |
| `…left_unread_for_sending_too_much_has_no_excuse` became two stories. | Yes. Its client read everything, and it demanded that this one be closed. | Yes. One that asks too fast and doesn't read must still be closed as `too_slow`, and one that reads must get every answer. |
| The mutant `bug-absence-counts-from-the-last-refresh` was refitted. | Only its context was out of date. | It changes the same value. It was run, and its story catches it. |

That reader changed one story too. `a_damaged_object_stops_only_its_own_actors_until_it_is_restored` failed in 2 of 60 seeds once the collector's detours had shifted the draws. In the one that was traced, its last player dialled the balancer
three times without an answer, since that also leads to the machine that the story switches off. Its last two players now dial a node that runs, with the same limits, and 100 seeds pass. Nobody else has read that.

## A client that rightly left

Seed 12033089 failed with "p0 left a node for being slow". Its plan spares all nodes, but a quarter of such runs end with every node losing power, and an idle player was still connected. It left its dead node after 4.5 s of
silence, as it should. The check now spares the players from before that loss of power, and only from then on.

## A second reading of what changed after 4636cde2

The reader wrote none of these changes. Those not listed are as strict as before, or stricter.

| change | was the test wrong? | is it as strict now? |
| --- | --- | --- |
| The story of a starved node with its share of the work has quick turns, and a tenth more load. | Yes. Slow turns overloaded that node by chance, and then no bound on time holds. The old story fails in 19 of 900 seeds, and failed in 11 at 4636cde2: 17 wait for 3.0 to 3.6 s, and in two the node stays only sick. | For its purpose, yes: bounds and seeds are the same, and its mutant was run and caught. It no longer has a starved node with slow turns. |
| A player may leave its node after the run's final loss of power. | Yes, as told above. | Nearly. That player is excused for the rest of the run, and not only once. |
| A node may read one byte of an object in a copy of the store. | The proof has changed. | Yes. Nothing else reads only the first byte. |
| Proofs leave one object for each running node, and not none. | The proof has changed. | Yes. It demands exactly those, after a crash too. |
| The two stories of the only witness became one, which waits for a round first. | No. | It wasn't: the new cluster and the witness's own restart were gone. Both are back, and pass 100 seeds. |
| In the stories of a stale copy any node may say that it is unproven, and not only n0. | Yes. A node says so only while it has a request for the store. | Yes in what matters: the judge fails any node that uses the copy. |
| The known issue of a jump while a node is dead became stories that wait for a second first. | No. | It wasn't. The old case is back as a plain story, and passes 100 seeds. It waits a second more for the timer, within the same bounds. |

## What it doesn't do

- The time that work takes is made up, so it says little about overload or delay, and a process is only ever paused between passes.
- Monotonic clocks all run at one rate. A watch may lag, but never skips a change.
- Sockets are streams of frames: TCP, TLS and the kernel are left to the tests of `crates/edge`.
- One disk is lost in a run at most. The runs that lose more only check that nothing wrong is answered.
  No actor ends in those: the judge learns of an end from a registrar, which may be among the lost.
- It kept missing one known bug, even in 7,000 seeds aimed at it. Such cases are played by hand, in `scenes/`.

## A plan that broke its own rule

Seed 841422 failed with "a connection through a door ended", but no node ever saw a client. Its storm began before the cluster was up,
and joins, drains and outages of the directory kept the doors from being dealt for 3 s, so a player gave up its first dial. Such a start
is drawn only for plans that excuse waits. This one then lost its harsh faults, because it has a single copy, and so excused nothing.

Passing over that dial only moved the failure to the player's wait. So the checks stay as they are, and a plan that ends up gentle now
starts from a cluster that is up, like every other gentle one. All its other draws are the same.

Someone who didn't write the change replayed the seed before and after it, and accepted it. No door ever had an owner in the old run: the
first deal waits for a calm second, and its one claim met an outage. So no connection ended, and no promise says how soon a new cluster
opens. The rule is as old as the single-copy plans. By the odds of the draws, about one plan in 37,000 changes, and it keeps every check.
That the seed now passes shows nothing, since it is another run; the old one was never judged past its third second.
