# Nobody answered for a view that hung or crashed

**Found by** the tester of the clients, a model; clients-5.

**How it showed.** One account made the views of three of its own tables abort. That cost three restarts, closed `(view)` at every table, and barred nobody.

**The cause.** A showing entered the watchdog with no caller.

**The fix.** It is laid on the player behind the turns that it shows, if there is only one (`actor/views/author.rs`). A player who is barred from `(view)` gets no views.
The quarantine at that one actor holds for all, since the state stays.

**What was given up on paper.** To blame the watcher would bar whoever looks at a spoilt table first. To blame the turn's handler would leave the view running on a state that is already committed.

**What is left.** Nobody answers for a showing of several callers' turns, nor for the first after a move or a sleep. So two accounts, or one that waits, can still close a kind's views.
`known_issue_a_player_answers_for_the_first_showing_after_its_actors_sleep` shows that.

**The tests.** `scenes/showings.rs`.

**The cost.** An honest player can be barred from views, if its turn is the one that brings another's bad input into sight. Handlers have the same limit.

**Moves and sleeps were mended later.** An actor of a kind with views logs who has caused all its turns, which changes twice in a life at most, and keeps that in its snapshots (format 13).
So one account can no longer close a kind's views by waiting. The known issue is now the strict `a_player_answers_for_the_first_showing_after_its_actors_sleep`.
It costs the player's name in the image of each such actor. One that an earlier version has created has no author.

Two accounts still can, and so can one beside a backend's turn or a clock that has run for over eight steps. Barring all who share a showing would let an attacker bar its opponents.

**Blaming the pair was worked out, and not built.** A showing could be laid on the set of its authors, and a bar on that set would hit no room with anybody else. But three crashes turn a handler off whoever answers for them,
and two accounts are three sets: each alone, and both. So they would still close the views. To bar every set that has a barred player would let that player turn off the views of each room that it joins.
What is left is therefore a case of [a handler that is turned off for all](what-blame-and-pools-cannot-mend.md), and `known_issue_somebody_answers_for_a_showing_of_two_players_turns` stays.

**That was [mended later](two-accounts-turned-views-off.md),** by laying such a showing on a watcher.
