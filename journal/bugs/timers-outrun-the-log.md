# What a player's timers broadcast is held to no rate

This is mended in part, as the end says.

**How it showed.** In [an attack on memory](../attack-on-memory.md), a tester had a thousand accounts' timers broadcast 100 KB a second each. Since [checkpoints were mended](checkpoints-restarted-large-turns.md) the drain ends.
But a node grew by 630 to 800 MB, and shards stayed fenced for up to 13 s.

**Cause.** A player who is sent more than its rate has its own messages wait, and so what they push is logged no faster. A timer's turn waits for no such debt, and all that it broadcasts is logged.

**Tests.** In `known_issue_what_a_players_timers_broadcast_is_logged_no_faster_than_its_rates_allow` one player sets thirty timers. Its node logs 1.8 MB in five seconds, where its rates of bytes, in and out
together, allow 0.7. `what_a_players_messages_push_is_logged_no_faster_than_its_rates_allow` asks for as many bytes by messages, and 0.36 MB are logged.

These replace a test of the whole attack on real nodes, which no ordinary run included. It was run once in its final form, and was stopped with no verdict when it had written some 16 GB. So no test shows the growth
or the pauses, or that such a drain ends.

**Why it stays.** No fix was built, and none in sight is both small and safe.

- A timer's turn could be charged to the player who set it off, and wait while that one is in debt. That would pass the story. But it wouldn't stop the attack, in which each account stays at a tenth of its rate.
  And a room's clock would be slowed for everybody by the debts of the player who happened to wind it.
- The attack needs a bound for the whole node: timers wait while too much waits for the log. That makes honest timers late too, unless the node knows whose bytes those are.
- Letting a fenced shard's writes go first would shorten the pauses, and not the growth.

**An attempt.** The first of those was then built. What a player's timers push and broadcast counted against its rate of bytes at their node, and its timers were parked while it was in debt.
The story still failed, with 1.1 MB logged in place of 1.8, since a debt shows only after a visit and the node allows what two gateways do. And in a second story a player with forty loud timers stopped
the clock that it had wound, for the other member of its room, for over five seconds. That needs no bug in the game, so it is worse than what it mends. It was taken out.

**A second attempt mended what one account can do alone;** known-31. Timers now wait only at an actor whose timers and open sessions are all one player's (`actor/solo.rs`), so no other player's clock can stop.
What they deliver there counts against `delivered_bytes_per_second` for the whole node, since the player can't take more anyway. All of the actor's timers wait together, which keeps their order and parks nothing.
A visit ends after 64 KB of such deliveries, which is what the first attempt lacked. What a timer delivers at an actor without clients is no longer logged at all.

The known issue is now the strict `what_a_players_timers_broadcast_is_logged_no_faster_than_its_rates_allow`. After its check it now waits for the 36 s that the remaining firings need at that rate.
`a_players_loud_timers_hold_up_none_once_another_player_has_joined` guards the other side.

**What it costs.** A game for one player whose timers make over 4 MiB a second runs slow, even if they use `broadcast_newest`.

**What is left.** A second account in the room, or a timer that is nobody's, lifts the limit there. A thousand accounts that each stay under their rate are as before.

**A third attempt was taken out.** It gave the rate to an actor's *circle*, which was all players with a session, a timer or an effect there, so that a debt reached only the actors with exactly those players.
Sessions that weren't subscribed counted too, or the second account would only have had to join that way. `known_issue_two_accounts_timers_are_logged_no_faster_than_their_rates_allow` passed, and real nodes held broadcasts to 5 MB a second.

A tester of the fix, a model, then slowed a duel from 300 ticks to 80, by broadcasts to nobody in another room where the opponent had left a timer; again-turns-2. And pushes and `broadcast_newest` were as free as before; again-turns-5.
A node can't tell an accomplice who takes nothing from an opponent who takes nothing. So a rule that makes all of an actor's timers wait either lets the first lift the limit, or lets the second be stalled.
What is left to try is to hold single timers by what they have delivered, which gives up their order.

**A fourth attempt [mended it for several accounts](a-second-account-lifted-the-rate-of-timers.md).**
