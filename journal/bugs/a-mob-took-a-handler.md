# Thousands of accounts took a handler from everybody

**How it showed.** 7,000 accounts each sent a message that hangs. After 40 s every node had 1,536 abandoned threads, and an honest player's harmless messages to that handler all
failed as `halted`, until the nodes were restarted.

**The cause.** Each account costs a thread before it is barred, and a thread that hangs never comes back. At the limit the node stopped the handler for all callers alike.

**The fix.** From its first hang on, a node notes the players whose own messages run to their end, joins aside. If they have made nothing hang, they are *regulars*, and 128 further
threads are kept for them (`workers/rationing.rs`). So accounts that only attack take the handler from nobody who plays. A newcomer becomes a regular by any other message.

**The test** is `regulars_keep_a_handler_that_thousands_of_accounts_have_hung_while_there_are_threads`, beside the code. It can't run on the old code. The run with 7,000 accounts,
unchanged, now has none of the honest player's 8 messages fail, and its longest wait was 0.25 s.

**What is left.** An attacker who knows this has 128 accounts send a harmless message first, and the handler is lost to all as before. And a player whose first message to the node is
for that handler is refused: `known_issue_honest_players_keep_a_handler_that_thousands_of_accounts_have_hung`.

No rule within one process closes that. An account can do all that an honest player does until its one bad message, and that costs a thread which can't be stopped safely. So a node
that never refuses an honest player runs out of threads. It could drain and restart itself instead, but at the rate of that attack each node would do so every quarter of a minute.

**What it costs.** While a node has an abandoned thread, each turn of a player's message takes a hash and a lock, and the node remembers up to a million regulars.
The margin below the 2,048 threads at which a node restarts is 384, and was 512.

**Second reading.** Read only, but for [attacks by a thousand accounts](../attack-by-detours.md), which stay below these limits. A message that only starts a timer or an effect is a harmless one, so accounts that attack
that way are regulars without trying.
