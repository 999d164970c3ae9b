# After one failed shared check, a hot replayed room fell behind for good

**How it showed.** Seconds after one bad turn, a room of 5 MB asked a shop 200 times a second, and its answers ran over 40 s late. A tester of [the shared check](a-replay-was-not-checked.md) found it on real nodes.

**The cause.** After a visit is taken back, letters and results have a check each, since the faulty one may come again at any time. Nothing ended that.

**The fix.** It ends once a replayed turn has failed its own check. A real-time actor stays careful, since another mistake would rewind its players.

**The test.** The story `answers_share_a_dear_check_again_once_the_turn_that_spoiled_one_has_failed`. The simulator's game has a new deed for it, and the judge allows the warning for that deed alone.
