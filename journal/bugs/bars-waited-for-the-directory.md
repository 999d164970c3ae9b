# A bar held only once the directory had it

**How it showed.** The test of a thousand accounts failed now and then, with "risk is stopped on this node, since it keeps hanging".
With the directory down it failed every time: nobody was barred, each account's second message hung too, and the node passed
1,536 abandoned threads.

**The cause.** A quarantine held on its node at once, but a bar was only written, and reached the workers through the directory's watch.
Each hang also began two writes, with no limit on how many were open, so an attack could itself make the directory slow.

**The fix.** `node/quarantine.rs` keeps its own bars beside the directory's, and the workers get both. A bar of its own is dropped
when the view shows it, or an operator's ban. If its write loses to another node's bar, the two are merged and written again;
before, it was given up. Quarantines and bars wait in one queue, bars first, and 16 are written at a time.
A lift now gives up only those quarantines that had been sent, since the others can't have been lifted.

**The tests.** In `attacks/hung_turns.rs`, `a_player_is_barred_on_its_node_while_the_directory_is_down` and
`a_thousand_accounts_take_no_handler_from_honest_players_while_the_directory_is_down` both failed before the fix.
Unit tests in `node/quarantine.rs` cover the queue, a write that loses, and an operator's ban.

**What it costs.** After an attack the directory lists its quarantines a little later. Other nodes still learn of a bar only through the
directory, so in an outage a player may hang three turns on each. `decant bans` doesn't list a bar that has yet to be written.

**Second reading.** The writes of bars were read against lifts, lost writes and an operator's ban, and its two tests were run again. Nothing was found.
