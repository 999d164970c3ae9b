# Fewer bytes between nodes, without a leak

**The problem.** A message of `drain-one` sent 1,410 bytes between nodes, and the goal is 700. At usual prices, the part that crosses zones costs about ten times
the message's CPU time. [LZ4 saved a fifth](links.md#the-bytes-between-nodes), but had to be off, since a compressed size can reveal another player's data.

## What a turn logs

We read the log of a small run. A plain turn has 287 bytes, and goes to two replicas.

| part | bytes |
| --- | --- |
| the game's names of fields and variants, in its patch and its answer | 85 |
| the 64 changed bytes, rounded to words of 16 | 80 |
| the ids of the actor and the session, the time, the seed and the state's hash | 52 |
| the game's other values, and tags and lengths | 70 |

A message makes about 1.3 turns. Its mail takes 370 bytes more, and packets' headers and TLS about 140.

## The options

| option | its own gain | verdict |
| --- | --- | --- |
| A patch leaves out the equal bytes at a run's ends | 15 bytes a turn, on disks too | Kept. |
| A link replaces each name of the game's schema by two bytes | 16% of that log's bytes. In a loop of its own, on a busy machine, that takes 1.4 ns a byte, and 0.3 to undo. | Kept. |
| LZ4 of each batch, as a setting | 19% of all bytes | Removed. Nobody could turn it on without weighing a leak. |
| The names' numbers in the log itself | The same, and on disks too | Not built. It is a new stored format, and a fold would need the types. |
| A table of ids for each link | About 130 bytes a message, estimated | Not built. The link would have to parse entries, and keep a table as large as its node's actors. |
| Matches between records, if they are long or aligned | | Not built. A player who knows the bytes before a secret can still guess it byte by byte. |

The dictionary is the game's own schema, so it is no secret, and a frame's size never depends on whether two of its parts are equal. Each end of a link sends a fingerprint first.
While a release that changes names rolls out, the links between old and new nodes carry plain frames. So do frames over 16 KB and mail that waits for its link, since their
node has no time to spare. Credit counts a frame's plain length, which is what it takes of its receiver's memory.

## What it costs

Runs in turn with e0fdf6fe showed that a message of `drain-one` had become dearer. These are one run of each commit on 32 quiet cores, with one seed.

| commit | CPU time, µs | median, ms | bytes | main number, ms |
| --- | --- | --- | --- | --- |
| e0fdf6fe | 163 | 4.83 | 1,387 | 99 |
| fa785400, with the lines for credit | 171 | 5.04 | 1,408 | 78 |
| 7b283777 | 173 | 5.06 | 1,403 | 23 |
| 0b95eb1f, with the dictionary and shorter patches | 172 | 5.08 | 1,131 | 40 |
| 6294b14b, whose spare threads end sooner | 177 | 5.34 | 1,138 | 23 |
| fd2adb41 | 174 | 5.23 | 1,129 | 23 |

Profiles of the first and the last put 3.7 µs a message on the dictionary, 2 more on the clients' threads and 1 on the store's writer. No other function grew by over 1 µs.
The dictionary stays, since the 270 bytes that it saves cost more than that. The step to fa785400 is unexplained, and the load generators' CPU time rose by as much there.
The main numbers of 40 to 99 ms were not traced. The first run's control was worse than its drain.

## What is left

The goal is out of reach with this workload. With tables of ids as well, we estimate 900 bytes. The game's own values, in two copies of the log and in the mail, are over 400, and headers 140.
