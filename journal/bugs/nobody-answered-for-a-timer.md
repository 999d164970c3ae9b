# Nobody answered for a letter, a timer or an effect

**How it showed.** A player whose message only started a letter, a timer or an effect that hung or crashed was never barred. With many actors, one account
held up all effects of a name. After 256 hangs on a node, or three crashes, that code ran for nobody's letters, timers or effects.

**The cause.** Those inputs didn't say who had set them off.

**The fix.** Each has an `Instigator` (`mail/instigator.rs`), which it inherits from the turn that made it, and keeps when it is parked or comes back.
Quarantines, bars and closures then treat it as that player's message, and so do the rations once its handler has hung.

- It fades after eight steps, and each firing of a repeating timer is one. Else the player who woke a matchmaker would answer for all matches for good, and its bar would stop them all.
- A letter that is refused for its player goes back as `denied`. Parked, it would hold up for an hour what others cause at the same sender.
- A barred player's timers are parked and its effects held back. All are tried again when a bar ends, by its time or by `unban`.
- One player's effects of a name take their steps in turn, at whichever actors, and stop once it is barred.

**The tests.** In `attacks/hung_turns.rs`, the three `a_player_whose_…_hang_is_barred_and_…` and `one_players_effects_that_hang_at_many_actors_…`. In `attacks/crashes.rs`,
`one_player_ends_one_node_by_each_detour_and_closes_nothing`. On the old code they fail with "Nobody is banned" and "nodes restarted 2 times".
Unit tests cover the fading, and the end of a bar by its time.
Five older tests had accounts cause several hangs or crashes by detours. They now use an account for each, lift the bar, or expect it.

**What is left.** Code that hangs over eight steps after a message is nobody's, as before: `known_issue_honest_letters_keep_a_handler_that_nobodys_timers_have_hung`.
And the player who answers is the one whose input met the bug, who needn't be the one who left the state for it.

**What it costs.** New formats of the log and of peers' messages. A letter, timer or effect has one more byte, or a subject and three, which the limits on letters don't count.
A turn that starts one copies its player's name. A bar stops its player's timers in that handler at all actors, also where others wait for them.

**Second reading.** It was [attacked on real nodes](../attack-by-detours.md). The fix had brought two bugs, both mended: [a ban ended a bar](a-ban-ended-a-bar.md), and
[a siege barred slow effects](a-siege-barred-slow-effects.md). An honest player can be framed: `known_issue_a_player_isnt_barred_for_the_states_that_another_has_left`.
By reading, a letter that is denied is neither lost nor run out of order. It goes back as after a panic, also from a line, and `on_undelivered` is another handler than the one that is barred.
But no lift delivers it any more. The changed tests, and two that weren't changed, no longer reached the rations and quarantines for what is nobody's. A backend now takes them there, with the old limits.
