# A drain and a writer without the directory

**Problem.** A node is safe only when no log counts on its disk, and only a log's writer can change that, with two writes to the
directory. The [audit](audit.md) cut one writer from etcd alone, and the drain of its keeper waited until the cut was healed. We first
made the drain say so. But the brief gives a drain 90 s, and everyone else could reach the directory.

| option | |
| --- | --- |
| Give the writer up for dead | Its players would reconnect, for a fault that they hadn't noticed. Not built. |
| Let the keeper edit the writer's record | Only the writer can checkpoint into a new segment, and recovery counts on a dead node's record being final. Not built. |
| Carry all of a cut node's directory traffic through a peer | Its view could then go back in time, so the protocol would need the directory's revisions. Not built. |
| The keeper runs the writer's two writes, and the writer chooses from its old view | Built; failed the audit. |
| **The keeper also chooses the next keepers** | Built. |

Carrying a write needs no new argument for safety. Each is conditional on the writer's life, on its own record, and on the standing of
the nodes that it chooses, and the protocol already allows any write to land late and twice.

**What failed.** In the fourth design the writer remembered who had told it of a drain, and whose entry had made a write lose. It passed
our test and eight of the audit's episodes. The ninth cancelled three drains first: every node that the writer knew then counted as
leaving, and none could be chosen, as it had only their old entries to make a condition of. We had seen that a long roll would run
it out of nodes, and had written that down as a limit instead of asking who has the fresh view. The last design is also shorter.

Without the envoy, `drains_end_while_the_writer_of_a_log_that_they_keep_is_cut_from_the_directory` fails after 90 s at its first drain.
With it, every other node is drained and replaced during one cut.

**What is left.** A writer that reaches neither the directory nor the draining keeper still holds the drain up, which names it. And a writer
takes any keeper that it has ever had a link to. If that link is cut too, its log has two copies until the cut heals, and the drain is
called safe all the same.
