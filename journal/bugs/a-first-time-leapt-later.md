# A first time was taken from one clock or a tie, and leapt later

**Found by** a tester of the latest fixes, a model; late-1, late-2 and late-3.

**How it showed.** After a stop of all nodes, on real ones:

- One clock of three was behind. Turns ran by the time of the stop, which leapt after 10 s, and timers fired early.
- Two nodes of three started, one of them behind, and the time leapt when the third came. Or four started, two of them ahead, and it leapt by an hour when a right one died, however much later.
- In such a tie `decant set-clock` took a clock that was ahead.

**The causes.** [The earlier fix](two-wrong-clocks-set-the-time.md) held back only the panel's time. The neighbours' was still taken if it was no step ahead of the collector's last round, and a first pong makes a tie, which goes to the earlier clock.
A time was settled only once most clocks had agreed with it, which they never do in a tie. And `set-clock` went by the wall time, which keeps the node's own clock in a tie.

**The fix.** Only a time that this node or a peer knows vouches for the neighbours' clocks, and no stored one. A time is also settled once all living members have been heard, if there are two or more.
That would have kept a wrong first time for good, at a node that had long waited alone. So a node whose clocks disagree waits 10 s from the last new clock that it has heard, and not only from its start.
`set-clock` is refused if half of the clocks are behind the node's.

**What failed.** To settle every time that two nodes go by kept it behind if the two wrong clocks of five were heard first. The unit tests showed that.

**The tests.** `one_clock_that_is_behind_sets_no_time_however_long_the_nodes_ran_or_have_waited` and `a_time_that_a_tie_of_clocks_has_given_takes_no_step_when_a_node_comes_or_goes`, and two in `cluster/clock.rs`.
Each part of the fix was left out in turn, and one of them failed each time.

**What is left.** Status names no clock in a tie. A tie isn't settled while a silent member has yet to be declared dead, as in an outage of the directory. A tester, a model, showed that leap on real nodes in both of two runs (ties-2). Its other 51 runs had no early timer.

**The cost.** If a tie has a clock that is behind, `cx.now()` stays behind by the stop's length, and loses a further sixteenth of the time that passes, until an operator sets it. That is refused while the tie lasts.
Nodes whose cluster's clock is ahead of their machines' now wait for as many others after a stop of all as any do.
