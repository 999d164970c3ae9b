# The rest of a backlog took a node's last room from those whose turn it was

**How it showed.** Seed 9600016, in a sweep by the simulator's second reader. A node had room for one message at a time, and one session waited 3.1 s while its actor served another five times.

**Cause.** A gateway that is called back sends its whole backlog again. An actor that holds nothing may overdraw the pool for any one message, and so it took number 165 while 25 was next.
The mailbox dropped that, but it had held the room meanwhile. In those 3 s, some 41,000 messages arrived, and over half of those who were called found the pool taken, one of them 13 times in a row. The line behind waited.

**Fix.** A message may not overdraw the pool if an earlier one of its sender was turned away.

**Test.** In `the_rest_of_a_backlog_takes_no_room_from_those_whose_turn_it_is`, the least served session had 2 to 4 turns in 3 s, and now has 7 to 9. All together have 70% more. The seed passes.

**What is left.** A call sets room aside at its actor, and none in the node's pool, so one who is called can still lose the race. With the default pool that is the known issue of many accounts that hold up large messages.
Drawing from the pool at the call was weighed and not built: the room would lie idle for two round trips, or for seconds if the gateway has died.
