# A permit stayed behind a moved upload

**Found by** the tester of the server's side of connections, a model; edge-5.

**How it showed.** Twelve plain players were moved in the middle of large messages. Back at the old node, none of their large messages was ever read.

**The cause.** A connection that moves keeps its permit, on purpose. Only a waiter that found no room took an old permit back. But a waiter whose subject has a permit is passed over before room is looked at.

**The fix.** A permit ends after its 5 s if its connection has gone, whoever waits, and at once with a thaw (`edge/src/connection/table/room.rs`). An upload whose path has died held up its subject's next connection in the same way, until TCP gave
up. It is now closed once it has been quiet for 5 s while that one waits.

**The tests.** `subjects_that_moved_away_in_large_messages_can_send_others_at_their_old_node` and `an_upload_whose_path_has_died_does_not_keep_its_subjects_next_one_waiting`, in `edge/tests/edge`.

**The cost.** A thread with an old permit wakes twice a second.
