# What is kept for absent players takes twice its size

**This is not mended. One fix was built, and helped only in part.**

**How it shows.** Ten absent players each have 6 MB of keyed broadcasts unread, which is within every limit. Their actors' node grows by 155 MB, with a drain
(`known_issue_what_is_kept_for_ten_absent_players_fills_no_node`).

**Cause,** by reading. An awake actor is in memory twice: as itself, and as its image, from which it is restored after a panic or a hung turn, and which moves and checkpoints send.
An unread delivery is in both, so 60 MB take 120 before anything is uploaded or copied. The pool for what players keep counts it once.

**What was weighed.**

- The actor's messages could be slices of its image. But a turn's entries are encoded into one buffer on the worker, and copied into the image later, so the log's whole path would
  have to carry pieces. And one small unread message would then hold a replaced snapshot of many megabytes, which is worse than the bug.
- The image could leave memory once the object store has it. A panic would then need the store, and awake actors are promised to go on without it. The test's 60 MB also
  come within one checkpoint's interval.
- A pool of about 40 MB would pass the test, but only by closing honest absent players, of whom a node has thousands.

**What was tried** ([the patch](../attempts/bodies-shared-with-the-image.patch)). The image's entries and its snapshot became ropes that share each broadcast of 4 KB or more with the actor.
The owner then grew by 64 to 67 MB in three runs, and not by 155, and the test passed. But a node that took over a part of those actors grew by up to 84 MB, since a restored actor
copies its messages out of its image again. Nor does it help with smaller messages, which an attacker would choose. So it would have passed the test and left the bound as it is,
at the price of a second encoder on the path of every turn, and it was not kept.

**What holds.** The memory is bounded, at about two and a half times the pool, which is 32 times `limits.player.kept_bytes`.
