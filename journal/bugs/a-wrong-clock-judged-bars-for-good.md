# A node that started with a wrong clock ignored bars, and refused passes

**Found by** the tester of the operator's tools, a model; keeper-4 and a lead. The developer of the tools, a model, found the rest by reading each use of a wall clock.

**How it showed.** A node whose machine was two hours ahead was overruled within a second, and ran a barred player's turns for as long as it lived. Such a node also refused the pass of every handover.
A player who ended a node got a bar that was over already if that machine was two hours behind, and one of 25 hours if it was a day ahead.

**The causes.**

- A bar was judged when the directory named it, which is before the first pong. Nothing looked again when the wall time went back.
- Only the protocol had the corrected time. The watchdog, the check of passes and the meters read the machine's clock. An abort's date also decides whether its bar replaces an operator's ban, and whether aborts make a series.
- A collector that didn't know the cluster's time yet wrote 0 over the last round's, from which the clock goes on after a stop of all nodes.

**The fix.** A node remembers the latest end of any ban that it has taken to be over. If the wall time goes back behind that, it judges all bans again, and ends the connections of those who are banned.
The event loop publishes its correction, and the other threads add that to the machine's clock. The note of a call that was killed for its memory is read before any correction, so its age is its file's. A round's time never falls.

**What was not chosen.** To wait for the first pongs before judging would not cover clocks that are all set back later.

**What was read and left.** Objects are dated by the wall time, but the collector allows for any date. A ban's order is refused until its node knows the cluster's time. Traces, tails and the count of restarts only show the machine's time.

**The tests.** `a_ban_that_seemed_over_by_a_wrong_clock_holds_once_that_is_corrected` and `a_collector_that_lacks_the_time_keeps_that_of_the_last_round`. On real processes, the mended cases `a-wrong-clock-dates-a-bar` and `a-wrong-clock-refuses-passes`.

**The cost.** One atomic store in each pass of the event loop. A barred player's turn can still run between the correction and the next tick.
