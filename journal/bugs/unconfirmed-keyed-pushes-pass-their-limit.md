# Keyed pushes that were never confirmed now and then grew a node by over 100 MB

**Found by** a run of all tests.

**How it showed.** `pushes_whose_keys_never_repeat_fill_no_node` failed in about one run of twenty, with 103 MB. The others had 53 to 89 MB. For a short while it was an expected failure.

**The cause.** A heap profile showed only 6 MB of pushes. But they came from many small visits, which all joined one batch of 5 to 8 MB. The links to both replicas and the disk each copy a batch into one buffer, which doubles as it grows.
Those took up to 31 MB. The allocator can't cut such pieces from the small ones that it has kept, so it took fresh pages, and 30 to 40 MB of the growth was freed memory.

**The fix.** A visit's result waits while the open batch has 1 MiB, as it already did for room on the disks. Only the entries of large visits had that limit. Real-time saves and operators' orders don't wait.

**What was tried.** The growth of the worst node, in MB, on a busy machine:

| design | runs |
| --- | --- |
| as it was | 69, 77, 79, 84, 86 |
| 4 MiB for all that is uncommitted, in place of 8 | 54, 61, 71, 74, 74 |
| 2 MiB | 61, 63, 66, 70, 87 |
| freed pages go back after 1 s, and not 30 | 64, 65, 66 |
| freed pages go back at once | 43, 45, 54 |
| the fix | 54, 58, 61, 69, 80 |

Giving pages back sooner would have every checkpoint fault its pages in again, while players wait ([stalls](../stalls.md)). The fix costs something only in a burst.

**Wrong guesses.** That a window of messages runs before the player is held back: the pushes stayed within their quota. And that the room of a late node's readers had added to it.

**The tests.** That test is strict again, as it first was. The simulator now refuses any batch of over 2 MiB, where it allowed 10. `turns_that_begin_together_make_no_batch_that_is_too_large` has 8.4 MB without the fix.

**The cost.** A log takes about 2 MiB of small turns for each sync, and not 8. With syncs of 10 ms that is 200 MB a second.
