# Timers fired early on a node that hadn't seen the jump, and late after a pause

*Superseded by [one clock for the cluster](../cluster-clock.md).*

**How it showed.** It was a known issue, which [the last fix](a-dead-node-missed-a-jump.md) had left. A timer fired early if the clocks jumped as its node died, in a cluster of under three or over an hour before the recovery. So it did if its actor came to
two neighbours whose clocks had long been ahead. A tester of that fix also paused one virtual machine four times for 0.8 s, and its timers lost 32 of 303 firings for good.

**The cause.** Each node measured jumps against its own monotonic clock, and guessed from an actor's last time whether that had missed one. So it knew nothing of what it hadn't seen, and took its own pause for a jump. The guess could also
put timers off: machines that had booted with slow clocks saw a jump when those were set, and applied it to every idle actor that came to them.

**The fix.** The nodes count the cluster's *uptime* together (`core/src/uptime.rs`). Each pong has it, and a node goes on from the highest that it has heard. A reading is thus never too high, and its errors don't add up, which had been the
objection to this. An actor with timers logs an *anchor*: when the uptime began, by the time that its timers agree with. Any node sees from that how far its own time is ahead. A paused node is overruled by its neighbours until their next
pong, which brings its uptime up to date. The remembered jumps, their expiry and their inheritance are gone.

A stop of all nodes ends an uptime. Timers from before it are taken to agree with the wall clocks as the new nodes first compared them.

**What failed on the way.** At first those clocks had ten seconds to settle. Nodes that start together need a moment to agree on one uptime, so a timer of the first half second counted as older, and missed a jump within those ten. One seed in ten
of four old stories showed it. Another flaw was found by reading: an event has the time at which its pass began, so each slow pass would have added to the uptime of all nodes. What pongs say is therefore taken in after a pass's events.

**The tests.** In `sim/src/scenes/inputs.rs`: `no_timer_fires_early_because_it_comes_to_neighbours_whose_clocks_have_long_been_ahead`, `…because_the_clocks_of_a_cluster_of_two_jump_as_its_node_dies`,
`no_timer_is_late_because_one_machine_was_paused` and `…because_new_machines_have_booted_with_clocks_that_were_behind`. Each failed before. `nor_does_one_that_was_set_before_the_last_stop_of_all_nodes` guards what the old way could do.
No story runs for an hour, but nothing expires any more.

**What a tester found meanwhile.** All clocks took five steps of 0.8 s, and half of the sleepers fired early. A compaction had given them new rows, and each row a new reading of the clock. The anchor covers steps that add up to over a second, and for
less a sleeper now keeps its reading (`a_sleepers_new_row_hides_no_small_jump_unless_it_has_run_since`).

The same tester moved idle actors while all clocks were set back. Their time went on from their last turn, so the mending of the clocks looked like a jump by their idle time, and their timers were that late. That is most likely the lateness which the
last fix had left untraced. A jump now counts only as far as it leads beyond the anchor (`no_timer_is_late_because_it_changed_nodes_while_all_clocks_were_set_back`, which failed before). An actor that ran a turn meanwhile was still late,
until [a later fix](a-timer-lost-its-actors-idle-time.md). Setting its
time forward by the uptime alone was rejected: one machine's faulty monotonic clock could then fire the timers of all.

**What stays.** A jump while all nodes are down, for which [no fix is possible](a-dead-node-missed-a-jump.md). Nor is one for a pause of all machines, which every clock shows just as it shows a jump. This fix also left [a lead of under a second](a-timer-was-early-by-under-a-second.md)
and [a pause in a cluster of two](a-pause-of-one-of-two-machines-put-timers-off.md), which were mended later.

**The cost.** An actor logs 18 bytes with its first timer, and again only if its time has shifted or all nodes have stopped. A sleeper with a timer takes 24 bytes more in memory. The log, the index and the pong have changed, in their new versions.
