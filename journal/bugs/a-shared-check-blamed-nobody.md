# A shared check that hung or aborted halted its room, and barred nobody

**How it showed.** A player's message left a state whose read-back aborts, while a join waited behind it. `(save)` was quarantined, so the room halted for everybody, and she went on to the next.
A tester of [the shared check](a-replay-was-not-checked.md) found it on real nodes.

**The cause.** A group's check is blamed on its handler. The shared one had no such blame, and in a busy room no single turn could have had it.

**The fix.** It is blamed as `(shared check)`, whose quarantine stops no turn. An actor with any quarantine shares no check, so the turn comes again with its own, and its quarantine takes that one's place.

**The test.** `a_player_who_hides_in_a_shared_check_that_aborts_is_barred_and_halts_no_room`, on real nodes. At first it needed its players' connections to last, and so failed now and then:
the room may be recovered on their gateway, which the second restart then hits. It then asked over a new connection, and also demanded exactly two restarts.
A second reader found that it no longer saw the join that had waited. So a join now waits at each of two gateways, and one whose gateway has lasted must be answered.

**What it costs.** Two restarts instead of one. A tester of the fix saw four if the player is connected to the room's own node and sends nothing again, and by then no actor of the kind shares a check. And a hot room with a large state can fall behind for as long as it has a quarantine.

**One player's turns.** That tester's player hid behind nothing but her own join. A check whose turns are all one player's now counts against that player and the last of its messages, as a group's does. That costs one restart
(`a_player_who_shares_a_check_that_aborts_only_with_her_own_join_is_barred_at_once`). Behind another's turn it still takes up to four for a kind, and no more, since sharing then ends. Ending it at the first abort was weighed: that makes it two,
but one accident in one room would have every hot room of the kind fall behind.
