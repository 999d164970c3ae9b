# A crash was taken for a drain, so absences came late

**Found by** two stories of the simulator, whose draws had changed.

**How it showed.** A node without shards crashed, and an actor heard late, or not for 8 s, that its client there was away.

**The cause.** Such a node's records are removed 5 ms after its death. A view that got both in one update never saw the records of the dead node, which say whether it had begun a drain.
So its clients counted as handed over, and every member had to answer before one was taken for away.

**The fix.** The tombstone of a removed node says whether it had crashed.

**What was turned down.** To go by the last standing that the view knew. A late update can cover a whole drain, and connected clients could then be taken for away.

**The tests.** `a_move_does_not_put_off_the_news_of_a_gateway_that_has_died` and `a_dead_nodes_client_is_away_in_time_however_late_another_nodes_mail_is`.
