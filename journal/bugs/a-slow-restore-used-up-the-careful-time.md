# A slow restore used up the time in which an actor is careful

**How it showed.** A tester of replayed kinds saw a room of 6 million tiles taken back twice for one turn, and suspected a loop. A story showed one: while a move put the room's snapshots off,
it was taken back every few seconds, and ran no other turn. Nothing was lost.

**The cause.** After a visit is taken back, an actor checks each group by itself for 2 s, so that the faulty turn fails alone. Those seconds began before its restore, which could take longer. The turn then
shared a check again. A real-time actor that is slow to load had the same flaw after a rewind.

**The fix.** A visit that begins without a loaded state doesn't count against that time.

**The test** is the story `a_turn_that_spoils_a_shared_check_fails_by_itself_however_long_the_restore_takes`. Without the fix the room is taken back four times.
