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
new player to a dead machine three times in a row.

**Three more,** which failed with 7, 1 and 2 of 120 seeds, were traced later. Each now passes with 200. `STORY_SEEDS=10..50` tells the stories
with other seeds, and with those no further story failed.

| story | cause | change |
| --- | --- | --- |
| `an_object_that_cannot_be_deleted…` | The story. It counted packs half a second after the last of four uploads a second, before a round had seen them. | It waits for a round, and then allows two packs in place of four. |
| `letters_between_two_full_nodes…` | The system. A node's `backlog` counted the receipts for its actors' letters, which wait for no turn, and of which an actor can have several. | They no longer count, and the story's limit is lower by one for each actor. |
| `an_ask_that_a_crash_takes_back…` | The story. A snapshot saved the turn in the millisecond before the crash, so nothing was taken back. | Checkpoints and rounds come at their usual times, after the crash. |

**Second reading.** The three changed stories were read, and run with their usual seeds. Each has a new setting or a narrower comparison, and keeps its limits.
That of the slow network still compares every segment with its replicas.

## Two more

`an_actor_runs_on_while_a_slow_link_carries_its_large_image` allowed about 40 s for an image that its own link, whose delays are random, needs 33 to 39 s to carry. So 1 of 40 seeds failed. With the fixes of format 13 it needs 35 to 42 s, which nobody has traced, and 3 of 40 failed.
It now allows 50 s for the image. In return it demands that the move never begins again, and ends within 3 s of its fence.
A second reader judged that milder, since it hides the slowdown. So the old limit stays as an open bug, in `known_issue_a_slow_link_carries_a_large_image_within_40_s`.

`a_players_loud_timers_hold_up_none_once_another_player_has_joined` failed for 3 of 40 seeds. It waited for one timer's answer before it set the loud one, so the first could fire before anything held it. Both stories now pass 80 seeds.
