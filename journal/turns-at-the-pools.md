# Turns at a gateway's pools

**The problem.** In five seeds a player or a mirror waited for 3 s or more, where the simulator allows less. We had put two of those down to a node's death at about that time. That was wrong. Each had tiny pools, and
somebody who never got a turn. None of these changes was timed by itself.

## Input

| seeds | what happened | the change |
| --- | --- | --- |
| 402019027, 402037504 | A want that didn't fit its part of the pool waited until the pool was empty. Plain clients draw on it without standing in line, so a busy one held the want up for its whole backlog. | 21397560: such a want waits only for other credit. The pool can exceed its size by one want. |
| 500077780 | Of the wants that didn't fit, the smallest always went first. One client's backlog of small messages held another's large one up to its end. | 0e53fef9: those wants take turns. One that fits still waits for no larger one. |

Both have a story in `sim/src/scenes/clients.rs`, and a mutant.

## Output

Once the pool of output had been empty, large room was given out only at a tick, in an order that each pass changed. So a mirror could lag for seconds beside an idle pool.
[Four small trials](link-credit.md#large-views-at-an-empty-pool) had each mended one seed and broken something else.

13f92359 replaces that order with one line of connections. Room goes to the first as soon as it is free. A large delivery keeps its place while smaller ones pass it, and those count in a reserve of their own, of half the pool's size.
A view's change grows while it waits, so one that has outgrown its room asks for twice as much. The stories are in `sim/src/scenes/downloads.rs`.

Half was too little. Mirrors hold their room in the pool while they wait for their actor's rate of catching up, and views of just over 1 MiB no longer fitted the reserve. So the gateway dropped twelve more of them,
and the actor had to pay for those again. Sixty such mirrors took about 6 s, against 5.1 s before. The reserve is again as large as the pool, less the overdraft.
The pool can be overdrawn after the reserve was given out, so both together can hold one largest delivery more than they could.

## A pause comes late

A client that sends beyond its window is paused by the loop, but its socket is read on another thread. A test of memory allows 100 MB, and had 92 to 112 MB at first, and later 102 once in 31 runs. The pause came late in two ways.

- It came several reads late, and all that those brought waited in the gateway. Since 4d6040f6, a player whose read has filled the buffer isn't read again until the loop has handled that read.
- It still comes one read late. A thousand such clients emptied the pool, and then each brought 16 KB more. Since ca951b8f the pool keeps a window free for each of them.

We have no record of what each of the two saves.
