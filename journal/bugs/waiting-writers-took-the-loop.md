# Many actors that waited for one receiver took every node's loop

**Found by** a tester, a model; limits-5.

**How it showed.** 250,000 actors each wrote one letter to one actor. Only 2,000 ran in a second, and unrelated players waited half a second for each answer.

**The cause.** Each tick looked at every stream of every waiting writer. After each visit, the receiver walked and sorted all whom it had turned away.

**The fix.** A tick looks at about 1,024 streams, in turn, and each look counts for the ticks since the last. A waiting line stays sorted, and a call looks only at the new, the called and the first in line.
A sender's rank can only fall back, so it is checked when it comes first. See [back-pressure](../back-pressure.md).

**The tests.** `a_tick_looks_at_only_so_many_writers_and_each_gets_its_turn`, `a_walk_over_many_streams_goes_on_where_it_has_stopped` and `a_call_costs_nothing_for_those_who_go_on_waiting` count the looks.

**The cost.** While over 1,024 streams of a host wait, each is probed later. The lot had the same effect before. A message can wait behind one of up to twice its size that finds no room.
