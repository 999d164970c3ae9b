# A mob that hung several handlers stalled everybody

**How it showed.** 7,000 accounts sent messages that hang to three handlers. A bystander at another actor waited 6 to 10 s, and afterwards its harmless
messages to such a handler failed as `halted`.

**The cause.** A call holds up a worker until it is overdue, which takes 10 ms. Under siege a call is given up after 200 ms, so each handler's ration
turned over five times a second, and three of them kept all workers waiting.

**The fix.** All handlers under siege share one ration (`workers/rationing.rs`).

**The test.** `handlers_under_siege_share_one_ration` fills the ration of one besieged handler, and expects a call of another to wait, and one of a third handler not to.
It fails without the sharing. With 7,000 accounts on real processes, the bystander's longest wait is now 0.49 s.

**What is left.** At 1,536 abandoned threads a node still stops the handlers that have hung, for honest players too. A thread that hangs never comes back, and nothing
tells a new attacker from an honest player before its call has run. Sparing players whose calls have ended before would cost an attacker one harmless message.
A node that drained and restarted itself at that limit would hand the mob a way to roll the cluster at will.
`known_issue_honest_players_keep_a_handler_that_thousands_of_accounts_have_hung` shows it.

**What it costs.** While several handlers are under siege, honest calls of those wait longer.

**Second reading.** The rations were read, and the tests with a thousand accounts were run again. Nothing was found.
