# One wall clock that was ahead fired timers early

*Superseded by [one clock for the cluster](../cluster-clock.md).*

**How it showed.** It was a documented limit. In the story, a timer of 10 s fired after 0.1 s, when its node's clock jumped an hour ahead. The
actors' time then stayed ahead for sixteen hours.

**Cause.** A node believed its own wall clock.

**Fix.** Each pong now says what its sender's wall clock reads. A node keeps that against its own monotonic clock, so a jump of its wall clock
shows in the very next reading, and not only with the next pong. If its clock is over 0.1 s ahead of those of all the peers that it hears, and
they are at least two, it goes by the furthest of theirs. A new node asks its first peers before it has a log.

A pong was sent at some time between the ping and its arrival. The clock is overruled only if it is ahead even by the earliest such time, so
slow pongs never set a right clock back. Pongs carry the raw clock, or one wrong correction could keep itself alive. A median was rejected: two
neighbours whose clocks are behind would then make a right node accept tokens that have expired.

That left two ways. A timer that was set by a clock that is *behind* fired early once its actor moved, so such a clock is now overruled too. And all clocks could
jump together. Nobody can tell whether they were wrong before or after, but the monotonic clock shows that no time has passed. So an actor whose time has jumped postpones its
timers by as much, and logs that. After a jump of over a second a node visits every actor that has a timer, and wakes the sleepers among them, so that none moves with
its old timers. Holding the actors' time back instead was rejected: after a right correction, `cx.now()` would stay wrong for weeks.

**What this left.** A jump while the actor's node is dead was [mended later](a-dead-node-missed-a-jump.md).

The check of the promises saw a node deny good tokens, whose clock was 30 minutes ahead. On five real nodes one such clock denied none of three, and two denied all six. That follows from the rule above, and is a known issue.

**Tests.** The three stories whose names begin with `no_timer_fires_early_because`, and the unit tests in `core/src/cluster/clocks.rs`. The story of a
sleeper's timer after such a clock now sets all clocks ahead, since one alone would no longer reach its case.

**Cost.** A pong is some 8 bytes longer, in the peer protocol's new version. Each event costs a few more comparisons, and each pass of the loop one more reading of the
monotonic clock. A machine that was suspended postpones its timers by that time. A node whose clock is right goes by its neighbours' if all of them are ahead.

**Second reading.** Read only, but for the stories. A node that has once heard two peers goes by a single one if it hears no other for 10 s. If that one's clock
is behind, the node's timers are late, and never early. The changed story of a sleeper still has its actor's time an hour ahead, and demands the same.
That reading was before clocks that are behind were overruled, and before jumps postponed timers.
