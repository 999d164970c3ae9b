# A slow client never got the last keys

**Found by** the tester of a connection's life, a model; resumes-1.

**How it showed.** A tick broadcast 100 keys of 8 KB a second, and a player read 100 KB a second. It got the first 48 keys again and again, and the others never.

**The cause.** A message that replaces another goes to the end, and a client catches up from the front. So each tick rebuilt the same order before the client had reached its end.

**The fix.** A client that is behind catches up in rounds (`core/src/actor/newest.rs`). A round has what was the newest when it began. A message of it that is replaced meanwhile is kept with the number of its successor, so
that each client sees one copy of a key in a round, however many others keep theirs. An absence or a new connection ends the round. The same holds for `push_newest`.

**What failed.** The tester's direction, to spare such messages as for a closed session, would have shown each slow client the copies of all the others, and counted them towards `too_slow`. One round for all clients would stand still with
the first that stalls. Sending the newest value under the old number would put it ahead of pushes that came before it. A first way of thinning kept the lots below a fraction, and so dropped nothing when it ran again; its test caught that.

**The tests.** `a_slow_client_gets_every_key_in_the_time_that_it_takes_to_read_each_once` and `it_gets_every_broadcast_key_in_the_end_though_its_rounds_have_no_room`, in `core/src/actor/sessions.rs`.

**The cost.** A slow client gets values that are up to a round old, and then the newer ones. The copies take only the room that `retention_bytes` and the node's pool leave free. Beyond half of that they are thinned out by lot, so each round
lacks other keys. They are not saved, so a move begins a new round. A keyed broadcast looks at each session once more.
