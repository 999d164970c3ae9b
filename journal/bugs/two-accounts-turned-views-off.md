# Two accounts turned a kind's views off

**Found by** a tester of the clients, a model; K51. [An earlier fix](nobody-answered-for-a-view.md) left it.

**How it showed.** Two accounts made the views of three of their own tables abort. Nobody answered for a showing of two players' turns, so all such showings of the kind stopped.

**The cause.** The only answer to three ends that are nobody's was to stop all showings that are nobody's.

**The fix.** A showing that is refused as nobody's is laid on a player who is shown it and isn't barred, and runs as that player's (`actor/clients/views/author.rs`). That also holds where a node has stopped such showings for their hangs.
The two accounts then lose their views, one after the other. They are two causes, and it takes three to stop the views for players.

**Why not from the start.** One spoilt table would then bar whoever looks at it. Now that happens only where all would have lost their views.

**The tests.** `a_watcher_answers_for_a_showing_of_two_players_turns_once_such_have_ended_nodes` and `a_barred_watcher_answers_for_no_showing…` fail without the fix.
They replace `known_issue_somebody_answers_for_a_showing_of_two_players_turns`, which demanded a culprit before any harm.

**What it costs.** A `view` that crashes for everybody ends up to six processes in place of three, and bars up to three honest players from views for an hour.

**What is left.** Three further accounts still turn the views off, as they do [any handler](what-blame-and-pools-cannot-mend.md). So does one that can spoil the rooms of three honest watchers.
