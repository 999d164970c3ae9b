# Idle players and actors

## The problem

A node of `fleet-200` has 2,000 players, who send 300 messages a second. For each message it made 1.43 visits for sweeps, 0.54 for refreshes and confirmations, and 0.48 writes to links for refreshes.
Its checkpoints uploaded 1.0 to 1.5 KB for a message whose log has 0.37 KB. Counters in a build for measuring showed this.

Reading showed one cause that we hadn't guessed. A sweep set `knows_holders` among the chores of every awake actor, and any chore is work. So even an actor with nothing to age was visited every 5 s.

## Without a visit

The event loop now ages an idle actor in place, and gives it the confirmations of its letters and deliveries (`host/in_place.rs`). Each step checks first that a visit would do no more.
An actor still gets its sweep in a visit if a client is away, in doubt or far behind, if it has parked inputs or unsaved turns, or if it has over 512 sessions and streams.

| option | verdict |
| --- | --- |
| A deadline on the agenda for each age | Not built. Ages are stored as sums of sweeps, so that no jump of a clock and no stop of all nodes ends a session. Deadlines would need the same sums at each snapshot and move. The sweep passes every slot anyway, to count its load. |
| A flag for "nothing to age", which every visit clears | Not built. In `fleet-200` a match has a turn between any two sweeps, and would be visited as before. |
| The same function on the loop, behind a check | Chosen. No stored age changes, and no promise about expiry. |

## Digests

A refresh did more than keep a session alive. It confirmed small deliveries, found a lost last delivery, told an old connection that it was superseded, and stopped counting an expired token's session.
A hash of all sessions would have done only the first job, and both ends would have had to keep it in step through every join, move and rewind.

So a *digest* lists the idle channels to one owner, in about 60 bytes each. The owner's loop compares each with its session, and answers with those that differ.
The gateway plans every attach as before, and the answer only cancels some. A lost or late digest therefore costs the old attaches, and nothing else.
The number of frames grows with the pairs of nodes, and with each 128 channels of a pair. Their bytes still grow with the sessions.

Two things failed at first.

- **After a handoff no digest matched.** It came at the moment when the shard opened, and the actor wasn't idle yet. A digest now waits up to 50 ms for each such actor.
- **A refresh by owners is a burst.** The old one walked through the actor ids. The new one had all channels to a slow owner send their messages again in one tick, and a story found 28 messages waiting there where it allows 18.
  A refresh now passes over a channel that has just sent a message.

After a handoff, a channel with a mirror, or one that has resumed or moved with its socket, still attaches at once.

## Checkpoints

An upload held all entries since the snapshot, so that an image had two extents. With a snapshot of S bytes and d new bytes for each checkpoint, that comes to about the root of 2·S·d each time.
An upload now holds only the new entries. At eight extents it also takes the last ones along, as far back as each is no larger than all that follows it.

| checkpoints since the snapshot | uploads of each byte of entries, before | now, at most |
| --- | --- | --- |
| 7 | 4 | 1 |
| 30 | 15.5 | 2.5 |
| 200 | 100.5 | 5 |

Snapshots are rarer for it, since one is due when the uploads since the last have outgrown it. So an image in memory and in a move has more entries: up to its snapshot's size, and half of that on average.
A recovery may read eight extents of an actor. Appending without any merging was rejected by arithmetic: a large state with small changes would be uploaded whole every eight checkpoints.

## What each gained

These are counts in the simulator (`sim/src/scenes/idleness.rs`), on five nodes. A figure in brackets is arithmetic from the old code.

| change | case | before | now |
| --- | --- | --- | --- |
| ageing in place | visits of 24 idle actors in two minutes | (one for each actor and sweep) | 0 |
| digests | frames of mail for 224 idle sessions in two minutes | (about 1,080) | at most 60 |
| digests after a handoff | frames of mail for moving an actor with 100 idle sessions | 203, when no digest matched | under 40 |
| confirmations in place | visits for a message that writes one letter | (3) | 2 |

**The gain in CPU time is yet to be measured.** Three builds ran side by side on four busy cores, and all three were overloaded. The prototype that merely left out refreshes and most sweeps saved 9%.
Two kinds of visit still run no turn: the one that takes a snapshot, and the one that frees the state of an actor that has been idle for `sleep_after_ms`.

## Heartbeats, at first

*[Heartbeats](heartbeats.md) has what was built later.*

With default settings the 2,000 clients send about 900 pings a second, of three packets and one wake-up each. A game can already choose a longer `idle` time in the libraries for Rust, TypeScript and C#. None of these options was built.

| option | why not |
| --- | --- |
| The door sends a `pong` unasked, just before the client would ping | That is two packets and no wake-up, and should save about 3% of a core on such a node. But a client whose way to the node is broken behind a proxy would never notice a silence. It needs a frame of its own, which a client that waits for an answer doesn't count, in all libraries. |
| The door holds its pongs back to a common moment, so that the next pings come together | A ping is promised an answer at once. And players' round trips differ, so only the lab would gain. |
| A default of 3 s in place of 2 | A third fewer pings, but a listener would have only 1.5 s left of its promised 6 s for dials that fail. |
