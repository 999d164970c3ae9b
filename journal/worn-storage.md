# Worn storage

**Decision:** reads that fail are retried by object, in requests of their own. Every replica tells its writer whether its disk is short of
room, and a log with such a replica stops until it is trimmed.

## Objects that can't be read

A node has 64 requests for waking actors, and each was repeated until it worked. With some objects unreadable, 800 of 800 players with sound
ones got no answer. The tests now ask 150 victims one by one, on a folder and on SeaweedFS with rotten volumes.

| option | why not |
| --- | --- |
| More requests | It takes more victims, and no more. |
| Halt the actors after some failures, as for a missing object | An error doesn't tell a bad object from a bad store. An outage would close the channels of all who came for a sleeper, and invite a reset. |
| Put each failed request at the back of the queue | On a store that hangs, every victim would hold a connection for 3 s, again and again. |
| **One request at a time for each failing object, and 32 for all of them** | Chosen. The actors wait, and lose nothing. |

A backup and `decant actor reset` must not wait for ever. They give up on an object that still fails after the store has answered other requests
10 s or more after its first failure.

Reading the collector showed that one object that can't be deleted stopped it for good, since no round began before the last deletion had worked. A failed
deletion is now left to the next round, and the driver goes on past an object that it can't delete. The collector reports the time since it last got
rid of all garbage, whatever the cause, so a cause that we haven't thought of shows too.

## Disks that fill

The only limit on a log was 2 GiB. In an outage of the store, disks of 96 MB filled, every node reported a failed disk, and the runbook said
to empty it. That cost 68 of 200 actors their logs. The limit also counted only what came after the last checkpoint, so it did nothing in an outage of
the directory, when checkpoints go on and no segment can be dropped.

| option | why not |
| --- | --- |
| Derive `log_limit_bytes` from the size of the node's own disk | The log is also on two other disks, which may be smaller, or hold more than three logs. |
| A replica refuses batches when it is short of room | The log would commit on the other two, with one replica less. If it didn't commit, the node would lose its lease. |
| Stop below a fixed amount of free space | A disk that other files have nearly filled would stop three nodes, though their logs are tiny. |
| **Each answer of a replica says whether its disk is short of room** | Chosen. An idle log gets an answer every 400 ms, so this needs no message or timer of its own. |

A disk is short of room when less is free than twice what the logs take, or 1 GiB if that is less. A log on it may keep 1 MiB. Beyond that it runs no turn,
takes no shard and makes no copy for a drain, and it is trimmed as soon as it can be. So a small disk with a working store is slow, and not stuck.

The reserve was at first half of what the logs take. But a recovery writes a dead log again before that one goes, and a disk that wasn't yet short of
room could fill in one batch. After a loss of power, two stories filled a disk in 22 and 19 of 200 seeds, and with today's reserve in none. Where 1 GiB is less
than the dead logs, the recovery waits for each trim. For that, a log counts the batch that it has yet to send, and a replica frees a dropped segment
before it takes more, not at its next tick.

A log that stands still commits empty batches, to keep its lease, and each takes a block of 4 KiB on the disk. That would use up any reserve, so a
disk that is short of room rewrites every sparse file.

The runbook now lets a disk be emptied only after a drain has said that it is safe, and otherwise has its files kept. The steps for a restore and for a disk
that turns up also destroyed the last copy of something, and now keep it.
