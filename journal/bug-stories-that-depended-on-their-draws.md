# Four stories passed only with their ten seeds

**How it showed.** One more ping at a node's start shifted the simulator's random draws, and five stories failed. All stories were then told with
50 seeds. Four failed with 2 to 11 of them.

| story | cause | change |
| --- | --- | --- |
| `drains_that_run_together_share_the_pace_of_one` | The system. A drain kept the top pace of the tick before it, so a node that had just given half of its share away went twice as fast. | The pace is set anew when a drain begins. |
| `a_directory_that_fails_under_a_claim…` | The story. If its actor began on the right node, the move had to split a shard first, and so learnt that the directory was slow before its claim. | The actors are moved once beforehand. |
| `a_node_whose_own_network_is_slow_keeps_its_replicas` | The story. It compared the node's whole record, in which a checkpoint moves the log's start. | It compares the segments. |
| `an_operator_is_shown_the_unsaved_turns_too` | The story. It took an earlier turn's answer for that of the turn which sets the timer. | It waits for the earlier answers. |

All four now pass with 50 seeds. No limit was changed.

**Left as they are.** Two stories of damaged objects failed with one seed each. In the one that was traced, the simulated load balancer sent a
new player to a dead machine three times in a row. `an_object_that_cannot_be_deleted…` kept five packs where it allows four, with three seeds, and
that was not traced. `letters_between_two_full_nodes…` and `an_ask_that_a_crash_takes_back…` failed only with the shifted draws.

**Second reading.** The three changed stories were read, and run with their usual seeds. Each has a new setting or a narrower comparison, and keeps its limits.
That of the slow network still compares every segment with its replicas.
