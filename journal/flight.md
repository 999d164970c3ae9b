# Messages in flight

## The problem

With [windows that are never taken back](flow-control.md), `starved.toml` took 772 MB a node in place of 447. `overload-300.toml` was worse than had been measured before them: for a time it
answered nothing, and its drain took 75 s.

A channel's window holds 27 small messages, and credit adds more. For 8,000 players that is 14 s of the whole cluster's work, and a gateway sent all of it on at once. It then lay in
the links, the intake and the mailboxes, in several copies. Passes took so long that commits took up to 2.4 s, which is twice the lease, so no turn ran. Each move carried its mailboxes, and had the gateways send the same again.

Two smaller causes showed in the profile and the log.

- Each tick looked at every connection that wanted credit, though most waited for their own acknowledgements. That was about a twentieth of the CPU time.
- While the pool of input was low, a door moved only eight sockets at a time, in case each held 2 MB. One door of 485 sockets took 45 s.

## What was chosen

*An owner now says so only [while it holds much mail](lateness.md).*

An owner whose work has waited for 250 ms, or that has no lease, says so once a tick to each gateway that sends it a message. A library's channel to that owner narrows to three messages
once its oldest has been under way for 500 ms. Each prompt acknowledgement widens it by one, so it doubles with each round trip.

So an owner holds half a second of work, or three messages for each channel. Neither grows with the number of nodes, and a node that keeps up sends nothing for this.

These are single runs of `overload-300.toml --quota 0.25`, on a machine whose load was 55 to 90. The two smaller mends are in all but the first row, and were not timed apart.

| messages in flight | answers a second | drain, s | longest fence, s | longest commit, s | largest node, MB |
| --- | --- | --- | --- | --- | --- |
| a whole window | 0 | 75 | 5.7 | 2.4 | 455 |
| 1 | 13,300 | 21 | 0.85 | 0.62 | 273 |
| 3 | 18,800 | 25 | 0.92 | 0.66 | 291 |

## Options that lost

These were reasoned about, and not built.

- **Bytes that the receiver grants for each link,** returned when it takes the mail in. That empties the intake, but not the mailboxes, which are what a move carries.
- **The same, returned by acknowledgements,** as in 0.1.0. One slow actor then uses up its node's grant. Each gateway needed 1 MB at least, so the bound grew with the nodes, and real-time actors, which acknowledge late, drew on it while all was well.
- **Narrowing by delay alone.** It needs no message between nodes. But a slow disk is a delay and no queue, and a player who sends 20 messages a second would fall behind for good.

Letters have no such brake. Each stream has its window, a receiver drops what its pool has no room for, and a link takes none beyond 64 MiB.

## Fairness, which this didn't mend

`starved-rooms.toml` should have a worst wait of at most three times its median. Single runs on a loaded machine had 3.1 to 3.5 times with `--quota 0.25`, which hardly overloads the nodes any more, 3.7 with 0.2, and 4.5 to 4.9 with 0.17.
With 0.17 and no narrowing it was 4.8, so that isn't the cause.

The slowest were a few rooms, and status named waits of 4.7 s in the lanes. The guess was the slow lane. A turn that loses its core counts as slow, and that lane hands out only four visits in a pass, however long the pass is.
So [a trial](attempts/portions-by-lateness.patch) handed out more while the loop was late. It gained nothing, and the guess is unproven.

| quota | median and worst wait, s | with the trial, at the same time |
| --- | --- | --- |
| 0.25 | 0.23, 0.69 | 0.22, 0.87 |
| 0.2 | 1.1, 4.0 | 1.2, 4.2 |
| 0.17 | 2.0, 8.9 | 2.3, 14.2 |

Doing the same in the quick lane moved the queue to the workers. Status then named no overload, and `overload-300` drained in 43 s.

What is left of that drain's 25 s is round trips of about half a second, one after the other. Doors leave one at a time, with one batch under way, which took 17 s. With six messages in flight it answered 21,400 a second, and drained in 30 s.

## A second look at fairness and the drain

A log of each wait in the lanes refuted the guess above: of some 12,000 waits of over a second, none was in the slow lane. It showed two other things.

**Three messages are too few in a mild overload.** A player who sends several in a row then has a backlog of its own, for many round trips. So a channel now narrows in proportion to its wait, from twelve messages
at half a second to three from two seconds on. The first version of that left a million messages unanswered in `overload-300`, though the simulator passed it. A shorter wait could now widen a full channel,
and nothing had it go on. `a_full_channel_goes_on_when_a_shorter_wait_widens_it` holds that.

**The overload flickered.** A long wait after a short lull began a new run, and so ended the overload. A drain hurries only while its node is overloaded, and fell back to its gentle pace. Now an overload ends
only after 2 s without a long wait, as its constant had always said.

Most of the visits in the lanes were the sweep's, to the idle actors of connected players. [Making those background work](attempts/sweep-in-the-background.patch) emptied the lanes, but the ratio stayed within its noise, so it was left out.
So were two smaller trials: counting the visits under way by CPU time, and keeping the order of actors through a lapse of the lease.

These are single runs of `starved-rooms.toml`, with the median and the worst wait in seconds. The busy machine had a load of 60 to 150.

| code | quota | quiet machine | busy machine |
| --- | --- | --- | --- |
| as it was | 0.2 | 0.37, 2.0 | 2.0, 14.8 |
| the sweep in the background | 0.2 | 0.49, 2.1 | 1.5, 8.3 |
| and the two smaller trials | 0.2 | 0.36, 1.1 | 1.8, 11.5 |
| and six messages in flight | 0.2 | 0.54, 4.1 | |
| the sweep, and six messages | 0.2 | | 0.59, 2.1 |
| the sweep, and no narrowing | 0.2 | | 0.90, 3.5 |
| six messages alone | 0.2 | | 0.18, 1.0 |
| narrowing in proportion, as kept | 0.15 | | 1.8, 7.5 |
| and the sweep | 0.15 | | 2.5, 16.1 |

So the goal of three times the median is still missed. At any one moment the worst wait is mostly two to three times that moment's median. But the worst of a whole run comes at its worst moment, and likely on its
busiest node, which no order within a node can mend.

`overload-300.toml`, shortened and on the busy machine, drained in 16.6 s as it was, and in 20.1 and 20.9 s with the sweep in the background, which made the flicker worse. Without the flicker it took 13.3 s, and 10.6 s with that sweep.

On a quiet machine, a0b3bcc4 has all that was kept. In one run each, `overload-300` drained in 16.6 s, which misses its 15 s and is no better than the 15.4 s of 1bf12256. `starved-rooms` with `--quota 0.25` had a worst
wait of 0.79 s, or 3.3 times its median. The next thing to try is that drain on a quiet machine with the sweep in the background.

## What still starves

*[Starvation](starvation.md) has the causes, and their mends.*

`starved-uploads.toml` and `slow-owner.toml` passed every check, the second with 587 MB in its largest node. `starved.toml` failed twice, on a machine with a load of about 100 and of about 50. Both times a node had 0.21 cores,
the drain was not done after 90 s, and nothing was lost. The largest node had 649 and 557 MB, and the nodes answered 2,750 and 700 messages a second.

Commits took 1.4 s in the mean of the worst ones, and a lease has 1.2 s, so hardly a turn ran. In a profile the threads of the clients' sockets had over half of the CPU time, the loop 38%, and the workers next to none.
Narrowing doesn't slow a client, which goes on until its window is full. The windows of 0.1.0 did. Two things are untried: a frame that narrows a library's window, and reading the clients less often while commits are late.
