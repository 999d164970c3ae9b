# A barred player could stop the clock of each room that it opened

**How it showed.** The author of [the bars on timers](nobody-answered-for-a-timer.md) listed it as their cost. A room winds its clock for whoever comes first. If that player is barred from the clock's handler, each firing is
parked, and so never counts as a step that would free the timer of its player. One account could so spoil a new room with each join, for an hour.

**The fix.** Such a turn is undone and fails as `denied`, if it is a message, a join or a letter that can go back. The next player then winds the clock.

**The test** is `a_barred_player_winds_no_clock_that_would_stand_still_for_others`.

**What is left.** A clock that had fired under eight times when the bar began still stops, and so does one that is made of timers which don't repeat. No way was found to run those safely. As nobody's, three that abort would close
the handler for every room's clock. As another player's, they would have that one barred. And a timer that doesn't repeat is mostly its player's own affair, and is meant to wait for the bar's end.

**Two more ways, given up on paper.** Refusing a barred player's turns for any timer of that handler would keep it from winding clocks that don't repeat. But in a game whose every move sets a deadline, it could then not move at all,
and an honest player can be barred in another's place. And letting a timer run on that has fired well once would let one account end three nodes, and close the handler, wherever a countdown aborts at its third step.

**Who is to be barred** can't be told at all. If one player's turn leaves a state on which another's hangs, the runtime sees the same two turns whichever of them meant it. Barring neither frees everybody who plays in a shared room, and barring both frames more players.
