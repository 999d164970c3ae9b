# A test kit on the real runtime

**Decision:** a `World` is one of core's `Node`s, driven in memory through the same interface as a real process drives it. The kit is a crate
of its own, `decant-testing`, which no game links.

## The problem

The kit had 450 lines that did again what `core/src/actor` does: timers, letters, sessions and deferred asks. So a game's tests checked the copy,
and every new feature had to be written twice. The two had already drifted apart:

| | the copy | a node |
| --- | --- | --- |
| A letter that its receiver can't read | came back at once, as a failure | is parked, and holds up later letters of its sender |
| A client that is away from megabytes of pushes | got them all | is closed as too slow |
| A session whose client stays away | expired after exactly 120 s | expires a sweep or two later |
| A move | loaded each state into the new game | also replays or exports, resends letters, and tries parked inputs again |

The kit also changes how its program reads the clock ([why](saved-or-replayed.md#the-test-kit)), and that code was in the library that every game links.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Keep the copy, and run the same tests on it and on a cluster | It shows a drift only where somebody has thought of a test. |
| Drive core's single actors, with no node around them | Core would have to make its actors and their mail public, and the kit would still copy the gateway, the alarms and the moves. |
| Start a node as `--dev` does | It has threads, sockets and the real clock, so no test could pass an hour. |
| Use the simulator | It is made for its own game and judge, and is not published. |
| **One `Node`, with a disk, a directory and an object store in memory** | Chosen. Core needed three small additions. |

The kit is no shorter for it. What it has now is IO and a small client, which don't change when a handler can do something new.

## A clock that stands still, and leaps

A test expects `cx.now()` to change only when it says so, and a timer of 30 s to fire in `advance(30 s)`. So the commit interval is zero, which now means
no wait at all, where it meant a microsecond. No limit on a rate can work under such a clock, so those are off. The limits on sizes and counts hold.

A node ticks ten times a second. In an unoptimized build that comes to about 13 s for each day of the world, and games have weekly timers. So the clock leaps from one alarm to
the next (`Node::next_alarm`), which to the node is like being frozen. It goes by ticks only while a session may expire, and while a node starts or drains.
A gateway counts ticks until it next speaks for an idle client, so in the kit it does that every ten ticks. Otherwise a leap would make the client look absent.

`move_to` starts a second node and drains the first. `state` is `decant actor show`, which now keeps the saved bytes too. A letter from the test is
written by a small actor, since only an actor can write one. Whatever a node would warn its operator of fails the test, unless that allows it.

## What it costs

One run of an unoptimized build, as a game's `cargo test` makes it, on a busy machine, with a small replayed actor. The copy was not timed.

| | ms |
| --- | --- |
| a new world | 3 |
| an ask | 0.1 |
| a look at the state, which replays the turns since the last snapshot | 2.7 |
| a year in which nothing happens | 2 |
| a move of one actor; of 1,000 | 12; about 300 |

A move also takes 1.3 s of the world's own time, where the copy's took none.

## Keeping it out of games

A feature of `decant` would have been a smaller change. But Cargo joins the features of all that it builds together, so one test in a workspace could have
switched it on for the game beside it. `scripts/check-test-kit` fails if any program or library in this repository is built from the kit, and `decant` now forbids `unsafe` code.
