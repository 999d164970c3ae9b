# Where turns run

**The problem.** The first version ran every turn on the thread that also ran the protocol. One room with dear turns delayed every other actor on its
node, the pongs to its peers and the drain itself, and a turn that hung cost the node a restart. A node could use only one core for the game.

**What all options share.** An actor *visits* a worker: it is moved there with its mail, and comes back with a report. So actors need no locks, core
stays free of threads, and the simulator can run a visit at any later time. There are three lanes (quick turns, slow turns, and bulk work such as saving
for a checkpoint), and each is shared by start-time fair queuing.

**The options**, on `drain-one` with 32 virtual cores. These are single runs, so only the differences in CPU time mean much.

| design | CPU for a message | main number | a turn that hangs |
| --- | --- | --- | --- |
| every turn on a worker ([patch](attempts/every-turn-on-a-worker.patch)) | 188 µs | 35.1 ms | holds one worker |
| cheap turns on the loop, unguarded (an experiment only) | 151 µs | 24.9 ms | stops the node |
| cheap turns on the loop, with a sentinel (**chosen**, 2ea991b) | 162 µs | 33.1 ms | holds the loop for 4 ms at most |

Waking a worker and waking the loop again cost more than most turns do. But an actor whose turns have been cheap can have a dear one at any time, so
the unguarded design breaks the promise that a slow actor harms only itself. In the chosen design the thread puts the loop down while it runs a job. If a
sentinel finds the loop lying there at two looks in a row, a new thread picks it up. The price is one more idea to understand, and 11 µs against the
unguarded design. In the run with 33.1 ms, the recorded stalls were disk syncs of up to 21 ms.

**An actor that falls behind.** At first every visit had a slice of 1 ms. On 8 cores, the busiest rooms of `busy-rooms` then fell 28 s behind, although
cores were idle: between two slices the actor waited for the loop. An actor that three visits haven't caught up now gets slices of 4 ms in the slow lane. We
measured the result only on 32 cores (main number 50.4 ms, drain 3.9 s), so that is not a comparison of like with like.

**Large audiences.** With turns off the loop, `audience` was bound by one thread that encrypted and wrote to every socket. A broadcast's writes are now shared
among threads, 64 sockets or more to each. The main number went from 237 to 63 ms, the p99 without a drain from 81 to 38 ms, and the drain from 5.9 to 3.9 s.

**Cores, large states and busy actors.** All of these figures were taken on a busy machine, with a load average of 65 to 85 on 32 cores. They show that the
things work, and are no benchmark.

| command | what | result |
| --- | --- | --- |
| `scripts/heavy-turns` | Turns of 2 ms in a second, on 1, 2 and 8 cores | 318, 575 and 1,857, which is 5.85 times the first |
| `decant-lab run workloads/giants.toml` | The drain of a replayed room of 256 MB of structs, with 500 messages a second | 4.5 s; its players' worst delay was 60 ms |
| | The drain of an actor of 256 MB that is saved after each turn | 7.5 s; its own two clients were checked but not timed |
| `decant-lab run workloads/hard-to-move.toml` | Three moves of a replayed room of 32 MB of structs | fenced for 3 to 4 ms; worst delay 59 ms |
| | Three moves of such an actor that is saved after each turn | fenced for 4 to 6 ms; worst delay 184 ms, with the turn's own save |
| | Three moves of a room that needs four fifths of a core | fenced for 3 to 9 ms, and each was over within 40 ms |

That last room didn't get the CPU time that it needed. It was seconds behind before its first move, so its players' delays (up to 23 s) say nothing about the moves.
The limit of a state is 512 MiB, and `testing/e2e/tests/hazards/large_states.rs` shows what happens beyond it.

**Wrong guesses.**

- We thought that the loop was spinning, because `top -H` showed the main thread as busy. It was showing the total of the process there.
- We thought that the room of four fifths of a core fell behind because it waits for the loop between its slices. Slices of 24 ms changed nothing, in two runs side by side.
  All nodes together got 0.56 cores in each.
- `postcard::to_io` looked free, but its small copies were 16% of the loop's time. A flavor that appends to the buffer removed them.
- The warning about dear saves fired for tiny actors, because their thread had been preempted. It now goes by the quickest save of a sweep.

## Where a message's CPU time goes

We profiled three nodes under `drain-one`'s mix, on a machine so busy that they fell behind. The loop had 40% of the nodes' samples, the clients' thread 26%, workers 23%, and the shared writes 7%.
No function of ours had over 3% of the total. Most samples were the first touch of a connection, a channel, a slot or a session, and on these virtual machines a miss of the
cache costs about 400 ns ([stalls](stalls.md)). Two walks at each tick touched every channel and every sender that had been active, only to find them answered. Those now leave their
lists with the answer. What the first design didn't pay for is a save and a comparison after each turn of a saved kind, an image beside each actor, and the uploads.
