# Pushes to one player slowed another's clock

**Found by** a tester of [an earlier fix](a-second-account-lifted-the-rate-of-timers.md), a model.

**How it showed.** A player had forty timers push to herself. Another player's clock in that room fell from 20 ticks a second to 2, though he was sent 400 bytes a second. It stayed so after she had left.

**The cause.** All sessions of an actor shared the bill for its timers' pushes, even for those to a closed session.

**The fix.** A push is billed to the player who gets it (`actor/turns/loud_timers.rs`). A timer's push to a closed session is dropped before it is logged, and costs nothing.

**The tests.** `what_timers_push_to_one_player_does_not_slow_the_clock_of_another` and `nor_does_what_they_push_to_a_player_who_has_left` fail without the fix: eight ticks of 100 ms took 16 s.
`what_timers_push_to_a_lone_player_is_held_to_its_rate` guards the other side.

**What it costs.** A second account that is sent nothing lifts the limit on timers' pushes again, as it did before the earlier fix. Broadcasts stay limited.
All of an actor's timers wait together, and a node can't tell an idle accomplice from an opponent who needs the clock. To hold single timers would mend both, and gives up their order.
`known_issue_what_timers_push_to_one_of_two_players_is_held_to_their_rates` shows it.

**What is left.** The players still share the bill for what their timers push to a backend, since nothing else would bound that.
