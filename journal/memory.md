# Memory of idle actors and idle streams

The goals are 1 KB for an idle actor and 20 KB for an idle TLS stream, beyond the game's state. The first is about met
at the margin. The second is met by the connection alone, and has not been shown for a whole player.

Each figure is the difference in the nodes' resident memory (`use_over_time[].nodes_rss_mb`) between two sizes, on four
nodes. The machine was very busy, which changes how many actors are awake at once during the seeding.

```sh
decant-lab run workloads/idle-actors.toml --set protocol.session_timeout_ms=16000 --report large.json
sed s/400000/100000/ workloads/idle-actors.toml > small.toml      # and the same for this
decant-lab run workloads/idle-streams.toml --report large.json    # and with count = 10000
```

The tables are from before the change of allocator; [stalls](stalls.md#fresh-memory) and [first-design-benchmarks.md](first-design-benchmarks.md) have the later figures.

## An idle actor

Each has 1,000 bytes of state. The lab's game adds about 80 of its own, which count against us here.

| run | 100,000 actors, MB | 400,000, MB | bytes beyond the state | the same against 1,000 actors (121 MB) |
| --- | --- | --- | --- | --- |
| the file's seed, an earlier commit | 341 | 956 | 1,050 | 1,090 |
| seed 101 | 509 | 1,076 | 890 | 1,390 |
| seed 102 | 497 | 1,035 | 790 | 1,290 |
| seed 103 | 469 | 1,045 | 920 | 1,320 |

The last three flatter us in the fourth column, because their small runs kept the pages of the seeding. So an idle actor
takes about 1.0 KB, and up to 1.4 KB with what the allocator keeps.

- The first measurement gave 1,640 bytes, and did not fall when the sessions expired. A node with no traffic never gives
  freed pages back: at 100,000 actors it held 495 MB, and 334 MB with `MIMALLOC_PURGE_DELAY=0`. So the workload has a
  little traffic.
- A sleeping actor's snapshot still holds the session that seeded it. Taking it again when that expires gained nothing
  (354 MB against 341, one run each), and was dropped.
- Not tried: an actor with no session, timer or letter could keep only its snapshot, and drop its ledger and mailbox.

## A burst of idle actors

Creating 2 GB of players on a node took 4.2 GB of memory, and `sleepers.toml` peaked at 2.6 GB and ended at 694 MB. We suspected
fragmentation. To see, we built jemalloc with its `stats` feature and had it print its totals (`MALLOC_CONF=stats_interval:400000000`).

The peak is live data. Every actor stayed for `sleep_after`, and a new one holds its state three times: as the game's structs, as saved
bytes, and in its log entries. While 400,000 players were created on four nodes, one node's live heap rose to 288 MB, and fell to 127 as
they went to sleep. The pages in use were never more than 25 MB above that, so fragmentation was small at this size. We didn't repeat
this at full size, and so don't know how much of the 694 MB it was.

Now an idle actor sleeps early once 32 MB of others have become idle after it (`host/storage/crowding.rs`). It is first cut down to one snapshot,
and a checkpoint comes as soon as 32 MB wait for one. If 64 MB wait, new and sleeping actors are held back until the store catches up.
Without that last rule, a story in the simulator with a slow store had idle actors pile up.

| run, on a very busy machine | before | now |
| --- | --- | --- |
| creating 400,000 small players on four nodes: largest live heap of one node | 296 MB | 145 MB, and level |
| `stored-2gb.toml`: jemalloc's largest resident size on three nodes, up to the final check | 4,170 MB for the whole process and run | 310 MB |
| `stored-512mb.toml`, which passed: largest node at its peak | 1,219 MB | 192 MB |
| 6,000 returning players and 750 rooms on each of three nodes, which is what `sleepers.toml` ends with: largest node at the end | | 351 MB |

The first two runs were stopped after four minutes, before their verdict, and only the third had the rule that holds actors back.
The last has few sleepers; those of `sleepers.toml` would add about 18 MB.

Two simpler rules were rejected by argument:

- *Sleeping early only beyond `max_state_bytes`.* That is a third of the machine, and a burst triples it. It is kept as a second limit.
- *A plain limit on all idle actors.* A game whose actors get a letter every ten seconds would load them again for each letter, however much
  memory it had. So an actor that is needed again within `sleep_after` is exempt. Its snapshot has the time of its last turn, so this
  works even if it was asleep meanwhile.

Our first version asked for the checkpoint when it picked an actor. The checkpoint then came before the actor's snapshot, and the actor
waited for the next one.

## An idle stream

The connection alone takes 15.3 KB ([doors](doors.md); `crates/edge/tests/memory.rs` holds it to 20). A client of the lab
also has a player actor and two sessions. The kernel's memory for the socket is in neither figure.

| seed | 10,000 streams, MB | 40,000, MB | KB for each | reconnects in the two runs |
| --- | --- | --- | --- | --- |
| 101 | 408 | 1,855 | 48 | 0, 108,120 |
| 102 | 405 | 1,469 | 35 | 166, 83,078 |
| 103 | 402 | 1,407 | 34 | 241, 69,048 |

**Five of these six runs failed**, so the differences hold the remains of a storm. They ran at once, beside builds and
tests. Starved nodes fell silent, clients dialled again, and the handshakes kept the nodes starved for up to four minutes.
The one run that passed has about 29 KB for each player, against a cluster of 1,000 actors. s2n-tls can free a
connection's handshake state, but its Rust binding doesn't offer that call. That is the next thing to try.

*Superseded: clients now [stay with a slow node](silence.md).*

## A node that never restarts

In the first [hour of random faults](long-runs.md#the-hour-of-random-faults), the node that is spared grew from 93 to 109 MB.
The first guess was a map that is never pruned. Those that exist hold the ids of dead runs, a few bytes for each restart of a peer.
So the hour was run at f7b2ceb with an allocator that counts live bytes and samples who asked for them. Means, in MB:

| quarter | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| resident, without mapped files | 73 | 84 | 89 | 88 |
| live heap | 26 | 30 | 32 | 30 |
| of that, TLS connections | 5.0 | 5.9 | 6.9 | 6.3 |
| the store's catalog of batches | 1.9 | 3.4 | 3.5 | 2.5 |
| turns since the last snapshots | 2.5 | 2.9 | 3.2 | 2.7 |
| the store's two buffers | 2.3 | 2.6 | 2.6 | 3.1 |

The live heap rises and falls, and was 23 MB in the third sample and in the last. No caller's share kept growing, beyond buffers that
keep their largest size. The samples would miss a leak under about 0.1 MB, or one in C code that calls `malloc` itself.

- **The node's load is not level.** The clients of a node that dies resume at other doors, and this node's doors never break. Doors are
  evened out by their number, not by their clients. With seed 7 it held 625, 678, 781 and 775 connections in the four quarters, where a
  sixth is 468; with seed 6212 it held 731, 750, 749 and 915. None had leaked: the nodes' counts added up to the lab's, exactly.
- **Resident memory follows the peaks.** A recovery or a drain lifts it, and the allocator can't give back a page that has one live
  block. A longer life has had higher peaks. This is inferred from the gap between the first two rows; how far it goes in a day is not known.

The second guess was the allocator of the time, mimalloc, which keeps pages for each size. That was wrong too. With seed 7, one run each, the node ended at 109 MB
with mimalloc, at 112 with large blocks left to glibc (`attempts/allocator-by-size.patch`), and at 106 with glibc alone. So nothing was changed
then. jemalloc came later, for another reason ([stalls](stalls.md#fresh-memory)).

At bda0a2a the hour failed with seed 7: the node went from 80 to 92 MB, in steps. It had gained as much before, from a higher start. We had
kept freed pages for five minutes for the sake of large snapshots, without having measured that against less. A hot room reuses its pages
every few seconds, so 30 s should serve it as well, and two hours with 30 s had been level. In turn on `drain-one.toml`, 30 s gave a main number
of 19.7, 14.6 and 19.3 ms, and five minutes 44.2, 31.7 and 13.8.
