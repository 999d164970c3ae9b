# Where a message's CPU time goes

**The problem.** `drain-one` cost 178 µs a message with a median of 5.3 ms, and `shooter` 208 µs with 1.9 ms. The goals are 70 µs with 2.5 ms, and 65 µs with 0.8 ms.
They are missed by far. This entry has the account, four small gains, and the designs that lost.

## The account

One node of `drain-one` at 06a217cc, with 7,700 messages a second, in one run on 32 virtual cores. The host took 0.9 cores away. The lab's figure also has the directory's CPU time.

| thread | µs a message | of that, the kernel's | switched in, a second | waiting for a core, µs a message |
| --- | --- | --- | --- | --- |
| the event loop | 104 | 29 | 910 | 4 |
| the clients' | 47 | 35 | 1,993 | 10 |
| quick workers | 13 | 4 | 793 | 16 |
| the disk's | 12 | 9 | 1,913 | 18 |
| the sentinel | 1 | 1 | 460 | 4 |
| **the node** | **178** | **77** | **6,166** | **55** |
| the node, with each thread pinned to a core | 164 | 73 | 5,622 | 18 |

A message makes 7.5 system calls: 1.4 writes to clients, 1.0 to peers, 2.0 reads, 0.7 of `epoll_wait`, 0.7 of `futex`, 1.4 readings of a CPU clock (the lab's hot room makes most of those), and 0.08 syncs.
A wake-up costs about 16 µs for the waker and 19 for the sleeper.

**A wrong guess: that passes and commits are most of the cost.** Twice as many beats add only 15 to 35 µs. And on a machine so crowded that nodes made a fifteenth of their syncs, a message still cost 113 µs.
Other crowded runs had 88 to 159. That one had this profile:

| what no batching removes | share |
| --- | --- |
| clients' sockets and their TLS. On one machine, a write also does the receiver's work. | 36% |
| the loop: gateway, host, and the links' encoding | 30% |
| visits. The handler and the search for its changes are a third of them. | 29% |

Only `memmove` (9%) and the prefetching of a visit (4%) stand out. Nearly every other hot instruction is the first touch of a socket, a key, a channel or an actor.

## What was kept

One build had switches, which took turns every two seconds within a run. CPU is a node's, in hundredths of a core. Each figure is one turn. The host took three cores away during this run of `drain-one`, so its
medians are noisy. That of `shooter` was quiet.

| | `drain-one`: CPU | median, ms | `shooter`: CPU | median, ms |
| --- | --- | --- | --- | --- |
| as it was | 144, 140, 143, 143 | 9.7, 12.3, 7.9, 6.1 | 164, 166, 165, 162 | 2.0, 2.1, 2.0, 2.1 |
| the loop runs turns for 1 ms of a pass, not 0.4 | 136, 135, 134, 130 | 9.7, 11.3, 5.8, 5.5 | 157, 156, 155, 157 | 2.0, 2.1, 2.0, 2.0 |
| clients are read 1 ms before the commit, not 0.8 | 144, 137, 146, 138 | 7.1, 5.4, 7.5, 5.4 | | |
| the prefetching and the cache below | | | 161, 165, 158, 160 | 2.0, 2.1, 1.9, 2.0 |

- **The loop's turns.** A beat's turns took a little more than 0.4 ms, so most beats woke a worker for the last few. That switch also let the loop take visits of up to 0.5 ms, in place of 0.1. That half was not kept, since it would put
  the turns of `busy-rooms` on the loop, and the two were not timed apart. In an earlier run, a loop that kept only the visits under 0.1 ms had 143 and 135, against 148 and 144.
- **The earlier read.** In that earlier run, 1.1 ms gave medians of 5.9 and 5.4, against 6.0 and 5.7. So the gain is probably a quarter of a millisecond.
- **Prefetching.** A connection's key of TLS now comes from memory during the system call before its record. Its slot, and an actor that has become ready, are fetched together with others. That is 2.5% of a node.
- **The allocator's cache.** A thread that runs turns keeps three blocks of each size up to 32 KB, so the copy of a state needs no lock. That is 1.1%, for 550 KB a thread at most.

The last two were measured on a crowded machine, by profiling two nodes with them and two without at the same time, and then the other way round.

| samples | without | with |
| --- | --- | --- |
| writes to clients, which didn't change | 4,547 | 4,598 |
| sealing records; opening them | 352; 220 | 144; 71 |
| a wing's commands; beginning visits | 417; 413 | 333; 334 |
| the handler's copy of a state; freeing the old one | 611; 179 | 473; 76 |
| all | 20,993 | 19,409 |

**A whole run doesn't show those two.** With them and without the first two, `drain-one` had 180 µs and 5.25 ms, against 182 µs and 5.38 ms at 06a217cc. That is one quiet run each, with
other changes between them, such as credit on links. [The benchmarks](../docs/benchmarks.md) have the runs with all four. None of the four adds any work to an idle node.

## What failed

**More threads for a busy loop.** A message passes through loops six times and waits for a pass each time, so shorter passes should have lowered the median. They did on three nodes in one calm moment: 3.5 ms against about 4.3.
On eight, the threads that took the work waited for cores instead, and the loop spent much of what it saved on more passes. Each row has its own run's baseline in brackets.

| | `drain-one`: CPU | its loop | median, ms | `shooter`: CPU | median, ms |
| --- | --- | --- | --- | --- | --- |
| all turns on workers | 174, 175 (148, 144) | 70 (86) | 5.5, 5.6 (6.0, 5.7) | 198, 194 (173, 175) | 2.7, 3.3 (2.4, 2.5) |
| and the gateway on a thread of its own | 184, 185 | 63 | 7.7, 6.8 | 201, 206 | 4.0, 3.9 |
| or the gateway on the clients' thread ([the patch](attempts/help-for-a-busy-loop.patch)) | 164 to 173 (140 to 144) | 62 (80) | 5.8 to 8.3 (6.1 to 12.3) | | |
| two threads for sockets | 162, 161 (148, 144) | 89 | 6.6, 6.4 (6.0, 5.7) | 191, 189 | 3.2, 3.0 |

These have the first row's baseline too.

| | `drain-one`: CPU | median, ms | `shooter`: median, ms |
| --- | --- | --- | --- |
| the loop polls for 60 µs before it sleeps | 151, 142 | 5.7, 5.4 | 2.1, 2.8 |
| for 400 µs | 159, 155 | 5.9, 5.2 | 2.2, 2.6 |
| it looks at its links after every 80 µs of turns, and gives none away | 143, 135 | 6.4, 5.4 | 8.8, 10.6 |
| clients are read at once | 160, 154 | 5.8, 4.6 | |
| a beat of 1 ms | 164, 159 | 6.0, 4.7 | |
| both, and no batch waits to share a sync | 167, 167 | 5.3, 4.4 | |
| the sentinel looks every 10 ms, not every 2 | 153, 146 | 6.7, 5.8 | |

So `read_lead_us = 0` buys up to a millisecond for 8% more CPU time, and leaves the loop at 94%. That stays the operator's choice.

- **Writing to peers once in a pass,** and not also before its turns, saved 2 to 3%. It had cost 0.1 ms [before](links.md), and was not kept.
- **`commit_halvings = 1`** is a trade, not a gain. At 1,000 messages a second a node took 0.64 cores with a median of 1.63 ms on a beat of 0.5 ms, and 0.55 with 1.85 ms on one of 1 ms. The default stays 2.
- **Huge pages, on half of the nodes.** Those nodes took 2% less than the others before, with a wide spread; 6% less with their code in huge pages; and 11% less with their heaps too. In `shooter` both together gave 1%.
  Code gets there only by replacing its mapping with a private copy, which takes tens of megabytes and its names from every profile. The heap's part speaks for [the earlier patch](attempts/huge-pages-in-the-background.patch), but one noisy run is too little to bring that back.
- **Built, and dropped because they were never timed:** acknowledging an idle actor's letters without a visit (an estimated 1.5%), and having the handshakes' threads write their answers (an estimated sixth of a login's time on the first thread).

## What is left

| | measured | goal | what stands between |
| --- | --- | --- | --- |
| a message of `drain-one` | 178 µs before these changes | 70 | The kernel alone takes 77 µs, and 35 of them for clients' sockets. The roofline of 46 has no gateway on another node, and no pings, timers or letters. Only a match whose players connect to its own node would avoid the hop. |
| its median | 5.3 ms before them | 2.5 | No arrangement of threads or beats came under 4.4 ms on eight nodes. |
| its bytes between nodes | 1.4 KB | 0.7 | [The log's two copies](links.md#the-bytes-between-nodes) are more than the goal. Nothing was changed. |
| logins | 145 µs each on the first of the clients' threads, on a crowded machine | 10,000 a second | That allows 6,900. This thread accepts, writes all handshakes and checks all tokens. Each wing would need its own listener. |
| memory for a connected player | 12.6 KB of heap: a node grew from 20 to 210 MB with 15,000 of them, their actors and 1,500 lobbies | 12 KB | A fifth of those pages were first touched by a checkpoint. |
