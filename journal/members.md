# Groups of actors, and one commit within them

**The problem.** A hash places each actor, so a message through a player's actor to its match crossed a link and waited for two commits. With an answer through the player it waited for three.

## The address

An id must depend on the address alone, no existing id may change, and version 19 must never compute another id for an address. That version takes any text with a kind, a slash and a key.

| form | why not |
| --- | --- |
| `seat/ada~room/7`, as in the prototype | Players may have chosen such keys already, and those actors would start empty. |
| A mark in the kind's name, such as `seat@` | Version 19 takes it, and hashes it as any other. |
| A control character in the key | Nobody can type it or see it in a log. |
| Any actor of any kind beside any other | A player who chooses keys could aim every kind at one node. A `Ref` is stored as its key, and no key is free to mean "beside". |
| **`/seat/ada/room/7`** | Version 19 refuses the empty kind, and no game could have a slash in a kind. |

So `/seat` is simply a kind, and `ada/room/7` its key. Shapes, generated clients, jobs and exports needed no change, and the libraries for TypeScript and C# one regular expression each.
The name comes before the anchor because a token's patterns are prefixes, and a player's token is issued before its match is known.

Old nodes can't decode such an address, so it must not reach them. Joins and imports are refused until the upgrade is finished. A player could also put one into a message's `Address` field, whose state
the old build then couldn't load. So handlers run with the old parser until then. The first version of that forgot to restore the parser when a thread unwound, which the simulator's hung handlers showed.

## The id

A member has the high 64 bits of its anchor's id, and shards are cut only at multiples of 2^64. Routes, handoffs and storage are unchanged.
The design had missed that version 19 gave a heavy actor a shard of its one id, which cuts exactly its group. No record says which cuts those are, so a game with groups moves all old cuts to the end of their group, once.

**The bound** is a refusal. A split would take back the promise just when a group is large. The owner counts when it hands a tombstone to a worker, so joins, letters, calls and imports share one check.
Tombstones don't count, or refused joins would fill a group. They have a bound of their own, since counting past 60,000 of them for each letter would stall the loop.

## One commit

The rule "within one shard" is unsafe. A split needs no commit, and a move doesn't wait for the source's, so the receiver's turn can reach another log while the sender's is lost. The model's flaw `MoveApart` shows it.
A split never parts a group, so the rule is "within one group". The model also shows that such a letter must not follow a route, and must wait until its turn is in the log.
Real-time receivers needed nothing: a letter's acknowledgement already makes them save. An ordinary actor's letters to itself still wait, so a game that loops that way keeps its pace.

| median in ms, one run each | direct | through a player's actor |
| --- | --- | --- |
| no groups | 2.98 | 5.30 |
| groups | 2.64 | 2.91 |
| no groups, a commit interval of 20 ms | 14.05 | 24.04 |
| groups, the same | 14.14 | 14.46 |

Those were three nodes of a debug build on three cores of a busy machine, with 300 players.

| median in ms, direct and through a player's actor; a release build on a contended host | without seats and groups | with them |
| --- | --- | --- |
| `third-of-the-fleet`, three runs | 19.5 and 32.0; 17.5 and 28.5; 16.7 and 27.6 | 17.7 and 18.8; 12.7 and 13.3; 4.11 and 4.24 |
| `fleet-60` at an interval of 49 ms, one run | 112 and 172 | 69 and 111 |

The goal was 0.3 ms more than a direct message. The least contended run met it, and the others didn't.

**What is left.** I had guessed that gathered visits needed no change, since a letter's visit falls within the log's grace. `fleet-60` still lost an interval.
The likely cause, from reading only: a node that is over 2 ms late runs the sender after the grace, and then gathers the receiver for the next cut (`host/scheduler/gathering.rs`).
An early letter should pass its sender's `waited_for_cut` on, so that the receiver isn't gathered and hurries the log. That [was built later](commits-in-a-pause.md).
