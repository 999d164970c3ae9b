# One player restarted nodes at will

**How it showed.** A player sent a message that overflows a handler's stack to one actor after another, and restarted nodes 8 times in 11 s.

**The cause.** An abort put the handler in quarantine at one actor. Only hangs barred a player.

**The fix.** The watchdog's one write now has the quarantine, the player's bar and a record of the abort (`Abort::write`). It leaves an operator's ban
as it is. The quarantine holds only for that player, as after a hang, so honest players keep the handler even at that actor.
Three players' aborts within ten minutes close the handler to all players. One player's count once, however many nodes it hits at the same moment.

**The tests.** `a_player_whose_message_overflows_the_stack_is_barred_and_three_close_the_handler` failed before the fix, at the second restart.
The tests of aborts in `node/stuck_turns.rs` now expect the bar, and a quarantine that names the player.

**What is left.** Nothing tells a fourth attacker from an honest player before its message has run, so three accounts take the handler from all.
The alternative was a restart for each account. One player can still end several nodes with messages that run before its first bar is known.

**What it costs.** An honest player who meets such a bug loses that handler for an hour.

**Second reading.** Its tests were run again, and the changed ones in `node/stuck_turns.rs` demand more than before. By reading, a player could get round the
bar with two different messages whose shared save aborts. Such a save is now [that player's](a-shared-save-was-nobodys.md). With two accounts it is still
nobody's.
