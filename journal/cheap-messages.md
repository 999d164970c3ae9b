# Fewer allocations, and why the loop doesn't write to the disk

**The problem.** A message of `drain-one` made 7 system calls, 54 allocations of 34 KB and 110 hashes, and a commit took 0.6 ms of CPU time. The goals were 3, 8 and 10, and
a disk that the loop writes to by io_uring. **They are missed.** The changes below save 3% of the CPU time, and io_uring turned out to be unsafe for the loop.

## Counting

A debug build counts its allocations (`crates/node/src/allocations.rs`). `testing/e2e/tests/node/costs.rs` has 200 players ask at once through another node, and bounds
the allocations and system calls of the cheapest round, summed over three nodes. Such an ask makes 37 to 39 allocations of 9 to 10 KB, and 2.7 to 2.9 system calls, of which a read and a write are needed.
The workloads make more calls, since their messages share fewer commits and writes to peers. Of the 7, another 1.4 are the lab's own hot room, which reads its CPU clock to burn time.

To find the sources, every 101st allocation wrote its stack to a file. That ran on three nodes with the mix of `third-of-the-fleet`, at a fifth of its density, where a message made 72.

## What was kept

| change | what it saves by itself |
| --- | --- |
| A finished visit's report and lists go to a later visit. A group keeps its first turn inline. | 8.7 allocations and 7 KB for a message |
| A thread's connections share their small buffers. | 6.8 allocations |
| The lists of prefetching, and of a pass over the partitions, are on the stack. | 2.9 allocations |
| The bookmark is written with one call. | a system call and two allocations for each sync |
| A look at an idle client's socket takes one call, not three. | 330 calls a second on a node with 2,000 players |
| The allocator trims a thread's cache after 4 MB of allocations, not every 10 ms. | On nodes with the load of `fleet-200`, the allocator had 3.8 and 4.1% of the samples, against 5.5 and 5.9%. |
| The loop runs all quick turns of a pass if they are expected to take under 0.5 ms together. | not measured apart |
| A loop that goes in steps runs turns for a whole step, not for 1 ms. | not measured apart |

The counts are from debug builds on a crowded machine. These are release builds on 32 quiet virtual cores, in turn, cut to 6 s without a drain:

| | before | with all |
| --- | --- | --- |
| `drain-one`: CPU time for a message, µs | 185, 181, 179 | 179, 175, 175 |
| its median, ms | 5.6, 5.4, 5.4 | 5.7, 5.4, 5.5 |
| its largest node, MB | 289, 288, 293 | 298, 297, 296 |

## io_uring

A small program wrote 16 KB with `O_DIRECT` and `O_DSYNC`, 3,000 times in each run, to ext4 on a crowded machine with Linux 7.3. The times include reading the clocks.

| a synced write | CPU time of the process, µs | of that, the caller's | the kernel's own worker | the caller waited for the disk |
| --- | --- | --- | --- | --- |
| through a thread, as today | 225, 259, 296 | 50 to 60 | none | never |
| by io_uring | 130 to 160 | all | 43, 77 | **in 9, 31 and 233 submissions,** for up to 7 ms |
| with `IOSQE_ASYNC` | 154 | 61 | not measured | never |

**A wrong guess: that a submission never blocks.** If the write has ended before the call returns, as when the caller loses its core, the kernel syncs within that call.
The stacks show `io_uring_enter`, `iomap_dio_complete`, `ext4_sync_file`, and then a wait for the flush or for the inode. So a disk that hangs could stop the loop, where today the node goes on
committing at its other two replicas. The loop would also pay over twice as much for each sync as it does now, and the loop is a node's limit.

**Another: that it saves three fifths of a sync's CPU time.** The flush moves to a worker of the kernel, which no process is charged for. With that worker the gain is about 70 µs, or 2 to 3% of a busy node.

`IOSQE_ASYNC` is safe, because a thread of the kernel's then makes the call. But that is today's design with another thread, and its gain is about as small. The tests of slow and failing disks also work by
replacing the library's calls, so they would no longer reach the path that production takes. So the disk keeps its thread.

## What is left

- **Allocations.** The links made 15 of the 72. The rest is flat. The largest are a visit's own box (2), the name of a message each time that is copied (4), the list of a delivery's receivers (2), and a patch's buffer (1).
  The allocator has about 4% of a node's time left, which bounds what all of them can gain.
- **Dense handles were not built.** Looking actors up had about 1% of the samples. Most of the 39 look-ups repeat the one before, which is in the cache. A table of handles would add a miss of the cache to the first.
- **Pinned threads, and a shorter commit interval, were not built.** A commit costs as much as before, so a shorter interval would still cost [what it did](message-costs.md).
