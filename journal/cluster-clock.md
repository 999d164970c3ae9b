# One clock for the cluster

*Large steps, and the first time after a stop, are now decided as in [The time is chosen once](time-is-chosen-once.md).*

**The problem.** Timers were meant to keep true time whatever the wall clocks did. So nodes counted an *uptime* by their monotonic clocks, each actor logged an *anchor* in it,
and timers were postponed by whatever looked like a jump. No observation tells a jump of the wall clocks from a pause that the monotonic clocks have left out.
Twelve bugs were mended in that guess, and it still left timers early or late, and a repeating one short of firings.

**The decision.** There is one time, `cx.now()`, and a timer is due by it. Nothing is postponed.

- A node compares five wall clocks: its own, those of the three nodes that it watches, and that of the next on the ring. It goes by the median, so any two may be wrong.
  Before, a clock had to differ from all three neighbours', and two wrong ones denied good tokens. That costs a fourth ping every 300 ms.
- The cluster's time is that median, unless a later time has been seen. Pongs carry it, and each actor and each round of the collector records it, so it outlasts a stop of all nodes.
  While it is ahead it runs at 15/16 speed.
- A node whose two clocks jump against each other forgets its readings, and starts no turn until a majority has answered, for a second at most. Without one it runs on by
  its monotonic clock. So a node that is cut off can't take the others along when it returns.

The clocks' own files went from 465 to 214 lines, without tests. A sleeper's row has one time, where it had three and a node's id.

**What a jump of most clocks does now.**

| what | goes by | after a jump ahead | after a jump back |
| --- | --- | --- | --- |
| Timers, deferred asks, parked letters | The cluster's time | What is due happens at once. A repeating timer makes up each firing, in turn with the actor's mail. | They run up to 1/16 slow. |
| Sessions' expiry, tombstones, closed streams, leases | Sweeps and monotonic clocks | Nothing. | Nothing. |
| Tokens, passes, bans | The median | They expire, which closes no channel. | They hold for longer. |
| Deleting an object | References alone | Nothing. | Nothing. |
| Compacting an object | Its date, and the median | It comes early. | An object that is dated in the future counts as old. Before, its erasure was late. |

**What was turned down.**

- *Stopping the clock until the wall clocks catch up,* as TigerBeetle does. An hour's mistake would stop every timer, and every save of a real-time actor, for an hour.
- *Tokens by the cluster's time.* Once such a mistake was put right, fresh tokens would be denied for half a day.
- *A clock for each actor as well.* It would keep one actor's late time from the rest, but it is a second mechanism, and letters could then arrive hours before they were sent.

**The price.** If most machines' clocks are ahead together, or three neighbours' drift ahead slowly, the whole cluster follows, and it takes sixteen times as long to come back. Nothing sets it back.

**What failed.** The first version trusted a majority only once the node's view showed a founded cluster. A founder that lost the directory just then never ran a turn.
It also kept the time only with actors. After a stop of all nodes with the clocks set back, a timer then waited for all of its actor's idle time again.
And it let any three of five neighbours take a step of any size. Four machines that joined eight with clocks an hour ahead fired every timer of the cluster. Now a step of over
a second takes most of all members, whom the node then pings every 300 ms. So after a stop of all nodes, turns start only once most of those that count as alive have answered.

**Tests.** `sim/src/scenes/clocks.rs`, of whose stories nine fail at b810d9e1, and the unit tests of `core/src/cluster/clock.rs`. The stories that demanded true time through a jump of all
clocks now demand the cluster's time, within the same bounds. Three that were only about anchors are gone. A third of the simulator's random jumps now hit all machines.
