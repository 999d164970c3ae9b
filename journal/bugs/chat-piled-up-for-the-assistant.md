# Chat piled up for the gateway's assistant

**Found by** CI, which refused a change for it.

**How it showed.** `chat_that_a_players_own_actor_passes_on_fills_no_node_and_all_of_it_runs` grew the members' node by 103 MB, where 100 are allowed. Most runs had 20 to 35 MB. Three of some forty had 67 to 72, all at one moment when the machine had cores to spare.

**The cause.** In those three the node had lent its gateway. Their heap profiles showed two things.

- A dispatch earns its link new credit once the loop has left it for the assistant. Nothing bounded that tray but the next tick, and it held up to 13 MB.
- The loop then recalled the gateway and handled all of it at once, with an action for each delivery. The queue of actions was one ring, which doubled to 25 MB and never shrank. The assistant's own took 12.6 MB more.

**The fix.** The node takes its gateway back once 2 MiB wait in the tray. And actions wait in chunks, which are freed as they leave (`queue.rs`). The messages that a node sends to itself had the same ring, and now use that queue too.

**Wrong guesses.** That it shared its cause with [the keyed pushes](unconfirmed-keyed-pushes-pass-their-limit.md). And that a late pass was behind it, [as before](a-late-pass-took-in-too-much-chat.md): neither stopping the node again and again nor
holding the test to two cores showed it. The 103 MB themselves were not seen again, with or without the fix.

**The tests.** `little_waits_for_an_assistant_that_is_slow_and_one_that_keeps_up_keeps_the_gateway` and `a_burst_takes_room_only_for_what_is_left_of_it`. The first test is unchanged.

**The cost.** A pass that brings over some 40,000 deliveries makes them on the loop's own thread.
