# Queries wait their turn

## The problem

Queries had no back-pressure. A pause of 2 s at 600 queries a second became a lasting collapse, and one player took a node from 18 MiB to 3 GB.
Three things were unbounded: copies of a question, the pages that a node gathered at once, and results that waited for their actor's turn.

## The design

| what | bound | who waits |
| --- | --- | --- |
| an actor's queries, until a turn has taken the result | 128, and 32 for a player | the rest, at the host, on the player's quota |
| the pages that a node awaits from owners | 8,192 hits | new queries, in a line for each payer |
| the hits of queries that wait for a move or a recovery | 32,768 | the same |
| the questions at one owner | 8,192 hits for first rounds, and twice that in all | the query, which looks again by the clock |
| a host's searches | its pass's budget, and 32,768 hits that await a commit | the questions, once each |

A line that has stood for a second serves its newest first. Otherwise, under overload, each query would begin just before its 10 s are over, and fresh ones would wait that long after the load has ended.
No message has a new form, so all of this works at version 20.

## Options

None of the others was built, so their figures are counted.

- **A rate of hits for each player.** One player at 200 pages of 100 a second takes 3 MB/s and does no harm, while many players below any such rate can still overload a node. A window needs no guess at the capacity.
- **Search messages as mail, with the link's credit.** That credit returns when a message is read, and both ends must count it alike, which needs a gate.
- **One window for the whole node.** Simpler, but a paused owner that a query turns out not to need would keep its room, and stop all queries.
- **Refusing what is over the window.** A burst of 1,000 asks was answered before, and a crash's 3 s would fail most of a lobby's queries.
- **Merging the hosts' answers on the owner's loop,** for one answer to a question. The asker can count them as well, since it knows each node's hosts.

## What is left

While an owner is paused, the queries that need it fill the node's window, and those that don't wait behind them until it is back or dead.
