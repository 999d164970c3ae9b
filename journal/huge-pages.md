# Huge pages, kept

## The problem

A node's profile is flat, and most of it is the first touch of something. Where nodes share cores, each pass begins with an empty TLB, and on a virtual machine each miss walks two sets of page tables.
Huge pages were tried [four](stalls.md) [times](links.md) [before](message-costs.md), and [last](drain-waits.md) left as a patch whose gain was uncertain.

## What was measured

24 nodes had the load of `fleet-200` each, on five cores of a busy machine. Some nodes had the change and the others didn't, in the same run, so the machine's noise was common to both.
The builds had no link-time optimization. Each figure is a node's mean CPU time in percent of a core, without the highest and the lowest node.

| run | without | the code | the heap | both |
| --- | --- | --- | --- | --- |
| 12 nodes each | 12.9 | | 12.1 | |
| 6 nodes each | 11.6 | 11.2 | | 10.4 |
| 6 nodes each, with a profiler running | 11.8, 11.7 | | | 11.5, 11.7 |
| 12 each, as kept, in four windows of 14 s | 11.6, 11.0, 12.0, 11.3 | | | 10.8, 10.2, 11.3, 10.5 |

So both together save about 7%. Groups of six differ by 3% without any cause. The thread itself takes 0.03% of a core once the heap has stopped growing, and the heap was no larger: 54 to 58 MB against 53 to 56.

## What was kept

- **A thread collapses each stretch of 2 MB that is seven eighths full** at two looks in a row. It looks once for 0.4 s of the node's CPU time, so an idle node spends nothing.
- **It does so again every eight looks.** The earlier patch tried a stretch once. But the allocator gives small holes back after 30 s, and each splits a page: 36 MB in huge pages became 16 within seconds.
  Stretches with large holes stay split, so 16 to 33 MB of 54 are huge in the long run.
- **The code is aligned to 2 MB,** by one section of one byte. The kernel then collapses it in the page cache, which all nodes of a machine share. That takes nine bits from the randomness of the program's address.
  A program that was just written is refused until it has reached the disk, which the later tries see to.
- **A debug build does none of this.** Its code is several times as large, and would all count as resident.

## On 32 cores

**`fleet-200` got less than this.** In three runs of a release build, no code was in huge pages, and only 10 to 16 MB of each node's heap, 85 s after the run began. We don't know why the kernel refused the code.
The build with link-time optimization and that machine are both suspects, since all runs above had neither. A message took 356 µs in the one quiet run, against 363 to 380 for an earlier commit on another day.
The effect of a collapse on the worst waits of `drain-one` was not timed.

## What failed

- **Stretches that are only two fifths full** gave 38 MB in place of 32, and no gain: 10.7 against 10.4.
- **Waiting for the code first.** A trial retried each of its stretches ten times before it went on to the heap. On one machine the kernel refused the code for good, so those runs had no huge page at all.
- **Prefetching a link's TLS state** during the system call that reads its socket. Reading then took 15 to 25% *more* samples. The state is large, and most of what it points to isn't used.
