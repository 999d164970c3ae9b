# Dropped mail came again at 160 messages a second

**Found by** a tester, a model; limits-4.

**How it showed.** One turn wrote to 150,000 sleepers, and the last 45,000 letters took four minutes on an idle cluster. A player's asks behind them expired. After a pause of 1 s, 3,500 players waited for up to 24 s.

**The cause.** The line of sleepers, a link and the queue behind a fence dropped mail without a word. Only probes repeated it, 16 in a tick.

**The fix.** Each of them notes the sender, and [calls it back](../back-pressure.md) when it has room. An actor that comes in for a player's letter calls all who wait for it.

**The tests.** `letters_for_more_sleepers_than_may_wait_for_memory_come_again_as_places_free_up` and `messages_that_a_link_has_dropped_come_again_as_soon_as_it_has_room`, in `scenes/back_pressure.rs`. Each has a mutant.

**The cost.** Version 21 has a new message, `HasRoom`. Until the upgrade is finished, only writers are called back, and no gateways. A sender that waits takes about 160 bytes outside the budget, up to 64 MiB for each sort of line.
