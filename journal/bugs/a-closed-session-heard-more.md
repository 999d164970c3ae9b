# A session that a turn had closed got what the turn sent afterwards

**How it showed.** A handler closed a player's session, and then broadcast the room's new password. The player got it. A tester of the clients found that on real nodes.

**The cause.** A turn's answer must leave before its session is closed, so every close was put behind all other outputs.

**The fix.** A close still waits for the turn's answers. But the session is unsubscribed where the handler closed it, and later pushes to it are dropped. `Context::end` still acts after the turn, as it says.

**The tests.** `a_closed_session_gets_its_answer_and_nothing_that_the_turn_sends_after_the_close` in the test kit. The simulator's judge had the right rule, but no turn of its game
sent anything after a close. Now each such turn broadcasts.
