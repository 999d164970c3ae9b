# A barred player's turns made others' views stale

**Found by** a tester of [an earlier fix](two-accounts-turned-views-off.md), a model.

**How it showed.** Showings that are nobody's had been stopped, and one player was barred from views. For 40 of her moves at a sound table, a watcher got 8 views and 8 `stale`.

**The cause.** A showing of a barred player's turns runs as nobody's. But it was laid on a watcher only if it had no author at all.

**The fix.** Any showing that is refused as nobody's is laid on a watcher (`actor/clients/views/showing.rs`).

**The test.** `a_watcher_answers_for_a_barred_players_turns_once_nobodys_showings_have_ended_nodes` fails without the fix.

**What it costs.** If such a showing crashes, the watcher answers for it. It did so already for the showing that caught it up.
