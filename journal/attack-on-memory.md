# A fresh attack on memory, by letters, timers, effects and resumes

Somebody who had written none of the bounds attacked one of four real nodes, which was then drained among bystanders. Each attack ran once, on a busy machine. One account
passed 200 KB on to each of 600 actors, at a hundred times the default rate. A thousand accounts sent one message each. The figure is the growth of the first node that passed
the 100 MB which tests allow, or else of the worst.

| by | one account | a thousand, at one actor | a thousand, at an actor each |
| --- | --- | --- | --- |
| timers of 200 KB | **154 MB** | 71 MB | **420 MB** |
| timers of 30 KB | | **132 MB** | |
| effects | **130 MB** | **195 MB**, with 30 KB | |
| letters | **111 MB** | 92 MB | **235 MB**, with 100 KB |
| broadcasts from timers | | **162 MB**, with 30 KB once | **no drain**, with 100 KB a second each |
| resumes, with 3 MB unread | 13 MB | 52 MB | |

- One account could [spread its timers over actors](bugs/timers-spread-over-actors.md) without end. That is bounded now, though too late for such a rate.
- One client could [stop a room](bugs/one-burst-stopped-a-room.md), and a thousand could [fill a node by hanging up](bugs/hang-ups-filled-a-node.md). Both are mended.
- Resumes held, and are tests now, in `attacks/indirect.rs`.
- What a thousand accounts leave is bounded only for each of them, and takes [several times its size](bugs/kept-deliveries-take-twice-their-size.md). That is not mended, and two `known_issue_` tests there show it.
  Taking the 256 KiB from each actor once the pool is empty was weighed, and not built. A mob would spread 32 KiB at a time instead, and honest games with many timers would be refused sooner.
- Timers that broadcast 100 MB a second, all of which is logged, let no actor leave in 90 s. [Checkpoints kept restarting those turns' writes](bugs/checkpoints-restarted-large-turns.md), which is mended. The nodes still grow.
