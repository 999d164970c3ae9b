# Players who make a handler hang

Suppose that a handler loops or blocks on some input, and a player finds out. A thread can't be stopped, so each such message costs the node one for good.
We tried it with one ordinary account:

- Sixteen hung turns stopped all of a node's actors for 5 s. Each kept its share of the workers until the watchdog gave it up.
- With 130, the node restarted to be rid of its threads. Sent to all four nodes, they restarted all four together. A quarantine held at one actor, and a player can make actors.
- A hundred spinning turns went unnoticed for over 70 s. The watchdog counted each thread's own CPU time, and they took the cores from each other.

## What we chose

**A share is given back when a turn is overdue,** after milliseconds, and not when it is known to hang. The pool already started another thread then; now the scheduler is told too.

**Threads are rationed before anybody is blamed.** A hang is known only after 5 s, and by then a player could have begun hundreds. So a player and a handler may each have only a few
overdue turns, and further messages wait. Failing them would be simpler, but would fail honest messages to a handler that is merely slow.

**The player is barred, and not the handler.** To quarantine the handler on all actors would let one player switch off a part of the game for everybody. For the same reason a
quarantine at one actor now holds only for the player whose message hung, until it hangs for another. A bar is a ban that names handlers, so it needed no new record or command.

**Many accounts.** With 24 overdue turns of 5 s each, a thousand accounts with three hangs each would keep the handler's honest users waiting for ten minutes. So a handler that has hung
for four players gives players' turns a 25th of the time, and one hang bars. A handler that is known to be slow keeps twice its longest turn. The risk that remains is an honest turn
that is the first ever to be that slow, just then: its player is barred from that handler for an hour.

**Spinning turns** are credited with the CPU time of their rivals in the same handler. An abandoned thread is held to one core, since a hundred threads of the lowest priority still take a large share.

## What it came to

`testing/e2e/tests/attacks/hung_turns.rs`, in a debug build on a busy machine, with a limit of 2 s for a turn:

| attack | result |
| --- | --- |
| One account, 192 messages over three connections | At most 32 turns hang. Honest players then send the same message to the same actors. |
| A hundred spinning turns on two cores, with the default of 5 s | All have failed after about 8 s. |
| A thousand accounts, two messages each | About 1,050 turns hang, and all are refused after 7 s. An honest player's message to that handler waits as long. No node restarts. |

That last attack at first grew the node by 108 MB. A hung thread's stack took 25 KB, and most of the rest was its cache in jemalloc. Now a thread gets a cache only once it has done some work.

## What bystanders still notice

A hundred accounts, a new one every 100 ms, each hang two turns. On four VMs of 8 cores the bystanders' p99 went from about 3 ms to 25, 37, 38 and 39 ms, where the goal is at most twice.
The messages that the ration held back are tried again together, and each takes a worker's share for the 10 ms until it is overdue.

Trying them in the slow lane gave 5, 5, 9 and 22 ms. But that lane waits 250 ms before a turn is overdue, so under a thousand accounts an honest user of the handler waited 28 s in place of 7, and once
longer than its test allows. We kept the shorter outage, and the other design is [an attempt](attempts/postponed-in-the-slow-lane.patch). A lane of its own, with the quick lane's 10 ms, may give both.
