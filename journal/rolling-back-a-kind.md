# Rolling back a release that added a kind

**The problem.** A trial as a new user added a kind, created no actor of it, and went back as the runbook said. The rolled-back nodes took 0% of
the actors, and the last new node ended with 100% and had to be killed. A node gave actors only to one that had all of its kinds, whether or not a shard held such an actor.

**The options.**

| option | why, or why not |
| --- | --- |
| Note in the directory which kinds have ever had an actor | It needs a write before a kind's first turn, and helps only while the kind is unused. |
| Balance towards nodes that lack a kind | The catalog doesn't know a sleeper's kind, so sleepers would reach nodes that can't run them with nothing forcing it. |
| Let a drain give to such nodes, as it did when a release drops a kind | Chosen. The target lets the actor wait, and sends it on to a node that has the kind. |

A node that empties itself because it is sick doesn't do that, since nobody has ordered those actors to stop.

**The second funnel.** Waiting actors used to go back together with all actors between them. That is right after a death, and wrong in a rollback, where every
shard has one. They now go together only until the target has twice its share, and singly after that. With 120 actors that bound changes nothing. With 600, the last of five nodes ends with 50 to 52% of all ids, and with 74 to 80% without the bound (nine seeds).

**The third funnel.** A release that added a kind and kept the game's version still ended with 99% on its last node. Its targets refused every shard with an actor of that kind, so that a
drain would not stop those by mistake. Dropping that guard was the shortest mend, and would have stopped actors that used to go on. Now a target refuses only if no active node has the kind,
and `allow_rollback` lifts that too.

**What it costs.** A rolled-back node stays empty until the next drain. Each awake actor of the new kind waits for one more move, and with thousands of them each may need a shard of its own.

**Why a refusal is in the directory.** `decant roll` waited ten minutes for a node that had exited with a clear message. Serving the message at the admin port for a few
seconds would be missed whenever the roll's command is slow. A write to the directory can harm its recovery, so a refused node writes only to a founded directory that has reached the store's marks,
and only if the text has changed. A node that can't parse its own file has no directory to write to.
