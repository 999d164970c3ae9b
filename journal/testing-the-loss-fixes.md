# A second look at the loss fixes

A tester, a model that had written none of the fixes, read each one and tried it on real processes. It also read every test and check that those fixes had changed.

## What it found

**An awake actor was lost after `decant accept-store`.** A move carries the actor's place in the store, and the target builds on that place. So an actor that left a stale node rested on a lost object, and
nothing stored it anew if its target wasn't stale, or had accepted first. Status had no problem. After a drain, the acceptance and one crash, 5 of 16 and 7 of 60 awake actors were missing. Without the drain, none was.

- A stale node now sends its awake actors without their places.
- A node may move an actor before it has noticed. So `accept-store` now has every named node store its actors anew, and the runbook names all nodes.

The first try found nothing, since it let the actors fall asleep, and a sleep writes a new snapshot. Only a crash showed the loss.

**A player who ended each actor that it had made hang was never barred.** Nodes count a player's hangs on other nodes by the quarantines in the directory, and [an ended life's](quarantines-and-lives.md) was removed within a second.
A quarantine that names a player now stays until it is lifted, as it did before. It still stops nothing in the next life. A count in each node's memory was turned down, since no lift would clear it and a new node would lack it.

**A damaged copy of the revoked keys stopped a node** with "data_dir: stream did not contain valid UTF-8", which invites emptying a sound disk. The message now names the file and the step.

**One promise said too much.** A backend's call got 404, and the same call then ran under a token of that subject without `backend`. A player's failure must not bind a backend, so this belongs to
the assumption that a subject is one caller. The documents now say so.

## What held

| what | tried with |
| --- | --- |
| Orders | Done and void orders, and then a reset, a deletion, an end, an import, a sleep, a drain, a crash and a stop. Each of 21 orders settled as before, and its late copy changed nothing. |
| The clock | A jump of two days, `set-clock`, a lost etcd, clocks that come back, a stop, a kill and a restore, on one node and on three. A keyed call ran once, and no timer was early. |
| The store's guard, and the collector | 62 drains, kills, pauses, backups and lost copies of indexes, with a round every 300 ms. No node called the sound store stale, and nothing was lost. A stop of all stale nodes exits with 1. |
| Presence | A silence through a move, a cut of 48 s without etcd, a stop and a kill of all nodes, a frozen drained member, and a reused channel number. Every doubt ended. |
| `Opaque` | A release that narrows `f64` to `f32`, and then a roll to `Lenient`. Only the actors with inexact values waited, and status named the step. |
| Real-time actors | A crash in a slow turn, with states of 100 bytes to 20 MiB. No shown turn was lost. |
| Joins, keys and imports | Stamps from 0 to 2^64 - 1, a lying resume, mixed key files, an emptied `revoked.keys`, and eleven forms of JSON. |
| The C++ client | 13,832 answers under the sanitizers, through a drain during a loading screen, kills, a pause, a reset, a stop and a restore. None was wrong. |
| The earlier cases of lost data and wrong answers | 72 of 73 hold. The other has disks that go back together, which the guarantees exclude. |

## The changed tests

All are as strict as before, apart from the promises that changed, with two gaps.

- Two tests showed that no step of the clock shortens a receipt's day. Their replacement has no step, so it would pass if the deduplicator went by `cx.now()`. The case `a-step-of-the-clock-drops-receipts` now has one.
- The simulator no longer plays a library without stamps. Only unit tests and raw clients cover that rule of the door.
