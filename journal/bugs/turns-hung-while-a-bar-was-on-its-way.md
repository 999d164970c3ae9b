# More of a player's turns hung while its bar was on its way

**Who found it.** A model, which traced why `a_player_whose_leaves_hang_is_barred_from_that_handler` failed now and then.

**How it showed.** Up to 40 of a player's 40 leaves hung, where the test allows 32. In 3 of the 5 runs whose logs were read for it, on a crowded machine, they hung in two waves, one `stuck_turn_ms` apart.

**The cause.** The watchdog takes an abandoned turn out of its player's ration at once. The bar goes through the event loop, and only visits that are planned after that know of it.
A visit in between found neither a full ration nor a bar, so each free worker began another turn.

**The fix.** `Rationing` remembers a bar that it has decided for two seconds, and has that player's turns of that handler wait meanwhile. They then meet the bar.

**The test.** `a_player_starts_no_more_turns_of_a_handler_while_its_bar_is_on_its_way`. The test of hung leaves had a single wave in 6 runs of 6 afterwards, of 7 to 14 turns.

**The cost.** After an unban within those two seconds, the player waits for the rest of them. Players' turns take the ration's lock for as long. No format has changed.
