# Banning a player set off the timers that its bar had held up

**How it showed.** In a second reading of [the bars for timers](nobody-answered-for-a-timer.md), and then on real nodes. A player's timer ended a node, and the player was barred.
It left three more such timers, which were parked. The operator ran `decant ban`, and nodes restarted three more times, once for each timer.

**The cause.** A bar is a ban that names handlers, and a subject has only one ban. The operator's took the bar's place, which counted as the bar's end, so all that was parked ran.
No new bar could replace the operator's ban. And nothing was closed, since that takes three players. So each actor that the player had reached cost a restart, or a thread if its timer hung.
The end of a bar after its hour had the same effect, once an hour and for ever, though the player had long gone.

**The fix.** A node keeps a banned player from each task that a quarantine or an abort names it for. A player that has ended two nodes with one task is kept from it
whether it is banned or not. Both last until those quarantines are lifted. All nodes work that out from the directory, so nothing new is stored.

**What was not done.** A ban could stand for all tasks. But the player's `on_leave` would then be parked, and its honest letters would go back.

**The tests.** `a_ban_sets_off_none_of_the_timers_that_a_bar_has_held_up`, in `attacks/crashes.rs`, failed with "nodes restarted 4 times". Two unit tests in
`core/src/node/quarantine.rs` cover the second abort, and a banned player's hang.

**What is left.** When the first bar ends after its hour, the player's timers can end each node once more. A player whose timers hang costs a few threads each hour until it is banned.

**What it costs.** An honest player whose input has met a crash twice needs an operator's lift, and `decant bans` doesn't list it after the hour. `decant quarantine` does.
