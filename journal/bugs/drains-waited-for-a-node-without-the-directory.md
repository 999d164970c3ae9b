# Two drains waited for another node, which alone lacked the directory

**How it showed.** Five of 1,658 seeds with [lasting faults](../simulator.md#faults-that-last) failed, in a sweep by the simulator's second reader.

| Seeds | Cause | What was done | Test, which failed before |
| --- | --- | --- | --- |
| 9400179 | Only its source ends a door's move. That had lost the directory, so the target showed the door as arriving for good, and couldn't be drained. | A door's writes go through another node too. | `a_door_settles_though_its_source_alone_loses_the_directory_in_mid_move` |
| 9402689 | A writer without the store must copy its log to let a replica go. It did so only if its view showed the drain, and its view was old. | The replica's offer counts as well. | `a_writer_without_the_directory_or_the_store_lets_a_draining_replica_go` |
| 9400810 | The simulator's operator cancelled the drain of a node without the store, which tells it to keep its actors. | It no longer does. | |
| 9400897, 9403646 | One node lacked both the store and the directory. | Still open. The seeds now give the two lasting faults to different nodes. | `known_issue_the_actors_of_a_node_without_the_store_or_the_directory_go_on` |

**What is open.** Such a node can't save its actors or move them, and nobody gives it up, since it answers. Killing it helps: `they_go_on_once_that_node_is_killed`.
It could stop itself once its peers say that they have both. That was not built: it would close all its players' connections, and it couldn't join again. Its sleepers [wake now](sleepers-stayed-on-a-node-without-the-store.md).

The next sweep found a mistake of the judge (9500353): it held a node to a "safe" that it had said just before it took up an `uncordon`.
