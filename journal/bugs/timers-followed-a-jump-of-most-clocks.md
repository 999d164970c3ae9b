# Timers fired early when most clocks jumped ahead

**Found by** the authors, as the price of [one clock](../cluster-clock.md), and listed by a tester, a model; known-12 and weakened-4.

**How it showed.** Three of five machines' clocks jumped an hour ahead, and 50 of 50 timers of half an hour fired at once. Once the clocks were put right, timers would have run slow for sixteen hours.

**The cause.** The cluster's clock took any step that most clocks took. Nothing tells a wrong step from a right one, or from a pause of all machines, so that was a guess, and it can't be taken back.

**The fix.** Once most clocks have agreed with the cluster's time, it is settled, and pongs say so. A settled time takes no step of over a second. It runs on by the monotonic clocks, nodes that join take it over,
and status says how far it is behind. `decant set-clock NODE` takes the step. The fix can't do without that command, since the only other way to a right time would be a stop of all nodes.

**What was turned down.** To follow once the clocks have insisted for as long as their step needs no operator. But it fires early all timers that were set meanwhile. To run a sixteenth fast fires every timer early.

**What failed.** At first every known time was settled. But the time starts at what a bare majority of clocks has reached, so two clocks of five that were behind kept it behind. A node of a large cluster asked a random member
of the panel at each ping for as long as the clocks were ahead, which opened a third of all links. And a node that joined such a cluster outside the panel would never have known the time; that was found by reading.

**The tests.** The stories of `scenes/clocks.rs` that demanded that timers follow a jump demand true time again, as they did at b810d9e1, and their names begin with `no_timer_follows`. Those that need the cluster's clock ahead now order it.
`timers_wait_out_a_jump_of_all_clocks_until_an_operator_sets_the_clock` has real nodes.

**What it costs.** After a true pause of all machines, or a correction of most clocks, `cx.now()` is behind until an operator acts. Turns wait for a second after such a jump. Pongs have one more field.

**A gap,** found by a tester of the fix, a model; tried-starts-3. Two of three nodes restarted while the third was paused for 2 s. They took the step, and dragged it along.
A node that starts now waits up to 10 s for each member that isn't declared dead. So after a loss of power, all turns wait until the machines that stay off are given up.
The test is `no_timer_fires_early_because_the_only_node_that_has_run_since_a_jump_is_paused`.

**What is left.** Nodes that all start have only their clocks, and wrong ones read exactly like a long stop. A cluster of one node follows its clock, since a laptop's sleep reads like a jump.
Steps of under a second are followed. `known_issue_a_timer_follows_clocks_that_jump_ahead_while_all_nodes_are_down` shows the first.

**The fix caused a lesser bug,** found by the same tester; tried-starts-4. Clocks that go back for 30 s and are put right leave the cluster's 1.8 s behind, since it ran slow meanwhile. The fix stays, since early timers are worse.
The test is `known_issue_the_time_catches_up_with_clocks_that_were_set_back_and_are_right_again`.
