# A cluster that didn't know the time was called settled

**Found by** a sweep of fresh seeds; 770100073 at 32def5af, as "match/2 ran Timer only when it was woken". It was listed as a suspected wrong answer.

**How it showed.** A timer that was due at 11.8 s fired at 25.0 s, just after all machines had lost power. The simulator had found the cluster at rest by then.

**The cause.** The timer was never lost. All nodes had restarted at 14.3 s, and five of nine machines ran, and soon three. So they [waited for the absent clocks](../../docs/bounds.md), which takes up to 10 s, and ran no turn at all: each pong until the loss of power says that its node has no time.
But every node was ready, and called the cluster settled. The simulator believed that, saw no turn for some seconds, and took the timer that fired later for one that had been forgotten. An operator or a roll would have believed it too.

**The fix.** A node that doesn't know the time doesn't call the cluster settled. The simulator's checks are unchanged, and so is the wait.

**Wrong guesses.** An object that was still unreadable, and an alarm that a recovery had dropped. The actor was awake, and had its timer.

**The test.** `a_cluster_is_settled_only_once_its_overdue_timers_can_fire` starts three nodes of seven after a stop, and fails without the fix. It also shows that the timer then fires though nobody wakes its actor.
At 32def5af the seed passes with this change alone: the timer fires by itself at 24.4 s, when the wait ends.

**The cost.** After a restart of at most half of the nodes, the cluster is settled up to 10 s later.
