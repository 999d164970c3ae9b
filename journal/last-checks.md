# The last checks

A tester that wrote none of the product, a model, ran these on nine cores of a machine that other work kept full. 95dc6524 is the last change of the product, and 583319b2 is fifty commits before it.
**No acknowledged message was lost, repeated or reordered, and no answer was wrong,** but for the known case of disks that all go back together. [The list of promises](../testing/audit/promises.md) has each row.

| check | at 583319b2 | at 95dc6524 |
| --- | --- | --- |
| The audit, at its full load, with six hosts a node | 107 of 116 episodes, and 7.3 million acknowledged messages. **It failed,** as below. | Passed: the ten episodes from the 107th on, four others, the salvages and the restore, with 1.8 million acknowledged messages. |
| The recorder | 21 runs, 1.2 million turns and 38 million checks. Four of the runs had most of the later changes. | 7 runs, 362,270 turns and 11 million checks |
| The cases of listed bugs | 220 of 221 hold. | 72 of 73 hold: those of lost data, wrong answers and operations. |

The case that fails is that of the disks. The two cases that need Kubernetes weren't played, nor were three of the recorder's fifteen earlier runs: hangs and bars, bad returns on four socket threads, and faults of over 120 s.
The 20 tests of stored data passed on the last code. They open what b810d9e1, 9b4b1d2f and 7d97cce5 stored.

The recorder is no part of this repository. It gained groups, seats, pools, queries, the C++ client, a roll from 46763adc and back, and hosts on threads. It stops one host's thread as a debugger does.
To recall hosts under load, some runs used a build in which a node is busy or calm by chance. Three planted errors showed that its checks of queries can fail.

## What was found

| find | evidence | now |
| --- | --- | --- |
| A host that was recalled during a slow turn leaked that turn's thread. | 240 threads after 145 s of recalls | Mended |
| In a move, a slow actor waits for a neighbour's long turn. | In `attack:hung_turn` one waited 2.9 s, until the very moment at which the hung turn was given up. A story repeats it, and passes with a quick neighbour. | A known issue |
| A starved node with several hosts drains slowly. | In `starved:drain`, with 0.097 cores and 17,600 actors, it wasn't safe after 90 s, and ten connections broke. Alone, with 0.08 cores, the episode took 34 s with six hosts and 17 s with one. | A known issue. The cause wasn't traced. |

## Other failures

- **The audit ended at `services:kill:empty`,** since it didn't see six settled nodes for half a second within a minute. All six were settled at the next look. Exports of 6 to 12 s ran back to back meanwhile, and probably kept old segments alive. One wait of 6.8 s there had 3.1 s in which the load itself stood still.
- **`writer_cut:from_replica_too` was out of date.** It demanded a blocked drain, which now ends through a third node. It now demands that end while the cut lasts, and then kills the writer.
- **The audit's judge of breaks had become too mild.** Since 8b098374 it excused any break at a door that a killed node was taking, and so the very resets that `sockets:kill_target` looks for. Only `death_after_uncordon` has that excuse now, and only for a client that has heard nothing since the death. A second model read both changes, and accepted them.
- **The recorder had 18 episodes with late answers,** of up to 6.9 s where 2 s are promised, and 5.4 s where 5 are. In 17 its own load stood still for a second or more meanwhile. The other wait, of 2.2 s at 95dc6524, wasn't traced.
- In the first four runs, which had about one core, two raw clients gave up a silent connection, and 37 checks of presence failed. Nine of those had no report at all, probably since the game didn't note doubts yet. The others were early or late. With doubts noted, all 96 such checks at 95dc6524 held.
- A node on a copy of the store wrote the directory's mark there, which is a known issue.
- The recorder's own mistakes: it took the C++ client's refusals and a failed `flush` for answers and for a stall, a leaving node's 503 for an incomplete query, and a rightful refusal to start for a crash. It also expected `decant upgrade finish` to fail among old builds alone.

## The checks of the fixes since 9b4b1d2f

All ran on one machine of 32 cores, which other checks kept full. "The last code" below has the last change to the product, which raised the peer protocol to 17.

### At the last of those fixes

**A record of clients' requests,** with a checker that a tester, a model, had extended: 16 runs, 560,039 turns and 14 million checks. No acknowledged message or letter was lost, repeated or reordered.
Of the frozen promises it checks 71 rows, and 95 in part. It leaves out 44, among them the large fleets, sick nodes and the loss of unsynced writes. Three runs had one complaint each:

- An absence was reported after 5.8 s, on a line with a long delay. It may be [the known lateness](bugs/a-move-puts-off-a-busy-clients-absence.md), and wasn't traced.
- An effect's result took 8.2 s, just after a drain, while two zones had lost each other. An earlier run had a wait of 6.8 s there. That wasn't traced.
- A plain client's unacknowledged message had no turn, though the next one had. Its channel was closed for a rewind before any answer. That run made such messages fail for a backlog at that very receiver,
  so the failure was probably lost with the channel, as is allowed. The record can't prove that.

**The audit** played the 116 episodes of a standard run at its full load, in parts side by side. The six parts that were judged had 6.7 million acknowledged messages, and lost, repeated and reordered none. Four passed. The others:

- A starved node wasn't named within 10 s, in `starved:drain`. That is a known issue. It also showed in `starved:busy`, in a part whose records we deleted by mistake before they were judged. Its episodes were played again.
- Six connections broke in `death_after_uncordon`. The killed node was just then taking their door from another. By the logs they had probably reached it, and so may end with it, but the audit counted them at their old node.

**The simulator** passed 21,500 fresh seeds, from 950000000 on. The machine had no time for 100,000. `make demo` passed in a fresh clone.

### At 04618f2a

**`make audit`** ended at its 97th episode, which took a build's rightful refusal for a crash. That episode now demands the refusal, and a second reader, a model, found it as strict. It passed, with the 19 after it.
Two waits were too long, of 3.8 and 14 s, both while a run of 200 nodes starved the machine.

**The 200 cases of the listed bugs.** 193 held. One is the known issue of disks that go back together, and one had a client that can't read fragments; its adapted copy holds. Four failed on the starved machine, and held when played again.
One showed [a bug that was still there](bugs/a-silent-name-server-took-the-store.md). The two cases that need Kubernetes weren't played.

**The mutants.** 245 of 254 were caught. One of the others was given up after some thousand seeds. Most had survived since later fixes had blunted their stories. Each now has a story that catches it, as a run of those nine on the last code showed.
`rollback-for-good` had to break two paths for that, so no mutant checks `can_run` in `placement/waiting.rs` alone.

## After the last change

The product's code was that of b4372860, in a release build, on an otherwise idle machine. Its lead author started these runs; the audit's episodes and judge are the independent tester's.

- **The audit** passed 21 episodes in two runs, with the seeds 3785431593 and 771721240, and 649,000 acknowledged messages. They were the storm, all faults in a move of sockets, four faults behind a fence, three of real-time matches, and five more.
- **Of 10,500 fresh seeds,** from 804000000 on, one failed. In 804004182 a player of a group's member can't finish during a lasting fault. It repeats, passes at 95dc6524, and was [traced later](two-stalled-seeds.md). The run ends there, so its record was not judged.
- The extended recorder and the bugs' cases were not repeated.
