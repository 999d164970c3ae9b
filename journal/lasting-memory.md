# What no sleep frees

This follows [One budget of memory](budget-of-memory.md), and replaces its rule that sleepers simply count in the budget.

## The problem

Testers, who were models, showed twelve ways in which a healthy cluster lost all its nodes to their memory limits, or could wake no sleeper ever again. Most needed no fault. They had four causes.

| cause | what it did |
| --- | --- |
| Room was handed out twice: by each measure of the process, and by each host. | 775 of 512 MiB in a storm of logins, and full disks with eight hosts. |
| The budget counted rows and tags, which nothing frees, and moves brought them without asking. | After a "safe" drain no sleeper woke, and none could be deleted. |
| Some steps held a whole index or a whole backup. | 340 of 256 MiB at a checkpoint, and 502 of 200 MiB in a restore. |
| Tombstones, halted actors and old answers could not leave memory. | Players waited for minutes, or for good. |

## The design

Memory is of three sorts, by what it takes to give it back.

| sort | how it is given back | limit |
| --- | --- | --- |
| Images, with tombstones' and halted actors' | They go to the store. | The budget, which always has a twelfth of the memory beyond the other two. |
| Tags | They are dropped, and derived again from the image. | 5/12 of the memory, with the rows. |
| Rows | Never, but by a deletion. | The same 5/12, at which no actor is created. |

So a wait for memory ends once awake actors are idle and their clients have left, whatever the sleepers take. [A job's parts](bugs/a-job-deadlocks-a-small-node.md) are never idle. The limit and the twelfth add up to the half that the budget could reach before.

**Tags give way.** Every row passes `Storage::log_place`, whether it comes from a sleep, a move, a recovery, a restore or labelling. At the limit it gets the label of a kind without tags.
Every build already takes that for outdated: queries say that they are incomplete, and labelling reads the image once there is room. So no format changes, and a cluster that an older build has overfilled starts.
If rows come when tags fill the limit, sleepers that are here lose theirs. A query is incomplete for one kind, so a kind with under a sixteenth of the tags keeps its own, and the others give way.

**Planned work stops earlier,** at 3/8, since shares are never quite even. An import of a new actor is refused there. So is a drain that [can wait](bugs/sleepers-held-up-a-stop.md), by the estimate that `max_actors` uses: ids are hashes, so every share is as full as this node's.
Status gives the same estimate for the node and for its zone. A node whose tags already wait needs room only for its rows, or the release that brought the tags could never be rolled back.

**An index is renewed in pieces** of a 96th of the memory, one with each checkpoint (`checkpoints/chain.rs`). An index always was a list of objects whose records are applied in order, so older builds read such a chain too.

**A measure adds what is free only to what it shows,** and the allowances for large payloads are shares of the node.

## The options

None of those that lost was built. The figures are counted, not measured.

| option | why it was or wasn't taken |
| --- | --- |
| Tags stay out of memory altogether, in sorted runs in the store or on the disk. | It would end most of this at once, and a node's sleepers would cost 48 bytes in place of up to 9 KB. But each query would read the store and fail with it, which the promises forbid, and a move would have to cut and merge runs. A local disk avoids the first, and needs a second storage engine. Dropping tags gets the safety for about 100 lines. It is still the way to more tags than memory. |
| Only hashes of tags stay in memory, and a hit's values are fetched. | It cuts long tags to a sixth and short ones hardly at all, and a page of hits takes up to 500 reads. |
| A target refuses a dead node's shard that doesn't fit. | Its awake actors would wait for its sleepers' tags. |
| Players' new actors are refused when tags fill the limit. | One death or release would then stop all sign-ups, to keep queries that are incomplete anyway. |
| The limit follows the measured size, as the budget does. | A burst of connections would throw tags away, and a drain's refusal would come and go. |
| A whole index goes into several objects of one checkpoint. | Their number must be known at the cut, only part 0 is stored twice, and the format would change. |
| A whole index only shares its tags with the catalog. | That is done too, but leaves a copy of all rows, and one object that a recovery must hold whole. |
| Each host may begin large payloads while the disk has room for all. | A writer hears only whether a disk is short, and not how much it has. |
| A halted actor keeps its slot and drops its image. | That is 1 KB each without bound, and one more state for all code that looks at slots. |

## Wrong guesses

- *A tombstone needs only its receipts to sleep.* One whose last user was a client also has that closed session, which no sweep aged while the actor slept. The story showed it at once.
- *Whichever tags come last may go.* Then a death hid 20 arenas because 60,000 matches had no room.
- *Turns of 70 KB show the hosts' allowances.* Only entries of over 1 MB go to the log in pieces, so the first story passed without the fix.

## On real processes

One run each, on four cores of a crowded machine. The speed of an ordinary message wasn't measured; it gains a few comparisons for each visit.

| case | limit, MiB | peak before | peak now |
| --- | --- | --- | --- |
| logins at 5,000 sleepers | 512 | 660 to 775 | 417 |
| a drain of 68,000 tagged sleepers, which is now refused | 256 | 320 to 342 | 131 |
| a release that tags 200,000 sleepers | 256 | killed | 135 |
| a restore of 400,000 tagged sleepers on eight nodes | 200 | 502 | 189 |
| a restore of 60,000 with 4 KB of tags on six nodes | 200 | 657 | 176 |

240,000 deletions took 20 MiB of each budget, where 150,000 had filled it. A job ended 200,000 actors in under a minute, while players waited 0.1 s. No case was run at ten times its data.

## Still to build

- **Letters that fill the budget keep their receivers asleep,** if a client keeps their writer in memory (`known_issue_letters_that_fill_the_budget_…`). They are a fourth sort of memory, which only another actor's turn gives back.
  Leaving them out of the count, as retained deliveries are, won't do, since the measure still shows them. Their receivers need a part beyond the budget, as erasures have, and a short node must fold acknowledged letters out of images that are mostly state.
- **A restore that gives each node its own part.** The founder still holds every row, so the largest fleet that can be restored has about 9 million sleepers for each GiB of one node, and fewer with timers. All tags beyond its limit are derived again.
  The way: a manifest names each part's ranges, and the founder writes each part into the directory as a dead node with a saved checkpoint. Recoveries then spread the parts as after a start on empty disks. Older backups lack the ranges, and keep today's way.
- **A backup's part has one index,** which a restore reads whole, and a recovery holds all rows of its dead node. Both grow with a node and not with the fleet.
- **An index after `accept-store`** is one object, since it may rely on no other.
- **Moves of awake actors** are limited by `max_state_bytes` and not by the budget, and arriving images reserve no room on disk.
- **The list of stopped actors** takes about 200 bytes for each, outside the budget.
- **The simulator's seeds** draw pieces of indexes and recoveries without memory, but never reach the limit for rows and tags. Only stories do.
