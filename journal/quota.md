# A quota for each player

## The problem

[Flow control](flow-control.md) gave a node's actors one pool for all that they retain, and let each have as much as it left free. That had two faults.

- **A reader could lose an answer.** Visits ran with the room that was free when they were handed out. Once answers had filled the pool twice over, every session beyond its allowance was closed.
- **One account could fill the pool,** so that every actor retained less, and asks waited for 30 s. Three tests of hostile players kept their limits only on a node of 128 MiB.

## What was chosen

A client causes its answers, and others cause its pushes. So they have a pool each, and different remedies.

| | for one channel | for one player at a node | for the node |
| --- | --- | --- | --- |
| answers | 256 KiB, then its asks wait | 8 MiB, then its asks wait | an eighth of memory, then all asks wait |
| pushes | 64 MiB for the actor, then it is closed | at 8 MiB its channels that are behind send nothing; at 72 MiB one is closed | an eighth of memory, then the actor with most closes one |

- Actors report what they retain for each player, and the host adds that up. What waits is dropped and called back, as before, so it holds none of the pool of mail.
- **Nothing shrinks until a pool is full,** and then the longest queue is cut. With dynamic thresholds, four of five rooms' listeners were safe in a pool that had room for all five.
- **Visits share one atomic counter.** Up to 400 visits for each worker are out at once, and an account can have 256 sessions. With only the holds that each visit was given, all its asks ran.
  So a visit stops once the node's actors have answered a quota more than the host has counted. The counter is written only for answers beyond a session's allowance.
- A client is closed for answers only while all asks wait, and only if it is 30 s behind reading at 32 KiB a second.

## Options that lost

These were reasoned about, and not built.

- **Reserving the largest answer, 4 MiB, before each ask.** A player could then have only two asks under way at a node, and every ask would pay for the reservation.
- **Undoing a turn whose answer finds no room.** Small answers would never wait, but handlers would run twice as a matter of course.
- **Charging a broadcast to its sender.** A listener who confirms nothing would then silence every speaker.
- **8 MiB of pushes for a player, as in 0.1.0.** Thirty silent seconds in a busy room take 30 MB. So a player that listens on one channel and speaks on another can have 72 MiB retained.
- **Closing whoever has been behind for longest.** One account that grows quickly would have many honest ones closed first.

## Wrong guesses

- At first a visit could answer a quota more than the counter showed when it was handed out. Visits that were handed out later so had later limits, and 21 answers of 1 MB ran in place of 9.
- A reader's 27 messages had waited, came again all at once, and were run in one visit, before any hold could come. Their pushes closed it. Now a session also waits by itself at a whole quota.
- Stories with no allowance for a session hung. A library confirms only every 8 KB, so no hold may count less than that.

## What is left

- A session that is away holds its player's quota until it expires. To close it sooner would lose the answers of a player whose node has died.
- The size of an answer isn't known before its turn. So enough accounts can still fill the pool of answers, and then small asks wait too.
